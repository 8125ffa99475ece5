package custody

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// partnerHorizon is how long the link to a new partner should last.
	partnerHorizon = 5 * time.Second
	// choiceLifetime is how long new items reuse one choice of partner.
	choiceLifetime = 250 * time.Millisecond
)

// partnerChoice is the latest result of choosePartner for a new item.
type partnerChoice struct {
	id        mesh.NodeID
	expiresAt time.Duration
}

// partnerChooser selects the neighbor that keeps the second copy.
type partnerChooser struct {
	*copyTable
	preferred partnerChoice
}

// chooseFirstPartner returns the partner for a new item, or 0.
func (p *partnerChooser) chooseFirstPartner(item *Item) mesh.NodeID {
	for _, id := range item.Predecessors {
		if predecessor := p.copies.Get(id); predecessor.isProvisional() {
			return predecessor.partner.ID // no other drone would take the item
		}
	}
	link, isLinked := p.config.Network.GetLink(p.preferred.id)
	if now := p.getNow(); !isLinked || now >= p.preferred.expiresAt || p.getPenalty(&link) > 0 {
		p.preferred = partnerChoice{p.choosePartner(nil), now + choiceLifetime}
	}
	return p.preferred.id
}

// choosePartner returns the responsive neighbor with the most durable link, or 0.
func (p *partnerChooser) choosePartner(excluded []mesh.NodeID) mesh.NodeID {
	best, bestScore := mesh.NodeID(0), math.Inf(-1)
	for _, link := range p.config.Network.GetDroneLinks() {
		id := link.Peer.ID
		if slices.Contains(excluded, id) {
			continue
		}
		if score := p.config.Network.PredictSurvival(id, partnerHorizon)*(1-link.Loss) - p.getPenalty(&link); score > bestScore {
			best, bestScore = id, score
		}
	}
	return best
}

// getPenalty returns how much less likely than its link suggests a neighbor is to sync a copy soon.
func (p *partnerChooser) getPenalty(link *mesh.Link) float64 {
	switch known := p.partners.Get(link.Peer.ID); {
	case known != nil && known.missedPings >= suspectPingCount:
		return math.Inf(1)
	case link.IsSuspect || known != nil && p.getNow() < known.refusedUntil:
		return 1
	case link.IsBusy:
		return 0.25
	}
	return 0
}

func (p *partnerChooser) replacePartner(c *Copy) bool {
	partnerID := p.choosePartner(c.rejected)
	if index := slices.IndexFunc(c.predecessors, (*Copy).isProvisional); index >= 0 {
		partnerID = c.predecessors[index].partner.ID // no other drone would take the item
	} else if _, isLinked := p.config.Network.GetLink(c.partner.ID); isLinked && c.Protocol == mesh.ProtocolMessage && !c.wasConfirmed && len(c.rejected) == 0 {
		partnerID = c.partner.ID // it lost only this offer, and has parked those of the successors
	}
	if partnerID == 0 {
		c.rejected = nil
		return false
	}
	if p.config.Network.GetBacklog(partnerID, c.Class) > maxRepairBacklogBytes {
		return false
	}
	p.countEvent("custody_repairs")
	p.pairWith(c, partnerID)
	return true
}
