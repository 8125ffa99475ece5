package channel

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// measureMbit saturates the link from source to destination for a second and returns its sent rate.
func (f *fixture) measureMbit(source, destination mesh.NodeID) float64 {
	before := f.GetNodeStatistics(source).SentBytes
	f.runTicks(time.Second, 100*time.Microsecond, func() { f.sendTimestamp(source, radio.Address(destination), radio.MTU) }, func(mesh.NodeID, radio.Packet) {})
	return float64(f.GetNodeStatistics(source).SentBytes-before) * 8e-6 / (1 + QueueDepth.Seconds())
}

func TestLinkChangeSetsRateAndDelayOfOneKindOfLinkForItsDuration(t *testing.T) {
	f := newFixture(t, clusterScenario)
	f.Model.Inject(Fault{Event: scenario.Event{Kind: scenario.EventLinkChange, Links: scenario.LinksAccess, ForS: 3, DelayMS: new(40.0), RateMbit: new(2.0)}})
	f.sendTimestamp(h(1), radio.Address(d(2)), 8)
	var delay time.Duration
	f.runTicks(100*time.Millisecond, time.Millisecond, func() {}, func(_ mesh.NodeID, packet radio.Packet) { delay = f.getDelay(packet) })
	require.InDelta(t, 51, delay.Milliseconds(), 11)
	require.InEpsilon(t, 2, f.measureMbit(h(0), d(0)), 0.02)
	require.InEpsilon(t, 20, f.measureMbit(d(0), d(1)), 0.02)
	f.now = 3 * time.Second
	require.InEpsilon(t, 20, f.measureMbit(h(0), d(0)), 0.02)
}

func TestRateFallsLinearlyWithTheMargin(t *testing.T) {
	f := newFixture(t, strings.Replace(clusterScenario, "drone: {", "drone: {range_m: 190, edge_rate_fraction: 0.25, ", 1))
	marginDB := f.Model.Trace.GetMargin(d(0), d(1), f.Model.Trace.GetStep(time.Second/2))
	require.InDelta(t, 3.5, marginDB, 2.4)
	require.InEpsilon(t, 20*(0.25+0.75*(marginDB+1)/7), f.measureMbit(d(0), d(1)), 0.05)
}

func TestBlockagesHaveTheirRateAndDuration(t *testing.T) {
	model := newFixture(t, strings.Replace(clusterScenario, "handheld: {", "handheld: {blockages_per_minute: 1, ", 1)).Model
	var blockageCount, downCount, sampleCount float64
	const step, duration = 50 * time.Millisecond, 10_000 * time.Second
	for index := range 6 {
		wasUp := true
		for at := time.Duration(0); at < duration; at += step {
			isUp := !model.isBlocked(d(index), h(index), at)
			sampleCount++
			if !isUp {
				downCount++
			}
			if wasUp && !isUp {
				blockageCount++
			}
			wasUp = isUp
			require.False(t, model.isBlocked(d(0), d(1), at))
		}
	}
	require.InEpsilon(t, 6*duration.Minutes(), blockageCount, 0.1)
	require.InEpsilon(t, 1.6, downCount*step.Seconds()/blockageCount, 0.06)
	require.InEpsilon(t, 1.6/60, downCount/sampleCount, 0.1)
}
