package checker

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// minRecoveryTime is how long a restarted handheld must ask for a tombstone before it ends a job without a result.
const minRecoveryTime = history.Second

// isTimeout reports whether outcome is one that the requester decides alone, for lack of time.
func isTimeout(outcome *history.Event) bool {
	return outcome.Status == job.Refused || outcome.Status == job.Failed && outcome.Reason != nil && *outcome.Reason == string(job.ReasonDeadline)
}

// isRollbackTakenForCrash reports whether later is what a crash requires of a handheld whose disk was rolled
// back to before the event earlier. It asked in vain and then timed the job out, or it found a result on
// drones that never learned of the earlier outcome. Only an accepted job has a result.
func (c *checker) isRollbackTakenForCrash(record *history.Job, earlier, later *history.Event) bool {
	requester := record.Submitted.Handheld
	switch {
	case later.Status == job.Unknown, !c.timeline.WasRolledBack(requester, earlier.Time, later.Time):
		return false
	case earlier.Status == job.Succeeded && later.Status == job.Succeeded:
		return c.HasRandomOutputs && c.isHeldWithoutTombstone(record, earlier.Time, later.Time)
	case record.Submitted.AllowLate:
		return false
	case isTimeout(later):
		return c.timeline.WasRolledBack(requester, earlier.Time, later.Time-minRecoveryTime)
	}
	return isTimeout(earlier) && record.Accepted != nil && record.Accepted.Time <= earlier.Time && c.isHeldWithoutTombstone(record, earlier.Time, later.Time)
}

// isHeldWithoutTombstone reports whether the audit log shows drones with a copy of the job at end, and none of them can be
// shown to have kept the receipt of the outcome at start. A restart may lose a tombstone that was not yet synced.
func (c *checker) isHeldWithoutTombstone(record *history.Job, start, end history.Micros) bool {
	hasCopy, hasTombstone := map[mesh.NodeID]bool{}, map[mesh.NodeID]bool{}
	for _, entry := range record.Audit {
		switch {
		case entry.Time > end:
		case entry.Kind == audit.Synced:
			hasCopy[entry.Drone] = true
		case entry.Kind == audit.Released:
			delete(hasCopy, entry.Drone)
			hasTombstone[entry.Drone] = entry.Time >= start && c.timeline.WasRolledBack(record.Submitted.Handheld, entry.Time, end) &&
				!c.timeline.WasDroneRestarted(entry.Drone, entry.Time, end)
		}
	}
	for drone := range hasCopy {
		if hasTombstone[drone] {
			return false
		}
	}
	return len(hasCopy) > 0 && slices.ContainsFunc(record.Audit, func(entry history.AuditRecord) bool { return entry.Time > start && hasCopy[entry.Drone] })
}
