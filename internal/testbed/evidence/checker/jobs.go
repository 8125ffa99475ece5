package checker

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

const (
	refusalLimit = 2 * history.Second
	// commitAllowance is the time past a deadline in which the requester must have synced the outcome.
	commitAllowance = history.Second / 2

	standardJobBytes    = 400_000
	standardJobLimit    = 3 * history.Second
	requiredOnTimeShare = 0.99
	// maxPromisedJobRate is 300 jobs/s on 150 drones, per drone, plus 5% for scenarios that round their rate.
	maxPromisedJobRate = 2.1
	// minSampleCount is the smallest number of jobs for which a share of 99% has a meaning.
	minSampleCount = 100
)

func (c *checker) checkJob(record *history.Job) {
	if record.Submitted == nil {
		c.addViolation(P2, "%s has an acknowledgement or an outcome but was never submitted", record.ID)
		return
	}
	if record.Accepted != nil {
		c.checkCopies(P1, record.ID, record.Accepted.Drones, record.Accepted.Time, c.listWholeCopies(record))
	}
	if !c.LeasesDisabled {
		c.checkLeases(record)
	}
	if len(record.Outcomes) == 0 {
		c.checkUnfinishedJob(record)
		return
	}
	c.checkOutcome(record)
	if !c.SkipTiming {
		c.checkOutcomeTime(record)
		c.checkRepeatedOutcomeTimes(record)
	}
}

// listWholeCopies returns the synced copies of a job, and reports those that differ from its upload. A copy without a digest
// holds the job's result.
func (c *checker) listWholeCopies(record *history.Job) (copies []history.Copy) {
	for _, entry := range record.Audit {
		switch {
		case entry.Kind != audit.Synced:
		case entry.InputDigest != "" && entry.InputDigest != record.Submitted.InputDigest:
			c.addViolation(P1, "%s synced an input of %s with the length and checksum %s at %v; the upload has %s",
				entry.Drone, record.ID, entry.InputDigest, entry.Time.Duration(), record.Submitted.InputDigest)
		default:
			copies = append(copies, history.Copy{Drone: entry.Drone, Time: entry.Time})
		}
	}
	return copies
}

// checkUnfinishedJob excuses a missing outcome only if the requester cannot know the job any more:
// it stayed down, lost its disk, or was killed before the job was acknowledged.
func (c *checker) checkUnfinishedJob(record *history.Job) {
	requester, submittedAt := record.Submitted.Handheld, record.Submitted.Time
	switch {
	case c.SafetyOnly, c.timeline.IsDownAtEnd(requester), c.timeline.IsLedgerLost(record):
	case record.Accepted != nil:
		c.addViolation(P1, "%s was accepted at %v, but no outcome reached its requester", record.ID, record.Accepted.Time.Duration())
	case c.SkipTiming && c.timeline.WasDown(requester, submittedAt, history.Never): // A paused handheld syncs its record late.
	case !c.timeline.WasDown(requester, submittedAt, submittedAt+refusalLimit):
		c.addViolation(P4, "%s was submitted at %v and was neither accepted nor refused", record.ID, submittedAt.Duration())
	}
}

func (c *checker) checkOutcome(record *history.Job) {
	outcome := record.GetOutcome()
	for index, second := range record.Outcomes[1:] {
		if c.isConsistentAfterRollback(record, index+1) {
			continue
		}
		c.addViolation(P2, "%s committed %d outcomes: %s at %v, then %s at %v", record.ID, len(record.Outcomes),
			outcome.Status, outcome.Time.Duration(), second.Status, second.Time.Duration())
	}
	if causes := listRefusalCauses(record); len(causes) > 1 {
		c.addViolation(P2, "%s was refused with the different reasons %v", record.ID, causes)
	}
	if outcome.Status == job.Unknown && !c.mayBeUnknown(record, outcome) {
		c.addViolation(P1, "%s ended as unknown, although its requester's disk was not damaged and the drones could answer", record.ID)
	}
	if outcome.Status == job.Refused && record.Accepted != nil && !c.isRollbackTakenForCrash(record, record.Accepted, outcome) {
		c.addViolation(P2, "%s was both accepted and refused", record.ID)
	}
	for _, committed := range record.Outcomes {
		if committed.Status != job.Succeeded {
			continue
		}
		if record.Accepted == nil {
			c.addViolation(P1, "%s succeeded without an acknowledgement of two copies", record.ID)
		}
		if committed.IsWrongResult() {
			c.addViolation(P2, "%s committed a result that does not match its image", record.ID)
		}
	}
}

// listRefusalCauses returns the distinct reasons of the job's refusals, without job.ReasonRestarted, which names no cause.
func listRefusalCauses(record *history.Job) (causes []string) {
	for _, outcome := range record.Outcomes {
		if reason := outcome.Reason; outcome.Status == job.Refused && reason != nil && *reason != string(job.ReasonRestarted) && !slices.Contains(causes, *reason) {
			causes = append(causes, *reason)
		}
	}
	return causes
}

// isConsistentAfterRollback reports whether the outcome at index follows a rollback of the ledger and
// adopts the first one from the drones, or differs from each earlier one only as isRollbackTakenForCrash allows.
func (c *checker) isConsistentAfterRollback(record *history.Job, index int) bool {
	later := &record.Outcomes[index]
	isSame := func(earlier history.Event) bool {
		return earlier.Status == later.Status && earlier.Digest == later.Digest
	}
	isContradicted := func(earlier history.Event) bool {
		return !isSame(earlier) && earlier.Status != job.Unknown && !c.isRollbackTakenForCrash(record, &earlier, later)
	}
	return c.timeline.WasRolledBack(record.Submitted.Handheld, record.Outcomes[index-1].Time, later.Time) &&
		(isSame(record.Outcomes[0]) && canAdoptFirstOutcome(record) || !slices.ContainsFunc(record.Outcomes[:index], isContradicted))
}

// checkOutcomeTime gives a handheld that was down when a limit passed refusalLimit from its restart. A job that a
// drone may have then waits for its answer, so its limit counts from when that drone was in reach.
func (c *checker) checkOutcomeTime(record *history.Job) {
	submitted, outcome := record.Submitted, record.GetOutcome()
	elapsed := outcome.Time - submitted.Time
	switch {
	case c.timeline.GetRestartTime(submitted.Handheld, submitted.Time, outcome.Time) >= outcome.Time-refusalLimit:
	case outcome.Status == job.Refused && elapsed > refusalLimit && !c.mayHaveAwaitedDrones(record):
		c.addViolation(P4, "%s was refused after %v; the limit is %v", record.ID, elapsed.Duration(), refusalLimit.Duration())
	case record.Accepted == nil && hasFailed(outcome, job.ReasonDeadline) && !c.isLongUploadInFaultRun(record):
		c.addViolation(P4, "%s was neither accepted nor refused, and failed after %v", record.ID, elapsed.Duration())
	case outcome.Status != job.Refused && !submitted.AllowLate && elapsed > record.GetDeadline()+commitAllowance && !c.mayHaveAwaitedDrones(record):
		c.addViolation(P4, "%s %s after %v, with no outcome at its deadline of %v", record.ID, outcome.Status, elapsed.Duration(), record.GetDeadline().Duration())
	}
}

// isLongUploadInFaultRun reports whether the job may have been admitted during an upload of over 2 s, which a
// fault ended. Without that admission no large input could be accepted. For a small input, the fault must have begun meanwhile.
func (c *checker) isLongUploadInFaultRun(record *history.Job) bool {
	return record.GetDeadline() > standardJobLimit && slices.ContainsFunc(c.index.Faults, func(fault history.Event) bool {
		return fault.Time <= record.GetOutcome().Time && (fault.Time >= record.Submitted.Time || record.Submitted.SizeBytes > standardJobBytes)
	})
}

// checkLeases requires that each execution starts under a lease, and not under a token that the same
// incarnation already knew to be fenced. A restarted drone, whose disk may be empty, cannot know.
func (c *checker) checkLeases(record *history.Job) {
	for index, entry := range record.Audit {
		if entry.Kind != audit.Started {
			continue
		}
		if entry.LeaseRemaining <= 0 {
			c.addViolation(Lease, "%s started %s at %v with %v of lease remaining", entry.Drone, record.ID, entry.Time.Duration(), entry.LeaseRemaining)
		}
		if slices.ContainsFunc(record.Audit[:index], func(earlier history.AuditRecord) bool {
			return earlier.Kind == audit.Fenced && earlier.Drone == entry.Drone && earlier.Token == entry.Token && earlier.Time <= entry.Time &&
				!c.timeline.WasDroneRestarted(entry.Drone, earlier.Time, entry.Time)
		}) {
			c.addViolation(Lease, "%s started %s at %v under the fenced token %q", entry.Drone, record.ID, entry.Time.Duration(), entry.Token)
		}
	}
}

// checkAdmission requires that overload is answered by refusal: of the jobs that were not refused and
// that no fault hit, at most 0.1% may fail for lack of time. In a run with faults, which also break links
// and divert load, the limit is 1%.
func (c *checker) checkAdmission() {
	admittedCount, missedCount := 0, 0
	for _, record := range c.index.Jobs {
		outcome := record.GetOutcome()
		if record.Submitted == nil || outcome == nil || outcome.Status == job.Refused || c.timeline.IsAffected(record) ||
			c.timeline.WasDown(record.Submitted.Handheld, record.Submitted.Time, outcome.Time) {
			continue
		}
		admittedCount++
		if outcome.Status == job.Failed && (outcome.Reason == nil || *outcome.Reason != string(job.ReasonExecutionFailed)) {
			missedCount++
		}
	}
	limit := 1 - requiredOnTimeShare
	if len(c.index.Faults) == 0 {
		limit /= 10
	}
	if admittedCount >= minSampleCount && missedCount > max(1, int(limit*float64(admittedCount))) {
		c.addViolation(P4, "%d of %d admitted jobs that no fault hit failed instead of being refused; the limit is %.1f%%", missedCount, admittedCount, 100*limit)
	}
}

// isWithinPromisedLoad reports whether the scheduled work per drone at the given time is at most that of the peak.
func (c *checker) isWithinPromisedLoad(at history.Micros) bool {
	return c.Jobs.Phases.GetRate(at.Duration())*c.Jobs.GetMeanBytes() <= maxPromisedJobRate*standardJobBytes*float64(c.DroneCount)
}

// checkStableLatency tests P5 on the jobs that were submitted within the promised load.
func (c *checker) checkStableLatency() {
	if c.IsStable == nil {
		return
	}
	stableCount, onTimeCount := 0, 0
	for _, record := range c.index.Jobs {
		if record.Submitted == nil || !c.isWithinPromisedLoad(record.Submitted.Time) {
			continue
		}
		if record.Submitted.SizeBytes <= standardJobBytes && record.GetDeadline() >= standardJobLimit && c.IsStable(record) {
			stableCount++
			if record.GetLatency() <= standardJobLimit {
				onTimeCount++
			}
		}
	}
	if stableCount >= minSampleCount && float64(onTimeCount) < requiredOnTimeShare*float64(stableCount) {
		c.addViolation(P5, "%d of %d standard jobs on stable links (%.2f%%) finished within 3 s; expected 99%%",
			onTimeCount, stableCount, 100*float64(onTimeCount)/float64(stableCount))
	}
}
