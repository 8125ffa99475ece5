package harness

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// IsReachable reports whether there is a path from n to id. The methods of this file give a Node a router's view of the swarm.
func (n *Node) IsReachable(id mesh.NodeID) bool { return n.network.countHops(id) >= 0 }

// GetPathCost returns the hops to drone, or 0 if there is no path.
func (n *Node) GetPathCost(drone mesh.NodeID) float64 {
	return float64(max(n.network.countHops(drone), 0))
}

// ListReachableDrones returns the other drones to which there is a path, the nearest first.
func (n *Node) ListReachableDrones() (drones []mesh.NodeID) {
	for _, other := range n.world.nodes {
		if other.getID().IsDrone() && n.GetPathCost(other.getID()) > 0 {
			drones = append(drones, other.getID())
		}
	}
	slices.SortStableFunc(drones, func(a, b mesh.NodeID) int { return cmp.Compare(n.GetPathCost(a), n.GetPathCost(b)) })
	return drones
}

// FloodDrones sends payload to each of ListReachableDrones.
func (n *Node) FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	for _, drone := range n.ListReachableDrones() {
		n.network.Send(drone, protocol, class, payload)
	}
	return true
}

// GetFix implements geo.Navigator. A node at the zero Position has no fix.
func (n *Node) GetFix() geo.Fix {
	return geo.Fix{Valid: n.Position != geo.Point{}, Position: n.Position}
}

// AppendPlan implements geo.Navigator for a node without a plan.
func (n *Node) AppendPlan(waypoints []geo.Waypoint, _ time.Duration) []geo.Waypoint { return waypoints }
