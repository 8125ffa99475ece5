package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// frameKey identifies the packets that a radio could join into one frame.
type frameKey struct {
	source   mesh.NodeID
	time     time.Duration
	category radio.Category
}

// newContendedFixture returns two drones and a handheld whose surveys report busyShare, and their data packets by frame.
func newContendedFixture(t *testing.T, busyShare float64) (*fixture, map[frameKey]int) {
	f, frames := newConnectedFixture(t, fixtureOptions{droneCount: 2, handheldCount: 1, hasSurvey: true, tuning: Tuning{MeshBeaconMS: 330}}), map[frameKey]int{}
	f.otherBusyShare = busyShare
	f.run(4 * time.Second)
	f.observeSend = func(source mesh.NodeID, _ radio.Address, data []byte, marking radio.Marking) {
		if data[0] == packetData {
			frames[frameKey{source, f.now, marking.Category}]++
		}
	}
	return f, frames
}

func (f *fixture) measureDatagram(source, destination mesh.NodeID, class mesh.Class) time.Duration {
	receiver := f.getNode(destination)
	receiver.received = nil
	f.getNode(source).hasInput = true // Send uses the time of the latest tick
	f.runTick()
	require.True(f, f.getNode(source).sendTo(destination, class, []byte("datagram")))
	return f.runUntil(2*time.Second, func() bool { return len(receiver.received) > 0 })
}

func TestHoldFollowsTheContention(t *testing.T) {
	const transitTime = 20 * millisecond
	for _, c := range []struct {
		busyShare float64
		source    mesh.NodeID
		class     mesh.Class
		hold      time.Duration
	}{
		{0, d(1), mesh.ClassMessage, 0},
		{0, h(0), mesh.ClassDeferred, 0},
		{0.9, d(1), mesh.ClassUrgent, 0},
		{0.9, d(1), mesh.ClassMessage, 400 * millisecond},
		{0.9, d(1), mesh.ClassDeferred, 400 * millisecond},
		{0.9, d(1), mesh.ClassBackground, time.Second},
		{0.65, h(0), mesh.ClassMessage, 300 * millisecond},
		{0.95, h(0), mesh.ClassMessage, 1800 * millisecond},
		{0.9, h(0), mesh.ClassDeferred, 500 * millisecond},
	} {
		f, _ := newContendedFixture(t, c.busyShare)
		latency := f.measureDatagram(c.source, d(0), c.class)
		assert.True(t, latency >= c.hold && latency < c.hold+transitTime, "%+v: latency %v", c, latency)
		assert.Equal(t, c.class, f.getNode(d(0)).received[0].class)
	}
}

func TestHandheldHoldsByTheBusyShareOfItsDrone(t *testing.T) {
	f, _ := newContendedFixture(t, 0)
	f.getNode(h(0)).SetCellBusyShare(0.65)
	assert.InDelta(t, 310*millisecond, f.measureDatagram(h(0), d(0), mesh.ClassMessage), float64(10*millisecond))
	assert.Less(t, f.measureDatagram(h(0), d(0), mesh.ClassUrgent), 20*millisecond)
}

func TestSaturatedAccessLinkProbesLessOften(t *testing.T) {
	countPackets := func(cellShare float64) int {
		f, frames := newContendedFixture(t, 0)
		f.getNode(h(0)).SetCellBusyShare(cellShare)
		f.measureDatagram(h(0), d(0), mesh.ClassUrgent)
		f.run(time.Second)
		clear(frames)
		f.dropAllPackets()
		f.getNode(h(0)).sendTo(d(0), mesh.ClassUrgent, []byte("datagram"))
		f.run(500 * millisecond)
		count := 0
		for key, packetCount := range frames {
			if key.source == h(0) {
				count += packetCount
			}
		}
		return count
	}
	assert.GreaterOrEqual(t, countPackets(0), 5)
	assert.Equal(t, 1, countPackets(0.9))
}

func TestMessagesAndAcknowledgementsShareFramesOnAContendedChannel(t *testing.T) {
	const messageCount = 100
	f, frames := newContendedFixture(t, 0.9)
	for number := range messageCount {
		f.getNode(d(0)).sendTo(d(1), mesh.ClassMessage, makeNumberedDatagram(number, 100))
		f.getNode(d(1)).sendTo(d(0), mesh.ClassMessage, makeNumberedDatagram(number, 100))
		f.run(50 * millisecond)
	}
	f.run(time.Second)
	assert.Len(t, f.getNode(d(0)).received, messageCount)
	assert.Len(t, f.getNode(d(1)).received, messageCount)
	assert.LessOrEqual(t, len(frames), 2*15, "each end sends one frame for about seven datagrams, which have then together waited for four holds")
}

func TestUrgentDatagramTakesTheHeldOnesAlong(t *testing.T) {
	f, frames := newContendedFixture(t, 0.9)
	f.getNode(d(0)).sendTo(d(1), mesh.ClassMessage, []byte("held"))
	f.run(50 * millisecond)
	f.measureDatagram(d(0), d(1), mesh.ClassUrgent)
	assert.Len(t, f.getNode(d(1)).received, 2)
	assert.Len(t, frames, 1)
}

func TestCollapsedChannelGetsOnePacketOfBatchesAtATime(t *testing.T) {
	const datagramCount = 30
	f, frames := newContendedFixture(t, 0.9)
	sender, receiver, largeCount := f.getNode(d(0)), f.getNode(d(1)), 0
	sendDatagrams := func(count int) {
		clear(frames)
		receiver.received = nil
		for range count {
			sender.sendTo(d(1), mesh.ClassMessage, make([]byte, PacketDatagramBytes))
		}
	}
	f.filter = func(_ mesh.NodeID, packet radio.Packet) bool {
		if len(packet.Data) > PacketDatagramBytes {
			largeCount++
		}
		return len(packet.Data) <= PacketDatagramBytes || largeCount%3 != 1
	}
	sendDatagrams(datagramCount)
	f.runUntil(5*time.Second, func() bool { return len(receiver.received) == datagramCount })
	require.True(t, sender.interfaces[InterfaceMesh].isCollapsed())
	f.filter = nil
	sendDatagrams(datagramCount)
	f.run(100 * millisecond)
	assert.LessOrEqual(t, len(receiver.received), 2)
	f.runUntil(5*time.Second, func() bool { return len(receiver.received) == datagramCount })
}

func TestStallThatEndsAtOnceLengthensTheTimeouts(t *testing.T) {
	f, _ := newContendedFixture(t, 0)
	neighbor := f.getNode(d(0)).GetNeighbor(d(1))
	f.measureDatagram(d(0), d(1), mesh.ClassUrgent)
	f.run(100 * millisecond)
	timeout := neighbor.Describe(f.now).Timeout
	f.dropAllPackets()
	f.getNode(d(0)).sendTo(d(1), mesh.ClassUrgent, []byte("datagram"))
	f.runUntil(time.Second, neighbor.IsStalled)
	f.filter = nil
	f.run(300 * millisecond)
	assert.Greater(t, neighbor.Describe(f.now).Timeout, timeout+2*stallMarginStep)
}

func TestLostEndOfAnUploadIsRepeatedSoonAlthoughEarlierBurstsWereSlow(t *testing.T) {
	const datagramCount, lostCount = 10, 3
	f, _ := newContendedFixture(t, 0)
	sender, receiver, chunkCount := f.getNode(h(0)), f.getNode(d(0)), 0
	sender.interfaces[InterfaceAccess].delays[laneBulk].addSample(500*millisecond, 1)
	f.filter = func(id mesh.NodeID, packet radio.Packet) bool {
		if id != d(0) || len(packet.Data) <= PacketDatagramBytes {
			return true
		}
		chunkCount++
		return chunkCount <= datagramCount-lostCount || chunkCount > datagramCount+1 // the first repetition is lost too
	}
	for range datagramCount {
		sender.sendTo(d(0), mesh.ClassBulk, make([]byte, PacketDatagramBytes))
	}
	f.runUntil(250*millisecond, func() bool { return len(receiver.received) == datagramCount })
	assert.Greater(t, chunkCount, datagramCount+lostCount)
}

func TestAcknowledgementIsDeferredOnlyIfAllUrgentDatagramsOfAFullChannelAllowIt(t *testing.T) {
	for _, c := range []struct {
		busyShare   float64
		promptCount int
		delay       time.Duration
	}{{0.9, 0, 250 * millisecond}, {0.9, 1, 80 * millisecond}, {0, 0, minUrgentAckDelay}} {
		f, _ := newContendedFixture(t, c.busyShare)
		sender := f.getNode(d(1))
		sender.hasInput = true
		f.runTick()
		neighbor := sender.GetNeighbor(d(0))
		for range c.promptCount {
			require.True(t, sender.sendTo(d(0), mesh.ClassUrgent, []byte("message")))
		}
		require.True(t, sender.sendTo(d(0), mesh.ClassUrgent, []byte("signal")))
		neighbor.DeferAcknowledgement()
		delay := f.runUntil(time.Second, func() bool { return !neighbor.HasUnacknowledged(mesh.ClassUrgent, f.now) })
		assert.InDelta(t, c.delay+5*millisecond, delay, float64(15*millisecond), "%+v", c)
	}
}

func TestHandheldRepeatsALostUrgentMessageSoonAlthoughItsLanesWereSlow(t *testing.T) {
	const sizeBytes, lostCount = 600, 3
	f, _ := newContendedFixture(t, 0)
	sender, receiver, sentCount := f.getNode(h(0)), f.getNode(d(0)), 0
	sender.interfaces[InterfaceAccess].delays[laneVoice].addSample(300*millisecond, 1)
	f.filter = func(id mesh.NodeID, packet radio.Packet) bool {
		if id != d(0) || len(packet.Data) < sizeBytes {
			return true
		}
		sentCount++
		return sentCount > lostCount
	}
	sender.hasInput = true
	f.runTick()
	require.True(t, sender.SendRedundantly(sender.GetNeighbor(d(0)), mesh.ClassUrgent, nil, make([]byte, sizeBytes)))
	f.runUntil((lostCount+1)*urgentRepeatInterval, func() bool { return len(receiver.received) == 1 })
	f.run(time.Second)
	assert.Equal(t, lostCount+1, sentCount)
}
