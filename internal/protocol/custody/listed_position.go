package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// On a contended mesh a ping takes seconds across the swarm, so a survey would be late and would miss the farthest drones.
// The routes of a shared channel carry positions, which replace it.

// PositionTopology is a Topology whose routes may carry positions.
type PositionTopology interface {
	// GetListedPosition returns the position of drone as of its latest change of links.
	GetListedPosition(drone mesh.NodeID) (geo.Point, bool)
}

// listedDrones caches what the choice of a distant holder reads for every waiting item.
type listedDrones struct {
	// far holds the reachable drones that are far enough, the cheapest path first, and near the others, the farthest first.
	far, near  []mesh.NodeID
	isComplete bool // every reachable drone has a known distance
	expiresAt  time.Duration
	chosen     mesh.NodeID // is preferred, so that all items share one distant holder
}

// getDistance returns the distance of the drone id by its latest pong, or else by its route.
func (t *copyTable) getDistance(id mesh.NodeID) (metres float64, isKnown bool) {
	if t.survey.distances.Has(id) {
		return t.survey.distances.Get(id).metres, true
	}
	if topology, hasPositions := t.config.Topology.(PositionTopology); hasPositions {
		if position, isListed := topology.GetListedPosition(id); isListed && t.getFix().Valid {
			return t.getFix().Position.Distance(position), true
		}
	}
	return 0, false
}

// selectListedDrone returns the eligible drone with the cheapest path that is far enough, or else the farthest.
// isDecided is false if only a survey could find one that is far enough.
func (t *copyTable) selectListedDrone(isEligible func(mesh.NodeID) bool) (chosen mesh.NodeID, isFarEnough, isDecided bool) {
	topology, hasPositions := t.config.Topology.(PositionTopology)
	if !hasPositions {
		return 0, false, false
	}
	if _, isListed := topology.GetListedPosition(t.config.Environment.Self.ID); !isListed {
		return 0, false, false
	}
	l := &t.survey.listed
	if metres, _ := t.getDistance(l.chosen); metres >= distantMetres && isEligible(l.chosen) && t.config.Topology.IsReachable(l.chosen) {
		return l.chosen, true, true
	}
	if now := t.getNow(); now >= l.expiresAt || len(l.far)+len(l.near) == 0 {
		t.rankListedDrones()
		l.expiresAt = now + scanInterval
	}
	if index := slices.IndexFunc(l.far, isEligible); index >= 0 {
		l.chosen = l.far[index]
		return l.chosen, true, true
	}
	if index := slices.IndexFunc(l.near, isEligible); index >= 0 {
		chosen = l.near[index]
	}
	return chosen, false, l.isComplete
}

// rankListedDrones runs once for all waiting items, so that a review costs items + drones.
func (t *copyTable) rankListedDrones() {
	l, distances := &t.survey.listed, map[mesh.NodeID]float64{}
	l.far, l.near, l.isComplete = l.far[:0], l.near[:0], true
	for _, id := range t.config.Topology.ListReachableDrones() {
		switch metres, isKnown := t.getDistance(id); {
		case !isKnown:
			l.isComplete = false
		case metres >= distantMetres:
			l.far = append(l.far, id)
		default:
			l.near, distances[id] = append(l.near, id), metres
		}
	}
	slices.SortStableFunc(l.near, func(a, b mesh.NodeID) int { return cmp.Compare(distances[b], distances[a]) })
}
