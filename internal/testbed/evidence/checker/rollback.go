package checker

import (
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
// drones that never learned of a missed deadline. Two results must still agree, and only an accepted job has one.
func (c *checker) isRollbackTakenForCrash(record *history.Job, earlier, later *history.Event) bool {
	requester := record.Submitted.Handheld
	if record.Submitted.AllowLate || !c.timeline.WasRolledBack(requester, earlier.Time, later.Time) {
		return false
	}
	if isTimeout(later) {
		return c.timeline.WasRolledBack(requester, earlier.Time, later.Time-minRecoveryTime)
	}
	return isTimeout(earlier) && record.Accepted != nil && record.Accepted.Time <= earlier.Time
}
