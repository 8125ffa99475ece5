package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// All durations in this file are virtual time under the radio model.

// imageAirtime is the airtime of imageBytes at 20 Mbit/s, with headers and without loss or acknowledgements.
const imageAirtime = 171 * millisecond

func TestUploadUsesTheLinkRate(t *testing.T) {
	for _, loss := range []float64{0.02, 0.1, 0.25, 0.6} {
		floor := time.Duration(float64(imageAirtime) / (1 - loss))
		f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: 1, loss: loss, tuning: Tuning{BreakProbeCount: 120}})
		var durations []time.Duration
		for range 50 {
			durations = append(durations, f.measureUpload(h(0), d(0), imageBytes))
			f.run(300 * millisecond)
		}
		t.Log("loss", loss, "floor", floor, "median", getPercentile(durations, 0.5), "p99", getPercentile(durations, 0.99), "bytes", f.medium.GetStatistics().SentBytes/50, f.counters)
		require.Less(t, float64(getPercentile(durations, 0.5)), float64(floor)*(1.05+loss))
		require.Equal(t, 50*imageBytes, f.getNode(d(0)).bulkBytes[h(0)])
	}
}

// measureMessageLatency sends a message from source to destination at each tenth tick until isDone.
func (f *fixture) measureMessageLatency(source, destination mesh.NodeID, isDone func() bool) (latencies []time.Duration) {
	f.runUntil(30*time.Second, func() bool {
		if f.now%(10*mesh.TickInterval) == 0 {
			f.getNode(source).sendTo(destination, mesh.ClassMessage, makeNumberedDatagram(int(f.now/millisecond), 200))
		}
		return isDone()
	})
	for _, datagram := range f.getNode(destination).received {
		latencies = append(latencies, datagram.time-time.Duration(readNumber(datagram.data))*millisecond)
	}
	return latencies
}

func TestConcurrentUploadsShareTheReceiverWithoutOverflow(t *testing.T) {
	const uploadCount = 8
	f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: uploadCount + 1, loss: 0.02})
	start, isFinished := f.now, map[mesh.NodeID]bool{}
	for index := range uploadCount {
		f.getNode(h(index)).startUpload(d(0), imageBytes)
	}
	var meanTime time.Duration
	latencies := f.measureMessageLatency(h(uploadCount), d(0), func() bool {
		for source, byteCount := range f.getNode(d(0)).bulkBytes {
			if byteCount == imageBytes && !isFinished[source] {
				isFinished[source] = true
				meanTime += (f.now - start) / uploadCount
			}
		}
		return len(isFinished) == uploadCount
	})
	t.Log("mean", meanTime, "last", f.now-start, "message median", getPercentile(latencies, 0.5))
	floor := uploadCount * imageAirtime * 20 / 50
	require.Less(t, f.now-start, floor*11/10+imageAirtime) // the last upload may run alone
	require.Less(t, meanTime, floor)                       // impossible with equal shares
	require.Less(t, getPercentile(latencies, 0.5), 20*millisecond)
	require.Less(t, f.medium.GetStatistics().ReceiveQueueDrops, uint64(20))
}

func TestGrantsServeTheOldestFlowsUnlessSharesAreEqual(t *testing.T) {
	for percent, expectedMbit := range map[int][]float64{0: {18, 18, 7, 0.6}, 100: {11, 11, 11, 11}} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: 4, tuning: Tuning{EqualSharePercent: percent}})
		for index := range expectedMbit {
			f.getNode(h(index)).startUpload(d(0), 1<<30)
			f.run(20 * millisecond)
		}
		f.run(70 * millisecond)
		clear(f.getNode(d(0)).bulkBytes)
		f.run(100 * millisecond)
		for index, expected := range expectedMbit {
			require.InDelta(t, expected, float64(f.getNode(d(0)).bulkBytes[h(index)])*8/1e5, 3, "flow %d at %d%%", index, percent)
		}
	}
}

func TestMeshFlowsShareTheLinkAndTheTotal(t *testing.T) {
	for name, test := range map[string]struct {
		flows        [][2]int
		expectedMbit float64
	}{
		"both directions": {[][2]int{{0, 1}, {1, 0}}, 20},
		"fan-out":         {[][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}}, 60},
		"in and out":      {[][2]int{{1, 0}, {2, 0}, {0, 3}, {0, 4}}, 60},
	} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 5, loss: 0.01})
		for _, flow := range test.flows {
			f.getNode(d(flow[0])).startUpload(d(flow[1]), 1<<30)
		}
		end := f.now + 5*time.Second
		latencies := f.measureMessageLatency(d(test.flows[0][0]), d(test.flows[0][1]), func() bool { return f.now >= end })
		var rates []float64
		totalMbit := 0.0
		for _, flow := range test.flows {
			rates = append(rates, float64(f.getNode(d(flow[1])).bulkBytes[d(flow[0])])*8/5e6)
			totalMbit += rates[len(rates)-1]
		}
		t.Log(name, rates, totalMbit, "message median", getPercentile(latencies, 0.5), "p99", getPercentile(latencies, 0.99), f.counters)
		require.Greater(t, totalMbit, test.expectedMbit*0.83)
		require.Greater(t, slices.Min(rates), totalMbit/float64(len(rates))/2)
		require.Less(t, getPercentile(latencies, 0.5), 16*millisecond)
	}
}

func TestLinkSlowerThanItsLimitsBacksOff(t *testing.T) {
	for _, actualMbit := range []float64{2, 8} {
		f := newConnectedFixture(t, fixtureOptions{
			droneCount: 2, loss: 0.05, radioKeys: fmt.Sprint("rate_mbit: ", actualMbit),
			limits: radio.Limits{MeshLinkMbit: 20, MeshTotalMbit: 60, AccessTotalMbit: 50, DeviceMbit: 20},
		})
		f.getNode(d(0)).startUpload(d(1), 1<<30)
		end := f.now + 20*time.Second
		latencies := f.measureMessageLatency(d(0), d(1), func() bool { return f.now >= end })
		goodputMbit, statistics := float64(f.getNode(d(1)).bulkBytes[d(0)])*8/20e6, f.medium.GetStatistics()
		t.Log(actualMbit, "Mbit/s: goodput", goodputMbit, "message median", getPercentile(latencies, 0.5), "drops", statistics.SendQueueDrops, f.counters)
		require.Greater(t, goodputMbit, actualMbit*0.65)
		require.Less(t, statistics.SendQueueDrops, statistics.SentPackets/10)
		require.InEpsilon(t, actualMbit*1e6/8, f.getNode(d(0)).GetNeighbor(d(1)).GetBytesPerSecond(), 0.6)
	}
}

func TestSaturatingMessagesAndBulkShareALink(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
	f.nodes[0].startUpload(d(1), 1<<30)
	for range 1000 {
		for f.nodes[0].sendTo(d(1), mesh.ClassMessage, make([]byte, 650)) {
		}
		f.runTick()
	}
	require.InEpsilon(t, len(f.nodes[1].received)*650, f.nodes[1].bulkBytes[d(0)], 0.4)
}

func TestControlTrafficStaysWithinItsBudget(t *testing.T) {
	for _, beaconBytes := range []int{0, MaxBeaconBytes} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 3, loss: 0.1})
		for range 2500 {
			for index, n := range f.nodes {
				n.beaconPayload = string(make([]byte, beaconBytes))
				n.sendTo(d((index+1)%3), mesh.ClassControl, make([]byte, 1300))
				n.sendTo(d((index+2)%3), mesh.ClassControl, make([]byte, 100))
			}
			f.runTick()
		}
		require.InDelta(t, 0.025, f.medium.GetStatistics().MaxControlFraction, 0.005)
		require.Greater(t, len(f.nodes[0].received), 200)
	}
}

// BenchmarkBulkPacket reports the cost of one full packet at both ends, including the radio model.
func BenchmarkBulkPacket(b *testing.B) {
	f := newConnectedFixture(b, fixtureOptions{droneCount: 2, loss: 0.01})
	b.ReportAllocs()
	b.ResetTimer()
	f.nodes[0].startUpload(d(1), b.N*PacketDatagramBytes)
	for f.nodes[1].bulkBytes[d(0)] < b.N*PacketDatagramBytes {
		f.runTick()
	}
}

func TestBackgroundTakesAnIdleLinkAndYieldsToBulk(t *testing.T) {
	for hasBulk, expectedShare := range map[bool]float64{false: 1, true: backgroundWeight} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
		if hasBulk {
			f.nodes[0].startUpload(d(1), 1<<30)
		}
		for range time.Second / mesh.TickInterval {
			for f.nodes[0].sendTo(d(1), mesh.ClassBackground, make([]byte, PacketDatagramBytes)) {
			}
			f.runTick()
		}
		require.InEpsilon(t, expectedShare*getPayloadRate(20, 0), len(f.nodes[1].received)*PacketDatagramBytes, 0.15)
	}
}

func TestUrgentDatagramsPassAFloodIntoOneRadioWithinASecond(t *testing.T) {
	const senderCount, urgentCount = 6, 40
	for _, mbit := range []int{2, 20} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: senderCount, loss: 0.1, radioKeys: fmt.Sprint("rate_mbit: ", mbit), hasNoHints: true})
		sender := f.getNode(h(0))
		var pending [][]byte // a break hands datagrams back, and the layers above send them again
		for step := range (urgentCount + 5) * 10 {
			for index := range senderCount {
				for f.getNode(h(index)).sendTo(d(0), mesh.ClassMessage, make([]byte, 4000)) {
				}
			}
			if step%10 == 0 && step < urgentCount*10 {
				pending = append(pending, makeNumberedDatagram(int(f.now/millisecond), 300))
			}
			for _, datagram := range sender.undelivered {
				if datagram.class == mesh.ClassUrgent {
					pending = append(pending, datagram.data)
				}
			}
			sender.undelivered = nil
			pending = slices.DeleteFunc(pending, func(data []byte) bool {
				return sender.GetNeighbor(d(0)) != nil && sender.SendRedundantly(sender.GetNeighbor(d(0)), mesh.ClassUrgent, nil, data)
			})
			f.run(20 * millisecond)
		}
		var latencies []time.Duration
		isReceived := map[int]bool{}
		for _, datagram := range f.getNode(d(0)).received {
			if number := readNumber(datagram.data); datagram.class == mesh.ClassUrgent && !isReceived[number] {
				isReceived[number], latencies = true, append(latencies, datagram.time-time.Duration(number)*millisecond)
			}
		}
		t.Log(mbit, "Mbit/s: urgent median", getPercentile(latencies, 0.5), "maximum", getPercentile(latencies, 1))
		require.Len(t, latencies, urgentCount)
		require.Less(t, getPercentile(latencies, 1), time.Second)
	}
}
