package planner

import (
	"math"
	"sync"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/planner/area"
	"github.com/vuhara/swarmnet/internal/planner/capacity"
)

const (
	// The estimate has been up to safeHeadroom times the simulator's capacity, and rarely less than hopelessHeadroom times that.
	safeHeadroom, hopelessHeadroom = 1.5, 0.7
	// maxHoleShare is the part of the area that may lack coverage.
	maxHoleShare = 0.01
	// A later choice of channels or stations must carry minGain times the load of an earlier, more ordinary one.
	minGain = 1.05
	// The model lets no two radios of a drone disturb each other, so a choice that has two in one band counts with sharedBandFactor.
	sharedBandFactor = 0.5
	// fleetGrowth is the ratio of two successive fleets in the search for the smallest.
	fleetGrowth = 1.2
	// With minProposedCount drones, two are left to store each job when one fails.
	minProposedCount = 3
	// The search for the smallest fleet ends once doubling it and adding minFutileCount drones has gained nothing.
	minFutileCount = 10
)

// crowdShares holds the parts of the fleet that the planner tries to station at the crowds.
var crowdShares = []float64{0.1, 0.2, 0.35, 0.5, 0.7}

// deployment is a mission with its stations and channels.
type deployment struct {
	*mission
	channels channelSet
	network  *capacity.Network
	estimate capacity.Estimate
	// areaHoleShare is the part of the area that no drone covers, and holeShare that or the part of the rescuers, whichever is more.
	areaHoleShare, holeShare float64
	hasReliableMesh          bool
}

// evaluateStations returns nil if two of stations are too close to each other.
func (m *mission) evaluateStations(stations []geo.Point, channels channelSet) *deployment {
	if findClosestPair(stations) < minSeparationM {
		return nil
	}
	layout := capacity.Layout{Stations: stations, Users: m.users, CommandPost: m.commandPost, Profile: channels.model.GetProfile(), GroundLossDB: m.request.GroundLossDB}
	d := &deployment{mission: m, channels: channels, network: capacity.NewNetwork(layout)}
	d.estimate, d.hasReliableMesh = d.network.EstimateLoad(m.load), d.network.HasReliableMesh()
	var holeCount, uncoveredCount float64
	for _, sample := range m.area.Samples {
		if d.network.CountDronesInReach(sample) == 0 {
			holeCount++
		}
	}
	for index, server := range d.estimate.Servers {
		if server < 0 {
			uncoveredCount += m.users[index].Count
		}
	}
	d.areaHoleShare = holeCount / float64(len(m.area.Samples))
	d.holeShare = max(d.areaHoleShare, uncoveredCount/float64(m.request.Load.Rescuers))
	return d
}

func (d *deployment) hasCoverage() bool {
	return d.hasReliableMesh && d.holeShare <= maxHoleShare && d.network.CountDronesInReach(d.commandPost) > 0
}

// isSufficient reports whether the load fits even if the estimate is too high. d may be nil.
func (d *deployment) isSufficient() bool {
	return d != nil && d.hasCoverage() && d.estimate.Headroom >= safeHeadroom
}

// isBetter prefers a reliable mesh, then coverage, and then capacity.
func (d *deployment) isBetter(earlier *deployment) bool {
	getScore := func(d *deployment) float64 {
		if d.channels.hasSharedBand() {
			return d.estimate.Headroom * sharedBandFactor
		}
		return d.estimate.Headroom
	}
	switch {
	case d.hasReliableMesh != earlier.hasReliableMesh:
		return d.hasReliableMesh
	case d.hasCoverage() != earlier.hasCoverage():
		return d.hasCoverage()
	case math.Abs(d.holeShare-earlier.holeShare) > maxHoleShare:
		return d.holeShare < earlier.holeShare
	}
	return getScore(d) > minGain*getScore(earlier)
}

// selectBest creates a deployment for each of options in parallel, and returns the best of those and best. Each may be nil.
func selectBest[T any](best *deployment, options []T, create func(T) *deployment) *deployment {
	candidates := make([]*deployment, len(options))
	var group sync.WaitGroup
	for index, option := range options {
		group.Go(func() { candidates[index] = create(option) })
	}
	group.Wait()
	for _, candidate := range candidates {
		if best == nil || candidate != nil && candidate.isBetter(best) {
			best = candidate
		}
	}
	return best
}

// deployDrones tries count stations singly and in pairs. For each it chooses the channels, and then how many stations move to the crowds.
// The result is nil if the stations would be too close to each other.
func (m *mission) deployDrones(count int) *deployment {
	type placer func(*area.Area, []groundSample, int) []geo.Point
	return selectBest(nil, []placer{placeStations, placePairs}, func(place placer) *deployment {
		stations := place(m.area, listGroundSamples(m.area, nil, 0), count)
		best := selectBest(nil, m.channelSets, func(channels channelSet) *deployment { return m.evaluateStations(stations, channels) })
		if best == nil || len(m.crowds) == 0 {
			return best
		}
		return selectBest(best, crowdShares, func(share float64) *deployment {
			return m.evaluateStations(place(m.area, listGroundSamples(m.area, m.crowds, share), count), best.channels)
		})
	})
}

// isWorthItsDrones reports whether d improves on a smaller fleet: in coverage, or else in capacity by the root of their ratio.
func (d *deployment) isWorthItsDrones(smaller *deployment) bool {
	if !smaller.hasCoverage() {
		return d.hasCoverage() || smaller.holeShare > maxHoleShare && d.holeShare < smaller.holeShare
	}
	return d.hasCoverage() && d.estimate.Headroom > smaller.estimate.Headroom*math.Sqrt(float64(len(d.network.Stations))/float64(len(smaller.network.Stations)))
}

// findSmallestFleet returns a sufficient deployment with one drone more than an insufficient one, or else the best that it has tried, or nil.
func (m *mission) findSmallestFleet() (best *deployment) {
	best = m.deployDrones(minProposedCount)
	low := minProposedCount
	for count := low; best != nil && !best.isSufficient() && count < maxDroneCount && (!best.hasCoverage() || count <= 2*len(best.network.Stations)+minFutileCount); {
		low, count = count, min(int(math.Ceil(fleetGrowth*float64(count))), maxDroneCount)
		d := m.deployDrones(count)
		if d == nil {
			break
		}
		if d.isSufficient() || d.isWorthItsDrones(best) {
			best = d
		}
	}
	for best.isSufficient() && len(best.network.Stations) > low+1 {
		count := (low + len(best.network.Stations)) / 2
		if d := m.deployDrones(count); d.isSufficient() {
			best = d
		} else {
			low = count
		}
	}
	return best
}
