package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// partnerHorizon is how long the link to a new partner should last.
	partnerHorizon = 5 * time.Second
	// A link is narrow if another has over narrowRateRatio times its rate. Relayed data may have no other path, and a second copy has.
	narrowRateRatio, narrowLinkPenalty = 6, 0.2
)

// candidate is a responsive neighbor. Its score is the durability of its link, less 1 if it is likely to refuse,
// and less 2 if its disk seems stalled, which costs more time than a refusal. A narrow link costs narrowLinkPenalty.
type candidate struct {
	id             mesh.NodeID
	score          float64
	isNarrow       bool
	bytesPerSecond float64
}

// rankCandidates returns the drones that could keep a second copy, the best first.
func (t *copyTable) rankCandidates() (candidates []candidate) {
	links, maxBytesPerSecond := t.config.Network.GetDroneLinks(), 0.0
	for _, link := range links {
		maxBytesPerSecond = max(maxBytesPerSecond, link.BytesPerSecond)
	}
	for _, link := range links {
		id, known := link.Peer.ID, t.partners.Get(link.Peer.ID)
		if known != nil && known.isSuspect {
			continue
		}
		score := t.config.Network.PredictSurvival(id, partnerHorizon) * (1 - link.Loss)
		isNarrow := link.BytesPerSecond*narrowRateRatio < maxBytesPerSecond
		if isNarrow {
			score -= narrowLinkPenalty
		}
		if link.IsSuspect || known != nil && t.getNow() < known.refusedUntil {
			score--
		}
		if t.diskProbes.isOverdue(id, t.getNow()) {
			score -= 2
		}
		candidates = append(candidates, candidate{id, score, isNarrow, link.BytesPerSecond})
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	return candidates
}

// choosePartner returns the drone that should keep the second copy of a new item, or 0. That is the best
// candidate, unless the item has to follow a predecessor.
func (t *copyTable) choosePartner(item *Item) mesh.NodeID {
	for _, id := range item.Predecessors {
		if predecessor := t.copies.Get(id); predecessor.isProvisional() {
			return predecessor.partner.ID // no other drone would take the item
		}
	}
	if candidates := t.rankCandidates(); len(candidates) > 0 {
		return candidates[0].id
	}
	return 0
}
