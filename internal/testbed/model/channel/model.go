// Package channel is the radio model of docs/scenarios.md as a deterministic state machine. It
// performs no I/O and reads no clock of its own. The emulator and the simulator both run it.
//
// A Model says which links are up. A Shaper holds the budgets and queues of the nodes of one process.
// A Medium connects the nodes of one Shaper in memory.
package channel

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/noise"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

const (
	// stormMarginDB is the margin of a link that a storm brings up.
	stormMarginDB = 2
	// Loss rises linearly from the channel's loss at clearMarginDB to edgeLoss where the link goes down.
	clearMarginDB = 6
	edgeLoss      = 0.25

	// A blockage lasts a uniformly distributed time in this range.
	minBlockage, maxBlockage = 200 * time.Millisecond, 3 * time.Second

	never = time.Duration(math.MaxInt64)
)

// Fault is an event that affects links, with the start time and targets that the launcher chose.
type Fault struct {
	Event scenario.Event `json:"event"`
	Start time.Duration  `json:"start_ns"`
	Nodes []mesh.NodeID  `json:"nodes,omitempty"` // a link_change without nodes applies to all links of its band
}

// IsLinkFault reports whether events of kind belong to the Model.
func IsLinkFault(kind scenario.EventKind) bool {
	switch kind {
	case scenario.EventIsolate, scenario.EventLinkStorm, scenario.EventJam, scenario.EventPartition, scenario.EventHeal,
		scenario.EventHandheldsOffline, scenario.EventLinkChange, scenario.EventRadar:
		return true
	}
	return false
}

type injectedFault struct {
	Fault
	end time.Duration
}

// Model combines a trace with faults. Models with the same faults agree on every link at every time.
// It is not safe for concurrent use.
type Model struct {
	Scenario *scenario.Scenario
	Trace    *trace.Trace

	faults    []*injectedFault
	healTimes []time.Duration
	// activeFaults caches the faults that are in effect throughout [activeFrom, activeTo).
	activeFaults         []*injectedFault
	activeFrom, activeTo time.Duration
}

// NewModel returns a model without faults.
func NewModel(s *scenario.Scenario, t *trace.Trace) *Model { return &Model{Scenario: s, Trace: t} }

// Inject adds a fault, whose start may be in the past or the future. The order of calls does not
// matter. It ignores a fault for which IsLinkFault is false.
func (m *Model) Inject(fault Fault) {
	fault.Nodes = slices.Sorted(slices.Values(fault.Nodes))
	switch kind := fault.Event.Kind; {
	case kind == scenario.EventHeal:
		m.healTimes = append(m.healTimes, fault.Start)
	case kind == scenario.EventPartition:
		m.faults = append(m.faults, &injectedFault{fault, never})
	case IsLinkFault(kind):
		m.faults = append(m.faults, &injectedFault{fault, fault.Start + (fault.Event.WindowS + fault.Event.ForS).Duration()})
	}
	slices.SortStableFunc(m.faults, func(a, b *injectedFault) int { return cmp.Compare(a.Start, b.Start) })
	for _, injected := range m.faults {
		for i := 0; injected.Event.Kind == scenario.EventPartition && i < len(m.healTimes); i++ {
			if m.healTimes[i] > injected.Start {
				injected.end = min(injected.end, m.healTimes[i])
			}
		}
	}
	m.activeFrom, m.activeTo = 0, 0
}

func (m *Model) getActiveFaults(at time.Duration) []*injectedFault {
	if at >= m.activeFrom && at < m.activeTo {
		return m.activeFaults
	}
	m.activeFaults, m.activeFrom, m.activeTo = m.activeFaults[:0], -never, never
	for _, fault := range m.faults {
		switch {
		case at < fault.Start:
			m.activeTo = min(m.activeTo, fault.Start)
		case at >= fault.end:
			m.activeFrom = max(m.activeFrom, fault.end)
		default:
			m.activeFaults = append(m.activeFaults, fault)
			m.activeFrom, m.activeTo = max(m.activeFrom, fault.Start), min(m.activeTo, fault.end)
		}
	}
	return m.activeFaults
}

// linkCondition is the state of a link at one time.
type linkCondition struct {
	isUp            bool
	isRaisedByStorm bool
	jamLoss         float64
	// delayMS and rateMbit are the values of the latest link_change in effect, or nil.
	delayMS, rateMbit *float64
}

// IsLinkUp reports whether the link between a and b is up, including faults.
func (m *Model) IsLinkUp(a, b mesh.NodeID, at time.Duration) bool {
	link := m.Trace.FindLink(a, b)
	return link != nil && m.getCondition(a, link, at, m.Trace.GetStep(at)).isUp
}

// IsLinkUpThroughout reports whether the link between a and b is up, including faults, at from, at to
// and twice per step between them.
func (m *Model) IsLinkUpThroughout(a, b mesh.NodeID, from, to time.Duration) bool {
	for at := to; at > from; at -= trace.StepDuration / 2 {
		if !m.IsLinkUp(a, b, at) {
			return false
		}
	}
	return m.IsLinkUp(a, b, from)
}

// getCondition evaluates a link of id. step must be the trace step of at.
func (m *Model) getCondition(id mesh.NodeID, link *trace.Link, at time.Duration, step trace.Step) linkCondition {
	return m.applyFaults(linkCondition{isUp: link.IsUp(step)}, id, link.Peer, link, at)
}

// applyFaults adds the blockages and events to the condition of a pair. link may be nil in the Wi-Fi model.
func (m *Model) applyFaults(condition linkCondition, id, peer mesh.NodeID, link *trace.Link, at time.Duration) linkCondition {
	isMesh := id.IsDrone() && peer.IsDrone()
	if !condition.isUp && !isMesh {
		return condition
	}
	// The ends are ordered, so that both compute the same rounding errors.
	a, b := min(id, peer), max(id, peer)
	if m.isBlocked(a, b, at) {
		return linkCondition{}
	}
	for _, fault := range m.getActiveFaults(at) {
		isCut := false
		switch event := &fault.Event; event.Kind {
		case scenario.EventIsolate, scenario.EventHandheldsOffline:
			isCut = (isMesh || event.Links != scenario.LinksMesh) && (fault.hasNode(a) || fault.hasNode(b))
		case scenario.EventPartition:
			isCut = doSegmentsIntersect(m.Trace.GetPosition(a, at), m.Trace.GetPosition(b, at), event.Line[0].Point(), event.Line[1].Point())
		case scenario.EventJam:
			if center := event.Center.Point(); min(m.Trace.GetPosition(a, at).Distance(center), m.Trace.GetPosition(b, at).Distance(center)) <= event.RadiusM {
				condition.jamLoss = max(condition.jamLoss, event.Loss)
			}
		case scenario.EventLinkChange:
			if a.IsDrone() && isMesh == (event.Links == scenario.LinksMesh) && (len(fault.Nodes) == 0 || fault.hasNode(a) || fault.hasNode(b)) {
				condition.delayMS, condition.rateMbit = cmp.Or(event.DelayMS, condition.delayMS), cmp.Or(event.RateMbit, condition.rateMbit)
			}
		case scenario.EventLinkStorm:
			if isMesh {
				var isRaised bool
				isCut, isRaised = m.evaluateStorm(fault, a, b, link, at)
				condition.isUp, condition.isRaisedByStorm = condition.isUp || isRaised, condition.isRaisedByStorm || isRaised
			}
		}
		if isCut {
			return linkCondition{}
		}
	}
	return condition
}

// isBlocked reports whether a blockage covers time at. Each interval of maxBlockage draws its own Poisson
// arrivals, so only two intervals can reach a given time.
func (m *Model) isBlocked(a, b mesh.NodeID, at time.Duration) bool {
	perMinute := m.Trace.GetChannel(a, b).BlockagesPerMinute
	if perMinute == 0 {
		return false
	}
	linkKey := noise.DeriveKey(m.Trace.Seed, noise.StreamBlockage, trace.GetPairKey(a, b))
	for interval := at/maxBlockage - 1; interval <= at/maxBlockage; interval++ {
		start, key := interval*maxBlockage, noise.Hash(linkKey, uint64(interval))
		for ; ; key = noise.Hash(key, 0) {
			start += time.Duration(-math.Log1p(-noise.GetUniform(key)) / perMinute * float64(time.Minute))
			if start > at || start >= (interval+1)*maxBlockage {
				break
			}
			if at < start+minBlockage+time.Duration(noise.GetUniform(noise.Hash(key, 1))*float64(maxBlockage-minBlockage)) {
				return true
			}
		}
	}
	return false
}

func (f *injectedFault) hasNode(id mesh.NodeID) bool {
	_, exists := slices.BinarySearch(f.Nodes, id)
	return exists
}

// evaluateStorm flips a selected pair at a random time of the storm's window, from its state in the trace.
func (m *Model) evaluateStorm(storm *injectedFault, a, b mesh.NodeID, link *trace.Link, at time.Duration) (isCut, isRaised bool) {
	event := &storm.Event
	key := noise.Hash(noise.DeriveKey(m.Trace.Seed, noise.StreamStorm, trace.GetPairKey(a, b)), uint64(event.AtS.Duration()))
	flipTime := storm.Start + time.Duration(noise.GetUniform(noise.Hash(key, 0))*float64(event.WindowS.Duration()))
	if noise.GetUniform(key) >= event.Fraction || at < flipTime || at >= flipTime+event.ForS.Duration() {
		return false, false
	}
	distanceM := m.Trace.GetPosition(a, flipTime).Distance(m.Trace.GetPosition(b, flipTime))
	if m.Scenario.HasWiFi() { // every profile links a pair at that distance, so there is none to raise
		return distanceM <= wifiStormRangeM, false
	}
	if link.IsUp(m.Trace.GetStep(flipTime)) {
		return true, false
	}
	return false, distanceM <= trace.NearbyRangeFactor*m.Trace.Mesh.RangeM
}

// doSegmentsIntersect counts a touch as an intersection, unless the segments are collinear.
func doSegmentsIntersect(a, b, c, d geo.Point) bool {
	getSide := func(from, to, point geo.Point) float64 {
		direction, offset := to.Sub(from), point.Sub(from)
		return direction.X*offset.Y - direction.Y*offset.X
	}
	return (getSide(c, d, a) < 0) != (getSide(c, d, b) < 0) && getSide(a, b, c)*getSide(a, b, d) <= 0
}

// getLoss returns the packet loss of a link that is up.
func getLoss(clearLoss, marginDB float64) float64 {
	return clearLoss + getEdgeFraction(marginDB)*max(0, edgeLoss-clearLoss)
}

// getEdgeFraction rises linearly from 0 at clearMarginDB to 1 where a link goes down.
func getEdgeFraction(marginDB float64) float64 {
	return min(max((clearMarginDB-marginDB)/(clearMarginDB+trace.HysteresisDB), 0), 1)
}
