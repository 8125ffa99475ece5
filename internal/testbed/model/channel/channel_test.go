package channel

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// clusterScenario has six drones and six handhelds close together, without loss.
const clusterScenario = `
area: {width_m: 400, height_m: 400}
drones: [{name: fleet, count: 6, speed_mps: [0, 0]}]
handhelds: [{name: team, count: 6}]
radio: {drone: {loss: 0, shadowing_sigma_db: 0, correlation_time_s: 1}, handheld: {loss: 0, shadowing_sigma_db: 0}}`

var d, h = mesh.DroneID, mesh.HandheldID

type fixture struct {
	*Medium
	now    time.Duration
	radios map[mesh.NodeID]radio.Radio
	ids    []mesh.NodeID
}

func newFixture(t testing.TB, text string) *fixture {
	f := &fixture{radios: map[mesh.NodeID]radio.Radio{}}
	var err error
	f.Medium, err = NewMediumFromText(text, func() time.Duration { return f.now })
	require.NoError(t, err)
	for index := range f.Model.Trace.DroneCount {
		f.ids = append(f.ids, d(index))
	}
	for index := range f.Model.Trace.HandheldCount {
		f.ids = append(f.ids, h(index))
	}
	for _, id := range f.ids {
		f.radios[id] = f.Attach(id)
	}
	return f
}

// runTicks calls send, polls every radio and advances the time by interval, for duration.
func (f *fixture) runTicks(duration, interval time.Duration, send func(), receive func(mesh.NodeID, radio.Packet)) {
	for end := f.now + duration; f.now < end; f.now += interval {
		send()
		for _, id := range f.ids {
			f.radios[id].Poll(func(packet radio.Packet) { receive(id, packet) })
		}
	}
}

func (f *fixture) sendTimestamp(source mesh.NodeID, destination radio.Address, length int) {
	data := make([]byte, length)
	binary.LittleEndian.PutUint64(data, uint64(f.now))
	f.radios[source].Send(destination, data, radio.Marking{})
}

func (f *fixture) getDelay(packet radio.Packet) time.Duration {
	return f.now - time.Duration(binary.LittleEndian.Uint64(packet.Data))
}

func TestRatesAndSharedCaps(t *testing.T) {
	type flow [2]mesh.NodeID
	for name, test := range map[string]struct {
		flows        []flow
		length       int
		expectedMbit float64
	}{
		"mesh link":           {[]flow{{d(0), d(1)}}, 1400, 20},
		"overhead":            {[]flow{{d(0), d(1)}}, 240, 20},
		"independent links":   {[]flow{{d(0), d(1)}, {d(2), d(3)}}, 1400, 40},
		"two links of three":  {[]flow{{d(0), d(1)}, {d(0), d(2)}}, 1400, 40},
		"sender total":        {[]flow{{d(0), d(1)}, {d(0), d(2)}, {d(0), d(3)}, {d(0), d(4)}}, 1400, 60},
		"receiver total":      {[]flow{{d(1), d(0)}, {d(2), d(0)}, {d(3), d(0)}, {d(4), d(0)}}, 1400, 60},
		"device":              {[]flow{{h(0), d(0)}, {h(0), d(1)}}, 1400, 20},
		"device receiving":    {[]flow{{d(0), h(0)}, {d(1), h(0)}}, 1400, 20},
		"access total":        {[]flow{{h(0), d(0)}, {h(1), d(0)}, {h(2), d(0)}, {h(3), d(0)}}, 1400, 50},
		"mesh besides access": {[]flow{{h(0), d(0)}, {h(1), d(0)}, {d(0), d(1)}, {d(0), d(2)}, {d(0), d(3)}}, 1400, 100},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, clusterScenario)
			send := func() {
				for _, flow := range test.flows {
					f.sendTimestamp(flow[0], radio.Address(flow[1]), test.length)
				}
			}
			f.runTicks(300*time.Millisecond, 100*time.Microsecond, send, func(mesh.NodeID, radio.Packet) {})
			bytes := 0
			f.runTicks(time.Second, 100*time.Microsecond, send, func(_ mesh.NodeID, packet radio.Packet) { bytes += len(packet.Data) + 60 })
			require.InEpsilon(t, test.expectedMbit, float64(bytes)*8/1e6, 0.01)
		})
	}
}

func TestBothDirectionsShareALink(t *testing.T) {
	measureMbit := func(interval time.Duration) float64 {
		f, bytes := newFixture(t, clusterScenario), 0
		f.runTicks(5*time.Second, interval, func() {
			f.sendTimestamp(d(0), radio.Address(d(1)), 1190)
			f.sendTimestamp(d(1), radio.Address(d(0)), 1190)
		}, func(_ mesh.NodeID, packet radio.Packet) { bytes += len(packet.Data) + 60 })
		return float64(bytes) * 8 / 5e6
	}
	require.InEpsilon(t, 20, measureMbit(time.Millisecond), 0.01)
	require.Less(t, measureMbit(800*time.Microsecond), 20.2)
}

func TestDelayJitterAndQueueDepth(t *testing.T) {
	f := newFixture(t, clusterScenario)
	var delays []time.Duration
	record := func(_ mesh.NodeID, packet radio.Packet) { delays = append(delays, f.getDelay(packet)) }
	for range 300 {
		f.sendTimestamp(d(0), radio.Address(d(1)), 1190)
		f.runTicks(4*time.Millisecond, 20*time.Microsecond, func() {}, record)
	}
	const airtime, tolerance = 500 * time.Microsecond, float64(50 * time.Microsecond)
	require.Len(t, delays, 300)
	require.InDelta(t, airtime+2*time.Millisecond, slices.Min(delays), tolerance)
	require.InDelta(t, airtime+3*time.Millisecond, slices.Max(delays), tolerance)

	delays = nil
	for range 500 {
		f.sendTimestamp(d(0), radio.Address(d(1)), 1190)
	}
	f.sendTimestamp(d(0), radio.Address(d(2)), radio.MTU+1)
	f.runTicks(time.Second, time.Millisecond, func() {}, record)
	require.Len(t, delays, int(QueueDepth/airtime)+1)
	require.EqualValues(t, 399, f.GetStatistics().SendQueueDrops)
	require.EqualValues(t, 1, f.GetStatistics().OversizeDrops)
}

func TestLossAndSignalFollowTheMargin(t *testing.T) {
	for marginDB, expectedLoss := range map[float64]float64{12: 0.01, 6: 0.01, 2.5: 0.13, 0.5: 0.1986} {
		f := newFixture(t, fmt.Sprintf(`
area: {width_m: 1000000, height_m: 1000}
drones: [{name: a, count: 1, speed_mps: [0, 0], region: [0, 0, 0, 0]}, {name: b, count: 1, speed_mps: [0, 0], region: [%[1]f, 0, %[1]f, 0]}]
radio: {drone: {range_m: 100000, shadowing_sigma_db: 0, correlation_time_s: 1}}`, 100000*math.Pow(10, -marginDB/22)))
		var count, sum, squareSum float64
		f.runTicks(40*time.Second, time.Millisecond, func() { f.sendTimestamp(d(0), radio.Address(d(1)), 8) }, func(_ mesh.NodeID, packet radio.Packet) {
			signalError := packet.SignalDBm - sensitivityDBm - marginDB
			count, sum, squareSum = count+1, sum+signalError, squareSum+signalError*signalError
		})
		require.InDelta(t, expectedLoss, 1-count/40000, 0.002+expectedLoss/40)
		require.InDelta(t, 0, sum/count, 0.05)
		require.InDelta(t, 2, math.Sqrt(squareSum/count), 0.05)
	}
	require.InDelta(t, 0.25, getLoss(0.01, -1), 1e-9)
}

func TestLostPacketsAreChargedAtTheReceiver(t *testing.T) {
	f := newFixture(t, clusterScenario)
	f.Model.Inject(Fault{Event: scenario.Event{Kind: scenario.EventJam, RadiusM: 1000, Loss: 0.5, ForS: 100}})
	f.runTicks(5*time.Second, 500*time.Microsecond, func() {
		for index := range 5 {
			f.sendTimestamp(h(index), radio.Address(d(0)), 1190)
		}
	}, func(mesh.NodeID, radio.Packet) {})
	require.InEpsilon(t, 25, float64(f.GetStatistics().DeliveredBytes)*8/5e6, 0.03)
}

func TestBroadcastIsChargedOnceToTheTotalAndToEachLink(t *testing.T) {
	f := newFixture(t, clusterScenario)
	counts := map[mesh.NodeID]int{}
	f.runTicks(2*time.Second, 500*time.Microsecond, func() { f.radios[d(0)].Send(radio.BroadcastMesh, make([]byte, 1190), radio.Marking{ControlBytes: 119}) },
		func(id mesh.NodeID, _ radio.Packet) { counts[id]++ })
	require.Len(t, counts, 5)
	for id, count := range counts {
		require.True(t, id.IsDrone())
		require.InDelta(t, 4000, count, 10)
	}
	require.EqualValues(t, 4000*1250, f.GetStatistics().SentBytes)
	require.InDelta(t, 0.1, f.GetStatistics().MaxControlFraction, 0.001)

	clear(counts)
	f.runTicks(time.Second, 500*time.Microsecond, func() {
		f.radios[d(0)].Send(radio.BroadcastAccess, make([]byte, 1190), radio.Marking{})
		f.radios[d(0)].Send(radio.Address(h(0)), make([]byte, 1190), radio.Marking{})
	}, func(id mesh.NodeID, _ radio.Packet) { counts[id]++ })
	require.InDelta(t, 2000, counts[h(0)], 10)
	require.InDelta(t, 2000, counts[h(1)], 10)
}

func TestControlFractionSumsBothDirections(t *testing.T) {
	f := newFixture(t, clusterScenario)
	f.runTicks(3*time.Second, 10*time.Millisecond, func() {
		f.radios[d(0)].Send(radio.Address(d(1)), make([]byte, 190), radio.Marking{ControlBytes: 190})
		f.radios[d(1)].Send(radio.Address(d(0)), make([]byte, 190), radio.Marking{ControlBytes: 190})
	}, func(mesh.NodeID, radio.Packet) {})
	require.InDelta(t, 0.02, f.GetStatistics().MaxControlFraction, 1e-9)
}

func TestControlFractionFindsABurstAcrossASecondBoundary(t *testing.T) {
	f := newFixture(t, clusterScenario)
	f.now = 1500 * time.Millisecond
	f.runTicks(time.Second, 10*time.Millisecond, func() { f.radios[d(0)].Send(radio.Address(d(1)), make([]byte, 190), radio.Marking{ControlBytes: 190}) }, func(mesh.NodeID, radio.Packet) {})
	require.InDelta(t, 0.01, f.GetStatistics().MaxControlFraction, 1e-9)
}

func TestControlMeterAcceptsBytesOutOfOrder(t *testing.T) {
	var meter controlMeter
	for _, step := range []struct{ atMS, bytes, expected int }{
		{0, 100, 100}, {1050, 1, 1}, {950, 10, 110}, {1900, 2, 3}, {60_000, 5, 5}, {1900, 7, 7}, {60_000, 5, 10},
	} {
		require.Equal(t, step.expected, meter.addBytes(time.Duration(step.atMS)*time.Millisecond, step.bytes), "at %d ms", step.atMS)
	}
}

func TestDetachDiscardsQueuedPackets(t *testing.T) {
	f := newFixture(t, clusterScenario)
	f.sendTimestamp(d(0), radio.Address(d(1)), 100)
	f.radios[d(0)] = f.Attach(d(0))
	f.sendTimestamp(d(0), radio.Address(d(2)), 100)
	var receivers []mesh.NodeID
	f.runTicks(time.Second, time.Millisecond, func() {}, func(id mesh.NodeID, _ radio.Packet) { receivers = append(receivers, id) })
	require.Equal(t, []mesh.NodeID{d(2)}, receivers)
}

func TestFaultsCutTheirLinks(t *testing.T) {
	model := newFixture(t, clusterScenario).Model
	model.Inject(Fault{Event: scenario.Event{Kind: scenario.EventHeal}, Start: 9 * time.Second})
	model.Inject(Fault{scenario.Event{Kind: scenario.EventIsolate, Links: scenario.LinksMesh, ForS: 1}, 1 * time.Second, []mesh.NodeID{d(0)}})
	model.Inject(Fault{scenario.Event{Kind: scenario.EventIsolate, Links: scenario.LinksAll, ForS: 1}, 3 * time.Second, []mesh.NodeID{d(0)}})
	model.Inject(Fault{scenario.Event{Kind: scenario.EventHandheldsOffline, ForS: 1}, 5 * time.Second, []mesh.NodeID{h(1), h(0)}})
	model.Inject(Fault{Event: scenario.Event{Kind: scenario.EventPartition, Line: [2]scenario.Position{{0, 200}, {400, 200}}}, Start: 7 * time.Second})
	for second, expected := range []string{"1111", "0011", "1111", "0001", "1111", "1101", "1111", "10?1", "10?1", "1111"} {
		for index, pair := range [][2]mesh.NodeID{{d(0), d(1)}, {d(0), d(5)}, {d(0), h(0)}, {d(4), d(5)}} {
			if expected[index] != '?' {
				require.Equal(t, expected[index] == '1', model.IsLinkUp(pair[0], pair[1], time.Duration(second)*time.Second), "second %d, pair %v", second, pair)
			}
		}
	}
}

func TestStormFlipsItsFractionAndBothEndsAgree(t *testing.T) {
	model := newFixture(t, "extends: storm.yaml\nhandhelds: []\njobs: {phases: []}\nmessages: {phases: []}").Model
	var liveCount, cutCount, deadCount, raisedCount float64
	for _, event := range model.Scenario.ExpandEvents() {
		start := event.AtS.Duration()
		model.Inject(Fault{Event: event, Start: start})
		for i := range 150 {
			for j := range i {
				a, b, at := d(i), d(j), start+time.Second
				isUp, isUpInTrace := model.IsLinkUp(a, b, at), model.Trace.IsLinkUp(a, b, at)
				require.Equal(t, isUp, model.IsLinkUp(b, a, at))
				require.Equal(t, model.Trace.IsLinkUp(a, b, at+5*time.Second), model.IsLinkUp(a, b, at+5*time.Second))
				switch {
				case isUpInTrace:
					liveCount++
					if !isUp {
						cutCount++
					}
				case model.Trace.GetPosition(a, at).Distance(model.Trace.GetPosition(b, at)) < 1.2*1700:
					deadCount++
					if isUp {
						raisedCount++
					}
				}
			}
		}
	}
	require.InDelta(t, 0.3, cutCount/liveCount, 0.03)
	require.InDelta(t, 0.3, raisedCount/deadCount, 0.04)
}

func BenchmarkUnicast(b *testing.B) {
	f, data := newFixture(b, clusterScenario), make([]byte, radio.MTU)
	sender, receiver := f.radios[d(0)], f.radios[d(1)]
	for b.Loop() {
		f.now += time.Millisecond
		sender.Send(radio.Address(d(1)), data, radio.Marking{})
		receiver.Poll(func(radio.Packet) {})
	}
}
