package mesh

import "time"

// The retry budget bounds the repeated work of a node: probes, reroutes, queries and resent
// messages. Successes earn it, so a working network lifts the limit, and a congested one sees only the
// floor rate, however large the backlog. See journal/overload-loops.md.
const (
	// retryCapacity and retryFloorPerSecond apply to a handheld. A drone has droneRetryFactor times as much.
	retryCapacity       = 32
	retryFloorPerSecond = 8
	droneRetryFactor    = 8
	// successTokens is earned by each success, so that failed retries add at most this share to useful work.
	successTokens = 0.2
	// retryReserveShare is the part of the capacity that only ClassControl and ClassUrgent may spend.
	retryReserveShare = 0.5
)

// retryBucket is a token bucket. The zero value is full.
type retryBucket struct {
	spentTokens float64
	updateTime  time.Duration
}

// RetryBudget spends and earns the tokens of one bucket.
type RetryBudget struct {
	environment *Environment
	bucket      *retryBucket
}

// GetRetryBudget returns the budget that all layers of the node share.
func (e *Environment) GetRetryBudget() RetryBudget { return RetryBudget{e, &e.retries} }

// GetWaitingBudget returns a second budget of the same size, for jobs that may wait without limit.
func (e *Environment) GetWaitingBudget() RetryBudget { return RetryBudget{e, &e.waiting} }

// GetRetryDelay is RetryBudget.GetRetryDelay for the shared budget.
func (e *Environment) GetRetryDelay(class Class) time.Duration {
	return e.GetRetryBudget().GetRetryDelay(class)
}

// TryRetry is RetryBudget.TryRetry for the shared budget.
func (e *Environment) TryRetry(class Class) bool { return e.GetRetryBudget().TryRetry(class) }

// RecordSuccess is RetryBudget.RecordSuccess for the shared budget.
func (e *Environment) RecordSuccess(wasRetried bool) { e.GetRetryBudget().RecordSuccess(wasRetried) }

func (e *Environment) getRetryScale() float64 {
	if e.Self.ID.IsDrone() {
		return droneRetryFactor
	}
	return 1
}

// GetRetryDelay returns the time until the floor rate alone lets TryRetry(class) succeed, or 0 if it would now.
func (r RetryBudget) GetRetryDelay(class Class) time.Duration {
	b, now, scale := r.bucket, r.environment.Clock.Now(), r.environment.getRetryScale()
	b.spentTokens = max(0, b.spentTokens-retryFloorPerSecond*scale*max(0, now-b.updateTime).Seconds())
	b.updateTime = now
	limit := retryCapacity * scale
	if class > ClassUrgent {
		limit *= 1 - retryReserveShare
	}
	if missing := b.spentTokens + 1 - limit; missing > 0 {
		return time.Duration(missing/(retryFloorPerSecond*scale)*float64(time.Second)) + time.Microsecond
	}
	return 0
}

// TryRetry spends one token on a repeated transmission of class. If it
// reports false, the caller keeps the work and asks again after a success or GetRetryDelay.
func (r RetryBudget) TryRetry(class Class) bool {
	if r.GetRetryDelay(class) > 0 {
		r.environment.Counters["retries_deferred"]++
		return false
	}
	r.bucket.spentTokens++
	return true
}

// RecordSuccess earns retry budget for an answered request. If wasRetried, the token of the last
// attempt is also returned, so that a backlog drains as fast as it is answered.
func (r RetryBudget) RecordSuccess(wasRetried bool) {
	tokens := successTokens
	if wasRetried {
		tokens++
	}
	r.bucket.spentTokens = max(0, r.bucket.spentTokens-tokens)
}

// ComputeBackoff returns the wait after failureCount consecutive failures: timeout for none, doubled
// for each up to limit, and then lengthened by up to a quarter at random. It is never below timeout.
func (e *Environment) ComputeBackoff(timeout time.Duration, failureCount int, limit time.Duration) time.Duration {
	const maxDoublingCount = 16
	delay := max(timeout, min(timeout<<min(max(failureCount, 0), maxDoublingCount), limit))
	return delay + time.Duration(e.Random.Int64N(int64(delay/4)+1))
}
