package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestRandomFaultTrialsOnWiFi(t *testing.T) {
	t.Parallel()
	counters := mesh.Counters{}
	RunTrials(t.Context(), 1, 7, 2, RunWiFiTrial, func(result TrialResult) { // the long ladders of seeds 0 and 8 are slow
		if len(result.Violations) > 0 {
			t.Error(result.FormatFailure("--wifi"))
		}
		counters.Add(result.Counters)
	})
	for _, name := range []string{"message_copies_postponed", "access_handovers", "custody_repairs", "trial_fault_radar", "trial_fault_saturated_channel", "transfer_overheard_chunks"} {
		require.Positive(t, counters[name], name)
	}
}

func TestJobAndMaydayOutliveTheOnlyDroneOfTheirHandheld(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 4, 8, 14, 30, 60, 120, 200, 300} {
		f := newAccessFixture(t, 1800, stationaryDrones, "{name: team, count: 3}", nil)
		f.Run(5 * time.Second)
		drone := f.findDroneOf(sender)
		submitted, text := f.SubmitJob(sender, 400_000, standardDeadline, true), f.sendText(100)
		mayday := f.SendMessage(sender, message.Request{Content: message.Content{
			Channel: message.AllHands, ContentType: client.ContentTypeMayday, Body: []byte("{}"), Urgent: true,
		}})
		f.Run(delay * time.Millisecond)
		f.Kill(drone)
		f.waitUntil(10*time.Second, "result and delivery", func() bool { return submitted.GetOutcome() != nil && mayday.GetLatency() != history.Never })
		t.Logf("killed after %d ms: the job took %v, the mayday %v", delay, submitted.GetLatency().Duration(), mayday.GetLatency().Duration())
		f.finish(delay)
		f.requireOutcome(submitted, job.Succeeded, delay)
		f.requireDeliveredOnce(text)
	}
}

// The handheld needs seconds to find a drone after its start, and the drones with the tombstone are in reach all the time.
func TestRolledBackJobThatWasNeverSentAdoptsItsOutcomeOnWiFi(t *testing.T) {
	t.Parallel()
	f := newAccessFixture(t, 1800, stationaryDrones, "{name: team, count: 1}", nil)
	for range 20 { // each start scans the channels from a random one
		f.Run(5 * time.Second)
		f.isOffline[sender] = true
		f.waitUntil(5*time.Second, "loss of the link", func() bool { return f.findDroneOf(sender) == 0 })
		f.isOffline[sender] = false
		submitted := f.SubmitJob(sender, 20_000, standardDeadline, false)
		f.Run(20 * time.Millisecond)
		require.Zero(t, f.findDroneOf(sender))
		f.SnapshotDisk(sender)
		f.waitUntil(5*time.Second, "outcome", func() bool { return submitted.GetOutcome() != nil })
		f.requireOutcome(submitted, job.Succeeded)
		f.Run(2 * time.Second)
		f.Restart(scenario.DiskStale, sender)
		ledger := f.getNode(sender).handheld.Jobs
		require.Equal(t, 1, ledger.GetOpenCount())
		f.waitUntil(15*time.Second, "outcome after the rollback", func() bool { return ledger.GetOpenCount() == 0 })
		status, err := ledger.Find(submitted.ID)
		require.NoError(t, err)
		require.Equal(t, job.Succeeded, status.State)
	}
	f.finish()
}
