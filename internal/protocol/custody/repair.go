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
	// and does not answer is busy, and a repair would only add load, so it gets busyFactor times as long.
	confirmTimeout = 3 * time.Second
	busyFactor     = 4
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

// Tick monitors partners and repairs copies.
func (m *Manager) Tick() {
	m.writeIfDue()
	now := m.getNow()
	if now < m.scanAt && m.isRecovered {
		return
	}
	m.scanAt = now + scanInterval
	m.recoverCopies()
	m.parking.expire(now)
	actionCount := 0
	for _, c := range m.unsettled.All() {
		m.streamPieces(c)
		if c.Class != mesh.ClassMessage || now-c.pairedAt > 2*maxDeferral {
			c.partner.isAwaited = true
		}
		if m.repairCopy(c, now) {
			if actionCount++; actionCount == maxActionsPerScan {
				break
			}
		}
	}
	if actionCount > 0 {
		m.config.Environment.WakeBy(m.scanAt)
	}
	m.monitorPartners(now)
	if now >= m.verifyAt {
		m.verifyAt = now + verifyMinInterval/4
		m.verifyCopies(now)
	}
}

// getConfirmationDelay returns the time within which a healthy partner confirms an offer of c.
func (m *Manager) getConfirmationDelay(c *Copy) time.Duration {
	delay := 2 * m.config.Store.GetSyncDelay()
	if link, isLinked := m.config.Network.GetLink(c.partner.ID); isLinked {
		delay += link.Timeout + 2*link.QueueDelay + link.GetAirtime(min(len(c.Body), maxInlineBytes))
	} else {
		delay += 2 * m.getRelayedRoundTrip()
	}
	if c.Class == mesh.ClassMessage {
		delay += 2*maxDeferral + writeInterval
	}
	return min(max(delay, queryMinInterval), maxConfirmationDelay)
}

// requestPartner schedules a new pairing for c. isRejected excludes the current partner from it.
func (m *Manager) requestPartner(c *Copy, isRejected bool) {
	if isRejected && !slices.Contains(c.rejected, c.partner.ID) {
		c.rejected, c.partner.refusedUntil = append(c.rejected, c.partner.ID), m.getNow()+partnerRetention
	}
	m.markUnconfirmed(c, 0)
	c.partnerState = partnerNeeded
	// A secondary may learn of the confirmation after the primary has acknowledged the item, or never.
	c.isDegraded = c.isDegraded || c.wasConfirmed || c.partner.missedPings >= suspectPingCount
}

// getRetryClass gives the reserve of the repair budget to the first copy of each sequence, whatever its class.
// The retries of its successors are futile until it is repaired, so they must not take its tokens. Nor must attachments.
func (c *Copy) getRetryClass() mesh.Class {
	switch {
	case !c.needsRepair():
		return c.Class
	case c.Protocol == mesh.ProtocolAttachment, slices.ContainsFunc(c.predecessors, (*Copy).isProvisional):
		return mesh.ClassMessage
	}
	return mesh.ClassUrgent
}

func (c *Copy) needsRepair() bool { return c.isDegraded || c.isRecovered }

// getBudget returns the budget that the queries and repairs of c spend.
func (m *Manager) getBudget(c *Copy) mesh.RetryBudget {
	if c.needsRepair() {
		return m.config.Environment.GetRepairBudget()
	}
	return m.config.Environment.GetRetryBudget()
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
func (m *Manager) repairCopy(c *Copy, now time.Duration) bool {
	if !c.IsComplete() && c.isAbandoned(now) {
		m.countEvent("custody_reservations_expired")
		m.dropCopy(c, nil)
		return false
	}
	if c.partnerState == partnerAwaited && m.isPartnerFailing(c, now) {
		m.requestPartner(c, true)
	}
	if c.isOfferDue && c.partnerState == partnerAwaited && c.partner.missedPings < suspectPingCount {
		if _, isLinked := m.config.Network.GetLink(c.partner.ID); isLinked && m.config.Network.GetBacklog(c.partner.ID, c.Class) <= 2*maxRepairBacklogBytes {
			m.sendOffer(c)
			return true
		}
	}
	// Only the first of a sequence times out, since the partner takes no other before it.
	if index := slices.IndexFunc(c.predecessors, (*Copy).isProvisional); index >= 0 && c.partnerState == partnerAwaited && !c.isRecovered {
		if c.predecessors[index].partner == c.partner {
			c.queryAt = max(c.queryAt, now+queryMinInterval)
		} else if c.IsPrimary() {
			m.requestPartner(c, false)
		}
	}
	// A query would be answered "absent" at once, and take the turn of the predecessor's repair.
	if c.partnerState == partnerNeeded && slices.ContainsFunc(c.predecessors, (*Copy).isAwaitingRepair) {
		return false
	}
	if now < c.queryAt || m.getBudget(c).GetRetryDelay(c.getRetryClass()) > 0 {
		return false
	}
	c.queryAt = now + max(min((now-c.pairedAt)/2, queryMaxInterval), m.getConfirmationDelay(c))
	if c.bodyState == bodyWriteFailed {
		m.writeCopies(c)
	}
	// A secondary with a partial body has no other source for the rest, so it waits or expires.
	if c.partnerState == partnerNeeded && (c.IsComplete() || c.IsPrimary()) && m.replacePartner(c) {
		c.isRetried = m.getBudget(c).TryRetry(c.getRetryClass())
		return true
	}
	if c.partner.missedPings >= suspectPingCount {
		return false // the pings will show when it answers again
	}
	if !c.IsComplete() && !m.isDraining && (!c.IsPrimary() || c.answeredAt > c.pairedAt) {
		return false // the offer has arrived, and no confirmation can precede the body
	}
	c.isRetried = m.getBudget(c).TryRetry(c.getRetryClass())
	m.countEvent("custody_queries")
	flags := flagQuery
	if m.isDraining {
		flags |= flagLeaving
	}
	m.sendState(c.partner.ID, c, flags)
	return true
}

// isAwaitingRepair reports whether c is provisional and has no partner that its successors could follow it to.
func (c *Copy) isAwaitingRepair() bool {
	return c.isProvisional() && (c.partnerState == partnerNeeded || c.partner.missedPings >= suspectPingCount)
}

func (m *Manager) isPartnerFailing(c *Copy, now time.Duration) bool {
	pingLimit, timeout := suspectPingCount, confirmTimeout
	if c.wasConfirmed && !c.IsPrimary() {
		// An established secondary gives its partner more time, so both rarely repair at once.
		pingLimit, timeout = deadPingCount, 2*confirmTimeout
	} else if c.outgoing != nil && !c.outgoing.IsDelivered() {
		c.pairedAt = max(c.pairedAt, c.outgoing.GetHeardAt())
	}
	if c.partner.missedPings >= suspectPingCount {
		if link, isLinked := m.config.Network.GetLink(c.partner.ID); isLinked && link.IsBusy {
			pingLimit = deadPingCount
		}
	}
	if c.answeredAt <= c.pairedAt {
		timeout = busyFactor * confirmTimeout
	}
	return c.partner.missedPings >= pingLimit || c.IsComplete() && now-c.pairedAt > timeout
}

func (m *Manager) replacePartner(c *Copy) bool {
	partnerID := m.choosePartner(c.rejected)
	if index := slices.IndexFunc(c.predecessors, (*Copy).isProvisional); index >= 0 {
		partnerID = c.predecessors[index].partner.ID // no other drone would take the item
	}
	if partnerID == 0 {
		c.rejected = nil
		return false
	}
	if m.config.Network.GetBacklog(partnerID, c.Class) > maxRepairBacklogBytes {
		return false
	}
	m.countEvent("custody_repairs")
	m.pairWith(c, partnerID)
	return true
}

func (m *Manager) verifyCopies(now time.Duration) {
	budget := 4 * maxActionsPerScan
	for _, c := range m.copies.All() {
		if c.IsConfirmed() && now >= c.queryAt && !m.isDraining {
			c.queryAt = now + min(max(now-c.createdAt, verifyMinInterval), verifyMaxInterval)
			c.closeIncoming()
			m.sendLazily(c, c.describe(c.partner.ID, flagQuery).appendTo(m.scratch[:0]))
			if budget--; budget == 0 {
				return
			}
		}
	}
}
