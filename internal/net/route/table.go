package route

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// Each drone advertises its distance to every drone that it can reach. Significant changes go into the
// next beacon, and all distances are repeated in rotation.
//
// A distance to a drone that is dead or cut off would count to infinity. So each drone has a sequence
// number, which advances in each of its rotations and travels with the distances to it. A neighbor's route
// is feasible if its number is newer than that of this drone's route, or is the same and its distance is
// within a slack of the lowest that this drone has had with that number. A drone without a feasible route
// retracts its own. No timer is involved, so the rule holds at any diameter, link rate and processor load.
// Without the slack it is Babel's feasibility condition; see journal/distance-vector.md.
const (
	// distanceUnit is the cost of one unit of distance.
	distanceUnit = hopCost / hopDistance
	hopDistance  = 4
	// maxLinkDistance limits how far one bad link moves all the distances behind it.
	maxLinkDistance = 5 * hopDistance
	maxDistance     = math.MaxUint16
	// The slack is minSlack plus 1/slackDivisor of the lowest distance.
	minSlack, slackDivisor = 2 * hopDistance, 16
	// A change is significant from minChange and 1/changeDivisor of the distance, so small ones stay local.
	minChange, changeDivisor = 3 * hopDistance / 2, 8
	// maxSequenceLag is how far a number may be behind and still count as outdated. For a retracted route,
	// one that is further behind is new: the drone has restarted, or the number has wrapped.
	maxSequenceLag = 8

	// A rotation takes rotationBeaconCount beacons if they have room, each with at least minSegmentRoutes.
	rotationBeaconCount, minSegmentRoutes = 4, 40
	// maxRouteBytes is the longest encoding of one route, and maxTrailerBytes that of the end of a section.
	maxRouteBytes, maxTrailerBytes = 6, 3
)

// metric is the length of a route, with the destination's sequence number.
type metric struct {
	distance uint16
	sequence uint8
	isValid  bool
}

// vector is the routes that one neighbor advertises.
type vector struct {
	metrics      []metric // by drone ID
	linkDistance int      // of the link to the neighbor
}

func (v *vector) getMetric(id mesh.NodeID) metric {
	if int(id) < len(v.metrics) {
		return v.metrics[id]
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
	// wasLost is set when the route is retracted, until the owner of the table has reacted.
	wasLost bool
}

// routeTable is a drone's distance vector.
type routeTable struct {
	self      mesh.NodeID
	neighbors *neighborTable
	isMember  func(mesh.NodeID) bool

	routes         []route // by drone ID
	reachableCount int     // this drone included
	// flipCount counts the routes that have been gained or retracted.
	flipCount int

	sequence   uint8
	hasNewLink bool          // the next beacon advances sequence, which revives retracted routes to this drone
	changes    []mesh.NodeID // routes to announce, each at most once
	cursor     mesh.NodeID   // the last ID of the previous segment
}

// getDistance returns the distance to the drone id, and whether there is a route.
func (t *routeTable) getDistance(id mesh.NodeID) (int, bool) {
	if int(id) < len(t.routes) && t.routes[id].via != nil {
		return int(t.routes[id].distance), true
	}
	return 0, id == t.self
}

func (t *routeTable) isReachable(id mesh.NodeID) bool {
	_, isReachable := t.getDistance(id)
	return isReachable
}

// mayBeStaleOrLooping reports whether the metric m of the neighbor n may lead back here, or is so much older than this
// drone's route to id that it probably describes a path that no longer exists.
func (t *routeTable) mayBeStaleOrLooping(id mesh.NodeID, n *neighbor, m metric) bool {
	const maxForwardingLag = 2
	r := &t.routes[id]
	return r.mayLeadBack(n, m) || r.via != nil && int8(m.sequence-r.sequence) < -maxForwardingLag
}

// measureLink updates the distance of the link to n.
func (t *routeTable) measureLink(n *neighbor, now time.Duration) {
	previous := n.drone.linkDistance
	n.drone.linkDistance = min(int(t.neighbors.getQuality(n, now).getCost()/distanceUnit+0.5), maxLinkDistance)
	if previous != 0 && n.drone.linkDistance-previous >= minChange {
		t.recomputeRoutesVia(n)
	}
}

func (t *routeTable) recomputeRoutesVia(n *neighbor) {
	for id := range t.routes {
		if t.routes[id].via == n {
			t.recomputeRoute(mesh.NodeID(id))
		}
	}
}

// isFeasible reports whether a neighbor's metric may become the route.
func (r *route) isFeasible(m metric) bool {
	lead := int8(m.sequence - r.sequence)
	return m.isValid && (lead > 0 || lead == 0 && int(m.distance) < int(r.lowest)+minSlack+int(r.lowest)/slackDivisor || r.via == nil && lead < -maxSequenceLag)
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
		m := n.drone.getMetric(id)
		distance := int(m.distance) + n.drone.linkDistance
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
	switch {
	case via == nil && r.via != nil:
		t.reachableCount, t.flipCount, r.wasLost = t.reachableCount-1, t.flipCount+1, true
	case via != nil && r.via == nil:
		t.reachableCount, t.flipCount = t.reachableCount+1, t.flipCount+1
	}
	r.via, r.distance = via, 0
	if via != nil {
		if sequence := via.drone.metrics[id].sequence; sequence != r.sequence {
			r.sequence, r.previousLowest, r.lowest = sequence, r.lowest, maxDistance
		}
		r.distance, r.lowest = uint16(best), min(r.lowest, uint16(best))
	}
	if !r.isQueued && r.hasChanged() {
		t.changes, r.isQueued = append(t.changes, id), true
	}
}

func (r *route) hasChanged() bool {
	change := max(r.distance, r.advertised) - min(r.distance, r.advertised)
	// Growth may be a loop, which ends sooner if it counts at the full beacon rate.
	mayBeLoop := r.distance >= r.advertised+hopDistance-1
	return (r.distance == 0) != (r.advertised == 0) || mayBeLoop || change >= max(minChange, r.advertised/changeDivisor)
}

// acceptRoute records that n has a route of distance to the drone id, which is zero only for n itself.
func (t *routeTable) acceptRoute(n *neighbor, id mesh.NodeID, distance int, sequence uint8) {
	if id == t.self {
		if int8(sequence-t.sequence) > 0 { // the number of an earlier incarnation
			t.sequence = sequence + 1
		}
		return
	}
	if int(id) >= len(t.routes) || !t.routes[id].isKnown {
		if !t.isMember(id) {
			return
		}
		t.routes = growSlice(t.routes, int(id)+1)
		t.routes[id].isKnown, t.routes[id].sequence = true, sequence-1
	}
	n.drone.metrics = growSlice(n.drone.metrics, int(id)+1)
	r, advertised := &t.routes[id], metric{uint16(distance), sequence, true}
	isChanged := n.drone.metrics[id] != advertised
	n.drone.metrics[id] = advertised
	if r.via == nil || r.via == n && isChanged || distance+n.drone.linkDistance < int(r.distance) {
		t.recomputeRoute(id)
	}
}

// retractRoutes records that n has no route to the drones from first to last.
func (t *routeTable) retractRoutes(n *neighbor, first, last mesh.NodeID) {
	for id := first; id <= last && int(id) < len(n.drone.metrics); id++ {
		if n.drone.metrics[id].isValid && id != n.id {
			n.drone.metrics[id].isValid = false
			if t.routes[id].via == n {
				t.recomputeRoute(id)
			}
		}
	}
}

// appendChanges appends this drone's sequence number and the queued changes, keeping buffer within limit.
func (t *routeTable) appendChanges(buffer wire.Buffer, limit int) wire.Buffer {
	if t.hasNewLink || t.cursor == 0 {
		t.sequence, t.hasNewLink = t.sequence+1, false
	}
	buffer = buffer.Byte(t.sequence)
	for ; len(t.changes) > 0 && len(buffer)+maxRouteBytes+maxTrailerBytes <= limit; t.changes = t.changes[1:] {
		r := &t.routes[t.changes[0]]
		r.isQueued = false
		if r.hasChanged() {
			r.advertised = r.distance
			buffer = buffer.Node(t.changes[0]).Size(int(r.distance)).Byte(r.sequence)
		}
	}
	return buffer.Node(0)
}

func (t *routeTable) readChanges(reader *wire.Reader, n *neighbor) {
	sequence := reader.Byte()
	if reader.Err() == nil {
		t.acceptRoute(n, n.id, 0, sequence)
	}
	for id := reader.Node(); id != 0; id = reader.Node() {
		distance, sequence := reader.Count(maxDistance), reader.Byte()
		if distance == 0 && reader.Err() == nil {
			t.retractRoutes(n, id, id)
		} else {
			t.readRoute(reader, n, id, distance, sequence)
		}
	}
}

// readRoute accepts a decoded route, or fails reader if the route is impossible.
func (t *routeTable) readRoute(reader *wire.Reader, n *neighbor, id mesh.NodeID, distance int, sequence uint8) {
	if !id.IsDrone() || id == n.id || distance < hopDistance {
		reader.Fail()
	} else if reader.Err() == nil {
		t.acceptRoute(n, id, distance, sequence)
	}
}

// appendSegment appends all routes in the next range of IDs, keeping buffer within limit. A drone of the
// range that is omitted is unreachable. The low bit beside a distance says that a gap in the IDs follows.
func (t *routeTable) appendSegment(buffer wire.Buffer, limit int) wire.Buffer {
	buffer = buffer.Node(t.cursor)
	previous, remainingCount := t.cursor, max(minSegmentRoutes, t.reachableCount/rotationBeaconCount+1)
	for id := t.cursor + 1; int(id) < len(t.routes); id++ {
		r := &t.routes[id]
		if r.via != nil {
			// At least one route is written, so that the rotation always advances.
			if remainingCount == 0 || previous != t.cursor && len(buffer)+maxRouteBytes+maxTrailerBytes > limit {
				t.cursor = id - 1
				return buffer.Size(0).Node(t.cursor)
			}
			t.recomputeRoute(id)
		}
		r.advertised = r.distance
		if r.via == nil {
			continue
		}
		if id == previous+1 {
			buffer = buffer.Size(int(r.distance) << 1)
		} else {
			buffer = buffer.Size(int(r.distance)<<1 | 1).Node(id - previous - 1)
		}
		buffer, previous, remainingCount = buffer.Byte(r.sequence), id, remainingCount-1
	}
	t.cursor = 0
	return buffer.Size(0).Node(mesh.MaxDroneID)
}

func (t *routeTable) readSegment(reader *wire.Reader, n *neighbor) {
	const maxID = int(mesh.MaxDroneID)
	previous := mesh.NodeID(reader.Count(maxID))
	for field := reader.Count(maxDistance<<1 | 1); field != 0; field = reader.Count(maxDistance<<1 | 1) {
		id := previous + 1
		if field&1 != 0 {
			id += mesh.NodeID(reader.Count(maxID))
			t.retractRoutes(n, previous+1, id-1)
		}
		t.readRoute(reader, n, id, field>>1, reader.Byte())
		previous = id
	}
	t.retractRoutes(n, previous+1, mesh.NodeID(reader.Count(maxID)))
}

// growSlice extends values with zero values to at least length.
func growSlice[T any](values []T, length int) []T {
	if length <= len(values) {
		return values
	}
	return append(values, make([]T, length-len(values))...)
}
