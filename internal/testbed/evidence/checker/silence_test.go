package checker_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// endLastJobAsUnknown restarts the requester with its own disk while j199 is pending, and ends that job 60 s later.
func endLastJobAsUnknown(r *run) {
	r.crashHandheld(sender, 199*history.Second+100*millisecond, history.DiskSame)
	r.refuseJob("j199", 62*history.Second)
	r.getEvent(history.JobFinished, "j199").Status = job.Unknown
}

func killOtherDrone(r *run) {
	r.events = append(r.events, history.Event{Kind: history.Fault, FaultKind: history.FaultKill, Time: 199 * history.Second, Drones: []mesh.NodeID{otherDrone}})
}

// forgetResult rolls the requester back at 301 s, and ends j0 as unknown. Its tombstone is in reach from reachedAt on.
func forgetResult(r *run, reachedAt history.Micros) {
	r.releaseWithTombstone(holder, history.Second)
	r.config.WasInReach = func(_, _ mesh.NodeID, at history.Micros) bool { return at >= reachedAt }
	r.crashHandheld(sender, 300*history.Second, history.DiskStale)
	r.repeatEvent(history.JobFinished, "j0", 361*history.Second).Status = job.Unknown
}

// repeatResultAfterRollback rolls the requester back at 101 s, and gives j0 its result again at repeatedAt.
func repeatResultAfterRollback(r *run, repeatedAt history.Micros) {
	r.releaseWithTombstone(holder, history.Second)
	r.crashHandheld(sender, 100*history.Second+900*millisecond, history.DiskStale)
	r.repeatEvent(history.JobFinished, "j0", repeatedAt)
}

// finishAfterRestart restarts the requester with disk while the job id is accepted, and gives that job its result 10 s later.
func finishAfterRestart(r *run, id, disk string) {
	acceptedAt := r.getEvent(history.JobAccepted, id).Time
	r.crashHandheld(sender, acceptedAt+millisecond, disk)
	r.getEvent(history.JobFinished, id).Time = acceptedAt + 10*history.Second
}

// deliverEarly shows m2 at earlyAt, before m1, and then again in the list.
func deliverEarly(r *run, earlyAt history.Micros) {
	r.repeatEvent(history.MessageDelivered, "m2", earlyAt).Flag = "early"
	r.repeatEvent(history.MessageDelivered, "m1", 40*history.Second)
	r.repeatEvent(history.MessageDelivered, "m2", 41*history.Second).WasEarly = true
	r.removeEvents("m1", history.MessageDelivered)
	r.removeEvents("m2", history.MessageDelivered)
}

func TestSilenceExcusesOnlyWhatNoDroneCouldAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		detail string // empty for permitted behavior
		modify func(*run)
	}{
		"pending job with a dead drone": {"", func(r *run) {
			killOtherDrone(r)
			endLastJobAsUnknown(r)
		}},
		"pending job with every drone in reach": {"ended as unknown", endLastJobAsUnknown},
		"allow_late job with its own disk": {"ended as unknown", func(r *run) {
			killOtherDrone(r)
			endLastJobAsUnknown(r)
			r.getEvent(history.JobSubmitted, "j199").AllowLate = true
		}},
		"tombstone in reach for the last 10 s":  {"", func(r *run) { forgetResult(r, 351*history.Second) }},
		"tombstone in reach for the last 30 s":  {"then unknown", func(r *run) { forgetResult(r, 331*history.Second) }},
		"late result without proof of coverage": {"", func(r *run) { finishAfterRestart(r, "j199", history.DiskSame) }},
		"late result from drones in reach":      {"with no outcome at its deadline", func(r *run) { finishAfterRestart(r, "j100", history.DiskSame) }},
		"rollback without proof of coverage":    {"", func(r *run) { finishAfterRestart(r, "j199", history.DiskStale) }},
		"rollback with a copy in reach":         {"with no outcome at its deadline", func(r *run) { finishAfterRestart(r, "j100", history.DiskStale) }},
		"prompt outcome from a tombstone":       {"", func(r *run) { repeatResultAfterRollback(r, 103*history.Second) }},
		"slow outcome from a tombstone":         {"after a drone could answer", func(r *run) { repeatResultAfterRollback(r, 110*history.Second) }},
		"timeout after a rollback without a copy": {"then failed", func(r *run) {
			r.addRecord(holder, history.Second, audit.Event{Kind: audit.Released, Item: "j0"})
			r.addRecord(standby, history.Second, audit.Event{Kind: audit.Released, Item: "j0"})
			redecideAfterRollback(r)
			r.events[len(r.events)-1].Reason = new(string(job.ReasonDeadline))
		}},
		"early after 30 s": {"", func(r *run) { deliverEarly(r, 31*history.Second) }},
		"early after 20 s": {"no cause", func(r *run) { deliverEarly(r, 21*history.Second) }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCorrectRun()
			test.modify(r)
			violations := r.checkHistory()
			if test.detail == "" {
				assert.Empty(t, violations)
				return
			}
			require.Len(t, violations, 1)
			assert.Contains(t, violations[0].Detail, test.detail)
		})
	}
}

func TestRefusalAfterARollbackMayNameNoSecondCause(t *testing.T) {
	for reason, expectedCount := range map[job.Reason]int{job.ReasonNoStandby: 0, job.ReasonRestarted: 0, job.ReasonUploadTimeout: 1} {
		r := newCorrectRun()
		r.refuseJob("j0", history.Second)
		r.getEvent(history.JobFinished, "j0").Reason = new(string(job.ReasonNoStandby))
		r.crashHandheld(sender, 300*history.Second, history.DiskStale)
		r.repeatEvent(history.JobFinished, "j0", 302*history.Second).Reason = new(string(reason))
		require.Len(t, r.checkHistory(), expectedCount, reason)
	}
}
