package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// Invariant: a message that is in order leaves the list only if a drone's mark proves that a lost disk had it. One that a lost
// disk may have had stays in the list, with Delivery.MayBeRepeat. See journal/bugs/bug-629-flags-after-a-lost-disk.md.

// diskLossKey holds diskLoss.resumedAt.
const diskLossKey = "m/D"

// diskLoss is the evidence that the handheld has had entries which its disk lacks.
type diskLoss struct {
	origin         diskOrigin
	startCounter   uint64                // of Environment.Run, which only a peer's evidence raises
	hasLostEntries bool                  // a mark has shown it, or this is the first run after a restore
	lostSpans      map[mesh.Peer]spanSet // the marks of the streams in which a lost disk had the checked message or a later one
	// resumedAt is the time of day of the latest start that is known to have followed a lost disk, or the zero time.
	resumedAt   time.Time
	isLossSaved bool // that start is the one of this run
}

// loadDiskLoss must be called before the receiver takes a message.
func (r *receiver) loadDiskLoss(origin diskOrigin) {
	r.origin, r.hasLostEntries = origin, origin.isRestored
	if value, err := r.inbox.store.Get(diskLossKey); err == nil {
		r.resumedAt = time.UnixMilli(openRecord(value).Int())
	}
	r.saveDiskLoss()
}

func (r *receiver) hasLostDisk() bool { return r.hasLostEntries || r.Run.Counter != r.startCounter }

// saveDiskLoss keeps the evidence of a lost disk for later runs.
func (r *receiver) saveDiskLoss() {
	if r.hasLostDisk() && !r.isLossSaved {
		r.isLossSaved, r.resumedAt = true, r.Clock.WallTime().Add(r.startedAt-r.Clock.Now())
		r.inbox.store.Write(nil, store.Operation{Key: diskLossKey, Value: beginRecord().Int(r.resumedAt.UnixMilli()), UseReserve: true})
	}
}

// skipLostPredecessors ends the wait for each predecessor that the inbox lacks, although a mark in replies from the drone origin has it.
// A holder omits such a predecessor by itself, but the all-hands log does not know the marks of direct messages.
func (r *receiver) skipLostPredecessors(origin mesh.NodeID, replies []summary) {
	for _, mark := range replies {
		if !origin.IsDrone() || mark.verdict != verdictDelivered || mark.recipient != r.Self.ID {
			continue
		}
		for sender, arrivals := range r.arrivals.bySender.All() {
			for index := 0; sender.ID == mark.id.Sender.ID && index < len(arrivals); index++ {
				if awaited := arrivals[index].predecessor; awaited.Sender == mark.id.Sender && mark.getSpan().contains(awaited.Sequence) &&
					!r.inbox.contains(awaited) && r.arrivals.findArrival(awaited) == nil {
					r.hasLostEntries, arrivals[index].predecessor = true, ID{}
				}
			}
		}
	}
}

// isKnownRepeat reports whether a mark has shown that a lost disk had current.
func (r *receiver) isKnownRepeat(current *arrival) bool {
	return r.lostSpans[current.id.Sender].contains(current.id.Sequence)
}

// mayBeRepeat reports whether a lost disk may have had current. After a known loss that holds for every message that is not known to be
// younger, because a receipt can be lost with its disk. Without evidence of a loss it also needs a holder that is out of touch, or a
// first start would mark its whole backlog. Monotonic time does not reach back to an earlier run, so the time of day stands in.
func (r *receiver) mayBeRepeat(current *arrival) bool {
	isOld, sentAtMs := current.createdBy < r.startedAt, current.delivery.SentAt.UnixMilli()
	switch {
	case r.isYoungerThanRun(current.provenance) || r.followsYoungerMessage(current):
		return false
	case r.hasLostDisk() && (isOld || !current.isAgeExact && current.isStale()) || sentAtMs < r.resumedAt.UnixMilli():
		return true
	}
	return current.isStale() && (isOld && r.origin.isFirstRun || sentAtMs < r.origin.createdAt.UnixMilli())
}

// isYoungerThanRun reports whether origin proves that its message was sent after the start of this run.
func (r *receiver) isYoungerThanRun(origin provenance) bool {
	return origin.isAgeExact && origin.createdBy >= r.startedAt+maxTransitTime
}

// followsYoungerMessage reports whether the author of current sent it after a message that is younger than this run.
func (r *receiver) followsYoungerMessage(current *arrival) bool {
	latest := r.inbox.positions[current.delivery.getAuthor()]
	return r.isYoungerThanRun(latest.provenance) && !r.inbox.isBehindList(&current.delivery, current.provenance)
}

// isLikelyRepeat reports whether current is older than a disk that is known to be new, and a holder may have missed its receipt.
func (r *receiver) isLikelyRepeat(current *arrival) bool {
	return r.hasLostDisk() && current.createdBy < r.startedAt && current.isStale() && !r.followsYoungerMessage(current)
}

// isBehindLostList reports whether a lost disk had a later message of the stream of current.
func (r *receiver) isBehindLostList(current *arrival) bool {
	spans := r.lostSpans[current.id.Sender]
	return spans.findIndex(current.id.Sequence) < len(spans)
}

// predatesDisk needs no time of day. It reports false if the holder has restarted, because the age is then unknown.
func (r *receiver) predatesDisk(current *arrival) bool {
	return r.origin.isFirstRun && current.createdBy < r.startedAt && r.Clock.Now()-current.createdBy < maxOfferAge
}
