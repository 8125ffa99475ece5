package custody

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A drone is stranded if all its neighboring drones are draining: their landing will cut it off. So a draining drone that
// has left an item to a stranded primary takes it back, and leaves it to another neighbor. It tries each neighbor once.
type strandedSearch struct {
	needsOtherPrimary bool // the primary is stranded, and a neighbor is untried
	triedPrimaries    []mesh.NodeID
}

func (t *copyTable) isStranded() bool {
	return !slices.ContainsFunc(t.config.Network.GetDroneLinks(), func(link mesh.Link) bool {
		p := t.peers.Get(link.Peer.ID)
		return p == nil || t.getNow() >= p.leavingUntil
	})
}

// selectUntried returns the candidates that this draining drone has not left c to.
func (c *Copy) selectUntried(candidates []mesh.NodeID) []mesh.NodeID {
	return slices.DeleteFunc(slices.Clone(candidates), func(id mesh.NodeID) bool { return id == c.assignment.primary || slices.Contains(c.triedPrimaries, id) })
}

// replaceStrandedPrimary pairs this drone with an untried neighbor, which succeeds it as the primary once it has confirmed c.
func (r *repairer) replaceStrandedPrimary(c *Copy) {
	untried := c.selectUntried(r.candidates.getNeighbors())
	switch id, mustWait := r.findFreeLane(c, untried, false); {
	case id != 0:
		c.triedPrimaries = append(c.triedPrimaries, c.assignment.primary, id)
		c.assignment.generation += pairLeadGenerations // the stranded primary is filling its vacancy meanwhile
		r.offerRepair(c, id)
	case mustWait:
		r.isScanNeeded = true
	default:
		c.triedPrimaries, c.needsOtherPrimary = append(c.triedPrimaries, untried...), false
	}
}
