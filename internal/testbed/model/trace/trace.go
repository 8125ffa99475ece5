// Package trace generates, stores and replays the movement of a scenario's nodes and the state of
// their links before events.
//
// Times are relative to the start of the run. A trace begins History earlier. Beyond its end it plays
// backwards and forwards alternately, so a run may last indefinitely without a discontinuity.
package trace

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	// StepDuration is the interval during which a link's margin and state are constant.
	StepDuration = 250 * time.Millisecond
	// History is the length of the trace before time 0.
	History = 10 * time.Second
	// NearbyRangeFactor is the multiple of the mesh range within which a link storm can raise a link.
	NearbyRangeFactor = 1.2
)

// Header describes a whole trace.
type Header struct {
	Version       int    `json:"version"`
	Seed          uint64 `json:"seed"`
	DroneCount    int    `json:"drone_count"`
	HandheldCount int    `json:"handheld_count"`
	StepCount     int    `json:"step_count"`
	// Mesh, Access and Direct have their correlation time resolved.
	Mesh        scenario.Channel  `json:"mesh"`
	Access      scenario.Channel  `json:"access"`
	Direct      *scenario.Channel `json:"direct,omitempty"` // nil if handhelds do not hear each other
	DroneLosses []DroneLoss       `json:"drone_losses,omitempty"`
	Statistics  Statistics        `json:"statistics"`
	// Warning is set if no correlation time gives the scenario's mean link lifetime.
	Warning string `json:"warning,omitempty"`
}

// DroneLoss is a further loss on the links between drones and the handhelds from First to Last.
type DroneLoss struct {
	First mesh.NodeID `json:"first"`
	Last  mesh.NodeID `json:"last"`
	DB    float64     `json:"db"`
}

// Trace is immutable and safe for concurrent use. Its methods panic for a node that was not loaded.
type Trace struct {
	Header
	nodes                                  []*node // drones, then handhelds; nil if not loaded
	meshFading, accessFading, directFading fading
	// lossyFadings is parallel to DroneLosses.
	lossyFadings []fading
}

// createFadings derives the laws of the links from the Header.
func (t *Trace) createFadings() {
	t.meshFading, t.accessFading = newFading(t.Mesh), newFading(t.Access)
	t.directFading = t.accessFading // for the shadowing and the blockages of the Wi-Fi model
	if t.Direct != nil {
		t.directFading = newFading(*t.Direct)
	}
	for _, loss := range t.DroneLosses {
		t.lossyFadings = append(t.lossyFadings, t.accessFading.withLoss(loss.DB))
	}
}

type node struct {
	track track
	plan  []keyframe
	links []Link // ascending by peer, so drones come first
}

// Link is the history of one pair of nodes.
type Link struct {
	Peer mesh.NodeID
	// transitions holds the ascending steps at which the state changes. The initial state is down.
	transitions []uint16
}

// Step is the index of an interval of StepDuration within the stored trace.
type Step int

// IsUp reports the state of l during step.
func (l *Link) IsUp(step Step) bool {
	count, _ := slices.BinarySearch(l.transitions, uint16(step)+1)
	return count%2 == 1
}

func (t *Trace) getNodeIndex(id mesh.NodeID) int {
	if id.IsHandheld() {
		return t.DroneCount + id.Index()
	}
	return id.Index()
}

func (t *Trace) getNodeID(index int) mesh.NodeID {
	if index >= t.DroneCount {
		return mesh.HandheldID(index - t.DroneCount)
	}
	return mesh.DroneID(index)
}

// HasNode reports whether id is a node of the scenario.
func (t *Trace) HasNode(id mesh.NodeID) bool {
	return id.IsDrone() && id.Index() < t.DroneCount || id.IsHandheld() && id.Index() < t.HandheldCount
}

func (t *Trace) getNode(id mesh.NodeID) *node {
	if !t.HasNode(id) || t.nodes[t.getNodeIndex(id)] == nil {
		panic(fmt.Sprintf("trace: node %q is not loaded", id))
	}
	return t.nodes[t.getNodeIndex(id)]
}

// GetLength returns the stored duration, including History.
func (t *Trace) GetLength() time.Duration { return time.Duration(t.StepCount) * StepDuration }

// foldTime converts a run time to an offset into the stored trace and the direction of playback.
func (t *Trace) foldTime(at time.Duration) (offset time.Duration, isReversed bool) {
	length := t.GetLength()
	offset = max(0, at+History) % (2 * length)
	if offset >= length {
		return 2*length - 1 - offset, true
	}
	return offset, false
}

// GetStep returns the step that applies at a run time.
func (t *Trace) GetStep(at time.Duration) Step {
	offset, _ := t.foldTime(at)
	return Step(offset / StepDuration)
}

// GetPosition returns the true position of a node.
func (t *Trace) GetPosition(id mesh.NodeID, at time.Duration) geo.Point {
	offset, _ := t.foldTime(at)
	return t.getNode(id).track.getPosition(offset.Seconds())
}

// GetLinks returns the links of id that are ever up, and the drone pairs that are ever within
// NearbyRangeFactor times the range, in ascending peer order. The caller must not modify them.
func (t *Trace) GetLinks(id mesh.NodeID) []Link { return t.getNode(id).links }

// FindLink returns the element of GetLinks(id) for peer, or nil.
func (t *Trace) FindLink(id, peer mesh.NodeID) *Link {
	links := t.GetLinks(id)
	if index, exists := slices.BinarySearchFunc(links, peer, func(l Link, peer mesh.NodeID) int { return cmp.Compare(l.Peer, peer) }); exists {
		return &links[index]
	}
	return nil
}

// GetMargin returns the margin in dB between a and b.
func (t *Trace) GetMargin(a, b mesh.NodeID, step Step) float64 {
	return t.getFading(a, b).getPathMargin(getStepDistance(&t.getNode(a).track, &t.getNode(b).track, int(step))) + t.GetShadowing(a, b, step)
}

// GetShadowing returns the part of GetMargin that does not depend on the distance.
func (t *Trace) GetShadowing(a, b mesh.NodeID, step Step) float64 {
	shadowing, _ := t.getFading(a, b).sampleInterval(getShadowingKey(t.Seed, a, b), int(step), 0)
	return shadowing
}

// GetChannel returns the parameters of the link between a and b. The caller must not modify them.
func (t *Trace) GetChannel(a, b mesh.NodeID) *scenario.Channel { return &t.getFading(a, b).Channel }

func (t *Trace) getFading(a, b mesh.NodeID) *fading {
	switch {
	case a.IsDrone() && b.IsDrone():
		return &t.meshFading
	case !a.IsDrone() && !b.IsDrone():
		return &t.directFading
	}
	for index, loss := range t.DroneLosses {
		if handheld := max(a, b); handheld >= loss.First && handheld <= loss.Last {
			return &t.lossyFadings[index]
		}
	}
	return &t.accessFading
}

// IsLinkUp reports whether the link between a and b is up.
func (t *Trace) IsLinkUp(a, b mesh.NodeID, at time.Duration) bool {
	return t.IsLinkUpThroughout(a, b, at, at)
}

// IsLinkUpThroughout reports whether the link between a and b is up during all of [from, to].
func (t *Trace) IsLinkUpThroughout(a, b mesh.NodeID, from, to time.Duration) bool {
	link := t.FindLink(a, b)
	if link == nil {
		return false
	}
	for at := from; at < to; at += StepDuration {
		if !link.IsUp(t.GetStep(at)) {
			return false
		}
	}
	return link.IsUp(t.GetStep(to))
}

// AppendNeighbors appends the nodes that have a mesh link or an access link to id, in ascending order.
func (t *Trace) AppendNeighbors(ids []mesh.NodeID, id mesh.NodeID, at time.Duration) []mesh.NodeID {
	step := t.GetStep(at)
	for _, link := range t.GetLinks(id) {
		if (id.IsDrone() || link.Peer.IsDrone()) && link.IsUp(step) {
			ids = append(ids, link.Peer)
		}
	}
	return ids
}
