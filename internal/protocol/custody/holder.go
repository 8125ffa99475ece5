package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// holder is what a drone knows of another drone's copy of one item.
type holder struct {
	*peer
	// joinedGeneration is that of the assignment which added the holder. A state or an absence of an earlier one says nothing.
	joinedGeneration uint64
	// syncedBy is the incarnation that has reported a sync of syncedRevision, or 0.
	syncedBy       mesh.Incarnation
	syncedRevision uint64
	// isConfirmed is set once that revision is the current one and that incarnation is known to be alive.
	isConfirmed bool
	isInformed  bool // it has reported the present assignment
	// isRepair is set while the holder has been offered a repair as the partner and has not confirmed it. It may be outside the
	// assignment, if a later offer has hedged that one.
	isRepair bool

	outgoing  *transfer.Outgoing
	lane      *lane // that has an unanswered record about the item in its batch, or nil
	laneBytes int   // of that record

	awaitedAt   time.Duration // when its confirmation became due
	answeredAt  time.Duration // of its latest state
	sentAt      time.Duration // when it last entered a lane
	offeredAt   time.Duration // of the repair
	arrivedAt   time.Duration // when it first answered after awaitedAt, or had the whole stream
	queryAt     time.Duration
	overdueScan uint64 // the latest scan in which the repair was overdue
}

// confirmation is what an owner has been told of a copy.
type confirmation struct {
	partnerID    mesh.NodeID // 0 while the copy is unconfirmed
	isPrimary    bool
	hasThirdCopy bool
}

func (c *Copy) findHolder(id mesh.NodeID) *holder {
	for _, h := range c.holders {
		if h.ID == id {
			return h
		}
	}
	return nil
}

func (c *Copy) isSyncedOn(id mesh.NodeID) bool {
	h := c.findHolder(id)
	return h != nil && h.isConfirmed
}

func (c *Copy) needsPartner() bool { return c.IsPrimary() && c.assignment.partner == 0 }

// setAssignment replaces the assignment of c, and fits its holders to it. Each of them is then queried until it has that assignment too.
func (t *copyTable) setAssignment(c *Copy, next assignment) {
	previous, previousPartnerID := c.assignment, c.partnerID
	c.assignment, c.round, c.needsOtherPrimary = next, round{}, false
	isTracked := func(id mesh.NodeID) bool {
		return id != c.self && (id == next.primary || c.IsPrimary() && next.hasDrone(id))
	}
	for _, h := range slices.Clone(c.holders) {
		if h.isInformed = false; !isTracked(h.ID) && (!c.IsPrimary() || !h.isRepair) {
			t.dropHolder(c, h)
		} else if h.isConfirmed {
			h.awaitedAt, h.queryAt = t.getNow(), t.getNow()
		}
	}
	for id := range previous.visitDrones {
		if c.IsPrimary() && c.findHolder(id) == nil {
			c.addFormerHolder(id)
		}
	}
	for id := range next.visitDrones {
		c.forgetFormerHolder(id)
		if isTracked(id) && c.findHolder(id) == nil {
			p := t.getPeer(id)
			p.addCopy(t.getNow())
			c.holders = append(c.holders, &holder{peer: p, joinedGeneration: next.generation, awaitedAt: t.getNow(), queryAt: t.getNow()})
		}
	}
	if !c.IsPrimary() {
		c.partnerID = next.primary
	} else if next.partner != 0 {
		c.partnerID = next.partner
	}
	if !c.IsConfirmed() || c.partnerID != previousPartnerID {
		c.announced = confirmation{}
	}
	t.unsettled.Set(c.ID, c)
}

// assignPartner makes this drone the primary of c and id its partner, and returns that holder, which awaits an offer or a query.
func (t *copyTable) assignPartner(c *Copy, id mesh.NodeID) *holder {
	t.setAssignment(c, c.assignment.withPair(c.self, id))
	h := c.findHolder(id)
	h.joinedGeneration = c.assignment.generation
	t.markUnconfirmed(c, h, 0)
	t.advanceOfferIndex(c)
	return h
}

func (t *copyTable) advanceOfferIndex(c *Copy) {
	t.offerCount++
	c.offerIndex = t.offerCount
}

// recordArrival notes that h has all that was sent to it.
func (t *copyTable) recordArrival(h *holder) {
	t.leaveLane(h)
	if h.arrivedAt <= h.awaitedAt || h.outgoing != nil {
		h.arrivedAt = t.getNow()
	}
}

// closeHolder returns what h takes of its peer.
func (t *copyTable) closeHolder(h *holder) {
	h.outgoing.Close()
	t.leaveLane(h)
	h.copyCount--
	h.usedAt = t.getNow()
}

// dropHolder stops tracking h, whose drone may still have its copy.
func (t *copyTable) dropHolder(c *Copy, h *holder) {
	t.closeHolder(h)
	c.holders = slices.DeleteFunc(c.holders, func(other *holder) bool { return other == h })
	c.addFormerHolder(h.ID)
}

// removeHolder takes the drone id out of the holders and the assignment of c. Whoever is then the primary fills the vacancy.
func (t *copyTable) removeHolder(c *Copy, id mesh.NodeID) {
	if h := c.findHolder(id); h != nil {
		t.dropHolder(c, h)
	}
	if !c.assignment.hasDrone(id) {
		return
	}
	// The primary acknowledges the item as soon as it hears of this drone's sync, and its own state may not have arrived.
	c.mayBeAcknowledged = c.mayBeAcknowledged || c.isOnDisk && !c.IsPrimary() && !c.wasRefused
	next := c.assignment.withoutDrone(id)
	for next.primary != 0 && next.primary != c.self && !t.config.Topology.IsReachable(next.primary) {
		next, c.mayHaveOtherSet = next.withoutDrone(next.primary), true
	}
	if next.primary == 0 {
		next.primary = c.self
	}
	if index := slices.IndexFunc(c.holders, func(h *holder) bool { return h.isRepair }); index >= 0 && next.partner == 0 {
		next.partner = c.holders[index].ID
	}
	t.setAssignment(c, next)
}

// rejectHolder is removeHolder for a drone that is alive, and should not be chosen again at once.
func (t *copyTable) rejectHolder(c *Copy, h *holder) {
	if !slices.Contains(c.rejected, h.ID) {
		c.rejected, h.refusedUntil = append(c.rejected, h.ID), t.getNow()+peerRetention
	}
	t.removeHolder(c, h.ID)
}

// markUnconfirmed withdraws the confirmation of h and schedules a query after queryDelay.
func (t *copyTable) markUnconfirmed(c *Copy, h *holder, queryDelay time.Duration) {
	h.syncedBy, h.isConfirmed = 0, false
	h.awaitedAt, h.queryAt = t.getNow(), t.getNow()+queryDelay
	if c.announced.hasThirdCopy = false; h.ID == c.partnerID {
		c.announced = confirmation{}
	}
	t.unsettled.Set(c.ID, c)
}

// confirmHolder confirms h if its latest report counts. The first drone to confirm a hedged repair becomes the partner.
func (t *copyTable) confirmHolder(c *Copy, h *holder) {
	if h.isConfirmed || h.syncedRevision < c.Revision || !h.isTrusted(h.syncedBy, t.getNow()) {
		return
	}
	if !c.assignment.hasDrone(h.ID) {
		t.setAssignment(c, c.assignment.withPair(c.self, h.ID))
	}
	delete(t.trialTimes, c.getRefusalKey(h.ID))
	h.outgoing.Close()
	h.isConfirmed, h.isRepair, h.outgoing = true, false, nil
	if h.queryAt = t.getNow(); h.isInformed && !c.isSurplus() {
		h.queryAt += t.getMinVerifyInterval(c)
	}
	if h.ID == c.partnerID {
		for _, other := range slices.Clone(c.holders) {
			if other.isRepair {
				t.dropHolder(c, other)
			}
		}
	}
}

// isSettled reports whether c needs no scan: its assignment is full, and all its holders have the item and that assignment.
func (t *copyTable) isSettled(c *Copy) bool {
	return c.IsConfirmed() && !t.isDraining && !slices.ContainsFunc(c.holders, func(h *holder) bool { return !h.isConfirmed || !h.isInformed }) &&
		!t.needsDistantHolder(c)
}

// announceConfirmation is called when the sync of any holder of c may have become known.
func (t *copyTable) announceConfirmation(c *Copy) {
	if !c.IsConfirmed() {
		return
	}
	previous := c.announced
	c.announced = confirmation{c.partnerID, c.IsPrimary(), c.GetHolderCount() == 3}
	isNew := previous.partnerID != c.partnerID || previous.isPrimary != c.IsPrimary()
	if isNew {
		t.resolveOrphan(c)
		c.mayBeAcknowledged, c.wasOnTwoDrones, c.isRecovered, c.wasRefused = true, true, false, false
		c.rejected, c.predecessors, c.Predecessors = nil, nil, nil
	}
	if t.unsettled.Has(c.ID) && t.isSettled(c) && !c.needsActivation() { // only a scan activates it
		c.rejected = nil
		t.unsettled.Delete(c.ID)
		t.notifyFormerHolders(c, 0)
	}
	if c.isDormant {
		return
	}
	if isNew {
		t.owners[c.Protocol].HandleConfirmed(c)
	}
	if c.announced.hasThirdCopy && !previous.hasThirdCopy && !c.isRemoved() {
		t.countEvent("custody_third_copies")
		if owner, ok := t.owners[c.Protocol].(ThirdCopyOwner); ok {
			owner.HandleThirdCopy(c)
		}
	}
}

// getConfirmationDelay returns the time within which a healthy h confirms an offer of c. On a long contended path it is
// less, because a query is small, and a lost record would otherwise cost two round trips of many seconds.
func (t *copyTable) getConfirmationDelay(c *Copy, h *holder) time.Duration {
	delay := 2 * t.config.Store.GetSyncDelay()
	if link, isLinked := t.config.Network.GetLink(h.ID); isLinked {
		delay += link.Timeout + 2*link.QueueDelay + link.GetAirtime(min(len(c.Body), maxInlineBytes))
	} else if h.isFar {
		delay += 2 * (h.roundTrip + laneTargetDelay)
	}
	if c.sharesSync() {
		delay += 2 * maxWriteInterval
	}
	return max(min(max(delay, queryMinInterval), maxConfirmationDelay), min(t.getHeldDelay()+t.getPathDelay(h.ID), max(3*t.getHeldDelay(), farPingFactor*idlePingDelay)))
}
