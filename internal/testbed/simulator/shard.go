package simulator

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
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
	air      airMail
	plan     *workload.Plan
	inputs   workload.Inputs
	counters mesh.Counters
	// datagrams is nil except during a scenario's load.
	datagrams report.DatagramCounts
	machines  []*machine
	// Ticks alternate between the two elements of these arrays, so that one is filled while the other is read.
	mail     [2]mail
	evidence [2]evidenceBatch
}

// evidenceBatch is what a shard recorded in one tick and until the next.
type evidenceBatch struct {
	events  []history.Event
	records []history.AuditRecord
	errors  []string
}

func (s *shard) getEvidence() *evidenceBatch { return &s.evidence[s.swarm.tickCount%2] }

// mail holds the packets that a shard sends and receives in one tick.
type mail struct {
	data    []byte           // of the sent packets
	outbox  [][]queuedPacket // by receiving shard
	senders []atomic.Uint64  // has bit i set if shard i has packets for this shard
}

type queuedPacket struct {
	source, receiver mesh.NodeID
	departure        time.Duration
	controlBytes     int
	start, end       int // range of the sender's mail.data
}

func (s *shard) createMailboxes(shardCount int) {
	for parity := range s.mail {
		s.mail[parity] = mail{outbox: make([][]queuedPacket, shardCount), senders: make([]atomic.Uint64, shardCount/64+1)}
	}
}

// shardIndexes holds the shard of each drone and of each handheld. It is compact, because every packet needs it.
type shardIndexes struct{ drones, handhelds []int32 }

func (x *shardIndexes) appendNodes(ids []mesh.NodeID, shardIndex int) {
	for _, id := range ids {
		if id.IsDrone() {
			x.drones = append(x.drones, int32(shardIndex))
		} else {
			x.handhelds = append(x.handhelds, int32(shardIndex))
		}
	}
}

func (x *shardIndexes) getIndex(id mesh.NodeID) int32 {
	if id.IsDrone() {
		return x.drones[id.Index()]
	}
	return x.handhelds[id.Index()]
}

func (s *shard) runTick() {
	s.acceptPackets()
	s.acceptDeliveries()
	for _, current := range s.machines {
		current.process.RunDeferred()
	}
	s.Advance(mesh.TickInterval)
	for _, current := range s.machines {
		current.runTick()
	}
	sent := &s.mail[s.swarm.tickCount%2]
	sent.data = sent.data[:0]
	s.shaper.Release(s.Now()+mesh.TickInterval, s.postTransmission)
	s.serveOwnProcessors()
}

// postTransmission passes a packet to the shards of its receivers, for their next tick.
func (s *shard) postTransmission(transmission *channel.Transmission) {
	parity := s.swarm.tickCount % 2
	sent := &s.mail[parity]
	start := len(sent.data)
	sent.data = append(sent.data, transmission.Data...)
	for _, receiver := range transmission.Receivers {
		index := s.swarm.shardIndexes.getIndex(receiver)
		if len(sent.outbox[index]) == 0 {
			s.swarm.shards[index].mail[parity].senders[s.index/64].Or(1 << (s.index % 64))
		}
		sent.outbox[index] = append(sent.outbox[index], queuedPacket{transmission.Source, receiver, transmission.Departure, transmission.ControlBytes, start, len(sent.data)})
	}
}

// acceptPackets takes the packets of the previous tick, in the order of the sending shards.
func (s *shard) acceptPackets() {
	parity := 1 - s.swarm.tickCount%2
	for wordIndex := range s.mail[parity].senders {
		for word := s.mail[parity].senders[wordIndex].Swap(0); word != 0; word &= word - 1 {
			sent := &s.swarm.shards[64*wordIndex+bits.TrailingZeros64(word)].mail[parity]
			for _, packet := range sent.outbox[s.index] {
				if port, isOn := s.swarm.getNode(packet.receiver).port.(*channel.Port); isOn {
					port.Accept(&channel.Transmission{
						Source: packet.source, Departure: packet.departure, ControlBytes: packet.controlBytes, Data: sent.data[packet.start:packet.end],
					})
				}
			}
			sent.outbox[s.index] = sent.outbox[s.index][:0]
		}
	}
}

// getLoadTime returns the shard's time since the start of load.
func (s *shard) getLoadTime() time.Duration { return s.Now() - s.swarm.loadStart }
