package launcher

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

// eventState is what the launcher remembers between events.
//
// Every host resolves a selector to the same drones, except holding_jobs, because only a drone's own
// host knows its jobs. Such a target, and a label that names it, is private to one host.
type eventState struct {
	events       []scenario.Event
	selector     *scenario.TargetSelector
	privateLabel map[string]bool
	// isDownForAll holds the drones that all hosts know to be stopped.
	isDownForAll map[mesh.NodeID]bool
	// candidates restricts the targets of an event, by index, to the drones whose disk was copied for it.
	candidates map[int][]mesh.NodeID
	// pendingRecoveryCount counts the scheduled ends of pauses and restarts of handhelds.
	pendingRecoveryCount int
	hasKilledHandhelds   bool
}

func newEventState(s *scenario.Scenario) eventState {
	return eventState{
		events: s.ExpandEvents(), selector: scenario.NewTargetSelector(s),
		privateLabel: map[string]bool{}, isDownForAll: map[mesh.NodeID]bool{}, candidates: map[int][]mesh.NodeID{},
	}
}

// fleet is the scenario.Fleet of one event.
type fleet struct {
	launcher   *launcher
	at         time.Duration // trace time
	candidates []mesh.NodeID // nil for all drones
	// hasOwnShare is unset on the hosts that a holding_jobs selector did not draw.
	hasOwnShare bool
}

func (f fleet) IsRunning(id mesh.NodeID) bool {
	if f.candidates != nil && !slices.Contains(f.candidates, id) {
		return false
	}
	if f.launcher.Cluster.isMultiHost() {
		return !f.launcher.isDownForAll[id]
	}
	return f.launcher.findChild(id).isRunning()
}

func (f fleet) IsHoldingJobs(id mesh.NodeID) bool {
	child := f.launcher.findChild(id)
	return f.hasOwnShare && child != nil && child.isRunning() && child.pauseCount == 0 && child.status.IsHoldingJobs
}

func (f fleet) GetPosition(id mesh.NodeID) geo.Point { return f.launcher.trace.GetPosition(id, f.at) }

func (f fleet) listDrones(matches func(mesh.NodeID) bool) (drones []mesh.NodeID) {
	for index := range f.launcher.droneHosts {
		if id := mesh.DroneID(index); f.IsRunning(id) && matches(id) {
			drones = append(drones, id)
		}
	}
	return drones
}

// drawDrones returns up to count random running drones, the same on every host.
func (l *launcher) drawDrones(eventIndex, count int) []mesh.NodeID {
	const stream = 0x686f7374 << 32
	drones := fleet{launcher: l}.listDrones(func(mesh.NodeID) bool { return true })
	rand.New(rand.NewPCG(l.Scenario.Seed, stream+uint64(eventIndex))).Shuffle(len(drones), func(i, j int) { drones[i], drones[j] = drones[j], drones[i] })
	return drones[:min(count, len(drones))]
}

// selectTargets resolves the selector of an event. isPrivate reports that other hosts do not know the targets.
func (l *launcher) selectTargets(eventIndex int, isPast bool) (targets []mesh.NodeID, isPrivate bool) {
	event := l.events[eventIndex]
	view := fleet{launcher: l, at: l.record.LoadStart + event.AtS.Duration(), candidates: l.candidates[eventIndex]}
	isPrivate = event.Drone.HoldingJobs > 0 || l.privateLabel[event.Drone.Label]
	if event.Label != "" {
		l.privateLabel[event.Label] = isPrivate
	}
	expectedCount := *cmp.Or(event.Drone.Count, &event.Drone.Random)
	if event.Drone.HoldingJobs > 0 && !isPast {
		// A host picks as many of its own holders as it has drones among a common random draw.
		expectedCount = len(slices.DeleteFunc(l.drawDrones(eventIndex, event.Drone.HoldingJobs), func(id mesh.NodeID) bool { return l.findChild(id) == nil }))
		event.Drone.HoldingJobs, view.hasOwnShare = max(1, expectedCount), expectedCount > 0
		l.handleNotificationsUntil(scenario.HolderTimeout, func() bool {
			return len(l.notifications) == 0 && len(view.listDrones(view.IsHoldingJobs)) >= expectedCount
		})
	}
	targets = l.selector.Select(event, view)
	if len(targets) < expectedCount {
		l.addWarning("the %s event at %v s found %d of its %d drones", event.Kind, event.AtS, len(targets), expectedCount)
	}
	return targets, isPrivate
}

// findNearestHandhelds returns all handhelds in ascending distance from point.
func findNearestHandhelds(s *scenario.Scenario, positions *trace.Trace, point scenario.Position, at time.Duration) []mesh.NodeID {
	handhelds := make([]mesh.NodeID, s.GetHandheldCount())
	for index := range handhelds {
		handhelds[index] = mesh.HandheldID(index)
	}
	return sortByDistance(handhelds, positions, point, at)
}

func sortByDistance(nodes []mesh.NodeID, positions *trace.Trace, point scenario.Position, at time.Duration) []mesh.NodeID {
	getDistance := func(id mesh.NodeID) float64 { return positions.GetPosition(id, at).Distance(point.Point()) }
	slices.SortStableFunc(nodes, func(a, b mesh.NodeID) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	return nodes
}
