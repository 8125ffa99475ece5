package link

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// The traits of 802.11 that the reference radio lacks. The figures are those of bench/wifi.
const (
	frameOverhead                           = 450 * time.Microsecond // of a unicast frame of any size
	unicastBitRate, broadcastBitRate        = 32e6, 6e6
	maxQueueTime                            = 500 * millisecond
	retryChance, minRetryTime, maxRetryTime = 0.002, 10 * millisecond, 100 * millisecond // of a frame that is retried for long
)

type airFrame struct {
	destination radio.Address
	data        []byte
	queueTime   time.Duration
}

// sharedChannel serves the queues of all stations in random order, one frame at a time and without loss.
type sharedChannel struct {
	*fixture
	stations []*station
	idleTime time.Duration
}

type station struct {
	channel   *sharedChannel
	id        mesh.NodeID
	queue     []airFrame
	readyTime time.Duration
	inbox     []radio.Packet
}

func (c *sharedChannel) attach(id mesh.NodeID) *station {
	c.stations = append(c.stations, &station{channel: c, id: id})
	return c.stations[len(c.stations)-1]
}

func (s *station) Send(destination radio.Address, data []byte, _ radio.Marking) {
	s.queue = append(s.queue, airFrame{destination, bytes.Clone(data), s.channel.now})
}

func (s *station) Poll(receive func(radio.Packet)) {
	for _, packet := range s.inbox {
		receive(packet)
	}
	s.inbox = nil
}

func getFrameTime(length int, bitRate float64) time.Duration {
	return frameOverhead + getAirtime(float64(length), bitRate/8)
}

func (c *sharedChannel) transmitFrames() {
	for c.idleTime = max(c.idleTime, c.now-mesh.TickInterval); c.idleTime < c.now; {
		ready := slices.DeleteFunc(slices.Clone(c.stations), func(s *station) bool { return len(s.queue) == 0 || s.readyTime > c.now })
		if len(ready) == 0 {
			return
		}
		sender := ready[c.random.IntN(len(ready))]
		if len(ready) > 1 && c.random.Float64() < retryChance {
			sender.readyTime = c.now + minRetryTime + time.Duration(c.random.Int64N(int64(maxRetryTime-minRetryTime)))
			continue
		}
		frame, bitRate := sender.queue[0], unicastBitRate
		sender.queue = sender.queue[1:]
		if c.now-frame.queueTime > maxQueueTime {
			continue
		}
		isBroadcast := frame.destination >= radio.BroadcastAccess
		if isBroadcast {
			bitRate = broadcastBitRate
		}
		c.idleTime += getFrameTime(len(frame.data), bitRate)
		for _, receiver := range c.stations {
			if receiver != sender && (isBroadcast || radio.Address(receiver.id) == frame.destination) {
				receiver.inbox = append(receiver.inbox, radio.Packet{Source: radio.Address(sender.id), Data: bytes.Clone(frame.data)})
			}
		}
	}
}

func TestGoodputOfASharedChannelStaysFlatAsFlowsAreAdded(t *testing.T) { checkSharedChannel(t, *seed) }

// With these seeds, the uploads fill the queue of one drone with acknowledgements.
func TestProbesOfADeferredNeighborCauseNoStormOfBreaks(t *testing.T) {
	for _, seed := range []uint64{104, 105, 113} {
		checkSharedChannel(t, seed)
	}
}

func checkSharedChannel(t *testing.T, seed uint64) {
	const droneCount, observation = 4, 10 * time.Second
	for _, flowCount := range []int{1, 2, 4, 12} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: droneCount, handheldCount: 13, isContended: true, hasNoHints: true, seed: seed})
		f.run(time.Second)
		clear(f.counters)
		end := f.now + observation
		latencies := f.measureMessageLatency(h(0), d(0), func() bool {
			for index := range flowCount {
				if n := f.getNode(h(index)); len(n.uploads) == 0 {
					n.startUpload(d(f.random.IntN(droneCount)), imageBytes)
				}
			}
			return f.now >= end
		})
		packetCount := 0
		for index := range droneCount {
			for _, byteCount := range f.getNode(d(index)).bulkBytes {
				packetCount += byteCount / PacketDatagramBytes
			}
		}
		share := float64(packetCount) * getFrameTime(radio.MTU, unicastBitRate).Seconds() / observation.Seconds()
		t.Logf("%d flows: goodput %.2f, message median %v, p99 %v, %v", flowCount, share, getPercentile(latencies, 0.5), getPercentile(latencies, 0.99), f.counters)
		assert.Greater(t, share, 0.7)
		assert.Less(t, getPercentile(latencies, 0.5), 60*millisecond)
		assert.Less(t, f.counters["link_breaks"], uint64(flowCount+1))
	}
}

func TestFlowRegainsItsRateAsSoonAsOtherSendersLeaveTheChannel(t *testing.T) {
	const freeShare, observation = 0.03, 200 * millisecond
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, hasSurvey: true})
	sender, receiver := f.nodes[0], f.nodes[1]
	sender.startUpload(d(1), 1<<30)
	f.run(200 * millisecond)
	f.filter = func(_ mesh.NodeID, packet radio.Packet) bool {
		return len(packet.Data) < PacketDatagramBytes || f.random.Float64() < freeShare
	}
	for end := f.now + 600*millisecond; f.now < end; f.runTick() {
		f.otherBusyTime += time.Duration(float64(mesh.TickInterval) * (1 - freeShare))
	}
	f.filter = nil
	clear(receiver.bulkBytes)
	f.run(observation)
	assert.Greater(t, float64(receiver.bulkBytes[d(0)])/observation.Seconds(), getPayloadRate(20, 0)/2)
}

func TestSharedChannelThatIsSlowerThanItsHintIsMeasured(t *testing.T) {
	const mbit = 2
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, hasSurvey: true, hasNoHints: true, radioKeys: fmt.Sprint("rate_mbit: ", mbit)})
	f.nodes[0].startUpload(d(1), 1<<30)
	f.run(2 * time.Second)
	assert.InEpsilon(t, getPayloadRate(mbit, 0), f.nodes[0].GetNeighbor(d(1)).Describe(f.now).BytesPerSecond, 0.3)
}
