package access

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Near drones overhear each other's uploads only if they share a channel, so a drone takes the channel of the region of the map
// in which it flies. That needs no agreement. A channel with radar detection cannot be entered in flight, and a swarm that has such
// channels gains more from them than from the map. Its drones form pairs by their IDs, and keep their first channel until a radar bars it.
// See journal/overhearing.md and journal/access-airtime.md.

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

const (
	// A drone takes the region in which it will be after planHorizon, once that one's center is nearer by hysteresisM.
	planHorizon, hysteresisM = 8 * time.Second, 400
	// minStayTime bounds the changes that a faulty position can cause.
	minStayTime = 10 * time.Second
	// plannedSwitchDelay lets a handheld miss several of the beacons that announce a change.
	plannedSwitchDelay = 1500 * time.Millisecond
)

// channelPlan is a drone's position on the channelMap.
type channelPlan struct {
	channels    []radio.ChannelInfo // empty if the drone does not follow the map
	channelMap  channelMap
	region      region
	hasRegion   bool
	stayEndTime time.Duration
}

func newChannelPlan(accessRadio *Radio, now time.Duration) channelPlan {
	p := channelPlan{stayEndTime: now}
	if accessRadio.IsMonitoring && !slices.ContainsFunc(accessRadio.Channels, func(channel radio.ChannelInfo) bool { return channel.HasRadarDetection }) {
		p.channels, p.channelMap = accessRadio.Channels, newChannelMap(len(accessRadio.Channels))
	}
	return p
}

// selectChannel returns the channel for a drone with motion that is now on present.
func (p *channelPlan) selectChannel(present *radio.ChannelInfo, motion *predict.Motion, now time.Duration) *radio.ChannelInfo {
	if len(p.channels) == 0 || !motion.Valid || now < p.stayEndTime {
		return present
	}
	position := motion.GetPosition(now + planHorizon)
	nearest := p.channelMap.findRegion(position)
	if !p.hasRegion {
		p.region, p.hasRegion = nearest, true
	} else if position.Distance(p.channelMap.getCenter(p.region)) > position.Distance(p.channelMap.getCenter(nearest))+hysteresisM {
		p.region, p.stayEndTime = nearest, now+minStayTime
	}
	return &p.channels[p.channelMap.getChannelIndex(p.region)]
}

// followMap announces a change to the channel of the drone's region.
func (s *Server) followMap(now time.Duration) {
	if s.switchTime != mesh.Never {
		return
	}
	if selected := s.plan.selectChannel(s.channel, s.neighborhood.GetMotion(), now); selected != s.channel {
		s.environment.Counters["access_channel_changes"]++
		s.channel, s.switchTime = selected, now+plannedSwitchDelay
	}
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
