package simulator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// requireAdmittedJobsSucceed offers 80 jobs a second for 25 s, and pauses all nodes for stallDuration every 3 to 6 s.
// Like the field trial long_stalls, it exempts a job that was paused for longer than its predicted slack.
func requireAdmittedJobsSucceed(t *testing.T, stallDuration time.Duration) {
	const handheldCount, jobsPerSecond, loadDuration = 6, 80, 25 * time.Second
	f, random := newReferenceFixture(t, handheldCount), rand.New(rand.NewPCG(1, 0))
	var stallTimes []time.Duration
	for f.Now() < loadDuration {
		for end := f.Now() + 3*time.Second + time.Duration(random.Int64N(int64(3*time.Second))); f.Now() < end; {
			f.SubmitJob(mesh.HandheldID(random.IntN(handheldCount)), standardJobBytes, standardDeadline, false)
			f.Run(time.Duration(random.ExpFloat64() * float64(time.Second) / jobsPerSecond))
		}
		stallTimes = append(stallTimes, f.Now())
		f.Apply(scenario.Event{Kind: scenario.EventPause, ForS: scenario.Seconds(stallDuration.Seconds())}, f.ListNodes()...)
		f.Run(stallDuration)
	}
	f.finish()
	successCount, failureCount := 0, 0
	for _, record := range f.Index.Jobs {
		if record.GetOutcome().Status == job.Succeeded {
			successCount++
		} else if record.GetOutcome().Status == job.Failed {
			status, err := f.GetHandheld(record.Submitted.Handheld).Jobs.Find(record.ID)
			require.NoError(t, err)
			submitTime, pausedDuration := time.Duration(record.Submitted.Time)*time.Microsecond, time.Duration(0)
			for _, stallTime := range stallTimes {
				pausedDuration += max(0, min(stallTime+stallDuration, submitTime+standardDeadline)-max(stallTime, submitTime))
			}
			if status.Reason != job.ReasonDeadline || pausedDuration <= standardDeadline-status.Placement.PredictedFinish {
				failureCount++
			}
		}
	}
	require.Greater(t, successCount, 300)
	require.Zero(t, failureCount, "jobs failed although the stalls were within their predicted slack; %d succeeded", successCount)
}

func TestAdmittedJobsSucceedInASurgeWithShortStalls(t *testing.T) {
	t.Parallel()
	requireAdmittedJobsSucceed(t, 300*time.Millisecond)
}

func TestKnownIssueSurgeWithLongStallsFailsAdmittedJobs(t *testing.T) {
	knownissue.Expect(t, "a job that runs past its predicted finish into a stall misses its deadline")
	requireAdmittedJobsSucceed(t, 2*time.Second)
}
