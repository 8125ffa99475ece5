package route

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// On a shared channel the links are few and last long, and a round of updates takes hundreds of milliseconds, so a distance
// vector would need over ten seconds to give up a dead drone. Each drone therefore floods a list of its selected links, and
// computes the routes from all lists. A drone is reachable if a reachable drone lists it. See journal/mesh-link-state.md.

// maxListedLinks bounds a list, and maxListedDistance each of its links.
const maxListedLinks, maxListedDistance = 64, 100 * hopDistance

const listedPositionUnitM = 20

type listedLink struct{ id, distance uint16 }

// linkList is the latest known list of one drone. The zero value is unknown.
type linkList struct {
	sequence uint64
	links    []listedLink
	position geo.Point // zero without a fix
	// isUrgent marks a list that may change which drones are reachable.
	isUrgent    bool
	encoded     []byte
	receiveTime time.Duration
}

func (l *linkList) encode(origin mesh.NodeID) {
	buffer := wire.Buffer(nil).Node(origin).Uint(l.sequence).Bool(l.isUrgent).Point(l.position, listedPositionUnitM).Size(len(l.links))
	for _, listed := range l.links {
		buffer = buffer.Size(int(listed.id)).Size(int(listed.distance))
	}
	l.encoded = buffer
}

// readLinkList decodes a list into the storage of scratch, and fails reader at an impossible one.
func readLinkList(reader *wire.Reader, scratch []listedLink) (origin mesh.NodeID, l linkList) {
	origin, l.sequence, l.isUrgent, l.position, l.links = reader.Node(), reader.Uint(), reader.Bool(), reader.Point(listedPositionUnitM), scratch[:0]
	for range reader.Count(maxListedLinks) {
		listed := listedLink{uint16(reader.Count(int(mesh.MaxDroneID))), uint16(reader.Count(maxListedDistance))}
		if listed.id == 0 || listed.distance < hopDistance {
			reader.Fail()
		}
		l.links = append(l.links, listed)
	}
	if !origin.IsDrone() || l.sequence == 0 || l.sequence > math.MaxInt64 {
		reader.Fail()
	}
	return origin, l
}

// compare orders two lists of one drone. Only a restart gives two different lists one number, and then the content decides.
func (l *linkList) compare(other *linkList) int {
	switch {
	case l.sequence < other.sequence:
		return -1
	case l.sequence > other.sequence:
		return 1
	}
	return bytes.Compare(l.encoded, other.encoded)
}

// linkGraph holds the lists of all drones, and fills a routeTable from them.
type linkGraph struct {
	routes *routeTable
	lists  []linkList // by drone ID
	// computeTime is when the routes are computed next.
	computeTime, computedTime time.Duration
	heap                      distanceHeap
	// firstHops holds, by drone ID, the drone after the source on each path of the latest computeDistances.
	firstHops []uint16
	// detourTrees caches computeTree until the routes are computed next. treeMetrics is its scratch space.
	detourTrees map[blockedLinks][]treePath
	treeMetrics []metric
}

func (g *linkGraph) getList(id mesh.NodeID) *linkList {
	g.lists = growSlice(g.lists, int(id)+1)
	return &g.lists[id]
}

// setList stores a copy of l.
func (g *linkGraph) setList(origin mesh.NodeID, l linkList, now time.Duration) {
	l.links = slices.Clone(l.links)
	for _, listed := range l.links {
		g.getList(mesh.NodeID(listed.id))
	}
	l.receiveTime = now
	*g.getList(origin) = l
	g.invalidateRoutes(l.isUrgent || !g.routes.isReachable(origin))
}

// invalidateRoutes schedules a computation. The intervals bound its processor time.
func (g *linkGraph) invalidateRoutes(isUrgent bool) {
	const urgentInterval, ordinaryInterval = 100 * time.Millisecond, 400 * time.Millisecond
	interval := ordinaryInterval
	if isUrgent {
		interval = urgentInterval
	}
	g.computeTime = min(g.computeTime, g.computedTime+interval)
}

// computeRoutes sets each neighbor's metrics to its distances without this drone, so that none of them leads back, and
// selects the routes from those.
func (g *linkGraph) computeRoutes(now time.Duration) {
	t := g.routes
	g.computeTime, g.computedTime = now+refreshInterval, now // the mission's members may change too
	for n := range t.listAdvertisers {
		g.getList(n.id)
	}
	t.routes, t.reachableCount = growSlice(t.routes, len(g.lists)), 1
	clear(t.routes)
	clear(g.detourTrees)
	for n := range t.listAdvertisers {
		n.metrics = g.computeDistances(n.metrics, n.id, []mesh.NodeID{t.self}, nil)
		for id, m := range n.metrics {
			r, distance := &t.routes[id], uint16(min(int(m.distance)+n.linkDistance, maxDistance))
			switch {
			case !m.isValid:
			case r.via == nil && !t.isMember(mesh.NodeID(id)):
				n.metrics[id] = metric{}
			case r.via == nil:
				*r, t.reachableCount = route{via: n, distance: distance}, t.reachableCount+1
			case distance < r.distance:
				*r = route{via: n, distance: distance}
			}
		}
	}
}

// computeDistances returns the distances from source on the paths that avoid excluded and blocked, by Dijkstra's algorithm. It reuses
// the storage of metrics.
func (g *linkGraph) computeDistances(metrics []metric, source mesh.NodeID, excluded []mesh.NodeID, blocked []blockedLink) []metric {
	metrics, g.firstHops = growSlice(metrics, len(g.lists)), growSlice(g.firstHops, len(g.lists))
	clear(metrics)
	for _, id := range excluded {
		metrics[id].isValid = true // at the distance 0, which no path improves
	}
	metrics[source].isValid, g.firstHops[source] = true, 0
	for g.heap = append(g.heap[:0], listedLink{id: uint16(source)}); len(g.heap) > 0; {
		nearest := g.heap.popNearest()
		if nearest.distance > metrics[nearest.id].distance {
			continue
		}
		for _, listed := range g.lists[nearest.id].links {
			distance := uint16(min(int(nearest.distance)+int(listed.distance), maxDistance))
			if m := &metrics[listed.id]; (!m.isValid || distance < m.distance) && !slices.Contains(blocked, newBlockedLink(nearest.id, listed.id)) {
				*m, g.firstHops[listed.id] = metric{distance: distance, isValid: true}, cmp.Or(g.firstHops[nearest.id], listed.id)
				g.heap.pushEntry(listedLink{listed.id, distance})
			}
		}
	}
	for _, id := range excluded {
		metrics[id] = metric{}
	}
	return metrics
}

// findDistance returns the distance with which the drone from lists the drone to, or 0.
func (g *linkGraph) findDistance(from, to uint16) uint16 {
	links := g.getList(mesh.NodeID(from)).links
	if index := slices.IndexFunc(links, func(listed listedLink) bool { return listed.id == to }); index >= 0 {
		return links[index].distance
	}
	return 0
}

// getLinkRank orders the links alike at all drones that have the same lists. isListed is false unless both ends list the link.
func (g *linkGraph) getLinkRank(a, b uint16) (rank uint64, isListed bool) {
	forward, backward := g.findDistance(a, b), g.findDistance(b, a)
	return uint64(max(forward, backward))<<32 | uint64(min(a, b))<<16 | uint64(max(a, b)), forward != 0 && backward != 0
}

// isInSpanningTree reports whether no path of links with lower ranks replaces this drone's link to the drone id. Such a link never
// ends while it works, so drones that decide at the same time cannot each rely on a link that another one ends.
func (g *linkGraph) isInSpanningTree(id mesh.NodeID) bool {
	limit, isListed := g.getLinkRank(uint16(g.routes.self), uint16(id))
	if !isListed {
		return true
	}
	isVisited, queue := make([]bool, len(g.lists)), []uint16{uint16(g.routes.self)}
	for isVisited[g.routes.self] = true; len(queue) > 0 && !isVisited[id]; queue = queue[1:] {
		for _, listed := range g.lists[queue[0]].links {
			if rank, isListed := g.getLinkRank(queue[0], listed.id); isListed && rank < limit && !isVisited[listed.id] {
				isVisited[listed.id], queue = true, append(queue, listed.id)
			}
		}
	}
	return !isVisited[id]
}

// isFloodLink reports whether no two links with lower ranks bypass this drone's link to the drone id. Such links of all drones include
// the minimum spanning tree, and are about half of the selected ones. The answer depends only on the lists of the neighbors.
func (g *linkGraph) isFloodLink(id mesh.NodeID) bool {
	self := g.routes.self
	limit, isListed := g.getLinkRank(uint16(self), uint16(id))
	return !isListed || !slices.ContainsFunc(g.getList(self).links, func(relay listedLink) bool {
		first, isFirstListed := g.getLinkRank(uint16(self), relay.id)
		second, isSecondListed := g.getLinkRank(relay.id, uint16(id))
		return isFirstListed && isSecondListed && max(first, second) < limit
	})
}

// distanceHeap is a binary min-heap by distance. container/heap would allocate for each entry.
type distanceHeap []listedLink

func (h *distanceHeap) pushEntry(entry listedLink) {
	entries := append(*h, entry)
	index := len(entries) - 1
	for ; index > 0 && entries[(index-1)/2].distance > entry.distance; index = (index - 1) / 2 {
		entries[index] = entries[(index-1)/2]
	}
	entries[index], *h = entry, entries
}

func (h *distanceHeap) popNearest() listedLink {
	entries := *h
	nearest, last, index := entries[0], entries[len(entries)-1], 0
	for child := 1; child < len(entries)-1; child = 2*index + 1 {
		if entries[child+1].distance < entries[child].distance {
			child++
		}
		if entries[child].distance >= last.distance {
			break
		}
		entries[index], index = entries[child], child
	}
	entries[index], *h = last, entries[:len(entries)-1]
	return nearest
}
