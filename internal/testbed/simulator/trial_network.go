package simulator

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// networkFaults are the faults that the radio model lacks.
type networkFaults struct {
	cutUntil     map[[2]mesh.NodeID]time.Duration // by source and receiver
	offlineUntil map[mesh.NodeID]time.Duration
	// The link layer rejects most disordered packets, so datagrams are disordered too, above it.
	packetDisorder, datagramDisorder disorder
}

const maxDisorderDelay = 15 * time.Second

// disorder loses, delays or duplicates each item with a probability. Copies may arrive long after it ends.
type disorder struct {
	endsAt      time.Duration
	probability float64
}

func (t *trial) drawDisorder() disorder {
	return disorder{t.Now() + t.drawFaultDuration(), drawChoice(t.random, 0.05, 0.3, 0.8)}
}

// applyDisorder may call deliverLater, and reports whether the item is also delivered now.
func (t *trial) applyDisorder(current disorder, deliverLater func(delay time.Duration)) bool {
	if t.Now() >= current.endsAt || t.random.Float64() >= current.probability {
		return true
	}
	if t.random.IntN(4) > 0 {
		deliverLater(t.drawDuration(0, drawChoice(t.random, 10*time.Millisecond, 300*time.Millisecond, 2*time.Second, maxDisorderDelay)))
	}
	return t.random.IntN(2) == 0
}

func (t *trial) cutLink(source, receiver mesh.NodeID, duration time.Duration) {
	if t.network.cutUntil == nil {
		t.network.cutUntil = map[[2]mesh.NodeID]time.Duration{}
	}
	t.network.cutUntil[[2]mesh.NodeID{source, receiver}] = t.Now() + duration
}

// partitionNodes splits the nodes in two at random, whatever their positions.
func (t *trial) partitionNodes() {
	nodes, duration := slices.Concat(t.drones, t.handhelds), t.drawFaultDuration()
	t.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	split := 1 + t.random.IntN(len(nodes)/2)
	for _, a := range nodes[:split] {
		t.logLine("%s is on the smaller side for %v", a.id, duration)
		for _, b := range nodes[split:] {
			t.cutLink(a.id, b.id, duration)
			t.cutLink(b.id, a.id, duration)
		}
	}
}

func (t *trial) cutOneWay() {
	subject, isInbound, duration := t.drawNode(), t.random.IntN(2) == 0, t.drawFaultDuration()
	for _, other := range slices.Concat(t.drones, t.handhelds) {
		source, receiver := subject, other.id
		if isInbound {
			source, receiver = receiver, source
		}
		if source != receiver && t.random.IntN(3) > 0 {
			t.logLine("%s does not hear %s for %v", receiver, source, duration)
			t.cutLink(source, receiver, duration)
		}
	}
}

// takeHandheldOffline may outlast the episode, so that items stay in custody through the next one.
func (t *trial) takeHandheldOffline() {
	t.setOffline(t.drawHandheld(), drawChoice(t.random, t.drawFaultDuration(), t.drawDuration(time.Second, 20*time.Second)))
}

// setOffline never shortens an absence: a fault that an earlier phase has scheduled may hit a node that a later one keeps offline.
func (t *trial) setOffline(id mesh.NodeID, duration time.Duration) {
	if t.network.offlineUntil == nil {
		t.network.offlineUntil = map[mesh.NodeID]time.Duration{}
	}
	t.logLine("%s is offline for %v", id, duration)
	t.network.offlineUntil[id] = max(t.network.offlineUntil[id], t.Now()+duration)
}

func (t *trial) filterPacket(receiver mesh.NodeID, packet radio.Packet) bool {
	faults, source, now := &t.network, mesh.NodeID(packet.Source), t.Now()
	if bytes.Equal(packet.Data, fillerPacket) || now < max(faults.cutUntil[[2]mesh.NodeID{source, receiver}], faults.offlineUntil[source], faults.offlineUntil[receiver]) {
		return false
	}
	return t.applyDisorder(faults.packetDisorder, func(delay time.Duration) { t.InjectPacket(receiver, packet, delay) })
}

func (t *trial) filterDatagram(receiver mesh.NodeID, datagram Datagram) bool {
	return t.applyDisorder(t.network.datagramDisorder, func(delay time.Duration) {
		t.logLine("a datagram of protocol %d from %s to %s is delayed by %v", datagram.Protocol, datagram.Origin.ID, receiver, delay)
		t.InjectDatagram(receiver, datagram, delay)
	})
}
