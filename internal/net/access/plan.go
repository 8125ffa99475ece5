package access

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Near drones overhear each other's uploads only if they share a channel. Where no channel needs radar detection, a drone takes that
// of its region of the map (region.go). A channel with radar detection cannot be entered in flight, and a swarm that has such channels
// gains more from them than from the map. Its drones start in pairs by their IDs, and those on the other channels visit each other
// (visit.go). Neither rule needs an agreement. See journal/overhearing.md and journal/access-airtime.md.
const (
	// planHorizon is how far ahead a drone compares positions.
	planHorizon = 10 * time.Second
	// A drone reviews its channel at a survey with reviewProbability, so that few move on the same outdated cells.
	reviewProbability = 0.25
	// minStayTime bounds the changes that a faulty position can cause.
	minStayTime = 10 * time.Second
	// plannedSwitchDelay lets a handheld miss several of the beacons that announce a change.
	plannedSwitchDelay = 1500 * time.Millisecond
)

// getGroupSize returns the number of adjacent drones that start on one channel.
func (r *Radio) getGroupSize() int {
	if r.IsMonitoring {
		return 2
	}
	return 1
}

// selectFirstChannel returns the index among channelCount channels for the drone at index in a fleet of droneCount.
// The choice cannot wait for a neighbor, because a channel with radar detection is usable at once only at the start,
// and the position says little about where a drone will patrol. It assumes that the fleet is numbered along the rows
// of a square. Each groupSize adjacent drones of a row share a channel, and each row is shifted so that the groups of one
// channel form an even lattice. With any other numbering it is as good as a random choice.
func selectFirstChannel(index, droneCount, channelCount, groupSize int) int {
	droneCount = max(droneCount, index+1)
	rowCount, rowShift := int(math.Round(math.Sqrt(float64(droneCount)))), int(math.Round(math.Sqrt(float64(groupSize*channelCount))))
	if droneCount <= channelCount {
		return index
	}
	row := ((index+1)*rowCount - 1) / droneCount
	return (index - row*droneCount/rowCount + row*rowShift) / groupSize % channelCount
}

// channelPlan is the state of a drone's choice of its channel.
type channelPlan struct {
	home        *radio.ChannelInfo // to which a visit returns
	channelMap  channelMap         // zero unless the drone follows it
	region      region
	hasRegion   bool
	isDense     bool // see denseMapFactor
	isCrowded   bool // the drone has left its channel for a crowd
	stayEndTime time.Duration
}

// startPlan selects the first channel.
func (s *Server) startPlan(droneCount int, now time.Duration) {
	channels := s.radio.Channels
	s.channel = &channels[selectFirstChannel(s.environment.Self.ID.Index(), droneCount, len(channels), s.radio.getGroupSize())]
	s.plan = channelPlan{home: s.channel, stayEndTime: now}
	if !slices.ContainsFunc(channels, func(channel radio.ChannelInfo) bool { return channel.HasRadarDetection }) {
		s.plan.channelMap = newChannelMap(len(channels))
	}
	s.channel = s.selectChannel(now)
}

func (s *Server) selectChannel(now time.Duration) *radio.ChannelInfo {
	switch {
	case !s.radio.IsMonitoring || !s.neighborhood.GetMotion().Valid || s.channel.HasRadarDetection:
		return s.channel
	case s.plan.channelMap.channelCount > 0:
		return s.followMap(now)
	}
	return s.selectHost(now)
}

// reviewChannel announces a change of channel if the plan requires one.
func (s *Server) reviewChannel(now time.Duration) {
	if s.switchTime != mesh.Never || now < s.plan.stayEndTime || s.environment.Random.Float64() > reviewProbability {
		return
	}
	selected := s.selectCrowdChannel(now)
	if selected == nil {
		selected = s.selectChannel(now)
	}
	if selected != s.channel {
		s.environment.Counters["access_channel_changes"]++
		s.channel, s.switchTime, s.plan.stayEndTime = selected, now+plannedSwitchDelay, now+minStayTime
	}
}

// leaveRadarChannel announces a change to the channel without radar detection that has the least interference.
func (s *Server) leaveRadarChannel(now time.Duration) {
	if channel := s.findQuietChannel(now); channel != nil {
		s.channel, s.plan.home, s.switchTime = channel, channel, now+switchDelay
	}
}
