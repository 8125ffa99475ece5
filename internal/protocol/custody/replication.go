package custody

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// replicator answers the records of other drones.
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
	for reader.More() {
		r.handleRecord(origin, reader)
	}
	if reader.Err() != nil {
		r.config.Environment.CountUnreadable("custody_malformed")
	}
}

func (r *replicator) handleRecord(origin mesh.Peer, reader *wire.Reader) {
	switch reader.Byte() {
	case typeOffer:
		switch offered := readOffer(reader); {
		case reader.Err() != nil:
		case r.hasOwner(offered.Protocol):
			r.handleOffer(origin, &offered)
		default: // an item of a later format, which this drone could neither deliver nor execute
			r.config.Environment.CountUnreadable("custody_unknown_formats")
			r.sendAbsence(origin.ID, offered.class, absence{offered.ID, offered.assignment.generation, causeRefused})
		}
	case typeState:
		if received := readState(reader); reader.Err() == nil {
			r.handleState(origin, &received)
		}
	case typeAbsence:
		if absent := readAbsence(reader); reader.Err() == nil {
			r.handleAbsence(origin.ID, absent)
		}
	case typeRelease:
		if id, receipt := reader.Text(), reader.Bytes(); reader.Err() == nil {
			r.handleRelease(origin.ID, id, receipt)
		}
	case typePing:
		r.handlePing(origin.ID, reader.Duration())
	case typePong:
		r.handlePong(origin, reader)
	case typeSearch:
		r.handleSearch(origin.ID, reader)
	case typeFound:
		r.handleFound(origin.ID)
	default:
		reader.Fail()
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

// createOfferedCopy returns a new copy of offered. Otherwise it answers or parks the offer, and returns nil.
func (r *replicator) createOfferedCopy(origin mesh.Peer, offered *offer) *Copy {
	isDistant := offered.assignment.distant == r.config.Environment.Self.ID
	switch mayBeReleased := r.loadReceipt(&offered.Item); {
	case r.receipts.Has(offered.ID):
		r.sendRelease(origin.ID, offered.class, offered.ID, r.receipts.Get(offered.ID))
	case r.AwaitPredecessors(&offered.Item, func() { r.handleOffer(origin, offered) }):
		offered.flags &^= flagSynced // its sender may drop the copy while the offer waits
	case mayBeReleased || r.hasRecentEmptyReceipt(offered.ID) || !r.canAcceptOffer(offered, isDistant):
		r.countEvent("custody_offers_refused")
		r.sendAbsence(origin.ID, offered.class, absence{offered.ID, offered.assignment.generation, causeRefused})
	default:
		c := r.createCopy(offered.Item, offered.sizeBytes)
		c.isDormant, c.isLaterCopy = isDistant, offered.flags&flagAcknowledged != 0
		return c
	}
	return nil
}

func (r *replicator) handleOffer(origin mesh.Peer, offered *offer) {
	c, isStreamed := r.copies.Get(offered.ID), offered.source != bodyInline
	hasNewBody := c == nil || offered.Revision > c.Revision || offered.Revision == c.Revision && !c.IsComplete() && !isStreamed
	if c == nil {
		if c = r.createOfferedCopy(origin, offered); c == nil {
			return
		}
	} else if hasNewBody {
		r.replaceItem(c, offered.Item, offered.sizeBytes)
	} else {
		offered.flags |= flagQuery // no write will report this drone's state
	}
	c.mayBeAcknowledged = c.mayBeAcknowledged || offered.flags&flagAcknowledged != 0
	if isStreamed && hasNewBody {
		r.reserveBody(c, offered.sizeBytes)
	}
	if isStreamed && offered.Revision == c.Revision {
		source := origin.ID
		if offered.source == bodyFromOrigin {
			source = c.Origin
		}
		if incoming := r.acceptStream(c, source, offered.stream); offered.source == bodyOverheard {
			incoming.Overhear(offered.audible)
		}
	}
	r.applyState(c, origin, &offered.state)
	switch {
	case c.isRemoved() || !hasNewBody:
	case isStreamed:
		r.announceReservation(c)
	default:
		r.completeCopy(c)
	}
	r.parking.resumeSuccessors(c.ID)
}

func (r *replicator) handleState(origin mesh.Peer, received *state) {
	switch c := r.copies.Get(received.id); {
	case c != nil:
		r.applyState(c, origin, received)
	case received.flags&flagQuery == 0:
	case r.receipts.Has(received.id):
		r.sendRelease(origin.ID, received.class, received.id, r.receipts.Get(received.id))
	default:
		r.sendAbsence(origin.ID, received.class, absence{received.id, received.assignment.generation, r.absenceCause})
	}
}

// applyState merges the state that origin has reported into c, and answers it.
func (r *replicator) applyState(c *Copy, origin mesh.Peer, received *state) {
	c.isWaiting = c.isWaiting || received.flags&flagWaiting != 0
	c.mayHaveOtherSet = c.mayHaveOtherSet || received.flags&flagOtherSet != 0
	answerFlags := flagAnswer
	if received.flags&flagLeaving != 0 {
		if p := r.getPeer(origin.ID); p.Incarnation == 0 || p.Peer == origin { // the drain of an earlier incarnation has ended
			p.leavingUntil = r.getNow() + confirmTimeout
		}
		if r.isStranded() {
			answerFlags |= flagStranded
		}
	}
	if received.assignment.isAbove(c.assignment) {
		r.adoptAssignment(c, origin.ID, received.assignment)
	}
	if received.assignment == c.assignment {
		c.forgetFormerHolder(origin.ID)
	}
	if h := c.findHolder(origin.ID); h != nil {
		r.applyHolderState(c, h, origin.Incarnation, received)
	}
	switch {
	case received.flags&flagAsk != 0 && r.answerAsk(c, origin.ID, received):
		r.sendRoundState(origin.ID, received.class, c, answerFlags|flagHave, received.nonce)
	case received.flags&flagQuery != 0:
		r.sendState(origin.ID, received.class, c, answerFlags)
	case received.assignment != c.assignment && c.findHolder(origin.ID) == nil:
		r.sendState(origin.ID, received.class, c, 0)
	}
	if r.isDraining && origin.ID == c.assignment.primary && received.flags&flagAnswer != 0 {
		c.needsOtherPrimary = received.flags&flagStranded != 0 && len(c.selectUntried(r.rankCandidates())) > 0
	}
	if received.flags&flagHave != 0 && !c.needsOtherPrimary {
		r.handleHave(c, origin.ID, received)
	}
	r.announceConfirmation(c)
}

// adoptAssignment takes the higher assignment that source has reported.
func (r *replicator) adoptAssignment(c *Copy, source mesh.NodeID, higher assignment) {
	owner, isExecutionOwner := r.owners[c.Protocol].(ExecutionOwner)
	isSameAttempt := higher.generation/generationsPerAttempt == c.assignment.generation/generationsPerAttempt
	if isExecutionOwner && isSameAttempt && !higher.hasDrone(c.self) && !r.isDraining && c.IsConfirmed() && owner.IsExecuting(c) {
		higher = higher.withPair(c.self, higher.primary)
	}
	previous := c.findHolder(c.partnerID)
	r.setAssignment(c, higher)
	current := c.findHolder(c.partnerID)
	if current != previous {
		r.advanceOfferIndex(c)
	}
	if c.isSurplus() {
		c.forgetFormerHolder(source)
		r.notifyFormerHolders(c, 0)
	} else if current != previous && current != nil && current.ID == source && !c.IsPrimary() {
		current.queryAt += r.getConfirmationDelay(c, current) // it reports its sync unasked
	}
}

func (r *replicator) applyHolderState(c *Copy, h *holder, incarnation mesh.Incarnation, received *state) {
	now, isAnswer, isSynced := r.getNow(), received.flags&flagAnswer != 0, received.flags&flagSynced != 0
	if received.assignment.generation < h.joinedGeneration {
		if isAnswer && !isSynced && c.IsPrimary() {
			r.sendOffer(c, h, flagQuery) // it missed the offer, and has only a part of an earlier one
		}
		return
	}
	h.answeredAt = now
	if h.outgoing == nil || isSynced {
		r.recordArrival(h)
	}
	isInformed := received.assignment == c.assignment
	switch {
	case !isInformed:
	case c.isSurplus() && !isAnswer:
		h.queryAt = now // the primary has become ready to vouch
	case !c.isSurplus() && h.isConfirmed && isSynced && (!h.isInformed || received.flags&flagQuery != 0):
		h.queryAt = now + r.getVerifyInterval(c, now) // this exchange verifies both copies
	}
	h.isInformed = h.isInformed || isInformed
	switch {
	case received.revision < c.Revision:
		if isAnswer {
			r.markUnconfirmed(c, h, 0)
			r.sendOffer(c, h, 0)
		}
	case isSynced:
		if isAnswer && c.isProvisional() && !h.isConfirmed {
			h.stateLostAt = now
		}
		h.syncedBy, h.syncedRevision = incarnation, received.revision
		r.confirmHolder(c, h)
	case isAnswer && received.flags&flagPartial != 0 && c.isRecovered && h.outgoing == nil:
		r.sendOffer(c, h, 0) // the restart ended the stream that was filling its copy
	}
}

func (r *replicator) handleAbsence(origin mesh.NodeID, absent absence) {
	c := r.copies.Get(absent.id)
	if c == nil {
		return
	}
	switch h := c.findHolder(origin); {
	case h == nil:
	case absent.cause == causeUnknown && r.orphans.Has(c):
		r.leaveLane(h)
		if r.getNow()-c.createdAt > confirmTimeout { // until then, a later holder than the recorded one may claim it
			r.dropOrphan(c)
		}
	case absent.generation < h.joinedGeneration:
	case absent.cause == causeRefused:
		r.suspendOffers(c, origin)
		if origin != c.assignment.distant {
			c.markRefused(r.getNow())
		}
		r.resolveOrphan(c)
		r.loseHolder(c, h, true)
	default:
		r.resolveOrphan(c)
		r.loseHolder(c, h, false)
	}
	c.forgetFormerHolder(origin)
}

// loseHolder removes h, unless it is the primary and the only source of the rest of the body. The copy then waits or expires.
func (t *copyTable) loseHolder(c *Copy, h *holder, isRejected bool) {
	switch {
	case !c.IsComplete() && !c.IsPrimary():
		t.leaveLane(h)
		t.markUnconfirmed(c, h, queryMinInterval)
	case isRejected:
		t.rejectHolder(c, h)
	default:
		t.removeHolder(c, h.ID)
	}
}

func (r *replicator) handleRelease(origin mesh.NodeID, id string, receipt []byte) {
	r.rememberReceipt(id, receipt)
	r.noteEmptyReceipt(id, receipt)
	if c := r.copies.Get(id); c != nil {
		r.forwardReceipt(c, receipt, origin)
		r.dropCopy(c, append([]byte{}, receipt...))
	}
}
