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

// GetAdvertisedSurvival returns the highest survival probability that a neighbor advertises for its link
// to destination, or 0 if none has such a link.
func (r *Router) GetAdvertisedSurvival(destination mesh.NodeID) (survival float64) {
	for _, n := range r.drones {
		advertised, found := n.findHandheldEdge(destination)
		if destination.IsDrone() {
			advertised, found = findDroneEdge(n, destination)
		}
		if found {
			survival = max(survival, advertised.getSurvival())
		}
	}
	return survival
}

// GetNextHop returns the neighbor to which a message for destination would go, or zero.
func (r *Router) GetNextHop(destination mesh.NodeID) mesh.NodeID {
	if selected := r.computeNextHop(&query{destination, mesh.ClassMessage, progress{remaining: maxDistance}}, r.environment.Clock.Now()); selected.next != nil {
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

// scriptedRole replaces the routes and records in a drone's beacons.
type scriptedRole struct {
	*droneRole
	getAdvert func() Advert
}

func (s scriptedRole) appendBeacon(buffer wire.Buffer, radioInterface link.Interface, now time.Duration) wire.Buffer {
	if radioInterface != link.InterfaceMesh {
		return s.droneRole.appendBeacon(buffer, radioInterface, now)
	}
	advert, estimate := s.getAdvert(), s.neighbors.meshPredictor.TakeEstimate()
	buffer = appendEstimate(appendEstimate(buffer, estimate).Bytes(s.status).Size(s.routes.reachableCount), estimate).Size(s.directory.count)
	s.routes.sequence++
	buffer = buffer.Node(0).Byte(s.routes.sequence)
	for _, id := range slices.Sorted(maps.Keys(advert.Distances)) {
		buffer = buffer.Node(id).Size(advert.Distances[id] * hopDistance).Byte(advert.Sequence)
	}
	writer := recordWriter{buffer: buffer.Node(0).Node(0).Size(0).Node(0)}
	for _, id := range slices.Sorted(maps.Keys(advert.Anchors)) {
		writer.writeRecord(id, location{time: toLocationTime(now), anchor: uint16(advert.Anchors[id])}, now)
	}
	return writer.buffer
}

// ScriptAdverts makes a drone advertise what getAdvert returns, until it calls the returned function.
func (r *Router) ScriptAdverts(getAdvert func() Advert) (restore func()) {
	r.role = scriptedRole{r.drone, getAdvert}
	return func() { r.role = r.drone }
}
