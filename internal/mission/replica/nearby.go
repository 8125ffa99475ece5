package replica

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Without a drone, a handheld compares its sets with one of the handhelds that it reaches in each nearbyInterval.
const (
	nearbyInterval = 2 * time.Second
	// nearbyBytesPerSecond stands in for the rate of a link to a drone, as the least of a link between handhelds.
	nearbyBytesPerSecond = 250_000
)

func (r *Replica) isNearby(id mesh.NodeID) bool {
	_, isFound := slices.BinarySearch(r.config.Network.ListDirectPeers(), id)
	return isFound
}

// scheduleNearby takes those that are new in its reach first. Otherwise it compares with a random one in each round interval.
func (r *Replica) scheduleNearby() {
	p, now, peers := &r.repair, r.getNow(), r.config.Network.ListDirectPeers()
	p.compared = slices.DeleteFunc(p.compared, func(id mesh.NodeID) bool { return !r.isNearby(id) })
	if len(peers) == 0 || now < p.nextNearbyAt {
		return
	}
	// One that has compared with a few has nearly all that the others have.
	const maxPromptCount = 8
	candidates := slices.DeleteFunc(slices.Clone(peers), func(id mesh.NodeID) bool { return slices.Contains(p.compared, id) })
	if len(candidates) == 0 || len(p.compared) >= maxPromptCount && !slices.ContainsFunc(candidates, r.isPost) {
		if now < p.nextNearbyAt+minRoundInterval {
			return
		}
		candidates = peers
	}
	peer := candidates[r.config.Environment.Random.IntN(len(candidates))]
	if index := slices.IndexFunc(candidates, func(id mesh.NodeID) bool { return r.isPost(id) && !slices.Contains(p.compared, id) }); index >= 0 {
		peer = candidates[index]
	}
	if p.nextNearbyAt = now + nearbyInterval; !slices.Contains(p.compared, peer) {
		p.compared = append(p.compared, peer)
	}
	r.schedule(peer, 0)
}
