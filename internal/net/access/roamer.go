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
	// dwellTime is how long a scan listens on one channel. It exceeds the interval of a drone's beacons.
	dwellTime = 280 * time.Millisecond
	// A handheld solicits a drone every solicitationInterval, and gives it up after joinTimeout.
	solicitationInterval, joinTimeout = 60 * time.Millisecond, 400 * time.Millisecond
	// A drone that has been silent for probeSilence has missed two beacons and is probed. It is given up when
	// the link breaks, or after maxSilence.
	probeSilence, maxSilence = 560 * time.Millisecond, 850 * time.Millisecond
	// maxLoneSilence replaces maxSilence if no other drone is expected to have alternativeSNRDB, or as much as the present one.
	maxLoneSilence, alternativeSNRDB = 2500 * time.Millisecond, 8
	// leaveTime lets the notice to the old drone leave the radio's queue, which a change of channel discards.
	leaveTime = 16 * time.Millisecond
	// reviewInterval is the mean period at which a handheld compares its drone with the others.
	reviewInterval = time.Second
	// hysteresisDB is by how much another drone must be better.
	hysteresisDB = 3.5
	// A review hands over with a probability that reaches 1 at this further gain. All handhelds of a crowd see the same
	// outdated loads, so a gain in load must move only a few of them at a time.
	certainSignalGainDB, certainLoadGainDB = 3, 15
	// guessInterval is the least time between two handovers to drones whose SNR is guessed, or two scans away from a drone that reaches no other.
	guessInterval = 8 * time.Second
	// maxPostponement bounds how long a due handover waits for the link to become idle.
	maxPostponement = 10 * time.Second
	// maxBlindJoinCount is the number of consecutive failures after which drones that were not heard alternate with a scan.
	maxBlindJoinCount = 2
	// The first scan ends at a drone with firstScanSNRDB, less scanStepDB for each further channel. The drones need a few
	// seconds to learn of each other, and a handshake on a weak link often fails.
	firstScanSNRDB, scanStepDB = 16, 2.5
	// The first maxPassiveScanCount channels are scanned without asking the drones for more power.
	maxPassiveScanCount = 4
	// maxStartTime bounds the search for the best drone, after which a handheld counts as settled.
	maxStartTime = 8 * time.Second
	// clientsPerJitterDB of a failed drone add 1 dB of randomness to the choice of the next.
	clientsPerJitterDB = 10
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
	heardTime        time.Duration // of the latest packet on a working link
	switchTime       time.Duration // when the selected drone changes its channel, or mesh.Never
	guessTime        time.Duration // from when a handover may go to a drone whose SNR is guessed
	postponedUntil   time.Duration
	handoverDueTime  time.Duration // since when a handover is due, or mesh.Never
}

// NewRoamer turns the radio on. The scan starts on a random channel, so that handhelds that start together
// spread over all drones. If that is empty, it continues with the channels of the first drones, which a small swarm has too.
func NewRoamer(environment *mesh.Environment, accessRadio Radio, links Links, getMotion func() *predict.Motion) (*Roamer, error) {
	now := environment.Clock.Now()
	r := &Roamer{
		environment: environment, radio: accessRadio, links: links, startTime: now,
		deadline:   now + dwellTime + time.Duration(environment.Random.Float64()*float64(retuneTime)), // handhelds that start together join at different times
		listenTime: now, solicitationTime: mesh.Never, scanIndex: -1, switchTime: mesh.Never, handoverDueTime: mesh.Never, postponedUntil: now, guessTime: now,
	}
	r.table = candidateTable{radio: &r.radio, random: environment.Random, getMotion: getMotion, connectedTime: now}
	r.channel = &r.radio.Channels[environment.Random.IntN(len(r.radio.Channels))]
	return r, r.radio.configureChannel(r.channel, reach{})
}

// IsSelected reports whether the handheld may have a link to drone.
func (r *Roamer) IsSelected(drone mesh.NodeID) bool {
	return r.selected != nil && r.selected.Drone == drone
}

// ObserveBeacon takes the signal level of a beacon, which may be unauthenticated.
func (r *Roamer) ObserveBeacon(drone mesh.NodeID, address radio.Address, signalDBm float64) {
	now, channel := r.environment.Clock.Now(), r.channel
	if r.IsSelected(drone) {
		channel = r.selected.channel // which it may have announced
	}
	if c := r.table.updateCandidate(drone, channel, now); c != nil {
		c.address = address
		r.table.recordSignal(c, signalDBm, now)
	}
}

// HandleAdvertisement takes an authenticated beacon of a drone that reaches reachableCount drones.
func (r *Roamer) HandleAdvertisement(advertisement *Advertisement, reachableCount int) {
	now := r.environment.Clock.Now()
	r.table.recordCell(&advertisement.Cell, reachableCount, now)
	for index := range advertisement.Neighbors {
		r.table.recordCell(&advertisement.Neighbors[index], reachableCount, now)
	}
	if !r.IsSelected(advertisement.Drone) {
		return
	}
	r.selected.backoffDB = float64(advertisement.BackoffDB)
	r.setReach(r.selectReach(now))
	if !r.table.isOnIsland(r.selected) {
		r.table.connectedTime, r.scanIndex = now, -1
	}
	if r.selected.channel != r.channel {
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

// HasSpareDrone reports whether the handheld expects a usable link to another drone if it loses the present one.
func (r *Roamer) HasSpareDrone() bool {
	now := r.environment.Clock.Now()
	return slices.ContainsFunc(r.table.candidates, func(c *candidate) bool {
		return c != r.selected && r.table.estimateSNR(c, now) >= minUsableSNRDB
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
		r.links.SolicitLink(0, 0)
	case now < r.deadline:
	case r.state == stateLeaving:
		r.startJoin(r.next, now)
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
	r.channel, r.listenTime = channel, now+retuneTime
	r.configureRadio()
}

func (r *Roamer) configureRadio() {
	if err := r.radio.configureChannel(r.channel, r.reach); err != nil {
		r.environment.Logger.Error("cannot configure the access radio", "channel", r.channel.Number, "error", err)
	}
}

// findDrone joins the best known drone, or else scans the next channel.
func (r *Roamer) findDrone(now time.Duration) {
	r.table.removeExpired(nil, now)
	minSNRDB, jitterDB := float64(minUsableSNRDB), 0.0
	if r.latest == nil {
		minSNRDB = max(minSNRDB, firstScanSNRDB-scanStepDB*float64(r.scanCount))
	} else { // the clients of a failed drone must not all choose the same successor
		jitterDB = float64(r.latest.ClientCount) / clientsPerJitterDB
	}
	best, _ := r.table.selectBest(r.latest, jitterDB, now, func(c *candidate) bool {
		maxFailureCount := maxBlindJoinCount
		if c.isHeard && c.heardTime >= max(r.listenTime, now-maxSilence) {
			maxFailureCount *= 2
		}
		return r.failureCount < maxFailureCount && r.table.estimateSNR(c, now) >= minSNRDB
	})
	if best != nil {
		r.startJoin(best, now)
		return
	}
	r.scanChannel(now)
}

func (r *Roamer) scanChannel(now time.Duration) {
	r.environment.Counters["access_scanned_channels"]++
	r.state = stateScanning
	r.scanCount++
	r.selectDrone(nil)
	if r.scanIndex < 0 && r.latest == nil && len(r.table.candidates) > 0 { // the swarm uses this channel, so probably the next one too
		r.scanIndex = slices.Index(r.radio.Channels, *r.channel)
	}
	r.scanIndex = (r.scanIndex + 1) % len(r.radio.Channels)
	r.changeChannel(&r.radio.Channels[r.scanIndex], now)
	r.deadline, r.solicitationTime = max(now, r.listenTime)+dwellTime, mesh.Never
	if r.latest != nil || r.scanCount > maxPassiveScanCount {
		r.solicitationTime = max(now, r.listenTime)
	}
}

func (r *Roamer) startJoin(c *candidate, now time.Duration) {
	r.state = stateJoining
	r.selectDrone(c)
	r.changeChannel(c.channel, now)
	r.solicitationTime = max(now, r.listenTime)
	r.deadline = r.solicitationTime + joinTimeout
	r.advanceJoin(now)
}

func (r *Roamer) advanceJoin(now time.Duration) {
	heardTime, isUp := r.links.GetHeardTime(r.selected.Drone)
	switch {
	case isUp && heardTime >= r.deadline-joinTimeout:
		r.state, r.latest, r.heardTime = stateLinked, r.selected, heardTime
		r.failureCount, r.selected.failureCount = 0, 0
		r.deadline = now + time.Duration(r.environment.Random.Float64()*float64(reviewInterval))
	case now >= r.deadline:
		r.environment.Counters["access_join_failures"]++
		r.selected.recordFailure(now)
		r.failureCount++
		r.findDrone(now)
	case now >= r.solicitationTime:
		r.solicitationTime = now + solicitationInterval
		address := r.selected.address
		if now >= r.deadline-joinTimeout+solicitationInterval { // the drone may be too quiet for its CTS to be heard
			address = 0
		}
		r.links.SolicitLink(r.selected.Drone, address)
	}
}

func (r *Roamer) superviseLink(now time.Duration) {
	if now >= r.switchTime {
		r.switchTime, r.heardTime = mesh.Never, now+retuneTime
		r.changeChannel(r.selected.channel, now)
	}
	heardTime, isUp := r.links.GetHeardTime(r.selected.Drone)
	if isUp {
		r.heardTime = max(r.heardTime, heardTime)
	}
	switch silence := now - r.heardTime; {
	case (silence >= maxSilence || silence >= probeSilence && !isUp) && (silence >= maxLoneSilence || r.hasAlternative(now)):
		r.environment.Counters["access_drones_lost"]++
		r.selected.recordFailure(now)
		r.findDrone(now)
	case silence >= probeSilence:
		r.setReach(reach{})
		r.links.ProbeLink(r.selected.Drone)
	case now >= r.deadline && isUp:
		r.reviewDrone(now)
	}
}

func (r *Roamer) hasAlternative(now time.Duration) bool {
	return slices.ContainsFunc(r.table.candidates, func(c *candidate) bool {
		return c != r.selected && now >= c.retryTime && r.table.estimateSNR(c, now) >= min(r.selected.snrDB, alternativeSNRDB)
	})
}

// reviewDrone starts a handover if another drone is better and the link is idle.
func (r *Roamer) reviewDrone(now time.Duration) {
	isBusy := now < r.postponedUntil || r.links.IsLinkBusy(r.selected.Drone)
	if r.handoverDueTime != mesh.Never && isBusy && now-r.handoverDueTime < maxPostponement {
		return
	}
	wasDue := r.handoverDueTime != mesh.Never
	r.handoverDueTime = mesh.Never
	r.deadline = now + time.Duration((0.5+r.environment.Random.Float64())*float64(reviewInterval))
	r.table.removeExpired(r.selected, now)
	best, bestScore := r.table.selectBest(r.selected, 0, now, func(c *candidate) bool {
		return c != r.selected && (now >= r.guessTime || !r.table.isGuessed(c, now))
	})
	if isAlone := r.selected.reachableCount == 1 && (best == nil || r.table.isOnIsland(best)); isAlone && !isBusy && len(r.radio.Channels) > 1 &&
		now >= max(r.guessTime, r.table.connectedTime+guessInterval) {
		r.guessTime = now + guessInterval
		r.scanChannel(now) // a drone without the mesh cannot advertise the others
		return
	}
	if best == nil {
		return
	}
	present := r.table.getScore(r.selected, r.selected, true, now)
	gainDB := bestScore.getTotal() - present.getTotal() - hysteresisDB
	signalGainDB := min(bestScore.signalDB-present.signalDB-hysteresisDB, gainDB)
	r.isSettled = r.isSettled || signalGainDB <= 0
	switch {
	case gainDB <= 0:
	case !wasDue && r.environment.Random.Float64() >= max(signalGainDB/certainSignalGainDB, gainDB/certainLoadGainDB):
	case !wasDue && isBusy:
		r.handoverDueTime, r.deadline = now, now
	default:
		r.environment.Counters["access_handovers"]++
		if r.table.isGuessed(best, now) {
			r.guessTime = now + guessInterval
		}
		r.state, r.next, r.deadline = stateLeaving, best, now+leaveTime
		r.links.AnnounceLeave(r.selected.Drone)
	}
}
