package simulator

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// shard is a set of machines that one goroutine ticks. No packet arrives in the tick in which it was
// sent, so the shards of a tick are independent, and the outcome does not depend on the core count.
type shard struct {
	virtual.Scheduler
	swarm    *Swarm
	index    int
	model    *channel.Model
	shaper   *channel.Shaper
	plan     *workload.Plan
	inputs   inputs
	counters mesh.Counters
	machines []*machine
	// outboxes holds the packets for each shard. Ticks alternate between the two sets, so that one is
	// filled while the other is read.
	outboxes [2][]mailbox

	events  []history.Event
	records []history.AuditRecord
	errors  []string
}

// mailbox holds the packets from one shard to another.
type mailbox struct {
	packets []queuedPacket
	data    []byte
}

type queuedPacket struct {
	source, receiver mesh.NodeID
	departure        time.Duration
	controlBytes     int
	start, end       int // range of mailbox.data
}

func (s *shard) runTick() {
	parity := s.swarm.tickCount % 2
	for _, sender := range s.swarm.shards {
		s.acceptPackets(&sender.outboxes[1-parity][s.index])
	}
	for _, current := range s.machines {
		current.process.RunDeferred()
	}
	s.Advance(mesh.TickInterval)
	for _, current := range s.machines {
		current.runTick()
	}
	if s.swarm.air == nil {
		s.shaper.Release(s.Now()+mesh.TickInterval, s.postTransmission)
	}
}

// postTransmission passes a packet to the shards of its receivers, for their next tick.
func (s *shard) postTransmission(transmission *channel.Transmission) {
	outboxes := s.outboxes[s.swarm.tickCount%2]
	for _, receiver := range transmission.Receivers {
		box := &outboxes[s.swarm.getNode(receiver).machine.shard.index]
		start := len(box.data)
		box.data = append(box.data, transmission.Data...)
		box.packets = append(box.packets, queuedPacket{transmission.Source, receiver, transmission.Departure, transmission.ControlBytes, start, len(box.data)})
	}
}

// shareAir lets the packets of all shards compete for the channels, between two ticks.
func (s *Swarm) shareAir() {
	until := s.getTraceTime() + mesh.TickInterval
	for _, current := range s.shards {
		current.shaper.Release(until, s.air.Submit)
	}
	s.air.Release(until, s.shards[0].postTransmission)
	s.shards[0].counters["air_queue_drops"] = s.air.DropCount
}

func (s *shard) acceptPackets(box *mailbox) {
	for _, packet := range box.packets {
		if port := s.swarm.getNode(packet.receiver).port; port != nil {
			port.Accept(&channel.Transmission{
				Source: packet.source, Departure: packet.departure, ControlBytes: packet.controlBytes, Data: box.data[packet.start:packet.end],
			})
		}
	}
	box.packets, box.data = box.packets[:0], box.data[:0]
}

// getLoadTime returns the shard's time since the start of load.
func (s *shard) getLoadTime() time.Duration { return s.Now() - s.swarm.loadStart }
