package wifi

import (
	"maps"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Usage describes the frames of one kind. Its airtime is summed over all senders, so it can exceed the elapsed time.
type Usage struct {
	Frames uint64 `json:"frames"`
	// Packets and Bytes count every transmission, and Retries those after a packet's first attempt. Bytes leaves out hardware.HeaderBytes.
	Packets uint64        `json:"packets"`
	Bytes   uint64        `json:"bytes"`
	Retries uint64        `json:"retries"`
	Airtime time.Duration `json:"airtime_ns"`
	// RetryDrops counts the packets that used all their attempts. QueueDrops counts those that found a full queue, and
	// those of a handheld that has no drone to follow on a channel with radar detection.
	RetryDrops uint64 `json:"retry_drops"`
	QueueDrops uint64 `json:"queue_drops"`
	// QueueTime is the sum, and MaxQueueTime the longest, of the times that FinishedPackets spent in a radio's queue.
	FinishedPackets uint64        `json:"finished_packets"`
	QueueTime       time.Duration `json:"queue_time_ns"`
	MaxQueueTime    time.Duration `json:"max_queue_time_ns"`
}

// Merge adds other to u.
func (u *Usage) Merge(other Usage) {
	*u = Usage{
		u.Frames + other.Frames, u.Packets + other.Packets, u.Bytes + other.Bytes, u.Retries + other.Retries, u.Airtime + other.Airtime,
		u.RetryDrops + other.RetryDrops, u.QueueDrops + other.QueueDrops,
		u.FinishedPackets + other.FinishedPackets, u.QueueTime + other.QueueTime, max(u.MaxQueueTime, other.MaxQueueTime),
	}
}

func (u *Usage) addFrame(duration time.Duration) {
	u.Frames, u.Airtime = u.Frames+1, u.Airtime+duration
}

// The control frames follow the values of radio.Kind in Traffic.
const (
	kindRTS = radio.KindCount + iota
	kindCTS
	kindAcknowledgement
	kindCount
)

// Traffic holds the usage of each radio.Kind, and then of each control frame. The airtime of a frame is divided by the bytes
// of its packets. The frame itself counts for the first of them that is not radio.KindBulk or radio.KindBackground, if there is one.
type Traffic [kindCount]Usage

// GetKindName returns the name of the element of Traffic at index.
func GetKindName(index int) string {
	if kind := radio.Kind(index); kind >= radio.KindCount {
		return [...]string{"wifi_rts", "wifi_cts", "wifi_acknowledgement"}[kind-kindRTS]
	}
	return radio.Kind(index).String()
}

// Merge adds other to t.
func (t *Traffic) Merge(other *Traffic) {
	for kind := range t {
		t[kind].Merge(other[kind])
	}
}

// Statistics describes one channel during the measured interval.
type Statistics struct {
	// Channel is the lowest channel number of the block.
	Channel int `json:"channel"`
	// Drones and Handhelds hold what these nodes sent.
	Drones    Traffic `json:"drones"`
	Handhelds Traffic `json:"handhelds"`
	// Unicasts counts the data frames and RTS frames, and Collisions those of them that lost a packet
	// although their signal sufficed against the noise. That includes the losses to events and blockages.
	Unicasts       uint64 `json:"unicasts"`
	Collisions     uint64 `json:"collisions"`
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

// GetTraffic returns what all nodes sent.
func (s *Statistics) GetTraffic() Traffic {
	total := s.Drones
	total.Merge(&s.Handhelds)
	return total
}

// getUsage returns the statistics of one kind of the station's frames.
func (s *station) getUsage(kind radio.Kind) *Usage {
	if s.id.IsDrone() {
		return &s.statistics.Drones[kind]
	}
	return &s.statistics.Handhelds[kind]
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
		usage, airtime := s.getUsage(p.Marking.Kind), duration*time.Duration(p.getAirBytes())/time.Duration(s.exchange.byteCount)
		usage.Packets, usage.Bytes, usage.Airtime = usage.Packets+1, usage.Bytes+uint64(len(p.Data)), usage.Airtime+airtime
		if p.Marking.ControlBytes > 0 {
			s.signal.controlTime += airtime * time.Duration(p.Marking.ControlBytes) / time.Duration(max(p.Marking.ControlBytes, len(p.Data)))
		}
		if p.attemptCount > 0 {
			usage.Retries++
		}
		if frameKind == radio.KindBulk || frameKind == radio.KindBackground {
			frameKind = p.Marking.Kind
		}
	}
	s.getUsage(frameKind).Frames++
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
	usage, queueTime := s.getUsage(p.Marking.Kind), s.now-p.Time
	usage.FinishedPackets, usage.QueueTime, usage.MaxQueueTime = usage.FinishedPackets+1, usage.QueueTime+queueTime, max(usage.MaxQueueTime, queueTime)
	if p.receiver != nil && p.Marking.Kind == radio.KindBulk && s.id.IsHandheld() {
		s.statistics.UploadPackets++
		if p.isOverheard {
			s.statistics.OverheardPackets++
		}
	}
}
