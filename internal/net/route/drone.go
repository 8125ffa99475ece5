package route

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// reviewInterval is the period of a drone's pass over its directory.
	reviewInterval = 250 * time.Millisecond
	// loopCost is added for a neighbor that the datagram has just passed, or whose route may lead back.
	loopCost, sharedReturnCost = 8, 30

	// beaconBudgetSeconds of a link's control budget make one beacon. Ten beacons a second then leave half
	// of the budget to packet headers and leases.
	beaconBudgetSeconds = 0.05
	// minBeaconBytes lets routing work on a radio whose control budget is smaller.
	minBeaconBytes = 300
	// beaconReserveBytes is room for the motion before the role's part of a beacon, and for the last entry in it.
	beaconReserveBytes = 56
	// maxAdvertisedLinks bounds the mesh links in a beacon to handhelds.
	maxAdvertisedLinks = 16
)

// droneRole relays datagrams and maintains the tables for that.
type droneRole struct {
	environment *mesh.Environment
	neighbors   *neighborTable
	forwarder   *forwarder
	routes      routeTable
	topology    topology
	updater     updater
	directory   directory
	status      []byte
	unheard     []mesh.NodeID // the handhelds whose anchor this is, and that have no link to it, as of the latest review

	routeGrowth        growthMeter
	nextReviewTime     time.Duration
	reachableObservers []func(mesh.NodeID)
}

func newDroneRole(config Config, neighbors *neighborTable, forwarder *forwarder) *droneRole {
	environment, now := config.Environment, config.Environment.Clock.Now()
	d := &droneRole{
		environment: environment, neighbors: neighbors, forwarder: forwarder,
		routeGrowth: growthMeter{time: now}, nextReviewTime: now,
		routes: routeTable{
			self: environment.Self.ID, neighbors: neighbors, isMember: config.Keyring.IsMember,
			reachableCount: 1, sequence: uint8(environment.Random.Uint32()),
		},
	}
	d.topology = newTopology(neighbors, &d.routes, &d.updater.linkGraph, config.MeshRadio)
	d.updater = updater{linkGraph: linkGraph{routes: &d.routes}, neighbors: neighbors, topology: &d.topology, handleNewContact: d.directory.requestVicinity, handleFloodLink: d.directory.repeatNews, growth: &d.routeGrowth}
	config.Link.SetMeshFilter(d.filterBeacon)
	d.directory.start(config, neighbors, forwarder, &d.routes)
	d.updater.random = d.directory.news.random
	return d
}

// filterBeacon implements link.MeshFilter, which is called only on a shared channel.
func (d *droneRole) filterBeacon(id mesh.NodeID, address radio.Address, signalDBm float64) bool {
	isAdmitted := d.topology.recordBeacon(id, address, signalDBm)
	if !d.neighbors.isShared {
		d.updater.start(d.environment.Clock.Now())
	}
	return isAdmitted
}

func (d *droneRole) runTimers(now time.Duration) {
	if now >= d.nextReviewTime {
		d.nextReviewTime = now + reviewInterval
		d.reviewRecords(now)
		d.directory.runReview(now)
		if d.routeGrowth.addSample(d.routes.reachableCount, now); d.hasAllRoutes(now) {
			d.directory.completeStart(now)
		}
		if d.neighbors.isShared {
			d.topology.reviewLinks(now, d.hasAllRoutes(now))
			d.updater.review(now)
		}
	}
	if d.neighbors.isShared {
		d.updater.runTimers(now)
		d.topology.setCopyPriority(d.neighbors.environment.CopyPriority, now)
	}
	d.directory.serveOutboxes(now)
}

func (d *droneRole) handleLinkUp(n *neighbor) {
	if n.id.IsDrone() && d.neighbors.isShared {
		d.updater.handleLinkUp(n, d.environment.Clock.Now())
	}
}

func (d *droneRole) handleLinkDown(n *neighbor) {
	if d.neighbors.isShared && n.metrics != nil {
		n.holdEndTime, d.routes.held = n.link.GetHeardTime()+holdTime, append(d.routes.held, n)
		d.environment.Counters["route_holds"]++
	} else if d.neighbors.isShared && n.id.IsDrone() {
		// A link that breaks before its first routes are computed is not held, but may be listed already.
		d.updater.isOwnListUrgent = d.updater.isOwnListUrgent || d.updater.findDistance(uint16(d.routes.self), uint16(n.id)) != 0
	} else if n.id.IsDrone() {
		d.routes.recomputeRoutesVia(n)
	} else if known := d.directory.getRecord(n.id); known != nil {
		known.linkDownTime = d.environment.Clock.Now()
	}
}

// A drone's beacon has a header: one parameter of the access channel, its status, and the number of drones
// that it reaches. Handhelds then get its partition, those that it does not hear, and its best mesh links.
// Drones get one parameter of the mesh channel, and routes.
func (d *droneRole) appendBeacon(buffer wire.Buffer, radioInterface link.Interface, now time.Duration) wire.Buffer {
	budget := int(d.neighbors.layer.GetControlBytesPerSecond(radioInterface) * beaconBudgetSeconds)
	limit := len(buffer) + min(max(budget, minBeaconBytes), link.MaxBeaconBytes) - beaconReserveBytes
	limit = min(limit, link.MaxBeaconBytes-beaconReserveBytes/2) // an advertisement of cells may precede
	buffer = appendEstimate(buffer, d.neighbors.accessPredictor.TakeEstimate()).Bytes(d.status).Size(d.routes.reachableCount)
	if radioInterface != link.InterfaceMesh {
		return d.appendMeshLinks(d.appendUnheard(buffer.Node(d.routes.getPartition())), now)
	}
	buffer = appendEstimate(buffer, d.neighbors.meshPredictor.TakeEstimate())
	if d.neighbors.isShared {
		return buffer // link lists travel in updates
	}
	return d.routes.appendRoutes(buffer, limit, now)
}

// appendMeshLinks appends the IDs and distances of the best mesh links, for findAdvertisedCost.
func (d *droneRole) appendMeshLinks(buffer wire.Buffer, now time.Duration) wire.Buffer {
	sorted := slices.SortedStableFunc(slices.Values(d.neighbors.drones), func(a, b *neighbor) int {
		return cmp.Compare(d.neighbors.getLinkCost(a, now), d.neighbors.getLinkCost(b, now))
	})
	for _, n := range sorted[:min(len(sorted), maxAdvertisedLinks)] {
		buffer = buffer.Node(n.id).Size(toDistance(d.neighbors.getLinkCost(n, now)))
	}
	return buffer
}

func (d *droneRole) readBeacon(reader *wire.Reader, n *neighbor, now time.Duration) {
	if n.id.IsHandheld() {
		estimate, preferred, epoch := readEstimate(reader), readPreferences(reader), readEpoch(reader)
		if reader.Err() == nil {
			d.neighbors.accessPredictor.AddEstimate(estimate)
			n.epoch = epoch
			d.locateHandheld(n, preferred, now)
		}
		return
	}
	d.neighbors.readDroneHeader(reader, n)
	d.neighbors.meshPredictor.AddEstimate(readEstimate(reader))
	if !reader.More() {
		return
	}
	if d.neighbors.isShared { // the neighbor has had no update yet
		n.requestEndTime = now + requestLifetime
		return
	}
	if isFirstTable := !n.getMetric(n.id).isValid; isFirstTable && !d.routes.isReachable(n.id) {
		d.directory.requestVicinity(n.id)
	}
	d.routes.readRoutes(reader, n)
}

// getReturnCost returns the cost of a neighbor that a datagram has just passed. It exceeds that of most links.
func (d *droneRole) getReturnCost() float64 {
	if d.neighbors.isShared {
		return sharedReturnCost
	}
	return loopCost
}

// findRelay compares the neighbors by the cost of the link and of the rest of the path, so that datagrams
// spread over parallel paths as queues grow. A path to a handheld ends at its anchor. If the link from there,
// or from this drone, is weak, queued or broken, any neighbor that the handheld prefers may deliver instead.
func (d *droneRole) findRelay(q *query, maxCost float64, now time.Duration) (best hop) {
	target, exitCost, preferred := d.findTarget(q)
	if d.neighbors.isShared && preferred == nil && target != d.routes.self && d.routes.isReachable(target) {
		detour := d.updater.avoidReturn(d.updater.findDetour(target, q.blocked), target, q.trace)
		if detour.remaining += toDistance(exitCost); detour.next != nil && (math.IsInf(maxCost, 1) || d.updater.findUsable(q.destination) == nil) {
			return detour
		}
	}
	for _, n := range d.neighbors.drones {
		m, penalty := n.getMetric(target), 0.0
		switch {
		case slices.Contains(preferred, uint16(n.id)):
			m.distance = 0
		case !m.isValid || n.id == q.destination:
			continue
		case !d.neighbors.isShared && d.routes.routes[target].mayLeadBack(n, m):
			penalty = loopCost
		}
		if slices.Contains(q.trace, n.id) {
			penalty += d.getReturnCost()
		}
		remaining := float64(m.distance)/hopDistance + exitCost
		if remaining+penalty+1 >= maxCost {
			continue
		}
		if cost := remaining + penalty + d.neighbors.getSendingCost(n, q, now); cost < maxCost {
			best, maxCost = hop{next: n, remaining: toDistance(remaining)}, cost
		}
	}
	return best
}
