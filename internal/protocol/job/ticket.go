package job

import (
	"cmp"
	"sync"
	"time"
)

const (
	// RefusalTimeout is the age at which a job that is not admitted is refused, by the event loop or by any
	// caller of Ticket.Refuse. The rest of the 2 s of promise P4 is left for the response.
	RefusalTimeout = 1600 * time.Millisecond
	// minRetryAfter is the shortest retry hint of a refusal.
	minRetryAfter = time.Second
)

type ticketState uint8

const (
	ticketOpen ticketState = iota
	ticketAdmitted
	ticketRefused
)

// Ticket decides once whether a job is admitted or refused. It is safe for concurrent use, so a refusal
// waits for neither the event loop nor the disk. No record has to precede it: the ledger writes an
// acceptance only after the ticket is admitted, and a restart never accepts a job that had a ticket.
// The zero value is undecided.
type Ticket struct {
	mutex      sync.Mutex
	state      ticketState
	reason     Reason
	retryAfter time.Duration
	lagFactor  float64 // see lagSpread; only the event loop uses it
}

// Refuse refuses the job for good unless it is admitted, and reports whether it is refused. In that case
// it returns status with the outcome that the ledger will record. A nil ticket refuses nothing.
func (t *Ticket) Refuse(status Status) (Status, bool) {
	if t == nil {
		return status, false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.state == ticketAdmitted {
		return status, false
	}
	t.state = ticketRefused
	status.State, status.Reason, status.Ticket = Refused, cmp.Or(t.reason, ReasonOverloaded), nil
	status.Detail, status.RetryAfter = reasonDetails[status.Reason], max(t.retryAfter, minRetryAfter)
	return status, true
}

// admit excludes a refusal, and reports whether it came first. A nil ticket is always admitted.
func (t *Ticket) admit() bool {
	if t == nil {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.state == ticketOpen {
		t.state = ticketAdmitted
	}
	return t.state == ticketAdmitted
}

// setReason sets what a later refusal would say.
func (t *Ticket) setReason(reason Reason, retryAfter time.Duration) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.state == ticketOpen {
		t.reason, t.retryAfter = reason, retryAfter
	}
}
