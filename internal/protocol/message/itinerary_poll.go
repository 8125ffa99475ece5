package message

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// A connected part of the swarm has one poll per minPollInterval, or per pollTimePerDrone for each
	// of its drones if that is longer. The answers take the first quarter of it.
	minPollInterval  = 5 * time.Second
	pollTimePerDrone = 20 * time.Millisecond
	// planHorizon is how far ahead a filed plan counts.
	planHorizon = 20 * time.Minute
	// A drone without a plan is expected to hold its velocity for steadyFactor times as long as it has done, up
	// to maxMotionHorizon. A change by more than maxVelocityChange of it starts anew.
	steadyFactor         = 5
	maxMotionHorizon     = 3 * time.Minute
	maxVelocityChange    = 0.15
	motionSampleInterval = time.Second
	// An itinerary has up to maxWaypoints, at least minWaypointSpacingM apart.
	maxWaypoints        = 8
	minWaypointSpacingM = 200
	waypointUnitM       = 10
	// defaultRangeM stands for the radio's range while no drone has a link whose length it knows.
	defaultRangeM = 1000
	// minExcursion is the least itinerary.excursion that a poll lists.
	minExcursion  = 0.25
	maxFerryCount = 32
	// A drone without a fix is listed if all its links break within isolationHorizon with at least minIsolationRisk.
	isolationHorizon = 10 * time.Second
	minIsolationRisk = 0.1
	// The signal levels may show a departure too late. For maxMotionHorizon after an isolation that has lasted isolationHorizon,
	// the risk is at least returnedIsolationRisk, because such a drone is probably a shuttle.
	returnedIsolationRisk = 0.25
)

// itinerary is where a drone is and where it is going.
type itinerary struct {
	drone     mesh.NodeID
	waypoints []geo.Waypoint // the first is its position; empty without a GPS fix
	rangeM    float64        // the length of its longest link; in a poll result, the mean of all drones
	// excursion is the greatest distance of a waypoint from every drone's position, in units of rangeM. Above
	// 1, the drone will be out of reach by departureIn. Without waypoints, it is the probability that the drone loses all its links.
	excursion   float64
	departureIn time.Duration
}

func (i *itinerary) appendTo(buffer wire.Buffer) wire.Buffer {
	buffer = buffer.Node(i.drone).Size(int(i.rangeM)).Size(int(100 * i.excursion)).Size(int(i.departureIn.Seconds())).Size(len(i.waypoints))
	for _, waypoint := range i.waypoints {
		buffer = buffer.Point(waypoint.Position, waypointUnitM).Size(int(waypoint.DueIn.Seconds()))
	}
	return buffer
}

func readItinerary(reader *wire.Reader) itinerary {
	readSeconds := func() time.Duration { return time.Duration(reader.Size()) * time.Second }
	i := itinerary{drone: reader.Node(), rangeM: float64(reader.Size()), excursion: float64(reader.Size()) / 100, departureIn: readSeconds()}
	for range reader.Count(maxWaypoints) {
		i.waypoints = append(i.waypoints, geo.Waypoint{Position: reader.Point(waypointUnitM), DueIn: readSeconds()})
	}
	if !i.drone.IsDrone() {
		reader.Fail()
	}
	return i
}

func lacksPosition(i itinerary) bool { return len(i.waypoints) == 0 }

func hasPosition(i itinerary) bool { return !lacksPosition(i) }

// getClosestApproach returns the least distance between the route of i and target.
func (i *itinerary) getClosestApproach(target geo.Point) float64 {
	closest, start := math.Inf(1), i.waypoints[0].Position
	for _, waypoint := range i.waypoints {
		leg, offset := waypoint.Position.Sub(start), target.Sub(start)
		fraction := min(max((offset.X*leg.X+offset.Y*leg.Y)/max(leg.X*leg.X+leg.Y*leg.Y, 1), 0), 1)
		closest, start = min(closest, offset.Distance(leg.Scale(fraction))), waypoint.Position
	}
	return closest
}

// itineraryPoll finds the drones that are about to leave this connected part of the swarm. A custodian with
// messages for a silent recipient floods a query, unless another has just done so. Every drone answers
// with its itinerary, and the custodian floods those that lead away from all the others.
type itineraryPoll struct {
	*port
	topology    Topology
	navigator   geo.Navigator
	onResult    func(ferries []itinerary)
	nextAt      time.Duration // before which this drone starts none
	answers     map[mesh.NodeID]itinerary
	initiator   mesh.NodeID // that is owed this drone's answer
	answerTimer timer.Timer
	resultTimer timer.Timer

	steadyVelocity         geo.Point
	steadySince, sampledAt time.Duration
	linkedAt, returnEndsAt time.Duration // of the latest sample with a link to a drone, and of returnedIsolationRisk
}

func newItineraryPoll(p *port, topology Topology, navigator geo.Navigator, onResult func([]itinerary)) *itineraryPoll {
	c := &itineraryPoll{port: p, topology: topology, navigator: navigator, onResult: onResult, nextAt: p.Clock.Now(), steadySince: p.Clock.Now(), sampledAt: p.Clock.Now(), linkedAt: mesh.Never, returnEndsAt: p.Clock.Now()}
	c.answerTimer.Fire, c.resultTimer.Fire = c.sendAnswer, c.publishResult
	return c
}

func (c *itineraryPoll) getInterval() time.Duration {
	droneCount, _ := c.topology.GetDirectorySize()
	return max(minPollInterval, time.Duration(droneCount)*pollTimePerDrone)
}

// startIfDue starts a poll unless one is recent, and returns the time until the next is due.
func (c *itineraryPoll) startIfDue() time.Duration {
	now, interval := c.Clock.Now(), c.getInterval()
	if now >= c.nextAt {
		c.Counters["message_itinerary_polls"]++
		c.nextAt, c.answers = now+interval, map[mesh.NodeID]itinerary{}
		c.network.FloodDrones(mesh.ProtocolMessage, mesh.ClassMessage, c.beginDatagram(kindItineraryQuery))
		// The result precedes the next poll, which would restart its timer. Later answers count for that poll.
		c.timers.ScheduleAfter(&c.resultTimer, min(interval/4+2*c.getTimeout(), interval*15/16))
	}
	return c.nextAt - now
}

func (c *itineraryPoll) handleDatagram(origin mesh.NodeID, kind byte, reader *wire.Reader) {
	var itineraries []itinerary
	for reader.More() && len(itineraries) < maxFerryCount {
		itineraries = append(itineraries, readItinerary(reader))
	}
	switch {
	case reader.Err() != nil:
	case kind == kindItineraryQuery:
		c.handleQuery(origin)
	case kind == kindFerries:
		c.onResult(itineraries)
	case kind != kindItinerary || len(itineraries) != 1 || itineraries[0].drone != origin:
		reader.Fail()
	case c.resultTimer.IsScheduled():
		c.answers[origin] = itineraries[0]
	}
}

// handleQuery yields to the initiator, so that one drone goes on asking for as long as it has a reason. Of
// two that asked at once, the one with the higher ID yields.
func (c *itineraryPoll) handleQuery(initiator mesh.NodeID) {
	if c.resultTimer.IsScheduled() && c.Self.ID < initiator || c.answerTimer.IsScheduled() && c.initiator < initiator {
		return
	}
	interval := c.getInterval()
	c.timers.Cancel(&c.resultTimer)
	c.nextAt, c.initiator = c.Clock.Now()+interval*5/4+c.drawDelay(interval), initiator
	c.timers.ScheduleAfter(&c.answerTimer, interval/16+c.drawDelay(interval*3/16))
}

// sampleMotion is called in every tick.
func (c *itineraryPoll) sampleMotion() {
	if now := c.Clock.Now(); now-c.sampledAt >= motionSampleInterval {
		c.sampledAt = now
		fix := c.navigator.GetFix()
		if !fix.Valid {
			c.sampleIsolation(now)
		} else {
			c.linkedAt = mesh.Never
		}
		if velocity := fix.Velocity; velocity.Distance(c.steadyVelocity) > maxVelocityChange*velocity.Length() {
			c.steadyVelocity, c.steadySince = velocity, now
		}
	}
}

func (c *itineraryPoll) sampleIsolation(now time.Duration) {
	if len(c.network.GetDroneLinks()) == 0 {
		return
	}
	if c.linkedAt <= now-isolationHorizon {
		c.returnEndsAt = now + maxMotionHorizon
	}
	c.linkedAt = now
}

// predictIsolation returns the probability that all links of this drone break within isolationHorizon.
func (c *itineraryPoll) predictIsolation() float64 {
	risk := 1.0
	for _, link := range c.network.GetDroneLinks() {
		risk *= 1 - c.network.PredictSurvival(link.Peer.ID, isolationHorizon)
	}
	if c.Clock.Now() < c.returnEndsAt {
		return max(risk, returnedIsolationRisk)
	}
	return risk
}

// getItinerary reports false for a drone that has no GPS fix and is not about to lose its links.
func (c *itineraryPoll) getItinerary() (itinerary, bool) {
	fix := c.navigator.GetFix()
	if !fix.Valid {
		risk := c.predictIsolation()
		return itinerary{drone: c.Self.ID, excursion: risk}, risk >= minIsolationRisk
	}
	own := itinerary{drone: c.Self.ID, waypoints: []geo.Waypoint{{Position: fix.Position}}}
	planned := c.navigator.AppendPlan(nil, planHorizon)
	if len(planned) == 0 {
		horizon := min(steadyFactor*(c.Clock.Now()-c.steadySince), maxMotionHorizon)
		planned = []geo.Waypoint{{Position: fix.Position.Add(fix.Velocity.Scale(horizon.Seconds())), DueIn: horizon}}
	}
	for _, waypoint := range planned {
		// A route that repeats, such as an orbit, must leave waypoints for where the drone goes afterwards.
		isNear := func(listed geo.Waypoint) bool {
			return listed.Position.Distance(waypoint.Position) < minWaypointSpacingM
		}
		if len(own.waypoints) < maxWaypoints && !slices.ContainsFunc(own.waypoints, isNear) {
			own.waypoints = append(own.waypoints, waypoint)
		}
	}
	for _, link := range c.network.GetDroneLinks() {
		if link.HasPosition() {
			own.rangeM = max(own.rangeM, link.Position.Distance(fix.Position))
		}
	}
	return own, true
}

func (c *itineraryPoll) sendAnswer() {
	if own, isKnown := c.getItinerary(); isKnown {
		c.sendDatagram(c.initiator, false, own.appendTo(c.beginDatagram(kindItinerary)))
	}
}

func (c *itineraryPoll) publishResult() {
	if own, isKnown := c.getItinerary(); isKnown {
		c.answers[c.Self.ID] = own
	}
	all := slices.SortedFunc(maps.Values(c.answers), func(a, b itinerary) int { return cmp.Compare(a.drone, b.drone) })
	ferries := append(selectFerries(slices.DeleteFunc(slices.Clone(all), lacksPosition)), slices.DeleteFunc(all, hasPosition)...)
	slices.SortStableFunc(ferries, func(a, b itinerary) int { return cmp.Compare(b.excursion, a.excursion) })
	ferries = ferries[:min(len(ferries), maxFerryCount)]
	c.answers = nil
	if len(ferries) > 0 {
		datagram := c.beginDatagram(kindFerries)
		for index := range ferries {
			datagram = ferries[index].appendTo(datagram)
		}
		c.network.FloodDrones(mesh.ProtocolMessage, mesh.ClassMessage, datagram)
		c.onResult(ferries)
	}
}

// selectFerries returns the itineraries that lead away from the positions of all.
func selectFerries(all []itinerary) (ferries []itinerary) {
	rangeSumM, linkedCount := 0.0, 0
	for _, current := range all {
		if current.rangeM > 0 {
			rangeSumM, linkedCount = rangeSumM+current.rangeM, linkedCount+1
		}
	}
	rangeM := float64(defaultRangeM)
	if linkedCount > 0 {
		rangeM = rangeSumM / float64(linkedCount)
	}
	// Sorted by X, the search for the nearest drone can stop early, which matters with thousands of them.
	positions := make([]geo.Point, len(all))
	for index := range all {
		positions[index] = all[index].waypoints[0].Position
	}
	slices.SortFunc(positions, func(a, b geo.Point) int { return cmp.Compare(a.X, b.X) })
	for _, current := range all {
		current.rangeM, current.excursion, current.departureIn = rangeM, 0, planHorizon
		for _, waypoint := range current.waypoints[1:] {
			excursion := findNearestDistance(positions, waypoint.Position) / rangeM
			current.excursion = max(current.excursion, excursion)
			if excursion > 1 {
				current.departureIn = min(current.departureIn, waypoint.DueIn)
			}
		}
		if current.excursion >= minExcursion {
			ferries = append(ferries, current)
		}
	}
	return ferries
}

// findNearestDistance returns the distance from target to the nearest of points, which ascend by X.
func findNearestDistance(points []geo.Point, target geo.Point) float64 {
	nearest := math.Inf(1)
	start, _ := slices.BinarySearchFunc(points, target.X, func(point geo.Point, x float64) int { return cmp.Compare(point.X, x) })
	for index := start; index < len(points) && points[index].X-target.X < nearest; index++ {
		nearest = min(nearest, points[index].Distance(target))
	}
	for index := start - 1; index >= 0 && target.X-points[index].X < nearest; index-- {
		nearest = min(nearest, points[index].Distance(target))
	}
	return nearest
}
