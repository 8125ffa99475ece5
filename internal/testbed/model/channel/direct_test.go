package channel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

// basementScenario has h0 under rubble directly below the drone. h1 is 100 m from it, and h2 another 150 m.
const basementScenario = `
area: {width_m: 400, height_m: 400}
drones: [{name: fleet, count: 1, speed_mps: [0, 0], region: [0, 0, 0, 0]}]
handhelds:
  - {name: inside, count: 1, placement: {kind: point, at: [0, 0]}, drone_loss_db: 60}
  - {name: door, count: 1, placement: {kind: point, at: [100, 0]}, drone_loss_db: 10}
  - {name: street, count: 1, placement: {kind: point, at: [250, 0]}}
radio:
  drone: {correlation_time_s: 1}
  handheld: {loss: 0, shadowing_sigma_db: 0}
`

const directRadio = "  direct: {loss: 0, shadowing_sigma_db: 0, device_mbit: 5}"

func (f *fixture) listBroadcastReceivers(source mesh.NodeID) map[mesh.NodeID]bool {
	receivers := map[mesh.NodeID]bool{}
	collect := func(id mesh.NodeID, _ radio.Packet) { receivers[id] = true }
	f.runTicks(time.Second, 50*time.Millisecond, func() { f.sendTimestamp(source, radio.BroadcastAccess, 100) }, collect)
	f.runTicks(time.Second, 50*time.Millisecond, func() {}, collect)
	return receivers
}

func TestHandheldsHearEachOtherOnlyWithADirectRadio(t *testing.T) {
	f := newFixture(t, basementScenario)
	assert.Empty(t, f.listBroadcastReceivers(h(0)))
	assert.Equal(t, map[mesh.NodeID]bool{d(0): true}, f.listBroadcastReceivers(h(1)))

	f = newFixture(t, basementScenario+directRadio)
	assert.Equal(t, map[mesh.NodeID]bool{h(1): true}, f.listBroadcastReceivers(h(0)))
	assert.Equal(t, map[mesh.NodeID]bool{d(0): true, h(0): true, h(2): true}, f.listBroadcastReceivers(h(1)))
	assert.Equal(t, map[mesh.NodeID]bool{h(1): true, h(2): true}, f.listBroadcastReceivers(d(0)))
	assert.InDelta(t, 1.0/3, f.Model.Trace.Statistics.UncoveredFraction, 1e-9, "a direct link is no coverage")
	f.Model.Inject(Fault{Event: scenario.Event{Kind: scenario.EventHandheldsOffline, ForS: 60}, Nodes: []mesh.NodeID{h(0)}})
	assert.Equal(t, map[mesh.NodeID]bool{d(0): true, h(2): true}, f.listBroadcastReceivers(h(1)))
}

func TestDirectLinkHasItsOwnRateWithinThatOfTheDevice(t *testing.T) {
	measureMbit := func(destinations ...mesh.NodeID) (mbit float64) {
		f := newFixture(t, basementScenario+directRadio)
		f.runTicks(2*time.Second, 400*time.Microsecond, func() {
			for _, destination := range destinations {
				f.sendTimestamp(h(1), radio.Address(destination), radio.MTU)
			}
		}, func(mesh.NodeID, radio.Packet) { mbit += (radio.MTU + radio.PacketOverheadBytes) * 8 / 2e6 })
		return mbit
	}
	assert.InEpsilon(t, 5, measureMbit(h(0)), 0.03)
	assert.InEpsilon(t, 20, measureMbit(h(0), d(0)), 0.03)
}

func TestSavedTraceKeepsDirectLinksAndLosses(t *testing.T) {
	generated, directory := newFixture(t, basementScenario+directRadio).Model.Trace, t.TempDir()
	require.NoError(t, generated.Save(directory))
	loaded, err := trace.Open(directory, []mesh.NodeID{h(1)})
	require.NoError(t, err)
	assert.Equal(t, generated.GetLinks(h(1)), loaded.GetLinks(h(1)))
	assert.InDelta(t, 6.62, loaded.GetMargin(h(1), h(0), 0), 0.01, "22 log10(200 / 100)")
	assert.InDelta(t, 12.39, loaded.GetMargin(h(1), d(0), 0), 0.01, "22 log10(1250 / 120) - 10")
}
