package history

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Interval is a span of time.
type Interval struct{ Start, End Micros }

// Execution is one run of a job on a drone.
type Execution struct {
	Drone mesh.NodeID
	// Running lists the intervals in which the execution ran, which exclude the pauses of its process.
	Running   []Interval
	Completed bool
	Part      string // empty unless it ended as one part of a split job
}

// Repeats reports whether the executions have work in common, which different parts of a job do not.
func (e Execution) Repeats(other Execution) bool {
	return e.Part == "" || other.Part == "" || e.Part == other.Part
}

// Overlaps reports whether both executions were running at some moment.
func (e Execution) Overlaps(other Execution) bool {
	return slices.ContainsFunc(e.Running, func(a Interval) bool {
		return slices.ContainsFunc(other.Running, func(b Interval) bool { return max(a.Start, b.Start) < min(a.End, b.End) })
	})
}

// GetExecutions returns the job's executions.
func (t *Timeline) GetExecutions(job *Job) []Execution {
	var executions []Execution
	for index, started := range job.Audit {
		if started.Kind != audit.Started {
			continue
		}
		execution, end := Execution{Drone: started.Drone}, Never
		for _, next := range job.Audit[index+1:] {
			if next.Drone == started.Drone && next.Kind == audit.Started {
				break
			}
			if next.Drone == started.Drone && next.Kind == audit.Stopped {
				execution.Completed, execution.Part, end = next.Completed, next.Part, next.Time
				break
			}
		}
		execution.Running = t.getRunningIntervals(started.Drone, started.Time, end)
		executions = append(executions, execution)
	}
	return executions
}

// CountCrashedExecutions returns how often a drone was killed after it had begun to execute the job,
// and before end.
func (t *Timeline) CountCrashedExecutions(job *Job, end Micros) int {
	type crash struct {
		drone mesh.NodeID
		time  Micros
	}
	crashes := map[crash]bool{}
	for _, record := range job.Audit {
		if record.Kind != audit.Started && record.Kind != audit.Starting {
			continue
		}
		faults := t.getDroneFaults(record.Drone, record.Time, max(record.Time, end))
		if index := slices.IndexFunc(faults, func(fault *Event) bool { return fault.FaultKind == FaultKill || fault.FaultKind == FaultRestart }); index >= 0 {
			crashes[crash{record.Drone, faults[index].Time}] = true
		}
	}
	return len(crashes)
}

// getRunningIntervals cuts the span from start to end at the drone's next kill and removes its pauses.
func (t *Timeline) getRunningIntervals(drone mesh.NodeID, start, end Micros) (intervals []Interval) {
	for _, fault := range t.getDroneFaults(drone, start, end) {
		switch fault.FaultKind {
		case FaultKill, FaultRestart:
			return append(intervals, Interval{start, fault.Time})
		case FaultPause:
			intervals, start = append(intervals, Interval{start, fault.Time}), fault.Time+fault.For
		}
	}
	return append(intervals, Interval{start, end})
}
