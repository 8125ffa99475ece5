package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// One trial in tunnelTrialPeriod has handhelds that hear no drone.
const tunnelTrialPeriod = 10

// tunnelFaultKinds join the others in such a trial, twice, so that most of its episodes have one.
var tunnelFaultKinds = []faultKind{
	{"relay_crash", func(t *trial) {
		t.crashNode(mesh.HandheldID(t.random.IntN(t.ladder.TunnelDepth)), drawChoice(t.random, scenario.DiskSame, scenario.DiskSame, scenario.DiskEmpty))
	}},
	{"no_coverage", (*trial).removeCoverage},
}

// drawTunnel puts one to three handhelds behind the first.
func (t *trial) drawTunnel() {
	ladder := &t.ladder
	ladder.TunnelDepth = 1 + t.random.IntN(3)
	ladder.HandheldCells = slices.Concat(slices.Repeat(ladder.HandheldCells[:1], ladder.TunnelDepth), ladder.HandheldCells)
	t.faultKinds = slices.Concat(t.faultKinds, tunnelFaultKinds, tunnelFaultKinds)
	t.counters["trial_tunnels"]++
}

// removeCoverage cuts all handhelds off from the drones, possibly beyond the episode, and sends urgent messages that the others then carry.
// Their sender often stays away for longer, so that only a carrier can submit them.
func (t *trial) removeCoverage() {
	duration := t.drawDuration(time.Second, 8*time.Second)
	t.logLine("no handheld has a link to a drone for %v", duration)
	for _, handheld := range t.handhelds {
		for _, drone := range t.drones {
			t.cutLink(handheld.id, drone.id, duration)
			t.cutLink(drone.id, handheld.id, duration)
		}
	}
	sender := t.drawHandheld()
	for index := 0; index < 4 && t.IsRunning(sender); index++ {
		request := message.Request{Content: message.Content{Channel: message.AllHands, Body: fmt.Append(nil, t.random.Uint64()), Urgent: t.random.IntN(3) > 0}}
		if t.random.IntN(2) == 0 {
			request.Channel, request.Recipients = "", []mesh.NodeID{t.drawHandheld(), t.drawHandheld()}
		}
		t.SendMessage(sender, request)
	}
	if absence := t.drawDuration(time.Second, 15*time.Second); t.random.IntN(2) == 0 {
		t.After(duration-mesh.TickInterval, func() { t.setOffline(sender, absence) })
	}
}
