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
		const requestCount, interval, decodingTime = 400, 75 * time.Millisecond, 500 * time.Millisecond
		submitter := &Submitter{component: component{service: &Service{timedSlots: semaphore.NewWeighted(maxPreparingCount)}}}
		var startedCount, usedCount atomic.Int64
		decodeSlowly := func(context.Context, string, []byte) (executor.Prepared, error) {
			startedCount.Add(1)
			time.Sleep(decodingTime)
			return executor.Prepared{Input: []byte("prepared")}, nil
		}
		submitRequest := func() {
			request := JobRequest{Request: job.Request{Kind: "person", Input: []byte("image")}, ReceivedAt: time.Now()}
			prepared, err := submitter.prepareInTurn(t.Context(), request, prepareUntil(submitter.getPrepareDeadline(request), decodeSlowly))
			assert.NoError(t, err)
			if string(prepared.Input) == "prepared" {
				usedCount.Add(1)
			}
		}
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(submitRequest)
			time.Sleep(interval)
		}
		requests.Wait()
		assert.Less(t, startedCount.Load()-usedCount.Swap(0), int64(requestCount/4))
		time.Sleep(prepareSuspension)
		submitRequest()
		assert.Equal(t, int64(1), usedCount.Load(), "the first request after the surge is not prepared")
	})
}
