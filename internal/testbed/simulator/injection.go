package simulator

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/route"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
)

// faultyRadio applies Swarm.FilterPacket, Swarm.InjectPacket and a drone's gray faults to the packets that a port delivers.
type faultyRadio struct {
	channel.Endpoint
	node *node
}

func (r faultyRadio) Poll(receive func(radio.Packet)) {
	if injected := r.node.injected; len(injected) > 0 {
		r.node.injected = nil
		for _, packet := range injected {
			receive(packet)
		}
	}
	if faults := r.node.machine.grayFaults; faults != nil {
		receive = faults.FilterPackets(receive)
	}
	filter := r.node.machine.shard.swarm.FilterPacket
	if filter == nil {
		r.Endpoint.Poll(receive)
		return
	}
	r.Endpoint.Poll(func(packet radio.Packet) {
		if packet.IsFailureReport || filter(r.node.id, packet) {
			receive(packet)
		}
	})
}

// InjectPacket delivers a copy of packet to receiver after delay, whatever the links.
func (s *Swarm) InjectPacket(receiver mesh.NodeID, packet radio.Packet, delay time.Duration) {
	target := s.getNode(receiver)
	packet.Data = slices.Clone(packet.Data)
	target.machine.shard.After(delay, func() {
		if target.port != nil {
			target.injected = append(target.injected, packet)
		}
	})
}

// Datagram is what the routing layer passes to a protocol's handler.
type Datagram struct {
	Origin   mesh.Peer
	Protocol mesh.Protocol
	Payload  []byte
}

// interceptDatagrams puts the shard's count of datagrams and Swarm.FilterDatagram in front of the handlers of router.
func (n *node) interceptDatagrams(router *route.Router) {
	owner, swarm := n.machine.shard, n.machine.shard.swarm
	for protocol := range mesh.ProtocolCount {
		handler := router.GetHandler(protocol)
		n.handlers[protocol] = handler
		if handler != nil {
			router.Handle(protocol, func(origin mesh.Peer, payload []byte) {
				if owner.datagrams != nil {
					owner.datagrams.AddDatagram(origin.ID, n.id, protocol, payload)
				}
				if swarm.FilterDatagram == nil || swarm.FilterDatagram(n.id, Datagram{origin, protocol, payload}) {
					handler(origin, payload)
				}
			})
		}
	}
}

// InjectDatagram delivers a copy of datagram after delay to the incarnation that receiver has by then.
func (s *Swarm) InjectDatagram(receiver mesh.NodeID, datagram Datagram, delay time.Duration) {
	target, payload := s.getNode(receiver), slices.Clone(datagram.Payload)
	target.machine.shard.After(delay, func() {
		target.machine.process.After(0, func() { target.handlers[datagram.Protocol](datagram.Origin, payload) })
	})
}
