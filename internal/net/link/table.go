package link

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

const (
	// maxNeighborCount bounds the neighbor table. A full table ignores new nodes.
	maxNeighborCount = 4096
	// neighborLifetime is how long the session of a silent neighbor is retained.
	neighborLifetime = 2 * time.Minute
)

// neighborTable holds the nodes that this one has heard recently, and reports their links to the Handler.
type neighborTable struct {
	local           *localNode
	neighbors       map[mesh.NodeID]*Neighbor
	up              []*Neighbor // in ascending ID order
	broken          []*Neighbor // or stalled; detected in Transmit, reported in Receive
	expiries        timer.Queue
	revocationCount int
}

func newNeighborTable(l *localNode) neighborTable {
	return neighborTable{local: l, neighbors: map[mesh.NodeID]*Neighbor{}, revocationCount: l.keyring.GetRevocationCount()}
}

// getOrAddNeighbor returns nil if id may not be a neighbor or the table is full.
func (t *neighborTable) getOrAddNeighbor(id mesh.NodeID) *Neighbor {
	if n := t.neighbors[id]; n != nil {
		return n
	}
	r := t.local.getInterface(id)
	if r == nil || len(t.neighbors) >= maxNeighborCount || !t.local.keyring.IsMember(id) {
		return nil
	}
	n := newNeighbor(t.local, id, r)
	n.expiry.Fire = func() { t.expireState(n) }
	t.neighbors[id] = n
	t.expireBy(n, t.local.now+handshakeLifetime)
	return n
}

func (t *neighborTable) findUpIndex(n *Neighbor) int {
	index, _ := slices.BinarySearchFunc(t.up, n, func(a, b *Neighbor) int { return cmp.Compare(a.Peer.ID, b.Peer.ID) })
	return index
}

// setLinkUp reports the link to n, which must be down.
func (t *neighborTable) setLinkUp(n *Neighbor) {
	n.isUp, n.upTime, n.failureDetector = true, t.local.now, newFailureDetector(&n.path)
	n.selectTransport()
	n.session.beacon.delivered = max(n.session.beacon.delivered, 1) - 1 // the latest beacon is delivered again
	n.beaconRenewalTime = t.local.now
	t.up = slices.Insert(t.up, t.findUpIndex(n), n)
	t.expireBy(n, n.heardTime+2*n.beaconInterval)
	t.local.handler.HandleLinkUp(n)
}

func (t *neighborTable) setLinkDown(n *Neighbor) {
	if !n.isUp {
		return
	}
	n.isUp, n.failureDetector = false, newFailureDetector(&n.path)
	index := t.findUpIndex(n)
	t.up = slices.Delete(t.up, index, index+1)
	datagrams := n.collectDatagrams()
	t.local.handler.HandleLinkDown(n)
	for _, d := range datagrams {
		if !d.isBeacon {
			t.local.handler.HandleUndelivered(n, d.class, d.data, t.local.now-d.queueTime)
		}
	}
}

// reportChanges runs after the tick's packets, any of which may have refuted a break.
func (t *neighborTable) reportChanges() {
	for _, n := range t.broken {
		if n.isUp && n.transport.isBroken() {
			t.local.countEvent("link_breaks")
			wasIdle := len(n.session.sender.window) == 0 && n.silentProbeCount == n.probeCount
			t.setLinkDown(n)
			n.isExpired = wasIdle
			n.startResuming()
		} else if n.isUp && n.isShared && n.IsStalled() {
			t.local.countEvent("link_stalls")
			n.offerDatagrams()
		}
	}
	t.broken = t.broken[:0]
	t.expiries.RunDue(t.local.now)
	// A failed rotation leaves revocationCount unchanged, and so is tried again.
	if count := t.local.keyring.GetRevocationCount(); count != t.revocationCount {
		for _, id := range slices.Sorted(maps.Keys(t.neighbors)) {
			if t.local.keyring.IsRevoked(id) {
				t.removeNeighbor(t.neighbors[id])
			}
		}
		if t.local.rotateBeaconKeys() == nil {
			t.revocationCount = count
		}
	}
}

func (t *neighborTable) expireBy(n *Neighbor, deadline time.Duration) {
	if !n.expiry.IsScheduled() || deadline < t.expiries.GetDueTime(&n.expiry) {
		t.expiries.Schedule(&n.expiry, deadline)
	}
}

// expireState ends the link to n, its handshakes or its entry, if they are too old. It runs once per
// timeout and not per packet, so that an idle link costs almost nothing.
func (t *neighborTable) expireState(n *Neighbor) {
	now, h := t.local.now, &t.local.handshaker
	if n.isUp && now >= n.getExpiryTime() {
		t.local.countEvent("link_expiries")
		wasAnswering := !n.isProbing
		t.setLinkDown(n)
		n.isExpired = wasAnswering
	}
	h.expireHandshakes(n, handshakeLifetime)
	deadline := n.heardTime + neighborLifetime
	switch {
	case n.isUp:
		deadline = min(n.getExpiryTime(), n.probeSilence())
		n.session.receiver.expirePartials(now)
	case n.session == nil:
		deadline = n.heardTime + 2*handshakeLifetime
	}
	if now >= deadline {
		t.removeNeighbor(n)
		return
	}
	if n.initiation != nil || n.candidate != nil {
		deadline = min(deadline, now+handshakeLifetime/2)
	}
	t.expireBy(n, deadline)
}

func (t *neighborTable) removeNeighbor(n *Neighbor) {
	t.setLinkDown(n)
	t.local.handshaker.expireHandshakes(n, 0)
	t.local.handshaker.removeSession(n.session)
	t.local.handshaker.removeSession(n.retired)
	t.expiries.Cancel(&n.expiry)
	n.session = nil
	delete(t.neighbors, n.Peer.ID)
}
