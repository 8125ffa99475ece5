package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// The disks are slow, so the scan ends before either copy is synced.
func TestExecutionBeginsBeforeAndResultFollowsBothSyncs(t *testing.T) {
	for split, expectedParts := range map[string][]string{job.SplitNever: {""}, job.SplitAlways: {"1/2", "2/2"}} {
		f := newReferenceFixture(t, 1, "tuning.job.split="+split)
		for _, current := range f.drones {
			current.machine.extraSyncLatency = 150 * time.Millisecond
		}
		record := f.SubmitJob(sender, standardJobBytes, standardDeadline, false)
		f.requireSuccesses([]*history.Job{record})
		var parts []string
		syncs := findRecords(record, audit.Synced)
		for _, stopped := range findRecords(record, audit.Stopped) {
			parts = append(parts, stopped.Part)
			require.Less(t, stopped.Time, syncs[0].Time)
		}
		require.ElementsMatch(t, expectedParts, parts)
		require.Greater(t, record.GetFinishTime(), syncs[1].Time)
	}
}

func TestCrashOfEitherDroneAtEveryRow(t *testing.T) {
	const sizeBytes, step = 120_000, 2 * mesh.TickInterval
	for _, split := range []string{job.SplitNever, job.SplitAlways} {
		startJob := func(t *testing.T) (*fixture, *history.Job) {
			f := newReferenceFixture(t, 1, "tuning.job.split="+split)
			return f, f.SubmitJob(sender, sizeBytes, standardDeadline, false)
		}
		reference, referenceJob := startJob(t)
		reference.waitUntil(time.Second, "result", func() bool { return referenceJob.GetOutcome() != nil })
		require.Equal(t, split == job.SplitAlways, reference.GetCounters()["job_splits"] == 1)
		for _, target := range referenceJob.Accepted.Drones {
			for _, disk := range []scenario.Disk{scenario.DiskSame, diskNone} {
				t.Run(fmt.Sprint(split, "/", target, "/", disk), func(t *testing.T) {
					t.Parallel()
					for delay := step; delay <= reference.Now(); delay += step {
						f, record := startJob(t)
						f.Run(delay)
						f.Kill(target)
						if disk != diskNone {
							f.Run(100 * time.Millisecond)
							f.Restart(disk, target)
						}
						f.finish(delay)
						f.requireOutcome(record, job.Succeeded, delay)
					}
				})
			}
		}
	}
}

func TestHolderOfASplitJobPausedPastTakeoverDoesNotContinue(t *testing.T) {
	f := newFixture(t, 3, "tuning: {job: {split: always}}")
	record, holder, standby := f.startJob(2*time.Second, 10*time.Second, false)
	f.Apply(scenario.Event{Kind: scenario.EventPause, ForS: 0.9}, holder)
	f.finish()
	f.requireOutcome(record, job.Succeeded)
	require.Len(t, findRecords(record, audit.Takeover), 1)
	require.Equal(t, standby, record.GetOutcome().Details.Holder)
	for _, stopped := range findRecords(record, audit.Stopped) {
		require.False(t, stopped.Drone == holder && stopped.Part == "1/2" && stopped.Completed)
	}
}

func TestTakeoverIsPromptSoonAfterAPauseOfTheHolder(t *testing.T) {
	f := newReferenceFixture(t, 1, "tuning.job.split=never")
	for _, id := range f.listDrones() {
		f.Apply(scenario.Event{Kind: scenario.EventPause, ForS: 1.3}, id)
		f.Run(500 * time.Millisecond)
	}
	f.Run(1500 * time.Millisecond)
	record := f.SubmitJob(sender, standardJobBytes, standardDeadline, false)
	f.waitUntil(2*time.Second, "acceptance", func() bool { return len(findRecords(record, audit.Holding)) > 0 })
	f.Kill(findRecords(record, audit.Holding)[0].Drone)
	f.waitUntil(time.Second, "takeover", func() bool { return len(findRecords(record, audit.Takeover)) > 0 })
	f.requireSuccesses([]*history.Job{record})
}

func TestStandbyWorksAheadOfItsTakeover(t *testing.T) {
	f := newReferenceFixture(t, 1, "tuning.job.split=always", "radio.handheld.device_mbit=50", "radio.drone.rate_mbit=50")
	record := f.SubmitJob(sender, standardJobBytes, standardDeadline, false)
	f.waitUntil(time.Second, "acceptance", func() bool { return len(findRecords(record, audit.Holding)) > 0 })
	f.Kill(findRecords(record, audit.Holding)[0].Drone)
	f.requireSuccesses([]*history.Job{record})
	takeovers, starts := findRecords(record, audit.Takeover), findRecords(record, audit.Started)
	require.Len(t, takeovers, 1)
	require.Len(t, starts, 3, "the holder's part, and both parts on the standby")
	require.Less(t, starts[2].Time, takeovers[0].Time)
}

// Half a scan leaves the processor idle for almost half of the upload. Four jobs have eight parts for six drones.
func TestOverlappingUploadsAreAllScannedWhileTheyArrive(t *testing.T) {
	const jobCount = 4
	f := newReferenceFixture(t, jobCount, "tuning.job.split=always", "tuning.job.disable_hand_over=true")
	var records []*history.Job
	for index := range jobCount {
		records = append(records, f.SubmitJob(mesh.HandheldID(index), standardJobBytes, standardDeadline, false))
		f.Run(30 * time.Millisecond)
	}
	f.Run(40 * time.Millisecond)
	require.EqualValues(t, jobCount, f.GetCounters()["job_splits"])
	require.Empty(t, findRecords(records[0], audit.Synced))
	f.requireSuccesses(records)
	for _, record := range records {
		require.Less(t, findRecords(record, audit.Started)[1].Time, findRecords(records[0], audit.Synced)[0].Time)
	}
}
