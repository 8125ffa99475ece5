package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

const (
	scanInterval = 10 * time.Millisecond
	// maxActionsPerScan paces the repair of a large backlog.
	maxActionsPerScan = 64
	// maxRepairBacklogBytes suspends repairs toward a congested link.
	maxRepairBacklogBytes = 64 << 10
	// repairDueTime ranks a repair's stream among uploads.
	repairDueTime = 2 * time.Second

	queryMinInterval = 150 * time.Millisecond
	queryMaxInterval = time.Second
	// maxConfirmationDelay keeps an estimate from a stalled link from postponing a repair beyond its 5 s.
	maxConfirmationDelay = 1500 * time.Millisecond
	// confirmTimeout replaces a partner that answers but does not sync a delivered body. One that is alive
	// and does not answer is busy, and a repair would only add load, so it gets busyTimeout.
	confirmTimeout, busyTimeout = 3 * time.Second, 12 * time.Second
	// reservationTimeout ends a copy whose body is incomplete and whose senders are silent.
	reservationTimeout = 1500 * time.Millisecond
	// stallTimeout ends it although a sender is heard, because two partners with partial bodies can be
	// each other's only sender.
	stallTimeout       = 30 * time.Second
	maxIncomingStreams = 4

	// Confirmed copies are queried rarely, to find those that a newer pair has superseded. Repair after
	// a crash does not depend on it: pings reveal a dead or restarted partner.
	verifyMinInterval = 2 * time.Second
	verifyMaxInterval = time.Minute

	// handOverMinAge lets a young copy on a draining drone finish and be released instead of moved.
	handOverMinAge = time.Second
)

// repairer queries partners, and replaces those that do not confirm their copies.
type repairer struct {
	*copyStore
	scanAt, verifyAt time.Duration
}

// scanCopies advances the unsettled copies and the partners' timers, at most once in scanInterval.
func (r *repairer) scanCopies(now time.Duration) {
	if now < r.scanAt && r.isRecovered {
		return
	}
	r.scanAt = now + scanInterval
	r.recoverCopies()
	actionCount := 0
	for _, c := range r.unsettled.All() {
		r.streamPieces(c)
		if !c.sharesSync() || now-c.pairedAt > maxWriteInterval {
			c.partner.isAwaited = true
		}
		if r.repairCopy(c, now) {
			actionCount++
			if actionCount == maxActionsPerScan {
				break
			}
		}
	}
	if actionCount > 0 {
		r.config.Environment.WakeBy(r.scanAt)
	}
	r.monitorPartners(now)
	if now >= r.verifyAt {
		r.verifyAt = now + verifyMinInterval/4
		r.verifyCopies(now)
	}
}

// isAbandoned reports whether the incomplete body of c will not arrive.
func (c *Copy) isAbandoned(now time.Duration) bool {
	if missingBytes := c.blob.GetMissingBytes(); missingBytes != c.missingBytes {
		c.missingBytes, c.progressAt = missingBytes, now
	}
	return now-c.progressAt > stallTimeout ||
		!slices.ContainsFunc(c.incoming, func(i *transfer.Incoming) bool { return now-i.GetHeardAt() < reservationTimeout })
}

// repairCopy advances one unsettled copy and reports whether it sent anything.
func (r *repairer) repairCopy(c *Copy, now time.Duration) bool {
	if !c.IsComplete() && c.isAbandoned(now) {
		r.countEvent("custody_reservations_expired")
		r.dropCopy(c, nil)
		return false
	}
	if c.partnerState == partnerAwaited && r.isPartnerFailing(c, now) && !r.orphans.Has(c) {
		r.requestPartner(c, true)
	}
	// Only the first of a sequence times out, since the partner takes no other before it.
	if index := slices.IndexFunc(c.predecessors, (*Copy).isProvisional); index >= 0 && c.partnerState == partnerAwaited && !c.isRecovered {
		if c.predecessors[index].partner == c.partner {
			c.queryAt = max(c.queryAt, now+queryMinInterval)
		} else if c.IsPrimary() {
			r.requestPartner(c, false)
		}
	}
	// A query would be answered "absent" at once, and take the turn of the predecessor's repair.
	if c.partnerState == partnerNeeded && slices.ContainsFunc(c.predecessors, (*Copy).isAwaitingRepair) {
		return false
	}
	// An overdue predecessor waits for a token, and c cannot be repaired before it.
	if slices.ContainsFunc(c.predecessors, func(predecessor *Copy) bool { return predecessor.isProvisional() && predecessor.queryAt < now }) {
		return false
	}
	// A partner may park a successor without an answer, so a successor must not spend the reserve for urgent copies.
	budgetClass := c.Class
	if slices.ContainsFunc(c.predecessors, (*Copy).isProvisional) {
		budgetClass = max(budgetClass, mesh.ClassMessage)
	}
	if now < c.queryAt || r.budget.GetRetryDelay(budgetClass) > 0 {
		return false
	}
	c.queryAt = now + max(min((now-c.pairedAt)/2, queryMaxInterval), r.getConfirmationDelay(c))
	if c.bodyState == bodyWriteFailed {
		r.writeCopies(c)
	}
	// A secondary with a partial body has no other source for the rest, so it waits or expires.
	if c.partnerState == partnerNeeded && (c.IsComplete() || c.IsPrimary()) && r.replacePartner(c) {
		c.isRetried = r.budget.TryRetry(budgetClass)
		return true
	}
	if c.partner.isSuspect {
		return false // the pings will show when it answers again
	}
	if !c.IsComplete() && !r.isDraining && (!c.IsPrimary() || c.answeredAt > c.pairedAt) {
		return false // the offer has arrived, and no confirmation can precede the body
	}
	c.isRetried = r.budget.TryRetry(budgetClass)
	r.countEvent("custody_queries")
	flags := flagQuery
	if r.isDraining {
		flags |= flagLeaving
	}
	r.sendState(c.partner.Peer, c, flags)
	return true
}

// isAwaitingRepair reports whether c is provisional and has no partner that its successors could follow it to.
func (c *Copy) isAwaitingRepair() bool {
	return c.isProvisional() && (c.partnerState == partnerNeeded || c.partner.isSuspect)
}

func (r *repairer) isPartnerFailing(c *Copy, now time.Duration) bool {
	if c.outgoing != nil && !c.outgoing.IsDelivered() {
		c.pairedAt = max(c.pairedAt, c.outgoing.GetHeardAt())
	}
	return c.partner.isSuspect || c.IsComplete() && (now-c.pairedAt > busyTimeout || c.answeredAt > c.pairedAt && now-c.pairedAt > confirmTimeout)
}

func (r *repairer) verifyCopies(now time.Duration) {
	budget := 4 * maxActionsPerScan
	for _, c := range r.copies.All() {
		if c.IsConfirmed() && now >= c.queryAt && !r.isDraining {
			c.queryAt = now + min(max(now-c.createdAt, verifyMinInterval), verifyMaxInterval)
			c.closeIncoming()
			r.sendState(c.partner.Peer, c, flagQuery)
			budget--
			if budget == 0 {
				return
			}
		}
	}
}
