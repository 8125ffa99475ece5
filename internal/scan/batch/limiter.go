package batch

import (
	"cmp"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/client"
)

const (
	// A batch without Options.ParallelCount begins with initialLimit jobs in progress. maxLimit is the number of
	// connections that a client keeps.
	minLimit, initialLimit, maxLimit = 2, 4, 64
	// minTargetLatency keeps every link and core busy through the usual stalls, and is a quarter of job.RefusalTimeout.
	minTargetLatency = 400 * time.Millisecond
)

// limiter bounds the jobs in progress. Unless its limit is fixed, it finds the one at which jobs take the target
// latency: each round of jobs moves the limit half way to that, and at most doubles it. It is safe for concurrent use.
type limiter struct {
	isFixed bool

	changed     *sync.Cond // guards the fields below
	limit       float64
	bestLatency time.Duration
	jobs, files int
}

// newLimiter returns an adaptive limiter if fixedLimit is zero.
func newLimiter(fixedLimit int) *limiter {
	return &limiter{isFixed: fixedLimit > 0, changed: sync.NewCond(&sync.Mutex{}), limit: float64(cmp.Or(fixedLimit, initialLimit))}
}

// acquireSlot waits until count, which is l.jobs or l.files, is below the limit, and raises it until the call of release.
func (l *limiter) acquireSlot(count *int) (release func()) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for *count >= int(l.limit) {
		l.changed.Wait()
	}
	*count++
	return func() {
		l.changed.L.Lock()
		defer l.changed.L.Unlock()
		*count--
		l.changed.Broadcast()
	}
}

// recordOutcome adapts the limit to the answer to one request. isOverloaded reports a refusal for lack of capacity.
func (l *limiter) recordOutcome(final client.Job, isOverloaded bool) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	latency := time.Duration(max(final.Timing.CommittedMS, 1)) * time.Millisecond
	switch {
	case l.isFixed:
	case isOverloaded:
		l.limit = max(minLimit, l.limit*3/4)
	case final.State == client.JobSucceeded:
		l.bestLatency = min(cmp.Or(l.bestLatency, latency), latency)
		change := min(1, (float64(max(minTargetLatency, 2*l.bestLatency))/float64(latency)-1)/2)
		if change < 0 || 2*l.jobs > int(l.limit) { // an unused limit proves nothing
			l.limit = min(max(l.limit+change, min(l.limit, initialLimit)), maxLimit)
			l.changed.Broadcast()
		}
	}
}
