package service

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/semaphore"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

func TestBlockedDecodersDelayNoRequestBeyondPrepareTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		submitter := &Submitter{component: component{service: &Service{timedSlots: semaphore.NewWeighted(maxPreparingCount)}}}
		decodeSlowly := func(context.Context, string, []byte) (executor.Prepared, error) {
			time.Sleep(time.Minute)
			return executor.Prepared{}, nil
		}
		startTime := time.Now()
		var requests sync.WaitGroup
		for range 2 * maxPreparingCount {
			requests.Go(func() {
				request := JobRequest{Request: job.Request{Kind: "person", Input: []byte("image")}}
				prepared, err := submitter.prepareInTurn(t.Context(), request, prepareUntil(startTime.Add(prepareTimeout), decodeSlowly))
				assert.NoError(t, err)
				assert.Equal(t, request.Input, prepared.Input)
				assert.Equal(t, prepareTimeout, time.Since(startTime))
			})
		}
		requests.Wait()
		time.Sleep(time.Minute) // the decoders end
	})
}

func TestSurgeWastesLittleTimeOnAbandonedPreparations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, interval = 400, 75 * time.Millisecond
		decodingTime := 500 * time.Millisecond
		submitter := &Submitter{component: component{service: &Service{timedSlots: semaphore.NewWeighted(maxPreparingCount)}}}
		var startedCount, usedCount atomic.Int64
		decodeSlowly := func(context.Context, string, []byte) (executor.Prepared, error) {
			startedCount.Add(1)
			time.Sleep(decodingTime)
			return executor.Prepared{Input: []byte("prepared")}, nil
		}
		limited := submitter.service.preparations.limitPreparation(decodeSlowly)
		submitRequest := func() {
			request := JobRequest{Request: job.Request{Kind: "person", Input: []byte("image")}, ReceivedAt: time.Now()}
			prepared, err := submitter.prepareInTurn(t.Context(), request, prepareUntil(request.ReceivedAt.Add(prepareTimeout), limited))
			assert.NoError(t, err)
			if string(prepared.Input) == "prepared" {
				usedCount.Add(1)
			}
		}
		offerSurge := func() {
			var requests sync.WaitGroup
			for range requestCount {
				requests.Go(submitRequest)
				time.Sleep(interval)
			}
			requests.Wait()
			synctest.Wait()
		}
		offerSurge()
		assert.Less(t, startedCount.Load()-usedCount.Swap(0), int64(requestCount/10))
		time.Sleep(prepareProbeInterval)
		submitRequest()
		assert.Equal(t, int64(1), usedCount.Load(), "the first request after the surge is not prepared")
		offerSurge() // the next surge starts with a suspended gate
		usedCount.Store(0)
		decodingTime = interval / 2
		offerSurge()
		assert.Greater(t, usedCount.Load(), int64(requestCount*4/5), "a handheld that keeps up does not prepare its files")
	})
}

func TestOneBatchOfLateRequestsSuspendsNoPreparation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate prepareGate
		for range 2 {
			request := JobRequest{ReceivedAt: time.Now()}
			time.Sleep(time.Second)
			for range 2 * maxPreparingCount {
				gate.recordRequest(request, true)
			}
			_, isAdmitted := gate.admitPreparation()
			assert.True(t, isAdmitted)
			time.Sleep(prepareProbeInterval)
		}
	})
}

func TestRepeatedPausesSuspendNoPreparation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pauseDuration, interval = 900 * time.Millisecond, 200 * time.Millisecond
		submitter := &Submitter{component: component{service: &Service{timedSlots: semaphore.NewWeighted(maxPreparingCount)}}}
		limited := submitter.service.preparations.limitPreparation(func(context.Context, string, []byte) (executor.Prepared, error) {
			time.Sleep(interval / 2)
			return executor.Prepared{Input: []byte("prepared")}, nil
		})
		submitRequest := func(socketDelay time.Duration) string {
			request := JobRequest{Request: job.Request{Kind: "person", Input: []byte("image")}, ReceivedAt: time.Now()}
			time.Sleep(socketDelay)
			prepared, err := submitter.prepareInTurn(t.Context(), request, prepareUntil(request.ReceivedAt.Add(prepareTimeout), limited))
			assert.NoError(t, err)
			return string(prepared.Input)
		}
		for pauseIndex := range 5 {
			submitRequest(pauseDuration)
			for range 5 {
				time.Sleep(interval / 2)
				assert.Equal(t, "prepared", submitRequest(0), "after pause %d", pauseIndex)
			}
		}
	})
}
