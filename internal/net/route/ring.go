package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// replicaCount is the number of rendezvous drones of a handheld.
	replicaCount = 2
	// defaultVicinityCount is the number of nearest drones whose handhelds a drone follows by news. It bounds the news that a
	// drone carries, whatever the size of the swarm. See journal/directory-lookup.md.
	defaultVicinityCount = 160
	// On a shared channel, the vicinity shrinks in proportion as the swarm exceeds that count, to minSharedVicinityCount. It would hold
	// few of the far recipients, and its news would take the airtime of their messages. See journal/large-wifi-swarm.md.
	minSharedVicinityCount = 40
	// rankingInterval is the longest time for which the ranks of the drones are kept while the same drones are reachable.
	rankingInterval = 5 * time.Second
)

// replicas holds the rendezvous drones of a handheld. They are equal only on a drone that reaches no other.
type replicas [replicaCount]uint16

// ring assigns handhelds to the reachable drones by consistent hashing, so drones that reach the same drones agree, and
// a drone that leaves is replaced by one that already has its records.
type ring struct {
	drones     []mesh.NodeID // the reachable ones, by getRingPosition
	changeTime time.Duration // of drones
	// ranks holds each drone's index in the order of distances, by drone ID, as of the last time that it was reachable.
	ranks       []uint16
	rankingTime time.Duration
	// vicinityCount is configuredCount, unless that is 0.
	vicinityCount, configuredCount int
}

// getRingPosition is Fibonacci hashing, which spaces consecutive IDs evenly.
func getRingPosition(id mesh.NodeID) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return uint64(id) * goldenRatio
}

func compareRingPositions(a, b mesh.NodeID) int {
	return cmp.Compare(getRingPosition(a), getRingPosition(b))
}

// getDrone returns the drone that is offset entries after the position of id.
func (r *ring) getDrone(id mesh.NodeID, offset int) mesh.NodeID {
	index, _ := slices.BinarySearchFunc(r.drones, id, compareRingPositions)
	return r.drones[(index+offset+len(r.drones))%len(r.drones)]
}

func (r *ring) getReplicas(handheld mesh.NodeID) (found replicas) {
	for index := range found {
		found[index] = uint16(r.getDrone(handheld, index))
	}
	return found
}

// isInVicinity is also true for a drone that has never been reachable.
func (r *ring) isInVicinity(drone mesh.NodeID) bool {
	return int(drone) >= len(r.ranks) || int(r.ranks[drone]) < r.vicinityCount
}

// updateRing follows the routes.
func (d *directory) updateRing(now time.Duration) {
	r, routes := &d.ring, d.routes
	isChanged := len(r.drones) != routes.reachableCount || slices.ContainsFunc(r.drones, func(id mesh.NodeID) bool { return !routes.isReachable(id) })
	if !isChanged && now-r.rankingTime < rankingInterval {
		return
	}
	drones := append([]mesh.NodeID{routes.self}, routes.listReachableDrones()...)
	r.ranks, r.rankingTime = growSlice(r.ranks, int(slices.Max(drones))+1), now
	for rank, id := range drones {
		r.ranks[id] = uint16(rank)
	}
	if r.vicinityCount = cmp.Or(r.configuredCount, defaultVicinityCount); r.configuredCount == 0 && d.neighbors.isShared {
		r.vicinityCount = min(max(defaultVicinityCount*defaultVicinityCount/len(drones), minSharedVicinityCount), defaultVicinityCount)
	}
	if isChanged {
		slices.SortFunc(drones, compareRingPositions)
		r.drones, r.changeTime = drones, now
	}
}
