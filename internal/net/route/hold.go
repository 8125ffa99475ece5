package route

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Most breaks of a selected link are blockages of up to 3 s. A drone therefore holds the routes of a broken link: it goes on
// advertising them, and sends the datagrams on a detour through its other neighbors. The rest of the swarm does not notice.

// holdTime is the silence of a neighbor at which its routes end. It bounds the time to notice a dead drone or a partition.
const holdTime = 4 * time.Second

// listAdvertisers yields the neighbors whose routes count: the selected ones, and those whose broken link is held.
func (t *routeTable) listAdvertisers(yield func(*neighbor) bool) {
	for _, n := range t.neighbors.drones {
		if !yield(n) {
			return
		}
	}
	for _, n := range t.held {
		if !yield(n) {
			return
		}
	}
}

// getHeld returns the held neighbor id, or nil.
func (t *routeTable) getHeld(id mesh.NodeID) *neighbor {
	if index := slices.IndexFunc(t.held, func(n *neighbor) bool { return n.id == id }); index >= 0 {
		return t.held[index]
	}
	return nil
}

// takeHeld ends the hold of the neighbor id and returns it, or nil.
func (t *routeTable) takeHeld(id mesh.NodeID) *neighbor {
	held := t.getHeld(id)
	t.held = deleteNeighbor(t.held, held)
	return held
}

// expireHolds reports whether a hold has ended.
func (t *routeTable) expireHolds(now time.Duration) bool {
	count := len(t.held)
	t.held = slices.DeleteFunc(t.held, func(n *neighbor) bool { return now >= n.holdEndTime })
	t.neighbors.environment.Counters["route_holds_expired"] += uint64(count - len(t.held))
	return len(t.held) < count
}
