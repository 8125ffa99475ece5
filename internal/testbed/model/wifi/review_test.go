package wifi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// These tests bound what a protocol can gain from the model and not from hardware. See journal/wifi-model-review.md.

func TestInterruptedReceptionDoesNotResume(t *testing.T) {
	const packetCount = 16
	for name, c := range map[string]struct {
		receiver, destination mesh.NodeID
		interruption          radio.Address
	}{
		"another preamble":          {d(0), d(0), radio.BroadcastAccess},
		"own acknowledgement":       {d(0), d(0), accessAddress(d(0))},
		"monitor's acknowledgement": {d(0), d(1), accessAddress(d(0))},
	} {
		// The handhelds do not hear each other, and h1 is 19 dB stronger than h0 at d0.
		f, settings := newLineFixture(t, []float64{0, 1500}, []float64{900, 0}, ""), accessSettings
		settings.RateMask, settings.IsMonitoring = 1, true
		f.configure(settings, d(0), d(1), h(0), h(1))
		f.send(h(0), accessAddress(c.destination), packetCount, 100, radio.Marking{})
		sender := f.model.Trace.DroneCount
		for f.advanceTime(0); !f.getMedium(36).stations[sender].isTransmitting(); {
			f.advanceTime(10 * time.Microsecond)
		}
		f.send(h(1), c.interruption, 1, 10, radio.Marking{})
		f.advanceTime(f.getMedium(36).stations[sender].signal.end - f.now)

		decodedCount := 0
		for _, p := range f.getMedium(36).stations[sender].exchange.packets {
			if p.receiver != nil && p.receiver.id == c.receiver {
				decodedCount++
			}
		}
		countsBySource := map[radio.Address]int{}
		for _, packet := range f.receive(c.receiver) {
			countsBySource[packet.Source]++
		}
		assert.Equal(t, 1, countsBySource[accessAddress(h(1))], name)
		assert.LessOrEqual(t, max(decodedCount, countsBySource[accessAddress(h(0))]), 1, "%s: only a packet before the interruption can arrive", name)
	}
}

func TestControlFractionIncludesTheNeighborsOnTheChannel(t *testing.T) {
	const droneCount, beaconBytes = 50, 1190
	var positions []float64
	for index := range droneCount {
		positions = append(positions, float64(20*index))
	}
	f := newLineFixture(t, positions, nil, "")
	for index := range droneCount {
		f.configure(meshSettings, d(index))
	}
	for index := range 1000 {
		f.send(d(index%droneCount), radio.BroadcastMesh, 1, beaconBytes, radio.Marking{Kind: radio.KindBeacon, ControlBytes: beaconBytes})
		f.advanceTime(2 * time.Millisecond)
	}
	statistics := f.getMedium(149).GetStatistics()
	survey := statistics.Surveys[d(0)]
	require.InDelta(t, survey.BusyTime.Seconds()/survey.SampledAt.Seconds(), statistics.MaxControlFraction, 0.05)
}

func TestVoicePacketsAreNotAggregated(t *testing.T) {
	const packetCount = 200
	f := newLineFixture(t, []float64{0, 100}, nil, "")
	f.configure(meshSettings, d(0), d(1))
	f.send(d(0), meshAddress(d(1)), packetCount, 1400, radio.Marking{Category: radio.CategoryVoice, Kind: radio.KindControl})
	f.advanceTime(time.Second)
	require.Len(t, f.receive(d(1)), packetCount)
	usage := f.getMedium(149).GetStatistics().Drones[radio.KindControl]
	require.Equal(t, usage.Packets, usage.Frames)
}

func TestRadarCheckExpiresAfterTheDroneLeavesTheChannel(t *testing.T) {
	f, radarSettings := newLineFixture(t, []float64{0}, []float64{100}, ""), accessSettings
	radarSettings.Channel = 52
	f.configure(radarSettings, d(0), h(0))
	require.Equal(t, 1, f.countDelivered(d(0), h(0), radio.BroadcastAccess, 1))
	f.configure(accessSettings, d(0))
	f.advanceTime(10 * time.Second)
	f.configure(radarSettings, d(0))
	f.advanceTime(retuneTime)
	require.Zero(t, f.countDelivered(d(0), h(0), radio.BroadcastAccess, 1))
	f.advanceTime(radarCheckTime)
	require.Len(t, f.receive(h(0)), 1)
}
