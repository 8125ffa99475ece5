package simulator

import (
	"testing"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// submitJobBesideBacklog fills four drones with messages to an absent recipient, some of them urgent. It then destroys
// lostDrones, submits an allow_late job of 1% of a drone's capacity, and runs for two minutes.
func submitJobBesideBacklog(t *testing.T, lostDrones ...mesh.NodeID) (*fixture, *history.Job) {
	f := newFixture(t, 2, "tuning: {custody: {capacity_bytes: 1000000}}")
	f.isOffline[recipient] = true
	for index := range 300 {
		f.SendMessage(sender, message.Request{Recipients: []mesh.NodeID{recipient}, Content: message.Content{Body: make([]byte, 6000), Urgent: index%30 == 29}})
		f.Run(20 * time.Millisecond)
	}
	f.Run(20 * time.Second)
	for _, drone := range lostDrones {
		f.Kill(drone)
		f.Run(RepairLimit)
	}
	submitted := f.SubmitJob(sender, 10_000, standardDeadline, true)
	f.RunUntil(2*time.Minute, func() bool { return submitted.GetOutcome() != nil })
	return f, submitted
}

func TestBacklogOfAnAbsentRecipientLeavesSpaceForJobs(t *testing.T) {
	t.Parallel()
	f, submitted := submitJobBesideBacklog(t)
	f.requireOutcome(submitted, job.Succeeded)
}

func TestJobThatWaitsForFullDronesRunsWhenTheRecipientReturns(t *testing.T) {
	t.Parallel()
	f, submitted := submitJobBesideBacklog(t, mesh.DroneID(2), mesh.DroneID(3))
	f.finish()
	f.requireOutcome(submitted, job.Succeeded)
}

func TestKnownIssueRepairedBacklogLeavesNoSpaceForJobs(t *testing.T) {
	knownissue.Expect(t, "repairs may fill a drone entirely, and jobs have no reserve")
	f, submitted := submitJobBesideBacklog(t, mesh.DroneID(2), mesh.DroneID(3))
	f.requireOutcome(submitted, job.Succeeded)
}
