package route

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// GetPathCost returns the cost of a drone's route to the drone id in perfect hops, or 0 if it has none.
func (r *Router) GetPathCost(id mesh.NodeID) float64 {
	if r.drone == nil {
		return 0
	}
	return float64(r.drone.routes.getDistance(id)) / hopDistance
}

// GetAnchorPathCost is GetPathCost for the drone at which handheld was last heard. It starts no lookup.
func (r *Router) GetAnchorPathCost(handheld mesh.NodeID) (cost float64, isKnown bool) {
	if r.drone == nil {
		return 0, false
	}
	known := r.directory.getLocation(handheld)
	return r.GetPathCost(known.getAnchor()), r.directory.isUsable(known)
}

// GetNextDrone returns the first hop of a drone's route to the drone id, or 0 if it has none. The routes to id form a tree.
func (r *Router) GetNextDrone(id mesh.NodeID) mesh.NodeID {
	if r.drone == nil || int(id) >= len(r.drone.routes.routes) || r.drone.routes.routes[id].via == nil {
		return 0
	}
	return r.drone.routes.routes[id].via.id
}

// IsFloodLink reports whether a drone's link to the drone id belongs to a sparse set that connects all drones.
func (r *Router) IsFloodLink(id mesh.NodeID) bool {
	n := r.getNeighbor(id)
	return n != nil && (n.isFloodLink || !r.isShared)
}

// GetFloodBytesPerSecond returns the rate at which all drones may send on a shared mesh channel at once, beside its present load.
// It returns 0 if the channel is not shared.
func (r *Router) GetFloodBytesPerSecond() float64 { return r.getFloodBytesPerSecond() }

func (f *forwarder) getFloodBytesPerSecond() float64 {
	if !f.neighbors.isShared {
		return 0
	}
	const floodLinkCount = 1.3 // that a datagram takes from each drone
	rate := floodLinkCount * f.neighbors.layer.GetControlBytesPerSecond(link.InterfaceMesh)
	// The control budget assumes fullDroneCount senders. Fewer divide the same airtime, up to the rate that the cells can pass on.
	const fullDroneCount, maxCellBytesPerSecond = 100, 20_000
	return max(rate, min(rate*fullDroneCount/float64(f.directory.routes.reachableCount), maxCellBytesPerSecond))
}

// GetListedPosition returns the position in the link list of drone. Only a shared channel has such lists.
func (r *Router) GetListedPosition(drone mesh.NodeID) (geo.Point, bool) {
	if r.drone == nil || int(drone) >= len(r.drone.updater.lists) {
		return geo.Point{}, false
	}
	position := r.drone.updater.lists[drone].position
	return position, position != geo.Point{}
}

// ListReachableDrones returns the other drones to which a drone has a route, in ascending order of GetPathCost.
func (r *Router) ListReachableDrones() []mesh.NodeID {
	if r.drone == nil {
		return nil
	}
	return r.drone.routes.listReachableDrones()
}

func (t *routeTable) getDistance(id mesh.NodeID) int {
	if int(id) >= len(t.routes) {
		return 0
	}
	return int(t.routes[id].distance)
}

func (t *routeTable) listReachableDrones() (drones []mesh.NodeID) {
	for id := range t.routes {
		if t.routes[id].via != nil {
			drones = append(drones, mesh.NodeID(id))
		}
	}
	slices.SortFunc(drones, func(a, b mesh.NodeID) int {
		return cmp.Or(cmp.Compare(t.routes[a].distance, t.routes[b].distance), cmp.Compare(a, b))
	})
	return drones
}
