package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// Every execution of JobKind has a different result, and the swarm checks that the committed bytes never change.
func TestHolderAndStandbyBothFinishNondeterministicJob(t *testing.T) {
	f := newFixture(t, 3, "")
	record, holder, _ := f.startJob(150*time.Millisecond, 10*time.Second, false)
	f.isOffline[holder], f.isOffline[sender] = true, true
	f.waitUntil(3*time.Second, "second result", func() bool { return countCompletions(record) == 2 })
	f.finish()
	f.Restart(scenario.DiskSame, sender)
	f.finish()
	f.requireOutcome(record, job.Succeeded)
}

func TestResultUnderStaleTokenIsFenced(t *testing.T) {
	f := newFixture(t, 3, neverSplit)
	record, holder, standby := f.startJob(time.Second, 10*time.Second, false)
	f.Run(850 * time.Millisecond)
	f.isOffline[holder] = true
	f.waitUntil(time.Second, "takeover", func() bool { return len(findRecords(record, audit.Takeover)) == 1 })
	f.Run(100 * time.Millisecond)
	require.Equal(t, 1, countCompletions(record))
	f.isOffline[holder], f.isOffline[standby] = false, true
	f.waitUntil(3*time.Second, "outcome", func() bool { return record.GetOutcome() != nil })
	f.finish()
	f.requireOutcome(record, job.Succeeded)
	require.Positive(t, record.GetOutcome().Details.FencedResults)
}

// The requester's disk is slow, so a result often arrives while a failure is being synced.
func TestResultRacesTheDeadline(t *testing.T) {
	const deadline = time.Second
	countByState := map[job.State]int{}
	for resumeAt := deadline - 250*time.Millisecond; resumeAt < deadline+50*time.Millisecond; resumeAt += 5 * mesh.TickInterval {
		f := newFixture(t, 2, "")
		record, _, _ := f.startJob(100*time.Millisecond, deadline, false)
		f.getNode(sender).machine.extraSyncLatency = 200 * time.Millisecond
		f.isOffline[sender] = true
		f.Run(resumeAt - f.Now())
		f.finish(resumeAt)
		f.Restart(scenario.DiskSame, sender)
		f.finish(resumeAt)
		require.Len(t, record.Outcomes, 1)
		countByState[record.GetOutcome().Status]++
	}
	require.Positive(t, countByState[job.Succeeded])
	require.Positive(t, countByState[job.Failed])
}

func TestLongLateJobWhoseRequesterIsAwayWhileItsHolderDies(t *testing.T) {
	f := newFixture(t, 3, "")
	record, holder, _ := f.startJob(10*time.Second, 3*time.Second, true)
	f.Kill(sender)
	f.Run(4 * time.Second)
	f.Kill(holder)
	f.waitUntil(20*time.Second, "result", func() bool { return countCompletions(record) == 1 })
	f.Run(time.Minute)
	f.CheckRedundancy()
	f.Restart(scenario.DiskSame, sender)
	f.finish()
	f.requireOutcome(record, job.Succeeded)
	require.Equal(t, 1, countCompletions(record))
}

// After both original drones have left, the token may name a drone that no longer has the job.
func TestJobFinishesAfterBothOfItsDronesHandItOver(t *testing.T) {
	for _, tuning := range []string{neverSplit, ""} {
		f := newFixture(t, 3, tuning)
		record, holder, standby := f.startJob(5*time.Second, time.Minute, false)
		f.Apply(scenario.Event{Kind: scenario.EventDrain}, holder)
		f.waitUntil(5*time.Second, "takeover", func() bool { return len(findRecords(record, audit.Takeover)) > 0 })
		f.Apply(scenario.Event{Kind: scenario.EventDrain}, standby)
		f.waitUntil(scenario.DrainLimit, "outcome", func() bool { return record.GetOutcome() != nil })
		f.requireOutcome(record, job.Succeeded)
		f.Restart(scenario.DiskEmpty, holder, standby) // if they were the middle column, the ladder is split
		f.finish(tuning)
	}
}

func TestRequesterBackWithStaleDiskAdoptsItsOutcome(t *testing.T) {
	f := newFixture(t, 3, "")
	record, _, _ := f.startJob(200*time.Millisecond, 3*time.Second, false)
	f.SnapshotDisk(sender)
	f.finish()
	committed, _ := f.GetHandheld(sender).Jobs.Find(record.ID)
	f.Run(10 * time.Second)
	f.Restart(scenario.DiskStale, sender)
	f.finish()
	adopted, _ := f.GetHandheld(sender).Jobs.Find(record.ID)
	require.Equal(t, job.Succeeded, adopted.State)
	require.Equal(t, committed.Output, adopted.Output)
}

func TestRequesterBackWithEmptyDiskReleasesItsJobs(t *testing.T) {
	f := newFixture(t, 3, "")
	record, _, _ := f.startJob(time.Second, 3*time.Second, true)
	f.Restart(scenario.DiskEmpty, sender)
	f.finish()
	require.Empty(t, record.Outcomes)
}

func TestLeasesSoonAfterAPauseLeaveTimeForATakeover(t *testing.T) {
	for _, recoveryTime := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second} {
		f := newReferenceFixture(t, 1)
		first := f.SubmitJob(sender, standardJobBytes, time.Minute, false)
		f.waitUntil(time.Second, "acceptance", func() bool { return first.Accepted != nil })
		f.Apply(scenario.Event{Kind: scenario.EventPause, ForS: 1.3}, first.Accepted.Drones...)
		f.Run(1300*time.Millisecond + recoveryTime)
		for _, record := range f.submitStandardJobs(10, 200*time.Millisecond, standardDeadline) {
			for _, started := range findRecords(record, audit.Started) {
				require.Less(t, started.LeaseRemaining, standardDeadline/2, recoveryTime)
			}
		}
	}
}
