package link

import (
	"encoding/binary"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Selector chooses the drones with which a handheld keeps sessions. Such a handheld broadcasts no beacons, so no
// other drone learns of it. Both methods are called from Receive.
type Selector interface {
	// ObserveBeacon takes the signal level of a drone's beacon, before that is authenticated.
	ObserveBeacon(drone mesh.NodeID, address radio.Address, signalDBm float64)
	IsSelected(drone mesh.NodeID) bool
}

// SetSelector makes a handheld ignore the drones that selector does not select.
func (l *Layer) SetSelector(selector Selector) { l.selector = selector }

// SolicitLink starts a handshake with drone. If its address is 0 for unknown, a broadcast asks for it.
func (l *Layer) SolicitLink(drone mesh.NodeID, address radio.Address) {
	if n := l.table.neighbors[drone]; n != nil && (n.isUp || n.initiation != nil) {
		return
	}
	if address != 0 {
		l.handshaker.requestHandshake(drone, address)
		return
	}
	l.handshaker.sendBulletin(radio.BroadcastAccess, l.keyring.GetEnrollment(l.self))
	packet := binary.LittleEndian.AppendUint32(appendSenderHeader(l.packet[:0], packetSolicitation, l.self), uint32(drone))
	l.radio.Send(radio.BroadcastAccess, packet, radio.Marking{Kind: radio.KindHandshake, ControlBytes: len(packet)})
}

// isForOtherDrone reports whether a solicitation is one of SolicitLink that names another node.
func (l *localNode) isForOtherDrone(solicitation []byte) bool {
	return len(solicitation) >= senderHeaderBytes+4 && mesh.NodeID(binary.LittleEndian.Uint32(solicitation[senderHeaderBytes:])) != l.self
}

// CloseLink ends the link and the session with id, and returns its datagrams to the Handler. It does not tell the
// neighbor. It must be called between Receive and Transmit, and not by the Handler.
func (l *Layer) CloseLink(id mesh.NodeID) {
	if n := l.table.neighbors[id]; n != nil {
		l.table.removeNeighbor(n)
	}
}

// RefreshBeacon replaces the beacon that new neighbors get, and sends it to the present ones.
func (l *Layer) RefreshBeacon(kind Interface) {
	l.interfaces[kind].beacon.dueTime = l.now
}

// sendUnicastBeacon sends the latest beacon to each neighbor, and schedules the next. Other traffic shows that
// the links work, so these beacons only renew the handheld's position.
func (r *radioInterface) sendUnicastBeacon(intervalIndex int) {
	l, b := r.local, &r.beacon
	b.latest[intervalIndex] = byte(maxBeaconInterval / beaconIntervalUnit)
	b.dueTime = l.now + time.Duration(float64(maxBeaconInterval)*(1-beaconJitter*l.environment.Random.Float64()))
	for _, n := range l.table.up {
		n.queueLatestBeacon()
	}
}
