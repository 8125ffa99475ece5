package route

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// GetPathCost returns the cost of a drone's route to the drone id in perfect hops, or 0 if it has none.
func (r *Router) GetPathCost(id mesh.NodeID) float64 {
	if r.drone == nil || int(id) >= len(r.drone.routes.routes) {
		return 0
	}
	return float64(r.drone.routes.routes[id].distance) / hopDistance
}

// ListReachableDrones returns the other drones to which a drone has a route, in ascending order of GetPathCost.
func (r *Router) ListReachableDrones() (drones []mesh.NodeID) {
	if r.drone == nil {
		return nil
	}
	routes := r.drone.routes.routes
	for id := range routes {
		if routes[id].via != nil {
			drones = append(drones, mesh.NodeID(id))
		}
	}
	slices.SortStableFunc(drones, func(a, b mesh.NodeID) int { return cmp.Compare(routes[a].distance, routes[b].distance) })
	return drones
}
