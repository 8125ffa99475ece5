package link

import (
	"time"
)

// In a large swarm, the drones in the middle sense most senders of a wide mesh channel, and get the fewest frames. They also relay the
// most. Such a mesh therefore sends fewer beacons and larger batches, and measures each drone's backlog. See journal/starved-drones.md.
const (
	// CrowdedDroneCount is the number of heard drones from which a drone is crowded.
	CrowdedDroneCount = 48
	// crowdedHoldFactor multiplies holdPolicy.holdsPerFrame.
	crowdedHoldFactor = 2
	// backlogMemory is the time constant of the mean backlog. It covers a few acknowledgements of each link.
	backlogMemory = 600 * time.Millisecond
)

// crowdedBeaconDelay is added to the interval of mesh beacons, each of which is louder than the frames of a wide channel.
var crowdedBeaconDelay = wait{0.2, 0.35, time.Second}

// backlogMeter averages the bytes in flight in laneBatch of a drone's mesh radio.
type backlogMeter struct {
	meanBytes  float64
	sampleTime time.Duration
}

// SetHeardDroneCount tells a drone how many others it hears on a shared mesh channel.
func (l *Layer) SetHeardDroneCount(count int) {
	r := l.interfaces[InterfaceMesh]
	r.isCrowded = count >= CrowdedDroneCount && !r.isNarrowMesh()
}

// getCrowdedBeaconDelay returns the present value of crowdedBeaconDelay, or 0 if r is no crowded mesh.
func (r *radioInterface) getCrowdedBeaconDelay() time.Duration {
	if !r.isCrowded {
		return 0
	}
	return r.contention.getWait(crowdedBeaconDelay)
}

func (b *burstTransport) getHoldsPerFrame() int {
	if b.radio.isCrowded {
		return crowdedHoldFactor * b.policy.holdsPerFrame
	}
	return b.policy.holdsPerFrame
}

// MeasureBatchBacklog returns the mean bytes of batches that a drone's mesh radio has been given and that are unacknowledged. It takes
// a sample, and must be called several times a second. A link that is being probed does not count, because no further frame helps it.
func (l *Layer) MeasureBatchBacklog() float64 {
	m, byteCount := &l.interfaces[InterfaceMesh].backlog, 0
	for _, n := range l.table.up {
		if !n.Peer.ID.IsDrone() { // the drones come first
			break
		}
		if !n.isProbing {
			byteCount += n.session.sender.lanes[laneBatch].airBytes
		}
	}
	elapsed := l.now - m.sampleTime
	m.meanBytes += (float64(byteCount) - m.meanBytes) * float64(elapsed) / float64(elapsed+backlogMemory)
	m.sampleTime = l.now
	return m.meanBytes
}
