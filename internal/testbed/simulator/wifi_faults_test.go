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
	for _, name := range []string{"message_copies_postponed", "access_handovers", "custody_repairs", "trial_fault_radar", "trial_fault_saturated_channel"} {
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
