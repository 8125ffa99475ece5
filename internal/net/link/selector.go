package link

import (
	"cmp"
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

// SetCellBusyShare tells a handheld the busy share of the channel at its drone. It does not sense the other handhelds itself.
func (l *Layer) SetCellBusyShare(share float64) {
	l.interfaces[InterfaceAccess].contention.cellShare = share
}

// SolicitLink starts a handshake with drone. If its address is 0, a broadcast asks for it. If drone is 0 too, the
// broadcast only reaches the caller observers of all drones in range.
func (l *Layer) SolicitLink(drone mesh.NodeID, address radio.Address) {
	if n := l.table.neighbors[drone]; n != nil && n.isUp {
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

// SetCallerObserver registers a function that takes the signal level of each handheld's unauthenticated request for a link.
func (l *Layer) SetCallerObserver(observer func(signalDBm float64)) { l.callerObserver = observer }

func (l *localNode) observeCaller(id mesh.NodeID, packet *radio.Packet) {
	if l.callerObserver != nil && id.IsHandheld() && packet.HasSignal {
		l.callerObserver(packet.SignalDBm)
	}
}

// readSolicited returns the node that a solicitation is for, or 0 for all drones.
func (l *localNode) readSolicited(solicitation []byte) mesh.NodeID {
	if len(solicitation) < senderHeaderBytes+4 {
		return l.self
	}
	return mesh.NodeID(binary.LittleEndian.Uint32(solicitation[senderHeaderBytes:]))
}

// GetMeanSignal returns the average signal level of the neighbor's recent packets in dBm, or 0 if there is none.
func (n *Neighbor) GetMeanSignal() float64 { return n.meanSignalDBm }

// HasUnansweredProbe reports whether the link has had to repeat a probe, and has not been answered since.
func (n *Neighbor) HasUnansweredProbe() bool { return n.probeCount > 1 }

// recordSignal precedes the update of heardTime. A sample after a long silence replaces most of the average.
func (n *Neighbor) recordSignal(signalDBm float64) {
	weight := min(0.1+(n.local.now-n.heardTime).Seconds()/10, 0.5)
	n.meanSignalDBm = cmp.Or(n.meanSignalDBm, signalDBm)
	n.meanSignalDBm += weight * (signalDBm - n.meanSignalDBm)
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

// advanceUnicastBeacon queues a handheld's beacon if half of its interval has passed. The caller is about to send a batch, so the
// beacon and its acknowledgement need no frames of their own.
func (r *radioInterface) advanceUnicastBeacon() {
	if r.local.selector != nil && r.beacon.dueTime-r.local.now < maxBeaconInterval/2 {
		r.sendBeacon()
	}
}

// getDiscoveryCategory returns the category of beacons and handshakes. Where handhelds leave a drone whose beacons
// stop, those must not wait behind the retries of batches.
func (l *localNode) getDiscoveryCategory(kind Interface) radio.Category {
	if kind == InterfaceAccess && (l.selector != nil || l.callerObserver != nil) {
		return radio.CategoryVideo
	}
	return radio.CategoryBestEffort
}
