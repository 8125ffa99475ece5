package checker

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

const (
	// minRecoveryTime is how long a restarted handheld must ask for a tombstone before it ends a job without a result:
	// 0.8 s on a clock that may be 3% fast.
	minRecoveryTime = 775 * history.Second / 1000
	// minSilenceTime is how long it must ask before a job ends as unknown: 60 s on a clock that may be 3% fast.
	minSilenceTime = 58 * history.Second
	// maxQueryTime is how long a drone in reach may go unasked in that silence: two of the handheld's floods.
	maxQueryTime = 21 * history.Second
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
// back to before the event earlier, with no tombstone in reach. It timed the job out after the drones' answers, or it took the outcome from
// drones without a tombstone. Only an accepted job has a result.
func (c *checker) isRollbackTakenForCrash(record *history.Job, earlier, later *history.Event) bool {
	requester := record.Submitted.Handheld
	switch {
	case later.Status == job.Unknown:
		return c.mayBeUnknown(record, later)
	case !c.timeline.WasRolledBack(requester, earlier.Time, later.Time), c.wasTombstoneInReach(record, later.Time):
		return false
	case isTimeout(later):
		return !record.Submitted.AllowLate && c.timeline.WasRolledBack(requester, earlier.Time, later.Time-minRecoveryTime) &&
			(later.Status == job.Refused || c.mayHaveBeenHeld(record, later.Time))
	case !c.isHeldWithoutTombstone(record, later.Time):
		return false
	case earlier.Status == job.Succeeded && later.Status == job.Succeeded:
		return c.HasRandomOutputs && wasExecutedAgain(record, later.Time)
	case earlier.Status == job.Succeeded:
		return hasFailed(later, job.ReasonExecutorCrashed) && c.timeline.CountCrashedExecutions(record, later.Time) >= minCrashedExecutions
	}
	return !record.Submitted.AllowLate && isTimeout(earlier) && record.Accepted != nil && record.Accepted.Time <= earlier.Time
}

// mayHaveBeenHeld reports whether a drone may have had a copy of the job after the requester's last restart before end.
// A drone that restarts may get back a copy that it has released.
func (c *checker) mayHaveBeenHeld(record *history.Job, end history.Micros) bool {
	restartedAt := c.timeline.GetRestartTime(record.Submitted.Handheld, record.Submitted.Time, end)
	return slices.ContainsFunc(record.Audit, func(entry history.AuditRecord) bool {
		return entry.Kind == audit.Synced && (record.GetReleaseTime(entry) >= restartedAt || c.timeline.WasDroneRestarted(entry.Drone, entry.Time, end))
	})
}

// mayBeUnknown reports whether the requester had asked for minSilenceTime since a restart, and no drone could end that wait.
// With its own disk it must still get the outcome of an accepted or allow_late job, and the drones' denial of any other.
func (c *checker) mayBeUnknown(record *history.Job, outcome *history.Event) bool {
	requester, submittedAt := record.Submitted.Handheld, record.Submitted.Time
	restartedAt := c.timeline.GetRestartTime(requester, submittedAt, outcome.Time)
	wasAsked := func(drone mesh.NodeID) bool { return c.wasInReachUntil(requester, drone, outcome.Time) }
	switch {
	case restartedAt < submittedAt, outcome.Time-restartedAt < minSilenceTime, c.wasTombstoneInReach(record, outcome.Time):
		return false
	case c.timeline.WasRolledBack(requester, submittedAt, outcome.Time):
		return !slices.ContainsFunc(record.Audit, func(entry history.AuditRecord) bool {
			return c.isTombstoneKept(entry, restartedAt, outcome.Time) && wasAsked(entry.Drone)
		})
	case record.Accepted != nil, record.Submitted.AllowLate:
		return false
	}
	for index := range c.DroneCount {
		if !wasAsked(mesh.DroneID(index)) {
			return true
		}
	}
	return false
}

// wasInReachUntil reports whether drone ran in reach of handheld during the maxQueryTime before end.
func (c *checker) wasInReachUntil(handheld, drone mesh.NodeID, end history.Micros) bool {
	start := end - maxQueryTime
	if c.WasInReach == nil && slices.ContainsFunc(c.index.Faults, func(fault history.Event) bool { return len(fault.Handhelds) == 0 && fault.Time <= end }) {
		return false // any fault of the drones may have split them
	}
	for at := start; c.WasInReach != nil && at < end-history.Second; at += history.Second / 2 {
		if !c.WasInReach(handheld, drone, at) {
			return false
		}
	}
	return c.timeline.WasDroneRunning(drone, start, end)
}

// mayHaveAwaitedDrones reports whether the job was open at a restart of its requester, and may have lacked its drones' answer until
// refusalLimit before its first outcome.
func (c *checker) mayHaveAwaitedDrones(record *history.Job) bool {
	outcome := record.GetOutcome()
	restartedAt := c.timeline.GetRestartTime(record.Submitted.Handheld, record.Submitted.Time, outcome.Time)
	if restartedAt < record.Submitted.Time || len(record.Audit) == 0 && outcome.Status != job.Unknown {
		return false
	}
	return !c.couldDroneAnswer(record, outcome)
}

// couldDroneAnswer reports whether a drone that could end the job's recovery was in reach by refusalLimit before outcome. A drone
// was in reach once it had taken a later job of that requester. A copy ends no recovery if another drone may have announced a tombstone.
func (c *checker) couldDroneAnswer(record *history.Job, outcome *history.Event) bool {
	requester := record.Submitted.Handheld
	restartedAt := c.timeline.GetRestartTime(requester, record.Submitted.Time, outcome.Time)
	mayAwaitTombstone := c.timeline.WasRolledBack(requester, record.Submitted.Time, outcome.Time) && slices.ContainsFunc(record.Audit, func(entry history.AuditRecord) bool {
		return (entry.Kind == audit.Tombstoned || entry.HasReceipt) && entry.Time < outcome.Time
	})
	return slices.ContainsFunc(record.Audit, func(entry history.AuditRecord) bool {
		isHeld := entry.Kind == audit.Synced && entry.Time < restartedAt && record.GetReleaseTime(entry) >= outcome.Time
		return (isHeld && !mayAwaitTombstone || c.isTombstoneKept(entry, restartedAt, outcome.Time)) &&
			c.timeline.WasDroneRunning(entry.Drone, entry.Time, outcome.Time) && c.hasAcceptedJob(entry.Drone, requester, restartedAt, outcome.Time-refusalLimit)
	})
}

// checkRepeatedOutcomeTimes applies the limit of a restart to each outcome that follows a rollback.
func (c *checker) checkRepeatedOutcomeTimes(record *history.Job) {
	for _, outcome := range record.Outcomes[1:] {
		isDue := outcome.Status == job.Refused || !record.Submitted.AllowLate && outcome.Time-record.Submitted.Time > record.GetDeadline()+commitAllowance
		if isDue && c.couldDroneAnswer(record, &outcome) {
			c.addViolation(P4, "%s was %s again at %v, over %v after a drone could answer for it", record.ID, outcome.Status, outcome.Time.Duration(), refusalLimit.Duration())
		}
	}
}

// hasAcceptedJob reports whether drone is named in the acceptance of a job that requester submitted from start on, and that came before end.
func (c *checker) hasAcceptedJob(drone, requester mesh.NodeID, start, end history.Micros) bool {
	return slices.ContainsFunc(c.index.Jobs, func(other *history.Job) bool {
		return other.Submitted != nil && other.Submitted.Handheld == requester && other.Submitted.Time >= start &&
			other.Accepted != nil && other.Accepted.Time < end && slices.Contains(other.Accepted.Drones, drone)
	})
}

// wasTombstoneInReach reports whether the requester, at its last restart before end, could have asked a drone with a tombstone.
func (c *checker) wasTombstoneInReach(record *history.Job, end history.Micros) bool {
	requester := record.Submitted.Handheld
	restartedAt := c.timeline.GetRestartTime(requester, record.Submitted.Time, end)
	return slices.ContainsFunc(record.Audit, func(entry history.AuditRecord) bool {
		return c.isTombstoneKept(entry, restartedAt, end) && c.timeline.WasDroneRunning(entry.Drone, restartedAt, min(end, restartedAt+minRecoveryTime)) &&
			(c.WasInReach == nil || c.WasInReach(requester, entry.Drone, restartedAt))
	})
}

// isTombstoneKept reports whether entry shows a tombstone that its drone had from start to end.
func (c *checker) isTombstoneKept(entry history.AuditRecord, start, end history.Micros) bool {
	return (entry.Kind == audit.Tombstoned || c.isReceiptKept(entry, end)) && entry.Time < start && !c.timeline.WasDroneDiskLost(entry.Drone, entry.Time, end)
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
