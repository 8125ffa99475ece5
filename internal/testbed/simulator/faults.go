package simulator

import (
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// IsRunning implements scenario.Fleet.
func (s *Swarm) IsRunning(id mesh.NodeID) bool { return s.getNode(id).machine.process.IsRunning() }

// IsHoldingJobs implements scenario.Fleet.
func (s *Swarm) IsHoldingJobs(id mesh.NodeID) bool { return s.GetDrone(id).IsHoldingJobs() }

// GetPosition implements scenario.Fleet.
func (s *Swarm) GetPosition(id mesh.NodeID) geo.Point {
	return s.Model.Trace.GetPosition(id, s.getTraceTime())
}

// Apply injects event now, whatever its AtS. A kill is a power loss, which is harsher than the
// benchmark's SIGKILL. A handheld in targets stands for all the handhelds of its machine, which must be
// listed too. A stale disk is the one of the latest SnapshotDisk.
func (s *Swarm) Apply(event scenario.Event, targets ...mesh.NodeID) {
	if event.Kind == scenario.EventRestart {
		s.killIfAlive(targets)
	}
	s.recordFault(event, targets)
	if channel.IsLinkFault(event.Kind) {
		fault := channel.Fault{Event: event, Start: s.getTraceTime(), Nodes: targets}
		s.Model.Inject(fault)
		for _, current := range s.shards {
			current.model.Inject(fault)
		}
		for _, current := range s.air {
			current.model.Inject(fault)
		}
		return
	}
	for _, target := range s.getMachines(targets) {
		s.applyToMachine(event, target)
	}
	if event.Kind == scenario.EventKillHandhelds && event.ForS > 0 {
		s.After(event.ForS.Duration(), func() { s.Restart(event.Disk, targets...) })
	}
}

// recordFault first lets a microsecond pass, so that times alone tell what preceded the fault.
func (s *Swarm) recordFault(event scenario.Event, targets []mesh.NodeID) {
	for _, current := range s.shards {
		current.Advance(time.Microsecond)
	}
	s.collectEvidence()
	s.recordEvent(workload.NewFaultEvent(event, targets, s.Now()))
}

func (s *Swarm) getMachines(ids []mesh.NodeID) (machines []*machine) {
	for _, id := range ids {
		machines = append(machines, s.getNode(id).machine)
	}
	return slices.Compact(machines)
}

func (s *Swarm) killIfAlive(ids []mesh.NodeID) {
	alive := slices.DeleteFunc(slices.Clone(ids), func(id mesh.NodeID) bool { return s.getNode(id).machine.process.IsDead() })
	if len(alive) > 0 {
		s.Kill(alive...)
	}
}

func (s *Swarm) applyToMachine(event scenario.Event, target *machine) {
	process := target.process
	switch event.Kind {
	case scenario.EventKill, scenario.EventKillHandhelds:
		target.stopProcess()
		process.CutPower()
	case scenario.EventRestart:
		s.restartMachine(target, event.Disk)
	case scenario.EventPause:
		process.SetPaused(true)
		s.After(event.ForS.Duration(), func() { process.SetPaused(false) })
	case scenario.EventDrain:
		process.After(0, target.startDeparture)
	case scenario.EventGray:
		target.grayFaults.Inject(event, s.getTraceTime())
	case scenario.EventClockSkew:
		target.wallOffset, target.driftPPM = target.wallOffset+event.OffsetS.Duration(), event.DriftPPM
		process.SetSkew(target.wallOffset, target.driftPPM)
	}
}

// Kill cuts the power of drones, or of handhelds.
func (s *Swarm) Kill(ids ...mesh.NodeID) {
	s.Apply(scenario.Event{Kind: scenario.GetKillKind(ids[0])}, ids...)
}

// KillProcess ends the process of a node that has a machine of its own, but keeps its unsynced writes.
func (s *Swarm) KillProcess(id mesh.NodeID) {
	s.recordFault(scenario.Event{Kind: scenario.GetKillKind(id)}, []mesh.NodeID{id})
	s.getNode(id).machine.stopProcess()
}

// Restart starts new incarnations of drones, or of handhelds. It first kills those that are alive.
func (s *Swarm) Restart(disk scenario.Disk, ids ...mesh.NodeID) {
	s.Apply(scenario.Event{Kind: scenario.EventRestart, Disk: disk}, ids...)
}

// SnapshotDisk saves the disk of a node for a later restart with scenario.DiskStale.
func (s *Swarm) SnapshotDisk(id mesh.NodeID) {
	target := s.getNode(id).machine
	target.staleDisk = target.disk.Clone()
	for _, current := range target.nodes {
		current.staleJobs = maps.Collect(current.durableJobs.All())
	}
}

func (s *Swarm) restartMachine(target *machine, disk scenario.Disk) {
	if disk == scenario.DiskEmpty || disk == scenario.DiskStale {
		target.disk = virtual.NewDisk()
		if disk == scenario.DiskStale && target.staleDisk != nil {
			target.disk = target.staleDisk.Clone()
		}
		for _, current := range target.nodes {
			current.durableJobs.Trim(0, nil)
			if disk == scenario.DiskStale { // A rollback excuses only what came after the snapshot.
				for _, id := range slices.Sorted(maps.Keys(current.staleJobs)) {
					current.durableJobs.Set(id, current.staleJobs[id])
				}
			}
		}
	}
	if err := target.startProcess(); err != nil {
		s.addError("%s did not restart: %v", target.nodes[0].id, err)
		target.stopProcess()
	}
}

// startDeparture hands the drone's copies over and then ends its process in an orderly way.
func (m *machine) startDeparture() {
	m.nodes[0].drone.StartDeparture(m.process.After, func() {
		_ = m.log.Close() // It fails only on an injected disk fault, which makes this exit a crash.
		m.stopProcess()
	})
}
