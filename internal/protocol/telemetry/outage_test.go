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

// The expected counts come from the statuses that the handhelds have had, and not from JobTotals.
func TestShareOnTimeEqualsThatOfTheClientsAcrossOutagesAndReplacements(t *testing.T) {
	const spareCount = 3
	for seed := range uint64(20) {
		f, random := newFixture(t, 1+spareCount, Tuning{AlwaysOn: true}), rand.New(rand.NewPCG(seed, 1))
		for index := range spareCount {
			f.Isolate(mesh.DroneID(1 + index))
		}
		f.Run(10 * time.Second)
		var jobCount, onTimeCount uint64
		runJobs := func(statuses ...job.Status) {
			for range 1 + random.IntN(20) {
				status := statuses[random.IntN(len(statuses))]
				f.sampler.RecordJob(status)
				if jobCount++; status.State == job.Succeeded && !status.Late {
					onTimeCount++
				}
				f.Run(time.Duration(random.IntN(1000)) * time.Millisecond)
			}
		}
		for index := range spareCount { // each spare replaces the rescuer's drone, and the post has never heard it
			spare := mesh.DroneID(1 + index)
			runJobs(job.Status{State: job.Refused, Reason: job.ReasonNoCoverage})
			f.Connect(rescuerID, spare)
			f.Run(time.Duration(random.IntN(20)) * time.Second)
			f.Connect(mesh.DroneID(0), spare)
			runJobs(job.Status{State: job.Succeeded}, job.Status{State: job.Succeeded, Late: true}, job.Status{State: job.Failed})
			f.Run(15 * time.Second)
			f.Isolate(spare)
			if random.IntN(2) == 0 {
				node := f.rescuer.node.Restart()
				f.rescuer = testNode{Network: node.Network, node: node}
				f.sampler = NewSampler(node.Environment, f.rescuer)
				node.OnTick = f.sampler.Tick
			}
		}
		for _, sample := range f.collector.GetPicture().Samples {
			jobCount, onTimeCount = jobCount-sample.Jobs.GetCount(), onTimeCount-sample.Jobs.GetOnTimeCount()
		}
		require.Zero(t, int64(jobCount), "seed %d: outcomes that the console lacks", seed)
		require.Zero(t, int64(onTimeCount), "seed %d: timely outcomes that the console lacks", seed)
	}
}

func TestOutcomesFromBeforeTheSubscriptionDoNotCount(t *testing.T) {
	f := newFixture(t, 2, Tuning{})
	f.Disconnect(mesh.DroneID(0), mesh.DroneID(1))
	f.sampler.RecordJob(job.Status{State: job.Failed})
	f.Run(5 * time.Second)
	f.collector.Watch()
	f.Run(20 * time.Second)
	f.Connect(mesh.DroneID(0), mesh.DroneID(1))
	f.Run(20 * time.Second)
	picture := f.collector.GetPicture()
	require.EqualValues(t, 1, picture.Drones[1].Jobs.FailedCount)
	for _, sample := range picture.Samples {
		require.Zero(t, sample.Jobs.GetCount())
	}
}
