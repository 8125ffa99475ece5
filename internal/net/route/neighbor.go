package route

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/predict"
)

const (
	// filterInterval is the least time between two updates of a link's filter.
	filterInterval = 90 * time.Millisecond
	// qualityInterval is the age at which a link's quality is computed again, if it is needed.
	qualityInterval = 190 * time.Millisecond
)

// neighbor is the routing state of one link, from link-up to link-down.
type neighbor struct {
	link *link.Neighbor
	id   mesh.NodeID
	isUp bool

	quality       quality
	qualityTime   time.Duration
	idleRoundTrip time.Duration // when the link was last not busy

	// isPreferred means that the handheld at one end names the drone at the other in its beacons.
	isPreferred bool
	// drone is nil if the neighbor is a handheld.
	drone *droneAdvert
	// home is the drone that a handheld names first, or zero.
	home mesh.NodeID
	// isAnchor means that this drone is the handheld's anchor, and isRegistered that it has told the rendezvous drone.
	isAnchor, isRegistered bool

	motion       predict.Motion
	predictor    *predict.Predictor
	filter       predict.Link
	filteredTime time.Duration // the link's heard time at the last filter update

	beaconTime     time.Duration
	beaconInterval time.Duration // that the latest beacon announced
	hasBeacon      bool
}

// droneAdvert is what the beacons of a neighboring drone have said.
type droneAdvert struct {
	status         []byte
	reachableCount int // of drones

	// At a handheld.
	meshQuality  quality // of the drone's best mesh link
	encodedEdges []byte  // its best mesh links, decoded only on demand

	// At a drone.
	vector
	handheldEdges []edge // the handhelds that it serves, in ascending ID order
	hasHandhelds  bool   // handheldEdges is complete
	recordCount   int    // of its directory
	bit           neighborSet
	coverage      neighborSet // the neighbors of this node that also receive its beacons
	coverageTime  time.Duration
}

// neighborTable holds a node's working links and predicts their quality.
type neighborTable struct {
	clock   mesh.Clock
	isDrone bool
	layer   *link.Layer
	locator locator

	meshPredictor, accessPredictor *predict.Predictor
	drones                         []*neighbor // in ascending ID order
	droneLinks, handheldLinks      linkCache
}

func newNeighborTable(config Config, tuning predict.Tuning) (*neighborTable, error) {
	t := &neighborTable{
		clock: config.Environment.Clock, isDrone: config.Environment.Self.ID.IsDrone(), layer: config.Link,
		locator: newLocator(config.Environment, config.Navigator),
	}
	var err error
	t.accessPredictor, err = predict.New(tuning)
	if err == nil && t.isDrone {
		t.meshPredictor, err = predict.New(tuning)
	}
	return t, err
}

func (t *neighborTable) getNeighbor(id mesh.NodeID) *neighbor {
	if up := t.layer.GetNeighbor(id); up != nil {
		n, _ := up.Context.(*neighbor)
		return n
	}
	return nil
}

// getHandhelds returns the links to the handhelds whose IDs exceed previous, in ascending order.
func (t *neighborTable) getHandhelds(previous mesh.NodeID) []*link.Neighbor {
	links := t.layer.GetNeighbors()
	index, _ := slices.BinarySearchFunc(links, max(previous, mesh.MaxDroneID)+1, func(n *link.Neighbor, id mesh.NodeID) int { return cmp.Compare(n.Peer.ID, id) })
	return links[index:]
}

func (t *neighborTable) addNeighbor(up *link.Neighbor) *neighbor {
	now := t.clock.Now()
	n := &neighbor{
		link: up, id: up.Peer.ID, isUp: true, qualityTime: now - qualityInterval, filteredTime: now - 2*filterInterval,
		predictor: t.accessPredictor,
	}
	if n.id.IsDrone() {
		n.drone = &droneAdvert{}
	}
	if previous, ok := up.Context.(*neighbor); ok {
		// A false break must be cheap, so the routes of a neighbor that returns at once are still valid.
		const maxVectorAge = time.Second
		n.motion = previous.motion
		if n.drone != nil && now-previous.beaconTime < maxVectorAge {
			n.drone.vector = previous.drone.vector
		}
	}
	up.Context = n
	t.droneLinks.isValid, t.handheldLinks.isValid = false, false
	if n.drone != nil {
		if t.isDrone {
			n.predictor = t.meshPredictor
		}
		index, _ := slices.BinarySearchFunc(t.drones, n.id, func(n *neighbor, id mesh.NodeID) int { return cmp.Compare(n.id, id) })
		t.drones = slices.Insert(t.drones, index, n)
	}
	return n
}

func (t *neighborTable) removeNeighbor(n *neighbor) {
	n.isUp = false
	n.predictor.RecordBreak(&n.filter)
	t.droneLinks.isValid, t.handheldLinks.isValid = false, false
	if n.drone != nil {
		t.drones = slices.DeleteFunc(t.drones, func(other *neighbor) bool { return other == n })
		n.drone.handheldEdges = nil
	}
}

// recordBeacon feeds a beacon, and the gap before it, to the link's filter.
func (t *neighborTable) recordBeacon(n *neighbor, motion predict.Motion, now time.Duration) {
	if interval := n.beaconInterval; n.hasBeacon {
		n.predictor.RecordBeacon(&n.filter, int(max(now-n.beaconTime-interval/2, 0)/interval), interval)
	}
	n.hasBeacon, n.beaconTime, n.beaconInterval, n.motion = true, now, n.getBeaconInterval(), motion
	t.updateFilter(n, now)
}

// readDroneHeader reads the fields that start every beacon of a drone.
func (t *neighborTable) readDroneHeader(reader *wire.Reader, n *neighbor) {
	estimate, status, reachableCount := readEstimate(reader), reader.Raw(reader.Count(mesh.MaxStatusBytes)), reader.Size()
	if reader.Err() == nil {
		t.accessPredictor.AddEstimate(estimate)
		n.drone.status, n.drone.reachableCount = append(n.drone.status[:0], status...), reachableCount
		t.droneLinks.isValid = false // a cached Status would show the new bytes with the old length
	}
}

func appendEstimate(buffer wire.Buffer, estimate predict.Estimate) wire.Buffer {
	return buffer.Byte(estimate.Index).Fixed64(uint64(math.Float32bits(estimate.Value))<<32 | uint64(math.Float32bits(estimate.Weight)))
}

func readEstimate(reader *wire.Reader) predict.Estimate {
	index, fields := reader.Byte(), reader.Fixed64()
	return predict.Estimate{Index: index, Value: math.Float32frombits(uint32(fields >> 32)), Weight: math.Float32frombits(uint32(fields))}
}

func (t *neighborTable) getObservation(n *neighbor, now time.Duration) predict.Observation {
	observation := predict.Observation{Loss: n.link.GetLoss(), Local: t.locator.getMotion(now), Remote: &n.motion}
	interval := n.getBeaconInterval()
	observation.MissedCount = int(max(now-n.link.GetHeardTime()-interval/10, 0) / interval)
	if n.link.IsStalled() {
		const stalledProbeCount = 3
		observation.MissedCount += stalledProbeCount
	}
	return observation
}

// updateFilter feeds the link's new signal samples to its filter, if that is due.
func (t *neighborTable) updateFilter(n *neighbor, now time.Duration) {
	if heardTime := n.link.GetHeardTime(); heardTime-n.filteredTime >= filterInterval {
		observation := t.getObservation(n, now)
		observation.SignalDBm, observation.SignalCount = n.link.TakeSignal()
		n.predictor.Update(&n.filter, heardTime, observation)
		n.filteredTime = heardTime
		capacity := n.link.TakeMeasuredCapacity()
		if capacity > 0 {
			n.predictor.RecordThroughput(&n.filter, capacity*8/1e6)
		}
		n.link.SetExpectedRateShare(n.predictor.PredictRateShare(&n.filter))
	}
}

func (t *neighborTable) predictSurvival(n *neighbor, horizon, now time.Duration) float64 {
	t.updateFilter(n, now)
	return n.predictor.PredictSurvival(&n.filter, now, horizon, t.getObservation(n, now))
}

func (t *neighborTable) getQuality(n *neighbor, now time.Duration) quality {
	if n.link.IsStalled() {
		return stalledQuality
	}
	if now-n.qualityTime >= qualityInterval {
		n.quality, n.qualityTime = newQuality(n.link.GetLoss(), t.predictSurvival(n, qualityHorizon, now)), now
		if description := n.link.Describe(now); !description.IsBusy {
			n.idleRoundTrip = description.RoundTrip
		}
	}
	return n.quality
}

// getLinkCost returns the cost of sending the datagram of q to n now, including its queueing delay.
func (t *neighborTable) getLinkCost(n *neighbor, q *query, now time.Duration) float64 {
	cost := t.getQuality(n, now).getCost()
	backlog := n.getBacklog(q.class)
	if backlog == 0 || q.detourCount > 0 {
		return cost
	}
	// A detour takes one more hop, so a wait is priced in hops of this link.
	const minBytesPerSecond = 10_000
	seconds := float64(backlog) / max(n.link.GetBytesPerSecond(), minBytesPerSecond)
	delayCost := hopCost * seconds / max(n.idleRoundTrip/2, minHopTime).Seconds()
	return cost + linearBacklogCost*math.Log1p(delayCost/linearBacklogCost)
}

// getBeaconInterval returns the interval that the neighbor announces, and never zero.
func (n *neighbor) getBeaconInterval() time.Duration {
	return max(n.link.GetBeaconInterval(), mesh.TickInterval)
}

// getBacklog returns the bytes that would precede a datagram of class.
func (n *neighbor) getBacklog(class mesh.Class) int {
	if class > mesh.ClassUrgent {
		return n.link.GetBacklog(class) + n.link.GetBacklog(mesh.ClassUrgent)
	}
	return n.link.GetBacklog(class)
}

// findHandheldEdge returns the quality that the drone n advertises to drones for its link to handheld.
func (n *neighbor) findHandheldEdge(handheld mesh.NodeID) (quality, bool) {
	if index, found := findEdgeIndex(n.drone.handheldEdges, handheld); found {
		return n.drone.handheldEdges[index].quality, true
	}
	return 0, false
}
