package custody

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// partnerHorizon is how long the link to a new partner should last.
	partnerHorizon = 5 * time.Second
	// A link is narrow if another has over narrowRateRatio times its rate. Relayed data may have no other path, and a second copy has.
	narrowRateRatio, narrowLinkPenalty = 6, 0.2
)

// maxRoutedCandidates bounds the drones beyond its neighbors that a drone tries as partners.
const maxRoutedCandidates = 4

// rankCandidates returns the responsive neighbors that could keep a second copy, the best first. The score of each is
// the durability of its link, less narrowLinkPenalty if that is narrow, and less 1 if the neighbor is likely to refuse.
func (t *copyTable) rankCandidates() []mesh.NodeID {
	type candidate struct {
		id    mesh.NodeID
		score float64
	}
	links, maxBytesPerSecond := t.config.Network.GetDroneLinks(), 0.0
	for _, link := range links {
		maxBytesPerSecond = max(maxBytesPerSecond, link.BytesPerSecond)
	}
	candidates := make([]candidate, 0, len(links))
	for _, link := range links {
		id, known := link.Peer.ID, t.peers.Get(link.Peer.ID)
		if known != nil && known.isSuspect {
			continue
		}
		score := t.config.Network.PredictSurvival(id, partnerHorizon) * (1 - link.Loss)
		if link.BytesPerSecond*narrowRateRatio < maxBytesPerSecond {
			score -= narrowLinkPenalty
		}
		if link.IsSuspect || known != nil && t.getNow() < max(known.refusedUntil, known.leavingUntil) {
			score--
		}
		candidates = append(candidates, candidate{id, score})
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	ranked := make([]mesh.NodeID, len(candidates))
	for index, current := range candidates {
		ranked[index] = current.id
	}
	return ranked
}

// choosePartner returns the drone that should keep the second copy of a new item, or 0. That is the best
// candidate, unless the item has to follow a predecessor.
func (t *copyTable) choosePartner(item *Item) mesh.NodeID {
	for _, id := range item.Predecessors {
		if predecessor := t.copies.Get(id); predecessor.isProvisional() {
			return predecessor.partnerID // no other drone would take the item
		}
	}
	if candidates := t.rankCandidates(); len(candidates) > 0 {
		return candidates[0]
	}
	return 0
}

// candidateLists holds the drones that the copies of one scan choose from. Each list is computed on first use.
type candidateLists struct {
	getNeighbors, getRouted func() []mesh.NodeID
}

func (t *copyTable) newCandidateLists() candidateLists {
	return candidateLists{sync.OnceValue(t.rankCandidates), sync.OnceValue(func() []mesh.NodeID {
		neighborCount, routed := len(t.config.Network.GetDroneLinks()), t.config.Topology.ListReachableDrones()
		return routed[:min(len(routed), neighborCount+maxRoutedCandidates)]
	})}
}

// canHold reports whether drone may be offered c as far as this drone knows.
func (t *copyTable) canHold(c *Copy, drone mesh.NodeID) bool {
	p := t.peers.Get(drone)
	return !slices.Contains(c.rejected, drone) && (p == nil || !p.isSuspect && t.getNow() >= p.leavingUntil)
}

// findFreeLane returns the first of candidates whose lane takes c now. A former holder comes first, because it needs no
// body. A lane with an overdue offer comes last, and takes no hedge. mustWait tells busy lanes from the lack of any candidate.
func (r *repairer) findFreeLane(c *Copy, candidates []mesh.NodeID, isHedge bool) (chosen mesh.NodeID, mustWait bool) {
	var overdue mesh.NodeID
	hasPromptLane := false
	for _, id := range candidates {
		if c.findHolder(id) != nil || !r.canHold(c, id) {
			continue
		}
		if r.areOffersSuspended(c, id) {
			c.markRefused(r.getNow())
			continue
		}
		l := r.getPeer(id).getLane(c.getRepairClass())
		isOverdue := l.overdueScan == r.scanCount
		mustWait, hasPromptLane = true, hasPromptLane || !isOverdue
		switch {
		case !r.isLaneFree(l) || isHedge && l.isSlow:
		case isOverdue:
			overdue = cmp.Or(overdue, id)
		case slices.Contains(c.formerHolders, id):
			return id, false
		case len(c.formerHolders) == 0:
			return id, false
		default:
			chosen = cmp.Or(chosen, id)
		}
	}
	if !hasPromptLane && !isHedge {
		chosen = overdue
	}
	return chosen, mustWait && chosen == 0
}

// chooseReplacement returns the drone that can become the partner of c now, as findFreeLane does. An acknowledged item
// that no neighbor takes goes to a nearby drone through a relay, and finally makes its distant holder the partner.
func (r *repairer) chooseReplacement(c *Copy) (partnerID mesh.NodeID, mustWait bool) {
	if leader := c.findLeader(); leader != nil {
		if leader.canBeFollowed() && r.isLaneFree(r.getPeer(leader.partnerID).getLane(c.getRepairClass())) {
			return leader.partnerID, false
		}
		return 0, true
	}
	partnerID, mustWait = r.findFreeLane(c, r.candidates.getNeighbors(), false)
	if partnerID != 0 || mustWait || !c.mayBeAcknowledged {
		return partnerID, mustWait
	}
	partnerID, mustWait = r.findFreeLane(c, r.candidates.getRouted(), false)
	if partnerID != 0 || mustWait {
		return partnerID, mustWait
	}
	return c.assignment.distant, false
}
