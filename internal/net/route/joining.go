package route

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// After a simultaneous boot, gossip needs a time proportional to the size of the swarm to bring every
// handheld to every drone. Routes go first. Meanwhile each handheld is registered at a rendezvous
// drone that follows from its ID, and a datagram for an unlocated handheld heads for that drone until
// it meets a drone that has the record.
const (
	// settlingTime is how long a table must not have grown to be complete.
	settlingTime = time.Second
	// protocolRegistration carries directory records to a rendezvous drone.
	protocolRegistration mesh.Protocol = 0
	// maxRegistrationCount is the number of handhelds that a drone registers per reviewInterval.
	maxRegistrationCount = 12
	// registrationTime is the time allowed for a drone's registrations to be sent and to arrive.
	registrationTime = 2500 * time.Millisecond
)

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

func (d *droneRole) hasAllRoutes(now time.Duration) bool {
	isAhead := func(n *neighbor) bool { return isBehind(d.routeGrowth.count, n.reachableCount) }
	return now-d.routeGrowth.time >= settlingTime && !slices.ContainsFunc(d.neighbors.drones, isAhead)
}

// hasJoined reports whether the drone can locate every node, by its directory or by the rendezvous drones.
func (d *droneRole) hasJoined(now time.Duration) bool {
	isAhead := func(n *neighbor) bool { return isBehind(d.directory.count, n.recordCount) }
	hasAllRecords := now-d.directoryGrowth.time >= settlingTime && !slices.ContainsFunc(d.neighbors.drones, isAhead)
	return d.hasAllRoutes(now) && (hasAllRecords || now-d.routeGrowth.time >= settlingTime+registrationTime)
}

// getRendezvous returns the rendezvous drone of handheld. Drones that reach the same drones agree on it.
func (d *droneRole) getRendezvous(handheld mesh.NodeID) mesh.NodeID {
	const goldenRatio = 0x9e3779b97f4a7c15 // Fibonacci hashing spreads consecutive IDs
	idCount := max(len(d.routes.routes)-1, int(d.routes.self))
	for index := int(uint64(handheld) * goldenRatio >> 40); ; index++ {
		if id := mesh.DroneID(index % idCount); d.routes.isReachable(id) { // true at least for this drone
			return id
		}
	}
}

// advanceJoining sends the record of each handheld whose anchor this is to its rendezvous drone, once per
// link, while gossip is still bringing handhelds long after the last route.
func (d *droneRole) advanceJoining(now time.Duration) {
	d.routeGrowth.addSample(d.routes.reachableCount, now)
	d.directoryGrowth.addSample(d.directory.count, now)
	growthTime := d.directoryGrowth.time
	if now-growthTime >= settlingTime || growthTime-d.routeGrowth.time < settlingTime || !d.hasAllRoutes(now) {
		return
	}
	count := 0
	for _, up := range d.neighbors.getHandhelds() {
		n := up.Context.(*neighbor)
		if known := d.directory.getRecord(n.id); known != nil && n.isAnchor && !n.isRegistered && count < maxRegistrationCount {
			n.isRegistered, count = true, count+1
			d.forwarder.Send(d.getRendezvous(n.id), protocolRegistration, mesh.ClassControl, appendLocation(wire.Buffer{}.Size(n.id.Index()), known.location, now))
			d.environment.Counters["route_registrations"]++
		}
	}
}

func (d *droneRole) handleRegistration(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	if !origin.ID.IsDrone() {
		reader.Fail()
	}
	d.directory.readRecords(reader, d.environment.Clock.Now())
	if reader.Err() != nil {
		d.environment.Counters["route_malformed"]++
	}
}
