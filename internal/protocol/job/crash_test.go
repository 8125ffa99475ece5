package job

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func (s *testSwarm) requireCrashFailure(id ID) {
	s.t.Helper()
	status := s.waitForState(id, time.Minute, State.IsFinal)
	require.Equal(s.t, []any{Failed, ReasonExecutorCrashed}, []any{status.State, status.Reason})
	s.requireEmptyStores()
	for _, drone := range s.drones {
		for stored, err := range drone.Store.Read(store.KeyRange{Prefix: crashPrefix}) {
			s.t.Errorf("the crash count %q remains, with error %v", stored.Key, err)
		}
	}
}

func TestJobThatKillsItsExecutorFailsAfterTwoTries(t *testing.T) {
	for _, isRequesterAway := range []bool{false, true} {
		s, request := newTestSwarm(t, 4), newRequest()
		request.Kind, request.AllowLate = crashingKind, true
		id := s.submitJob(request)
		s.waitUntilAccepted(id)
		if isRequesterAway {
			s.Isolate(id.Requester.ID)
			s.Run(10 * time.Second)
			s.ConnectAll()
		}
		s.requireCrashFailure(id)
		require.Equal(t, 2, s.countEvents(audit.Started))
		s.requireSuccess(s.submitJob(newRequest()))
	}
}

func TestJobThatKillsItsDroneFailsAfterFourTries(t *testing.T) {
	for _, request := range []Request{newRequest(), newImageRequest()} {
		s, deathCount := newTestSwarm(t, 4), 0
		s.setTuning(Tuning{Split: SplitNever})
		s.onStart = func(node *harness.Node) {
			deathCount++
			s.After(50*time.Millisecond, func() {
				node.Crash()
				s.After(100*time.Millisecond, func() { s.startDrone(node.Restart()) })
			})
		}
		request.AllowLate = true
		s.requireCrashFailure(s.submitJob(request))
		require.Equal(t, 4, deathCount)
	}
}

func TestSplitJobSurvivesThreePowerLossesOfBothDrones(t *testing.T) {
	s, request := newTestSwarm(t, 2), newImageRequest()
	request.AllowLate = true
	id := s.submitJob(request)
	drones := s.waitUntilAccepted(id).Drones
	for range 3 {
		require.True(t, s.RunUntil(5*time.Second, func() bool { return s.countEvents(audit.Started) > 0 }))
		s.Run(30 * time.Millisecond)
		for _, drone := range drones {
			s.startDrone(s.drones[drone].Restart())
		}
	}
	s.requireSuccess(id)
}

func TestJobSurvivesASeriesOfPowerLossesThatOutpaceItsExecution(t *testing.T) {
	for _, droneCount := range []int{2, 3} {
		for _, split := range []string{SplitNever, ""} {
			s, request := newTestSwarm(t, droneCount), newImageRequest()
			s.setTuning(Tuning{Split: split})
			request.AllowLate = true
			id := s.submitJob(request)
			s.waitUntilAccepted(id)
			for range 2 * maxCrashCount {
				s.RunUntil(5*time.Second, func() bool { return s.countEvents(audit.Started) > 0 })
				s.Run(30 * time.Millisecond)
				for index := range droneCount {
					s.startDrone(s.drones[mesh.DroneID(index)].Restart())
				}
			}
			s.requireSuccess(id)
		}
	}
}

type isolatingRunner struct{ *digestRunner }

func (isolatingRunner) IsIsolated(string) bool { return true }

func newIsolatingSwarm(t *testing.T, droneCount int) *testSwarm {
	s := newTestSwarm(t, 0)
	s.wrapRunner = func(runner *digestRunner) Runner { return isolatingRunner{runner} }
	for index := range droneCount {
		s.startDrone(s.AddNode(mesh.DroneID(index)))
	}
	s.ConnectAll()
	s.Run(time.Second)
	return s
}

func TestIsolatedJobSurvivesPowerLossesThatEachInterruptItsExecution(t *testing.T) {
	for _, droneCount := range []int{2, 3} {
		s, request := newIsolatingSwarm(t, droneCount), newImageRequest()
		request.AllowLate = true
		id := s.submitJob(request)
		s.waitUntilAccepted(id)
		for range 4 * maxCrashCount {
			require.True(t, s.RunUntil(time.Minute, func() bool { return s.countEvents(audit.Started) > 0 }), s.getStatus(id).Reason)
			s.Run(30 * time.Millisecond)
			for index := range droneCount {
				s.startDrone(s.drones[mesh.DroneID(index)].Restart())
			}
		}
		s.requireSuccess(id)
	}
}

func TestIsolatedJobThatAlwaysCrashesStillEnds(t *testing.T) {
	s, request := newIsolatingSwarm(t, 2), newRequest()
	request.Kind, request.AllowLate = crashingKind, true
	s.requireCrashFailure(s.submitJob(request))
	require.Equal(t, 2, s.countEvents(audit.Started))

	deathCount := 0
	s.onStart = func(node *harness.Node) {
		deathCount++
		s.After(50*time.Millisecond, func() {
			node.Crash()
			s.After(100*time.Millisecond, func() { s.startDrone(node.Restart()) })
		})
	}
	request.Kind = digestKind
	id := s.submitJob(request)
	s.waitForState(id, 10*time.Minute, State.IsFinal)
	s.requireCrashFailure(id)
	require.Less(t, deathCount, (maxCrashCount+1)*deathsPerCrash)
}

func TestStalledExecutorCostsATakeover(t *testing.T) {
	s, request := newTestSwarm(t, 3), newRequest()
	id := s.submitJob(request)
	holder := s.drones[s.waitUntilAccepted(id).Placement.Holder]
	holder.runner.isStalled = true
	require.Less(t, s.requireSuccess(id).Timing.Committed, time.Second)
	require.Equal(t, 1, s.countEvents(audit.Takeover))
	require.Contains(t, holder.Environment.Faults, "executor")
	for range 5 {
		s.requireSuccess(s.submitJob(request))
	}
	holder.runner.isStalled = false
	s.Run(stallFaultDuration + time.Second)
	require.Empty(t, holder.Environment.Faults)
}

func TestDeliberateStopsCountAsNoCrashes(t *testing.T) {
	s, request := newTestSwarm(t, 2), newLateRequest()
	request.Work.Rows = int(5 * time.Second / rowTime)
	s.drones[mesh.DroneID(1)].runner.kinds = []string{failingKind}
	s.Run(time.Second)
	id := s.submitJob(request)
	for range 2 * maxCrashCount {
		holder := s.drones[mesh.DroneID(0)]
		require.True(t, s.RunUntil(10*time.Second, func() bool { return len(holder.runner.executions) > 0 }))
		holder.custody.Drain()
		s.Run(time.Second)
		s.startDrone(holder.Restart())
	}
	require.Equal(t, Succeeded, s.waitForState(id, time.Minute, State.IsFinal).State)
}

func TestDroneThatCannotExecuteLeavesItsJobsToOthers(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.AllowLate = true
	for _, drone := range s.drones {
		drone.runner.getOutput = func(*digestExecution) ([]byte, error) {
			return nil, fmt.Errorf("%w: no space left on device", ErrExecutorUnavailable)
		}
	}
	first := s.submitJob(request)
	s.Run(time.Minute)
	require.Equal(t, Accepted, s.getStatus(first).State)
	s.drones[mesh.DroneID(1)].runner.getOutput = nil
	s.requireSuccess(first)
	for range 30 {
		require.Equal(t, mesh.DroneID(1), s.requireSuccess(s.submitJob(newRequest())).Placement.Holder)
	}
	broken := s.drones[mesh.DroneID(0)]
	require.Contains(t, broken.Environment.Faults["executor"], "no space left on device")
	broken.runner.getOutput = nil
	s.Run(stallFaultDuration + time.Second)
	require.Empty(t, broken.Environment.Faults)
}

func TestInputThatFillsEveryTemporaryDirectoryFails(t *testing.T) {
	s := newTestSwarm(t, 2)
	for _, drone := range s.drones {
		drone.runner.getOutput = failForLackOfSpace
	}
	require.Equal(t, ReasonExecutorCrashed, s.waitForState(s.submitJob(newLateRequest()), time.Minute, State.IsFinal).Reason)
}

func failForLackOfSpace(*digestExecution) ([]byte, error) {
	return nil, fmt.Errorf("%w: %w: no space left on device\nstderr: private", ErrExecutorUnavailable, ErrExecutorDied)
}

func (s *testSwarm) runOversizedJob() Status {
	for _, drone := range s.drones {
		drone.runner.getOutput = failForLackOfSpace
	}
	status := s.waitForState(s.submitJob(newRequest()), time.Minute, State.IsFinal)
	for _, drone := range s.drones {
		drone.runner.getOutput = nil
	}
	return status
}

func TestOversizedInputFailsOnlyItsJob(t *testing.T) {
	s := newTestSwarm(t, 2)
	for range 3 {
		for range 2 {
			status := s.runOversizedJob()
			assert.Equal(t, ReasonExecutorCrashed, status.Reason)
			assert.Contains(t, status.Detail, "no space left on device\nstderr: private")
			s.requireSuccess(s.submitJob(newRequest()))
		}
		s.Run(stallFaultDuration + time.Second)
	}
}

func TestDroneThatRepeatedlyRunsOutOfSpaceSuspendsTheKind(t *testing.T) {
	s, failureCount := newTestSwarm(t, 2), 0
	holder := s.drones[s.requireSuccess(s.submitJob(newRequest())).Placement.Holder]
	holder.runner.getOutput = func(execution *digestExecution) ([]byte, error) {
		failureCount++
		return failForLackOfSpace(execution)
	}
	for jobCount := 0; jobCount < 50 && failureCount < 3; jobCount++ {
		s.requireSuccess(s.submitJob(newRequest()))
	}
	for range 10 {
		s.requireSuccess(s.submitJob(newRequest()))
	}
	require.Equal(t, 3, failureCount)
	require.NotContains(t, holder.Environment.Faults["executor"], "private")
	require.Contains(t, holder.Environment.Faults["executor"], "no space left on device")
}

func TestThreeOversizedInputsFailNoOtherJob(t *testing.T) {
	s := newTestSwarm(t, 2)
	for range 3 {
		s.runOversizedJob()
	}
	s.requireSuccess(s.submitJob(newRequest()))
}

func TestJobsAvoidTwoDronesThatRunOutOfSpace(t *testing.T) {
	s, slowDrone := newTestSwarm(t, 3), mesh.DroneID(2)
	s.drones[slowDrone].runner.estimateFactor = 3
	s.Isolate(slowDrone)
	for range maxFailureCount {
		s.runOversizedJob()
	}
	s.ConnectAll()
	s.Run(time.Second)
	for index := range 2 {
		s.drones[mesh.DroneID(index)].runner.getOutput = failForLackOfSpace
	}
	startedCount := s.countEvents(audit.Started)
	s.requireSuccess(s.submitJob(newImageRequest()))
	require.Equal(t, startedCount+1, s.countEvents(audit.Started))
}

func TestShortLackOfSpaceFailsFewWaitingJobs(t *testing.T) {
	for _, hasHealthyNeighbor := range []bool{false, true} {
		s, neighbor := newTestSwarm(t, 3), mesh.DroneID(2)
		s.Isolate(neighbor)
		ids := s.acceptJobsWithOutput(40, []byte{1})
		setOutput := func(getOutput func(*digestExecution) ([]byte, error)) {
			s.drones[mesh.DroneID(0)].runner.getOutput, s.drones[mesh.DroneID(1)].runner.getOutput = getOutput, getOutput
		}
		setOutput(failForLackOfSpace)
		if hasHealthyNeighbor {
			s.Connect(neighbor, mesh.DroneID(0))
			s.Connect(neighbor, mesh.DroneID(1))
		} else {
			s.Run(12 * time.Second)
			setOutput(nil)
		}
		failedCount := 0
		for _, id := range ids {
			if s.waitForState(id, time.Minute, State.IsFinal).State != Succeeded {
				failedCount++
			}
		}
		assert.LessOrEqual(t, failedCount, 5, "healthy neighbor: %v", hasHealthyNeighbor)
	}
}

func (s *testSwarm) countFailedJobs(ids []ID) (failedCount int) {
	for _, id := range ids {
		if s.waitForState(id, time.Minute, State.IsFinal).State != Succeeded {
			failedCount++
		}
	}
	return failedCount
}

func TestRepeatedShortLackOfSpaceUsesFewTries(t *testing.T) {
	const faultCount = 4
	s := newTestSwarm(t, 2)
	s.SyncLatency = time.Millisecond
	ids := s.acceptJobsWithOutput(60, nil)
	for range faultCount {
		for _, drone := range s.drones {
			drone.runner.speed, drone.runner.getOutput = 100, failForLackOfSpace
		}
		s.Run(2 * time.Second)
		for _, drone := range s.drones {
			drone.runner.speed, drone.runner.getOutput = 0.2, nil
		}
		s.Run(kindSuspension)
	}
	require.LessOrEqual(t, s.countFailedJobs(ids), faultCount*maxFailureCount)
	for _, drone := range s.drones {
		require.LessOrEqual(t, drone.Environment.Counters["job_executor_crashes"], uint64(faultCount*maxFailureCount))
	}
}

// The directory has space for only every fifth input. Those successes do not show that the fault has ended.
func TestSuccessOfAnEarlyTryUsesNoTriesOfOtherJobs(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.SyncLatency = time.Millisecond
	s.acceptJobsWithOutput(60, nil)
	for _, drone := range s.drones {
		executionCount := 0
		drone.runner.speed, drone.runner.getOutput = 100, func(execution *digestExecution) ([]byte, error) {
			if executionCount++; executionCount%5 == 0 {
				return execution.getOutput()
			}
			return failForLackOfSpace(execution)
		}
	}
	s.Run(kindSuspension - time.Second)
	for _, drone := range s.drones {
		require.EqualValues(t, maxFailureCount, drone.Environment.Counters["job_executor_crashes"])
	}
}

func TestJobsOfAFailingDroneMoveWithoutWaitingForAnEarlyTry(t *testing.T) {
	s, failureCount := newTestSwarm(t, 2), 0
	ids := s.acceptJobsWithOutput(30, nil)
	s.drones[mesh.DroneID(0)].runner.getOutput = func(execution *digestExecution) ([]byte, error) {
		failureCount++
		return failForLackOfSpace(execution)
	}
	require.Zero(t, s.countFailedJobs(ids))
	require.Equal(t, maxFailureCount, failureCount)
}

func TestBatchOfOversizedInputsDelaysNoValidJob(t *testing.T) {
	const oversizedCount = 40
	for _, allowsLate := range []bool{true, false} {
		t.Run(fmt.Sprintf("allow_late=%v", allowsLate), func(t *testing.T) {
			s := newTestSwarm(t, 2)
			for _, drone := range s.drones {
				drone.runner.getOutput = func(execution *digestExecution) ([]byte, error) {
					if string(execution.Input) == "oversized" {
						return failForLackOfSpace(execution)
					}
					return execution.getOutput()
				}
			}
			var oversizedIDs []ID
			for range oversizedCount {
				id := s.submitJob(Request{Kind: digestKind, Input: []byte("oversized"), Deadline: backgroundSlack - time.Second, AllowLate: true})
				oversizedIDs = append(oversizedIDs, s.waitUntilAccepted(id).ID)
			}
			for _, drone := range s.drones {
				drone.runner.speed = 100
			}
			s.Run(time.Second)
			request := newRequest()
			request.AllowLate = allowsLate
			s.waitForState(s.submitJob(request), time.Second, func(state State) bool { return state == Succeeded })
			for _, id := range oversizedIDs {
				require.Equal(t, ReasonExecutorCrashed, s.waitForState(id, oversizedCount*kindSuspension, State.IsFinal).Reason)
			}
		})
	}
}

func TestPostponedJobsFinishUnderLoadOnceTheirKindRecovers(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.SyncLatency = time.Millisecond
	for _, drone := range s.drones {
		drone.runner.speed = 0.2
	}
	var ids []ID
	for range 16 {
		status := s.waitUntilAccepted(s.submitJob(Request{Kind: digestKind, Input: []byte{1}, Deadline: backgroundSlack - time.Second, AllowLate: true}))
		if !s.drones[status.Placement.Holder].worker.tasks.Get(status.ID).isDeferred() {
			ids = append(ids, status.ID)
		}
	}
	require.Greater(t, len(ids), 2*maxFailureCount)
	for _, drone := range s.drones {
		drone.runner.speed, drone.runner.getOutput = 100, failForLackOfSpace
	}
	s.Run(time.Second)
	for _, drone := range s.drones {
		drone.runner.speed, drone.runner.getOutput = 1, nil
	}
	for range 300 { // 20 s without idle time
		s.submitJob(Request{Kind: digestKind, Input: []byte{2}, Deadline: 3 * time.Second})
		s.Run(executionTime / 3)
	}
	for _, id := range ids {
		assert.True(t, s.getStatus(id).State.IsFinal(), "job %s of %d", id, len(ids))
	}
}

// A standby that takes a job over does not yet know that it has failed on the holder.
func TestLackOfSpaceOnBothDronesFailsFewQueuedOrArrivingJobs(t *testing.T) {
	const jobCount, faultDuration = 40, 12 * time.Second
	for _, interval := range []time.Duration{0, faultDuration / jobCount} {
		s := newTestSwarm(t, 2)
		s.SyncLatency = time.Millisecond
		var ids []ID
		if interval == 0 {
			ids = s.acceptJobsWithOutput(jobCount, nil)
		}
		for _, drone := range s.drones {
			drone.runner.speed, drone.runner.getOutput = 100, failForLackOfSpace
		}
		for len(ids) < jobCount {
			ids = append(ids, s.submitJob(newLateRequest()))
			s.Run(interval)
		}
		s.Run(faultDuration - jobCount*interval)
		for _, drone := range s.drones {
			drone.runner.getOutput = nil
		}
		failedCount := 0
		for _, id := range ids {
			if s.waitForState(id, time.Minute, State.IsFinal).State != Succeeded {
				failedCount++
			}
		}
		assert.LessOrEqual(t, failedCount, jobCount/5, "interval between submissions: %v", interval)
	}
}
