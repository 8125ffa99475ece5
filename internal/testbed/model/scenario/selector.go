package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Selector chooses the drones of an event. It has exactly one of the forms Label, Random, NearestTo,
// HoldingJobs, Group with Index, and Group with Fraction.
type Selector struct {
	Label       string    `yaml:"-"`
	Random      int       `yaml:"random,omitempty"`
	NearestTo   *Position `yaml:"nearest_to,omitempty"`
	Count       *int      `yaml:"count,omitempty"` // of NearestTo; nil selects one drone
	HoldingJobs int       `yaml:"holding_jobs,omitempty"`
	Group       string    `yaml:"group,omitempty"`
	Index       *int      `yaml:"index,omitempty"`
	Fraction    *float64  `yaml:"fraction,omitempty"`
}

// UnmarshalYAML reads a string as a label, and a map as any other form.
func (s *Selector) UnmarshalYAML(decode func(any) error) error {
	if decode(&s.Label) == nil {
		return nil
	}
	type selectorFields Selector
	return decode((*selectorFields)(s))
}

// MarshalYAML writes a label as a string and any other form as a map.
func (s Selector) MarshalYAML() (any, error) {
	if s.Label != "" {
		return s.Label, nil
	}
	type selectorFields Selector
	return selectorFields(s), nil
}

// HolderTimeout is how long a holding_jobs selector waits for enough holders to exist.
const HolderTimeout = time.Second

// Fleet is the state of the drones at the time of an event.
type Fleet interface {
	IsRunning(id mesh.NodeID) bool
	// IsHoldingJobs reports whether the drone is the holder of an accepted, unfinished job.
	IsHoldingJobs(id mesh.NodeID) bool
	GetPosition(id mesh.NodeID) geo.Point
}

// TargetSelector resolves the targets of a scenario's events and remembers their labels.
type TargetSelector struct {
	scenario   *Scenario
	eventCount uint64
	labels     map[string][]mesh.NodeID
}

// NewTargetSelector returns a selector that is seeded by the scenario.
func NewTargetSelector(scenario *Scenario) *TargetSelector {
	return &TargetSelector{scenario: scenario, labels: map[string][]mesh.NodeID{}}
}

// Select returns the drones or handhelds of event in ascending order. It returns fewer drones than
// the selector asks for if fewer qualify. Each call has its own random stream, so two hosts that
// disagree about the fleet at one event still agree at the next.
func (t *TargetSelector) Select(event Event, fleet Fleet) []mesh.NodeID {
	t.eventCount++
	random := rand.New(rand.NewPCG(t.scenario.Seed, t.eventCount))
	sampleNodes := func(ids []mesh.NodeID, count int) []mesh.NodeID {
		random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		return ids[:min(count, len(ids))]
	}
	var targets []mesh.NodeID
	switch selector := event.Drone; {
	case event.Group != "":
		targets = t.scenario.GetHandheldMembers(event.Group)
	case selector.Label != "":
		targets = slices.Clone(t.labels[selector.Label])
	case selector.Random > 0:
		targets = sampleNodes(t.listRunningDrones(fleet), selector.Random)
	case selector.HoldingJobs > 0:
		holders := slices.DeleteFunc(t.listRunningDrones(fleet), func(id mesh.NodeID) bool { return !fleet.IsHoldingJobs(id) })
		targets = sampleNodes(holders, selector.HoldingJobs)
	case selector.NearestTo != nil:
		running, point := t.listRunningDrones(fleet), selector.NearestTo.Point()
		slices.SortStableFunc(running, func(a, b mesh.NodeID) int {
			return cmp.Compare(fleet.GetPosition(a).Distance(point), fleet.GetPosition(b).Distance(point))
		})
		targets = running[:min(*cmp.Or(selector.Count, new(1)), len(running))]
	case selector.Index != nil:
		targets = append(targets, t.scenario.GetDroneMembers(selector.Group)[*selector.Index])
	case selector.Fraction != nil && *selector.Fraction > 0:
		members := t.scenario.GetDroneMembers(selector.Group)
		targets = sampleNodes(members, max(1, int(math.Round(*selector.Fraction*float64(len(members))))))
	}
	slices.Sort(targets)
	if event.Label != "" {
		t.labels[event.Label] = slices.Clone(targets)
	}
	return targets
}

func (t *TargetSelector) listRunningDrones(fleet Fleet) (running []mesh.NodeID) {
	for index := range t.scenario.GetDroneCount() {
		if id := mesh.DroneID(index); fleet.IsRunning(id) {
			running = append(running, id)
		}
	}
	return running
}
