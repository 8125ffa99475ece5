package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

const (
	scanInterval = 10 * time.Millisecond
	// maxActionsPerScan bounds the time that one scan takes from the event loop.
	maxActionsPerScan = 512
	// An item of up to maxShortBytes is repaired before the larger ones of its class from other origins.
	maxShortBytes = 4 << 10
	// repairDueTime ranks the stream of an unacknowledged copy among uploads.
	repairDueTime = 2 * time.Second

	queryMinInterval = 150 * time.Millisecond
	queryMaxInterval = time.Second
	// maxConfirmationDelay keeps an estimate from a stalled link from postponing a repair beyond its 5 s.
	maxConfirmationDelay = 1500 * time.Millisecond
	// confirmTimeout replaces a partner that answers but does not sync a delivered body. One that is alive
	// and does not answer is busy, and a repair would only add load, so it gets busyTimeout.
	confirmTimeout, busyTimeout = 3 * time.Second, 12 * time.Second
	// firstRepairTimeout replaces confirmTimeout for the first choice after a partner's death, whose detection took most of the 5 s.
	firstRepairTimeout = time.Second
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
	maxVerifiedCount  = 256 // in one pass
)

// repairer queries partners, and replaces those that do not confirm their copies.
type repairer struct {
	*copyStore
	repairPacer
	pairSearch
	scanAt, verifyAt, lostQueryAt time.Duration
}

// scanRank orders the copies of a scan, because all repairs toward a drone share one budget, and can share one queue.
type scanRank uint8

const (
	rankShortUrgent scanRank = iota // messages such as maydays
	rankUrgent
	rankShort
	rankOther
	rankPicture
	rankCount
)

// messageSource names the messages of one origin and class, which may be useless without the earlier ones.
type messageSource struct {
	origin mesh.NodeID
	class  mesh.Class
}

// rankCopy must be called in the order of the copies. It records in hasLargeMessage the sources whose later messages count as large.
func rankCopy(c *Copy, hasLargeMessage map[messageSource]bool) scanRank {
	source, isJob := messageSource{c.Origin, c.Class}, c.Protocol == mesh.ProtocolJob
	if !isJob && len(c.Header)+len(c.Body) > maxShortBytes {
		hasLargeMessage[source] = true
	}
	switch isShort := !isJob && !hasLargeMessage[source]; {
	case c.Class == mesh.ClassBackground:
		return rankPicture
	case !c.mayBeAcknowledged || c.findLeader() != nil: // a copy stays behind its leader
		return rankOther
	case c.Class == mesh.ClassUrgent && isShort:
		return rankShortUrgent
	case c.Class == mesh.ClassUrgent:
		return rankUrgent
	case isShort:
		return rankShort
	}
	return rankOther
}

// visitUnsettled yields the unsettled copies by their rank, and otherwise in their order.
func (r *repairer) visitUnsettled(yield func(*Copy) bool) {
	hasRank := [rankCount]bool{rankShortUrgent: true}
	for rank := range rankCount {
		if !hasRank[rank] {
			continue
		}
		hasLargeMessage := map[messageSource]bool{}
		for _, c := range r.unsettled.All() {
			currentRank := rankCopy(c, hasLargeMessage)
			hasRank[currentRank] = true
			if currentRank == rank && !yield(c) {
				return
			}
		}
	}
}

// scanCopies advances the unsettled copies and the partners' timers, at most once in scanInterval.
func (r *repairer) scanCopies(now time.Duration) {
	if now < r.scanAt && r.isRecovered {
		return
	}
	r.scanAt = now + scanInterval
	r.recoverCopies()
	r.beginScan()
	actionCount := 0
	for c := range r.visitUnsettled {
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
	actionCount += r.repeatOverdueOffers(now, maxActionsPerScan-actionCount)
	if actionCount > 0 || len(r.fullQueues) > 0 {
		r.config.Environment.WakeBy(r.scanAt)
	}
	r.monitorPartners(now)
	if now >= r.verifyAt {
		r.verifyAt = now + verifyMinInterval/4
		r.verifyCopies(now)
		r.queryLostPartners(now)
		r.searchOtherPairs(now)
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
	if c.IsConfirmed() && c.mergeDrone != 0 {
		return r.mergePairs(c)
	}
	if c.IsConfirmed() {
		return r.advanceHandOver(c, now)
	}
	if c.partnerState == partnerAwaited && !r.orphans.Has(c) {
		if c.mayBeAcknowledged && c.answeredAt > c.pairedAt && now-c.pairedAt > firstRepairTimeout/2 {
			r.probeDisks(now) // the partner may time out
		}
		// A pairing that was read from disk was probably confirmed, so its partner is asked whatever the leader does.
		switch leader := c.findLeader(); {
		case r.isPartnerFailing(c, now):
			r.requestPartner(c, true)
		case leader == nil || c.pairingIndex == 0:
		case c.isBehind(leader):
			r.requestPartner(c, false)
		case leader.partner == c.partner && max(c.pairedAt, c.answeredAt) >= c.partner.stateLostAt:
			c.queryAt = max(c.queryAt, now+queryMinInterval)
		}
	}
	r.recordQueuedOffer(c, now)
	if now < c.queryAt || c.partnerState == partnerNeeded && c.wasRefused && now < c.retryAt || !r.hasBudget(c) {
		return false
	}
	if c.bodyState == bodyWriteFailed {
		r.writeCopies(c)
	}
	// A secondary with a partial body has no other source for the rest, so it waits or expires.
	if c.partnerState == partnerNeeded && (c.IsComplete() || c.IsPrimary()) {
		switch partnerID, mustWait := r.chooseReplacement(c, c.rejected); {
		case mustWait:
			return false
		case partnerID != 0:
			r.offerRepair(c, partnerID)
			return true
		}
		if c.wasRefused {
			r.scheduleRetry(c, now)
		}
		c.rejected = nil
		if r.areOffersSuspended(c, c.partner.ID) {
			return false
		}
	}
	return !r.awaitOfferDelivery(c, now) && r.queryPartner(c, now)
}

func (r *repairer) replacePartner(c *Copy, partnerID mesh.NodeID) {
	r.countEvent("custody_repairs")
	r.spendBudget(c, c.chargeBytes)
	r.recordTrial(c, partnerID)
	c.usesRepairClass = r.needsRepairClass(c, partnerID)
	r.updateUrgentLead(c)
	r.pairWith(c, partnerID)
}

// queryPartner schedules the next attempt for c, and reports whether it has asked the partner for its state.
func (r *repairer) queryPartner(c *Copy, now time.Duration) bool {
	c.queryAt = now + max(min((now-c.pairedAt)/2, queryMaxInterval), r.getConfirmationDelay(c))
	if c.partner.isSuspect {
		return false // the pings will show when it answers again
	}
	if !c.IsComplete() && !r.isDraining && (!c.IsPrimary() || c.answeredAt > c.pairedAt) {
		return false // the offer has arrived, and no confirmation can precede the body
	}
	if c.isFirstAttempt && r.needsRepairClass(c, c.partner.ID) { // a later query could overtake an offer
		c.usesRepairClass = true
	}
	r.spendBudget(c, copyOverheadBytes)
	r.countEvent("custody_queries")
	flags := flagQuery
	if r.isDraining {
		flags |= flagLeaving
		if !c.isRequestSent && c.IsConfirmed() {
			c.isRequestSent, c.requestedAt = true, now
		}
	}
	r.sendState(c.partner.Peer, c, flags)
	return true
}

func (r *repairer) isPartnerFailing(c *Copy, now time.Duration) bool {
	if c.outgoing != nil && !c.outgoing.IsDelivered() {
		c.pairedAt = max(c.pairedAt, c.outgoing.GetHeardAt())
	}
	timeout, deliveredAt := confirmTimeout, max(c.pairedAt, c.inTransitAt)
	if c.wasOnTwoDrones && len(c.rejected) == 1 && slices.Contains(c.lostPartners, c.rejected[0]) {
		// A disk that confirms other copies has a backlog and has not stalled.
		timeout = min(timeout, max(c.partner.confirmedAt-deliveredAt, 0)+firstRepairTimeout+2*r.config.Store.GetSyncDelay())
	}
	return c.partner.isSuspect || c.IsComplete() && (now-c.pairedAt > busyTimeout || c.answeredAt > c.pairedAt && now-deliveredAt > timeout)
}

func (r *repairer) verifyCopies(now time.Duration) {
	budget := maxVerifiedCount
	for _, c := range r.copies.All() {
		if c.IsConfirmed() && now >= c.queryAt && !r.isDraining {
			c.queryAt = now + min(max(now-c.createdAt, verifyMinInterval), verifyMaxInterval)
			c.closeIncoming()
			r.sendStateInClass(c.partner.Peer, c, flagQuery, c.Class)
			budget--
			if budget == 0 {
				return
			}
		}
	}
}
