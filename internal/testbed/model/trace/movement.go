package trace

import (
	"math"
	"math/rand/v2"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/noise"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// The assumptions about movement that docs/scenarios.md lists.
const (
	patrolRadiusM      = 1000
	surveySpacingM     = 120
	minOrbitRadiusM    = 150
	maxOrbitRadiusM    = 400
	orbitWaypointCount = 24
	windAmplitudeM     = 8
	windComponentCount = 3
	minDeviationM      = 200
	maxDeviationM      = 600
	deviationSpeedMPS  = 8
	walkLegM           = 1000
	// maxPreRollS bounds the random time for which a node has already moved when the trace begins.
	maxPreRollS = 400
)

// sampler draws the random values of one node.
type sampler struct{ *rand.Rand }

func newSampler(seed, stream uint64, id mesh.NodeID) sampler {
	return sampler{rand.New(rand.NewPCG(noise.DeriveKey(seed, stream, uint64(id)), 0))}
}

func (s sampler) drawUniform(low, high float64) float64 { return low + s.Float64()*(high-low) }

func getDirection(angle float64) geo.Point { return geo.Point{X: math.Cos(angle), Y: math.Sin(angle)} }

func (s sampler) drawDirection() geo.Point { return getDirection(s.drawUniform(0, 2*math.Pi)) }

func (s sampler) drawInRegion(region scenario.Region) geo.Point {
	return geo.Point{X: s.drawUniform(region[0], region[2]), Y: s.drawUniform(region[1], region[3])}
}

// drawInDisc returns a uniform point of the intersection of region and a disc whose centre is in region.
func (s sampler) drawInDisc(centre geo.Point, radiusM float64, region scenario.Region) geo.Point {
	extent := geo.Point{X: radiusM, Y: radiusM}
	low, high := region.Clamp(centre.Sub(extent)), region.Clamp(centre.Add(extent))
	for {
		point := s.drawInRegion(scenario.Region{low.X, low.Y, high.X, high.Y})
		if point.Distance(centre) <= radiusM {
			return point
		}
	}
}

// followWaypoints moves in straight legs to successive waypoints, each leg at a random speed.
func (s sampler) followWaypoints(getNextWaypoint func() geo.Point, speedMPS [2]float64, lengthS float64) []keyframe {
	last := keyframe{-s.drawUniform(0, maxPreRollS), getNextWaypoint()}
	keyframes := []keyframe{last}
	for speedMPS[1] > 0 && last.OffsetS < lengthS {
		next := getNextWaypoint()
		speed := max(s.drawUniform(speedMPS[0], speedMPS[1]), 0.001)
		last = keyframe{last.OffsetS + max(1, next.Distance(last.Position)/speed), next}
		keyframes = append(keyframes, last)
	}
	return trimKeyframes(keyframes, lengthS)
}

// getCell divides region into count cells of equal area, in rows, and returns the cell at index.
func getCell(region scenario.Region, index, count int) scenario.Region {
	width, height := region[2]-region[0], region[3]-region[1]
	rowCount := min(count, max(1, int(math.Round(math.Sqrt(float64(count)*height/max(width, 1e-3))))))
	row := ((index+1)*rowCount - 1) / count
	first, end := row*count/rowCount, (row+1)*count/rowCount
	cellWidth := width / float64(end-first)
	x := region[0] + cellWidth*float64(index-first)
	return scenario.Region{x, region[1] + height*float64(first)/float64(count), x + cellWidth, region[1] + height*float64(end)/float64(count)}
}

func getCentre(region scenario.Region) geo.Point {
	return geo.Point{X: (region[0] + region[2]) / 2, Y: (region[1] + region[3]) / 2}
}

// planFlight returns the filed plan of the drone at index within group.
func (s sampler) planFlight(group *scenario.DroneGroup, index int, lengthS float64) []keyframe {
	cell := getCell(group.Region, index, group.Count)
	station := group.Region.Clamp(getCentre(cell))
	var getNextWaypoint func() geo.Point
	switch {
	case group.SpeedMPS[1] == 0 && group.Pattern != scenario.PatternWaypoint:
		getNextWaypoint = func() geo.Point { return station }
	case group.Pattern == scenario.PatternPatrol:
		getNextWaypoint = func() geo.Point { return s.drawInDisc(station, patrolRadiusM, group.Region) }
	case group.Pattern == scenario.PatternWaypoint:
		getNextWaypoint = func() geo.Point { return s.drawInRegion(group.Region) }
	case group.Pattern == scenario.PatternOrbit:
		radius := min(s.drawUniform(minOrbitRadiusM, maxOrbitRadiusM), (cell[2]-cell[0])/2, (cell[3]-cell[1])/2)
		angle, increment := s.drawUniform(0, 2*math.Pi), math.Copysign(2*math.Pi/orbitWaypointCount, s.Float64()-0.5)
		getNextWaypoint = func() geo.Point {
			angle += increment
			return station.Add(getDirection(angle).Scale(radius))
		}
	case group.Pattern == scenario.PatternSurvey:
		legCount := max(2, int(math.Ceil((cell[3]-cell[1])/surveySpacingM)))
		cycleLegs := 2 * (legCount - 1)
		corner := s.IntN(2 * cycleLegs)
		getNextWaypoint = func() geo.Point {
			corner++
			leg := corner / 2 % cycleLegs
			fraction := (float64(min(leg, cycleLegs-leg)) + 0.5) / float64(legCount)
			return geo.Point{X: cell[(corner+1)/2%2*2], Y: cell[1] + fraction*(cell[3]-cell[1])}
		}
	}
	return s.followWaypoints(getNextWaypoint, group.SpeedMPS, lengthS)
}

// drawWind returns a smooth displacement: a sum of oscillations with periods of 30 to 120 s.
func (s sampler) drawWind() func(offsetS float64) geo.Point {
	var directions [windComponentCount]geo.Point
	var frequencies, phases [windComponentCount]float64
	for i := range windComponentCount {
		directions[i], frequencies[i], phases[i] = s.drawDirection(), 2*math.Pi/s.drawUniform(30, 120), s.drawUniform(0, 2*math.Pi)
	}
	return func(offsetS float64) (displacement geo.Point) {
		for i := range windComponentCount {
			displacement = displacement.Add(directions[i].Scale(windAmplitudeM * math.Sin(frequencies[i]*offsetS+phases[i])))
		}
		return displacement
	}
}

// drawDeviations returns repeated excursions from the filed plan, as displacements.
func (s sampler) drawDeviations(lengthS float64) (keyframes []keyframe) {
	for offsetS := s.drawUniform(0, 30); len(keyframes) == 0 || offsetS < lengthS; offsetS += s.drawUniform(10, 60) {
		distance := s.drawUniform(minDeviationM, maxDeviationM)
		displacement, transitS, holdS := s.drawDirection().Scale(distance), distance/deviationSpeedMPS, s.drawUniform(20, 60)
		keyframes = append(keyframes, keyframe{OffsetS: offsetS}, keyframe{offsetS + transitS, displacement}, keyframe{offsetS + transitS + holdS, displacement})
		offsetS += 2*transitS + holdS
		keyframes = append(keyframes, keyframe{OffsetS: offsetS})
	}
	return keyframes
}

// generateFlights appends the drones of group.
func (t *Trace) generateFlights(group *scenario.DroneGroup, area scenario.Region) {
	lengthS := t.GetLength().Seconds()
	remainingDeviations := int(math.Round(group.DeviateFraction * float64(group.Count)))
	for index := range group.Count {
		s := newSampler(t.Seed, noise.StreamFlight, t.getNodeID(len(t.nodes)))
		plan, getWind, deviations := s.planFlight(group, index, lengthS), s.drawWind(), []keyframe{{}}
		if s.IntN(group.Count-index) < remainingDeviations {
			deviations = s.drawDeviations(lengthS)
			remainingDeviations--
		}
		t.nodes = append(t.nodes, &node{plan: plan, track: newTrack(droneSamplePeriodS, lengthS, func(offsetS float64) geo.Point {
			return area.Clamp(interpolateKeyframes(plan, offsetS).Add(getWind(offsetS)).Add(interpolateKeyframes(deviations, offsetS)))
		})})
	}
}

// walkUniformly returns a walk in random directions that is reflected at the border of area. Its position
// is uniform at every time, whereas random waypoints would concentrate it in the centre.
func (s sampler) walkUniformly(area scenario.Region, speedMPS, lengthS float64) func(offsetS float64) geo.Point {
	var waypoint *geo.Point
	legs := s.followWaypoints(func() geo.Point {
		if waypoint == nil {
			waypoint = new(s.drawInRegion(area))
		} else {
			*waypoint = waypoint.Add(s.drawDirection().Scale(walkLegM))
		}
		return *waypoint
	}, [2]float64{speedMPS, speedMPS}, lengthS)
	return func(offsetS float64) geo.Point {
		position := interpolateKeyframes(legs, offsetS)
		return geo.Point{X: reflectIntoRange(position.X, area[2]), Y: reflectIntoRange(position.Y, area[3])}
	}
}

// reflectIntoRange maps value to [0, limit] by reflection at both ends.
func reflectIntoRange(value, limit float64) float64 { return math.Abs(math.Remainder(value, 2*limit)) }

// walkInDisc returns a walk to random waypoints in the intersection of a disc and area.
func (s sampler) walkInDisc(centre geo.Point, radiusM float64, area scenario.Region, speedMPS, lengthS float64) func(offsetS float64) geo.Point {
	legs := s.followWaypoints(func() geo.Point { return s.drawInDisc(centre, radiusM, area) }, [2]float64{speedMPS, speedMPS}, lengthS)
	return func(offsetS float64) geo.Point { return interpolateKeyframes(legs, offsetS) }
}

// generateWalks appends the handhelds of group. Consecutive handhelds share a cluster.
func (t *Trace) generateWalks(group *scenario.HandheldGroup, area scenario.Region) {
	lengthS, placement, firstID := t.GetLength().Seconds(), group.Placement, t.getNodeID(len(t.nodes))
	for index := range group.Count {
		s := newSampler(t.Seed, noise.StreamWalk, firstID+mesh.NodeID(index))
		var getPosition func(offsetS float64) geo.Point
		switch placement.Kind {
		case scenario.PlacementUniform:
			getPosition = s.walkUniformly(area, group.WalkMPS, lengthS)
		case scenario.PlacementClustered:
			cluster := index * min(placement.Clusters, group.Count) / group.Count
			centre := newSampler(t.Seed, noise.StreamCluster, firstID+mesh.NodeID(cluster)).drawInRegion(area)
			getPosition = s.walkInDisc(centre, placement.RadiusM, area, group.WalkMPS, lengthS)
		case scenario.PlacementPoint:
			getPosition = s.walkInDisc(placement.At.Point(), placement.RadiusM, area, group.WalkMPS, lengthS)
		}
		t.nodes = append(t.nodes, &node{track: newTrack(handheldSamplePeriodS, lengthS, getPosition)})
	}
}
