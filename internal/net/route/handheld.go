package route

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

const (
	// preferredCount is the number of drones that a handheld names in its beacon, its home first. Only they
	// relay its datagrams, advertise their link to it and pass floods on to it.
	preferredCount = 5
	// homeBonus is by how much another drone must be better to become the home, which is a change in every directory.
	homeBonus = hopCost
	// guessCost is added for a destination that the relay does not advertise.
	guessCost = 1.5 * hopCost
	// islandCost is added for a drone that reaches far fewer drones than another.
	islandCost = 10 * hopCost
)

// handheldRole selects the drones through which a handheld is reached and sends.
type handheldRole struct {
	neighbors *neighborTable
	random    *rand.Rand
	ranking   []rankedDrone // as of the latest beacon
}

type rankedDrone struct {
	*neighbor
	cost float64
}

func (*handheldRole) isReady(time.Duration) bool { return true }

func (h *handheldRole) getLargestComponent() (droneCount int) {
	for _, n := range h.neighbors.drones {
		droneCount = max(droneCount, n.drone.reachableCount)
	}
	return droneCount
}

// getOnwardCost returns the cost of leaving the drone n toward an unknown place in the mesh.
func getOnwardCost(n *neighbor, largestComponent int) float64 {
	if 2*n.drone.reachableCount < largestComponent {
		return n.drone.meshQuality.getCost() + islandCost
	}
	return n.drone.meshQuality.getCost()
}

func (h *handheldRole) appendBeacon(buffer wire.Buffer, _ link.Interface, now time.Duration) wire.Buffer {
	var home mesh.NodeID
	if len(h.ranking) > 0 {
		home = h.ranking[0].id
	}
	h.ranking = h.ranking[:0]
	largestComponent := h.getLargestComponent()
	for _, n := range h.neighbors.drones {
		cost := h.neighbors.getQuality(n, now).getCost() + getOnwardCost(n, largestComponent)
		n.isPreferred = false
		if n.id == home {
			cost -= homeBonus
		}
		h.ranking = append(h.ranking, rankedDrone{n, cost})
	}
	// The handhelds of a crowd break ties differently, or a few drones would serve them all.
	h.random.Shuffle(len(h.ranking), func(i, j int) { h.ranking[i], h.ranking[j] = h.ranking[j], h.ranking[i] })
	slices.SortStableFunc(h.ranking, func(a, b rankedDrone) int { return cmp.Compare(a.cost, b.cost) })
	h.ranking = h.ranking[:min(len(h.ranking), preferredCount)]
	buffer = appendEstimate(buffer, h.neighbors.accessPredictor.GetOutageEstimate()).Size(len(h.ranking))
	for _, preferred := range h.ranking {
		buffer, preferred.isPreferred = buffer.Node(preferred.id), true
	}
	return buffer
}

// readPreferences returns the home that a handheld's beacon names, and whether self is a preferred drone.
// A handheld that names fewer than preferredCount has not ranked its newest links yet, and prefers them all.
func readPreferences(reader *wire.Reader, self mesh.NodeID) (home mesh.NodeID, isPreferred bool) {
	count := reader.Count(preferredCount)
	for range count {
		id := mesh.NodeID(reader.Count(int(mesh.MaxDroneID)))
		home, isPreferred = cmp.Or(home, id), isPreferred || id == self
	}
	return home, isPreferred || count < preferredCount
}

func (h *handheldRole) readBeacon(reader *wire.Reader, n *neighbor, _ time.Duration) {
	h.neighbors.readDroneHeader(reader, n)
	if best, edges := quality(reader.Byte()), reader.Rest(); reader.Err() == nil {
		n.drone.meshQuality, n.drone.encodedEdges = best, append(n.drone.encodedEdges[:0], edges...)
	}
}

// findDroneEdge returns the quality that the drone n advertises to handhelds for its link to the drone id.
func findDroneEdge(n *neighbor, id mesh.NodeID) (quality, bool) {
	var storage [maxDroneEdges]edge
	edges := readEdges(wire.NewReader(n.drone.encodedEdges), storage[:0], 0, mesh.MaxDroneID, maxDroneEdges)
	if index, found := findEdgeIndex(edges, id); found {
		return edges[index].quality, true
	}
	return 0, false
}

// findRelay tries the preferred drones, and the others only if none of those is good.
func (h *handheldRole) findRelay(q *query, maxCost float64, now time.Duration) (best hop) {
	const maxGoodCost = 6 * hopCost
	largestComponent := h.getLargestComponent()
	for _, isPreferred := range [...]bool{true, false} {
		for _, n := range h.neighbors.drones {
			if n.isPreferred != isPreferred || n.id == q.destination {
				continue
			}
			cost := getOnwardCost(n, largestComponent) + guessCost
			if q.destination.IsDrone() {
				if advertised, found := findDroneEdge(n, q.destination); found {
					cost = advertised.getCost()
				}
			}
			cost += h.neighbors.getLinkCost(n, q, now)
			if cost < maxCost {
				best, maxCost = hop{n, maxDistance}, cost
			}
		}
		if maxCost <= maxGoodCost {
			break
		}
	}
	return best
}
