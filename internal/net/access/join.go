package access

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// dwellTime is how long a scan listens on one channel. It exceeds the interval of a drone's beacons.
	dwellTime = 280 * time.Millisecond
	// A handheld solicits a drone every solicitationInterval, and gives it up after joinTimeout.
	solicitationInterval, joinTimeout = 60 * time.Millisecond, 400 * time.Millisecond
	// maxBlindJoinCount is the number of consecutive failures after which drones that were not heard alternate with a scan.
	maxBlindJoinCount = 2
	// The first scan ends at a drone with firstScanSNRDB, less scanStepDB for each further channel. The drones need a few
	// seconds to learn of each other, and a handshake on a weak link often fails.
	firstScanSNRDB, scanStepDB = 16, 2.5
	// The first maxPassiveScanCount channels are scanned without asking the drones for more power.
	maxPassiveScanCount = 4
	// clientsPerJitterDB of a failed drone add 1 dB of randomness to the choice of the next.
	clientsPerJitterDB = 10
)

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
		return r.failureCount < maxFailureCount && r.mayJoin(c, now) && r.table.estimateSNR(c, now) >= minSNRDB
	})
	if best != nil {
		r.startJoin(best, now)
		return
	}
	if !r.stayForCompanions(now) {
		r.scanChannel(now)
	}
}

func (r *Roamer) scanChannel(now time.Duration) {
	r.environment.Counters["access_scanned_channels"]++
	r.state = stateScanning
	r.scanCount++
	r.selectDrone(nil)
	if r.scanIndex < 0 && r.latest == nil && len(r.table.candidates) > 0 { // the swarm uses this channel, so probably the next one too
		r.scanIndex = slices.Index(r.radio.Channels, *r.channel)
	}
	if r.scanIndex < 0 && r.latest != nil && r.table.connectedTime >= r.heardTime-reviewInterval { // a handheld that has gone indoors finds its team there
		r.scanIndex = slices.Index(r.radio.Channels, *r.latest.channel) - 1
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
	r.joinTime, r.joinSlowdown = r.solicitationTime, c.getSlowdown()
	r.deadline = r.joinTime + time.Duration(r.joinSlowdown*float64(joinTimeout))
	r.advanceJoin(now)
}

func (r *Roamer) advanceJoin(now time.Duration) {
	heardTime, isUp := r.links.GetHeardTime(r.selected.Drone)
	switch {
	case isUp && heardTime >= r.joinTime:
		r.state, r.latest, r.heardTime = stateLinked, r.selected, heardTime
		r.failureCount, r.selected.failureCount = 0, 0
		r.meeting = meeting{companions: r.companions, stayTime: now, relayedSolicitationTime: now}
		r.deadline = now + time.Duration(r.environment.Random.Float64()*float64(reviewInterval))
	case now >= r.deadline:
		r.environment.Counters["access_join_failures"]++
		r.selected.recordFailure(now)
		r.failureCount++
		r.findDrone(now)
	case now >= r.solicitationTime:
		r.solicitationTime = now + time.Duration(r.joinSlowdown*r.joinSlowdown*float64(solicitationInterval))
		address := r.selected.address
		if now >= r.joinTime+solicitationInterval || r.channel.HasRadarDetection { // the drone may be too quiet to be heard
			address = 0
		}
		r.links.SolicitLink(r.selected.Drone, address)
	}
}
