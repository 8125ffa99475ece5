package access

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Drones move, so two of one channel meet whatever the first choice was. One of them then changes its channel, which
// interrupts its clients for retuneTime. See journal/access-channels.md.
const (
	// A drone first reviews its channel planDelay after its start, and then about every planInterval.
	planDelay, planInterval = 3 * time.Second, 3 * time.Second
	// minChannelStay is the least time between two changes.
	minChannelStay = 15 * time.Second
	// planHorizon is how far ahead the distances are taken.
	planHorizon = 8 * time.Second
	// farDistanceM is the assumed distance of the nearest unknown drone on each channel.
	farDistanceM = 3500
)

const (
	// A drone whose channel is busier than minBusyFraction changes to one on which the interference is lower by minGainFactor.
	// It can return to a channel with radar detection only after a minute of silence, so it leaves that only for minRadarGainFactor.
	minBusyFraction, minGainFactor, minRadarGainFactor = 0.65, 3.0, 6.0
)

// selectFirstChannel returns the index among channelCount channels for the drone at index in a fleet of droneCount.
// The choice cannot wait for a neighbor, because a channel with radar detection is usable at once only at the start,
// and the position says little about where a drone will patrol. It assumes that the fleet is numbered along the rows
// of a square, and shifts each row so that the drones of one channel form an even lattice. With any other
// numbering it is as good as a random choice.
func selectFirstChannel(index, droneCount, channelCount int) int {
	droneCount = max(droneCount, index+1)
	rowCount, rowShift := int(math.Round(math.Sqrt(float64(droneCount)))), int(math.Round(math.Sqrt(float64(channelCount))))
	if droneCount <= channelCount {
		return index
	}
	row := ((index+1)*rowCount - 1) / droneCount
	return (index - row*droneCount/rowCount + row*rowShift) % channelCount
}

// getInterference returns the expected interference on channel, in units of a typical cell at a distance of 1 m.
func (s *Server) getInterference(channel *radio.ChannelInfo, now time.Duration) float64 {
	const typicalClientCount = 16
	interference := 1.0 / (farDistanceM * farDistanceM)
	for index := range s.cells {
		if cell := &s.cells[index]; int(cell.Channel) == channel.Number {
			// Handhelds are hundreds of meters from their drone, so the drones' distance stops mattering below that.
			distanceM := math.Hypot(s.getDistance(cell, now+planHorizon), defaultSeparationM/2)
			interference += (1 + float64(cell.ClientCount)/typicalClientCount) / 2 / (distanceM * distanceM)
		}
	}
	if channel.FrequencyMHz < 3000 { // a signal is sensed at a fixed level, and this band carries it further
		return 2 * interference
	}
	return interference
}

// selectChannel returns the channel without radar detection that has the least interference, or nil if there is none.
func (s *Server) selectChannel(now time.Duration) (best *radio.ChannelInfo, bestInterference float64) {
	s.listNeighbors(now)
	bestInterference = math.Inf(1)
	for offset := range s.radio.Channels { // drones that leave together break ties differently
		channel := &s.radio.Channels[(s.environment.Self.ID.Index()+offset)%len(s.radio.Channels)]
		if interference := s.getInterference(channel, now); !channel.HasRadarDetection && interference < bestInterference {
			best, bestInterference = channel, interference
		}
	}
	return best, bestInterference
}

func (s *Server) reviewChannel(now time.Duration) {
	s.planTime = now + time.Duration((0.5+s.environment.Random.Float64())*float64(planInterval))
	best, interference := s.selectChannel(now)
	gainFactor := minGainFactor
	if s.channel.HasRadarDetection {
		gainFactor = minRadarGainFactor
	}
	// Of two drones that meet, only one should leave before it hears of the other's choice.
	if s.busyFraction >= minBusyFraction && s.getInterference(s.channel, now) > gainFactor*interference && s.environment.Random.IntN(2) == 0 {
		s.announceSwitch(best, now)
	}
}

func (s *Server) announceSwitch(channel *radio.ChannelInfo, now time.Duration) {
	if channel != nil {
		s.environment.Counters["access_channel_changes"]++
		s.channel, s.switchTime, s.planTime = channel, now+switchDelay, now+minChannelStay
	}
}
