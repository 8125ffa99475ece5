package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

const (
	// preferredCount is the number of drones that a handheld names in its beacon.
	preferredCount = 5
	// islandCost is added for a drone that reaches less than half as many drones as another.
	islandCost = 10
)

// preferences holds the IDs of a handheld's best drones, its anchor first, and then zeros. They deliver to it
// in each other's stead.
type preferences [preferredCount]uint16

func readPreferences(reader *wire.Reader) (preferred preferences) {
	for index := range reader.Count(preferredCount) {
		preferred[index] = uint16(reader.Count(int(mesh.MaxDroneID)))
	}
	return preferred
}

// handheldRole selects the drones through which a handheld is reached and sends.
type handheldRole struct {
	neighbors *neighborTable
	ranking   []rankedDrone // as of the latest beacon
	epochs    epochCounter
}

type rankedDrone struct {
	id   mesh.NodeID
	cost float64
}

func (h *handheldRole) getLargestComponent() (droneCount int) {
	for _, n := range h.neighbors.drones {
		droneCount = max(droneCount, n.reachableCount)
	}
	return droneCount
}

// findAdvertisedCost returns the cost that the drone n advertises for its link to the drone id.
func findAdvertisedCost(n *neighbor, id mesh.NodeID) (cost float64, isFound bool) {
	for reader := wire.NewReader(n.meshLinks); reader.More(); {
		linked, distance := reader.Node(), reader.Size()
		if linked == id {
			return float64(distance) / hopDistance, true
		}
	}
	return 0, false
}

// getIslandCost returns the cost of leaving the drone n toward an unknown part of the mesh.
func getIslandCost(n *neighbor, largestComponent int) float64 {
	if 2*n.reachableCount < largestComponent {
		return islandCost
	}
	return 0
}

func (h *handheldRole) appendBeacon(buffer wire.Buffer, _ link.Interface, now time.Duration) wire.Buffer {
	var anchor mesh.NodeID
	if len(h.ranking) > 0 {
		anchor = h.ranking[0].id
	}
	h.ranking = h.ranking[:0]
	largestComponent := h.getLargestComponent()
	for _, n := range h.neighbors.drones {
		cost := h.neighbors.getLinkCost(n, now) + getIslandCost(n, largestComponent)
		if n.id == anchor {
			cost-- // another drone must be better by a hop, because a new anchor is news to many drones
		}
		h.ranking = append(h.ranking, rankedDrone{n.id, cost})
	}
	// The handhelds of a crowd break ties differently, or a few drones would serve them all.
	h.neighbors.environment.Random.Shuffle(len(h.ranking), func(i, j int) { h.ranking[i], h.ranking[j] = h.ranking[j], h.ranking[i] })
	slices.SortStableFunc(h.ranking, func(a, b rankedDrone) int { return cmp.Compare(toDistance(a.cost), toDistance(b.cost)) })
	h.ranking = h.ranking[:min(len(h.ranking), preferredCount)]
	buffer = appendEstimate(buffer, h.neighbors.accessPredictor.GetOutageEstimate()).Size(len(h.ranking))
	for _, preferred := range h.ranking {
		buffer = buffer.Node(preferred.id)
	}
	if len(h.ranking) > 0 {
		h.epochs.advance(h.neighbors.getNeighbor(h.ranking[0].id))
	}
	return appendEpoch(buffer, h.epochs.value)
}

func (h *handheldRole) readBeacon(reader *wire.Reader, n *neighbor, _ time.Duration) {
	h.neighbors.readDroneHeader(reader, n)
	partition, isUnheard := reader.Node(), false
	for range reader.Count(maxUnheardCount) {
		isUnheard = reader.Node() == h.neighbors.environment.Self.ID || isUnheard
	}
	if reader.Err() != nil {
		return
	}
	n.partition, n.meshLinks = partition, append(n.meshLinks[:0], reader.Rest()...)
	if isUnheard && n.link.GetBacklog(mesh.ClassControl) == 0 {
		h.neighbors.layer.Send(n.link, mesh.ClassControl, []byte{kindProbe}, nil)
	}
}

// findRelayIn is role.findRelay among the drones of partition, or among all if that is 0.
func (h *handheldRole) findRelayIn(partition mesh.NodeID, q *query, maxCost float64, now time.Duration) (best hop) {
	largestComponent := h.getLargestComponent()
	for _, n := range h.neighbors.drones {
		cost, isAdvertised := findAdvertisedCost(n, q.destination)
		if !isAdvertised {
			cost = getIslandCost(n, largestComponent) + 1 + lastHopCost
		}
		if n.id == q.destination || cost+1 >= maxCost || !n.isInPartition(partition) {
			continue
		}
		cost += h.neighbors.getSendingCost(n, q, now)
		if cost < maxCost {
			best, maxCost = hop{next: n, remaining: maxDistance}, cost
		}
	}
	return best
}
