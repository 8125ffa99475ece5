package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Only an answer proves that a partner is alive, and only at the time of the question, because any packet can
// be older than its sender's death. The answer is a pong or, if the partner sends datagrams or its link is
// congested, the link's latest acknowledgement. Pings are counted instead of timed, so a drone that was
// itself paused suspects nobody. See journal/proof-of-life.md.
const (
	// idlePingDelay is the age of the latest proof at which pings begin if no copy awaits the partner.
	idlePingDelay = time.Second
	// The first suspectPingCount pings are one link timeout apart, within these limits.
	minPingInterval, maxPingInterval = 60 * time.Millisecond, 400 * time.Millisecond
	slowPingInterval                 = 200 * time.Millisecond
	// suspectPingCount replaces a partner for the copies that it has not confirmed, unless its link is congested.
	suspectPingCount = 4
	// deadPingCount replaces any partner for all copies, at most 3.4 s after its death.
	deadPingCount = 10
	// maxProofAge is how long after a proof of life a partner's confirmations count. Without this limit, a
	// late datagram of a long dead drone could make a live one drop its copy.
	maxProofAge = 2 * time.Second
	// partnerRetention is how long an unused partner's record, and any suspicion, is kept.
	partnerRetention = time.Second
)

// partner is a drone that keeps the other copy of some items.
type partner struct {
	mesh.Peer                 // Incarnation is that of the latest proof of life, or zero
	aliveAt   time.Duration   // of that proof
	pingTimes []time.Duration // of the first deadPingCount pings after aliveAt
	pingedAt  time.Duration   // of the latest ping, or when it got its first copy
	isSuspect bool
	isAwaited bool // an unsettled copy waited for it in this scan

	copyCount    int
	refusedUntil time.Duration // new items avoid it until then
	stateLostAt  time.Duration // when an answer last revealed a sync whose state had not arrived
	confirmedAt  time.Duration // when it last confirmed a copy
	handedOverAt time.Duration // when it last moved a copy of this drone to another

	offerDelay, offerDelayAt time.Duration // of its slowest recent answer to the offer of a repair
	repeatedBytes            int           // of the present batch of repeated offers
	repeatedAt               time.Duration // of the latest of them
	wasBatchPrompt           bool          // the link delivered the previous batch within queuedOfferTimeout
}

// isTrusted reports whether origin is the incarnation of p that was recently alive.
func (p *partner) isTrusted(origin mesh.Peer, now time.Duration) bool {
	return p.Peer == origin && now < p.aliveAt+maxProofAge && len(p.pingTimes) < deadPingCount
}

// recordProofOfLife notes that peer was alive at aliveAt. A new incarnation voids every confirmation of the previous one.
func (t *copyTable) recordProofOfLife(peer mesh.Peer, aliveAt time.Duration) {
	p := t.partners.Get(peer.ID)
	if p == nil || aliveAt <= p.aliveAt || aliveAt > t.getNow() {
		return
	}
	if p.Incarnation != 0 && p.Incarnation != peer.Incarnation {
		t.reconcilePartner(p, "custody_reconciliations")
	}
	p.Peer, p.aliveAt = peer, aliveAt
	p.pingTimes = slices.DeleteFunc(p.pingTimes, func(pingedAt time.Duration) bool { return pingedAt <= aliveAt })
	p.isSuspect = p.isSuspect && len(p.pingTimes) >= suspectPingCount
}

// observeLink records the proof of life that the link to the drone id gives, and returns that link.
func (t *copyTable) observeLink(id mesh.NodeID) mesh.Link {
	link, isLinked := t.config.Network.GetLink(id)
	if isLinked {
		t.recordProofOfLife(link.Peer, link.AnsweredTime)
	}
	return link
}

// reconcilePartner withdraws all confirmations of p and asks it about each copy.
func (t *copyTable) reconcilePartner(p *partner, counterName string) {
	t.countEvent(counterName)
	for _, c := range t.copies.All() {
		if c.partner == p {
			t.markUnconfirmed(c, 0)
		}
	}
}

func (t *copyTable) monitorPartners(now time.Duration) {
	for id, p := range t.partners.All() {
		if p.copyCount == 0 && now > max(p.aliveAt, p.pingedAt)+partnerRetention {
			t.partners.Delete(id)
		} else if p.copyCount > 0 && now >= max(p.aliveAt, p.pingedAt)+minPingInterval {
			t.pingIfDue(p, now)
		}
		p.isAwaited = false
	}
}

func (t *copyTable) pingIfDue(p *partner, now time.Duration) {
	link, isLinked := t.config.Network.GetLink(p.ID)
	if link.IsBusy {
		t.observeLink(p.ID) // congestion explains why the partner sends nothing
	}
	missedCount, interval := len(p.pingTimes), slowPingInterval
	switch {
	case missedCount == 0 && !p.isAwaited, missedCount == deadPingCount:
		interval = idlePingDelay
	case missedCount == 0 && isLinked && !link.IsSuspect:
		interval = maxPingInterval // most uploads end before that
	case missedCount < suspectPingCount:
		interval = min(max(link.Timeout, minPingInterval), maxPingInterval)
	}
	if dueAt := max(p.aliveAt, p.pingedAt) + interval; now < dueAt {
		t.config.Environment.WakeBy(dueAt)
		return
	}
	t.countEvent("custody_pings")
	t.sendDatagram(p.ID, mesh.ClassControl, t.scratch[:0].Byte(typePing).Duration(now))
	p.pingedAt = now
	if missedCount < deadPingCount {
		p.pingTimes = append(p.pingTimes, now)
	}
	p.isSuspect = len(p.pingTimes) == deadPingCount || !link.IsBusy && len(p.pingTimes) >= suspectPingCount
	if suspectPingCount <= missedCount && missedCount < deadPingCount {
		t.probeDisks(now)
	}
	if missedCount+1 == deadPingCount {
		t.reconcilePartner(p, "custody_partners_lost")
	}
}
