package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// newSwarmWithCores has one drone for each of coreCounts.
func newSwarmWithCores(t *testing.T, coreCounts ...int) *testSwarm {
	s := newTestSwarm(t, len(coreCounts))
	for index, coreCount := range coreCounts {
		drone := s.drones[mesh.DroneID(index)]
		drone.runner.coreCount, drone.worker.coreCount = coreCount, coreCount
	}
	s.setTuning(s.tuning)
	s.Run(2 * idleLoadInterval)
	return s
}

func TestFurtherCoreIsUsedOnlyForAGain(t *testing.T) {
	divide := func(whole, half time.Duration, maxCoreCount int) demand {
		return divideAmongCores(Estimate{Total: whole}, Estimate{Total: whole}, Estimate{Total: half}, maxCoreCount)
	}
	const ms = time.Millisecond
	require.Equal(t, demand{Estimate{Total: 160 * ms}, 3}, divide(420*ms, 225*ms, 3))
	require.Equal(t, 6, divide(420*ms, 225*ms, 64).coreCount)
	require.Equal(t, maxSubpartCount, divide(time.Minute, 31*time.Second, 64).coreCount)
	require.Equal(t, demand{Estimate{Total: 21 * ms}, 1}, divide(21*ms, 14*ms, 64), "a fast scan")
	require.Equal(t, 1, divide(420*ms, 420*ms, 64).coreCount, "a kind whose parts cost as much as the whole")
	require.Equal(t, 1, divide(420*ms, 0, 64).coreCount, "a job that cannot be divided")
}

func TestIdleDroneDividesAScanAmongItsCores(t *testing.T) {
	s := newSwarmWithCores(t, 3, 3)
	var coreCounts []int
	s.onStart = func(node *harness.Node) {
		executions := s.drones[node.Environment.Self.ID].runner.executions
		coreCounts = append(coreCounts, executions[len(executions)-1].CoreCount)
	}
	s.requireSuccess(s.submitJob(newImageRequest()))
	require.Contains(t, coreCounts, 3)
}

// countOnTime offers jobs at four times the capacity of two drones with one core each, and requires that no admitted one fails.
func countOnTime(s *testSwarm, request Request) (count int) {
	request.Input = request.Input[:10_000]
	var ids []ID
	for range 600 {
		ids = append(ids, s.submitJob(request))
		s.Run(executionTime / 8)
	}
	for _, id := range ids {
		status := s.waitForState(id, time.Minute, State.IsFinal)
		require.NotEqual(s.t, Failed, status.State)
		if status.State == Succeeded && !status.Late {
			count++
		}
	}
	return count
}

func TestThreeCoresAdmitAndFinishThreeTimesTheJobs(t *testing.T) {
	for name, request := range map[string]Request{"scans": newImageRequest(), "commands": newRequest()} {
		single, triple := countOnTime(newSwarmWithCores(t, 1, 1), request), countOnTime(newSwarmWithCores(t, 3, 3), request)
		require.Greater(t, float64(triple), 2.7*float64(single), name)
	}
}

func TestLongCommandLeavesTheOtherCoresToNewJobs(t *testing.T) {
	s, long := newSwarmWithCores(t, 3, 3), newRequest()
	long.Deadline = time.Hour
	for _, drone := range s.drones {
		drone.runner.estimateFactor = 100
	}
	s.Run(2 * idleLoadInterval)
	s.waitUntilAccepted(s.submitJob(long))
	s.waitUntilAccepted(s.submitJob(long))
	require.True(t, s.RunUntil(time.Second, func() bool { return s.countEvents(audit.Started) == 2 }))
	for _, drone := range s.drones {
		drone.runner.estimateFactor = 1
	}
	s.Run(2 * idleLoadInterval)
	for _, request := range []Request{newRequest(), newImageRequest()} {
		require.Less(t, s.requireSuccess(s.submitJob(request)).Timing.Committed, 2*executionTime)
	}
}

func TestServerBehindADroneTakesTheWorkThatTheDroneCannot(t *testing.T) {
	s, server := newSwarmWithCores(t, 1, 64), mesh.DroneID(1)
	s.Disconnect(mesh.HandheldID(0), server)
	require.Greater(t, countOnTime(s, newImageRequest()), 590)
}
