package job

import (
	"cmp"
	"sync"
	"time"
)

const (
	// RefusalTimeout is the age at which a job that is not admitted is refused, by the event loop or by any
	// caller of Ticket.Refuse; see also getRefusalAge. The rest of the 2 s of promise P4 is left for the response.
	RefusalTimeout = 1600 * time.Millisecond
	// SyncAllowance is how long clients wait for the sync of a refusal or a failure that is due. After that they get
	// the refusal without its sync, and Status.IsOverdue in place of the failure.
	SyncAllowance = 200 * time.Millisecond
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
// waits for neither the event loop nor the disk. No record of the refusal has to precede it: the ledger
// writes an acceptance only after the ticket is admitted, and a restart never accepts a job that had a ticket.
// But a restart knows only the jobs whose first record is synced, so until then see Withdraw.
// The zero value is undecided.
type Ticket struct {
	mutex       sync.Mutex
	state       ticketState
	isDurable   bool // the job's first record is synced
	isWithdrawn bool
	reason      Reason
	retryAfter  time.Duration
	lagFactor   float64 // see lagSpread; only the event loop uses it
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
	status.State, status.Reason, status.Ticket, status.IsOverdue = Refused, cmp.Or(t.reason, ReasonOverloaded), nil, false
	status.Detail, status.RetryAfter = reasonDetails[status.Reason], max(t.retryAfter, minRetryAfter)
	return status, true
}

// Withdraw takes back a job that is not yet on disk, and reports whether it did. A crash could erase such a job, so no
// client may see it refused. The ledger discards the job and frees its key. A nil ticket withdraws nothing.
func (t *Ticket) Withdraw() bool {
	if t == nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isDurable && t.state != ticketAdmitted {
		t.state, t.isWithdrawn = ticketRefused, true
	}
	return t.isWithdrawn
}

// IsDurable reports whether the job's first record is synced.
func (t *Ticket) IsDurable() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isDurable
}

// markDurable excludes a withdrawal, and reports whether it came first.
func (t *Ticket) markDurable() bool {
	if t == nil {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDurable = !t.isWithdrawn
	return t.isDurable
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
