package simulator

import (
	"math/bits"
	"sync/atomic"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi"
)

// airChannel is one channel of the Wi-Fi model. It runs between two ticks of the shards, beside the other channels.
type airChannel struct {
	*wifi.Medium
	index int
	model *channel.Model
	// senders lists the shards that have records for the channel, and deliveries holds the encoded records for each shard.
	senders    []*shard
	deliveries [][]byte
}

// airMail connects the radios of a shard to the channels.
type airMail struct {
	hub *wifi.Hub // nil without the Wi-Fi model
	// requests holds the encoded records for each channel.
	requests [][]byte
	// requestMask and deliveryMask have a bit for each channel to and from which records wait.
	requestMask  uint32
	deliveryMask atomic.Uint32
}

// createAir connects the shards to the channels of the scenario's Wi-Fi profile, if it has one.
func (s *Swarm) createAir() {
	if !s.Scenario.HasWiFi() {
		return
	}
	for index := range s.Scenario.GetWiFiProfile() {
		added := &airChannel{index: index, model: channel.NewModel(s.Scenario, s.Model.Trace), deliveries: make([][]byte, len(s.shards))}
		added.Medium = wifi.NewMedium(added.model, index, func(record *wifi.Record) {
			shardIndex := s.shardIndexes.getIndex(record.Node)
			if len(added.deliveries[shardIndex]) == 0 {
				s.shards[shardIndex].air.deliveryMask.Or(1 << index)
			}
			added.deliveries[shardIndex] = record.AppendTo(added.deliveries[shardIndex])
		})
		s.air = append(s.air, added)
	}
	for _, current := range s.shards {
		mail := &current.air
		mail.requests = make([][]byte, len(s.air))
		mail.hub = wifi.NewHub(current.model, current.Now, func(channelIndex int, record *wifi.Record) {
			mail.requests[channelIndex] = record.AppendTo(mail.requests[channelIndex])
			mail.requestMask |= 1 << channelIndex
		})
		mail.hub.Jitter = mesh.TickInterval
	}
}

// advanceAir simulates the channels until the next tick.
func (s *Swarm) advanceAir() {
	for _, sender := range s.shards {
		for mask := &sender.air.requestMask; *mask != 0; *mask &= *mask - 1 {
			receiver := s.air[bits.TrailingZeros32(*mask)]
			receiver.senders = append(receiver.senders, sender)
		}
	}
	until := s.getTraceTime() + mesh.TickInterval
	s.activeAir = s.activeAir[:0]
	for _, current := range s.air {
		if len(current.senders) > 0 || current.GetNextEventTime() <= until {
			s.activeAir = append(s.activeAir, current)
		}
	}
	s.workers.Run(len(s.activeAir), func(index int) {
		current := s.activeAir[index]
		for _, sender := range current.senders {
			records := &sender.air.requests[current.index]
			current.Accept(*records)
			*records = (*records)[:0]
		}
		current.senders = current.senders[:0]
		current.Advance(until)
	})
}

// acceptDeliveries passes the packets that the air has carried since the previous tick to the shard's radios.
func (s *shard) acceptDeliveries() {
	for mask := s.air.deliveryMask.Swap(0); mask != 0; mask &= mask - 1 {
		channelIndex := bits.TrailingZeros32(mask)
		records := &s.swarm.air[channelIndex].deliveries[s.index]
		s.air.hub.Accept(channelIndex, *records)
		*records = (*records)[:0]
	}
}

// newPort returns a radio for id in the scenario's radio model.
func (s *shard) newPort(id mesh.NodeID) channel.Endpoint {
	if s.air.hub != nil {
		return s.air.hub.NewPort(id)
	}
	return s.shaper.NewPort(id)
}

// MeasureAir restricts GetAirStatistics to the scenario's duration from now.
func (s *Swarm) MeasureAir() {
	for _, current := range s.air {
		current.Measure(s.getTraceTime(), s.getTraceTime()+s.Scenario.DurationS.Duration())
	}
}

// GetAirStatistics returns the figures of each channel during the load.
func (s *Swarm) GetAirStatistics() (statistics []wifi.Statistics) {
	for _, current := range s.air {
		statistics = append(statistics, current.GetStatistics())
	}
	return statistics
}
