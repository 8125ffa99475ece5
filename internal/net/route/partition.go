package route

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A handheld relays nothing between drones, so it may hear several partitions, and it does not know in which one a destination is. Each
// drone names its partition by the lowest drone that it reaches, and such a datagram goes into every one.

// maxPartitionCount bounds the copies of one datagram.
const maxPartitionCount = 4

func (t *routeTable) getPartition() mesh.NodeID {
	id := mesh.DroneID(0)
	for !t.isReachable(id) { // true at least for this drone
		id++
	}
	return id
}

// isInPartition reports true if either partition is unknown.
func (n *neighbor) isInPartition(partition mesh.NodeID) bool {
	return partition == 0 || n.partition == 0 || n.partition == partition
}

// findPartition returns the partition of the drone id, if that is a neighbor or one of theirs, and otherwise 0.
func (h *handheldRole) findPartition(id mesh.NodeID) mesh.NodeID {
	if !id.IsDrone() {
		return 0
	}
	if direct := h.neighbors.getNeighbor(id); direct != nil {
		return direct.partition
	}
	for _, n := range h.neighbors.drones {
		if _, isAdvertised := findAdvertisedCost(n, id); isAdvertised {
			return n.partition
		}
	}
	return 0
}

func (h *handheldRole) hearsSeveralPartitions() bool {
	var first mesh.NodeID
	for _, n := range h.neighbors.drones {
		if !n.isInPartition(first) {
			return true
		}
		first = max(first, n.partition)
	}
	return false
}

func (h *handheldRole) findRelay(q *query, maxCost float64, now time.Duration) hop {
	var partition mesh.NodeID
	if h.hearsSeveralPartitions() {
		partition = h.findPartition(q.destination)
	}
	return h.findRelayIn(partition, q, maxCost, now)
}

func (h *handheldRole) listFurtherRelays(q *query, first *neighbor, now time.Duration) (relays []hop) {
	if !h.hearsSeveralPartitions() || h.findPartition(q.destination) != 0 {
		return nil
	}
	served := []mesh.NodeID{first.partition}
	// A random start gives every partition a share if there are more than maxPartitionCount.
	drones, start := h.neighbors.drones, h.neighbors.environment.Random.IntN(len(h.neighbors.drones))
	for index := range drones {
		if partition := drones[(start+index)%len(drones)].partition; partition != 0 && !slices.Contains(served, partition) && len(served) < maxPartitionCount {
			served, relays = append(served, partition), append(relays, h.findRelayIn(partition, q, math.Inf(1), now))
		}
	}
	return relays
}

func (*droneRole) listFurtherRelays(*query, *neighbor, time.Duration) []hop { return nil }

// GetPartition returns the partition of a handheld's neighboring drone, or 0 if that is unknown.
func (r *Router) GetPartition(drone mesh.NodeID) mesh.NodeID {
	if n := r.getNeighbor(drone); n != nil {
		return n.partition
	}
	if r.relayClient.isLinkedTo(drone) {
		return r.relayClient.partition
	}
	return 0
}
