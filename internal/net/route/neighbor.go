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

// filterInterval is the least time between two updates of a link's filter.
const filterInterval = 90 * time.Millisecond

// neighbor is the routing state of one link, from link-up to link-down.
type neighbor struct {
	link *link.Neighbor
	id   mesh.NodeID

	cost          float64
	costTime      time.Duration
	idleRoundTrip time.Duration // when the link was last not busy

	linkSelection
	holdEndTime time.Duration

	// What a neighboring drone advertises.
	metrics        []metric // to drones: its routes, by drone ID
	linkDistance   int      // to add to them
	meshLinks      []byte   // to handhelds: its best mesh links, decoded only on demand
	status         []byte
	reachableCount int         // of drones
	partition      mesh.NodeID // to handhelds: the lowest of those drones; 0 before its first beacon

	// A neighboring handheld names this drone in its beacons, and has it as its anchor.
	isPreferred, isAnchor bool
	epoch                 uint16 // of its latest beacon
	powerDBm              uint8  // of its access radio; 0 if unknown
	// isOneWay reports that the beacon of a neighboring handheld names all drones that it hears, and not this one.
	isOneWay bool

	motion       predict.Motion
	predictor    *predict.Predictor
	filter       predict.Link
	filteredTime time.Duration // the link's heard time at the last filter update

	beaconTime     time.Duration
	beaconInterval time.Duration // that the latest beacon announced
	hasBeacon      bool
}

// neighborTable holds a node's working links and predicts their quality.
type neighborTable struct {
	environment *mesh.Environment
	layer       *link.Layer
	locator     locator

	meshPredictor, accessPredictor *predict.Predictor // a handheld has no meshPredictor
	// linkedDrones holds all links to drones, and drones the selected ones, in ascending ID order. They differ only if isShared.
	linkedDrones, drones []*neighbor
	isShared             bool          // this is a drone, and its mesh channel is shared
	droneIDs             []mesh.NodeID // of drones

	// droneLinks describes drones as of droneLinksTime. It is empty after a change.
	droneLinks     []mesh.Link
	droneLinksTime time.Duration
}

func newNeighborTable(config Config) (t *neighborTable, err error) {
	t = &neighborTable{environment: config.Environment, layer: config.Link, locator: newLocator(config.Environment, config.Navigator)}
	t.accessPredictor, err = predict.New(config.Tuning.Predict)
	if err == nil && config.Environment.Self.ID.IsDrone() {
		t.meshPredictor, err = predict.New(config.Tuning.Predict)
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

// getHandhelds returns the links to handhelds, which follow those to drones in the order of IDs.
func (t *neighborTable) getHandhelds() []*link.Neighbor {
	return t.layer.GetNeighbors()[len(t.linkedDrones):]
}

func (t *neighborTable) addNeighbor(up *link.Neighbor) *neighbor {
	outdatedTime := t.environment.Clock.Now() - time.Second
	// The link has no measurements until its first beacon.
	n := &neighbor{link: up, id: up.Peer.ID, costTime: outdatedTime, filteredTime: outdatedTime, linkDistance: maxLinkDistance / 2, predictor: t.accessPredictor}
	up.Context = n
	if n.id.IsDrone() {
		n.predictor = cmp.Or(t.meshPredictor, t.accessPredictor)
		t.linkedDrones = insertNeighbor(t.linkedDrones, n)
		t.setSelected(n, !t.isShared)
	}
	return n
}

func (t *neighborTable) removeNeighbor(n *neighbor) {
	n.predictor.RecordBreak(&n.filter)
	t.linkedDrones = deleteNeighbor(t.linkedDrones, n)
	t.setSelected(n, false)
}

func (t *neighborTable) setSelected(n *neighbor, isSelected bool) {
	if isSelected {
		t.drones = insertNeighbor(t.drones, n)
	} else {
		t.drones = deleteNeighbor(t.drones, n)
	}
	n.isSelected, t.droneLinks, t.droneIDs = isSelected, t.droneLinks[:0], make([]mesh.NodeID, len(t.drones))
	for index, drone := range t.drones {
		t.droneIDs[index] = drone.id
	}
}

func insertNeighbor(sorted []*neighbor, n *neighbor) []*neighbor {
	index, _ := slices.BinarySearchFunc(sorted, n.id, func(n *neighbor, id mesh.NodeID) int { return cmp.Compare(n.id, id) })
	return slices.Insert(sorted, index, n)
}

func deleteNeighbor(neighbors []*neighbor, n *neighbor) []*neighbor {
	return slices.DeleteFunc(neighbors, func(other *neighbor) bool { return other == n })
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
		n.status, n.reachableCount = append(n.status[:0], status...), reachableCount
		t.droneLinks = t.droneLinks[:0] // a cached Status would show the new bytes with the old length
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

// getBeaconInterval returns the interval that the neighbor announces, and never zero.
func (n *neighbor) getBeaconInterval() time.Duration {
	return max(n.link.GetBeaconInterval(), mesh.TickInterval)
}
