package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Only an answer proves that a peer is alive, and only at the time of the question, because any packet can
// be older than its sender's death. The answer is a pong or, if the peer sends datagrams or its link is
// congested, the link's latest acknowledgement. Pings are counted instead of timed, so a drone that was
// itself paused suspects nobody. See journal/proof-of-life.md.
const (
	// idlePingDelay is the age of the latest proof at which pings begin if no copy awaits the peer.
	idlePingDelay = time.Second
	// The first suspectPingCount pings are one link timeout apart, within these limits.
	minPingInterval, maxPingInterval = 60 * time.Millisecond, 400 * time.Millisecond
	slowPingInterval                 = 200 * time.Millisecond
	// On a contended mesh, the pings of a verdict span about seven delays of one hop, which counts as at most maxHeldDelay.
	// Unless the mesh is congested too, they are at most maxHeldPingInterval apart, so that the repair ends within its 5 s.
	maxHeldDelay, maxHeldPingInterval = 2 * time.Second, 270 * time.Millisecond
	// maxPathDelay keeps a round trip within the deadPingCount pings of a far peer.
	maxPathDelay = 15 * time.Second
	// suspectPingCount replaces a peer for the copies that it has not confirmed, unless its link is congested or the mesh is contended.
	suspectPingCount = 4
	// deadPingCount replaces any peer for all copies, at most 3.4 s after its death on a free link.
	deadPingCount = 10
	// maxProofAge is how long after a proof of life a peer's confirmations count. Without this limit, a
	// late datagram of a long dead drone could end a repair.
	maxProofAge = 2 * time.Second
	// peerRetention is how long an unused peer's record, and any suspicion, is kept.
	peerRetention = time.Second
	// A peer is far if it was last reached through a relay. Routes reveal its death at no cost, so while it has a route, its
	// pings only have to reveal a restart. They are farPingFactor times as rare, and proofs last that much longer.
	farPingFactor = 2
)

// peer is a drone that holds some of this drone's items, or is a candidate for that.
type peer struct {
	mesh.Peer                     // Incarnation is that of the latest proof of life, or zero
	aliveAt       time.Duration   // of that proof
	pingTimes     []time.Duration // of the first deadPingCount pings after aliveAt
	pingedAt      time.Duration   // of the latest ping, or when it got its first copy
	roundTrip     time.Duration   // of the latest pong
	heldRoundTrip time.Duration   // the part of roundTrip that a contended mesh explains
	isFar         bool
	isSuspect     bool
	isAwaited     bool // an unsettled copy waited for it in this scan

	copyCount    int
	usedAt       time.Duration // when it last lost a copy or was a candidate
	refusedUntil time.Duration // new items avoid it until then
	leavingUntil time.Duration // it gets no repair until then, because it is draining
	stateLostAt  time.Duration // when an answer last revealed a sync whose state had not arrived
	lanes        [mesh.ClassCount]*lane
}

func (t *copyTable) getPeer(id mesh.NodeID) *peer {
	now, p := t.getNow(), t.peers.Get(id)
	if p == nil {
		p = &peer{Peer: mesh.Peer{ID: id}, aliveAt: now - farPingFactor*maxProofAge, stateLostAt: now, refusedUntil: now, leavingUntil: now}
		p.isFar = t.isFar(id)
		t.peers.Set(id, p)
		t.observeLink(id)
	}
	if !p.isSuspect {
		p.usedAt = now
	}
	return p
}

func (t *copyTable) isFar(id mesh.NodeID) bool {
	_, isLinked := t.config.Network.GetLink(id)
	return !isLinked && t.config.Topology.GetPathCost(id) > 0
}

func (p *peer) addCopy(now time.Duration) {
	if p.copyCount == 0 {
		p.pingedAt = now
	}
	p.copyCount++
}

// isTrusted reports whether incarnation is that of p, and was recently alive.
func (p *peer) isTrusted(incarnation mesh.Incarnation, now time.Duration) bool {
	limit := maxProofAge
	if p.isFar {
		limit *= farPingFactor
	}
	return incarnation != 0 && p.Incarnation == incarnation && now < p.aliveAt+limit+p.heldRoundTrip && len(p.pingTimes) < deadPingCount
}

// recordProofOfLife notes that alive was alive at aliveAt. A new incarnation voids every confirmation of the previous one.
func (t *copyTable) recordProofOfLife(alive mesh.Peer, aliveAt time.Duration) {
	p := t.peers.Get(alive.ID)
	if p == nil || aliveAt <= p.aliveAt || aliveAt > t.getNow() {
		return
	}
	if p.Incarnation != 0 && p.Incarnation != alive.Incarnation {
		p.leavingUntil = aliveAt
		t.reconcilePeer(p, "custody_reconciliations")
	}
	p.Peer, p.aliveAt, p.isFar = alive, aliveAt, false
	p.pingTimes = slices.DeleteFunc(p.pingTimes, func(pingedAt time.Duration) bool { return pingedAt <= aliveAt })
	p.isSuspect = p.isSuspect && len(p.pingTimes) >= suspectPingCount
}

func (t *copyTable) recordPong(origin mesh.Peer, pingedAt time.Duration) {
	t.recordProofOfLife(origin, pingedAt)
	if p := t.peers.Get(origin.ID); p != nil && p.aliveAt == pingedAt {
		p.roundTrip, p.isFar = t.getNow()-pingedAt, t.isFar(origin.ID)
		p.heldRoundTrip = min(p.roundTrip, t.getPathDelay(origin.ID))
	}
}

// removeEmptiedHolder ends the copies that an earlier incarnation of restarted had confirmed, if asking for them would take seconds.
func (t *copyTable) removeEmptiedHolder(restarted mesh.Peer, pingedAt time.Duration) {
	p := t.peers.Get(restarted.ID)
	if p == nil || p.Peer == restarted || pingedAt <= p.aliveAt || t.getPathDelay(p.ID) == 0 {
		return
	}
	for _, c := range t.copies.All() {
		if h := c.findHolder(p.ID); h != nil && h.isConfirmed && h.syncedBy != restarted.Incarnation {
			c.mayHaveOtherSet = true
			t.loseHolder(c, h, false)
		}
	}
}

// observeLink records the proof of life that the link to the drone id gives.
func (t *copyTable) observeLink(id mesh.NodeID) {
	if link, isLinked := t.config.Network.GetLink(id); isLinked {
		t.recordProofOfLife(link.Peer, link.AnsweredTime)
	}
}

// reconcilePeer withdraws all confirmations of p and asks it about each copy.
func (t *copyTable) reconcilePeer(p *peer, counterName string) {
	t.countEvent(counterName)
	for _, c := range t.copies.All() {
		if h := c.findHolder(p.ID); h != nil {
			t.markUnconfirmed(c, h, 0)
		}
	}
}

func (t *copyTable) monitorPeers(now time.Duration) {
	for id, p := range t.peers.All() {
		if p.copyCount == 0 && now > max(p.aliveAt, p.usedAt, p.leavingUntil)+peerRetention {
			t.peers.Delete(id)
		} else if (p.copyCount > 0 || p.isSuspect) && now >= max(p.aliveAt, p.pingedAt)+minPingInterval {
			t.pingIfDue(p, now)
		}
		p.isAwaited = false
	}
}

func (t *copyTable) pingIfDue(p *peer, now time.Duration) {
	link, isLinked := t.config.Network.GetLink(p.ID)
	if link.IsBusy || link.Hold > 0 {
		t.observeLink(p.ID) // congestion explains why the peer sends nothing
	}
	missedCount, interval := len(p.pingTimes), slowPingInterval
	isRouted := p.isFar && !isLinked && t.config.Topology.IsReachable(p.ID)
	switch {
	case missedCount == 0 && (!p.isAwaited || isRouted && p.isTrusted(p.Incarnation, now)), missedCount == deadPingCount:
		interval = idlePingDelay
	case missedCount == 0 && isLinked && !link.IsSuspect:
		interval = min(maxPingInterval+2*link.QueueDelay, idlePingDelay) // most uploads and confirmations end before that
	case missedCount > 0 && isRouted:
		interval = max(p.roundTrip, slowPingInterval)
	case missedCount < suspectPingCount:
		interval = min(max(link.Timeout, minPingInterval), maxPingInterval)
	}
	heldDelay := t.getHeldDelay()
	switch {
	case heldDelay > 0 && isRouted && (missedCount > 0 || p.isTrusted(p.Incarnation, now)):
		interval = idlePingDelay // several pings are in flight, and the next reveals a restart soon
	case isLinked || t.config.Topology.IsReachable(p.ID):
		interval = max(interval, min(heldDelay*3/4, maxHeldPingInterval), heldDelay-maxHeldPingInterval)
	}
	if isRouted {
		interval *= farPingFactor
	}
	if dueAt := max(p.aliveAt, p.pingedAt) + interval; now < dueAt {
		t.config.Environment.WakeBy(dueAt)
		return
	}
	if link.Hold > 0 && missedCount > 0 && !link.IsSuspect && t.config.Network.HasUnacknowledged(p.ID, mesh.ClassControl, p.pingedAt) {
		return // the link still has the latest ping, and breaks if the peer is dead
	}
	t.sendPing(p.ID)
	p.pingedAt = now
	if missedCount < deadPingCount {
		p.pingTimes = append(p.pingTimes, now)
	}
	p.isSuspect = len(p.pingTimes) == deadPingCount || !link.IsBusy && !isRouted && heldDelay == 0 && len(p.pingTimes) >= suspectPingCount
	if missedCount+1 == deadPingCount && p.copyCount > 0 {
		t.reconcilePeer(p, "custody_partners_lost")
	}
}

// getHeldDelay returns the delay of one hop on a contended mesh, and otherwise 0.
func (t *copyTable) getHeldDelay() time.Duration {
	return min(t.config.Network.GetHeldDelay(), maxHeldDelay)
}

// getPathDelay bounds the round trip to the drone id on a contended mesh, and is otherwise 0.
func (t *copyTable) getPathDelay(id mesh.NodeID) time.Duration {
	heldDelay := t.getHeldDelay()
	if heldDelay == 0 {
		return 0
	}
	return min(time.Duration(2*max(t.config.Topology.GetPathCost(id), 1)*float64(heldDelay)), maxPathDelay)
}

func (t *copyTable) sendPing(destination mesh.NodeID) {
	t.countEvent("custody_pings")
	t.sendRecord(destination, mesh.ClassControl, t.scratch[:0].Byte(typePing).Duration(t.getNow()))
}
