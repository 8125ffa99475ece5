package route

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// Each drone advertises its distance to every drone that it knows. Significant changes go into the
// next beacon, and all distances are repeated in rotation.
//
// A distance to a drone that is dead or cut off would count to infinity. So each drone has a sequence
// number, which advances in each of its rotations and travels with the distances to it. A neighbor's route
// is feasible if its number is newer than that of this drone's route, or is the same and its distance is
// within a slack of the lowest that this drone has had with that number. A drone without a feasible route
// retracts its own. No timer is involved, so the rule holds at any diameter, link rate and processor load.
// Without the slack it is Babel's feasibility condition; see journal/distance-vector.md.
const (
	// hopDistance is the distance of a link whose cost is 1.
	hopDistance = 4
	// maxLinkDistance limits how far one bad link moves all the distances behind it.
	maxLinkDistance = 5 * hopDistance
	maxDistance     = math.MaxUint16
	// maxSequenceLag is how far a number may be behind and still count as outdated. For a retracted route,
	// one that is further behind is new: the drone has restarted, or the number has wrapped.
	maxSequenceLag = 8
	// A rotation takes rotationBeaconCount beacons if they have room, each with at least minRotationRoutes.
	rotationBeaconCount, minRotationRoutes = 4, 40
)

// getTolerance returns the difference from distance that is insignificant: a hop, and more far from the
// destination, so that small changes stay local. The slack is one hop more.
func getTolerance(distance uint16) int {
	const divisor = 16
	return hopDistance + int(distance)/divisor
}

func toDistance(cost float64) int { return int(math.Round(cost * hopDistance)) }

// metric is the length of a neighbor's route, with the destination's sequence number.
type metric struct {
	distance uint16
	sequence uint8
	isValid  bool
}

// getMetric returns the route to the drone id that the drone n advertises.
func (n *neighbor) getMetric(id mesh.NodeID) metric {
	if int(id) < len(n.metrics) {
		return n.metrics[id]
	}
	return metric{}
}

// route is the best path to one drone.
type route struct {
	via            *neighbor // nil if the drone is unreachable
	distance       uint16    // zero if the drone is unreachable
	advertised     uint16    // in the latest beacon that had this route
	lowest         uint16    // distance since sequence advanced
	previousLowest uint16    // the same for the previous number
	sequence       uint8
	isKnown        bool
	isQueued       bool
}

// routeTable is a drone's distance vector.
type routeTable struct {
	self      mesh.NodeID
	neighbors *neighborTable
	isMember  func(mesh.NodeID) bool

	held []*neighbor // see hold.go

	routes         []route // by drone ID
	reachableCount int     // this drone included
	sequence       uint8
	changes        []mesh.NodeID // routes to announce, each at most once
	cursor         mesh.NodeID   // the next route of the rotation
}

func (t *routeTable) isReachable(id mesh.NodeID) bool {
	return id == t.self || int(id) < len(t.routes) && t.routes[id].via != nil
}

// isFeasible reports whether a neighbor's metric may become the route.
func (r *route) isFeasible(m metric) bool {
	lead := int8(m.sequence - r.sequence)
	return m.isValid && (lead > 0 || lead == 0 && int(m.distance) < int(r.lowest)+hopDistance+getTolerance(r.lowest) || r.via == nil && lead < -maxSequenceLag)
}

// mayLeadBack reports whether the metric m of the neighbor n could have been derived from this route.
func (r *route) mayLeadBack(n *neighbor, m metric) bool {
	lead, lowest := int8(m.sequence-r.sequence), r.lowest
	if lead < 0 {
		lowest = min(lowest, r.previousLowest)
	}
	return r.via != nil && n != r.via && lead <= 0 && int(m.distance) >= int(lowest)+hopDistance
}

// recomputeRoute selects the best neighbor for the drone id, and queues a significant change.
func (t *routeTable) recomputeRoute(id mesh.NodeID) {
	r, best, bestRank := &t.routes[id], 0, maxDistance
	var via *neighbor
	for _, n := range t.neighbors.drones {
		m := n.getMetric(id)
		distance := int(m.distance) + n.linkDistance
		if distance >= bestRank || !r.isFeasible(m) {
			continue
		}
		rank := distance
		if r.mayLeadBack(n, m) {
			rank += maxLinkDistance // so that it never beats a link that has only become worse
		}
		if rank < bestRank {
			via, best, bestRank = n, distance, rank
		}
	}
	if r.via != nil {
		t.reachableCount--
	}
	r.via, r.distance = via, uint16(best)
	if via != nil {
		t.reachableCount++
		if sequence := via.metrics[id].sequence; sequence != r.sequence {
			r.sequence, r.previousLowest, r.lowest = sequence, r.lowest, maxDistance
		}
		r.lowest = min(r.lowest, r.distance)
	}
	if !r.isQueued && r.hasChanged() {
		t.changes, r.isQueued = append(t.changes, id), true
	}
}

func (t *routeTable) recomputeRoutesVia(n *neighbor) {
	for id := range t.routes {
		if t.routes[id].via == n {
			t.recomputeRoute(mesh.NodeID(id))
		}
	}
}

func (r *route) hasChanged() bool {
	change := int(max(r.distance, r.advertised) - min(r.distance, r.advertised))
	// Growth may be a loop, which ends sooner if it counts at the full beacon rate.
	mayBeLoop := r.distance >= r.advertised+hopDistance-1
	return (r.distance == 0) != (r.advertised == 0) || mayBeLoop || change > getTolerance(r.advertised)
}

// acceptMetric records the route of n to the drone id.
func (t *routeTable) acceptMetric(n *neighbor, id mesh.NodeID, m metric) {
	if id == t.self {
		if int8(m.sequence-t.sequence) > 0 && m.isValid { // the number of an earlier incarnation
			t.sequence = m.sequence + 1
		}
		return
	}
	if int(id) >= len(t.routes) || !t.routes[id].isKnown {
		if !m.isValid || !t.isMember(id) {
			return
		}
		t.routes = growSlice(t.routes, int(id)+1)
		t.routes[id].isKnown, t.routes[id].sequence = true, m.sequence-1
	}
	n.metrics = growSlice(n.metrics, int(id)+1)
	r, isChanged := &t.routes[id], n.metrics[id] != m
	n.metrics[id] = m
	if r.via == n && isChanged || m.isValid && (r.via == nil || int(m.distance)+n.linkDistance < int(r.distance)) {
		t.recomputeRoute(id)
	}
}

// appendRoutes appends this drone's sequence number, the queued changes and the next routes of the rotation.
// The changes and the rotation may each take half of what is left until buffer has limit bytes.
//
// A route is a field, its ID unless that follows the previous one, and its sequence number. The field is
// twice the distance plus 2, plus 1 if the ID is present. A zero field ends the list.
func (t *routeTable) appendRoutes(buffer wire.Buffer, limit int, now time.Duration) wire.Buffer {
	for _, n := range t.neighbors.drones {
		n.linkDistance = min(toDistance(t.neighbors.getLinkCost(n, now)), maxLinkDistance)
	}
	if t.cursor == 0 {
		t.sequence++
	}
	buffer = buffer.Byte(t.sequence)
	var previous mesh.NodeID
	appendRoute := func(id mesh.NodeID, r *route) {
		if field := 2*int(r.distance) + 2; id == previous+1 {
			buffer = buffer.Size(field)
		} else {
			buffer = buffer.Size(field + 1).Node(id)
		}
		buffer, previous, r.advertised = buffer.Byte(r.sequence), id, r.distance
	}
	for end := (len(buffer) + limit) / 2; len(t.changes) > 0 && len(buffer) < end; t.changes = t.changes[1:] {
		r := &t.routes[t.changes[0]]
		r.isQueued = false
		if r.hasChanged() {
			appendRoute(t.changes[0], r)
		}
	}
	end := (len(buffer) + limit) / 2
	for count := max(minRotationRoutes, len(t.routes)/rotationBeaconCount+1); int(t.cursor) < len(t.routes); t.cursor++ {
		if count == 0 || len(buffer) >= end {
			return buffer.Size(0)
		}
		if r := &t.routes[t.cursor]; r.isKnown {
			t.recomputeRoute(t.cursor)
			appendRoute(t.cursor, r)
			count--
		}
	}
	t.cursor = 0
	return buffer.Size(0)
}

// readRoutes accepts the routes of n, and fails reader at an impossible one.
func (t *routeTable) readRoutes(reader *wire.Reader, n *neighbor) {
	const maxField = 2*maxDistance + 3
	sequence := reader.Byte()
	if reader.Err() == nil {
		t.acceptMetric(n, n.id, metric{0, sequence, true})
	}
	var id mesh.NodeID
	for field := reader.Count(maxField); field != 0; field = reader.Count(maxField) {
		id++
		if field%2 == 1 {
			id = reader.Node()
		}
		m := metric{uint16(field/2 - 1), reader.Byte(), field/2 > 1}
		if !id.IsDrone() || id == n.id || field == 1 || m.isValid && m.distance < hopDistance {
			reader.Fail()
		} else if reader.Err() == nil {
			t.acceptMetric(n, id, m)
		}
	}
}

// growSlice extends values with zero values to at least length.
func growSlice[T any](values []T, length int) []T {
	if length <= len(values) {
		return values
	}
	return append(values, make([]T, length-len(values))...)
}
