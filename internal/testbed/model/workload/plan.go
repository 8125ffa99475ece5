// Package workload generates a scenario's open-loop load and records what a handheld's client sees.
// Plan and Schedule are pure and seeded; Driver applies a Schedule to one handheld.
package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	// TeamSize is the number of consecutive handhelds of a group that form a team.
	TeamSize           = 10
	nearbyRadiusM      = 1000
	commandPostRadiusM = 200
	// positionInterval is how often the members of the classes nearby and command_post are recomputed.
	positionInterval = 10 * time.Second
)

// PositionFunc returns a handheld's position at a time since the start of load.
type PositionFunc func(handheld mesh.NodeID, at time.Duration) geo.Point

// Plan holds what the schedules of all handhelds share. It is not safe for concurrent use.
type Plan struct {
	// End is the time from which nothing is scheduled. NewPlan sets it to the scenario's duration.
	End time.Duration

	scenario                       *scenario.Scenario
	getPosition                    PositionFunc
	prepareOptions                 executor.PrepareOptions
	jobWeightSum, messageWeightSum float64
	// ranking lists all handhelds by descending popularity. Each recipient class but team keeps this order.
	ranking        []mesh.NodeID
	cumulativeZipf []float64 // element i is the total weight of the ranks 0 to i
	maydays        *maydayPlan

	positionsAt time.Duration
	positions   []geo.Point // by rank
	commandPost []mesh.NodeID
	nearby      map[mesh.NodeID][]mesh.NodeID
}

// NewPlan returns the load of the scenario.
func NewPlan(s *scenario.Scenario, getPosition PositionFunc) *Plan {
	plan := &Plan{End: s.DurationS.Duration(), scenario: s, getPosition: getPosition, prepareOptions: getPrepareOptions(s)}
	plan.maydays = newMaydayPlan(s, rand.New(rand.NewPCG(s.Seed, maydayStream)).Perm(s.GetHandheldCount()))
	for _, group := range s.Handhelds {
		plan.jobWeightSum += group.JobWeight * float64(group.Count)
		plan.messageWeightSum += group.MessageWeight * float64(group.Count)
	}
	weightSum := 0.0
	for rank, index := range rand.New(rand.NewPCG(s.Seed, rankingStream)).Perm(s.GetHandheldCount()) {
		weightSum += math.Pow(float64(rank+1), -s.Messages.ZipfExponent)
		plan.ranking = append(plan.ranking, mesh.HandheldID(index))
		plan.cumulativeZipf = append(plan.cumulativeZipf, weightSum)
	}
	return plan
}

// Fork returns a copy of p for another goroutine. Nothing may have used p yet.
func (p *Plan) Fork() *Plan {
	forked := *p
	forked.maydays = newMaydayPlan(p.scenario, p.maydays.turns)
	return &forked
}

// chooseRecipient draws a class and then a member of it. A class with no member other than the
// sender is replaced by anywhere. A mission's only handheld sends to itself.
func (p *Plan) chooseRecipient(sender mesh.NodeID, team []mesh.NodeID, at time.Duration, random *rand.Rand) mesh.NodeID {
	shares := p.scenario.Messages.Recipients
	var candidates []mesh.NodeID
	switch draw := random.Float64(); {
	case draw < shares.Team:
		candidates = team
	case draw < shares.Team+shares.Nearby:
		candidates = p.getNearby(sender, at)
	case draw < shares.Team+shares.Nearby+shares.CommandPost:
		p.updatePositions(at)
		candidates = p.commandPost
	}
	if len(candidates) == 0 || len(candidates) == 1 && candidates[0] == sender {
		candidates = p.ranking
	}
	weights := p.cumulativeZipf[:len(candidates)]
	rank := sort.SearchFloat64s(weights, random.Float64()*weights[len(weights)-1])
	if candidates[rank] == sender {
		rank = (rank + 1) % len(candidates)
	}
	return candidates[rank]
}

// getTeam returns the block of 10 consecutive handhelds of its group that contains handheld.
func (p *Plan) getTeam(handheld mesh.NodeID) []mesh.NodeID {
	members := p.scenario.GetHandheldMembers(p.scenario.GetHandheldGroup(handheld).Name)
	first := int(handheld-members[0]) / TeamSize * TeamSize
	return slices.Clone(members[first:min(first+TeamSize, len(members))])
}

func (p *Plan) updatePositions(at time.Duration) {
	at = at.Truncate(positionInterval) + positionInterval/2
	if at == p.positionsAt {
		return
	}
	p.positionsAt, p.positions, p.commandPost, p.nearby = at, p.positions[:0], p.commandPost[:0], map[mesh.NodeID][]mesh.NodeID{}
	for _, handheld := range p.ranking {
		position := p.getPosition(handheld, at)
		p.positions = append(p.positions, position)
		if position.Distance(p.scenario.CommandPost.At.Point()) <= commandPostRadiusM {
			p.commandPost = append(p.commandPost, handheld)
		}
	}
}

// getNearby returns the other handhelds within 1 km of sender, or else the nearest one.
func (p *Plan) getNearby(sender mesh.NodeID, at time.Duration) []mesh.NodeID {
	p.updatePositions(at)
	nearby, isCached := p.nearby[sender]
	if isCached {
		return nearby
	}
	origin := p.getPosition(sender, p.positionsAt)
	nearest, nearestDistance := sender, math.Inf(1)
	for rank, handheld := range p.ranking {
		distance := p.positions[rank].Distance(origin)
		if handheld != sender && distance <= nearbyRadiusM {
			nearby = append(nearby, handheld)
		} else if handheld != sender && distance < nearestDistance {
			nearest, nearestDistance = handheld, distance
		}
	}
	if len(nearby) == 0 {
		nearby = []mesh.NodeID{nearest}
	}
	p.nearby[sender] = nearby
	return nearby
}
