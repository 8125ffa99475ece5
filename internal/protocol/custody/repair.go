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
	// repairDueTime ranks the stream of an unacknowledged copy among uploads.
	repairDueTime = 2 * time.Second

	queryMinInterval = 150 * time.Millisecond
	queryMaxInterval = time.Second
	// maxConfirmationDelay keeps an estimate from a stalled link from postponing a repair beyond its 5 s.
	maxConfirmationDelay = 1500 * time.Millisecond
	// confirmTimeout replaces a holder that answers but does not sync a delivered body. One that is alive
	// and does not answer is busy, and a repair would only add load, so it gets busyTimeout.
	confirmTimeout, busyTimeout = 3 * time.Second, 12 * time.Second
	// hedgeDelay is how long a repair may take to arrive, and then to be synced, before another lane may carry it too.
	hedgeDelay = 2 * laneTargetDelay
	// reservationTimeout ends a copy whose body is incomplete and whose senders are silent.
	reservationTimeout = 1500 * time.Millisecond
	// stallTimeout ends it although a sender is heard, because two holders with partial bodies can be
	// each other's only sender.
	stallTimeout       = 30 * time.Second
	maxIncomingStreams = 4
	// drainMinAge lets a young copy on a draining drone finish and be released instead of moved.
	drainMinAge = time.Second
)

// repairer queries the holders of the unsettled copies, replaces those that fail, and fills vacancies.
type repairer struct {
	*copyStore
	search           search
	scanAt, reviewAt time.Duration
	scanCount        uint64
	isScanNeeded     bool // the latest scan sent something, or left a copy waiting for a lane
	wasUrgentFirst   bool // rankUrgent had the first turn in the latest scan that sent something

	// These belong to one scan.
	actionCount  int
	candidates   candidateLists
	queue        repairQueue
	hasFullLanes [mesh.ClassCount]bool // no neighbor's lane of that class is free
}

// scanCopies advances the unsettled copies and the peers' timers, at most once in scanInterval.
func (r *repairer) scanCopies(now time.Duration) {
	if now >= r.scanAt || !r.isRecovered {
		r.scanAt, r.isScanNeeded = now+scanInterval, false
		r.recoverCopies()
		if now >= r.reviewAt {
			r.reviewAt = now + reviewInterval
			r.reviewCopies(now)
		}
		if r.unsettled.Len() > 0 {
			r.advanceUnsettled(now)
		}
		r.monitorPeers(now)
	}
	if r.isScanNeeded {
		r.config.Environment.WakeBy(r.scanAt)
	}
}

func (r *repairer) advanceUnsettled(now time.Duration) {
	r.scanCount++
	r.actionCount, r.candidates, r.hasFullLanes = 0, candidateLists{}, [mesh.ClassCount]bool{}
	for _, c := range r.unsettled.All() {
		r.advanceCopy(c, now)
	}
	if r.queue.isEmpty() {
		return
	}
	r.candidates = r.newCandidateLists()
	r.queue.visitCopies(r.wasUrgentFirst, func(c *Copy) {
		if r.actionCount < maxActionsPerScan && !c.isRemoved() {
			r.serveCopy(c, now)
		}
	})
	r.wasUrgentFirst = r.wasUrgentFirst != (r.actionCount > 0)
	// A hedge takes only what the vacancies have left of a lane. The latest goes first, so that two lanes behind one
	// bottleneck do not carry the same item at the same time.
	for _, c := range slices.Backward(r.queue.hedges) {
		if r.actionCount < maxActionsPerScan && r.hasFreeLane(mesh.ClassRepair) {
			if id, _ := r.findFreeLane(c, r.candidates.getNeighbors(), true); id != 0 && c.needsHedge(r.scanCount) {
				r.countEvent("custody_offers_repeated")
				r.offerRepair(c, id)
			}
		}
	}
	r.isScanNeeded = r.isScanNeeded || r.actionCount > 0 || len(r.queue.hedges) > 0
	r.queue.reset()
}

// isAbandoned reports whether the incomplete body of c will not arrive.
func (c *Copy) isAbandoned(now time.Duration) bool {
	if missingBytes := c.blob.GetMissingBytes(); missingBytes != c.missingBytes {
		c.missingBytes, c.progressAt = missingBytes, now
	}
	return now-c.progressAt > stallTimeout ||
		!slices.ContainsFunc(c.incoming, func(i *transfer.Incoming) bool { return now-i.GetHeardAt() < reservationTimeout })
}

// advanceCopy applies the timeouts of c, and queues it if it needs a lane.
func (r *repairer) advanceCopy(c *Copy, now time.Duration) {
	r.streamPieces(c)
	if !c.IsComplete() && c.isAbandoned(now) {
		r.countEvent("custody_reservations_expired")
		r.dropCopy(c, nil)
		return
	}
	if c.bodyState == bodyWriteFailed && now >= c.rewriteAt {
		r.writeCopies(c)
	}
	for index := 0; index < len(c.holders); index++ { // a holder that a removal moves forward waits for the next scan
		r.monitorHolder(c, c.holders[index], now)
	}
	if !c.IsConfirmed() && !r.orphans.Has(c) {
		r.followLeader(c, now)
	}
	if c.needsActivation() {
		r.activateCopy(c)
	}
	r.announceConfirmation(c)
	if c.isRemoved() || !r.unsettled.Has(c.ID) {
		return
	}
	if r.isDraining && c.IsConfirmed() && now >= c.createdAt+drainMinAge {
		r.setAssignment(c, c.assignment.withoutDrone(c.self))
	}
	isDue := c.needsOtherPrimary || c.needsPartner() && now >= c.retryAt || c.isWaiting && c.IsPrimary() && c.IsConfirmed()
	if isDue || slices.ContainsFunc(c.holders, func(h *holder) bool { return c.awaitsAnswer(h) && now >= h.queryAt }) {
		r.queue.addCopy(c)
	}
	if c.needsHedge(r.scanCount) {
		r.queue.hedges = append(r.queue.hedges, c)
	}
}

// awaitsAnswer reports whether the repairer queries h.
func (c *Copy) awaitsAnswer(h *holder) bool { return !h.isConfirmed || !h.isInformed || c.isSurplus() }

// monitorHolder confirms h once it is trusted, notes an overdue repair, and removes h if it has failed.
func (r *repairer) monitorHolder(c *Copy, h *holder, now time.Duration) {
	if r.confirmHolder(c, h); h.isConfirmed {
		return
	}
	h.isAwaited = h.isAwaited || !c.sharesSync() || now-h.awaitedAt > maxWriteInterval || h.syncedBy != 0
	isStreaming := h.outgoing != nil && !h.outgoing.IsDelivered()
	if h.outgoing != nil && !isStreaming {
		r.recordArrival(h)
		h.outgoing = nil
	}
	if h.isRepair && now-h.offeredAt > hedgeDelay {
		limit := hedgeDelay + 2*r.config.Store.GetSyncDelay() + 2*r.getHeldDelay()
		if !c.isInline() {
			limit += 2 * r.getBestAirtime(len(c.Body))
		}
		if now-max(h.offeredAt, h.arrivedAt) > limit {
			h.overdueScan, h.getLane(mesh.ClassRepair).overdueScan = r.scanCount, r.scanCount
		}
	}
	if isStreaming {
		h.awaitedAt = max(h.awaitedAt, h.outgoing.GetHeardAt())
	}
	isUnsynced := h.answeredAt > h.awaitedAt && now-max(h.awaitedAt, h.arrivedAt) > confirmTimeout+r.getPathDelay(h.ID)
	switch {
	case r.orphans.Has(c):
	case h.isSuspect:
		c.mayHaveOtherSet = true
		r.loseHolder(c, h, false)
	case c.IsComplete() && (isUnsynced || now-h.awaitedAt > busyTimeout+r.getPathDelay(h.ID)):
		if h.ID == c.assignment.distant {
			r.suspendOffers(c, h.ID)
		}
		r.loseHolder(c, h, true)
	}
}

// getBestAirtime returns the time that sizeBytes should take on the fastest link.
func (r *repairer) getBestAirtime(sizeBytes int) time.Duration {
	airtime := busyTimeout
	for _, link := range r.config.Network.GetDroneLinks() {
		airtime = min(airtime, link.GetAirtime(sizeBytes))
	}
	return airtime
}

// needsHedge reports whether another lane should carry the repair of c. Each overdue offer allows one more, so their number
// doubles while disks stall. A large body has at most two streams.
func (c *Copy) needsHedge(scanCount uint64) bool {
	offerCount, overdueCount := 0, 0
	for _, h := range c.holders {
		if h.isRepair {
			offerCount++
			if h.overdueScan == scanCount {
				overdueCount++
			}
		}
	}
	return offerCount < 2*overdueCount && (c.isInline() || offerCount < 2) && c.findLeader() == nil
}

// serveCopy sends what the queued copy c needs, as far as the lanes allow.
func (r *repairer) serveCopy(c *Copy, now time.Duration) {
	switch {
	case c.needsOtherPrimary:
		r.replaceStrandedPrimary(c)
	case c.needsPartner() && now >= c.retryAt:
		r.replacePartner(c, now)
	case c.IsConfirmed():
		r.offerThirdCopy(c)
	}
	for _, h := range c.holders {
		if c.awaitsAnswer(h) && now >= h.queryAt {
			r.queryHolder(c, h, now)
		}
	}
}

// hasFreeLane reports false if there are neighbors, and none has a free lane of class.
func (r *repairer) hasFreeLane(class mesh.Class) bool {
	if neighbors := r.candidates.getNeighbors(); !r.hasFullLanes[class] && len(neighbors) > 0 {
		r.hasFullLanes[class] = !slices.ContainsFunc(neighbors, func(id mesh.NodeID) bool { return r.isLaneFree(r.getPeer(id).getLane(class)) })
	}
	r.isScanNeeded = r.isScanNeeded || r.hasFullLanes[class]
	return !r.hasFullLanes[class]
}

func (r *repairer) replacePartner(c *Copy, now time.Duration) {
	if c.findLeader() == nil && !r.hasFreeLane(c.getRepairClass()) {
		return
	}
	switch partnerID, mustWait := r.chooseReplacement(c); {
	case partnerID != 0:
		r.offerRepair(c, partnerID)
	case mustWait:
		r.isScanNeeded = true
	default:
		r.scheduleRetry(c, now)
		c.rejected = nil
	}
}

// offerRepair makes id the partner of c. A drone that may have the item is only queried.
func (r *repairer) offerRepair(c *Copy, id mesh.NodeID) {
	r.countEvent("custody_repairs")
	r.recordTrial(c, id)
	mayHaveCopy := c.findLeader() == nil && c.IsComplete() && (slices.Contains(c.formerHolders, id) || id == c.assignment.distant)
	h := r.assignPartner(c, id)
	h.isRepair, h.offeredAt = c.mayBeAcknowledged && c.IsComplete(), r.getNow()
	if !mayHaveCopy {
		r.offerInLane(c, h)
	}
}

func (r *repairer) offerThirdCopy(c *Copy) {
	id, mustWait := r.chooseDistantHolder(c)
	if id == 0 || !r.isLaneFree(r.getPeer(id).getLane(c.getDistantClass())) {
		r.isScanNeeded = r.isScanNeeded || id != 0 || mustWait
		return
	}
	r.recordTrial(c, id)
	mayHaveCopy := slices.Contains(c.formerHolders, id)
	if r.setAssignment(c, c.assignment.withDistant(id)); !mayHaveCopy {
		r.offerInLane(c, c.findHolder(id))
	}
}

// offerInLane sends an offer that h answers on arrival, so that no disk sets the pace of its lane.
func (r *repairer) offerInLane(c *Copy, h *holder) {
	r.actionCount++
	body, _ := c.GetPrefix()
	r.enterLane(h.getLane(c.getClassToward(h.ID)), h, len(c.Header)+len(body))
	r.sendOffer(c, h, flagQuery)
}

// selectQueryClass lets a distant holder that has lost its primary ask the successor without the holds of a contended mesh.
// If that one is lost too, this copy is the last.
func (r *repairer) selectQueryClass(c *Copy, h *holder, class mesh.Class) mesh.Class {
	if c.assignment.distant == c.self && c.assignment.partner == 0 && h.answeredAt < h.awaitedAt && r.getHeldDelay() > 0 {
		return mesh.ClassUrgent
	}
	return class
}

// queryHolder asks h for its state, and schedules the next attempt.
func (r *repairer) queryHolder(c *Copy, h *holder, now time.Duration) {
	class := c.getClassToward(h.ID)
	switch l := h.getLane(class); {
	case h.isSuspect: // the pings will show when it answers again
	case !c.IsComplete() && !c.isSurplus() && (!c.IsPrimary() || h.answeredAt > h.awaitedAt):
		// The offer has arrived, and no confirmation can precede the body.
	case h.lane != nil && h.outgoing == nil && r.config.Network.HasUnacknowledged(h.ID, h.lane.class, h.sentAt),
		h.lane == nil && class == mesh.ClassMessage && r.config.Network.HasUnacknowledged(h.ID, class, h.awaitedAt):
		h.queryAt = now + queryMinInterval // the query would overtake an offer that the link is still retransmitting
		return
	case h.lane == nil && !r.isLaneFree(l):
		r.isScanNeeded = true
		return
	default:
		r.countEvent("custody_queries")
		r.actionCount++
		if h.lane == nil {
			r.enterLane(l, h, 0)
		}
		if c.isSurplus() {
			r.sendAsk(c, now)
		} else {
			r.sendState(h.ID, r.selectQueryClass(c, h, class), c, flagQuery)
		}
	}
	h.queryAt = now + max(min((now-h.awaitedAt)/2, queryMaxInterval), r.getConfirmationDelay(c, h))
	if class != mesh.ClassRepair && (c.IsConfirmed() || c.isDormant) { // two other drones have the item
		h.queryAt = max(h.queryAt, now+min(now-h.awaitedAt, r.config.Environment.Deferral))
	}
	if c.isSurplus() && h.isConfirmed {
		h.queryAt = max(h.queryAt, now+min(now-h.awaitedAt, roundTimeout/2)) // the primary reports when it is ready to vouch
	}
}
