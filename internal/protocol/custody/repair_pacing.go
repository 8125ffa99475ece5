package custody

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// maxRepairBacklogBytes suspends the offers toward a link, which thus sets the pace of a repair.
	maxRepairBacklogBytes = 64 << 10
	// minRepairBacklogBytes is the backlog of ClassRepair up to which no other item can be waiting for its turn.
	minRepairBacklogBytes = 4 << 10
	// maxScoreLoss is how much worse than the best candidate another may be that takes copies while the best one's link is full.
	// A narrow link takes none, because its backlog would outlast that wait.
	maxScoreLoss = 0.25
	// bytesPerToken is the charge of the first attempts that share one token of the repair budget. The budget
	// would otherwise allow only about 128 small copies in each round trip and sync.
	bytesPerToken = 16 << 10
)

// repairPacer holds what one scan has learned of the links, and the unspent part of the latest token.
type repairPacer struct {
	candidates      []candidate
	isRanked        bool
	fullQueues      []linkQueue
	creditBytes     int64
	urgentLeadBytes int64 // what other items may offer in ClassRepair before the next urgent one

	overdueOffers []*Copy // the repairs that have waited too long in a queue
	queuedOffers  map[mesh.NodeID]queuedOffers
}

// linkQueue names the queue of one class toward one drone.
type linkQueue struct {
	drone mesh.NodeID
	class mesh.Class
}

func (p *repairPacer) beginScan() {
	p.isRanked, p.fullQueues, p.overdueOffers = false, p.fullQueues[:0], nil
	clear(p.queuedOffers)
}

// getCandidates ranks the neighbors once in each scan.
func (r *repairer) getCandidates() []candidate {
	if !r.isRanked {
		r.candidates, r.isRanked = r.rankCandidates(), true
	}
	return r.candidates
}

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

// needsRepairClass reports whether c is an acknowledged urgent item whose own queue toward drone is full. New urgent
// messages can keep that queue full without limit, whereas ClassRepair has a share of the link against them.
func (r *repairer) needsRepairClass(c *Copy, drone mesh.NodeID) bool {
	return c.mayBeAcknowledged && c.Class == mesh.ClassUrgent && !r.hasQueueCapacity(drone, mesh.ClassUrgent)
}

// updateUrgentLead accounts for an offer of c. Urgent and other items take turns in ClassRepair, because the
// stored part of an urgent flood would otherwise precede every other repair.
func (p *repairPacer) updateUrgentLead(c *Copy) {
	if c.usesRepairClass {
		p.urgentLeadBytes = c.chargeBytes
	} else if c.getDatagramClass() == mesh.ClassRepair {
		p.urgentLeadBytes = max(p.urgentLeadBytes-c.chargeBytes, 0)
	}
}

// canQueueOffer reports whether the link toward drone takes an offer of c in this scan.
func (r *repairer) canQueueOffer(c *Copy, drone mesh.NodeID) bool {
	if r.needsRepairClass(c, drone) {
		return r.hasQueueCapacity(drone, mesh.ClassRepair) &&
			(r.urgentLeadBytes == 0 || r.config.Network.GetBacklog(drone, mesh.ClassRepair) <= minRepairBacklogBytes)
	}
	return r.hasQueueCapacity(drone, selectClass(c.Class, c.mayBeAcknowledged))
}

// chooseReplacement returns the drone to which c can be offered now. If there is none, mustWait tells a
// drone that is not ready for c from the lack of any candidate.
func (r *repairer) chooseReplacement(c *Copy, excluded []mesh.NodeID) (partnerID mesh.NodeID, mustWait bool) {
	if leader := c.findLeader(); leader != nil {
		if leader.canBeFollowed() && r.canQueueOffer(c, leader.partner.ID) {
			return leader.partner.ID, false
		}
		return 0, true
	}
	var minScore float64
	for _, current := range r.getCandidates() {
		switch {
		case slices.Contains(excluded, current.id) || mustWait && (current.score < minScore || current.isNarrow):
		case r.areOffersSuspended(c, current.id):
			c.markRefused(r.getNow())
		case r.canQueueOffer(c, current.id):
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
