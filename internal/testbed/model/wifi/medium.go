// Package wifi is the Wi-Fi model of docs/wifi.md as a deterministic state machine. It performs no I/O and
// reads no clock of its own. The simulator and the air processes both run it.
//
// A Medium simulates the frames of all radios on one channel. A Hub holds the radios of the nodes of one
// process or shard, as their drivers present them. The two exchange Records, which their owner carries.
package wifi

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/noise"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// Medium is the air of one hardware.Channel. It is not safe for concurrent use, but the Mediums of different
// channels are independent if each has its own channel.Model.
type Medium struct {
	channel     *hardware.Channel
	environment *Environment
	emit        func(*Record)
	random      *rand.Rand
	now         time.Duration
	events      timer.Queue

	// stations, listeners and histories are by node index. A station stays after it has left, until the node returns.
	stations  []*station
	listeners []listener
	histories [][]energySample
	// members holds the ascending indexes of the stations that have not left.
	members []int32
	// joinCount numbers the stays of radios. activeJoinCount is the highest number of one that has begun to listen.
	joinCount, activeJoinCount int
	levels                     levels

	statistics  Statistics
	measured    *Statistics // as of the end of the measured interval
	freePackets []*packet
	record      Record // scratch
	scratch     []byte
	positions   []int32 // scratch, with an element for each node
}

// NewMedium returns the air of the channel at channelIndex of the scenario's profile. emit receives the records
// for the nodes, each of which is valid only during the call.
func NewMedium(model *channel.Model, channelIndex int, emit func(*Record)) *Medium {
	environment, tuned := NewEnvironment(model), &model.Scenario.GetWiFiProfile()[channelIndex]
	return &Medium{
		channel: tuned, environment: environment, emit: emit, levels: newLevels(tuned.Band),
		random:   rand.New(rand.NewPCG(noise.DeriveKey(model.Trace.Seed, noise.StreamAir, uint64(channelIndex)), 0)),
		stations: make([]*station, len(environment.ids)), listeners: make([]listener, len(environment.ids)),
		histories: make([][]energySample, len(environment.ids)), positions: make([]int32, len(environment.ids)),
	}
}

// Accept takes encoded records from a Hub, and reports whether they were well formed. Each takes effect at its
// time, or at once if the medium has passed that.
func (m *Medium) Accept(records []byte) (isValid bool) {
	var record Record
	return visitRecords(records, &record, func() {
		if m.environment.GetIndex(record.Node) >= 0 {
			m.events.Add(max(record.Time, m.now), m.newPacket(&record).apply)
		}
	})
}

// Advance simulates the channel up to the run time until.
func (m *Medium) Advance(until time.Duration) {
	for due, callback := m.events.PopDue(until); callback != nil; due, callback = m.events.PopDue(until) {
		m.now = due
		m.environment.SetTime(due)
		callback()
	}
	m.now = max(m.now, until)
}

// GetNextEventTime returns when Advance has work, or math.MaxInt64.
func (m *Medium) GetNextEventTime() time.Duration { return m.events.GetNextDueTime() }

// ExpireRadios turns off the radios whose Hub has not repeated their state since a run time.
func (m *Medium) ExpireRadios(since time.Duration) {
	for _, index := range slices.Clone(m.members) {
		if s := m.stations[index]; s.refreshTime < since {
			s.leaveChannel()
			s.TunedAt-- // the next repetition tunes it again
		}
	}
}

func (m *Medium) applyRequest(request *packet) {
	index := m.environment.GetIndex(request.Node)
	s := m.stations[index]
	switch {
	case request.Type == recordTuning:
		m.applyTuning(index, request.Data)
	case s == nil || s.hasLeft:
	case request.Type == recordPacket:
		s.enqueuePacket(request)
		return
	case request.Type == recordLeave && s.TunedAt <= request.Time:
		s.leaveChannel()
	case request.Type == recordSurveyRequest:
		m.scratch = appendSurvey(m.scratch[:0], s.TunedAt, s.getSurvey())
		m.record = Record{Type: recordSurvey, Node: s.id, Time: m.now, Data: m.scratch}
		m.emit(&m.record)
	}
	m.freePacket(request)
}

func (m *Medium) applyTuning(index int, data []byte) {
	var requested tuning
	s := m.stations[index]
	if _, err := binary.Decode(data, binary.LittleEndian, &requested); err != nil || requested.validate(m.channel, m.environment.ids[index]) != nil {
		return
	}
	if s == nil || requested.TunedAt > s.TunedAt {
		if s != nil && !s.hasLeft {
			s.leaveChannel()
		}
		s = m.joinChannel(index, requested)
	}
	if requested.TunedAt == s.TunedAt && !s.hasLeft {
		s.setTuning(requested)
	}
}

// deliverPacket passes a packet of source to the node of receiver. overheard is its destination if that is another node.
func (m *Medium) deliverPacket(receiver *station, delivered *packet, signalDBm int8, overheard mesh.NodeID) {
	m.record = Record{Type: recordDelivery, Node: receiver.id, Peer: delivered.Node, Overheard: overheard, Time: m.now, SignalDBm: signalDBm, Data: delivered.Data}
	m.emit(&m.record)
}
