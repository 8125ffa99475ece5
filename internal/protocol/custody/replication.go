package custody

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// replicator answers the datagrams of other drones.
type replicator struct {
	*copyStore
	parking parking
}

func (r *replicator) handleDatagram(origin mesh.Peer, payload []byte) {
	if !origin.ID.IsDrone() {
		return
	}
	r.recoverCopies()
	r.observeLink(origin.ID)
	reader := wire.NewReader(payload)
	switch reader.Byte() {
	case typeOffer:
		offered := readOffer(reader)
		if reader.Err() == nil && r.owners[offered.Protocol] != nil {
			r.handleOffer(origin, &offered)
		}
	case typeState:
		received := readState(reader)
		if reader.Err() == nil {
			r.handleState(origin, received)
		}
	case typeRelease:
		id, receipt := reader.Text(), reader.Bytes()
		if reader.Err() == nil {
			r.handleRelease(id, receipt)
		}
	case typePing:
		r.sendDatagram(origin.ID, mesh.ClassControl, r.scratch[:0].Byte(typePong).Duration(reader.Duration()))
	case typePong:
		r.recordProofOfLife(origin, reader.Duration())
	case typeDiskProbe:
		r.handleDiskProbe(origin.ID)
	case typeDiskSynced:
		delete(r.diskProbes.unansweredSince, origin.ID)
	case typePairSearch:
		r.handlePairSearch(origin.ID, reader)
	case typePairFound:
		r.handlePairFound(origin.ID)
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		r.countEvent("custody_malformed")
	}
}

// loadReceipt remembers the receipt that the owner has stored for item, and reports whether there may be one.
func (r *replicator) loadReceipt(item *Item) bool {
	owner, isStreamOwner := r.owners[item.Protocol].(StreamOwner)
	if !isStreamOwner {
		return false
	}
	receipt, mayExist := owner.FindReceipt(item)
	r.rememberReceipt(item.ID, receipt)
	return mayExist
}

func (r *replicator) handleOffer(origin mesh.Peer, offered *offer) {
	c := r.copies.Get(offered.ID)
	hasNewBody, isStreamed := c == nil || offered.Revision > c.Revision, offered.source != bodyInline
	mayBeReleased := c == nil && r.loadReceipt(&offered.Item)
	switch {
	case c == nil && r.receipts.Has(offered.ID):
		r.sendRelease(origin.ID, offered.getDatagramClass(), offered.ID, r.receipts.Get(offered.ID))
		return
	case c == nil && r.AwaitPredecessors(&offered.Item, func() { r.handleOffer(origin, offered) }):
		offered.isSynced = false // its sender may drop the copy while the offer waits
		return
	case mayBeReleased, c == nil && !r.canAcceptOffer(offered), c != nil && r.isDraining && origin.ID != c.partner.ID:
		r.countEvent("custody_offers_refused")
		r.sendAbsence(origin.ID, offered.ID, offered.getDatagramClass(), offered.pairing, flagRefused)
		return
	case c == nil:
		c = r.createCopy(offered.Item, offered.sizeBytes)
	case offered.pairing < c.pairing:
		r.sendState(origin, c, flagAnswer)
		return
	case hasNewBody:
		r.replaceItem(c, offered.Item, offered.sizeBytes)
	case !c.IsComplete() && !isStreamed && offered.Revision == c.Revision:
		r.replaceItem(c, offered.Item, offered.sizeBytes)
		hasNewBody = true
	}
	// Pairings restart from the recorded one, so a late offer may outrank a newer pair although its sender has dropped the copy.
	mayBeOutdated := c.IsConfirmed() && origin.ID != c.partner.ID
	if c.partner == nil || offered.pairing != c.pairing || origin.ID != c.partner.ID {
		r.setPartner(c, origin.ID, offered.pairing)
	}
	c.mayBeAcknowledged = c.mayBeAcknowledged || offered.isRepair
	c.mayHaveOtherPair = c.mayHaveOtherPair || offered.mayHaveOtherPair
	if isStreamed && hasNewBody {
		r.reserveBody(c, offered.sizeBytes)
	}
	if isStreamed && offered.Revision == c.Revision {
		source := origin.ID
		if offered.source == bodyFromOrigin {
			source = c.Origin
		}
		r.acceptStream(c, source, offered.stream)
	}
	r.updatePartnerSync(c, origin, offered.Revision, offered.isSynced && !mayBeOutdated)
	switch {
	case c.isRemoved():
	case offered.Revision < c.Revision:
		r.sendOffer(c)
	case !hasNewBody && mayBeOutdated:
		r.sendState(origin, c, flagQuery)
	case !hasNewBody:
		r.sendState(origin, c, 0)
	case isStreamed:
		r.announceReservation(c)
	default:
		r.completeCopy(c)
	}
	r.parking.resumeSuccessors(c.ID)
}

func (r *replicator) updatePartnerSync(c *Copy, origin mesh.Peer, revision uint64, isSynced bool) {
	if isSynced && revision >= c.Revision && c.partnerState != partnerSynced && c.partner.isTrusted(origin, r.getNow()) {
		c.partnerState, c.partner.confirmedAt = partnerSynced, r.getNow()
		r.announceConfirmation(c)
	}
}

func (r *replicator) handleState(origin mesh.Peer, received state) {
	c := r.copies.Get(received.id)
	if received.flags&flagQuery != 0 {
		switch {
		case c != nil:
			r.sendStateInClass(origin, c, flagAnswer, received.class)
		case r.receipts.Has(received.id):
			r.sendRelease(origin.ID, received.class, received.id, r.receipts.Get(received.id))
		default:
			r.sendAbsence(origin.ID, received.id, received.class, received.pairing, r.damageFlag)
		}
	}
	if c != nil && origin.ID == c.partner.ID {
		r.handlePartnerState(c, origin, received)
	} else if c != nil && slices.Contains(c.lostPartners, origin.ID) {
		r.handleLostPartnerState(c, origin.ID, received)
	}
}

// recordAnswer returns the retry budget that the latest query or repair of c spent.
func (r *replicator) recordAnswer(c *Copy) {
	c.answeredAt = r.getNow()
	if c.isRetried {
		c.isRetried = false
		r.getBudget(c).RecordSuccess(true)
	}
}

func (r *replicator) handlePartnerState(c *Copy, origin mesh.Peer, received state) {
	r.recordAnswer(c)
	c.recordOfferState(received, r.getNow())
	isAnswer := received.flags&flagAnswer != 0
	switch {
	case received.flags == flagAbsent && r.orphans.Has(c):
		if r.getNow()-c.createdAt > confirmTimeout { // until then, a later partner than the recorded one may claim it
			r.dropOrphan(c)
		}
	case received.flags&flagAbsent != 0:
		if received.pairing == c.pairing {
			isRefused := received.flags&flagRefused != 0
			if isRefused {
				c.markRefused(r.getNow())
				r.suspendOffers(c, origin.ID)
			}
			r.resolveOrphan(c)
			r.requestPartner(c, isRefused)
		}
	case received.pairing > c.pairing, received.pairing == c.pairing && received.flags&flagElsewhere != 0:
		r.handleHigherPairing(c, origin, received)
	case received.pairing < c.pairing || received.revision < c.Revision:
		// The partner missed an offer or recovered an older record.
		if isAnswer {
			r.markUnconfirmed(c, r.getConfirmationDelay(c))
			r.sendOffer(c)
		}
	case isAnswer && received.flags&flagSynced == 0 && c.isRecovered && c.outgoing == nil && c.partnerState == partnerAwaited:
		r.sendOffer(c) // the restart ended the stream that was filling the partner's copy
	default:
		isSynced := received.flags&flagSynced != 0
		if isAnswer && isSynced && c.isProvisional() {
			c.partner.stateLostAt = r.getNow()
		}
		r.updatePartnerSync(c, origin, received.revision, isSynced)
		if received.flags&flagLeaving != 0 && c.IsConfirmed() {
			r.handlePartnerLeaving(c)
		}
	}
}

// handleHigherPairing reacts to a partner that has paired with another drone.
func (r *replicator) handleHigherPairing(c *Copy, origin mesh.Peer, received state) {
	switch {
	case received.pairing == c.pairing: // a restart has made it choose that pairing again
		r.pairWith(c, c.partner.ID)
	// Pairings restart from the recorded one, so a late state may have a higher pairing although its pair no
	// longer exists. It is trusted neither from a previous incarnation of the partner nor for one of this drone.
	case received.flags&flagElsewhere != 0 && received.recipient == r.config.Environment.Self.Incarnation &&
		received.revision >= c.Revision && c.partner.isTrusted(origin, r.getNow()):
		r.countEvent("custody_handed_over")
		c.partner.handedOverAt, c.isSuperseded = r.getNow(), true
		r.dropCopy(c, nil)
	case received.revision < c.Revision:
		c.pairing = received.pairing
		r.pairWith(c, c.partner.ID)
	case c.partnerState == partnerSynced:
		r.markUnconfirmed(c, r.getConfirmationDelay(c)) // ask again until its new pair is confirmed
	}
}

func (r *replicator) handleRelease(id string, receipt []byte) {
	r.rememberReceipt(id, receipt)
	if c := r.copies.Get(id); c != nil {
		r.recordAnswer(c)
		r.dropCopy(c, append([]byte{}, receipt...))
	}
}
