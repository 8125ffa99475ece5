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
	// surveyInterval is the period of a drone's samples of its channel, each of which has these weights in the averages.
	surveyInterval, busyWeight, transmitWeight = 500 * time.Millisecond, 0.25, 0.4
	// tableInterval is the least time between two access beacons that list the neighbors, unless a handheld has just joined.
	tableInterval = 600 * time.Millisecond
	// minRefusalTime keeps a short stall of the disk from moving the handhelds.
	minRefusalTime = 500 * time.Millisecond
	// switchDelay is how long a drone announces a change of channel. It must leave within a second of a radar notice.
	switchDelay = 700 * time.Millisecond
	// A drone has links to only a few others, so it learns of the rest of the nearest maxCellCount by gossip. A mesh
	// beacon repeats gossipCellCount of them, or all during startDuration and within changeGossipTime of a change of channel. A cell expires after cellLifetime.
	maxCellCount, gossipCellCount                 = 20, 4
	startDuration, changeGossipTime, cellLifetime = 10 * time.Second, 2500 * time.Millisecond, 12 * time.Second
)

// Client is a handheld that has a link to the drone.
type Client struct {
	SignalDBm float64       // the mean up to HeardTime
	HeardTime time.Duration // of its latest packet
	PowerDBm  uint8         // 0 if unknown
	Motion    *predict.Motion
}

// Neighborhood is what a Server knows of the swarm.
type Neighborhood interface {
	GetMotion() *predict.Motion
	// CountClients returns the number of handhelds that have a link to this drone.
	CountClients() int
	// ListClients calls visit with each of those handhelds.
	ListClients(visit func(Client))
	// GetMeshBusyShare returns the part of the time in which the busiest channel between drones is in use.
	GetMeshBusyShare() float64
	// IsReachable reports whether this drone has a route to drone.
	IsReachable(drone mesh.NodeID) bool
}

// Server runs the access radio of a drone.
type Server struct {
	environment  *mesh.Environment
	radio        Radio
	neighborhood Neighborhood

	plan       channelPlan
	channel    *radio.ChannelInfo // present, or announced until switchTime
	switchTime time.Duration      // mesh.Never unless a change of channel is announced

	// refusalTime is since when the drone has refused new work, or mesh.Never.
	refusalTime time.Duration

	reach reach
	// The downlinks at full power to the weakest client, and to the weakest handheld that has asked for a link, which counts until callerEndTime.
	clientSNRDB, callerSNRDB float64
	meanClientSNRDB          float64       // of the same downlinks; 0 without a client
	uplinkGainDB             float64       // by which the latest client's power exceeds this drone's full power
	clientDistanceM          float64       // of the farthest client
	boostEndTime             time.Duration // mesh.Never unless a beacon has raised the power
	callerEndTime            time.Duration

	survey                         mesh.Channel
	nextSurveyTime                 time.Duration
	busyFraction, transmitFraction float64

	cells             []Cell // of other drones
	advertised        []Cell // scratch
	startTime         time.Duration
	gossipIndex       int
	tableTime         time.Duration // from when an access beacon lists the neighbors again
	fullGossipEndTime time.Duration
}

// NewServer turns the radio on. droneCount is the size of the fleet.
func NewServer(environment *mesh.Environment, accessRadio Radio, neighborhood Neighborhood, droneCount int) (*Server, error) {
	s := &Server{environment: environment, radio: accessRadio, neighborhood: neighborhood, switchTime: mesh.Never, refusalTime: mesh.Never, boostEndTime: mesh.Never, nextSurveyTime: environment.Clock.Now(), startTime: environment.Clock.Now()}
	s.startPlan(droneCount, s.startTime)
	s.fullGossipEndTime = s.startTime + startDuration
	s.callerEndTime, s.tableTime = s.startTime+fullPowerTime, s.startTime
	return s, s.radio.configureChannel(s.channel, reach{})
}

// SetRefusing says whether the drone refuses all new work. After minRefusalTime, its handhelds move to other drones.
func (s *Server) SetRefusing(isRefusing bool) {
	if isRefusing {
		s.refusalTime = min(s.refusalTime, s.environment.Clock.Now())
	} else {
		s.refusalTime = mesh.Never
	}
}

// Tick runs the timers.
func (s *Server) Tick() {
	now := s.environment.Clock.Now()
	if s.radio.Device.TakeRadarNotice() {
		s.environment.Counters["access_radar_notices"]++
		s.leaveRadarChannel(now)
	}
	if now >= s.switchTime {
		s.switchTime, s.survey = mesh.Never, mesh.Channel{}
		s.configureRadio()
	}
	if now >= s.nextSurveyTime {
		s.nextSurveyTime = now + surveyInterval
		s.environment.CrowdExcess = max(float64(s.neighborhood.CountClients())/ordinaryClientCount-1, 0)
		s.sampleSurvey()
		s.reviewChannel(now)
		s.measureClients(now)
		s.updateReach(now)
	}
	if now >= s.boostEndTime {
		s.boostEndTime = mesh.Never
		s.updateReach(now)
	}
	s.environment.WakeBy(min(s.switchTime, s.boostEndTime))
}

func (s *Server) sampleSurvey() {
	previous := s.survey
	s.survey = s.radio.Device.Survey()
	if span := s.survey.SampledAt - previous.SampledAt; span > 0 && previous.ID == s.survey.ID {
		// A rise counts at once, or the queue of a quiet drone could delay its beacons.
		transmitFraction := float64(s.survey.TransmitTime-previous.TransmitTime) / float64(span)
		s.transmitFraction = max(transmitFraction, s.transmitFraction+transmitWeight*(transmitFraction-s.transmitFraction))
		s.busyFraction += busyWeight * (min(float64(s.survey.BusyTime-previous.BusyTime)/float64(span), 1) - s.busyFraction)
	}
}

func (s *Server) configureRadio() {
	if err := s.radio.configureChannel(s.channel, s.reach); err != nil {
		s.environment.Logger.Error("cannot configure the access radio", "channel", s.channel.Number, "error", err)
	}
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
		if cell.Channel != s.cells[index].Channel {
			s.fullGossipEndTime = max(s.fullGossipEndTime, cell.Time+changeGossipTime)
		}
		s.cells[index] = *cell
	case index < 0 && cell.Drone != s.environment.Self.ID && cell.Drone.IsDrone():
		s.cells = append(s.cells, *cell)
	}
}

// GetAdvertisement returns what the drone tells its handhelds, or else the other drones. It is valid until the next call.
func (s *Server) GetAdvertisement(isForHandhelds bool) Advertisement {
	now := s.environment.Clock.Now()
	s.advertised = s.advertised[:0]
	if !isForHandhelds || now >= s.tableTime || now < s.callerEndTime {
		for _, cell := range s.listNeighbors(now) {
			if len(s.advertised) < maxNeighborCount && s.neighborhood.IsReachable(cell.Drone) {
				s.advertised = append(s.advertised, cell)
			}
		}
		if isForHandhelds {
			s.tableTime = now + tableInterval
		}
	}
	status := Status{
		Channel: uint8(s.channel.Number), ClientCount: uint8(min(s.neighborhood.CountClients(), math.MaxUint8)),
		BusyPercent: uint8(100 * s.busyFraction), IsRefusing: s.refusalTime <= now-minRefusalTime,
	}
	advertisement := Advertisement{Cell: Cell{Drone: s.environment.Self.ID, Status: status, Motion: *s.neighborhood.GetMotion()}, Neighbors: s.advertised, PowerDBm: uint8(math.Round(s.radio.getPowerDBm(s.channel, s.reach)))}
	if s.switchTime != mesh.Never {
		advertisement.SwitchDelay = max(s.switchTime-now, 0)
	}
	if !isForHandhelds && now >= s.fullGossipEndTime {
		if s.gossipIndex >= len(s.advertised) {
			s.gossipIndex = 0
		}
		advertisement.Neighbors = s.advertised[s.gossipIndex:min(s.gossipIndex+gossipCellCount, len(s.advertised))]
		s.gossipIndex += gossipCellCount
	}
	return advertisement
}
