package telemetry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueOutcomesAreLostWithTheirDrone(t *testing.T) {
	knownissue.Expect(t, "a handheld gives each outcome to one drone, which keeps it only in memory")
	f := newFixture(t, 2, Tuning{AlwaysOn: true})
	f.Run(10 * time.Second)
	f.Disconnect(mesh.DroneID(0), mesh.DroneID(1))
	f.sampler.RecordJob(job.Status{State: job.Refused, Reason: job.ReasonNoCoverage})
	f.Run(20 * time.Second)
	f.startDrone(f.drones[1].Restart())
	f.Connect(mesh.DroneID(0), mesh.DroneID(1))
	f.Run(40 * time.Second)
	var total JobTotals
	for _, sample := range f.collector.GetPicture().Samples {
		total.addDifference(&sample.Jobs, &JobTotals{})
	}
	require.EqualValues(t, 1, total.RefusedCount, "the console does not count the refusal")
}
