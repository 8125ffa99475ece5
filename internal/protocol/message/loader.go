package message

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

const (
	// maxCarriers bounds the ferries in reach that have a custodian's messages for one recipient. Those that have left
	// do not count, because they may lack newer messages and may never meet the recipient.
	maxCarriers = 6
	// A recipient gets ferries after a silence of ferryDelay. Those that stay within radio range of the
	// others help only behind an obstacle, and are loaded after obstacleDelay.
	ferryDelay, obstacleDelay = 3 * time.Second, 20 * time.Second
	// carrierPreference keeps a ferry that has the copies when another is only a little better.
	carrierPreference = 0.25
	// refreshInterval is how often a ferry that stays in reach is told of the same messages again.
	refreshInterval = time.Minute
)

// Topology is what a drone's router knows of other nodes.
type Topology interface {
	// IsReachable reports whether there is a path to id now.
	IsReachable(id mesh.NodeID) bool
	// IsCutOff reports whether handheld was last heard by a drone to which there is no path now.
	IsCutOff(handheld mesh.NodeID) bool
	GetLastPosition(handheld mesh.NodeID) (geo.Point, bool)
	// GetAnchorPathCost returns the length of the path to the drone of handheld, in perfect hops.
	GetAnchorPathCost(handheld mesh.NodeID) (cost float64, isKnown bool)
	GetDirectorySize() (droneCount, handheldCount int)
}

// carrier is a ferry that has been offered the messages for one recipient.
type carrier struct {
	drone       mesh.NodeID
	approach    float64       // the closest that it has planned to come to the recipient, in units of the radio's range
	loadedAt    time.Duration // start of the latest loading
	isCurrent   bool          // that loading found nothing missing, and no message has been added since
	hasReturned bool
	wasAway     bool                         // it may have receipts
	isPostponed bool                         // a step of this drone has timed out since the loading's latest answer
	remaining   []*task                      // that the loading has yet to announce, by getLoadingRank
	urgentTasks ordered.Map[*task, struct{}] // those that the loading includes, whether announced or not
}

// loader gives ferries copies of the messages whose recipients this custodian cannot reach, and collects
// their receipts. The custody pair keeps its own copies, so a lost ferry costs only time.
//
// A loading is the exchange that a holder has with a recipient: announcement, then requests and receipts.
// It proceeds in steps of about pushWindowBytes, of which one is in flight at a time.
type loader struct {
	*dispatcher
	topology      Topology
	poll          *itineraryPoll
	queue         ordered.Map[*carrier, struct{}]
	current       *carrier // whose step awaits its answer
	isOverdueNext bool     // the next step is for an overdue loading, if there is one
	stepTimer     timer.Timer
	timer         timer.Timer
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
	_, isInCustody := t.payload.(*heldTask)
	return isInCustody && !t.isBackup
}

// needsFerry reports whether t has a message to ferry, and has not answered for at least silence.
func (t *destination) needsFerry(silence time.Duration) bool {
	return t.isSilent() && (!t.arePathsCongested() || !t.isReachable(t.id)) && t.Clock.Now()-t.silentSince >= silence && slices.ContainsFunc(t.tasks, (*task).isFerried)
}

// handleSilence starts watching, unless that is going on.
func (l *loader) handleSilence(*task) {
	if !l.timer.IsScheduled() {
		l.timers.ScheduleAfter(&l.timer, ferryDelay+l.drawDelay(time.Second))
	}
}

// watchSilentDestinations keeps a poll going while a message waits, and questions the carriers that are back.
func (l *loader) watchSilentDestinations() {
	for _, target := range l.destinations.All() {
		if target.needsFerry(ferryDelay) {
			l.timers.ScheduleAfter(&l.timer, min(l.poll.startIfDue(), minPollInterval))
		}
		target.carriers = slices.DeleteFunc(target.carriers, func(c *carrier) bool { return l.Clock.Now()-c.loadedAt > ferriedCopyLifetime })
		for _, c := range target.carriers {
			if !l.topology.IsReachable(c.drone) {
				c.wasAway = true
			} else if c.wasAway {
				c.hasReturned = true
				l.queueLoading(target, c)
			}
		}
	}
}

// assignFerries loads, for each silent recipient, the ferries that come closest to it, go farthest and leave
// first. The last two matter because a ferry need only reach the recipient's part of the swarm, which may extend anywhere.
// Of the drones without a position, it loads the one that is likeliest to lose its links.
func (l *loader) assignFerries(all []itinerary) {
	ferries, unlocated := slices.DeleteFunc(slices.Clone(all), lacksPosition), slices.DeleteFunc(slices.Clone(all), hasPosition)
	for _, target := range l.destinations.All() {
		if !target.needsFerry(ferryDelay) {
			continue
		}
		position, isLocated := l.topology.GetLastPosition(target.id)
		isObstructed := target.needsFerry(obstacleDelay) && l.topology.IsCutOff(target.id)
		getApproach := func(ferry itinerary) float64 { return ferry.getClosestApproach(position) / ferry.rangeM }
		leaving := slices.DeleteFunc(slices.Clone(ferries), func(ferry itinerary) bool { return ferry.excursion <= 1 })
		approaching := slices.DeleteFunc(slices.Clone(ferries), func(ferry itinerary) bool {
			return !isLocated || ferry.excursion <= 1 && (!isObstructed || target.hasCloserCarrier(ferry.drone, getApproach(ferry)))
		})
		if closest, c := l.loadBest(target, approaching, getApproach); c != nil {
			c.approach = min(c.approach, getApproach(closest))
		}
		l.loadBest(target, leaving, func(ferry itinerary) float64 { return -ferry.excursion })
		l.loadBest(target, leaving, func(ferry itinerary) float64 { return ferry.departureIn.Minutes() })
		l.loadBest(target, target.selectLikelyDepartures(unlocated), func(ferry itinerary) float64 { return -ferry.excursion })
	}
}

// selectLikelyDepartures omits the candidates that will probably stay, if a carrier has lately left and it or another has
// confirmed all of t's messages. Most drones with a low risk of isolation stay, and each would get all those messages again.
// Once a carrier has left and returned, only such shuttles are loaded at the lowest risks.
func (t *destination) selectLikelyDepartures(candidates []itinerary) []itinerary {
	const minRisk = 0.5
	isRecent := func(c *carrier) bool { return t.Clock.Now()-c.loadedAt < maxMotionHorizon }
	hasLeft := func(c *carrier) bool { return c.wasAway && isRecent(c) && !t.isReachable(c.drone) }
	hasAll := func(c *carrier) bool { return c.isCurrent && isRecent(c) }
	if slices.ContainsFunc(t.carriers, hasLeft) && slices.ContainsFunc(t.carriers, hasAll) {
		return slices.DeleteFunc(slices.Clone(candidates), func(candidate itinerary) bool { return candidate.excursion < minRisk })
	}
	if !slices.ContainsFunc(t.carriers, func(c *carrier) bool { return c.hasReturned }) {
		return candidates
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate itinerary) bool {
		return candidate.excursion < minRisk/2 && !slices.ContainsFunc(t.carriers, func(c *carrier) bool { return c.hasReturned && c.drone == candidate.drone })
	})
}

// hasCloserCarrier keeps each patrol that turns toward the recipient from getting copies.
func (t *destination) hasCloserCarrier(drone mesh.NodeID, approach float64) bool {
	return slices.ContainsFunc(t.carriers, func(c *carrier) bool {
		return c.drone != drone && c.approach < approach+carrierPreference && t.Clock.Now()-c.loadedAt < planHorizon
	})
}

// loadBest loads the cheapest of candidates. getCost is in units of the radio's range or of minutes. At maxCarriers
// it recalls the copies of the one in reach that was least recently chosen, except one that may have receipts. It returns nil if it loads none.
func (l *loader) loadBest(target *destination, candidates []itinerary, getCost func(itinerary) float64) (best itinerary, chosen *carrier) {
	bestCost := math.Inf(1)
	for _, candidate := range candidates {
		cost, c := getCost(candidate), &carrier{drone: candidate.drone, approach: math.Inf(1)}
		if index := slices.IndexFunc(target.carriers, func(c *carrier) bool { return c.drone == candidate.drone }); index >= 0 {
			cost, c = cost-carrierPreference, target.carriers[index]
		}
		if cost < bestCost {
			best, bestCost, chosen = candidate, cost, c
		}
	}
	others := slices.DeleteFunc(slices.Clone(target.carriers), func(c *carrier) bool { return c == chosen })
	if chosen == nil {
		return best, nil
	}
	reachable := slices.DeleteFunc(slices.Clone(others), func(c *carrier) bool { return c.wasAway || !l.topology.IsReachable(c.drone) })
	if len(reachable) >= maxCarriers {
		l.sendDatagram(reachable[0].drone, false, l.beginDatagram(kindRecall).Node(target.id))
		l.queue.Delete(reachable[0])
		others = deleteElement(others, 0, reachable[0])
	}
	target.carriers = append(others, chosen)
	if !chosen.isCurrent || l.Clock.Now()-chosen.loadedAt > refreshInterval {
		l.queueLoading(target, chosen)
	}
	return best, chosen
}

func (l *loader) queueLoading(target *destination, c *carrier) {
	if l.queue.Has(c) || c == l.current {
		c.addTasks(target, true)
		return
	}
	c.endLoading()
	c.addTasks(target, false)
	c.loadedAt, c.isCurrent = l.Clock.Now(), true
	l.queue.Set(c, struct{}{})
	if l.current == nil {
		l.timers.ScheduleWithin(&l.stepTimer, 0)
	}
}

// addTasks adds the tasks of target to the loading. One that is in progress gets only the urgent tasks that it lacks, so that it ends.
func (c *carrier) addTasks(target *destination, isInProgress bool) {
	c.remaining = slices.DeleteFunc(c.remaining, func(t *task) bool { return t.isUrgent && !c.urgentTasks.Has(t) }) // escalated since
	for _, t := range target.tasks {
		if t.isFerried() && (!isInProgress || t.isUrgent && !c.urgentTasks.Has(t)) {
			c.remaining = append(c.remaining, t)
			if t.isUrgent {
				c.urgentTasks.Set(t, struct{}{})
			}
		}
	}
	slices.SortStableFunc(c.remaining, func(a, b *task) int { return a.getLoadingRank() - b.getLoadingRank() })
}

const (
	loadingRankMayday = iota
	loadingRankUrgent
	loadingRankOrdinary
)

// getLoadingRank orders a loading, because the ferry may leave before its end. A recipient accepts a mayday
// without its predecessors, and those of other urgent messages are urgent too.
func (t *task) getLoadingRank() int {
	switch {
	case t.isMayday:
		return loadingRankMayday
	case t.isUrgent:
		return loadingRankUrgent
	}
	return loadingRankOrdinary
}

func (c *carrier) endLoading() {
	c.remaining, c.urgentTasks, c.isPostponed = nil, ordered.Map[*task, struct{}]{}, false
}

// startStep announces the next messages of a loading. One whose last step got no answer is
// abandoned until the next poll.
func (l *loader) startStep() {
	if l.current != nil {
		l.postponeLoadings(l.current.drone)
		l.current.endLoading()
		l.current, l.current.isCurrent = nil, false
	}
	c := l.selectLoading()
	if c == nil {
		return
	}
	if !l.TryRetry(mesh.ClassMessage) {
		l.timers.ScheduleAfter(&l.stepTimer, l.GetRetryDelay(mesh.ClassMessage))
		return
	}
	count, stepBytes := 0, 0
	for ; count < len(c.remaining) && stepBytes < pushWindowBytes; count++ {
		stepBytes += c.remaining[count].sizeBytes + summaryBytes
	}
	l.announceTasks(c.drone, c.remaining[:count])
	l.queue.Delete(c)
	l.current, c.remaining, l.isOverdueNext = c, c.remaining[count:], !l.isOverdueNext
	l.timers.ScheduleAfter(&l.stepTimer, 4*(l.getTimeout()+l.getPath().GetAirtime(pushWindowBytes+MaxBodyBytes)))
}

// selectLoading ends the finished loadings, and returns the first of those whose next task has the best rank, or nil. A postponed
// one counts as ordinary, so that a silent ferry cannot precede the others with each of its loadings.
// Every second step is for the first loading that has lasted over minPollInterval, because each poll can restart the urgent ones.
func (l *loader) selectLoading() (selected *carrier) {
	bestRank := math.MaxInt
	for c := range l.queue.All() {
		if len(c.remaining) == 0 {
			l.queue.Delete(c)
			c.wasAway = false
			c.endLoading()
			continue
		}
		rank := c.remaining[0].getLoadingRank()
		if l.isOverdueNext && l.Clock.Now()-c.loadedAt > minPollInterval {
			return c
		}
		if c.isPostponed {
			rank = loadingRankOrdinary
		}
		if rank < bestRank {
			selected, bestRank = c, rank
		}
	}
	return selected
}

// postponeLoadings moves the loadings of drone to the end of the queue, or abandons them if it is unreachable. A ferry that
// has left has one for each recipient, and thus costs the other ferries one timeout and not one for each.
func (l *loader) postponeLoadings(drone mesh.NodeID) {
	var postponed []*carrier
	for c := range l.queue.All() {
		if c.drone == drone {
			postponed = append(postponed, c)
		}
	}
	isReachable := l.topology.IsReachable(drone)
	for _, c := range postponed {
		l.queue.Delete(c)
		if isReachable {
			c.isPostponed = true
			l.queue.Set(c, struct{}{})
		} else {
			c.isCurrent = false
			c.endLoading()
		}
	}
}

// handleReply transmits a message that drone requests, or ends its step. Only a loading without requests shows
// that every transmission has arrived. The loadings of one rank take turns.
func (l *loader) handleReply(drone mesh.NodeID, reply summary) {
	switch c, requested := l.current, l.findTask(reply.recipient, reply.id); {
	case c == nil || c.drone != drone:
	case reply.verdict == verdictNoted:
		l.RecordSuccess(true)
		l.current, c.isPostponed = nil, false
		l.queue.Set(c, struct{}{})
		l.timers.ScheduleAfter(&l.stepTimer, 0)
	case requested != nil:
		c.isCurrent = false
		l.sendDatagram(drone, false, requested.payload.getEnvelope().appendTo(l.beginDatagram(kindFerryCopy).Node(reply.recipient).Bool(reply.isUrgent)))
	}
}
