// Package virtual supplies virtual time, processes and disks, so that production code runs
// deterministically in one goroutine.
package virtual

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/timer"
)

// Scheduler is the true time of a simulation. The zero value is ready at time 0.
type Scheduler struct {
	now    time.Duration
	timers timer.Queue
}

// Now returns the time since the start of the simulation.
func (s *Scheduler) Now() time.Duration { return s.now }

// After runs callback once delay has passed.
func (s *Scheduler) After(delay time.Duration, callback func()) {
	s.timers.Add(s.now+max(delay, 0), callback)
}

// IsDue reports whether a callback falls due by the given time.
func (s *Scheduler) IsDue(at time.Duration) bool { return s.timers.GetNextDueTime() <= at }

// Advance moves time forward by duration and runs the callbacks that fall due, each at its own time.
func (s *Scheduler) Advance(duration time.Duration) {
	end := s.now + duration
	for {
		due, callback := s.timers.PopDue(end)
		if callback == nil {
			break
		}
		s.now = due
		callback()
	}
	s.now = end
}
