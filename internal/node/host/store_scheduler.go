package host

import "time"

// storeScheduler gives a store workers of its own, so that no commit waits behind other offloaded work.
type storeScheduler struct {
	*Loop
	workers *workerPool
}

func (s storeScheduler) Offload(work, done func()) { s.offloadTo(s.workers, work, done) }

// OffloadRead waits without a limit before the loop runs, because a node that starts has nothing else to do.
func (s storeScheduler) OffloadRead(work, done func(), timeout time.Duration) bool {
	if timeout == 0 {
		s.Offload(work, done)
		return false
	}
	if !s.isRunning.Load() {
		work()
		return true
	}
	ended := make(chan struct{})
	go func() {
		work()
		close(ended)
	}()
	const stepCount = 4 // a pause of the process takes only one step
	step := time.NewTimer(timeout / stepCount)
	defer step.Stop()
	for range stepCount {
		select {
		case <-ended:
			return true
		case <-step.C:
			step.Reset(timeout / stepCount)
		}
	}
	s.Offload(func() { <-ended }, done)
	return false
}
