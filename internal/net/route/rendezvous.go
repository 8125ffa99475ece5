package route

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// After a simultaneous boot, gossip needs a time proportional to the size of the swarm to bring every
// handheld to every drone. Routes go first. Meanwhile each handheld is registered at a rendezvous
// drone that follows from its ID, and a datagram for an unlocated handheld heads for that drone until
// it meets a drone that has the record.
const (
	// protocolRegistration carries directory records to a rendezvous drone.
	protocolRegistration mesh.Protocol = 0
	// maxRegistrationCount is the number of handhelds that a drone registers per maintenanceInterval.
	maxRegistrationCount = 12
	// registrationTime is the time allowed for a drone's registrations to be sent and to arrive.
	registrationTime = 2500 * time.Millisecond
)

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

// registerHandhelds sends the record of each handheld whose anchor this is to its rendezvous drone,
// once per link, while gossip is still bringing handhelds long after the last route.
func (d *droneRole) registerHandhelds(now time.Duration) {
	growthTime := d.directoryGrowth.time
	if now-growthTime >= settlingTime || growthTime-d.routeGrowth.time < settlingTime || !d.hasAllRoutes(now) {
		return
	}
	registrationCount := 0
	for _, up := range d.neighbors.getHandhelds(0) {
		n := up.Context.(*neighbor)
		known, isKnown := d.directory.getLocation(n.id)
		if !n.isAnchor || n.isRegistered || !isKnown || n.id.IsCamera() {
			continue
		}
		var writer recordWriter
		writer.writeRecord(n.id, known, now)
		d.forwarder.Send(d.getRendezvous(n.id), protocolRegistration, mesh.ClassControl, writer.buffer)
		n.isRegistered = true
		d.environment.Counters["route_registrations"]++
		registrationCount++
		if registrationCount == maxRegistrationCount {
			return
		}
	}
}

func (d *droneRole) handleRegistration(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	if !origin.ID.IsDrone() {
		reader.Fail()
	}
	d.directory.readRecords(reader, 0, d.environment.Clock.Now())
	if reader.Err() != nil {
		d.environment.Counters["route_malformed"]++
	}
}
