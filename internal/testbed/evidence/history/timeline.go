package history

import (
	"slices"
	"sort"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// outage is an interval in which a handheld's process was down.
type outage struct {
	start, end Micros // end is Never if the handheld stayed down
	disk       string // at the restart
}

// Timeline answers questions about the faults of a run.
type Timeline struct {
	outages     map[mesh.NodeID][]outage
	droneFaults map[mesh.NodeID][]*Event // in time order
}

// NewTimeline indexes the faults that x holds now by node.
func (x *Index) NewTimeline() *Timeline {
	timeline := &Timeline{outages: map[mesh.NodeID][]outage{}, droneFaults: map[mesh.NodeID][]*Event{}}
	for faultIndex := range x.Faults {
		fault := &x.Faults[faultIndex]
		for _, drone := range fault.Drones {
			timeline.droneFaults[drone] = append(timeline.droneFaults[drone], fault)
		}
		for _, handheld := range fault.Handhelds {
			outages := timeline.outages[handheld]
			isDown := timeline.IsDownAtEnd(handheld)
			if fault.FaultKind == FaultKillHandhelds && !isDown {
				timeline.outages[handheld] = append(outages, outage{start: fault.Time, end: Never})
			} else if fault.FaultKind == FaultRestartHandhelds && isDown {
				last := &outages[len(outages)-1]
				last.end, last.disk = fault.Time, fault.Disk
			}
		}
	}
	return timeline
}

// IsDownAtEnd reports whether handheld was killed and not restarted.
func (t *Timeline) IsDownAtEnd(handheld mesh.NodeID) bool {
	outages := t.outages[handheld]
	return len(outages) > 0 && outages[len(outages)-1].end == Never
}

// WasDown reports whether handheld was down at any time from start to end.
func (t *Timeline) WasDown(handheld mesh.NodeID, start, end Micros) bool {
	return slices.ContainsFunc(t.outages[handheld], func(o outage) bool { return o.start <= end && o.end >= start })
}

// GetRestartTime returns the end of handheld's last outage that overlaps start to end, or -Never.
func (t *Timeline) GetRestartTime(handheld mesh.NodeID, start, end Micros) Micros {
	restartedAt := -Never
	for _, o := range t.outages[handheld] {
		if o.start <= end && o.end >= start {
			restartedAt = max(restartedAt, o.end)
		}
	}
	return restartedAt
}

// WasRolledBack reports whether handheld restarted with a stale disk after start and until end.
func (t *Timeline) WasRolledBack(handheld mesh.NodeID, start, end Micros) bool {
	return slices.ContainsFunc(t.outages[handheld], func(o outage) bool { return o.disk == DiskStale && start < o.end && o.end <= end })
}

// GetDiskGeneration returns how often handheld had restarted with an empty or stale disk by the time at.
func (t *Timeline) GetDiskGeneration(handheld mesh.NodeID, at Micros) int {
	generation := 0
	for _, outage := range t.outages[handheld] {
		if (outage.disk == DiskEmpty || outage.disk == DiskStale) && outage.end <= at {
			generation++
		}
	}
	return generation
}

// IsLedgerLost reports whether the requester's disk was wiped or rolled back after the job's submission.
func (t *Timeline) IsLedgerLost(job *Job) bool {
	return t.GetDiskGeneration(job.Submitted.Handheld, Never) > t.GetDiskGeneration(job.Submitted.Handheld, job.Submitted.Time)
}

// getDroneFaults returns the faults that hit drone from start to end.
func (t *Timeline) getDroneFaults(drone mesh.NodeID, start, end Micros) []*Event {
	faults := t.droneFaults[drone]
	faults = faults[sort.Search(len(faults), func(i int) bool { return faults[i].Time >= start }):]
	return faults[:sort.Search(len(faults), func(i int) bool { return faults[i].Time > end })]
}

// WasDroneRunning reports whether drone ran without a restart from start to end.
func (t *Timeline) WasDroneRunning(drone mesh.NodeID, start, end Micros) bool {
	for _, fault := range slices.Backward(t.getDroneFaults(drone, -Never, end)) {
		switch fault.FaultKind {
		case FaultKill, FaultDrain:
			return false
		case FaultRestart:
			return fault.Time <= start
		}
	}
	return true
}

// WasDroneRestarted reports whether drone began a new incarnation from start to end.
func (t *Timeline) WasDroneRestarted(drone mesh.NodeID, start, end Micros) bool {
	return slices.ContainsFunc(t.getDroneFaults(drone, start, end), func(fault *Event) bool { return fault.FaultKind == FaultRestart })
}

// WasDroneDiskLost reports whether drone restarted with an empty or stale disk from start to end.
func (t *Timeline) WasDroneDiskLost(drone mesh.NodeID, start, end Micros) bool {
	return slices.ContainsFunc(t.getDroneFaults(drone, start, end), func(fault *Event) bool { return fault.Disk == DiskEmpty || fault.Disk == DiskStale })
}

// IsAffected reports whether a fault hit a drone on which the job was accepted and unfinished. The
// job counts as accepted from the requester's job_accepted or from the holder's own record,
// whichever is earlier.
func (t *Timeline) IsAffected(job *Job) bool {
	if len(t.droneFaults) == 0 {
		return false
	}
	acceptedAt, finishedAt := Never, job.GetFinishTime()
	if job.Accepted != nil {
		acceptedAt = job.Accepted.Time
	}
	for _, record := range job.Audit {
		if record.Kind == audit.Holding {
			acceptedAt = min(acceptedAt, record.Time)
		}
	}
	for _, record := range job.Audit {
		if record.Kind != audit.Synced && record.Kind != audit.Holding {
			continue
		}
		faults := t.getDroneFaults(record.Drone, max(acceptedAt, record.Time), min(finishedAt, job.GetReleaseTime(record)))
		if slices.ContainsFunc(faults, func(fault *Event) bool { return fault.FaultKind != FaultRestart }) {
			return job.Accepted != nil
		}
	}
	return false
}

// GetReleaseTime returns when the drone of stored next deleted its copy, or Never.
func (j *Job) GetReleaseTime(stored AuditRecord) Micros {
	for _, record := range j.Audit {
		if record.Kind == audit.Released && record.Drone == stored.Drone && record.Time >= stored.Time {
			return record.Time
		}
	}
	return Never
}
