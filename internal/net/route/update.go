package route

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// On a shared channel a broadcast byte takes 30 times the airtime of a unicast byte. Link lists therefore travel in updates:
// reliable datagrams on the selected links, which share the frames of other traffic. An update is kindUpdate, flags, and
// the lists that the neighbor is not known to have.
const (
	flagWanted       = 1 << iota // the sender wants the link
	flagListsRequest             // the sender had no route to the receiver, and needs all its lists
	flagHolding                  // the sender holds a broken link
)

const (
	// refreshInterval is the longest time between two updates on a link, which test it if it is idle.
	refreshInterval = 2 * time.Second
	// changeInterval is the least time between them. A wave of urgent lists through the whole swarm must fit on the channel.
	changeInterval = 250 * time.Millisecond
	// maxUpdateDelay is how long an update may be unacknowledged before the next one waits for it.
	maxUpdateDelay = 700 * time.Millisecond
	// requestLifetime is how long flagWanted counts, in case the update that withdraws it is lost.
	requestLifetime = 10 * time.Second
	// A drone replaces its list at most once in minListInterval, or less often if the swarm would otherwise exceed maxListsPerSecond.
	// The traffic of a link thus does not grow with the swarm.
	minListInterval, maxListsPerSecond = 3 * time.Second, 50
	// The lists of up to minLargeSwarmCount drones fit into one packet.
	minLargeSwarmCount = 48
	// listRenewalCount is the number of those intervals after which an unchanged list is flooded again, which repairs any loss.
	listRenewalCount = 20
	// recentListAge is the age up to which a newly selected link repeats the urgent lists. It exceeds the time for which a partition
	// can go unnoticed.
	recentListAge = holdTime + 2*refreshInterval
	// maxListedMoveM bounds the error of a listed position, so that two drones that seem 5 km apart are over 4 km apart.
	maxListedMoveM = 400
	// Beyond maxUrgentDistance from its origin, an urgent list travels as an ordinary one, unless it changes who is reachable.
	maxUrgentDistance = 32 * hopDistance
	// maxUpdateBytes leaves room for other datagrams in the queue of mesh.ClassControl.
	maxUpdateBytes = 8 << 10
)

// linkSelection is the state of the exchange of updates with one neighboring drone.
type linkSelection struct {
	isSelected        bool
	isFloodLink       bool          // linkGraph.isFloodLink as of the latest review
	isHolding         bool          // flagHolding of its latest update
	hasSignalDistance bool          // linkDistance follows from the signal
	requestEndTime    time.Duration // until which the neighbor wants the link

	// The content of the next update to it.
	needsLists  bool
	isListDue   []bool // by drone ID
	hasDueList  bool
	isUrgentDue bool
	updateTime  time.Duration // of the latest update
	// syncEndTime is until when a break of the link may have lost a request for all lists, or its answer.
	syncEndTime time.Duration
}

func (s *linkSelection) queueList(origin mesh.NodeID, isUrgent bool) {
	s.isListDue = growSlice(s.isListDue, int(origin)+1)
	s.isListDue[origin], s.hasDueList, s.isUrgentDue = true, true, s.isUrgentDue || isUrgent
}

// updater selects a drone's links on a shared channel, and floods the link lists over them.
type updater struct {
	linkGraph
	neighbors *neighborTable
	topology  *topology
	// handleNewContact is called for a neighbor that was unreachable before its link was selected.
	handleNewContact func(mesh.NodeID)
	// handleFloodLink is called when the link to drone becomes a flood link, also after a break.
	handleFloodLink func(drone mesh.NodeID, now time.Duration)

	isOwnListUrgent bool
	isOwnListDue    bool
	renewalTime     time.Duration // of the latest renewOwnList
	renewalFactor   float64       // random, so that the drones of a large swarm do not flood their lists at once
	random          *rand.Rand
	growth          *growthMeter  // of the reachable drones
	urgentListTime  time.Duration // when a list was last flooded as an urgent one
	buffer          wire.Buffer
	scratch         []listedLink
}

func (u *updater) countEvent(name string) { u.neighbors.environment.Counters[name]++ }

// start replaces the distance vector. The neighbors do so too when they get an update, so a mesh never has both.
func (u *updater) start(now time.Duration) {
	u.neighbors.isShared, u.isOwnListDue, u.computedTime, u.computeTime = true, true, now, now
	u.getList(u.routes.self)
	clear(u.routes.routes)
	u.routes.changes = nil
	for _, n := range u.neighbors.linkedDrones {
		u.neighbors.setSelected(n, false)
		n.metrics = nil
		u.topology.updateLinkDistance(n, now)
		u.selectIfWanted(n, now)
	}
}

// review runs once in each reviewInterval, after the topology's.
func (u *updater) review(now time.Duration) {
	if u.routes.expireHolds(now) {
		u.isOwnListUrgent = true
		u.invalidateRoutes(true)
	}
	for _, n := range u.neighbors.linkedDrones {
		u.selectIfWanted(n, now)
	}
	for _, n := range u.neighbors.drones {
		wasFloodLink := n.isFloodLink
		// The flood link that this one replaces may have failed seconds before that was noticed.
		if n.isFloodLink = u.isFloodLink(n.id) && (wasFloodLink || !u.isLearningSwarm(now) || u.findDistance(uint16(u.routes.self), uint16(n.id)) != 0); n.isFloodLink && !wasFloodLink {
			u.handleFloodLink(n.id, now)
			if now-u.urgentListTime <= 2*reviewInterval {
				u.queueListsSince(n, now-recentListAge)
			}
		}
	}
}

// isLearningSwarm reports that the lists of a large swarm are still arriving, as after its start. They fill the channel, and the
// listed links carry them, so a further link to a reachable drone becomes a flood link only once it is listed.
func (u *updater) isLearningSwarm(now time.Duration) bool {
	return now-u.growth.time < settlingTime && u.routes.reachableCount > minLargeSwarmCount
}

// getListInterval follows the swarm's present size.
func (u *updater) getListInterval() time.Duration {
	excess := max(0, time.Duration(u.routes.reachableCount)*time.Second/maxListsPerSecond-minListInterval)
	return minListInterval + time.Duration(u.renewalFactor*float64(excess))
}

func (u *updater) isWantedByEitherEnd(n *neighbor, now time.Duration) bool {
	return now < n.requestEndTime || u.topology.isWanted(n)
}

func (u *updater) selectIfWanted(n *neighbor, now time.Duration) {
	if !n.isSelected && u.isWantedByEitherEnd(n, now) {
		n.hasSignalDistance = false // a new link is listed with its present distance
		u.topology.updateLinkDistance(n, now)
		u.selectLink(n, now)
		if n.isHolding || len(u.routes.held) > 0 {
			u.isOwnListDue = true // the link may be the only detour
		}
		u.countEvent("route_links_selected")
	}
}

func (u *updater) selectLink(n *neighbor, now time.Duration) {
	n.needsLists, n.isUrgentDue, n.updateTime = !u.routes.isReachable(n.id), true, now-changeInterval
	u.neighbors.setSelected(n, true)
	n.isFloodLink = n.needsLists || !u.isLearningSwarm(now)
	for origin := range u.lists {
		if l := &u.lists[origin]; n.isFloodLink && l.isUrgent && now-l.receiveTime < recentListAge {
			n.queueList(mesh.NodeID(origin), false)
		}
	}
	u.invalidateRoutes(true)
	if n.isFloodLink {
		u.handleFloodLink(n.id, now)
	}
	if n.needsLists {
		u.isOwnListUrgent, n.syncEndTime = true, now+recentListAge
		u.handleNewContact(n.id)
	}
}

// handleLinkUp lets n take over from the neighbor that was held for it, if there is one.
func (u *updater) handleLinkUp(n *neighbor, now time.Duration) {
	held := u.routes.takeHeld(n.id)
	if held == nil {
		u.topology.updateLinkDistance(n, now)
		u.selectIfWanted(n, now)
		return
	}
	n.metrics, n.linkDistance, n.hasSignalDistance, n.requestEndTime = held.metrics, held.linkDistance, held.hasSignalDistance, held.requestEndTime
	u.selectLink(n, now)
	// The break may have lost the updates since the neighbor was last heard, or shortly before.
	u.queueListsSince(n, held.holdEndTime-holdTime-2*refreshInterval)
	if now < held.syncEndTime {
		n.needsLists = true
		u.queueAllLists(n, now)
	}
}

func (u *updater) queueListsSince(n *neighbor, since time.Duration) {
	for origin := range u.lists {
		if l := &u.lists[origin]; l.sequence != 0 && l.receiveTime > since {
			n.queueList(mesh.NodeID(origin), false)
			n.isUrgentDue = true
		}
	}
}

// queueAllLists queues the lists of the reachable drones, and the one of n, which may be from its previous incarnation.
func (u *updater) queueAllLists(n *neighbor, now time.Duration) {
	n.syncEndTime = now + recentListAge
	for origin := range u.lists {
		if id := mesh.NodeID(origin); u.lists[id].sequence != 0 && (u.routes.isReachable(id) || id == n.id) {
			n.queueList(id, true)
		}
	}
}

// renewOwnList ends the selection of the links that neither end wants, and floods the remaining ones if they have changed.
// No other step ends a selection, so a link is listed exactly as long as it is tested.
func (u *updater) renewOwnList(now time.Duration) {
	interval := u.getListInterval()
	if u.isOwnListDue, u.renewalTime = false, now; u.renewalFactor == 0 || interval > minListInterval {
		u.renewalFactor = 0.5 + u.random.Float64()
	}
	for _, n := range u.neighbors.linkedDrones {
		if n.isSelected && !u.isWantedByEitherEnd(n, now) {
			u.sendUpdate(n, now)
			u.neighbors.setSelected(n, false)
			n.metrics = nil
		}
		u.topology.updateLinkDistance(n, now) // an urgent datagram may take a link that is not selected
	}
	own := u.getList(u.routes.self)
	renewed := linkList{sequence: own.sequence + 1, isUrgent: u.isOwnListUrgent, links: u.scratch[:0]}
	if fix := u.neighbors.locator.navigator.GetFix(); fix.Valid {
		renewed.position = fix.Position
	}
	for n := range u.routes.listAdvertisers {
		renewed.links = append(renewed.links, listedLink{uint16(n.id), uint16(min(n.linkDistance, maxListedDistance))})
	}
	slices.SortFunc(renewed.links, func(a, b listedLink) int { return int(a.distance)<<16 + int(a.id) - int(b.distance)<<16 - int(b.id) })
	renewed.links, u.scratch, u.isOwnListUrgent = renewed.links[:min(len(renewed.links), maxListedLinks)], renewed.links, false
	if renewed.isUrgent || !slices.Equal(renewed.links, own.links) || now-own.receiveTime >= listRenewalCount*interval ||
		renewed.position.Distance(own.position) > maxListedMoveM {
		renewed.encode(u.routes.self)
		u.floodList(u.routes.self, renewed, nil, now)
		u.countEvent("route_link_lists")
	}
}

// floodList stores l, and queues it for the neighbors other than from. Beyond two hops it takes only the flood links,
// unless it may report a break of one of them.
func (u *updater) floodList(origin mesh.NodeID, l linkList, from *neighbor, now time.Duration) {
	isUrgent := !u.routes.isReachable(origin) || l.isUrgent && (origin == u.routes.self || u.routes.routes[origin].distance <= maxUrgentDistance)
	isBreak := isUrgent && u.routes.isReachable(origin)
	if u.setList(origin, l, now); isUrgent {
		u.urgentListTime = now
	}
	for _, n := range u.neighbors.drones {
		if n != from && (isBreak || origin == u.routes.self || origin == from.id || n.isFloodLink) {
			n.queueList(origin, isUrgent)
		}
	}
}

// runTimers sends the updates that are due. An update waits for a delayed one, and has the lists as they are
// when it is sent, so a slow channel gets fewer updates instead of a queue of outdated ones.
func (u *updater) runTimers(now time.Duration) {
	if u.isOwnListUrgent || u.isOwnListDue || now-u.renewalTime >= u.getListInterval() {
		u.renewOwnList(now)
	}
	if now >= u.computeTime {
		previousCount := u.routes.reachableCount
		u.computeRoutes(now)
		for _, n := range u.neighbors.drones {
			n.isUrgentDue = n.isUrgentDue || n.hasDueList && u.routes.reachableCount != previousCount
		}
	}
	for _, n := range u.neighbors.drones {
		age := now - n.updateTime
		if age < changeInterval {
			continue
		}
		hasFrame := n.link.GetBacklog(mesh.ClassMessage) > 0
		if (n.isUrgentDue || n.hasDueList && hasFrame || age >= refreshInterval) &&
			n.link.GetBacklog(mesh.ClassControl) == 0 && !n.link.HasUnacknowledged(mesh.ClassControl, now-maxUpdateDelay) {
			u.sendUpdate(n, now)
		}
	}
}

func (u *updater) sendUpdate(n *neighbor, now time.Duration) {
	var flags byte
	isUrgent := n.isUrgentDue && n.hasDueList
	if u.topology.isWanted(n) {
		flags |= flagWanted
	}
	if len(u.routes.held) > 0 {
		flags |= flagHolding
	}
	if n.needsLists {
		flags |= flagListsRequest
	}
	u.buffer, n.updateTime = u.buffer[:0].Byte(kindUpdate).Byte(flags), now
	end := 0
	for ; end < len(n.isListDue) && len(u.buffer) < maxUpdateBytes; end++ {
		if n.isListDue[end] {
			u.buffer = append(u.buffer, u.lists[end].encoded...)
		}
	}
	if u.neighbors.layer.Send(n.link, mesh.ClassControl, nil, u.buffer) {
		clear(n.isListDue[:end])
		n.needsLists, n.hasDueList = false, end < len(n.isListDue)
		n.isUrgentDue = n.hasDueList
		u.countEvent("route_updates")
		if isUrgent { // changeInterval bounds these frames
			n.link.ShortenHold(0)
		}
	}
}

func (u *updater) handleUpdate(n *neighbor, data []byte, now time.Duration) {
	reader := wire.NewReader(data)
	flags := reader.Byte()
	if reader.Err() != nil || !n.id.IsDrone() {
		u.neighbors.environment.CountUnreadable("route_malformed")
		return
	}
	if !u.neighbors.isShared {
		u.start(now)
	}
	n.isHolding = flags&flagHolding != 0
	if n.requestEndTime = now; flags&(flagWanted|flagListsRequest) != 0 {
		n.requestEndTime += requestLifetime
	}
	u.selectIfWanted(n, now)
	n.isUrgentDue = n.isUrgentDue || now-n.updateTime >= refreshInterval*2/3 // an early refresh carries the acknowledgement
	if flags&flagListsRequest != 0 {
		u.queueAllLists(n, now)
	}
	for reader.More() {
		origin, received := readLinkList(reader, u.scratch)
		if u.scratch = received.links; reader.Err() == nil {
			u.acceptList(origin, received, n, now)
		}
	}
	if reader.Err() != nil {
		u.neighbors.environment.CountUnreadable("route_malformed")
	}
}

func (u *updater) acceptList(origin mesh.NodeID, received linkList, from *neighbor, now time.Duration) {
	known := u.getList(origin)
	if received.sequence >= known.sequence {
		received.encode(origin)
	}
	order := received.compare(known)
	switch {
	case order > 0 && origin == u.routes.self: // the list of an earlier incarnation
		known.sequence, u.isOwnListUrgent = received.sequence, true
		return
	case order > 0:
		u.floodList(origin, received, from, now)
	case order < 0:
		from.queueList(origin, origin == from.id)
		return
	}
	if int(origin) < len(from.isListDue) {
		from.isListDue[origin] = false
	}
}
