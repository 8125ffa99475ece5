package custody

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// maxRepairBacklogBytes suspends the offers toward a link, which thus sets the pace of a repair.
	maxRepairBacklogBytes = 64 << 10
	// maxScoreLoss is how much worse than the best candidate another may be that takes copies while the best one's link is full.
	// A narrow link takes none, because its backlog would outlast that wait.
	maxScoreLoss = 0.25
	// bytesPerToken is the charge of the first attempts that share one token of the repair budget. The budget
	// would otherwise allow only about 128 small copies in each round trip and sync.
	bytesPerToken = 16 << 10
)

// repairPacer holds what one scan has learned of the links, and the unspent part of the latest token.
type repairPacer struct {
	candidates  []candidate
	isRanked    bool
	fullQueues  []linkQueue
	creditBytes int64
}

// linkQueue names the queue of one class toward one drone.
type linkQueue struct {
	drone mesh.NodeID
	class mesh.Class
}

func (p *repairPacer) beginScan() { p.isRanked, p.fullQueues = false, p.fullQueues[:0] }

// hasQueueCapacity reports whether the link toward drone takes another offer of class in this scan.
func (r *repairer) hasQueueCapacity(drone mesh.NodeID, class mesh.Class) bool {
	queue := linkQueue{drone, class}
	if slices.Contains(r.fullQueues, queue) {
		return false
	}
	if r.config.Network.GetBacklog(drone, class) > maxRepairBacklogBytes {
		r.fullQueues = append(r.fullQueues, queue)
		return false
	}
	return true
}

// chooseReplacement returns the drone to which c can be offered now. If there is none, mustWait tells a
// drone that is not ready for c from the lack of any candidate.
func (r *repairer) chooseReplacement(c *Copy, excluded []mesh.NodeID) (partnerID mesh.NodeID, mustWait bool) {
	if leader := c.findLeader(); leader != nil {
		if leader.canBeFollowed() && r.hasQueueCapacity(leader.partner.ID, c.getDatagramClass()) {
			return leader.partner.ID, false
		}
		return 0, true
	}
	if !r.isRanked {
		r.candidates, r.isRanked = r.rankCandidates(), true
	}
	var minScore float64
	for _, current := range r.candidates {
		switch {
		case slices.Contains(excluded, current.id) || mustWait && (current.score < minScore || current.isNarrow):
		case r.areOffersSuspended(c, current.id):
			c.markRefused(r.getNow())
		case r.hasQueueCapacity(current.id, c.getDatagramClass()):
			return current.id, false
		case !mustWait:
			mustWait, minScore = true, current.score-maxScoreLoss
		}
	}
	return 0, mustWait
}

// getBudgetClass keeps successors out of the reserve for urgent copies, because a partner may park them without an answer.
func (c *Copy) getBudgetClass() mesh.Class {
	if c.findLeader() != nil {
		return max(c.Class, mesh.ClassMessage)
	}
	return c.Class
}

// canShareToken reports whether the next datagram about c is no retry, and is subject to the time limit of a repair.
// The offers to a drone that refuses are limited by copyTable.trialTimes instead, so that they do not slow those to other drones.
func (c *Copy) canShareToken() bool { return c.isFirstAttempt && c.mayBeAcknowledged }

func (r *repairer) hasBudget(c *Copy) bool {
	return c.canShareToken() && r.creditBytes >= c.chargeBytes || r.getBudget(c).GetRetryDelay(c.getBudgetClass()) == 0
}

// spendBudget pays for a datagram about c, which charges chargeBytes. The partner's answer returns a token that c has taken.
func (r *repairer) spendBudget(c *Copy, chargeBytes int64) {
	switch {
	case !c.canShareToken():
		c.isRetried = r.getBudget(c).TryRetry(c.getBudgetClass())
	case r.creditBytes >= chargeBytes:
		r.creditBytes -= chargeBytes
	default:
		c.isRetried, r.creditBytes = r.getBudget(c).TryRetry(c.getBudgetClass()), max(r.creditBytes, bytesPerToken-chargeBytes)
	}
	c.isFirstAttempt = false
}
