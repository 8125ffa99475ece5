package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A mesh of 20 MHz carries one job from each drone in several seconds. That gives the throttle too few measurements, and the
// busy share of a collapsed channel is hardly above that of a full one. So each drone keeps to an equal part of the capacity
// once the channel is full, and sooner the more of its neighbors have jobs waiting. See journal/narrow-mesh.md.
const (
	// narrowJobInterval is the swarm's time for one job. Beyond maxNarrowDroneCount, distant drones use the channel at the same time.
	narrowJobInterval, maxNarrowDroneCount = 36 * time.Millisecond, 150
	// The limit grows from nothing to all of that interval over narrowBusyRange, from a busy share of narrowBusyShare.
	// That share is lower by waitingBusyShare if jobs wait at all neighbors.
	narrowBusyShare, narrowBusyRange, waitingBusyShare = 0.42, 0.1, 0.6
	// minReportedStartWait exceeds the usual backoff and upload before a grant.
	minReportedStartWait = 200 * time.Millisecond
)

// narrowLimit spaces the grants of a drone at random, because the drones of a sudden load would otherwise grant in waves.
type narrowLimit struct {
	interval  time.Duration // the mean, or 0 without a limit
	startedAt time.Duration // of the limit
	factor    float64       // of the next interval
}

func (n *narrowLimit) updateInterval(environment *mesh.Environment, links []mesh.Link) {
	wasLimited := n.interval > 0
	if n.interval = getNarrowInterval(links); n.interval > 0 && !wasLimited {
		n.startedAt = environment.Clock.Now()
		n.drawFactor(environment)
	}
}

func (n *narrowLimit) drawFactor(environment *mesh.Environment) {
	if n.interval > 0 {
		n.factor = 2 * environment.Random.Float64()
	}
}

// getGrantTime returns the earliest time of the grant that follows one at grantedAt.
func (n *narrowLimit) getGrantTime(grantedAt time.Duration) time.Duration {
	return max(grantedAt, n.startedAt-n.interval/2) + scaleDuration(n.interval, n.factor)
}

// getNarrowInterval returns the mean time between two grants of a drone with links. It is 0 unless their mesh has 20 MHz.
func getNarrowInterval(links []mesh.Link) time.Duration {
	if len(links) == 0 || links[0].NarrowBusyShare == 0 {
		return 0
	}
	waitingCount, droneCount := 0, 0
	for index := range links {
		droneCount = max(droneCount, links[index].ReachableDroneCount)
		if links[index].HasStatusFlag(mesh.StatusHasWaitingJobs) {
			waitingCount++
		}
	}
	excess := links[0].NarrowBusyShare - narrowBusyShare + waitingBusyShare*float64(waitingCount)/float64(len(links))
	return scaleDuration(narrowJobInterval, float64(min(droneCount, maxNarrowDroneCount))*min(max(excess/narrowBusyRange, 0), 1))
}
