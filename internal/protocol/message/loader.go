package message

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// maxCarriers bounds the ferries that have a custodian's messages for one recipient, and so the extra copies.
	maxCarriers = 6
	// A recipient gets ferries after a silence of ferryDelay. Those that stay within radio range of the
	// others help only behind an obstacle, and are loaded after obstacleDelay.
	ferryDelay    = 3 * time.Second
	obstacleDelay = 20 * time.Second
	// carrierPreference keeps a ferry that has the copies when another is only a little better.
	carrierPreference = 0.25
	// refreshInterval is how often a ferry that stays in reach is told of the same messages again.
	refreshInterval = time.Minute
	// One step of a loading announces up to maxSummariesPerStep messages, and transmits about maxBytesPerStep.
	maxSummariesPerStep = 128
	maxBytesPerStep     = 32 << 10
)

// Topology is what a drone's router knows of other nodes.
type Topology interface {
	// IsReachable reports whether there is a path to id now.
	IsReachable(id mesh.NodeID) bool
	// IsCutOff reports whether handheld was last heard by a drone to which there is no path now.
	IsCutOff(handheld mesh.NodeID) bool
	GetLastPosition(handheld mesh.NodeID) (geo.Point, bool)
	GetDirectorySize() (droneCount, handheldCount int)
}

// carrier is a ferry that has been offered the messages for one recipient.
type carrier struct {
	drone           mesh.NodeID
	target          *destination
	loadedAt        time.Duration // start of the latest loading
	isCurrent       bool          // that loading found nothing missing, and no message has been added since
	wasAway         bool          // it may have receipts
	cursor, stepEnd ID            // the last messages of the previous and the present step of a loading
	hasRequests     bool          // the loading in progress has found a message missing
}

// loader gives ferries copies of the messages whose recipients this custodian cannot reach, and collects
// their receipts. The custody pair keeps its own copies, so a lost ferry costs only time.
//
// A loading is the exchange that a holder has with a recipient: announcement, then requests and receipts.
// One step is in flight at a time.
type loader struct {
	*dispatcher
	topology  Topology
	poll      *itineraryPoll
	queue     ordered.Map[*carrier, struct{}]
	current   *carrier // whose step awaits its answer
	stepTimer timer.Timer
	timer     timer.Timer
}

func newLoader(d *dispatcher, topology Topology, navigator geo.Navigator) *loader {
	l := &loader{dispatcher: d, topology: topology}
	l.poll = newItineraryPoll(d.port, topology, navigator, l.assignFerries)
	l.timer.Fire, l.stepTimer.Fire = l.watchSilentDestinations, l.startStep
	return l
}

func (t *destination) outdateCarriers() {
	for _, c := range t.carriers {
		c.isCurrent = false
	}
}

// isFerried reports whether this drone is responsible for the copy in custody that t delivers.
func (t *task) isFerried() bool {
	_, isInCustody := t.payload.(*deliveryState)
	return isInCustody && !t.isBackup
}

// getSilence returns how long a destination with a message to ferry has not answered, or 0.
func (t *destination) getSilence() time.Duration {
	if !t.isSilent() || !slices.ContainsFunc(t.tasks, (*task).isFerried) {
		return 0
	}
	return t.Clock.Now() - t.silentSince
}

// handleSilence starts watching, unless that is going on.
func (l *loader) handleSilence() {
	if !l.timer.IsScheduled() {
		l.timers.ScheduleAfter(&l.timer, ferryDelay+l.drawDelay(time.Second))
	}
}

// watchSilentDestinations keeps a poll going while a message waits, and questions the carriers that are back.
func (l *loader) watchSilentDestinations() {
	isWaiting := false
	for _, target := range l.destinations.All() {
		isWaiting = isWaiting || target.getSilence() >= ferryDelay
		target.carriers = slices.DeleteFunc(target.carriers, func(c *carrier) bool { return l.Clock.Now()-c.loadedAt > ferriedCopyLifetime })
		for _, c := range target.carriers {
			if !l.topology.IsReachable(c.drone) {
				c.wasAway = true
			} else if c.wasAway {
				l.queueLoading(c)
			}
		}
	}
	if isWaiting {
		l.timers.ScheduleAfter(&l.timer, min(l.poll.startIfDue(), minPollInterval))
	}
}

// assignFerries loads the best of ferries for each silent recipient.
func (l *loader) assignFerries(ferries []itinerary) {
	for _, target := range l.destinations.All() {
		if silence := target.getSilence(); silence >= ferryDelay {
			chosen := l.chooseFerries(ferries, target, silence)
			for _, drone := range chosen {
				l.addCarrier(target, drone, chosen)
			}
		}
	}
}

// chooseFerries returns those that come closest to the recipient, go farthest and leave first. The last two
// matter because a ferry need only reach the recipient's part of the swarm, which may extend anywhere.
func (l *loader) chooseFerries(ferries []itinerary, target *destination, silence time.Duration) (chosen []mesh.NodeID) {
	// getCost is in units of the radio's range or of minutes.
	choose := func(candidates []itinerary, getCost func(*itinerary) float64) {
		best, bestCost := mesh.NodeID(0), math.Inf(1)
		for index := range candidates {
			candidate := &candidates[index]
			cost := getCost(candidate)
			if slices.ContainsFunc(target.carriers, func(c *carrier) bool { return c.drone == candidate.drone }) {
				cost -= carrierPreference
			}
			if cost < bestCost {
				best, bestCost = candidate.drone, cost
			}
		}
		if best != 0 && !slices.Contains(chosen, best) {
			chosen = append(chosen, best)
		}
	}
	leaving := slices.DeleteFunc(slices.Clone(ferries), func(ferry itinerary) bool { return ferry.excursion <= 1 })
	if silence < obstacleDelay || !l.topology.IsCutOff(target.id) {
		ferries = leaving
	}
	if position, isLocated := l.topology.GetLastPosition(target.id); isLocated {
		getApproach := func(ferry *itinerary) float64 { return ferry.getClosestApproach(position) / ferry.rangeM }
		choose(ferries, getApproach)
		if index := slices.IndexFunc(ferries, func(ferry itinerary) bool { return slices.Contains(chosen, ferry.drone) }); index >= 0 {
			if !target.claimApproach(ferries[index].drone, getApproach(&ferries[index])) && ferries[index].excursion <= 1 {
				chosen = nil
			}
		}
	}
	choose(leaving, func(ferry *itinerary) float64 { return -ferry.excursion })
	choose(leaving, func(ferry *itinerary) float64 { return ferry.departureIn.Minutes() })
	return chosen
}

// approach is the closest that a chosen ferry has planned to come to a recipient, in units of the radio's range.
type approach struct {
	drone     mesh.NodeID
	distance  float64
	expiresAt time.Duration
}

// claimApproach reports whether drone holds the closest approach or beats it clearly, and then records it.
// Without this, each patrol that turns toward the recipient would get copies.
func (t *destination) claimApproach(drone mesh.NodeID, distance float64) bool {
	now, closest := t.Clock.Now(), &t.closestApproach
	if closest.drone != 0 && closest.drone != drone && now < closest.expiresAt && distance > closest.distance-carrierPreference {
		return false
	}
	if closest.drone == drone {
		distance = min(distance, closest.distance)
	}
	*closest = approach{drone, distance, now + planHorizon}
	return true
}

// addCarrier loads drone. At maxCarriers it recalls the copies of one that is in reach and is not chosen.
func (l *loader) addCarrier(target *destination, drone mesh.NodeID, chosen []mesh.NodeID) {
	index := slices.IndexFunc(target.carriers, func(c *carrier) bool { return c.drone == drone })
	if index < 0 {
		if len(target.carriers) == maxCarriers {
			index = slices.IndexFunc(target.carriers, func(c *carrier) bool { return !slices.Contains(chosen, c.drone) && l.topology.IsReachable(c.drone) })
			if index < 0 {
				return
			}
			l.sendDatagram(target.carriers[index].drone, false, l.beginDatagram(kindRecall).Node(target.id))
			l.queue.Delete(target.carriers[index])
			target.carriers = slices.Delete(target.carriers, index, index+1)
		}
		index, target.carriers = len(target.carriers), append(target.carriers, &carrier{drone: drone, target: target, loadedAt: l.Clock.Now()})
	}
	if c := target.carriers[index]; !c.isCurrent || l.Clock.Now()-c.loadedAt > refreshInterval {
		l.queueLoading(c)
	}
}

func (l *loader) queueLoading(c *carrier) {
	if l.queue.Has(c) {
		return
	}
	c.cursor, c.loadedAt, c.isCurrent, c.hasRequests = ID{}, l.Clock.Now(), true, false
	l.queue.Set(c, struct{}{})
	if l.current == nil {
		l.timers.ScheduleWithin(&l.stepTimer, 0)
	}
}

// startStep announces the next messages of the first loading. One whose last step got no answer is
// abandoned until the next poll.
func (l *loader) startStep() {
	if l.current != nil {
		l.queue.Delete(l.current)
		l.current, l.current.isCurrent = nil, false
	}
	for c := range l.queue.All() {
		step := c.listStep()
		if len(step) == 0 {
			// Only a pass without requests shows that every transmission arrived.
			c.isCurrent, c.wasAway = c.isCurrent && !c.hasRequests, false
			l.queue.Delete(c)
			continue
		}
		if !l.TryRetry(mesh.ClassMessage) {
			l.timers.ScheduleAfter(&l.stepTimer, l.GetRetryDelay(mesh.ClassMessage))
			return
		}
		l.current = c
		c.target.announceTasks(c.drone, step)
		l.timers.ScheduleAfter(&l.stepTimer, 4*(l.getTimeout()+l.getPath().GetAirtime(maxBytesPerStep+MaxBodyBytes)))
		return
	}
}

// listStep returns the next tasks after the cursor.
func (c *carrier) listStep() (step []*task) {
	index, _ := c.target.findTask(ID{c.cursor.Sender, c.cursor.Sequence + 1})
	for ; index < len(c.target.tasks) && len(step) < maxSummariesPerStep; index++ {
		if c.target.tasks[index].isFerried() {
			step = append(step, c.target.tasks[index])
		}
	}
	if len(step) > 0 {
		c.stepEnd = step[len(step)-1].id
	}
	return step
}

// handleRequest transmits the messages for recipient that the ferry lacks, and starts the next step.
func (l *loader) handleRequest(drone, recipient mesh.NodeID, reader *wire.Reader) {
	c := l.current
	if c == nil || c.drone != drone || c.target.id != recipient {
		return
	}
	l.RecordSuccess(true)
	l.current, c.cursor = nil, c.stepEnd
	var ids idList
	for sentBytes := 0; reader.More(); {
		id := ids.readID(reader)
		if sentBytes >= maxBytesPerStep {
			c.cursor = ID{id.Sender, id.Sequence - 1}
			break
		}
		if requested := l.findTask(recipient, id); requested != nil {
			datagram := requested.payload.getEnvelope(l.port).appendTo(l.beginDatagram(kindFerryCopy).Node(recipient))
			c.hasRequests, sentBytes = true, sentBytes+len(datagram)
			l.sendDatagram(drone, false, datagram)
		}
	}
	// The other loadings take their turn, so that a large backlog delays no mayday.
	if l.queue.Has(c) {
		l.queue.Delete(c)
		l.queue.Set(c, struct{}{})
	}
	l.timers.ScheduleAfter(&l.stepTimer, 0)
}
