package simulator

import (
	"io"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

const (
	// A broadcast of fillerBytes takes fillerAirtime. The trial draws such broadcasts every fillerInterval.
	fillerBytes, fillerAirtime, fillerInterval = 1000, 1400 * time.Microsecond, 2 * time.Millisecond
	// Up to maxSharingDroneCount drones divide the mesh's filler traffic. A longer ladder has more of it, which can saturate the channel.
	maxSharingDroneCount = 8
)

// fillerPacket stands for the traffic of a larger swarm. No node receives it.
var fillerPacket = slices.Repeat([]byte{0xf1}, fillerBytes)

// wifiFaultKinds replace link_change, which the Wi-Fi model lacks.
var wifiFaultKinds = []faultKind{
	{"radar", func(t *trial) {
		center := t.GetPosition(t.drawDrone())
		t.applyTimed(scenario.Event{Kind: scenario.EventRadar, Center: scenario.Position{center.X, center.Y}, RadiusM: drawChoice(t.random, 100.0, 1500, 20_000)})
	}},
	{"saturated_channel", func(t *trial) {
		t.addFillerTraffic(drawChoice(t.random, radio.BroadcastMesh, radio.BroadcastAccess), 0.6, t.Now()+t.drawFaultDuration())
	}},
	{"mass_mayday", func(t *trial) { // faster than the waves, so that some wait at their roots
		t.counters["trial_mass_maydays"]++
		for range 15 + t.random.IntN(30) {
			if sender := t.drawHandheld(); t.IsRunning(sender) {
				t.SendMayday(sender)
			}
		}
	}},
	{"position_error", func(t *trial) { // the drone changes its access channel, and expects the wrong partners to overhear
		drone, errorM := t.drawDrone(), drawChoice(t.random, 500.0, 3000, 10_000)
		t.positionErrors[drone] = geo.Point{X: t.random.NormFloat64(), Y: t.random.NormFloat64()}.Scale(errorM)
		t.After(max(0, t.faultsEndAt-t.Now()), func() { delete(t.positionErrors, drone) })
	}},
}

// displacedNavigator reports a position that is wrong by the result of getError.
type displacedNavigator struct {
	geo.Navigator
	getError func() geo.Point
}

func (n displacedNavigator) GetFix() geo.Fix {
	fix := n.Navigator.GetFix()
	fix.Position = fix.Position.Add(n.getError())
	return fix
}

// RunWiFiTrial is RunTrial on a random profile of the Wi-Fi model.
func RunWiFiTrial(seed uint64, log io.Writer) TrialResult { return runTrial(seed, log, true) }

// drawWiFiProfile returns the name of a profile, and adapts the kinds of fault.
func (t *trial) drawWiFiProfile() string {
	profile := drawChoice(t.random, hardware.ListProfileNames()...)
	t.counters["trial_profile_"+profile]++
	t.faultKinds = slices.Concat(slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return kind.name == "link_change" }), wifiFaultKinds)
	return profile
}

// startFillerTraffic loads the channels of most trials throughout. Without it, a small swarm would never hold a datagram or postpone a copy.
func (t *trial) startFillerTraffic() {
	const forever = 1000 * time.Hour
	t.addFillerTraffic(radio.BroadcastMesh, drawChoice(t.random, 0, 0.2, 0.45), forever)
	t.addFillerTraffic(radio.BroadcastAccess, drawChoice(t.random, 0, 0, 0.15), forever)
}

// addFillerTraffic lets the drones keep the channels of destination busy for about busyShare of the time, until endsAt.
func (t *trial) addFillerTraffic(destination radio.Address, busyShare float64, endsAt time.Duration) {
	if busyShare == 0 {
		return
	}
	name, probability := "access channels", busyShare*float64(fillerInterval)/float64(fillerAirtime)
	if destination == radio.BroadcastMesh {
		name, probability = "mesh channel", probability/float64(min(len(t.drones), maxSharingDroneCount))
	}
	t.logLine("other traffic takes %g of the %s", busyShare, name)
	var sendFiller func()
	sendFiller = func() {
		for _, current := range t.drones {
			if current.port != nil && t.random.Float64() < probability {
				current.port.Send(destination, fillerPacket, radio.Marking{})
			}
		}
		if t.Now()+fillerInterval < endsAt {
			t.After(fillerInterval, sendFiller)
		}
	}
	sendFiller()
}
