package route

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// maintenanceInterval is the period of a drone's checks for absent and returning handhelds.
	maintenanceInterval = 250 * time.Millisecond
	// settlingTime is how long a table must not have grown to be complete.
	settlingTime = time.Second

	// lastHopCost is the assumed cost of the link from an anchor to its handheld.
	lastHopCost = 1.5 * hopCost
	// unlistedCost is added to it if the anchor is a neighbor that does not list the handheld.
	unlistedCost = 4 * hopCost
	// loopCost is added for a neighbor that the datagram has just passed, or whose route may lead back.
	loopCost = 8 * hopCost
	// listDistance is the distance to an anchor within which neighbors may hear its handhelds.
	listDistance = 6 * hopDistance
)

// droneRole relays datagrams and maintains the tables for that.
type droneRole struct {
	environment *mesh.Environment
	neighbors   *neighborTable
	forwarder   *forwarder
	routes      routeTable
	directory   directory
	status      []byte

	routeGrowth, directoryGrowth growthMeter
	nextMaintenance              time.Duration
	handledFlipCount             int // routes.flipCount at the last maintenance

	handheldCursor     mesh.NodeID
	nextHandheldList   time.Duration
	lostHandhelds      []lostHandheld
	reachableObservers []func(mesh.NodeID)
}

// growthMeter records when a count last grew by more than 1%.
type growthMeter struct {
	time  time.Duration
	count int
}

// isBehind reports whether a table of count entries lacks over 1% of one of otherCount.
func isBehind(count, otherCount int) bool { return count*100 < otherCount*99 }

func (m *growthMeter) addSample(count int, now time.Duration) {
	if isBehind(m.count, count) {
		*m = growthMeter{now, count}
	}
}

func newDroneRole(config Config, tuning Tuning, neighbors *neighborTable, forwarder *forwarder) *droneRole {
	environment, now := config.Environment, config.Environment.Clock.Now()
	d := &droneRole{
		environment: environment, neighbors: neighbors, forwarder: forwarder,
		routeGrowth: growthMeter{time: now}, directoryGrowth: growthMeter{time: now}, nextMaintenance: now,
		routes: routeTable{
			self: environment.Self.ID, neighbors: neighbors, isMember: config.Keyring.IsMember,
			reachableCount: 1, sequence: uint8(environment.Random.Uint32()),
		},
	}
	// Neighbors that start their rotations at different records fill an empty directory in parallel.
	d.directory = directory{routes: &d.routes, scopeDistance: tuning.ScopeHops * 3 * hopDistance / 2, refreshCursor: environment.Random.IntN(int(maxDirectoryID))}
	forwarder.Handle(protocolRegistration, d.handleRegistration)
	return d
}

func (d *droneRole) runTimers(now time.Duration) {
	if now < d.nextMaintenance {
		return
	}
	d.nextMaintenance = now + maintenanceInterval
	d.routeGrowth.addSample(d.routes.reachableCount, now)
	d.directoryGrowth.addSample(d.directory.count, now)
	if d.handledFlipCount != d.routes.flipCount {
		d.handledFlipCount = d.routes.flipCount
		d.adoptHandhelds(now)
		d.findReconnectedHandhelds()
	}
	d.detectAbsence(now)
	d.registerHandhelds(now)
	returned := d.directory.returned
	d.directory.returned = nil
	for _, id := range returned {
		for _, observer := range d.reachableObservers {
			observer(id)
		}
	}
}

func (d *droneRole) hasAllRoutes(now time.Duration) bool {
	isAhead := func(n *neighbor) bool { return isBehind(d.routeGrowth.count, n.drone.reachableCount) }
	return now-d.routeGrowth.time >= settlingTime && !slices.ContainsFunc(d.neighbors.drones, isAhead)
}

func (d *droneRole) isReady(now time.Duration) bool {
	isAhead := func(n *neighbor) bool { return isBehind(d.directory.count, n.drone.recordCount) }
	hasAllRecords := now-d.directoryGrowth.time >= settlingTime && !slices.ContainsFunc(d.neighbors.drones, isAhead)
	// If gossip has not brought all handhelds after registrationTime, the rendezvous drones have them.
	return d.hasAllRoutes(now) && (hasAllRecords || now-d.routeGrowth.time >= settlingTime+registrationTime)
}

func (d *droneRole) isReachable(id mesh.NodeID) bool {
	if id.IsDrone() {
		return d.routes.isReachable(id)
	}
	known, _ := d.directory.getLocation(id)
	return d.directory.isUsable(known)
}

func (d *droneRole) getNeighborSet() (set neighborSet) {
	for _, n := range d.neighbors.drones {
		set |= n.drone.bit
	}
	return set
}

func (d *droneRole) handleLinkUp(n *neighbor) {
	if n.drone == nil {
		return
	}
	const setSize = 32
	n.drone.bit = 1 << bits.TrailingZeros32(^uint32(d.getNeighborSet()))
	if n.drone.bit == 0 {
		n.drone.bit = 1 << (n.id % setSize)
	}
	// The link has no measurements until its first beacon.
	n.drone.linkDistance, d.routes.hasNewLink = maxLinkDistance/2, true
}

func (d *droneRole) handleLinkDown(n *neighbor) {
	if n.drone != nil {
		d.routes.recomputeRoutesVia(n)
	} else if n.isAnchor {
		d.scheduleAbsenceCheck(n.id)
	}
}

// findAnchor returns the drone toward which datagrams for handheld go, the cost from there, and whether it is
// so near that a neighbor may serve the handheld.
func (d *droneRole) findAnchor(handheld mesh.NodeID) (anchor mesh.NodeID, exitCost float64, isNear bool) {
	known, isKnown := d.directory.getLocation(handheld)
	if !isKnown {
		return d.getRendezvous(handheld), lastHopCost, true
	}
	anchor = known.getAnchor()
	if distance, _ := d.routes.getDistance(anchor); distance > listDistance {
		return anchor, lastHopCost, false
	}
	if n := d.neighbors.getNeighbor(anchor); n != nil && n.drone.hasHandhelds {
		if advertised, found := n.findHandheldEdge(handheld); found {
			return anchor, advertised.getCost(), true
		}
		return anchor, lastHopCost + unlistedCost, true
	}
	return anchor, lastHopCost, true
}

// findRelay compares the neighbors by the cost of the link and of the rest of the path, so that datagrams
// spread over parallel paths as queues grow. A path to a handheld ends at any neighbor that serves it, or
// else at its anchor.
func (d *droneRole) findRelay(q *query, maxCost float64, now time.Duration) (best hop) {
	target, exitCost, mayBeListed := q.destination, 0.0, false
	if q.destination.IsHandheld() {
		target, exitCost, mayBeListed = d.findAnchor(q.destination)
	}
	evaluate := func(n *neighbor) {
		remaining, penalty := math.Inf(1), 0.0
		if m := n.drone.getMetric(target); m.isValid && n.id != q.destination {
			remaining = float64(m.distance)*distanceUnit + exitCost
			if d.routes.mayBeStaleOrLooping(target, n, m) {
				penalty = loopCost
			}
		}
		if mayBeListed && n.quality.getCost()+hopCost < maxCost {
			if advertised, found := n.findHandheldEdge(q.destination); found {
				remaining, penalty = advertised.getCost(), 0
			}
		}
		if remaining+penalty+hopCost >= maxCost {
			return
		}
		cost := remaining + penalty + d.neighbors.getLinkCost(n, q, now)
		if slices.Contains(q.trace, n.id) {
			cost += loopCost
		}
		if cost < maxCost {
			best, maxCost = hop{n, int(remaining / distanceUnit)}, cost
		}
	}
	// The table's own choice goes first, because its cost rules out most others cheaply.
	var via *neighbor
	if d.routes.isReachable(target) && target != d.routes.self {
		via = d.routes.routes[target].via
		evaluate(via)
	}
	for _, n := range d.neighbors.drones {
		if n != via {
			evaluate(n)
		}
	}
	return best
}
