package route

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A handheld with one radio has no link between two drones. Meanwhile it parks what it sends, and its previous anchor
// parks what arrives for it. The new anchor tells the previous one, which then forwards those datagrams.
const (
	// maxParkedBytes bounds the parked datagrams of one node.
	maxParkedBytes = 256 << 10
	// parkingTime is how long an anchor awaits news of a handheld whose link has ended.
	parkingTime = 2 * time.Second
)

// parkedDatagram is a datagram in the form in which a link to destination carries it.
type parkedDatagram struct {
	destination mesh.NodeID
	class       mesh.Class
	data        []byte
}

// parkingQueue holds the datagrams that await the end of a handover, in the order of their arrival.
type parkingQueue struct {
	// isAwaited reports whether a handover interrupts the path to destination. It is nil on a node that has no handovers.
	isAwaited func(destination mesh.NodeID) bool
	datagrams []parkedDatagram
	byteCount int
}

// shouldPark excludes bulk data, because a transfer repairs its own losses and may be addressed to a drone that has failed.
func (q *parkingQueue) shouldPark(destination mesh.NodeID, class mesh.Class) bool {
	return q.isAwaited != nil && class != mesh.ClassBulk && q.byteCount < maxParkedBytes && q.isAwaited(destination)
}

func (f *forwarder) parkDatagram(destination mesh.NodeID, class mesh.Class, header, payload []byte) {
	q := &f.parking
	f.countEvent("route_parked")
	q.datagrams, q.byteCount = append(q.datagrams, parkedDatagram{destination, class, slices.Concat(header, payload)}), q.byteCount+len(header)+len(payload)
}

// parkUndelivered parks a datagram that the link to lost has returned, if it should, and reports whether it did.
func (f *forwarder) parkUndelivered(lost mesh.NodeID, class mesh.Class, data []byte) bool {
	isParked := len(data) > 0 && data[0] <= kindRelayed && f.parking.shouldPark(lost, class)
	if isParked {
		f.parkDatagram(lost, class, nil, data)
	}
	return isParked
}

// releaseParked sends the parked datagrams whose handover has ended or timed out.
func (f *forwarder) releaseParked(now time.Duration) {
	q := &f.parking
	parked := q.datagrams
	q.datagrams = nil
	for _, datagram := range parked {
		if q.isAwaited(datagram.destination) {
			q.datagrams = append(q.datagrams, datagram)
			continue
		}
		q.byteCount -= len(datagram.data)
		if datagram.data[0] != kindRelayed {
			f.originateDatagram(datagram.destination, mesh.Protocol(datagram.data[0]), datagram.class, datagram.data[1:], 0)
			continue
		}
		e, _ := readEnvelope(datagram.data[1:], f.trace[:0], now) // this node encoded it
		e.trace, e.remaining = e.trace[:0], maxDistance+1
		if f.directory != nil {
			f.directory.exchangeLocations(&e)
			e.trace = append(e.trace, f.environment.Self.ID)
		}
		f.forwardEnvelope(&e, datagram.class, now)
	}
}

// isAwaitingNews reports whether this drone is the anchor of handheld, and has recently lost its link to it.
func (d *droneRole) isAwaitingNews(handheld mesh.NodeID) bool {
	known := d.directory.getRecord(handheld)
	return known != nil && known.getAnchor() == d.routes.self && d.neighbors.getNeighbor(handheld) == nil &&
		d.environment.Clock.Now()-known.linkDownTime < parkingTime
}

// reportArrival tells previous, the former anchor of handheld, of the present one.
func (d *droneRole) reportArrival(handheld, previous mesh.NodeID) {
	if previous != d.routes.self && d.routes.isReachable(previous) {
		d.directory.sendRecord(previous, handheld, mesh.ClassUrgent)
	}
}

// listMovedHandhelds appends the neighboring handhelds that have a newer record at another drone. Their notice was lost.
func (d *droneRole) listMovedHandhelds(handhelds []mesh.NodeID) []mesh.NodeID {
	for _, up := range d.neighbors.getHandhelds() {
		if known := d.directory.getRecord(up.Peer.ID); known != nil && known.getAnchor() != d.routes.self && known.time > toLocationTime(up.GetHeardTime()) {
			handhelds = append(handhelds, up.Peer.ID)
		}
	}
	return handhelds
}
