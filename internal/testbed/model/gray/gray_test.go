package gray

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// effects counts what happens to 1,000 scans and to as many packets of 600 and of 601 bytes.
type effects struct {
	blankScans, slowScans, lostSmallPackets, lostLargePackets int
	syncDuration                                              time.Duration
}

func measureEffects(drone *Drone) effects {
	const sampleCount = 1000
	measured := effects{lostSmallPackets: sampleCount, lostLargePackets: sampleCount, syncDuration: drone.GetMinSyncDuration()}
	for range sampleCount {
		defect := drone.DrawDefect()
		if defect.IsBlank {
			measured.blankScans++
		}
		if defect.ScaleDuration(time.Second) == 10*time.Second {
			measured.slowScans++
		}
		drone.FilterPackets(func(radio.Packet) { measured.lostSmallPackets-- })(radio.Packet{Data: make([]byte, 600)})
		drone.FilterPackets(func(radio.Packet) { measured.lostLargePackets-- })(radio.Packet{Data: make([]byte, 601)})
	}
	return measured
}

func TestEachFaultHasOnlyItsEffectAndOnlyWhileItLasts(t *testing.T) {
	for event, expected := range map[scenario.Event]effects{
		{Fault: scenario.GrayWrongResults}:                  {blankScans: 1000},
		{Fault: scenario.GrayWrongResults, Share: new(0.1)}: {blankScans: 100},
		{Fault: scenario.GrayLargePacketLoss}:               {lostLargePackets: 900},
		{Fault: scenario.GraySlowScan}:                      {slowScans: 1000},
		{Fault: scenario.GraySlowDisk}:                      {syncDuration: 800 * time.Millisecond},
	} {
		var now time.Duration
		drone := NewDrone(1, mesh.DroneID(0), func() time.Duration { return now })
		event.ForS = 2
		drone.Inject(event, time.Second)
		assert.Zero(t, measureEffects(drone), event.Fault)
		now = time.Second
		actual := measureEffects(drone)
		assert.InDelta(t, expected.blankScans, actual.blankScans, 30, event.Fault)
		assert.InDelta(t, expected.lostLargePackets, actual.lostLargePackets, 30, event.Fault)
		actual.blankScans, actual.lostLargePackets = expected.blankScans, expected.lostLargePackets
		assert.Equal(t, expected, actual, event.Fault)
		now = 3 * time.Second
		assert.Zero(t, measureEffects(drone), event.Fault)
	}
}
