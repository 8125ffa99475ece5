package link

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// sharedMeshBeaconFactor lengthens the interval of mesh beacons on a shared channel. Every drone within about 10 km
// senses each of them, so they serve only discovery, positions and signal levels.
const sharedMeshBeaconFactor = 10

// MeshFilter receives the signal level of each mesh beacon on a shared channel, and reports whether the beacon may
// start or sustain a link. id is a member, but is authenticated only if the two drones have a session.
type MeshFilter func(id mesh.NodeID, address radio.Address, signalDBm float64) bool

// SetMeshFilter registers filter. Without one, a drone starts a link with every drone that it hears.
func (l *Layer) SetMeshFilter(filter MeshFilter) { l.meshFilter = filter }

// ConnectDrone starts a handshake with the drone id at address without waiting for its next beacon, unless there is a session.
func (l *Layer) ConnectDrone(id mesh.NodeID, address radio.Address) {
	if n := l.table.neighbors[id]; n == nil || n.session == nil {
		l.handshaker.requestHandshake(id, address)
	}
}

// admitMeshBeacon applies the MeshFilter to a beacon of id, if that is a mesh beacon on a shared channel.
func (l *localNode) admitMeshBeacon(id mesh.NodeID, packet *radio.Packet) bool {
	surveyor, hasSurvey := l.radio.(radio.Surveyor)
	if l.meshFilter == nil || !id.IsDrone() || !hasSurvey || !packet.HasSignal || !l.keyring.IsMember(id) {
		return true
	}
	if surveyor.SurveyChannel(packet.Source).ID == 0 {
		return true
	}
	l.isMeshFiltered = true
	return l.meshFilter(id, packet.Source, packet.SignalDBm)
}

// getSharedControlRate returns the control budget of one link on a shared mesh channel, in bytes per second. Hundreds of
// links have the same budget on the same air, so it falls to a minimum as the channel fills.
func (r *radioInterface) getSharedControlRate() float64 {
	const idleShare, fullShare = 0.2, 0.4
	minRate, maxRate := 1500.0, 15000.0
	if r.local.widthsMHz[radio.RoleMesh] > baseWidthMHz { // there, the lookups that too little news causes cost more than its bytes
		minRate, maxRate = 15000, 60000
	}
	freeShare := min(max((fullShare-r.contention.busyShare)/(fullShare-idleShare), 0), 1)
	return minRate + (maxRate-minRate)*freeShare*freeShare
}
