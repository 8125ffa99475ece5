package simulator

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// restoreOpenJobs puts back an image on which finished jobs are open. Each drone may have lost its tombstones, or be out of reach for a while.
func (t *trial) restoreOpenJobs() []string {
	requester := t.handhelds[0].id
	t.startTraffic()
	t.Run(3 * time.Second)
	t.StopLoad()
	if t.random.IntN(3) == 0 {
		t.setOffline(requester, 4*time.Second)
		t.Run(3 * time.Second)
	}
	for range 6 {
		t.SubmitJob(requester, 12_000, drawChoice(t.random, 3*time.Second, 20*time.Second), t.random.IntN(2) == 0)
		t.Run(t.drawDuration(0, 40*time.Millisecond))
	}
	t.counters["trial_restored_open_jobs"] = uint64(t.handhelds[0].handheld.Jobs.GetOpenCount())
	t.SnapshotDisk(requester)
	if violations := t.CheckCompletion(); len(violations) > 0 {
		return violations
	}
	t.Run(maxDisorderDelay)
	wipedShare, hiddenShare := drawChoice(t.random, 0, 0.5, 1), drawChoice(t.random, 0, 0.5)
	for _, drone := range t.drones {
		if t.random.Float64() < wipedShare {
			t.Restart(scenario.DiskEmpty, drone.id)
		} else if t.random.Float64() < hiddenShare {
			t.setOffline(drone.id, t.drawDuration(time.Second, 15*time.Second))
		}
	}
	t.Run(time.Second)
	t.Restart(scenario.DiskStale, requester)
	t.Run(20 * time.Second)
	return t.CheckCompletion()
}

func TestImageWithOpenJobsIsRestored(t *testing.T) {
	t.Parallel()
	counters := mesh.Counters{}
	runRestoreTrial := func(seed uint64, log io.Writer) TrialResult {
		current := newTrial(seed, log)
		return current.runChecks(seed, false, current.restoreOpenJobs)
	}
	RunTrials(t.Context(), 80, 20, 2, runRestoreTrial, func(result TrialResult) { // in seed 89, only a third holder keeps its disk
		if len(result.Violations) > 0 {
			t.Errorf("seed %d: %q", result.Seed, result.Violations)
		}
		counters.Add(result.Counters)
	})
	require.Positive(t, counters["trial_restored_open_jobs"])
}
