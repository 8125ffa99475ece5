package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// The link layer's failure detector says whether a partner is a live neighbor. Pings cover what it cannot
// know: whether a lost neighbor is alive behind a relay, and whether a live one that has long been silent here
// still answers. They are counted instead of timed, so a drone that was itself paused suspects nobody.
const (
	// When every copy is confirmed, the first ping follows a silence of idlePingDelay, or of alivePingDelay
	// for a live neighbor.
	idlePingDelay   = 400 * time.Millisecond
	alivePingDelay  = 1200 * time.Millisecond
	minPingInterval = 60 * time.Millisecond
	// suspectPingCount replaces a partner that has not yet confirmed a copy (about 250 ms on fast links).
	suspectPingCount = 4
	slowPingInterval = 180 * time.Millisecond // the least time between further pings
	// deadPingCount replaces a partner that holds confirmed copies (about 1.5 s on fast links).
	deadPingCount = 10
	// maxProofAge is how long after a proof of life a partner's confirmations count. Without this limit, a
	// late datagram of a long dead drone could make a live one drop its copy.
	maxProofAge = 2 * time.Second
	// partnerRetention is how long an unused partner's record, and any suspicion, is kept.
	partnerRetention = time.Second
)

// partner is a drone that keeps the other copy of some items.
type partner struct {
	mesh.Peer   // Incarnation is zero until the drone is heard
	copyCount   int
	missedPings int
	contactAt   time.Duration // when it was last heard or pinged
	// trustedUntil is maxProofAge after Incarnation was last known to be alive.
	trustedUntil time.Duration
	isAwaited    bool          // an unsettled copy waited for it in this scan
	refusedUntil time.Duration // new items avoid it until then
	// deferred holds the records that wait, until flushAt, for another datagram to the partner.
	deferred wire.Buffer
	flushAt  time.Duration
}

// partnerMonitor finds the partners that have died or restarted.
type partnerMonitor struct{ *copyTable }

// observePeer notes a datagram from origin. A new incarnation voids every confirmation of the previous one.
func (m *partnerMonitor) observePeer(origin mesh.Peer) {
	p := m.partners.Get(origin.ID)
	if p == nil {
		return
	}
	if p.Incarnation != 0 && p.Incarnation != origin.Incarnation {
		m.countEvent("custody_reconciliations")
		p.trustedUntil = 0
		m.reconcilePartner(p)
	}
	p.Incarnation = origin.Incarnation
	// A datagram may be older than its sender's death. Without a working link, only a pong shows life.
	if link, isLinked := m.config.Network.GetLink(origin.ID); isLinked && link.Peer == origin {
		m.recordProofOfLife(p, m.getNow())
	}
}

func (m *partnerMonitor) handlePong(origin mesh.NodeID, pingedAt time.Duration) {
	if p, now := m.partners.Get(origin), m.getNow(); p != nil && pingedAt <= now && now-pingedAt < maxProofAge {
		m.config.Environment.RecordSuccess(false)
		m.config.Environment.GetRepairBudget().RecordSuccess(p.missedPings > 1)
		m.recordProofOfLife(p, pingedAt)
	}
}

func (m *partnerMonitor) recordProofOfLife(p *partner, aliveAt time.Duration) {
	p.missedPings, p.contactAt, p.trustedUntil = 0, m.getNow(), max(p.trustedUntil, aliveAt+maxProofAge)
}

// reconcilePartner withdraws all confirmations of p and asks it about each copy.
func (m *partnerMonitor) reconcilePartner(p *partner) {
	for _, c := range m.copies.All() {
		if c.partner == p {
			m.markUnconfirmed(c, 0)
			c.isDegraded = true
		}
	}
}

func (m *partnerMonitor) monitorPartners(now time.Duration) {
	for id, p := range m.partners.All() {
		if now >= p.flushAt {
			m.flushDeferred(p)
		}
		if p.copyCount > 0 {
			m.checkLiveness(p, now)
		} else if now-p.contactAt > partnerRetention && len(p.deferred) == 0 {
			m.partners.Delete(id)
		}
		p.isAwaited = false
	}
}

func (m *partnerMonitor) checkLiveness(p *partner, now time.Duration) {
	if now-p.contactAt < minPingInterval {
		return
	}
	link, isLinked := m.config.Network.GetLink(p.ID)
	isAlive := m.config.Network.MonitorNeighbor(mesh.Peer{ID: p.ID}, idlePingDelay) == mesh.LivenessAlive
	interval, idleDelay := link.Timeout, idlePingDelay
	switch {
	// Congestion explains the silence, unless the link is so slow that a dead drone's late packets look the same.
	case isAlive && link.IsBusy && link.Timeout < maxProofAge, isLinked && link.Peer != p.Peer && p.Incarnation != 0:
		m.observePeer(link.Peer)
		return
	case isAlive && p.missedPings == 0:
		interval, idleDelay = link.Timeout+queryMinInterval, alivePingDelay // most uploads end before that
	}
	interval = min(max(interval, minPingInterval), idlePingDelay)
	if p.missedPings >= deadPingCount || p.missedPings == 0 && !p.isAwaited {
		interval = idleDelay
	} else if p.missedPings >= suspectPingCount {
		interval = max(interval*3/4, slowPingInterval)
	}
	if now < p.contactAt+interval {
		m.config.Environment.WakeBy(p.contactAt + interval)
		return
	}
	// A ping that the budget defers is not counted, so congestion delays the verdict instead of causing it.
	if p.missedPings > 0 && !m.config.Environment.GetRepairBudget().TryRetry(mesh.ClassControl) && !m.config.Environment.TryRetry(mesh.ClassControl) {
		return
	}
	p.contactAt = now
	m.countEvent("custody_pings")
	m.sendDatagram(p.ID, mesh.ClassControl, m.scratch[:0].Byte(typePing).Duration(now))
	p.missedPings++
	if p.missedPings == deadPingCount {
		m.countEvent("custody_partners_lost")
		p.trustedUntil = 0 // This happens once, so a late confirmation would never be withdrawn.
		m.reconcilePartner(p)
	}
}
