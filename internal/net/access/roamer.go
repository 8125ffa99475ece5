package access

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// retuneTime is how long a radio is expected to be deaf after a change of channel.
	retuneTime = 250 * time.Millisecond
	// maxStartTime bounds the search for the best drone, after which a handheld counts as settled.
	maxStartTime = 8 * time.Second
	// maxHandoverTime is for how long a handheld that has lost its link counts as handing over.
	maxHandoverTime = 2 * time.Second
)

// Links is the link layer as a Roamer drives it.
type Links interface {
	// GetHeardTime returns the time of the latest packet of drone, if its link is up.
	GetHeardTime(drone mesh.NodeID) (heardTime time.Duration, isUp bool)
	// SolicitLink starts a handshake with drone. If address is 0, a broadcast asks for it, and for enough power.
	// If drone is 0 too, that asks all drones for enough power.
	SolicitLink(drone mesh.NodeID, address radio.Address)
	// ProbeLink requests an answer from drone.
	ProbeLink(drone mesh.NodeID)
	// IsLinkBusy reports whether urgent or bulk data to drone is unacknowledged.
	IsLinkBusy(drone mesh.NodeID) bool
	// IsLinkProbing reports whether a probe of the link to drone is unanswered.
	IsLinkProbing(drone mesh.NodeID) bool
	// AnnounceLeave tells drone that the link will end.
	AnnounceLeave(drone mesh.NodeID)
	// CloseLink ends the link and the session with drone.
	CloseLink(drone mesh.NodeID)
}

type state uint8

const (
	stateScanning state = iota // listens on one channel until the deadline
	stateJoining               // solicits the selected drone until the deadline
	stateLinked                // reviews the selected drone at the deadline
	stateLeaving               // has told the selected drone, and joins the next one at the deadline
)

// Roamer runs the access radio of a handheld.
type Roamer struct {
	environment *mesh.Environment
	radio       Radio
	links       Links
	table       candidateTable
	meeting
	search partitionSearch

	state    state
	deadline time.Duration
	// selected is the only drone that may have a link, or nil. latest is the last one that had.
	selected, latest, next *candidate

	channel    *radio.ChannelInfo
	listenTime time.Duration // from when the radio hears channel
	reach      reach
	scanIndex  int // in radio.Channels

	startTime        time.Duration
	isSettled        bool          // a review has found no much stronger drone
	scanCount        int           // of channels since the start
	failureCount     int           // of joins since the latest link or scan
	solicitationTime time.Duration // of the next one
	joinTime         time.Duration // of the first solicitation of the present join
	joinSlowdown     float64       // of the selected drone at that time
	heardTime        time.Duration // of the latest packet on a working link
	switchTime       time.Duration // when the selected drone changes its channel, or mesh.Never
	guessTime        time.Duration // from when a handover may go to a drone whose SNR is guessed
	postponedUntil   time.Duration
	fallbackEndTime  time.Duration // see fallbackTime
	handoverDueTime  time.Duration // since when a handover is due, or mesh.Never
}

// NewRoamer turns the radio on. The scan starts on a random channel, so that handhelds that start together
// spread over all drones. If that is empty, it continues with the channels of the first drones, which a small swarm has too.
func NewRoamer(environment *mesh.Environment, accessRadio Radio, links Links, getMotion func() *predict.Motion) (*Roamer, error) {
	now := environment.Clock.Now()
	r := &Roamer{
		environment: environment, radio: accessRadio, links: links, startTime: now,
		deadline:   now + dwellTime + time.Duration(environment.Random.Float64()*float64(retuneTime)), // handhelds that start together join at different times
		listenTime: now, solicitationTime: mesh.Never, scanIndex: -1, switchTime: mesh.Never, handoverDueTime: mesh.Never, postponedUntil: now, guessTime: now, fallbackEndTime: now,
	}
	r.table = candidateTable{radio: &r.radio, random: environment.Random, getMotion: getMotion, connectedTime: now}
	r.meeting = meeting{companions: noCompanions{}, stayTime: now, relayedSolicitationTime: now}
	r.search = newPartitionSearch(now)
	r.channel = &r.radio.Channels[environment.Random.IntN(len(r.radio.Channels))]
	return r, r.radio.configureChannel(r.channel, reach{})
}

// IsSelected reports whether the handheld may have a link to drone.
func (r *Roamer) IsSelected(drone mesh.NodeID) bool {
	return r.selected != nil && r.selected.Drone == drone
}

// ObserveBeacon takes the signal level of a beacon, which may be unauthenticated.
func (r *Roamer) ObserveBeacon(drone mesh.NodeID, address radio.Address, signalDBm float64) {
	now := r.environment.Clock.Now()
	// It may be of another mission, so it does not override a recent advertisement.
	if known := r.table.findCandidate(drone); known != nil && known.channel != r.channel && (known == r.selected || known.isAdvertised() && now-known.Time < cellLifetime/2) {
		return
	}
	if c := r.table.updateCandidate(drone, r.channel, maxCandidateCount/2, now); c != nil {
		c.address, r.sweepCount = address, 0
		if c == r.selected && r.state == stateJoining && r.channel.HasRadarDetection { // the drone is loud only now
			r.solicitationTime = now
		}
		c.recordBeacon(signalDBm, now)
	}
}

// HandleAdvertisement takes an authenticated beacon of a drone that reaches reachableCount drones, or 0 if that is unknown.
func (r *Roamer) HandleAdvertisement(advertisement *Advertisement, reachableCount int) {
	now := r.environment.Clock.Now()
	r.table.recordCell(&advertisement.Cell, reachableCount, now)
	for index := range advertisement.Neighbors {
		r.table.recordCell(&advertisement.Neighbors[index], reachableCount, now)
	}
	if !r.IsSelected(advertisement.Drone) {
		return
	}
	if r.selected.isHeard && r.selected.heardTime == now { // a beacon that comes as a unicast is older
		r.table.measureUplink(r.selected, r.channel, float64(advertisement.PowerDBm), now)
	}
	r.setReach(r.selectReach(now))
	if !r.table.isOnIsland(r.selected) {
		r.table.connectedTime, r.scanIndex = now, -1
	}
	if r.selected.channel != r.channel {
		if r.switchTime == mesh.Never {
			r.announceMove(r.selected.channel, advertisement.SwitchDelay)
		}
		r.switchTime = now + advertisement.SwitchDelay
	}
}

// PostponeHandover keeps a working link for duration, or until a handover has been due for maxPostponement.
func (r *Roamer) PostponeHandover(duration time.Duration) {
	r.postponedUntil = max(r.postponedUntil, r.environment.Clock.Now()+duration)
}

// IsHandingOver reports whether the handheld has recently lost or left its drone, and expects another link soon.
func (r *Roamer) IsHandingOver() bool {
	if r.latest == nil || r.environment.Clock.Now()-r.heardTime >= maxHandoverTime {
		return false
	}
	if r.state != stateLinked {
		return true
	}
	_, isUp := r.links.GetHeardTime(r.selected.Drone)
	return !isUp
}

// IsSettled reports whether the handheld has finished its search for a drone after the start.
func (r *Roamer) IsSettled() bool {
	return r.isSettled || r.environment.Clock.Now()-r.startTime >= maxStartTime
}

// HasSpareDrone reports whether the handheld expects more than a marginal link to another drone if it loses the present one.
func (r *Roamer) HasSpareDrone() bool {
	now := r.environment.Clock.Now()
	return slices.ContainsFunc(r.table.candidates, func(c *candidate) bool {
		return c != r.selected && r.table.estimateSNR(c, now) >= marginalSNRDB
	})
}

// Tick runs the timers.
func (r *Roamer) Tick() {
	now := r.environment.Clock.Now()
	switch {
	case r.state == stateLinked:
		r.superviseLink(now)
	case r.state == stateJoining:
		r.advanceJoin(now)
	case r.state == stateScanning && now >= r.solicitationTime:
		r.solicitationTime = mesh.Never
		r.callOnChannel()
	case now < r.deadline:
	case r.state == stateLeaving && r.search.isScanning:
		r.scanForPartition(now)
	case r.state == stateLeaving:
		r.startJoin(r.next, now)
	case r.search.isScanning:
		r.endPartitionScan(now)
	default:
		r.failureCount = 0
		r.findDrone(now)
	}
	switch r.state {
	case stateLinked:
		r.environment.WakeBy(r.switchTime)
	case stateJoining:
		r.environment.WakeBy(r.solicitationTime)
	case stateScanning:
		r.environment.WakeBy(min(r.deadline, r.solicitationTime))
	default:
		r.environment.WakeBy(r.deadline)
	}
}

func (r *Roamer) selectDrone(c *candidate) {
	previous := r.selected
	r.selected, r.switchTime, r.handoverDueTime = c, mesh.Never, mesh.Never
	if previous != nil && previous != c {
		r.links.CloseLink(previous.Drone)
		r.setReach(reach{})
	}
}

func (r *Roamer) changeChannel(channel *radio.ChannelInfo, now time.Duration) {
	if channel == r.channel {
		return
	}
	r.channel, r.listenTime, r.hasCalled, r.isExtended = channel, now+retuneTime, false, false
	r.configureRadio()
}

func (r *Roamer) configureRadio() {
	if err := r.radio.configureChannel(r.channel, r.reach); err != nil {
		r.environment.Logger.Error("cannot configure the access radio", "channel", r.channel.Number, "error", err)
	}
}
