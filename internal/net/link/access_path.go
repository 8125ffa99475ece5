package link

import (
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Drones that share an access channel can reach each other on it. A link with such a path uses the access radio in the role of
// the third. Beside a real third radio, the path carries only bulk. See journal/overhearing.md and journal/long-copies.md.

// getRole returns the role of the radio that acts as the link's third.
func (t *thirdPath) getRole() radio.Role {
	if t.hasAccessPath {
		return radio.RoleAccess
	}
	return radio.RoleThird
}

func (t *thirdPath) getBroadcastAddress() radio.Address {
	if t.hasAccessPath {
		return radio.BroadcastAccess
	}
	return radio.BroadcastThird
}

func (b *burstTransport) isThirdBulkOnly() bool {
	return b.third.hasAccessPath && b.local.widthsMHz[radio.RoleThird] != 0
}

// getAccessPathBonusDB returns by how much the link may be weaker on the access radio than on a third radio.
func (b *burstTransport) getAccessPathBonusDB(busyExcess float64) float64 {
	// A mesh of 20 MHz has 10 dB less power, and collapses sooner than an access channel.
	const narrowMeshBonusDB = 26
	// An access channel that is busier than the mesh is the limit of its uploads, so even the strongest links leave it.
	const decibelsPerBusyExcess = 60
	if !b.third.hasAccessPath {
		return 0
	}
	bonusDB := -decibelsPerBusyExcess * max(busyExcess, 0)
	if b.radio.isNarrowMesh() {
		bonusDB += narrowMeshBonusDB
	}
	return bonusDB
}

// isDroneAccessPacket reports whether packet has arrived on a drone's access radio. A radio without a Device reports the same role.
func (l *localNode) isDroneAccessPacket(packet *radio.Packet) bool {
	return packet.Role == radio.RoleAccess && l.self.IsDrone() && l.widthsMHz[radio.RoleAccess] != 0
}

// isThirdPacket reports whether packet has arrived from n on a radio that can act as the link's third.
func (n *Neighbor) isThirdPacket(packet *radio.Packet) bool {
	return packet.Role == radio.RoleThird || n.radio.kind == InterfaceMesh && n.local.isDroneAccessPacket(packet)
}

// GetMeshBusyShare returns the busy share of a drone's mesh channel, or of its third radio's if that is higher.
func (l *Layer) GetMeshBusyShare() float64 {
	return max(l.interfaces[InterfaceMesh].contention.busyShare, l.thirdContentions[radio.RoleThird].busyShare)
}

// SetAccessPath says whether the link to the drone n uses this drone's access channel. A change moves the segments that are in
// flight on the previous radio to the mesh radio.
func (n *Neighbor) SetAccessPath(hasPath bool) {
	b, isBurst := n.transport.(*burstTransport)
	if !isBurst || !n.isUp || !hasPath && !b.third.hasAccessPath {
		return
	}
	if hasPath != b.third.hasAccessPath {
		b.markThirdSegmentsLost()
		b.third = thirdPath{hasAccessPath: hasPath, callTime: n.local.now}
	}
	b.readSurveys()
	b.discoverThird()
	n.serveBy(n.local.now)
}
