package access

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// A drone that has been silent for probeSilence has missed two beacons and is probed. It is given up when
	// the link breaks, or after maxSilence.
	probeSilence, maxSilence = 560 * time.Millisecond, 850 * time.Millisecond
	// maxLoneSilence replaces maxSilence if no other drone is expected to have alternativeSNRDB, or as much as the present one.
	maxLoneSilence, alternativeSNRDB = 2500 * time.Millisecond, 8
	// leaveTime lets the notice to the old drone leave the radio's queue, which a change of channel discards.
	leaveTime = 16 * time.Millisecond
	// reviewInterval is the mean period at which a handheld compares its drone with the others.
	reviewInterval = time.Second
	// maxTargetAge bounds the time since the target of a handover has itself announced its cell.
	maxTargetAge = 5 * time.Second
	// hysteresisDB is by how much another drone must be better.
	hysteresisDB = 2.5
	// minSNRGainDB raises that on a weak link, where hysteresisDB is less than the error of the estimated SNR.
	minSNRGainDB = 1
	// A review hands over with a probability that reaches 1 at this further gain. All handhelds of a crowd see the same
	// outdated loads, so a gain in load must move only a few of them at a time.
	certainSignalGainDB, certainLoadGainDB = 3, 45
	// guessInterval is the least time between two handovers to drones whose SNR is guessed, or two scans away from a drone that reaches no other.
	guessInterval = 8 * time.Second
	// The handhelds of a lost drone correct their hasty choices within settlingTimePerClient for each of them, and so not all at once.
	settlingTimePerClient = 60 * time.Millisecond
	// maxPostponement bounds how long a due handover waits for the link to become idle.
	maxPostponement = 10 * time.Second
)

func (r *Roamer) superviseLink(now time.Duration) {
	if now >= r.switchTime {
		r.switchTime, r.heardTime = mesh.Never, now+retuneTime
		r.changeChannel(r.selected.channel, now)
	}
	heardTime, isUp := r.links.GetHeardTime(r.selected.Drone)
	if isUp {
		r.heardTime = max(r.heardTime, heardTime)
	}
	if r.links.IsLinkProbing(r.selected.Drone) || r.companions.IsInUse() {
		r.fallbackEndTime = now + fallbackTime
		r.setReach(reach{coverageClass: r.reach.coverageClass, maxBulkWindowSlots: r.reach.maxBulkWindowSlots})
	}
	switch silence := time.Duration(float64(now-r.heardTime) / r.selected.getSilenceFactor()); {
	case (silence >= maxSilence || silence >= probeSilence && !isUp) && (silence >= maxLoneSilence || r.hasAlternative(now)):
		r.environment.Counters["access_drones_lost"]++
		r.selected.recordFailure(now)
		r.wasGateway = r.companions.HasLinks()
		r.PostponeHandover(time.Duration(r.environment.Random.Float64() * float64(r.selected.ClientCount) * float64(settlingTimePerClient)))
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

// getHysteresisDB returns by how much the score of another drone must exceed that of one with snrDB.
func getHysteresisDB(snrDB float64) float64 {
	return max(hysteresisDB, minSNRGainDB+getWeakSignalCostDB(snrDB)-getWeakSignalCostDB(snrDB+minSNRGainDB))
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
	if !wasDue && r.advanceSearch(isBusy, now) {
		return
	}
	best, bestScore := r.table.selectBest(r.selected, 0, now, func(c *candidate) bool {
		// A drone that was only heard is unauthenticated, and one that is no longer advertised may have failed. Neither
		// is a reason to leave one that works.
		isCurrent := c.isAdvertised() && now-c.updateTime < 3*tableInterval && now-c.Time < maxTargetAge
		if c.channel.HasRadarDetection && r.companions.HasLinks() { // the relayed handhelds could not send there
			return false
		}
		return c != r.selected && (isCurrent || r.table.isOnIsland(r.selected)) && (now >= r.guessTime || !r.table.isGuessed(c, now))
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
	minGainDB := getHysteresisDB(r.table.estimateSNR(r.selected, now))
	gainDB := bestScore.getTotal() - present.getTotal() - minGainDB
	signalGainDB := min(bestScore.signalDB-present.signalDB-minGainDB, gainDB)
	r.isSettled = r.isSettled || signalGainDB <= 0
	switch {
	case gainDB <= 0:
	case !wasDue && r.environment.Random.Float64() >= max(signalGainDB/certainSignalGainDB, gainDB/certainLoadGainDB):
	case !wasDue && isBusy:
		r.handoverDueTime, r.deadline = now, now
	default:
		r.environment.Counters["access_handovers"]++
		if r.table.isGuessed(best, now) {
			r.guessTime = now + min(guessInterval, (now-r.startTime)/4) // the first drone was a poor sample
		}
		r.state, r.next, r.deadline = stateLeaving, best, now+r.announceMove(best.channel, leaveTime)
		r.links.AnnounceLeave(r.selected.Drone)
	}
}
