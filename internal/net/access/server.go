package access

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// surveyInterval is the period of a drone's samples of its channel, each of which has busyWeight in the average.
	surveyInterval, busyWeight = 500 * time.Millisecond, 0.25
	// switchDelay is how long a drone announces a change of channel. It must leave within a second of a radar notice.
	switchDelay = 700 * time.Millisecond
	// A drone has links to only a few others, so it learns of the rest of the nearest maxCellCount by gossip. A mesh
	// beacon repeats gossipCellCount of them, or all during startDuration. A cell expires after cellLifetime.
	maxCellCount, gossipCellCount = 18, 4
	startDuration, cellLifetime   = 10 * time.Second, 12 * time.Second
)

// Neighborhood is what a Server knows of the swarm.
type Neighborhood interface {
	GetMotion() *predict.Motion
	// CountClients returns the number of handhelds that have a link to this drone.
	CountClients() int
	// IsReachable reports whether this drone has a route to drone.
	IsReachable(drone mesh.NodeID) bool
}

// Server runs the access radio of a drone.
type Server struct {
	environment  *mesh.Environment
	radio        Radio
	neighborhood Neighborhood

	channel    *radio.ChannelInfo // present, or announced until switchTime
	switchTime time.Duration      // mesh.Never unless a change of channel is announced

	survey         mesh.Channel
	nextSurveyTime time.Duration
	busyFraction   float64

	cells       []Cell // of other drones
	advertised  []Cell // scratch
	startTime   time.Duration
	gossipIndex int
}

// NewServer turns the radio on. Consecutive IDs get different channels, which needs neither a position nor a
// neighbor. The choice cannot wait for those: a channel with radar detection is usable at once only at the start.
func NewServer(environment *mesh.Environment, accessRadio Radio, neighborhood Neighborhood) (*Server, error) {
	s := &Server{environment: environment, radio: accessRadio, neighborhood: neighborhood, switchTime: mesh.Never, nextSurveyTime: environment.Clock.Now(), startTime: environment.Clock.Now()}
	s.channel = &s.radio.Channels[environment.Self.ID.Index()%len(s.radio.Channels)]
	return s, s.radio.configureChannel(s.channel)
}

// Tick runs the timers.
func (s *Server) Tick() {
	now := s.environment.Clock.Now()
	if s.radio.Device.TakeRadarNotice() {
		s.environment.Counters["access_radar_notices"]++
		s.announceSwitch(s.selectChannel(now), now)
	}
	if now >= s.switchTime {
		s.switchTime, s.survey = mesh.Never, mesh.Channel{}
		if err := s.radio.configureChannel(s.channel); err != nil {
			s.environment.Logger.Error("cannot change the access channel", "channel", s.channel.Number, "error", err)
		}
	}
	if now >= s.nextSurveyTime {
		s.nextSurveyTime = now + surveyInterval
		s.sampleSurvey()
	}
	s.environment.WakeBy(s.switchTime)
}

func (s *Server) sampleSurvey() {
	previous := s.survey
	s.survey = s.radio.Device.Survey()
	if span := s.survey.SampledAt - previous.SampledAt; span > 0 && previous.ID == s.survey.ID {
		s.busyFraction += busyWeight * (min(float64(s.survey.BusyTime-previous.BusyTime)/float64(span), 1) - s.busyFraction)
	}
}

func (s *Server) announceSwitch(channel *radio.ChannelInfo, now time.Duration) {
	if channel != nil {
		s.channel, s.switchTime = channel, now+switchDelay
	}
}

// selectChannel returns the channel without radar detection that the neighbors use least, or nil if there is none.
func (s *Server) selectChannel(now time.Duration) (best *radio.ChannelInfo) {
	cells, bestInterference := s.listNeighbors(now), math.Inf(1)
	for offset := range s.radio.Channels { // drones that leave together break ties differently
		channel := &s.radio.Channels[(s.environment.Self.ID.Index()+offset)%len(s.radio.Channels)]
		interference := 0.0
		for index := range cells {
			if int(cells[index].Channel) == channel.Number {
				interference += 1 / (cells[index].distanceM*cells[index].distanceM + flightHeightM*flightHeightM)
			}
		}
		if !channel.HasRadarDetection && interference < bestInterference {
			best, bestInterference = channel, interference
		}
	}
	return best
}

func (s *Server) getDistance(cell *Cell, now time.Duration) float64 {
	return getSeparation(s.neighborhood.GetMotion(), &cell.Motion, now)
}

// listNeighbors returns the cells near by, the nearest first, or the most recently announced where positions are missing.
func (s *Server) listNeighbors(now time.Duration) []Cell {
	s.cells = slices.DeleteFunc(s.cells, func(cell Cell) bool { return now-cell.Time > cellLifetime })
	for index := range s.cells {
		s.cells[index].distanceM = s.getDistance(&s.cells[index], now)
	}
	slices.SortStableFunc(s.cells, func(a, b Cell) int { return cmp.Or(cmp.Compare(a.distanceM, b.distanceM), cmp.Compare(b.Time, a.Time)) })
	s.cells = s.cells[:min(len(s.cells), maxCellCount)]
	return s.cells
}

// HandleAdvertisement takes the beacon of another drone.
func (s *Server) HandleAdvertisement(advertisement *Advertisement) {
	s.recordCell(&advertisement.Cell)
	for index := range advertisement.Neighbors {
		s.recordCell(&advertisement.Neighbors[index])
	}
}

func (s *Server) recordCell(cell *Cell) {
	switch index := slices.IndexFunc(s.cells, func(known Cell) bool { return known.Drone == cell.Drone }); {
	case index >= 0 && cell.Time > s.cells[index].Time:
		s.cells[index] = *cell
	case index < 0 && cell.Drone != s.environment.Self.ID && cell.Drone.IsDrone():
		s.cells = append(s.cells, *cell)
	}
}

// GetAdvertisement returns what the drone tells its handhelds, or else the other drones. It is valid until the next call.
func (s *Server) GetAdvertisement(isForHandhelds bool) Advertisement {
	now := s.environment.Clock.Now()
	s.advertised = s.advertised[:0]
	for _, cell := range s.listNeighbors(now) {
		if len(s.advertised) < maxNeighborCount && s.neighborhood.IsReachable(cell.Drone) {
			s.advertised = append(s.advertised, cell)
		}
	}
	status := Status{
		Channel: uint8(s.channel.Number), ClientCount: uint8(min(s.neighborhood.CountClients(), math.MaxUint8)),
		BusyPercent: uint8(100 * s.busyFraction),
	}
	advertisement := Advertisement{Cell: Cell{Drone: s.environment.Self.ID, Status: status, Motion: *s.neighborhood.GetMotion()}, Neighbors: s.advertised}
	if s.switchTime != mesh.Never {
		advertisement.SwitchDelay = max(s.switchTime-now, 0)
	}
	if !isForHandhelds && now-s.startTime >= startDuration {
		if s.gossipIndex >= len(s.advertised) {
			s.gossipIndex = 0
		}
		advertisement.Neighbors = s.advertised[s.gossipIndex:min(s.gossipIndex+gossipCellCount, len(s.advertised))]
		s.gossipIndex += gossipCellCount
	}
	return advertisement
}
