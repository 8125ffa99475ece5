package access

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// A drone keeps its first channel until a radar bars it. Changes that follow the neighbors' positions were tried, and
// were no better; see journal/access-channels.md.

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

// getInterference returns the expected interference on channel, relative to a cell at a distance of 1 m.
func (s *Server) getInterference(channel *radio.ChannelInfo, now time.Duration) float64 {
	const farDistanceM = 3500 // of the nearest unknown drone
	interference := 1.0 / (farDistanceM * farDistanceM)
	for index := range s.cells {
		if cell := &s.cells[index]; int(cell.Channel) == channel.Number {
			// Handhelds are hundreds of meters from their drone, so the drones' distance stops mattering below that.
			distanceM := math.Hypot(s.getDistance(cell, now), defaultSeparationM/2)
			interference += 1 / (distanceM * distanceM)
		}
	}
	return interference
}

// leaveRadarChannel announces a change to the channel without radar detection that has the least interference.
func (s *Server) leaveRadarChannel(now time.Duration) {
	bestInterference := math.Inf(1)
	for offset := range s.radio.Channels { // drones that leave together break ties differently
		channel := &s.radio.Channels[(s.environment.Self.ID.Index()+offset)%len(s.radio.Channels)]
		if interference := s.getInterference(channel, now); !channel.HasRadarDetection && interference < bestInterference {
			s.channel, s.switchTime, bestInterference = channel, now+switchDelay, interference
		}
	}
}
