package route

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Costs are in hops: a lossless link that will not break costs 1.
const (
	// lossCost and breakCost weigh a link's packet loss and its break probability within survivalHorizon.
	lossCost, breakCost = 4.0, 4.5
	survivalHorizon     = 3 * time.Second
	// stalledCost is the highest cost, that of a link whose probes go unanswered.
	stalledCost = 20.0
	// lastHopCost is the assumed cost of a link that nobody advertises, such as that from a drone to a handheld.
	lastHopCost = 1.5
	// minHopTime is the least time that a hop takes, with the relay's tick.
	minHopTime = 4 * time.Millisecond
)

// getLinkCost returns the cost of the link to n without its queue.
func (t *neighborTable) getLinkCost(n *neighbor, now time.Duration) float64 {
	if n.hasSignalDistance { // the loss of beacons is that of collisions, which the radio repairs for unicasts
		cost := float64(n.linkDistance) / hopDistance
		if n.link.IsStalled() {
			cost += stalledCost
		}
		return cost
	}
	if n.link.IsStalled() {
		return stalledCost
	}
	if now-n.costTime >= 2*filterInterval {
		// The square root weighs a small risk, since a weak signal predicts loss sooner than an idle link can measure it.
		loss, risk := n.link.GetLoss(), math.Sqrt(1-t.predictSurvival(n, survivalHorizon, now))
		n.cost, n.costTime = min(1+lossCost*loss/(1-loss)+breakCost*risk, stalledCost), now
		if description := n.link.Describe(now); !description.IsBusy {
			n.idleRoundTrip = description.RoundTrip
		}
	}
	return n.cost
}

// getSendingCost returns the cost of sending the datagram of q to n now, including its queueing delay. Bulk data
// ignores queues, so that a transfer keeps one path, its chunks stay in order, and its rate predicts the rest of it.
// So does all data on a shared channel, where a parallel path takes the same airtime.
func (t *neighborTable) getSendingCost(n *neighbor, q *query, now time.Duration) float64 {
	cost, backlog := t.getLinkCost(n, now), n.getBacklog(q.class)
	if backlog == 0 || q.class == mesh.ClassBulk || q.detourCount > 0 || n.hasSignalDistance {
		return cost
	}
	// A detour takes one more hop, so a wait is priced in hops of this link. Beyond linearWaitHops its cost grows
	// logarithmically, because detours add to an overload.
	const linearWaitHops = 3
	waitHops := float64(backlog) / max(n.link.GetBytesPerSecond(), 1) / max(n.idleRoundTrip/2, minHopTime).Seconds()
	return cost + linearWaitHops*math.Log1p(waitHops/linearWaitHops)
}

// getBacklog returns the bytes that would precede a datagram of class.
func (n *neighbor) getBacklog(class mesh.Class) int {
	if class > mesh.ClassUrgent {
		return n.link.GetBacklog(class) + n.link.GetBacklog(mesh.ClassUrgent)
	}
	return n.link.GetBacklog(class)
}
