package link

import (
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Near drones that share an access channel can reach each other on it. A drone without a third radio therefore uses its
// access radio in that role, toward those neighbors. See journal/overhearing.md.

// assignThirdRole selects the radio that acts as the third, once widthsMHz is known.
func (l *localNode) assignThirdRole() {
	l.thirdBroadcast = radio.BroadcastThird
	if l.self.IsDrone() && l.widthsMHz[radio.RoleThird] == 0 && l.widthsMHz[radio.RoleAccess] != 0 {
		l.thirdBroadcast, l.widthsMHz[radio.RoleThird] = radio.BroadcastAccess, baseWidthMHz
	}
}

func (l *localNode) isThirdOnAccess() bool { return l.thirdBroadcast == radio.BroadcastAccess }

// getAccessPathBonusDB returns by how much a link may be weaker on the access radio than on a third radio.
func (l *localNode) getAccessPathBonusDB(busyExcess float64) float64 {
	// A mesh of 20 MHz has 10 dB less power, and collapses sooner than an access channel.
	const narrowMeshBonusDB = 26
	// An access channel that is busier than the mesh is the limit of its uploads, so even the strongest links leave it.
	const decibelsPerBusyExcess = 60
	if !l.isThirdOnAccess() {
		return 0
	}
	bonusDB := -decibelsPerBusyExcess * max(busyExcess, 0)
	if l.widthsMHz[radio.RoleMesh] == baseWidthMHz {
		bonusDB += narrowMeshBonusDB
	}
	return bonusDB
}

// isFromDroneOnAccess reports whether packet has arrived on an access radio that acts as the third, from a neighbor on the interface kind.
func (l *localNode) isFromDroneOnAccess(packet *radio.Packet, kind Interface) bool {
	return l.isThirdOnAccess() && packet.Role == radio.RoleAccess && kind == InterfaceMesh
}

// GetMeshBusyShare returns the busy share of a drone's mesh channel, or of its third radio's if that is higher.
func (l *Layer) GetMeshBusyShare() float64 {
	share := l.interfaces[InterfaceMesh].contention.busyShare
	if l.isThirdOnAccess() {
		return share
	}
	return max(share, l.thirdContention.busyShare)
}

// SetAccessPath says whether the neighboring drone n is in reach on this drone's access channel.
func (n *Neighbor) SetAccessPath(isAvailable bool) {
	b, isBurst := n.transport.(*burstTransport)
	if !isBurst || !n.local.isThirdOnAccess() || !n.isUp {
		return
	}
	b.third.hasAccessPath = isAvailable
	b.readSurveys()
	b.discoverThird()
	n.serveBy(n.local.now)
}
