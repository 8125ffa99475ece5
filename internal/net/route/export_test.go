package route

import (
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// MaxDetourCount bounds the laps of a routing loop.
const MaxDetourCount = maxDetourCount

// GetNextHop returns the neighbor to which a message for destination would go, or zero.
func (r *Router) GetNextHop(destination mesh.NodeID) mesh.NodeID {
	if selected := r.selectNextHop(query{destination: destination, class: mesh.ClassMessage}, r.environment.Clock.Now()); selected.next != nil {
		return selected.next.id
	}
	return 0
}

// GetTableLengths returns the number of entries that a drone has allocated for drones and for handhelds.
func (r *Router) GetTableLengths() (routeCount, recordCount int) {
	return len(r.drone.routes.routes), len(r.drone.directory.records)
}

// ReceiveBeacon passes a beacon of the neighboring drone sender to r without advancing the time.
func (r *Router) ReceiveBeacon(sender *Router) {
	radioInterface := link.InterfaceMesh
	if r.drone == nil {
		radioInterface = link.InterfaceAccess
	}
	(*linkHandler)(r).HandleBeacon(r.getNeighbor(sender.environment.Self.ID).link, (*linkHandler)(sender).AppendBeacon(nil, radioInterface))
}

// Advert is the content of a well-formed beacon that a test dictates.
type Advert struct {
	Distances map[mesh.NodeID]int // in hops; zero retracts
	Sequence  uint8
	Anchors   map[mesh.NodeID]mesh.NodeID // by handheld, observed just now
}

// scriptedRole replaces the routes in a drone's beacons, and sends news with each.
type scriptedRole struct {
	*droneRole
	getAdvert func() Advert
}

func (s scriptedRole) appendBeacon(buffer wire.Buffer, radioInterface link.Interface, now time.Duration) wire.Buffer {
	if radioInterface != link.InterfaceMesh {
		return s.droneRole.appendBeacon(buffer, radioInterface, now)
	}
	advert, estimate := s.getAdvert(), s.neighbors.meshPredictor.TakeEstimate()
	buffer = appendEstimate(appendEstimate(buffer, estimate).Bytes(s.status).Size(s.routes.reachableCount), estimate)
	s.routes.sequence++
	buffer = buffer.Byte(s.routes.sequence)
	for _, id := range slices.Sorted(maps.Keys(advert.Distances)) {
		buffer = buffer.Size(2*advert.Distances[id]*hopDistance + 3).Node(id).Byte(advert.Sequence)
	}
	buffer = buffer.Size(0)
	news := wire.Buffer{kindNews}
	for _, id := range slices.Sorted(maps.Keys(advert.Anchors)) {
		news = appendLocation(news.Size(id.Index()), location{time: toLocationTime(now), anchor: uint16(advert.Anchors[id])}, now)
	}
	for _, n := range s.neighbors.drones {
		if len(news) > 1 && n.link.GetBacklog(mesh.ClassControl) == 0 {
			s.directory.sendDatagram(n.id, mesh.ClassControl, news)
		}
	}
	return buffer
}

// ScriptAdverts makes a drone advertise what getAdvert returns, until it calls the returned function.
func (r *Router) ScriptAdverts(getAdvert func() Advert) (restore func()) {
	r.role = scriptedRole{r.drone, getAdvert}
	return func() { r.role = r.drone }
}

// GetRendezvousDrones returns the drones at which a drone would register handheld.
func (r *Router) GetRendezvousDrones(handheld mesh.NodeID) (drones []mesh.NodeID) {
	for _, replica := range r.directory.ring.getReplicas(handheld) {
		drones = append(drones, mesh.NodeID(replica))
	}
	return drones
}

// HasRecord reports whether a drone has any record of handheld.
func (r *Router) HasRecord(handheld mesh.NodeID) bool { return r.directory.getRecord(handheld) != nil }

// DeleteRecord makes a drone forget handheld, as if its registration was lost.
func (r *Router) DeleteRecord(handheld mesh.NodeID) {
	if known := r.directory.getRecord(handheld); known != nil {
		*known = record{}
		r.directory.count--
	}
}

// StartLinkState makes a drone behave as if it had found its mesh channel shared.
func (r *Router) StartLinkState() { r.drone.updater.start(r.environment.Clock.Now()) }

// UsesLinkState reports whether a drone has replaced its distance vector.
func (r *Router) UsesLinkState() bool { return r.isShared }

// HasUsableRecord is IsReachable without a lookup.
func (r *Router) HasUsableRecord(handheld mesh.NodeID) bool {
	return r.directory.isUsable(r.directory.getLocation(handheld))
}

// GetRecordedAnchor returns the anchor in a drone's record of handheld, or 0.
func (r *Router) GetRecordedAnchor(handheld mesh.NodeID) mesh.NodeID {
	return r.directory.getLocation(handheld).getAnchor()
}

// CountFloodLinks returns the number of a drone's links that carry news and ordinary link lists.
func (r *Router) CountFloodLinks() (count int) {
	for _, n := range r.drones {
		if n.isFloodLink {
			count++
		}
	}
	return count
}

// The parts of the time within which a handheld is reachable again after any loss.
const MaxRefreshPeriod, MaxRecordDelay, MaxLookupInterval = maxRefreshPeriod, maxRecordDelay, maxLookupInterval

// AddEpochs changes a handheld's epoch, as a restart does by a random amount.
func (r *Router) AddEpochs(count int) { r.role.(*handheldRole).epochs.value += uint16(count) }
