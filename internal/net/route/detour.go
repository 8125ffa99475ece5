package route

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A blockage changes no link list, so only the two ends of the link know of it, and the other drones would send a datagram
// back to them. A datagram on a detour therefore carries the blocked links that it has met, and each drone routes it by the
// lists without those. Its path thus has no loop while the lists agree. See journal/detours.md.

const (
	// maxBlockedCount bounds the links that a datagram carries. Beyond it, the datagram takes the best neighbor that works.
	maxBlockedCount = 4
	// maxDetourTreeCount bounds linkGraph.detourTrees.
	maxDetourTreeCount = 256
)

// blockedLink holds the IDs of its ends in ascending order.
type blockedLink [2]uint16

func newBlockedLink(a, b uint16) blockedLink { return blockedLink{min(a, b), max(a, b)} }

// blockedLinks is a list that ends with zero values.
type blockedLinks [maxBlockedCount]blockedLink

func (b *blockedLinks) getLinks() []blockedLink {
	if count := slices.Index(b[:], blockedLink{}); count >= 0 {
		return b[:count]
	}
	return b[:]
}

func (b *blockedLinks) appendTo(buffer wire.Buffer) wire.Buffer {
	for _, ends := range b.getLinks() {
		buffer = buffer.Size(int(ends[0])).Size(int(ends[1]))
	}
	return buffer
}

func readBlockedLinks(reader *wire.Reader, count int) (b blockedLinks) {
	for index := range count {
		b[index] = newBlockedLink(uint16(reader.Count(int(mesh.MaxDroneID))), uint16(reader.Count(int(mesh.MaxDroneID))))
	}
	return b
}

// treePath is the shortest path from this drone to another. The zero value is no path.
type treePath struct{ firstHop, distance uint16 }

// findPath returns the shortest path to target that avoids blocked.
func (g *linkGraph) findPath(target mesh.NodeID, blocked blockedLinks) treePath {
	tree, isCached := g.detourTrees[blocked]
	if !isCached {
		tree = g.computeTree(blocked)
		if g.detourTrees == nil || len(g.detourTrees) >= maxDetourTreeCount {
			g.detourTrees = map[blockedLinks][]treePath{}
		}
		g.detourTrees[blocked] = tree
	}
	if int(target) >= len(tree) {
		return treePath{}
	}
	return tree[target]
}

// computeTree returns the paths by drone ID.
func (g *linkGraph) computeTree(blocked blockedLinks) []treePath {
	self := g.routes.self
	g.getList(self)
	g.treeMetrics = g.computeDistances(g.treeMetrics, self, nil, blocked.getLinks())
	tree := make([]treePath, len(g.lists))
	for id := range tree {
		if g.treeMetrics[id].isValid && id != int(self) {
			tree[id] = treePath{g.firstHops[id], g.treeMetrics[id].distance}
		}
	}
	return tree
}

// findDetour returns the first hop toward target if a blocked link, of this drone or in blocked, is on the shortest path.
// The hop has the blocked links that the next drone must know. It is zero if there is no such link, or no path without it.
func (g *linkGraph) findDetour(target mesh.NodeID, blocked blockedLinks) hop {
	if via := g.routes.routes[target].via; blocked == (blockedLinks{}) && g.findUsable(via.id) != nil {
		return hop{}
	}
	for count := len(blocked.getLinks()); ; count++ {
		path := g.findPath(target, blocked)
		if path.firstHop == 0 {
			return hop{}
		}
		if next := g.findUsable(mesh.NodeID(path.firstHop)); next != nil {
			if path == g.findPath(target, blockedLinks{}) {
				blocked = blockedLinks{} // the datagram is past them
			}
			return hop{next, int(path.distance) - min(next.linkDistance, int(path.distance)), blocked}
		}
		if count == maxBlockedCount {
			return hop{}
		}
		blocked[count] = newBlockedLink(uint16(g.routes.self), path.firstHop)
	}
}

// avoidReturn returns detour, unless that leads to the neighbor that has just returned the datagram of trace. The two drones' lists
// then differ, which can last for seconds, so the link to that neighbor counts as blocked too.
func (g *linkGraph) avoidReturn(detour hop, target mesh.NodeID, trace []mesh.NodeID) hop {
	self, blocked := g.routes.self, detour.blocked
	count := len(blocked.getLinks())
	if detour.next == nil || count == maxBlockedCount || !slices.Equal(trace[max(0, len(trace)-3):], []mesh.NodeID{self, detour.next.id, self}) {
		return detour
	}
	blocked[count] = newBlockedLink(uint16(self), uint16(detour.next.id))
	return cmp.Or(g.findDetour(target, blocked), detour)
}

// findUsable returns the neighbor id if its link is up and answers, and otherwise nil.
func (g *linkGraph) findUsable(id mesh.NodeID) *neighbor {
	if n := g.routes.neighbors.getNeighbor(id); n != nil && !n.link.IsStalled() {
		return n
	}
	return nil
}
