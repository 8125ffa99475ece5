package channel

import (
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// QueueDepth is the longest time that a packet waits for a budget. A packet that would wait longer is dropped.
	QueueDepth = 50 * time.Millisecond
	// reorderTolerance covers the order in which punctual processes present packets to a budget.
	reorderTolerance = 5 * time.Millisecond
)

// budget is a rate limit with a drop-tail queue, represented by the time at which the queue empties.
//
// A packet is charged to each of its budgets independently and leaves when the last has served it.
// A backlog on one link therefore takes no airtime from the node's other links.
//
// A process that lags, or whose clock is behind, presents a packet after others that departed later. Such
// a late packet takes airtime that went unused after its departure, or else joins the present queue.
type budget struct {
	nanosecondsPerByte float64
	idleAt             time.Duration
	latestTime         time.Duration // of any packet so far
	// unusedAirtime lies before unusedUntil.
	unusedAirtime, unusedUntil time.Duration
}

func getNanosecondsPerByte(mbit float64) float64 { return 8000 / mbit }

func newBudget(mbit float64) budget {
	return budget{nanosecondsPerByte: getNanosecondsPerByte(mbit), idleAt: -never / 2, latestTime: -never / 2}
}

// getAirtime returns the airtime of a packet that takes slowdown times as long as at the full rate.
func (b *budget) getAirtime(length int, slowdown float64) time.Duration {
	return time.Duration(float64(length+radio.PacketOverheadBytes)*b.nanosecondsPerByte*slowdown + 0.5)
}

func (b *budget) isLate(at time.Duration) bool { return at < b.latestTime-reorderTolerance }

func (b *budget) isFull(at time.Duration) bool {
	if b.isLate(at) {
		at = b.latestTime
	}
	return b.idleAt > at+QueueDepth
}

// chargeFrom charges a packet that is ready at start, and returns the end of its airtime.
func (b *budget) chargeFrom(start time.Duration, length int, slowdown float64) time.Duration {
	return b.chargeAirtime(start, start, b.getAirtime(length, slowdown))
}

// chargeUntil charges a received packet whose airtime overlapped the sender's, which ended at
// departure. It returns departure if the budget was idle.
func (b *budget) chargeUntil(departure time.Duration, length int, slowdown float64) time.Duration {
	airtime := b.getAirtime(length, slowdown)
	return b.chargeAirtime(departure, departure-airtime, airtime)
}

func (b *budget) chargeAirtime(at, start, airtime time.Duration) time.Duration {
	if b.isLate(at) {
		if usable := min(b.unusedAirtime, b.unusedUntil-start); usable >= airtime {
			b.unusedAirtime = usable - airtime
			return start + airtime
		}
	}
	b.latestTime = max(b.latestTime, at)
	if start > b.idleAt {
		b.unusedAirtime, b.unusedUntil, b.idleAt = min(b.unusedAirtime+start-b.idleAt, time.Second), start, start
	}
	b.idleAt += airtime
	return b.idleAt
}
