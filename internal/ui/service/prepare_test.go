package service

import (
	"context"
	"sync"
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
