package simulator

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// diskSnapshots holds the copies of the disks for one event, by stale_by_s and machine.
type diskSnapshots map[scenario.Seconds]map[*machine]*virtual.Disk

// ScheduleEvents schedules the events of the scenario, with their times counted from now. An event
// that waits for holders delays the later ones, as in a live run.
func (s *Swarm) ScheduleEvents() {
	selector, events := scenario.NewTargetSelector(s.Scenario), s.Scenario.ExpandEvents()
	// staleDisks holds the copies from before the event that last stopped each machine, by stale_by_s.
	staleDisks := map[*machine]map[scenario.Seconds]*virtual.Disk{}
	queue := &eventQueue{Swarm: s}
	for index, event := range events {
		snapshots := diskSnapshots{}
		for _, age := range scenario.ListStaleAges(events, index) {
			// The targets are not known yet, so every candidate is copied.
			s.After((event.AtS - age).Duration(), func() { snapshots[age] = queue.cloneDisks(event.Kind == scenario.EventKillHandhelds) })
		}
		queue.scheduleEvent(event, func() {
			targets := selector.Select(event, s)
			for _, target := range s.getMachines(targets) {
				if len(snapshots) > 0 && !target.process.IsDead() {
					staleDisks[target] = snapshots.getDisks(target)
				}
				if event.Disk == scenario.DiskStale {
					target.staleDisk = staleDisks[target][event.StaleByS]
				}
			}
			clear(snapshots)
			s.Apply(event, targets...)
		})
	}
}

// eventQueue applies events in the order in which they fall due.
type eventQueue struct {
	*Swarm
	due []dueEvent
}

type dueEvent struct {
	holderCount int
	apply       func()
}

func (q *eventQueue) scheduleEvent(event scenario.Event, apply func()) {
	q.After(event.AtS.Duration(), func() {
		q.due = append(q.due, dueEvent{event.Drone.HoldingJobs, apply})
		if len(q.due) == 1 {
			q.applyDueEvents(0)
		}
	})
}

// applyDueEvents continues with the first event, which has waited for its holders for waitTime.
func (q *eventQueue) applyDueEvents(waitTime time.Duration) {
	for ; len(q.due) > 0; q.due, waitTime = q.due[1:], 0 {
		if waitTime < scenario.HolderTimeout && q.countHolders() < q.due[0].holderCount {
			q.After(mesh.TickInterval, func() { q.applyDueEvents(waitTime + mesh.TickInterval) })
			return
		}
		q.due[0].apply()
	}
}

func (q *eventQueue) countHolders() (count int) {
	for _, current := range q.drones {
		if q.IsRunning(current.id) && q.IsHoldingJobs(current.id) {
			count++
		}
	}
	return count
}

func (d diskSnapshots) getDisks(target *machine) map[scenario.Seconds]*virtual.Disk {
	disks := map[scenario.Seconds]*virtual.Disk{}
	for age, byMachine := range d {
		disks[age] = byMachine[target]
	}
	return disks
}

func (q *eventQueue) cloneDisks(ofHandhelds bool) map[*machine]*virtual.Disk {
	snapshots := map[*machine]*virtual.Disk{}
	for _, current := range q.machines {
		if current.nodes[0].id.IsHandheld() == ofHandhelds && !current.process.IsDead() {
			snapshots[current] = current.disk.Clone()
		}
	}
	return snapshots
}
