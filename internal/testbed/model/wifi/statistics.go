package wifi

import (
	"maps"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Usage is the airtime of some frames, summed over all senders, so it can exceed the elapsed time.
type Usage struct {
	Frames  uint64        `json:"frames"`
	Packets uint64        `json:"packets"` // with retries
	Airtime time.Duration `json:"airtime_ns"`
}

func (u *Usage) addFrame(duration time.Duration) {
	u.Frames, u.Airtime = u.Frames+1, u.Airtime+duration
}

// Statistics describes one channel during the measured interval.
type Statistics struct {
	// Channel is the lowest channel number of the block.
	Channel int `json:"channel"`
	// Kinds divides the airtime of a frame by the bytes of its packets. The frame itself counts for the first of
	// them that is not radio.KindBulk or radio.KindBackground, if there is one.
	Kinds            [radio.KindCount]Usage `json:"kinds"`
	RTS              Usage                  `json:"rts"`
	CTS              Usage                  `json:"cts"`
	Acknowledgements Usage                  `json:"acknowledgements"`
	// Unicasts counts the data frames and RTS frames, and Collisions those of them that lost a packet
	// although their signal sufficed against the noise. That includes the losses to events and blockages.
	Unicasts   uint64 `json:"unicasts"`
	Collisions uint64 `json:"collisions"`
	// Retries counts the transmissions of packets after their first attempt.
	Retries    uint64 `json:"retries"`
	RetryDrops uint64 `json:"retry_drops"`
	// QueueDrops includes the packets of a handheld that has no drone to follow on a channel with radar detection.
	QueueDrops     uint64 `json:"queue_drops"`
	PeerTableDrops uint64 `json:"peer_table_drops"`
	// UploadPackets counts the handhelds' packets of radio.KindBulk that reached their receiver, and
	// OverheardPackets those of them that a monitoring drone decoded too.
	UploadPackets    uint64 `json:"upload_packets"`
	OverheardPackets uint64 `json:"overheard_packets"`
	// Handovers counts the handhelds that came from another channel.
	Handovers uint64 `json:"handovers"`
	// MaxControlFraction is the largest share of a second in which one radio sent or heard control traffic.
	MaxControlFraction float64 `json:"max_control_fraction"`
	// Surveys holds the time that each drone spent on the channel, and how much of it was busy.
	Surveys map[mesh.NodeID]mesh.Channel `json:"surveys"`
}

// Measure restricts the statistics to the run times from start to end.
func (m *Medium) Measure(start, end time.Duration) {
	m.events.Add(max(start, m.now), func() {
		m.statistics = Statistics{}
		for _, index := range m.members {
			m.stations[index].measuredFrom = m.stations[index].getSurvey()
		}
	})
	m.events.Add(max(end, m.now), func() { m.measured = new(m.GetStatistics()) })
}

// GetStatistics returns the figures of the measured interval so far.
func (m *Medium) GetStatistics() Statistics {
	if m.measured != nil {
		return *m.measured
	}
	for _, index := range m.members {
		m.stations[index].recordBusyTime()
	}
	statistics := m.statistics
	statistics.Channel, statistics.Surveys = m.channel.Numbers[0], maps.Clone(statistics.Surveys)
	return statistics
}

// recordBusyTime adds a drone's survey since the previous call to the statistics.
func (s *station) recordBusyTime() {
	if !s.id.IsDrone() {
		return
	}
	if s.statistics.Surveys == nil {
		s.statistics.Surveys = map[mesh.NodeID]mesh.Channel{}
	}
	total, survey := s.statistics.Surveys[s.id], s.getSurvey()
	total.SampledAt += survey.SampledAt - s.measuredFrom.SampledAt
	total.BusyTime += survey.BusyTime - s.measuredFrom.BusyTime
	total.TransmitTime += survey.TransmitTime - s.measuredFrom.TransmitTime
	s.statistics.Surveys[s.id], s.measuredFrom = total, survey
}

func (s *station) countDataFrame(duration time.Duration) {
	frameKind := s.exchange.packets[0].Marking.Kind
	for _, p := range s.exchange.packets {
		usage, airtime := &s.statistics.Kinds[p.Marking.Kind], duration*time.Duration(p.getAirBytes())/time.Duration(s.exchange.byteCount)
		usage.Packets, usage.Airtime = usage.Packets+1, usage.Airtime+airtime
		if p.Marking.ControlBytes > 0 {
			s.signal.controlTime += airtime * time.Duration(p.Marking.ControlBytes) / time.Duration(max(p.Marking.ControlBytes, len(p.Data)))
		}
		if p.attemptCount > 0 {
			s.statistics.Retries++
		}
		if frameKind == radio.KindBulk || frameKind == radio.KindBackground {
			frameKind = p.Marking.Kind
		}
	}
	s.statistics.Kinds[frameKind].Frames++
	s.countControlTime(s.signal.controlTime)
}

// countControlTime adds control traffic that the station has sent, or whose preamble it has decoded.
func (s *station) countControlTime(duration time.Duration) {
	if second := s.now.Truncate(time.Second); second != s.controlSecond {
		s.controlSecond, s.controlTime = second, 0
	}
	s.controlTime += duration
	s.statistics.MaxControlFraction = max(s.statistics.MaxControlFraction, s.controlTime.Seconds())
}

// countCollision counts the station's data frame or RTS, which has just ended.
func (s *station) countCollision(isWhole bool) {
	s.statistics.Unicasts++
	if !isWhole && float64(s.signal.getReceiverLevel()) >= s.signal.minSINR*noiseLevel {
		s.statistics.Collisions++
	}
}

func (s *station) countFinishedPacket(p *packet) {
	if p.receiver != nil && p.Marking.Kind == radio.KindBulk && s.id.IsHandheld() {
		s.statistics.UploadPackets++
		if p.isOverheard {
			s.statistics.OverheardPackets++
		}
	}
}
