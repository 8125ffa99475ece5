package mesh

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/timer"
)

// Timers is a timer queue on a node's clock that asks for a tick when a timer is due.
type Timers struct {
	timer.Queue
	environment *Environment
}

// NewTimers returns an empty queue for the node of environment.
func NewTimers(environment *Environment) Timers { return Timers{environment: environment} }

// ScheduleAfter sets or moves the due time of t to delay from now.
func (q *Timers) ScheduleAfter(t *timer.Timer, delay time.Duration) {
	due := q.environment.Clock.Now() + delay
	q.Schedule(t, due)
	q.environment.WakeBy(due)
}

// ScheduleWithin is ScheduleAfter, but never postpones t.
func (q *Timers) ScheduleWithin(t *timer.Timer, delay time.Duration) {
	if !t.IsScheduled() || q.GetDueTime(t) > q.environment.Clock.Now()+delay {
		q.ScheduleAfter(t, delay)
	}
}

// Tick runs the timers that are due. The node calls it in every tick.
func (q *Timers) Tick() {
	if q.Len() > 0 {
		q.RunDue(q.environment.Clock.Now())
		q.environment.WakeBy(q.GetNextDueTime())
	}
}
