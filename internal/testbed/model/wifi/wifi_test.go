package wifi

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

var (
	d, h           = mesh.DroneID, mesh.HandheldID
	accessSettings = radio.Settings{Channel: 36, WidthMHz: 20, PowerDBm: 23, CoverageClass: 4}
	meshSettings   = radio.Settings{Channel: 149, WidthMHz: 80, PowerDBm: 27, CoverageClass: 8}
)

// newLineFixture places stationary drones and handhelds at x coordinates, and adds keys to the scenario.
func newLineFixture(t *testing.T, drones, handhelds []float64, keys string) *fixture {
	var text strings.Builder
	text.WriteString("duration_s: 1\narea: {width_m: 40000, height_m: 100}\ndrones:\n")
	for index, x := range drones {
		fmt.Fprintf(&text, "  - {name: drone%d, count: 1, speed_mps: [0, 0], region: [%g, 0, %[2]g, 0]}\n", index, x)
	}
	text.WriteString("handhelds:\n")
	for index, x := range handhelds {
		fmt.Fprintf(&text, "  - {name: handheld%d, count: 1, walk_mps: 0, placement: {kind: point, at: [%g, 0], radius_m: 0.01}}\n", index, x)
	}
	if !strings.Contains(keys, "profile") {
		keys += "\nradio: {wifi: {profile: three_radio}}"
	}
	return newFixture(t, newModel(t, text.String()+keys))
}

// send queues count packets of length bytes, each of which begins with its index.
func (f *fixture) send(source mesh.NodeID, destination radio.Address, count, length int, marking radio.Marking) {
	for index := range count {
		f.getPort(source).Send(destination, binary.LittleEndian.AppendUint16(make([]byte, 0, length), uint16(index))[:length], marking)
	}
}

// receive returns the packets that have reached id.
func (f *fixture) receive(id mesh.NodeID) (packets []radio.Packet) {
	f.getPort(id).Poll(func(packet radio.Packet) {
		packet.Data = slices.Clone(packet.Data)
		packets = append(packets, packet)
	})
	return packets
}

// countDelivered sends count packets, 20 ms apart, and returns how many reached receiver.
func (f *fixture) countDelivered(source, receiver mesh.NodeID, destination radio.Address, count int) (deliveredCount int) {
	for range count {
		f.send(source, destination, 1, 100, radio.Marking{})
		f.advanceTime(20 * time.Millisecond)
		deliveredCount += len(f.receive(receiver))
	}
	f.advanceTime(200 * time.Millisecond)
	return deliveredCount + len(f.receive(receiver))
}

func accessAddress(id mesh.NodeID) radio.Address { return getAddress(id, radio.RoleAccess) }
func meshAddress(id mesh.NodeID) radio.Address   { return getAddress(id, radio.RoleMesh) }

// The model has no leakage between the radios of one drone, because no profile lets two of them share a band.
func TestRadiosOfOneDroneAreInDifferentBands(t *testing.T) {
	for _, name := range hardware.ListProfileNames() {
		for _, a := range hardware.GetProfile(name) {
			for _, b := range hardware.GetProfile(name) {
				assert.False(t, a.Role != b.Role && a.Band == b.Band, "%s: channels %v and %v", name, a.Numbers, b.Numbers)
			}
		}
	}
}

func TestMeanSignalFollowsTheLinkBudget(t *testing.T) {
	for _, c := range []struct {
		keys             string
		source, receiver mesh.NodeID
		settings         radio.Settings
		getExpectedDBm   func(distanceM float64) float64
	}{
		{"", d(0), d(1), meshSettings, func(x float64) float64 { return 27 + 12 - 47.7 - 20*math.Log10(x) }},
		{"", h(0), d(0), accessSettings, func(x float64) float64 { return 23 + 9 - 46.8 - 22*math.Log10(math.Hypot(x, 120)) }},
		{"", h(0), h(1), accessSettings, func(x float64) float64 { return 23 + 6 - 46.8 - 20 - 40*math.Log10(x/10) }},
		{"radio: {wifi: {profile: europe, ground_loss_db: 10}}", d(0), h(0), radio.Settings{Channel: 6, WidthMHz: 20, PowerDBm: 14},
			func(x float64) float64 { return 14 + 9 - 40.2 - 10 - 22*math.Log10(math.Hypot(x, 120)) }},
	} {
		f := newLineFixture(t, []float64{0, 1000}, []float64{160, 210}, c.keys)
		f.configure(c.settings, c.source, c.receiver)
		var sum, sumOfSquares float64
		const count = 2000
		for range count {
			f.send(c.source, []radio.Address{radio.BroadcastAccess, radio.BroadcastMesh}[f.getMedium(c.settings.Channel).channel.Role], 1, 10, radio.Marking{})
			f.advanceTime(10 * time.Millisecond)
			packets := f.receive(c.receiver)
			require.Len(t, packets, 1)
			distanceM := f.model.Trace.GetPosition(c.source, f.now).Distance(f.model.Trace.GetPosition(c.receiver, f.now))
			errorDB := packets[0].SignalDBm - c.getExpectedDBm(distanceM) - f.model.Trace.GetShadowing(c.source, c.receiver, f.model.Trace.GetStep(f.now-time.Millisecond))
			sum, sumOfSquares = sum+errorDB, sumOfSquares+errorDB*errorDB
		}
		assert.InDelta(t, 0, sum/count, 0.2, "%s to %s", c.source, c.receiver)
		assert.InDelta(t, 2, math.Sqrt(sumOfSquares/count), 0.15, "%s to %s", c.source, c.receiver)
		assert.NotZero(t, f.model.Trace.GetShadowing(c.source, c.receiver, 0))
	}
}

func TestBroadcastsGoAloneAtTheSlowestRate(t *testing.T) {
	f := newLineFixture(t, []float64{0, 500}, nil, "")
	f.configure(meshSettings, d(0), d(1))
	f.send(d(0), radio.BroadcastMesh, 10, 1200, radio.Marking{Kind: radio.KindBeacon})
	f.advanceTime(time.Second)
	require.Len(t, f.receive(d(1)), 10)
	statistics := f.getMedium(149).GetStatistics()
	usage := statistics.Drones[radio.KindBeacon]
	require.Equal(t, []uint64{10, 10, 10 * 1200, 10}, []uint64{usage.Frames, usage.Packets, usage.Bytes, usage.FinishedPackets})
	require.Equal(t, 10*(40+1604)*time.Microsecond, usage.Airtime)
	require.Greater(t, usage.MaxQueueTime, usage.Airtime, "the last packet waits for all frames")
	require.InEpsilon(t, usage.MaxQueueTime*55/10, usage.QueueTime, 0.05)
	require.Zero(t, statistics.Handhelds)
	require.Zero(t, statistics.Drones[kindAcknowledgement])
	require.Equal(t, statistics.Drones[radio.KindBeacon].Airtime, statistics.Surveys[d(1)].BusyTime)
	require.Equal(t, statistics.Drones[radio.KindBeacon].Airtime, statistics.Surveys[d(0)].TransmitTime)

	f.getPort(d(1)).SurveyChannel(radio.BroadcastMesh)
	f.advanceTime(time.Millisecond)
	require.Equal(t, mesh.Channel{ID: 5745, SampledAt: time.Second, BusyTime: 16 * time.Millisecond}, f.getPort(d(1)).SurveyChannel(radio.BroadcastMesh))
}

func TestLossyLinkDeliversInOrderWithoutDuplicates(t *testing.T) {
	f := newLineFixture(t, []float64{0}, []float64{300}, "")
	f.model.Inject(channel.Fault{Event: scenario.Event{Kind: scenario.EventJam, RadiusM: 10, Loss: 0.4, ForS: 100}})
	f.configure(accessSettings, d(0), h(0))
	f.send(h(0), accessAddress(d(0)), maxQueuedPackets+50, 1400, radio.Marking{})
	f.advanceTime(20 * time.Second)
	var indexes []uint16
	for _, packet := range f.receive(d(0)) {
		indexes = append(indexes, binary.LittleEndian.Uint16(packet.Data))
	}
	require.IsIncreasing(t, indexes)
	statistics := f.getMedium(36).GetStatistics()
	require.EqualValues(t, 50, statistics.GetTraffic()[radio.KindMessage].QueueDrops)
	require.InDelta(t, maxQueuedPackets, len(indexes), 10)
	require.Greater(t, statistics.GetTraffic()[radio.KindMessage].Retries, uint64(500))
}

func TestUnicastBeyondTheCoverageClassUsesAllItsAttempts(t *testing.T) {
	for class, expectedFrames := range map[uint8]uint64{2: 8, 3: 1} {
		f, settings := newLineFixture(t, []float64{0, 1000}, nil, ""), meshSettings
		settings.CoverageClass = class
		f.configure(settings, d(0), d(1))
		require.Equal(t, 1, f.countDelivered(d(0), d(1), meshAddress(d(1)), 1))
		require.Equal(t, expectedFrames, f.getMedium(149).GetStatistics().Drones[radio.KindMessage].Frames)
	}
}

func TestReceiversAreServedInTurnsAndVoiceGoesFirst(t *testing.T) {
	f, settings := newLineFixture(t, []float64{0}, []float64{100, 110}, ""), accessSettings
	settings.RateMask = 1 << 3
	f.configure(settings, d(0), h(0), h(1))
	f.send(d(0), accessAddress(h(0)), 500, 1400, radio.Marking{})
	f.send(d(0), accessAddress(h(1)), 400, 1400, radio.Marking{})
	f.advanceTime(100 * time.Millisecond)
	first, second := len(f.receive(h(0))), len(f.receive(h(1)))
	require.InDelta(t, 96, first, 8, "eight packets fill 4 ms")
	require.InDelta(t, first, second, 8)
	f.send(d(0), accessAddress(h(0)), 1, 50, radio.Marking{Category: radio.CategoryVoice, Kind: radio.KindUrgent})
	f.advanceTime(9 * time.Millisecond)
	require.True(t, slices.ContainsFunc(f.receive(h(0)), func(packet radio.Packet) bool { return len(packet.Data) == 50 }))
}

func TestOnlyUrgentAndControlTrafficGetsTheShortestWindow(t *testing.T) {
	f := newLineFixture(t, []float64{0}, nil, "")
	f.configure(accessSettings, d(0))
	f.send(d(0), accessAddress(h(0)), 1, 100, radio.Marking{Category: radio.CategoryVoice, Kind: radio.KindBulk})
	f.advanceTime(0)
	require.Empty(t, f.getMedium(36).stations[0].queues[radio.CategoryVoice].turns)
	require.Len(t, f.getMedium(36).stations[0].queues[radio.CategoryVideo].turns, 1)
}

func TestFullPeerTableReplacesOnlyAnIdlePeer(t *testing.T) {
	f := newLineFixture(t, []float64{0}, slices.Repeat([]float64{100}, maxPeerCount+1), "")
	f.configure(accessSettings, d(0))
	for index := range maxPeerCount + 1 {
		f.configure(accessSettings, h(index))
		f.send(d(0), accessAddress(h(index)), 1, 100, radio.Marking{})
	}
	f.advanceTime(100 * time.Millisecond)
	last := h(maxPeerCount)
	require.Len(t, f.receive(h(maxPeerCount-1)), 1)
	require.Empty(t, f.receive(last))
	require.Zero(t, f.countDelivered(last, d(0), accessAddress(d(0)), 1))
	f.advanceTime(peerIdleTime)
	require.Equal(t, 1, f.countDelivered(last, d(0), accessAddress(d(0)), 1))
}

func TestMonitorOverhearsWithoutAcknowledging(t *testing.T) {
	f, monitoring := newLineFixture(t, []float64{0, 200, 210}, []float64{100}, ""), accessSettings
	monitoring.IsMonitoring = true
	f.configure(accessSettings, d(0), d(2), h(0))
	f.configure(monitoring, d(1))
	f.send(h(0), accessAddress(d(0)), 20, 1400, radio.Marking{Kind: radio.KindBulk})
	f.advanceTime(time.Second)
	overheard := f.receive(d(1))
	require.Len(t, overheard, 20)
	require.Equal(t, [2]radio.Address{accessAddress(h(0)), accessAddress(d(0))}, [2]radio.Address{overheard[0].Source, overheard[0].Overheard})
	require.Empty(t, f.receive(d(2)))
	require.EqualValues(t, 20, f.getMedium(36).GetStatistics().OverheardPackets)

	f.getPort(d(0)).Close()
	f.send(h(0), accessAddress(d(0)), 1, 100, radio.Marking{})
	f.advanceTime(time.Second)
	require.Len(t, f.receive(d(1)), maxAttemptCount)
}

func TestWeakBroadcastsArriveOnlyFromPeers(t *testing.T) {
	f, settings := newLineFixture(t, []float64{0, 1000}, nil, ""), meshSettings
	settings.MinSignalDBm = -55
	f.configure(settings, d(0), d(1))
	require.Zero(t, f.countDelivered(d(0), d(1), radio.BroadcastMesh, 10))
	require.Equal(t, 1, f.countDelivered(d(0), d(1), meshAddress(d(1)), 1))
	require.Equal(t, 10, f.countDelivered(d(0), d(1), radio.BroadcastMesh, 10))
}

func TestNarrowChannelsOfOneBlockAreSeparateButAWideSignalCoversThem(t *testing.T) {
	getBusyTime := func(sender, listener radio.Settings) (time.Duration, int) {
		f := newLineFixture(t, []float64{0, 100, 200}, nil, "")
		f.configure(sender, d(0), d(1))
		listener.IsMonitoring = true
		f.configure(listener, d(2))
		f.send(d(0), meshAddress(d(1)), 500, 1400, radio.Marking{})
		f.advanceTime(time.Second)
		return f.getMedium(149).GetStatistics().Surveys[d(2)].BusyTime, len(f.receive(d(2)))
	}
	low, high := meshSettings, meshSettings
	low.WidthMHz, high.WidthMHz, high.Channel = 40, 40, 157
	busyTime, packetCount := getBusyTime(low, high)
	require.Zero(t, busyTime)
	require.Zero(t, packetCount)
	busyTime, packetCount = getBusyTime(meshSettings, high)
	require.Greater(t, busyTime, 10*time.Millisecond)
	require.Zero(t, packetCount)
}

func TestChangeOfChannelLeavesTheRadioDeafAndSilent(t *testing.T) {
	f, other := newLineFixture(t, []float64{0}, []float64{100}, ""), accessSettings
	other.Channel = 40
	f.configure(other, d(0))
	f.configure(accessSettings, h(0))
	require.Zero(t, f.countDelivered(d(0), h(0), radio.BroadcastAccess, 5))
	f.configure(other, h(0))
	f.send(h(0), accessAddress(d(0)), 1, 100, radio.Marking{})
	f.advanceTime(retuneTime - 10*time.Millisecond)
	f.send(d(0), radio.BroadcastAccess, 1, 100, radio.Marking{})
	f.advanceTime(10 * time.Millisecond)
	require.Empty(t, f.receive(d(0)))
	f.advanceTime(5 * time.Millisecond)
	require.Len(t, f.receive(d(0)), 1)
	require.Empty(t, f.receive(h(0)))
	require.Equal(t, 5, f.countDelivered(d(0), h(0), radio.BroadcastAccess, 5))
	require.EqualValues(t, 1, f.getMedium(40).GetStatistics().Handovers)
}

func TestRadarDetection(t *testing.T) {
	f, first, second := newLineFixture(t, []float64{0, 5000}, []float64{100, 100}, ""), accessSettings, accessSettings
	first.Channel, second.Channel = 52, 56
	f.configure(first, d(0), d(1), h(0))
	require.Equal(t, 1, f.countDelivered(d(0), h(0), radio.BroadcastAccess, 1), "a drone sends at once on the channel that it starts on")

	f.model.Inject(channel.Fault{Start: f.now, Event: scenario.Event{Kind: scenario.EventRadar, RadiusM: 1000, ForS: 0.5}})
	device := f.getPort(d(0)).devices[radio.RoleAccess]
	f.receive(d(0))
	f.receive(d(1))
	require.True(t, device.TakeRadarNotice())
	require.False(t, device.TakeRadarNotice())
	require.False(t, f.getPort(d(1)).devices[radio.RoleAccess].TakeRadarNotice())
	require.Equal(t, 1, f.countDelivered(d(0), h(0), radio.BroadcastAccess, 1))
	f.advanceTime(radarMoveTime)
	f.receive(d(0))
	require.Zero(t, f.countDelivered(d(0), h(0), radio.BroadcastAccess, 1))
	require.ErrorContains(t, device.Configure(first), "channel 52 is barred")

	f.configure(second, d(0), h(0))
	f.advanceTime(radarCheckTime - time.Second)
	require.Zero(t, f.countDelivered(h(0), d(0), radio.BroadcastAccess, 1), "a handheld has no drone to follow yet")
	require.Zero(t, f.countDelivered(d(0), h(0), radio.BroadcastAccess, 1))
	f.advanceTime(time.Second)
	require.Len(t, f.receive(h(0)), 1)
	f.configure(second, h(1))
	require.Equal(t, 1, f.countDelivered(h(1), d(0), radio.BroadcastAccess, 1), "a handheld need not listen first")

	getState := func(number int) radio.ChannelState {
		channels := device.ListChannels()
		return channels[slices.IndexFunc(channels, func(c radio.ChannelInfo) bool { return c.Number == number })].State
	}
	require.Equal(t, []radio.ChannelState{radio.ChannelBarred, radio.ChannelAvailable, radio.ChannelUnchecked}, []radio.ChannelState{getState(52), getState(56), getState(60)})
	f.advanceTime(radarBarTime)
	require.Equal(t, radio.ChannelUnchecked, getState(52))
}

func TestDriverRefusesWhatTheProfileForbids(t *testing.T) {
	f := newLineFixture(t, []float64{0}, []float64{0}, "radio: {wifi: {profile: europe}}")
	require.Len(t, f.getPort(d(0)).ListDevices(), 2)
	require.Len(t, f.getPort(h(0)).ListDevices(), 1)
	device, valid := f.getPort(d(0)).devices[radio.RoleAccess], radio.Settings{Channel: 11, WidthMHz: 20, PowerDBm: 14}
	require.NoError(t, device.Configure(valid))
	for expected, change := range map[string]func(*radio.Settings){
		"no channel 40":      func(s *radio.Settings) { s.Channel = 40 },
		"no channel 52":      func(s *radio.Settings) { s.Channel = 52 },
		"at most 20":         func(s *radio.Settings) { s.WidthMHz = 40 },
		"to 14 dBm":          func(s *radio.Settings) { s.PowerDBm = 15 },
		"found NaN":          func(s *radio.Settings) { s.PowerDBm = math.NaN() },
		"values from 15":     func(s *radio.Settings) { s.Windows[radio.CategoryVideo] = radio.ContentionWindow{Min: 7, Max: 15} },
		"values from 3":      func(s *radio.Settings) { s.Windows[radio.CategoryVoice] = radio.ContentionWindow{Min: 1, Max: 3} },
		"than a power of tw": func(s *radio.Settings) { s.Windows[radio.CategoryVoice] = radio.ContentionWindow{Min: 4, Max: 7} },
	} {
		settings := valid
		change(&settings)
		assert.ErrorContains(t, device.Configure(settings), expected)
	}
}

func TestEventsBreakLinksThatStillInterfere(t *testing.T) {
	for name, c := range map[string]struct {
		event             scenario.Event
		nodes             []mesh.NodeID
		isNearUp, isFarUp bool
	}{
		"storm":     {scenario.Event{Kind: scenario.EventLinkStorm, Fraction: 1, ForS: 100}, nil, false, true},
		"isolate":   {scenario.Event{Kind: scenario.EventIsolate, Links: scenario.LinksMesh, ForS: 100}, []mesh.NodeID{d(1)}, false, true},
		"partition": {scenario.Event{Kind: scenario.EventPartition, Line: [2]scenario.Position{{2000, -10}, {2000, 10}}}, nil, true, false},
		"jam":       {scenario.Event{Kind: scenario.EventJam, Center: scenario.Position{2500, 0}, RadiusM: 10, Loss: 1, ForS: 100}, nil, true, false},
	} {
		f := newLineFixture(t, []float64{0, 1500, 2500}, nil, "")
		f.model.Inject(channel.Fault{Event: c.event, Nodes: c.nodes})
		f.configure(meshSettings, d(0), d(1), d(2))
		assert.Equal(t, c.isNearUp, f.countDelivered(d(0), d(1), meshAddress(d(1)), 5) > 0, name)
		assert.Equal(t, c.isFarUp, f.countDelivered(d(0), d(2), meshAddress(d(2)), 5) > 0, name)
		assert.Equal(t, c.isFarUp, f.countDelivered(d(0), d(2), radio.BroadcastMesh, 5) > 0, name)
		for id, survey := range f.getMedium(149).GetStatistics().Surveys {
			assert.Greater(t, survey.BusyTime, 2*time.Millisecond, "%s: %s", name, id)
		}
	}
}

func TestBlockagesBreakMeshLinksAtTheirRate(t *testing.T) {
	f := newLineFixture(t, []float64{0, 500}, nil, "radio: {wifi: {profile: two_radio}, drone: {blockages_per_minute: 6}}")
	f.configure(meshSettings, d(0), d(1))
	const count = 50_000
	require.InDelta(t, math.Exp(-6*1.6/60), float64(f.countDelivered(d(0), d(1), radio.BroadcastMesh, count))/count, 0.03)
}

func TestRadioWhoseTuningIsNotRepeatedExpiresAndReturns(t *testing.T) {
	f := newLineFixture(t, []float64{0, 500}, nil, "")
	f.configure(meshSettings, d(0), d(1))
	f.advanceTime(time.Second)
	f.getMedium(149).ExpireRadios(f.now)
	require.Zero(t, f.countDelivered(d(0), d(1), radio.BroadcastMesh, 1))
	f.hub.RepeatTunings()
	require.Equal(t, 1, f.countDelivered(d(0), d(1), radio.BroadcastMesh, 1))
}

func FuzzMediumSurvivesAnyRecords(f *testing.F) {
	model := newModel(f, "area: {width_m: 100, height_m: 100}\ndrones: [{name: a, count: 2}]\nradio: {wifi: {profile: two_radio}}")
	valid := tuning{Number: 149, WidthMHz: 80, Windows: defaultWindows}
	f.Add((&Record{Type: recordPacket, Node: d(0), Peer: h(7), Data: []byte{1}}).AppendTo((&Record{Type: recordTuning, Node: d(0), Data: valid.appendTo(nil)}).AppendTo(nil)))
	f.Add([]byte{byte(recordPacket), 9})
	f.Fuzz(func(t *testing.T, records []byte) {
		medium := NewMedium(model, model.Scenario.GetWiFiProfile().FindChannel(149), func(record *Record) { require.True(t, model.Trace.HasNode(record.Node)) })
		medium.Accept(records)
		medium.Advance(time.Second)
	})
}
