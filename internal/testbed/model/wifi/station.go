package wifi

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// station is one radio during one stay on a Medium. The fields that other stations' frames use come first.
type station struct {
	*Medium
	*listener
	// locked is the signal whose preamble the radio decoded last. No earlier one survives it.
	locked *signal
	// heldUntil is the end of the latest period in which the radio sensed a carrier, which began at busySince.
	// busyTime is the sum of the earlier periods.
	heldUntil, busySince, busyTime time.Duration
	index, packetCount             int
	backoffState
	hasLeft bool
	tuning
	exchange exchange

	id          mesh.NodeID
	refreshTime time.Duration // of the latest tuning record
	slotTime    time.Duration
	// rateIndexes lists the elements of hardware.Rates that unicasts may use, from the slowest.
	rateIndexes []uint8

	queues     [radio.CategoryCount]queue
	peers      map[mesh.NodeID]*peer
	broadcasts peer
	// peerFreeTime is the time before which no entry of a full peer table can be replaced.
	peerFreeTime time.Duration

	response response
	signal   signal

	transmitTime               time.Duration
	measuredFrom               mesh.Channel // the survey at the start of the measured interval
	controlSecond, controlTime time.Duration

	backoffTimer, exchangeTimer, responseTimer, signalTimer timer.Timer
}

func (m *Medium) joinChannel(index int, requested tuning) *station {
	s := &station{Medium: m, listener: &m.listeners[index], id: m.environment.ids[index], index: index, peers: map[mesh.NodeID]*peer{}}
	s.TunedAt, s.ListenAt, s.SendAt = requested.TunedAt, max(requested.ListenAt, m.now), requested.SendAt
	s.busySince, s.heldUntil, s.broadcasts.index = m.now, m.now, -1
	s.backoffTimer.Fire, s.exchangeTimer.Fire, s.responseTimer.Fire, s.signalTimer.Fire = s.endBackoff, s.continueExchange, s.sendResponse, s.endSignal
	m.stations[index] = s
	position, _ := slices.BinarySearch(m.members, int32(index))
	m.members = slices.Insert(m.members, position, int32(index))
	m.joinCount++
	joinCount := m.joinCount
	m.events.Add(s.ListenAt, func() {
		if !s.hasLeft {
			s.subchannels, m.activeJoinCount = m.channel.GetSubchannels(int(s.Number), int(s.WidthMHz)), max(m.activeJoinCount, joinCount)
		}
	})
	if requested.IsChange && s.id.IsHandheld() {
		m.statistics.Handovers++
	}
	return s
}

// setTuning applies the part of requested that may change during a stay.
func (s *station) setTuning(requested tuning) {
	requested.ListenAt, requested.SendAt = s.ListenAt, max(s.SendAt, s.ListenAt)
	s.refreshTime = s.now
	if requested != s.tuning {
		s.tuning, s.slotTime = requested, baseSlotTime+coverageSlotTime*time.Duration(requested.CoverageClass)
		s.rateIndexes = listRateIndexes(int(s.WidthMHz), s.RateMask)
	}
}

// leaveChannel discards the station's packets. A frame that it is sending stays on the air.
func (s *station) leaveChannel() {
	s.recordBusyTime()
	s.hasLeft, s.subchannels, s.isLoud, s.packetCount = true, 0, false, 0
	s.events.Cancel(&s.backoffTimer)
	s.events.Cancel(&s.exchangeTimer)
	position, _ := slices.BinarySearch(s.members, int32(s.index))
	s.members = slices.Delete(s.members, position, position+1)
}

// getSurvey returns the times since the station began to listen.
func (s *station) getSurvey() mesh.Channel {
	busyUntil := min(s.heldUntil, s.now)
	if s.isLoud {
		busyUntil = s.now
	}
	return mesh.Channel{
		SampledAt: max(0, s.now-s.ListenAt), BusyTime: s.busyTime + busyUntil - s.busySince, TransmitTime: s.transmitTime - max(0, s.signal.end-s.now),
	}
}
