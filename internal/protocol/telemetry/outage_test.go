package telemetry

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

func TestOutcomesOfOutagesAndRestartsCountOnce(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newFixture(t, 2, Tuning{AlwaysOn: true}), rand.New(rand.NewPCG(seed, 0))
		var expected, total JobTotals
		f.Run(10 * time.Second)
		for range 3 {
			isolated := []mesh.NodeID{rescuerID, mesh.DroneID(0)}[random.IntN(2)]
			f.Disconnect(isolated, mesh.DroneID(1))
			if random.IntN(2) == 0 {
				f.startDrone(f.drones[1].Restart())
			}
			for range 1 + random.IntN(20) {
				f.sampler.RecordJob(job.Status{State: job.Refused, Reason: job.ReasonNoCoverage})
				expected.RefusedCount++
				f.Run(time.Second)
			}
			f.Connect(isolated, mesh.DroneID(1))
			f.Run(40 * time.Second)
		}
		for _, sample := range f.collector.GetPicture().Samples {
			total.addDifference(&sample.Jobs, &JobTotals{})
		}
		require.Equal(t, expected, total, "seed %d", seed)
	}
}
