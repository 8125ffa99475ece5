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

// postCountingLoop counts the posted functions and runs none.
type postCountingLoop struct {
	Loop
	postCount atomic.Int64
}

func (l *postCountingLoop) Post(func()) { l.postCount.Add(1) }

func TestRequestsWithBlockedDecodersReachTheLoopInHalfTheRefusalTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 2 * maxPreparingCount
		loop := &postCountingLoop{}
		service := &Service{config: Config{Loop: loop}, timedSlots: semaphore.NewWeighted(maxPreparingCount)}
		user := User{Handheld: &Handheld{service: service, Submitter: &Submitter{component: component{service: service}}}}
		decodeSlowly := func(context.Context, string, []byte) (executor.Prepared, error) {
			time.Sleep(time.Minute)
			return executor.Prepared{}, nil
		}
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				_, err := user.SubmitJob(t.Context(), JobRequest{Request: job.Request{Kind: "person", Input: []byte("image")}, Prepare: decodeSlowly})
				assert.ErrorIs(t, err, ErrOverloaded, "the loop never answers")
			})
		}
		time.Sleep(job.RefusalTimeout / 2)
		assert.EqualValues(t, requestCount+1, loop.postCount.Load(), "one for each request, and one for loadKeys")
		requests.Wait()
		time.Sleep(time.Minute) // the decoders end
	})
}
