package wifi

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// Environment gives the propagation between the nodes of a scenario. It identifies a node by its index among
// the drones and then the handhelds. It is not safe for concurrent use.
type Environment struct {
	model *channel.Model
	ids   []mesh.NodeID
	// droneGains and handheldGains hold each node's factor in the gain of its links to drones and to handhelds.
	droneGains, handheldGains []float64
	groundGain                float64
	// positions holds those of the middle of the step that starts at stepStart.
	positions []geo.Point
	stepStart time.Duration
	step      trace.Step
}

// NewEnvironment returns the environment of model, whose trace must hold the movement of all nodes.
func NewEnvironment(model *channel.Model) *Environment {
	t := model.Trace
	e := &Environment{model: model, stepStart: math.MinInt64, groundGain: hardware.ToRatio(-model.Scenario.Radio.WiFi.GroundLossDB)}
	for index := range t.DroneCount + t.HandheldCount {
		id, droneLossDB := mesh.DroneID(index), 0.0
		if index >= t.DroneCount {
			id = mesh.HandheldID(index - t.DroneCount)
			droneLossDB = model.Scenario.GetHandheldGroup(id).DroneLossDB
		}
		gainDB := hardware.GetAntennaGainDB(id)
		e.ids, e.droneGains = append(e.ids, id), append(e.droneGains, hardware.ToRatio(gainDB-droneLossDB))
		e.handheldGains = append(e.handheldGains, hardware.ToRatio(gainDB))
	}
	e.positions = make([]geo.Point, len(e.ids))
	return e
}

// ListNodes returns the IDs of all nodes by index. The caller must not modify them.
func (e *Environment) ListNodes() []mesh.NodeID { return e.ids }

// GetIndex returns the index of the node id, or -1 if the scenario has no such node.
func (e *Environment) GetIndex(id mesh.NodeID) int {
	switch t := e.model.Trace; {
	case !t.HasNode(id):
		return -1
	case id.IsHandheld():
		return t.DroneCount + id.Index()
	}
	return id.Index()
}

// SetTime moves the nodes to their positions at a run time.
func (e *Environment) SetTime(at time.Duration) {
	if at < e.stepStart || at >= e.stepStart+trace.StepDuration {
		e.stepStart, e.step = at.Truncate(trace.StepDuration), e.model.Trace.GetStep(at)
		for index, id := range e.ids {
			e.positions[index] = e.model.Trace.GetPosition(id, e.stepStart+trace.StepDuration/2)
		}
	}
}

func (e *Environment) getSquaredDistance(a, b int) float64 {
	offset := e.positions[a].Sub(e.positions[b])
	return hardware.GetSquaredDistance(e.ids[a], e.ids[b], offset.X*offset.X+offset.Y*offset.Y)
}

// GetDistanceM returns the distance between two nodes.
func (e *Environment) GetDistanceM(a, b int) float64 { return math.Sqrt(e.getSquaredDistance(a, b)) }

// getMeanGain is GetGain without the shadowing.
func (e *Environment) getMeanGain(a, b int) float64 {
	first, second := e.ids[min(a, b)], e.ids[max(a, b)]
	gain := hardware.GetPathGain(first, second, e.getSquaredDistance(a, b))
	if first.IsDrone() {
		gain *= e.droneGains[a] * e.droneGains[b]
	} else {
		gain *= e.handheldGains[a] * e.handheldGains[b]
	}
	if second.IsHandheld() {
		gain *= e.groundGain
	}
	return gain
}

func (e *Environment) getShadowingGain(a, b int) float64 {
	return hardware.ToRatio(e.model.Trace.GetShadowing(e.ids[a], e.ids[b], e.step))
}

// GetGain returns the ratio of the received to the sent power with antennas and shadowing, but without the band's loss at 1 m.
func (e *Environment) GetGain(a, b int) float64 {
	return e.getMeanGain(a, b) * e.getShadowingGain(a, b)
}

// appendPaths appends the paths from sender to those of receivers whose mean gain is at least minGain.
func (e *Environment) appendPaths(paths []path, sender int, receivers []int32, minGain float64) []path {
	// Most pairs are two handhelds that are too far apart, which their distance alone shows.
	firstHandheld, maxSquaredDistance := len(e.ids), 0.0
	if e.ids[sender].IsHandheld() {
		firstHandheld = e.model.Trace.DroneCount
		maxSquaredDistance = hardware.GetSquaredGroundRange(minGain / (e.handheldGains[sender] * e.handheldGains[sender] * e.groundGain))
	}
	origin := e.positions[sender]
	for _, receiver := range receivers {
		index := int(receiver)
		if offset := e.positions[index].Sub(origin); index == sender || index >= firstHandheld && offset.X*offset.X+offset.Y*offset.Y > maxSquaredDistance {
			continue
		}
		if gain := e.getMeanGain(sender, index); gain >= minGain {
			paths = append(paths, path{receiver, float32(gain * e.getShadowingGain(sender, index))})
		}
	}
	return paths
}

// getLoss returns the share of the packets between two nodes that events and blockages destroy.
func (e *Environment) getLoss(a, b int, at time.Duration) float64 {
	return e.model.GetFaultLoss(e.ids[a], e.ids[b], at)
}
