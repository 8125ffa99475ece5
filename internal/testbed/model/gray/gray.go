// Package gray models the faults with which a drone runs on and reports no error. Real processes and the
// simulator share it.
package gray

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// The effects of the faults, as docs/scenarios.md states them.
const (
	maxSmallPacketBytes = 600
	largePacketLoss     = 0.9
	scanSlowdown        = 10
	slowSyncDuration    = 800 * time.Millisecond
	// These are the fields of person.BitFlips.
	flippedWeightCount, flippedActivationInterval = 1, 1000
)

// seedStream separates this package's randomness from the other uses of the scenario's seed.
const seedStream = 0x67726179 << 32

// Drone holds the gray faults of one drone. It is safe for concurrent use.
type Drone struct {
	getNow func() time.Duration

	mutex  sync.Mutex
	faults []fault
	// The streams are separate, so that the drone's traffic does not select its wrong scans.
	scanRandom, packetRandom *rand.Rand
}

type fault struct {
	kind       scenario.GrayFault
	share      float64
	start, end time.Duration
}

// NewDrone returns drone id of the scenario with seed, without a fault. getNow returns the time of the trace.
func NewDrone(seed uint64, id mesh.NodeID, getNow func() time.Duration) *Drone {
	return &Drone{
		getNow: getNow, scanRandom: rand.New(rand.NewPCG(seed, seedStream|uint64(id))), packetRandom: rand.New(rand.NewPCG(^seed, seedStream|uint64(id))),
	}
}

// Inject adds the fault of a gray event that starts at the given time of the trace.
func (d *Drone) Inject(event scenario.Event, start time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.faults = slices.DeleteFunc(d.faults, func(earlier fault) bool { return earlier.end <= d.getNow() })
	d.faults = append(d.faults, fault{event.Fault, event.GetShare(), start, start + event.ForS.Duration()})
}

// getShare returns the largest share among the faults of kind that are in effect, or zero.
func (d *Drone) getShare(kind scenario.GrayFault) (share float64) {
	for _, current := range d.faults {
		if now := d.getNow(); current.kind == kind && now >= current.start && now < current.end {
			share = max(share, current.share)
		}
	}
	return share
}

// DrawDefect returns the defect of a scan that starts now.
func (d *Drone) DrawDefect() (defect workmodel.Defect) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defect.IsBlank = d.scanRandom.Float64() < d.getShare(scenario.GrayWrongResults)
	if share := d.getShare(scenario.GrayFlippedWeights); share > 0 && d.scanRandom.Float64() < share {
		defect.BitFlips.WeightCount, defect.BitFlips.Seed = flippedWeightCount, d.scanRandom.Uint64()
	}
	if share := d.getShare(scenario.GrayFlippedActivations); share > 0 && d.scanRandom.Float64() < share {
		defect.BitFlips.ActivationInterval, defect.BitFlips.Seed = flippedActivationInterval, d.scanRandom.Uint64()
	}
	if d.getShare(scenario.GraySlowScan) > 0 {
		defect.Slowdown = scanSlowdown
	}
	return defect
}

// GetMinSyncDuration returns the least duration of a disk sync that starts now.
func (d *Drone) GetMinSyncDuration() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.getShare(scenario.GraySlowDisk) > 0 {
		return slowSyncDuration
	}
	return 0
}

// FilterPackets returns a function that passes to receive the packets that the drone does not lose.
func (d *Drone) FilterPackets(receive func(radio.Packet)) func(radio.Packet) {
	return func(packet radio.Packet) {
		if len(packet.Data) <= maxSmallPacketBytes || !d.drawLargePacketLoss() {
			receive(packet)
		}
	}
}

func (d *Drone) drawLargePacketLoss() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.getShare(scenario.GrayLargePacketLoss) > 0 && d.packetRandom.Float64() < largePacketLoss
}
