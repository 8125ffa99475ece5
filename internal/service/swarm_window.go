package service

import (
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const (
	// minWindow jobs may be pending before any is accepted: one uploads while the other is prepared.
	minWindow = 2
	// windowPeriod is about how long a job of a full window waits for its acceptance. That is far below job.RefusalTimeout.
	windowPeriod = 250 * time.Millisecond
)

// swarmWindow tells whether the swarm has room for a job that the handheld could also scan itself. It allows as many
// pending jobs as the drones have accepted in windowPeriod, so it follows the rate of any link. It is safe for concurrent use.
type swarmWindow struct {
	// roomFreed wakes one request that waits for a local core.
	roomFreed chan struct{}

	mutex         sync.Mutex
	hasCoverage   bool
	reservedCount int // of requests that are not yet jobs
	pending       map[job.ID]bool
	acceptedTimes []time.Time
	closedUntil   time.Time // after a refusal
}

func (w *swarmWindow) setCoverage(hasCoverage bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.hasCoverage = hasCoverage
}

func (w *swarmWindow) hasRoomLocked() bool {
	now := time.Now()
	w.acceptedTimes = slices.DeleteFunc(w.acceptedTimes, func(accepted time.Time) bool { return now.Sub(accepted) > windowPeriod })
	return w.hasCoverage && now.After(w.closedUntil) && w.reservedCount+len(w.pending) < minWindow+len(w.acceptedTimes)
}

func (w *swarmWindow) signalRoomLocked() {
	if w.hasRoomLocked() {
		select {
		case w.roomFreed <- struct{}{}:
		default:
		}
	}
}

// tryReserve reports whether there was room. If so, the caller must call releaseReservation.
func (w *swarmWindow) tryReserve() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasRoomLocked() {
		return false
	}
	w.reservedCount++
	w.signalRoomLocked()
	return true
}

func (w *swarmWindow) releaseReservation() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.reservedCount--
	w.signalRoomLocked()
}

// closeFor gives the swarm no room for duration.
func (w *swarmWindow) closeFor(duration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closedUntil = time.Now().Add(duration)
}

// recordJob takes each durable state of a job.
func (w *swarmWindow) recordJob(status job.Status) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.pending, status.ID)
	if status.IsLocal() {
		return
	}
	switch status.State {
	case job.Pending:
		w.pending[status.ID] = true
	case job.Accepted:
		w.acceptedTimes = append(w.acceptedTimes, time.Now())
	case job.Refused:
		w.closedUntil = time.Now().Add(status.RetryAfter)
	default:
	}
	w.signalRoomLocked()
}
