package access

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Near drones share a channel so that they overhear each other's uploads. Above a crowd, access airtime is scarcer than the
// mesh's, so all but one of them leave that channel. See journal/crowds.md.
const (
	// A drone leaves a channel that is minCrowdedBusyShare busy and that it shares with a drone within crowdDistanceM, if each has
	// minCrowdedClientCount handhelds and both together minSharedClientCount. It follows the ordinary plan again below half of minCrowdedClientCount.
	minCrowdedBusyShare, crowdDistanceM         = 0.5, 2500
	minCrowdedClientCount, minSharedClientCount = 16, 70
	// ordinaryClientCount is the most handhelds with which a drone has the weight 1; see mesh.Environment.GetCellWeight.
	ordinaryClientCount = 25
	// minCrowdGain is the factor by which the other channel must have less interference.
	minCrowdGain = 2
)

// selectCrowdChannel returns the channel of a drone that serves a crowd, or nil if the ordinary plan applies.
func (s *Server) selectCrowdChannel(now time.Duration) *radio.ChannelInfo {
	clientCount := s.neighborhood.CountClients()
	if 2*clientCount < minCrowdedClientCount || !s.neighborhood.GetMotion().Valid {
		s.plan.isCrowded = false
		return nil
	}
	// Of two such drones, the one with the higher ID moves.
	if s.busyFraction >= minCrowdedBusyShare && clientCount >= minCrowdedClientCount && slices.ContainsFunc(s.cells, func(cell Cell) bool {
		return int(cell.Channel) == s.channel.Number && cell.ClientCount >= minCrowdedClientCount && cell.Drone < s.environment.Self.ID &&
			int(cell.ClientCount)+clientCount >= minSharedClientCount && cell.Motion.Valid && s.getDistance(&cell, now) < crowdDistanceM
	}) {
		if channel := s.findQuietChannel(now); channel != nil && minCrowdGain*s.getInterference(channel, now) < s.getInterference(s.channel, now) {
			if s.plan.isCrowded = true; s.channel.HasRadarDetection { // it cannot be entered again
				s.plan.home = channel
			}
			return channel
		}
	}
	if s.plan.isCrowded {
		return s.channel
	}
	return nil
}

// getInterference returns the expected interference on channel, relative to a cell of halfRateClientCount handhelds at a distance of 1 m.
func (s *Server) getInterference(channel *radio.ChannelInfo, now time.Duration) float64 {
	const farDistanceM = 3500 // of the nearest unknown drone
	interference := 1.0 / (farDistanceM * farDistanceM)
	for index := range s.cells {
		if cell := &s.cells[index]; int(cell.Channel) == channel.Number {
			// Handhelds are hundreds of meters from their drone, so the drones' distance stops mattering below that.
			distanceM := math.Hypot(s.getDistance(cell, now), defaultSeparationM/2)
			interference += max(1, float64(cell.ClientCount)/halfRateClientCount) / (distanceM * distanceM)
		}
	}
	return interference
}

// findQuietChannel returns the channel without radar detection that has the least interference, or nil if there is none.
func (s *Server) findQuietChannel(now time.Duration) (best *radio.ChannelInfo) {
	bestInterference := math.Inf(1)
	for offset := range s.radio.Channels { // drones that leave together break ties differently
		channel := &s.radio.Channels[(s.environment.Self.ID.Index()+offset)%len(s.radio.Channels)]
		if interference := s.getInterference(channel, now); !channel.HasRadarDetection && interference < bestInterference {
			best, bestInterference = channel, interference
		}
	}
	return best
}
