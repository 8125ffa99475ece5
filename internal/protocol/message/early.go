package message

import (
	"errors"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// blockedTimeout bounds how long a missing message hides the later ones of its stream. See countBlockedTime.
//
// The recipient then takes them with FlagEarly. It cannot tell a lost predecessor from one behind a partition, so each also
// joins the ordered list later, from the recipient's own disk. See journal/exact-receipts.md.
const blockedTimeout = 30 * time.Second

// isEarly reports whether current may be taken although the list lacks its predecessor.
//
// A drone that has the receipt of an early entry omits it as a predecessor, so the one in the envelope counts too.
func (r *receiver) isEarly(current *arrival) bool {
	followsEarly := r.inbox.early.Has(current.predecessor) || r.inbox.early.Has(current.sealedPredecessor)
	return followsEarly && !r.isGapClosing(current.id.Sender.ID) || current.blockedTime >= blockedTimeout && !r.inbox.hasPassed(current.predecessor)
}

// isGapClosing reports whether the first early entry from handheld only waits for its sync to join the list. Nothing is then missing.
func (r *receiver) isGapClosing(handheld mesh.NodeID) bool {
	entries := r.inbox.earlyByHandheld.Get(handheld)
	return len(entries) > 0 && entries[0].cursor > r.inbox.lastCursor && entries[0].predecessor != ID{} && r.inbox.hasPassed(entries[0].predecessor)
}

// selectAwaited returns the message after which the early one current joins the list. That is none if a lost disk has probably had it.
func (r *receiver) selectAwaited(current *arrival) ID {
	switch {
	case r.hasLostDisk() && current.createdBy < r.startedAt:
		return ID{}
	case r.inbox.early.Has(current.sealedPredecessor):
		return current.sealedPredecessor
	}
	return current.predecessor
}

// isNext reports whether current waits for no other message.
func (r *receiver) isNext(current *arrival) bool {
	return r.inbox.hasPassed(current.predecessor) || r.isEarly(current)
}

// advanceBlockedTimes adds elapsed to the arrivals whose predecessor no holder offers, and considers again all that may have stopped waiting.
func (r *receiver) advanceBlockedTimes(elapsed time.Duration) {
	var due []mesh.NodeID
	var queries []summary
	for sender, arrivals := range r.arrivals.bySender.All() {
		queries = append(queries, r.countBlockedTime(arrivals, elapsed)...)
		for _, current := range arrivals {
			if r.isNext(current) && (current.isReceived || current.blockedTime >= blockedTimeout) {
				due = append(due, sender.ID)
			}
		}
	}
	r.inquireAtDrones(queries)
	clear(r.lowestTaken)
	for handheld := range r.inbox.earlyByHandheld.All() {
		due = append(due, handheld)
	}
	for _, handheld := range slices.Compact(due) {
		r.acceptBuffered(handheld)
	}
}

// listEarlyEntries adds to the list the early entries from handheld whose predecessor it has. If next is about to join the list, it also adds
// those that the author of next sent before it, and reports whether none of them is left.
func (r *receiver) listEarlyEntries(handheld mesh.NodeID, next *arrival) (isComplete bool) {
	var budget scanBudget
	for index := 0; index < len(r.inbox.earlyByHandheld.Get(handheld)); {
		entry := r.inbox.earlyByHandheld.Get(handheld)[index]
		precedesNext := next != nil && entry.senderPhone == next.delivery.SenderPhone && entry.getPosition().compare(next.delivery.getPosition()) < 0
		if !precedesNext && (next != nil || !r.inbox.hasPassed(entry.predecessor)) {
			index++
			continue
		}
		if next == nil { // an entry from before the author's lost disk is no predecessor, but must not follow either
			entries := r.inbox.earlyByHandheld.Get(handheld)
			index = slices.IndexFunc(entries, func(other *earlyEntry) bool { return other.senderPhone == entry.senderPhone })
			entry = entries[index]
		}
		if !r.listEarlyEntry(entry, precedesNext && next.isUrgent, &budget) {
			return false
		}
	}
	return true
}

// listEarlyEntry releases entry, unless it has to wait for the disk. It adds no entry if the early one is missing or damaged, or the list has passed it.
func (r *receiver) listEarlyEntry(entry *earlyEntry, isUrgent bool, budget *scanBudget) (isReleased bool) {
	if entry.cursor > r.inbox.lastCursor {
		r.inbox.callWhenDurable(func() { r.acceptBuffered(entry.id.Sender.ID) })
		return false
	}
	record, err := r.inbox.readEarly(entry)
	if errors.Is(err, store.ErrUnreadable) || !budget.chargeRecord(record) {
		return false
	}
	delivery, err := decodeDelivery(record)
	delivery.Flag, delivery.WasEarly, delivery.senderRun = "", true, entry.run
	// The early entry came after the latest one of the list, so its age is in no doubt.
	if now := r.Clock.Now(); err == nil && !r.inbox.isBehindList(&delivery, provenance{now, true}) {
		if !r.inbox.reserveSpace(len(record.Value), isUrgent) && !r.inbox.chargeAllowances(&delivery, len(record.Value)) {
			return false
		}
		r.inbox.appendDelivery(delivery, false, nil)
		r.inbox.advancePosition(&delivery, provenance{createdBy: now})
	}
	r.inbox.takeMessage(entry.id, entry.id.Sequence-1, false)
	r.inbox.releaseEarly(entry)
	return true
}
