package route

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// relayCost is how much of a direct link's weakness is disregarded, since a relay doubles the packets.
	relayCost = hopCost
	// maxDirectCost is the cost up to which a direct link is used without a comparison. Two hops cost more.
	maxDirectCost = 2.1 * hopCost

	// A choice of the next hop serves later datagrams to the same destination for cacheLifetime.
	cacheLifetime = 100 * time.Millisecond
	cacheSize     = 32
)

// query describes the datagram for which a next hop is selected.
type query struct {
	destination mesh.NodeID
	class       mesh.Class
	progress
}

// hop is a neighbor, and the distance that is expected to remain from there. The zero value is no route.
type hop struct {
	next      *neighbor
	remaining int
}

type cachedHop struct {
	hop
	destination mesh.NodeID
	class       mesh.Class
	expiryTime  time.Duration
}

// isValidFor reports whether the choice suits q. Bulk data stays on its path while the link works, which
// keeps the chunks of a transfer in order. Other datagrams look for another path when a queue builds up.
func (c *cachedHop) isValidFor(q *query, now time.Duration) bool {
	return c.destination == q.destination && c.class == q.class && now < c.expiryTime && c.next.isUp && !c.next.link.IsStalled() &&
		c.remaining <= q.remaining && !slices.Contains(q.trace, c.next.id) && (q.class == mesh.ClassBulk || c.next.getBacklog(q.class) == 0)
}

// selectNextHop returns the hop that a datagram takes next.
func (f *forwarder) selectNextHop(q *query, now time.Duration) hop {
	cached := &f.cache[(uint32(q.destination)*uint32(mesh.ClassCount+1)+uint32(q.class))%cacheSize]
	if cached.isValidFor(q, now) {
		return cached.hop
	}
	selected := f.computeNextHop(q, now)
	if selected.next != nil && q.detourCount == 0 && selected.remaining <= q.remaining {
		*cached = cachedHop{selected, q.destination, q.class, now + cacheLifetime}
	}
	return selected
}

func (f *forwarder) computeNextHop(q *query, now time.Duration) hop {
	direct, directCost := f.neighbors.getNeighbor(q.destination), math.Inf(1)
	if direct != nil {
		// Bulk data stays on a direct link until it breaks. A relay would split each chunk into two packets,
		// and a link that only seems stalled is usually saturated, like those around it.
		if q.class == mesh.ClassBulk {
			return hop{next: direct}
		}
		allowance := min(f.neighbors.getQuality(direct, now).getCost()-hopCost, relayCost)
		directCost = f.neighbors.getLinkCost(direct, q, now) - allowance
		if directCost <= maxDirectCost {
			return hop{next: direct}
		}
	}
	f.query = *q
	if relay := f.role.findRelay(&f.query, directCost, now); relay.next != nil {
		return relay
	}
	return hop{next: direct}
}
