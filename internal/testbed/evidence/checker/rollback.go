package checker

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

const (
	// minRecoveryTime is how long a restarted handheld must ask for a tombstone before it ends a job without a result.
	minRecoveryTime = 750 * history.Second / 1000
	// minSilenceTime is how long it must ask before a job ends as unknown: 60 s on a clock that may be 3% fast.
	minSilenceTime = 58 * history.Second
	// minCrashedExecutions is how many executions must end with their drones before a job may fail for that.
	minCrashedExecutions = 4
)

func hasFailed(outcome *history.Event, reason job.Reason) bool {
	return outcome.Status == job.Failed && outcome.Reason != nil && *outcome.Reason == string(reason)
}

// isTimeout reports whether outcome is one that the requester decides alone, for lack of time.
func isTimeout(outcome *history.Event) bool {
	return outcome.Status == job.Refused || hasFailed(outcome, job.ReasonDeadline)
}

// isRollbackTakenForCrash reports whether later is what a crash requires of a handheld whose disk was rolled
// back to before the event earlier, with no tombstone in reach. It asked in vain and then timed the job out, or it took the outcome from
// drones without a tombstone. Only an accepted job has a result.
func (c *checker) isRollbackTakenForCrash(record *history.Job, earlier, later *history.Event) bool {
	requester := record.Submitted.Handheld
	switch {
	case later.Status == job.Unknown:
		return c.mayBeUnknown(record, later)
	case !c.timeline.WasRolledBack(requester, earlier.Time, later.Time), c.wasTombstoneInReach(record, later.Time):
		return false
	case isTimeout(later):
		return !record.Submitted.AllowLate && c.timeline.WasRolledBack(requester, earlier.Time, later.Time-minRecoveryTime)
	case !c.isHeldWithoutTombstone(record, later.Time):
		return false
	case earlier.Status == job.Succeeded && later.Status == job.Succeeded:
		return c.HasRandomOutputs && wasExecutedAgain(record, later.Time)
	case earlier.Status == job.Succeeded:
		return hasFailed(later, job.ReasonExecutorCrashed) && c.timeline.CountCrashedExecutions(record, later.Time) >= minCrashedExecutions
	}
	return !record.Submitted.AllowLate && isTimeout(earlier) && record.Accepted != nil && record.Accepted.Time <= earlier.Time
}

// mayBeUnknown reports whether the requester had asked for minSilenceTime since a restart, with no tombstone in reach.
// With its own disk it must still get the outcome of an accepted job, which two drones have.
func (c *checker) mayBeUnknown(record *history.Job, outcome *history.Event) bool {
	requester, submittedAt := record.Submitted.Handheld, record.Submitted.Time
	restartedAt := c.timeline.GetRestartTime(requester, submittedAt, outcome.Time)
	return restartedAt >= submittedAt && outcome.Time-restartedAt >= minSilenceTime && !c.wasTombstoneInReach(record, outcome.Time) &&
		(record.Accepted == nil || c.timeline.WasRolledBack(requester, submittedAt, outcome.Time))
}

// mayHaveAwaitedDrones reports whether the job had reached a drone and was open at a restart of its requester, or ended for lack of an answer.
func (c *checker) mayHaveAwaitedDrones(record *history.Job) bool {
	outcome := record.GetOutcome()
	return c.timeline.WasDown(record.Submitted.Handheld, record.Submitted.Time, outcome.Time) && (len(record.Audit) > 0 || outcome.Status == job.Unknown)
}

// wasTombstoneInReach reports whether the requester, at its last restart before end, could have asked a drone with a tombstone.
func (c *checker) wasTombstoneInReach(record *history.Job, end history.Micros) bool {
	requester := record.Submitted.Handheld
	restartedAt := c.timeline.GetRestartTime(requester, record.Submitted.Time, end)
	return slices.ContainsFunc(record.Audit, func(entry history.AuditRecord) bool {
		return (entry.Kind == audit.Tombstoned || c.isReceiptKept(entry, end)) && entry.Time < restartedAt && !c.timeline.WasDroneDiskLost(entry.Drone, entry.Time, end) &&
			c.timeline.WasDroneRunning(entry.Drone, restartedAt, min(end, restartedAt+minRecoveryTime)) &&
			(c.WasInReach == nil || c.WasInReach(requester, entry.Drone, restartedAt))
	})
}

// isReceiptKept reports whether entry is a release for a receipt, on a drone that did not restart before end.
// That drone must have the tombstone, even if it recorded none.
func (c *checker) isReceiptKept(entry history.AuditRecord, end history.Micros) bool {
	return entry.HasReceipt && !c.timeline.WasDroneRestarted(entry.Drone, entry.Time, end)
}

// canAdoptFirstOutcome reports whether drones may know the first outcome of a job that has several. They
// produce every outcome but a timeout, which only its receipt gives them.
func canAdoptFirstOutcome(record *history.Job) bool {
	first := &record.Outcomes[0]
	changeIndex := slices.IndexFunc(record.Outcomes, func(outcome history.Event) bool { return outcome.Status != first.Status })
	return !isTimeout(first) || changeIndex < 0 || slices.ContainsFunc(record.Audit, func(entry history.AuditRecord) bool {
		return (entry.HasReceipt || entry.Kind == audit.Tombstoned) && entry.Time < record.Outcomes[changeIndex].Time
	})
}

// wasExecutedAgain reports whether more executions had completed by end than one result needs.
func wasExecutedAgain(record *history.Job, end history.Micros) bool {
	halfCount := 0
	for _, entry := range record.Audit {
		switch {
		case entry.Kind != audit.Stopped || !entry.Completed || entry.Time > end:
		case entry.Part == "":
			halfCount += 2
		default:
			halfCount++
		}
	}
	return halfCount > 2
}

// isHeldWithoutTombstone reports whether drones had a copy of the job at end, and none of them had a tombstone
// from before the requester's rollback. A tombstone counts from the release that wrote it, even if its sync
// came later, until the drone loses its disk.
func (c *checker) isHeldWithoutTombstone(record *history.Job, end history.Micros) bool {
	hasCopy, hasTombstone, releasedAt := map[mesh.NodeID]bool{}, map[mesh.NodeID]bool{}, map[mesh.NodeID]history.Micros{}
	for _, entry := range record.Audit {
		switch drone := entry.Drone; {
		case entry.Kind == audit.Tombstoned:
			isKept := c.timeline.WasRolledBack(record.Submitted.Handheld, releasedAt[drone], end) && !c.timeline.WasDroneDiskLost(drone, releasedAt[drone], end)
			hasTombstone[drone] = hasTombstone[drone] || isKept
		case entry.Kind == audit.Released:
			releasedAt[drone] = entry.Time
			hasTombstone[drone] = hasTombstone[drone] || c.isReceiptKept(entry, end) && c.timeline.WasRolledBack(record.Submitted.Handheld, entry.Time, end)
			hasCopy[drone] = hasCopy[drone] && entry.Time > end
		case entry.Kind == audit.Synced && entry.Time <= end:
			hasCopy[drone] = true
		}
	}
	isHeld := false
	for drone, isHolding := range hasCopy {
		if isHolding && hasTombstone[drone] {
			return false
		}
		isHeld = isHeld || isHolding
	}
	return isHeld
}
