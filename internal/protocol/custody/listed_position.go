package custody

import (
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
	reachable []mesh.NodeID
	expiresAt time.Duration
	chosen    mesh.NodeID // is preferred, so that all items share one distant holder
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
	if now := t.getNow(); now >= l.expiresAt || l.reachable == nil {
		l.reachable, l.expiresAt = t.config.Topology.ListReachableDrones(), now+scanInterval
	}
	farthestMetres, isDecided := -1.0, true
	for _, id := range l.reachable {
		switch metres, isKnown := t.getDistance(id); {
		case !isKnown:
			isDecided = false
		case metres <= farthestMetres || !isEligible(id):
		case metres >= distantMetres:
			l.chosen = id
			return id, true, true
		default:
			chosen, farthestMetres = id, metres
		}
	}
	return chosen, false, isDecided
}
