package custody

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// partnerHorizon is how long the link to a new partner should last.
const partnerHorizon = 5 * time.Second

// choosePartner returns the drone that should keep the second copy of item, or 0. That is the responsive
// neighbor with the most durable link, unless the item has to follow a predecessor.
func (t *copyTable) choosePartner(item *Item, excluded []mesh.NodeID) mesh.NodeID {
	for _, id := range item.Predecessors {
		if predecessor := t.copies.Get(id); predecessor.isProvisional() {
			return predecessor.partner.ID // no other drone would take the item
		}
	}
	best, bestScore := mesh.NodeID(0), math.Inf(-1)
	for _, link := range t.config.Network.GetDroneLinks() {
		id, known := link.Peer.ID, t.partners.Get(link.Peer.ID)
		if slices.Contains(excluded, id) || known != nil && known.isSuspect {
			continue
		}
		score := t.config.Network.PredictSurvival(id, partnerHorizon) * (1 - link.Loss)
		if link.IsSuspect || known != nil && t.getNow() < known.refusedUntil {
			score--
		}
		if score > bestScore {
			best, bestScore = id, score
		}
	}
	return best
}

// replacePartner reports whether it has offered c to a new partner.
func (t *copyTable) replacePartner(c *Copy) bool {
	partnerID := t.choosePartner(&c.Item, c.rejected)
	if partnerID == 0 {
		c.rejected = nil
		return false
	}
	if t.config.Network.GetBacklog(partnerID, c.Class) > maxRepairBacklogBytes {
		return false
	}
	t.countEvent("custody_repairs")
	t.pairWith(c, partnerID)
	return true
}
