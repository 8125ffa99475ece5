package checker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	millisecond = history.Second / 1000
	jobCount    = 200
)

var (
	holder, standby, otherDrone      = mesh.DroneID(0), mesh.DroneID(1), mesh.DroneID(2)
	sender, recipient, thirdHandheld = mesh.HandheldID(0), mesh.HandheldID(1), mesh.HandheldID(2)
)

// run is the evidence of a run, which a test modifies.
type run struct {
	events  []history.Event
	records []history.AuditRecord
	config  checker.Config
}

// newCorrectRun returns jobs j0 to j199, one a second, and messages m0 to m2 of one stream.
func newCorrectRun() *run {
	r := &run{config: checker.Config{DroneCount: 3, IsStable: func(*history.Job) bool { return true }}}
	r.config.Jobs = scenario.Jobs{SizeKB: []scenario.Share{{Value: 400, Share: 1}}, Phases: scenario.Phases{{ToS: jobCount, PerS: 1}}}
	addCopies := func(item string, at history.Micros) []mesh.NodeID {
		r.addRecord(holder, at, audit.Event{Kind: audit.Synced, Item: item})
		r.addRecord(standby, at, audit.Event{Kind: audit.Synced, Item: item})
		return []mesh.NodeID{holder, standby}
	}
	for index := range history.Micros(jobCount) {
		id, at := fmt.Sprint("j", index), index*history.Second
		r.events = append(r.events,
			history.Event{Kind: history.JobSubmitted, Handheld: sender, Time: at, Job: id, SizeBytes: 400_000, DeadlineMS: 3000},
			history.Event{Kind: history.JobAccepted, Handheld: sender, Time: at + 200*millisecond, Job: id, Drones: addCopies(id, at+190*millisecond)},
			history.Event{Kind: history.JobFinished, Handheld: sender, Time: at + 400*millisecond, Job: id, Status: job.Succeeded, Correct: new(true)})
		r.addRecord(holder, at+195*millisecond, audit.Event{Kind: audit.Started, Item: id, Token: "1", LeaseRemaining: time.Millisecond})
	}
	for index := range history.Micros(3) {
		id, at := fmt.Sprint("m", index), index*history.Second
		r.events = append(r.events,
			history.Event{Kind: history.MessageSubmitted, Handheld: sender, Time: at, Message: id, Recipients: []mesh.NodeID{recipient}, Digest: id},
			history.Event{Kind: history.MessageAcknowledged, Handheld: sender, Time: at + 20*millisecond, Message: id, Drones: addCopies(id, at+10*millisecond)},
			history.Event{Kind: history.MessageDelivered, Handheld: recipient, Time: at + 30*millisecond, Message: id, Sender: sender, Digest: id})
	}
	return r
}

func (r *run) addRecord(drone mesh.NodeID, at history.Micros, event audit.Event) {
	r.records = append(r.records, history.AuditRecord{Event: event, Drone: drone, Time: at})
}

func (r *run) findEventIndex(kind history.Kind, id string) int {
	return slices.IndexFunc(r.events, func(event history.Event) bool { return event.Kind == kind && event.Job+event.Message == id })
}

func (r *run) getEvent(kind history.Kind, id string) *history.Event {
	return &r.events[r.findEventIndex(kind, id)]
}

func (r *run) getRecord(kind audit.Kind, id string) *history.AuditRecord {
	return &r.records[slices.IndexFunc(r.records, func(record history.AuditRecord) bool { return record.Kind == kind && record.Item == id })]
}

func (r *run) removeEvents(id string, kinds ...history.Kind) {
	for _, kind := range kinds {
		index := r.findEventIndex(kind, id)
		r.events = slices.Delete(r.events, index, index+1)
	}
}

func (r *run) repeatEvent(kind history.Kind, id string, at history.Micros) *history.Event {
	r.events = append(r.events, *r.getEvent(kind, id))
	r.events[len(r.events)-1].Time = at
	return &r.events[len(r.events)-1]
}

func (r *run) refuseJob(id string, after history.Micros) {
	r.removeEvents(id, history.JobAccepted)
	outcome := r.getEvent(history.JobFinished, id)
	outcome.Status, outcome.Time = job.Refused, r.getEvent(history.JobSubmitted, id).Time+after
}

// crashHandheld kills handheld, and restarts it a second later unless disk is empty.
func (r *run) crashHandheld(handheld mesh.NodeID, at history.Micros, disk string) {
	handhelds := []mesh.NodeID{handheld}
	r.events = append(r.events, history.Event{Kind: history.Fault, FaultKind: history.FaultKillHandhelds, Time: at, Handhelds: handhelds})
	if disk != "" {
		r.events = append(r.events, history.Event{Kind: history.Fault, FaultKind: history.FaultRestartHandhelds, Time: at + history.Second, Handhelds: handhelds, Disk: disk})
	}
}

func (r *run) checkHistory() []checker.Violation {
	index := history.NewIndex()
	for _, record := range r.records[:len(r.records)/2] { // the sources may come in any order
		index.AddAudit(record)
	}
	for _, event := range r.events {
		index.Add(event)
	}
	for _, record := range r.records[len(r.records)/2:] {
		index.AddAudit(record)
	}
	return checker.Check(index, r.config)
}

func applyToJobs(count int, modify func(r *run, id string)) func(*run) {
	return func(r *run) {
		for index := range count {
			modify(r, fmt.Sprint("j", index))
		}
	}
}

func failJob(r *run, id string) { r.getEvent(history.JobFinished, id).Status = job.Failed }

func redecideAfterRollback(r *run) {
	r.crashHandheld(sender, 300*history.Second, history.DiskStale)
	r.repeatEvent(history.JobFinished, "j0", 302*history.Second).Status = job.Failed
}

// succeedAfterFailureAndRollback fails j0 at its deadline, and returns its second outcome, a success.
func succeedAfterFailureAndRollback(r *run) *history.Event {
	r.crashHandheld(sender, 300*history.Second, history.DiskStale)
	r.addRecord(holder, 302*history.Second, audit.Event{Kind: audit.Synced, Item: "j0"})
	second := r.repeatEvent(history.JobFinished, "j0", 303*history.Second)
	first := r.getEvent(history.JobFinished, "j0")
	first.Status, first.Reason = job.Failed, new(string(job.ReasonDeadline))
	return second
}

// releaseWithTombstone releases drone's copy of j0, and syncs its tombstone half a second later.
func (r *run) releaseWithTombstone(drone mesh.NodeID, at history.Micros) {
	r.addRecord(drone, at, audit.Event{Kind: audit.Released, Item: "j0"})
	r.addRecord(drone, at+500*millisecond, audit.Event{Kind: audit.Tombstoned, Item: "j0"})
}

func (r *run) restartDrone(drone mesh.NodeID, at history.Micros, disk string) {
	r.events = append(r.events, history.Event{Kind: history.Fault, FaultKind: history.FaultRestart, Time: at, Drones: []mesh.NodeID{drone}, Disk: disk})
}

// succeedAgainAfterRollback completes executionCount executions of j0, and gives it a second result with other bytes.
func succeedAgainAfterRollback(r *run, executionCount int) {
	r.config.HasRandomOutputs = true
	r.crashHandheld(sender, 300*history.Second, history.DiskStale)
	r.addRecord(holder, 302*history.Second, audit.Event{Kind: audit.Synced, Item: "j0"})
	for range executionCount {
		r.addRecord(holder, 302*history.Second, audit.Event{Kind: audit.Stopped, Item: "j0", Completed: true})
	}
	r.repeatEvent(history.JobFinished, "j0", 303*history.Second).Digest = "other"
}

// crashAfterResultAndRollback ends crashCount executions of j0 with their drone, and then fails the job.
func crashAfterResultAndRollback(r *run, crashCount history.Micros) {
	for index := range crashCount {
		r.addRecord(holder, (210+index)*history.Second, audit.Event{Kind: audit.Starting, Item: "j0"})
		r.restartDrone(holder, (210+index)*history.Second+millisecond, history.DiskSame)
	}
	redecideAfterRollback(r)
	r.events[len(r.events)-1].Reason = new(string(job.ReasonExecutorCrashed))
}

// succeedAfterTwoRollbacks lets j0 succeed and time out, and returns its third outcome, which equals the first.
func succeedAfterTwoRollbacks(r *run) *history.Event {
	redecideAfterRollback(r)
	r.events[len(r.events)-1].Status = job.Refused
	r.crashHandheld(sender, 310*history.Second, history.DiskStale)
	return r.repeatEvent(history.JobFinished, "j0", 312*history.Second)
}

func replayAfterLostDisk(r *run) {
	r.crashHandheld(recipient, 5*history.Second, history.DiskStale)
	r.repeatEvent(history.MessageDelivered, "m1", 9*history.Second)
	r.repeatEvent(history.MessageDelivered, "m2", 10*history.Second)
}

func TestCheckFindsEachViolation(t *testing.T) {
	for _, test := range []struct {
		promise, detail string
		modify          func(*run)
	}{
		{checker.P1, "expected two distinct drones", func(r *run) { r.getEvent(history.JobAccepted, "j0").Drones = []mesh.NodeID{holder} }},
		{checker.P1, "expected two distinct drones", func(r *run) { r.getEvent(history.JobAccepted, "j0").Drones[1] = holder }},
		{checker.P2, "no fault had corrupted its scans", func(r *run) { r.addRecord(holder, history.Second, audit.Event{Kind: audit.Excluded}) }},
		{checker.P1, "d2 has no synced record", func(r *run) { r.getEvent(history.JobAccepted, "j0").Drones[1] = otherDrone }},
		{checker.P1, "before d0 synced it", func(r *run) { r.getRecord(audit.Synced, "j0").Time = 201 * millisecond }},
		{checker.P1, "without an acknowledgement", func(r *run) { r.removeEvents("j0", history.JobAccepted) }},
		{checker.P1, "no outcome reached", func(r *run) { r.removeEvents("j0", history.JobFinished) }},
		{checker.P1, "no outcome reached", func(r *run) {
			r.removeEvents("j0", history.JobFinished)
			r.crashHandheld(sender, 300*millisecond, history.DiskSame)
		}},
		{checker.P2, "committed 2 outcomes", func(r *run) { r.repeatEvent(history.JobFinished, "j0", history.Second) }},
		{checker.P2, "then failed", func(r *run) { r.repeatEvent(history.JobFinished, "j0", history.Second).Status = job.Failed }},
		{checker.P2, "does not match its image", func(r *run) { r.getEvent(history.JobFinished, "j0").Correct = new(false) }},
		{checker.P2, "does not match its image", func(r *run) { r.getEvent(history.JobFinished, "j0").Correct = nil }},
		{checker.P2, "both accepted and refused", func(r *run) { r.getEvent(history.JobFinished, "j0").Status = job.Refused }},
		{checker.P2, "never submitted", func(r *run) { r.removeEvents("j0", history.JobSubmitted) }},
		{checker.P3, "expected two distinct drones", func(r *run) { r.getEvent(history.MessageAcknowledged, "m0").Drones = nil }},
		{checker.P3, "before d0 synced it", func(r *run) { r.getRecord(audit.Synced, "m0").Time = history.Second }},
		{checker.P3, "never delivered", func(r *run) { r.removeEvents("m1", history.MessageDelivered) }},
		{checker.P3, "never delivered", func(r *run) {
			r.removeEvents("m2", history.MessageDelivered)
			r.crashHandheld(sender, 500*history.Second, "")
			r.crashHandheld(recipient, 500*history.Second, history.DiskEmpty)
		}},
		{checker.P3, "again", func(r *run) { r.repeatEvent(history.MessageDelivered, "m2", 9*history.Second) }},
		{checker.P3, "again", func(r *run) {
			r.crashHandheld(recipient, 5*history.Second, history.DiskSame)
			r.repeatEvent(history.MessageDelivered, "m0", 9*history.Second)
		}},
		{checker.P3, "after the later message m2", func(r *run) {
			r.repeatEvent(history.MessageDelivered, "m1", 9*history.Second)
			r.removeEvents("m1", history.MessageDelivered)
		}},
		{checker.P3, "digest other", func(r *run) { r.getEvent(history.MessageDelivered, "m0").Digest = "other" }},
		{checker.P3, "sender h2", func(r *run) { r.getEvent(history.MessageDelivered, "m0").Sender = thirdHandheld }},
		{checker.P3, "was delivered to h2", func(r *run) { r.repeatEvent(history.MessageDelivered, "m0", 0).Handheld = thirdHandheld }},
		{checker.P3, "never submitted", func(r *run) { r.removeEvents("m0", history.MessageSubmitted) }},
		{checker.P4, "was refused after 2.001s", func(r *run) { r.refuseJob("j0", 2001*millisecond) }},
		{checker.P4, "neither accepted nor refused", func(r *run) { r.removeEvents("j0", history.JobAccepted, history.JobFinished) }},
		{checker.P4, "no outcome at its deadline", func(r *run) { r.getEvent(history.JobFinished, "j0").Time = 4 * history.Second }},
		{checker.P4, "3 of 200 admitted jobs", func(r *run) {
			applyToJobs(3, failJob)(r)
			r.config.IsStable = nil
		}},
		{checker.P5, "197 of 200", applyToJobs(3, func(r *run, id string) { r.refuseJob(id, history.Second) })},
		{checker.Lease, "0s of lease remaining", func(r *run) { r.getRecord(audit.Started, "j0").LeaseRemaining = 0 }},
		{checker.Lease, "fenced token", func(r *run) {
			r.addRecord(holder, 250*millisecond, audit.Event{Kind: audit.Fenced, Item: "j0", Token: "1"})
			r.addRecord(holder, 260*millisecond, r.getRecord(audit.Started, "j0").Event)
		}},
		{checker.P5, "170 of 200", func(r *run) { // The arrivals exceed the promised rate, but the scheduled rate does not.
			applyToJobs(30, func(r *run, id string) {
				r.getEvent(history.JobSubmitted, id).Time = 0
				r.refuseJob(id, history.Second)
			})(r)
			r.config.Jobs.Phases = scenario.Phases{{ToS: 1, PerS: 6}, {FromS: 1, ToS: jobCount, PerS: 1}}
		}},
		{checker.P2, "committed 2 outcomes", redecideAfterRollback},
		{checker.P2, "then succeeded", func(r *run) {
			r.crashHandheld(sender, 300*history.Second, history.DiskStale)
			r.repeatEvent(history.JobFinished, "j0", 302*history.Second).Digest = "other"
		}},
		{checker.P2, "does not match its image", func(r *run) {
			r.crashHandheld(sender, 300*history.Second, history.DiskStale)
			r.repeatEvent(history.JobFinished, "j0", 302*history.Second).Correct = new(false)
		}},
		{checker.P2, "then succeeded", func(r *run) { // a drone with the tombstone takes the job again
			r.releaseWithTombstone(holder, history.Second)
			r.crashHandheld(sender, 300*history.Second, history.DiskStale)
			r.addRecord(holder, 302*history.Second, audit.Event{Kind: audit.Synced, Item: "j0"})
			r.repeatEvent(history.JobFinished, "j0", 303*history.Second).Digest = "other"
		}},
		{checker.P2, "then succeeded", func(r *run) { succeedAgainAfterRollback(r, 1) }},
		{checker.P2, "then succeeded", func(r *run) { // a synced tombstone survives a restart
			r.releaseWithTombstone(holder, history.Second)
			r.restartDrone(holder, 250*history.Second, history.DiskSame)
			succeedAgainAfterRollback(r, 2)
		}},
		{checker.P2, "then succeeded", func(r *run) { // a tombstone counts before its sync
			r.releaseWithTombstone(holder, 301*history.Second-millisecond)
			succeedAgainAfterRollback(r, 2)
		}},
		{checker.P2, "then failed", func(r *run) { crashAfterResultAndRollback(r, 3) }},
		{checker.P2, "then failed", func(r *run) {
			r.releaseWithTombstone(holder, history.Second)
			r.addRecord(holder, 209*history.Second, audit.Event{Kind: audit.Synced, Item: "j0"})
			crashAfterResultAndRollback(r, 4)
		}},
		{checker.P2, "then refused", func(r *run) { // a drone in reach has the tombstone, but no copy
			r.releaseWithTombstone(otherDrone, history.Second)
			redecideAfterRollback(r)
			r.events[len(r.events)-1].Status = job.Refused
		}},
		{checker.P2, "then succeeded", func(r *run) {
			r.releaseWithTombstone(otherDrone, history.Second)
			succeedAgainAfterRollback(r, 2)
		}},
		{checker.P4, "neither accepted nor refused, and failed", func(r *run) {
			r.refuseJob("j0", 3*history.Second)
			failJob(r, "j0")
			r.getEvent(history.JobFinished, "j0").Reason = new(string(job.ReasonDeadline))
		}},
		{checker.P2, "then succeeded", func(r *run) { // the drone had the receipt, and stored no tombstone
			r.addRecord(holder, history.Second, audit.Event{Kind: audit.Released, Item: "j0", HasReceipt: true})
			succeedAgainAfterRollback(r, 2)
		}},
		{checker.P2, "committed 3 outcomes", func(r *run) { // the first timeout is decided anew beside the tombstone of the result
			succeedAfterFailureAndRollback(r)
			r.releaseWithTombstone(holder, 305*history.Second)
			r.crashHandheld(sender, 310*history.Second, history.DiskStale)
			r.repeatEvent(history.JobFinished, "j0", 312*history.Second)
		}},
		{checker.P4, "neither accepted nor refused, and failed", func(r *run) { // an unrelated fault excuses no long deadline
			r.restartDrone(otherDrone, 250*history.Second, history.DiskSame)
			r.getEvent(history.JobSubmitted, "j0").DeadlineMS = 15_000
			r.refuseJob("j0", 15*history.Second)
			failJob(r, "j0")
			r.getEvent(history.JobFinished, "j0").Reason = new(string(job.ReasonDeadline))
		}},
		{checker.P2, "committed 3 outcomes", func(r *run) { succeedAfterTwoRollbacks(r).Digest = "other" }},
		{checker.P1, "ended as unknown", func(r *run) { r.getEvent(history.JobFinished, "j0").Status = job.Unknown }},
		{checker.P2, "then unknown", func(r *run) { succeedAfterFailureAndRollback(r).Status = job.Unknown }},
		{checker.P2, "then succeeded", func(r *run) { // the drone with the result has the tombstone of the failure
			r.releaseWithTombstone(holder, history.Second)
			succeedAfterFailureAndRollback(r)
		}},
		{checker.P2, "then unknown", func(r *run) {
			redecideAfterRollback(r)
			r.events[len(r.events)-1].Status = job.Unknown
		}},
		{checker.P2, "then refused", func(r *run) { // without asking for a tombstone first
			r.crashHandheld(sender, 300*history.Second, history.DiskStale)
			r.repeatEvent(history.JobFinished, "j0", r.events[len(r.events)-1].Time+millisecond).Status = job.Refused
		}},
		{checker.P2, "committed 2 outcomes", func(r *run) {
			r.crashHandheld(sender, 300*history.Second, history.DiskSame)
			r.repeatEvent(history.JobFinished, "j0", 302*history.Second)
		}},
		{checker.P2, "committed 2 outcomes", func(r *run) {
			r.crashHandheld(sender, 300*history.Second, history.DiskEmpty)
			r.repeatEvent(history.JobFinished, "j0", 302*history.Second)
		}},
		{checker.P3, "after the later message m2", func(r *run) {
			r.crashHandheld(recipient, 5*history.Second, history.DiskEmpty)
			r.repeatEvent(history.MessageDelivered, "m1", 9*history.Second)
			r.removeEvents("m1", history.MessageDelivered)
		}},
		{checker.P3, "again at 11s", func(r *run) {
			replayAfterLostDisk(r)
			r.repeatEvent(history.MessageDelivered, "m1", 11*history.Second)
		}},
		{checker.Evidence, "repeats a submitted ID", func(r *run) { r.repeatEvent(history.MessageSubmitted, "m0", 0) }},
		{checker.Evidence, "h0 has 203 of its 204", func(r *run) { r.config.ScheduledCounts = []int{204, 0} }},
		{checker.Evidence, "job_renamed", func(r *run) { r.repeatEvent(history.JobFinished, "j0", 0).Kind = "job_renamed" }},
	} {
		t.Run(test.promise+" "+test.detail, func(t *testing.T) {
			r := newCorrectRun()
			test.modify(r)
			violations := r.checkHistory()
			require.Len(t, violations, 1)
			assert.Equal(t, test.promise, violations[0].Promise)
			assert.Contains(t, violations[0].Detail, test.detail)
		})
	}
}

func TestCheckAcceptsPermittedBehavior(t *testing.T) {
	for name, modify := range map[string]func(*run){
		"correct run":          func(*run) {},
		"1% refused at 2 s":    applyToJobs(2, func(r *run, id string) { r.refuseJob(id, 2*history.Second) }),
		"one explicit failure": applyToJobs(1, failJob),
		"unacknowledged loss":  func(r *run) { r.removeEvents("m2", history.MessageAcknowledged, history.MessageDelivered) },
		"late with allow_late": func(r *run) {
			r.getEvent(history.JobSubmitted, "j0").AllowLate, r.getEvent(history.JobFinished, "j0").Time = true, 9*history.Second
		},
		"sync within tolerance": func(r *run) {
			r.getRecord(audit.Synced, "j0").Time, r.config.ClockTolerance = 201*millisecond, millisecond
		},
		"leases disabled": func(r *run) { r.getRecord(audit.Started, "j0").LeaseRemaining, r.config.LeasesDisabled = 0, true },
		"refusals above the peak rate": func(r *run) {
			applyToJobs(50, func(r *run, id string) { r.refuseJob(id, history.Second) })(r)
			r.config.Jobs.Phases[0].PerS = 20
		},
		"refusals in a surge": func(r *run) {
			applyToJobs(30, func(r *run, id string) {
				r.getEvent(history.JobSubmitted, id).Time = 0
				r.refuseJob(id, history.Second)
			})(r)
			r.config.Jobs.Phases = append(r.config.Jobs.Phases, scenario.Phase{ToS: 1, PerS: 29})
		},
		"open work in a run in progress": func(r *run) {
			r.removeEvents("j0", history.JobFinished)
			r.removeEvents("m2", history.MessageDelivered)
			r.config.SafetyOnly = true
		},
		"recipient stays down": func(r *run) {
			r.removeEvents("m2", history.MessageDelivered)
			r.crashHandheld(recipient, 2*history.Second, "")
		},
		"no load while down": func(r *run) {
			r.config.ScheduledCounts = []int{203, 0, 1}
			r.crashHandheld(thirdHandheld, history.Second, history.DiskSame)
		},
		"one replay after a lost disk":          replayAfterLostDisk,
		"first outcome after a second rollback": func(r *run) { succeedAfterTwoRollbacks(r) },
		"result after a rollback from drones that never learned of the failure": func(r *run) {
			succeedAfterFailureAndRollback(r)
		},
		"second result from a drone that restarted before the sync of its tombstone": func(r *run) {
			r.addRecord(holder, history.Second, audit.Event{Kind: audit.Released, Item: "j0", HasReceipt: true})
			r.restartDrone(holder, 250*history.Second, history.DiskSame)
			succeedAgainAfterRollback(r, 2)
		},
		"second result from a drone whose release had no receipt": func(r *run) {
			r.addRecord(holder, history.Second, audit.Event{Kind: audit.Released, Item: "j0"})
			succeedAgainAfterRollback(r, 2)
		},
		"second result from a drone that lost its tombstone with its disk": func(r *run) {
			r.releaseWithTombstone(holder, history.Second)
			r.restartDrone(holder, 250*history.Second, history.DiskEmpty)
			succeedAgainAfterRollback(r, 2)
		},
		"second result while the drone with the tombstone is out of reach": func(r *run) {
			r.releaseWithTombstone(otherDrone, history.Second)
			r.config.WasInReach = func(_, drone mesh.NodeID, _ history.Micros) bool { return drone != otherDrone }
			succeedAgainAfterRollback(r, 2)
		},
		"four crashes after a rollback without a tombstone": func(r *run) { crashAfterResultAndRollback(r, 4) },
		"refusal after a rollback and a recovery without a tombstone": func(r *run) {
			redecideAfterRollback(r)
			r.events[len(r.events)-1].Status = job.Refused
		},
		"token fenced in an earlier incarnation": func(r *run) {
			r.addRecord(holder, 250*millisecond, audit.Event{Kind: audit.Fenced, Item: "j0", Token: "1"})
			r.events = append(r.events, history.Event{Kind: history.Fault, FaultKind: history.FaultRestart, Time: 255 * millisecond, Drones: []mesh.NodeID{holder}})
			r.addRecord(holder, 260*millisecond, r.getRecord(audit.Started, "j0").Event)
		},
		"requester killed before the acknowledgement": func(r *run) {
			r.removeEvents("j9", history.JobAccepted, history.JobFinished)
			r.crashHandheld(sender, 9*history.Second+millisecond, history.DiskSame)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCorrectRun()
			modify(r)
			assert.Empty(t, r.checkHistory())
		})
	}
}

func TestCheckBoundsTheListedViolations(t *testing.T) {
	r := newCorrectRun()
	applyToJobs(jobCount, func(r *run, id string) { r.getEvent(history.JobFinished, id).Correct = new(false) })(r)
	r.config.IsStable = nil // wrong results also break P5
	violations := r.checkHistory()
	require.Len(t, violations, 51)
	assert.Equal(t, "150 further violations are not listed", violations[50].Detail)
	counts, total := checker.CountViolations(violations)
	assert.Equal(t, map[string]int{checker.P2: jobCount}, counts)
	assert.Equal(t, jobCount, total)
}
