package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
)

// copyTable holds a drone's copies and their pairings. It is the state that the parts of a Manager share.
type copyTable struct {
	sender
	owners     [mesh.ProtocolCount]Owner
	copies     ordered.Map[string, *Copy]
	unsettled  ordered.Map[string, *Copy] // the copies that are unconfirmed or being handed over
	receipts   ordered.Map[string, []byte]
	orphans    ordered.Map[*Copy, struct{}]
	damageFlag stateFlags // flagDamaged if the disk had lost records at start
	partners   ordered.Map[mesh.NodeID, *partner]
	quotas
	diskProbes       diskProbes
	pairingCount     uint64                       // of this run
	trialTimes       map[refusalKey]time.Duration // when a drone that has refused a repair may get the next
	returnedPartners []mesh.NodeID                // the lost partners that have answered since the latest queries
}

// Get returns the copy of the item id, or nil.
func (t *copyTable) Get(id string) *Copy { return t.copies.Get(id) }

// GetCopyCount returns the number of copies.
func (t *copyTable) GetCopyCount() int { return t.copies.Len() }

// GetUnconfirmedCount returns the number of copies that lack a confirmed partner or await hand-over.
func (t *copyTable) GetUnconfirmedCount() int { return t.unsettled.Len() }

// GetStoredBytes returns the bytes that the copies count against the capacity.
func (t *copyTable) GetStoredBytes() int64 { return t.usage.totalBytes + t.attachmentUsage.totalBytes }

// getBudget returns the budget that paces the queries and offers of c by their answers, so that a stalled swarm is
// not flooded. Unacknowledged items cannot spend the tokens of repairs.
func (t *copyTable) getBudget(c *Copy) mesh.RetryBudget {
	if c.mayBeAcknowledged {
		return t.config.Environment.GetRepairBudget()
	}
	return t.config.Environment.GetReplicationBudget()
}

// rememberReceipt ignores an empty receipt, by which a destination only says that it does not know the
// item. With another disk it may know it again.
func (t *copyTable) rememberReceipt(id string, receipt []byte) {
	if len(receipt) == 0 {
		return
	}
	t.receipts.Set(id, append([]byte{}, receipt...))
	t.receipts.Trim(maxReceipts, nil)
}

func (t *copyTable) getPartner(id mesh.NodeID) *partner {
	p := t.partners.Get(id)
	if p == nil {
		p = &partner{Peer: mesh.Peer{ID: id}, aliveAt: -maxProofAge, stateLostAt: t.getNow(), handedOverAt: t.getNow() - handOverTimeout}
		t.partners.Set(id, p)
		t.observeLink(id)
	}
	if p.copyCount == 0 {
		p.pingedAt = t.getNow()
	}
	return p
}

// pairWith makes partnerID the partner under a new, higher pairing and sends it the item.
func (t *copyTable) pairWith(c *Copy, partnerID mesh.NodeID) {
	t.setPartner(c, partnerID, c.pairing.getSuccessor(c.self))
	t.sendOffer(c)
}

func (t *copyTable) setPartner(c *Copy, partnerID mesh.NodeID, newPairing pairing) {
	if c.partner != nil {
		c.recordPartnerChange(partnerID)
		c.partner.copyCount--
		if c.partner.ID != partnerID {
			c.previousPartner, c.isPartnerLeaving, c.isRequestSent = c.partner.Peer, false, false
			c.outgoing.Close()
		}
	}
	c.partner, c.pairing, c.partnerState = t.getPartner(partnerID), newPairing, partnerAwaited
	c.partner.copyCount++
	t.pairingCount++
	c.pairingIndex = t.pairingCount
	t.markUnconfirmed(c, t.getConfirmationDelay(c))
}

// markUnconfirmed withdraws the partner's confirmation and schedules a query after queryDelay.
func (t *copyTable) markUnconfirmed(c *Copy, queryDelay time.Duration) {
	if c.partnerState == partnerSynced {
		c.partnerState = partnerAwaited
	}
	c.pairedAt, c.mergeDrone, c.isOfferUnanswered = t.getNow(), 0, false
	c.queryAt, c.isFirstAttempt = c.pairedAt+queryDelay, queryDelay == 0
	t.unsettled.Set(c.ID, c)
}

// announceConfirmation is called when either drone's sync becomes known.
func (t *copyTable) announceConfirmation(c *Copy) {
	if !c.IsConfirmed() {
		return
	}
	t.config.Environment.GetRepairBudget().RecordSuccess(false)
	t.config.Environment.GetReplicationBudget().RecordSuccess(false)
	t.resolveOrphan(c)
	delete(t.trialTimes, c.getRefusalKey(c.partner.ID))
	c.mayBeAcknowledged, c.wasOnTwoDrones, c.isRecovered, c.wasRefused = true, true, false, false
	c.rejected, c.predecessors, c.Predecessors = nil, nil, nil
	c.outgoing.Close()
	c.outgoing, c.queuedRepair = nil, queuedRepair{}
	if t.isDraining {
		c.queryAt, c.isFirstAttempt = max(t.getNow(), c.createdAt+handOverMinAge), !c.isRequestSent
	} else if !c.isPartnerLeaving {
		t.unsettled.Delete(c.ID)
		c.queryAt = t.getNow() + verifyMinInterval
	}
	if c.previousPartner.ID != 0 && c.previousPartner.ID != c.partner.ID {
		t.sendState(c.previousPartner, c, 0)
	}
	c.previousPartner = mesh.Peer{}
	t.owners[c.Protocol].HandleConfirmed(c)
}

// requestPartner schedules a new pairing for c. isRejected excludes the current partner from it.
func (t *copyTable) requestPartner(c *Copy, isRejected bool) {
	if isRejected && !slices.Contains(c.rejected, c.partner.ID) {
		c.rejected, c.partner.refusedUntil = append(c.rejected, c.partner.ID), t.getNow()+partnerRetention
	}
	// The primary acknowledges the item as soon as it hears of this drone's sync, and its own state may not have arrived.
	c.mayBeAcknowledged = c.mayBeAcknowledged || c.isOnDisk && !c.IsPrimary() && !c.wasRefused
	t.markUnconfirmed(c, 0)
	c.partnerState = partnerNeeded
}

// getConfirmationDelay returns the time within which a healthy partner confirms an offer of c.
func (t *copyTable) getConfirmationDelay(c *Copy) time.Duration {
	delay := 2 * t.config.Store.GetSyncDelay()
	if link, isLinked := t.config.Network.GetLink(c.partner.ID); isLinked {
		delay += link.Timeout + 2*link.QueueDelay + link.GetAirtime(min(len(c.Body), maxInlineBytes))
	}
	if c.sharesSync() {
		delay += 2 * maxWriteInterval
	}
	return min(max(delay, queryMinInterval), maxConfirmationDelay)
}
