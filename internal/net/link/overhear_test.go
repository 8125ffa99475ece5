package link

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestMonitorReadsOnlyOverhearableDatagrams(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, handheldCount: 1, hasSurvey: true})
	sender, anchor, monitor := f.getNode(h(0)), f.getNode(d(0)), f.getNode(d(1))
	var overheard []string
	monitor.SetOverheardHandler(func(data []byte) { overheard = append(overheard, string(data)) })
	recorded, full := f.recordPackets(), string(bytes.Repeat([]byte("f"), PacketDatagramBytes))
	for _, text := range []string{full, "short"} {
		require.True(t, sender.SendOverhearable(sender.GetNeighbor(d(0)), nil, []byte(text)))
	}
	sender.sendTo(d(0), mesh.ClassMessage, []byte("confidential message"))
	f.run(time.Second)
	sender.SendOverhearable(sender.GetNeighbor(d(0)), nil, []byte("shares a packet"))
	sender.sendTo(d(0), mesh.ClassBulk, []byte("confidential bulk"))
	f.run(time.Second)
	require.Len(t, anchor.received, 5)

	rejectedCount := f.counters["link_rejected_packets"]
	for _, packet := range recorded[d(0)] {
		require.NotContains(t, string(packet.Data), "confidential")
		packet.Overheard = 1
		monitor.injectPackets(packet)
		for length := range min(len(packet.Data), 40) {
			monitor.injectPackets(radio.Packet{Overheard: 1, Data: packet.Data[:length]})
		}
	}
	f.run(100 * millisecond)
	require.Equal(t, []string{full, "short"}, overheard)
	require.Empty(t, monitor.received)
	require.Equal(t, rejectedCount, f.counters["link_rejected_packets"])
}

func TestModifiedOverhearablePacketsAreRejected(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: 1, hasSurvey: true})
	sender, anchor := f.getNode(h(0)), f.getNode(d(0))
	var original radio.Packet
	f.filter = func(_ mesh.NodeID, packet radio.Packet) bool {
		if packet.Data[0] == packetOverhearable {
			original, original.Data = packet, bytes.Clone(packet.Data)
		}
		return packet.Data[0] != packetOverhearable
	}
	sender.SendOverhearable(sender.GetNeighbor(d(0)), nil, []byte("sealed chunk"))
	sender.hasInput = true
	f.runUntil(time.Second, func() bool { return original.Data != nil })
	for index := range 8 * len(original.Data) {
		modified := original
		modified.Data = bytes.Clone(original.Data)
		modified.Data[index/8] ^= 1 << (index % 8)
		anchor.injectPackets(modified, radio.Packet{Source: original.Source, Data: original.Data[:index/8]})
	}
	f.runTick()
	require.Empty(t, anchor.received)
	anchor.injectPackets(original, original)
	f.runTick()
	require.Len(t, anchor.received, 1)
	require.Equal(t, "sealed chunk", string(anchor.received[0].data))
}
