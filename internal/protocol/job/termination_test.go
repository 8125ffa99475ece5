package job

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// runTerminationTrial applies faults that lose no disk to one accepted job. Only the loss of both drones and of the input may cost its result.
func runTerminationTrial(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 633))
	s, request := newTestSwarm(t, 4), newRequest()
	request.AllowLate, request.Deadline = random.IntN(2) == 0, 4*time.Minute
	id := s.submitJob(request)
	drones := s.waitUntilAccepted(id).Drones
	revokedCount, isPartitioned, isRestarted := random.IntN(3), random.IntN(2) == 0, random.IntN(3) > 0
	for index, drone := range drones {
		if index < revokedCount {
			s.revokedDrones = append(s.revokedDrones, drone)
			s.drones[drone].Crash()
		} else if isPartitioned {
			s.Isolate(drone)
		}
	}
	if isRestarted {
		restarted := s.handheld.Restart()
		restarted.Process.SetSkew([]time.Duration{-time.Hour, 0, time.Hour}[random.IntN(3)], 0)
		s.startHandheld(restarted)
	}
	if isPartitioned {
		s.RunUntil(time.Duration(random.IntN(120))*time.Second, func() bool { return s.getStatus(id).State.IsFinal() })
		s.ConnectAll()
	}
	status := s.waitForState(id, 5*time.Minute, State.IsFinal)
	description := fmt.Sprintf("allow_late %v, %d revoked, partitioned %v, restarted %v: %s", request.AllowLate, revokedCount, isPartitioned, isRestarted, status.Reason)
	if revokedCount == 2 && isRestarted && !request.AllowLate {
		require.Equal(t, []any{Failed, ReasonDeadline}, []any{status.State, status.Reason}, description)
	} else {
		require.Equal(t, Succeeded, status.State, description)
	}
}

func TestAcceptedJobEndsDespiteRevocationsClockStepsAndPartitions(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runTerminationTrial(t, seed) })
	}
}

func TestClockStepAtARestartFailsNoJobThatIsInTime(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.Deadline = 10 * time.Minute
	id := s.submitJob(request)
	s.waitUntilAccepted(id)
	for _, drone := range s.drones {
		drone.runner.isStalled = true
	}
	restarted := s.handheld.Restart()
	restarted.Process.SetSkew(time.Hour, 0)
	s.startHandheld(restarted)
	s.Run(30 * time.Second)
	require.Equal(t, Accepted, s.getStatus(id).State)
	require.False(t, s.getStatus(id).IsOverdue)
	for _, drone := range s.drones {
		drone.runner.isStalled = false
	}
	s.requireSuccess(id)
}

func TestLocalOutcomeNeedsNoRoomAndEndsAWaitingJob(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	s.Isolate(mesh.HandheldID(0))
	request.AllowLate, request.Input = true, request.Input[:100]
	var waitingID ID
	for range MaxOpenJobs {
		waitingID = s.submitJob(request)
	}
	request.Local = &LocalExecution{Output: []byte("local")}
	localID := s.submitJob(request)
	s.Run(time.Second)
	s.requester.CompleteLocally(waitingID, *request.Local)
	for _, id := range []ID{localID, waitingID} {
		status := s.waitForState(id, time.Second, State.IsFinal)
		require.Equal(t, []any{Succeeded, "local", true}, []any{status.State, string(status.Output), status.IsLocal()})
	}
}

func TestClockStepAtARestartChangesNoLateFlag(t *testing.T) {
	const deadline = 20 * time.Second
	for _, allowsLate := range []bool{false, true} {
		for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
			for _, downtime := range []time.Duration{0, deadline - 2*time.Second, deadline + 2*time.Second} {
				s, request := newTestSwarm(t, 2), newRequest()
				request.Deadline, request.AllowLate = deadline, allowsLate
				id := s.submitJob(request)
				s.waitUntilAccepted(id)
				s.handheld.Crash()
				s.Run(downtime)
				restarted := s.handheld.Restart()
				restarted.Process.SetSkew(skew, 0)
				s.startHandheld(restarted)
				require.Equal(t, downtime > deadline, s.requireSuccess(id).Late, "allow_late %v, skew %v, downtime %v", allowsLate, skew, downtime)
			}
		}
	}
}

func TestDroneThatGotTheJobAgainDoesNotClearItsLateFlag(t *testing.T) {
	for _, allowsLate := range []bool{false, true} {
		for wipedIndex := range 2 {
			s, request := newTestSwarm(t, 2), newRequest()
			request.Deadline, request.AllowLate = 20*time.Second, allowsLate
			id := s.submitJob(request)
			s.waitUntilAccepted(id)
			s.handheld.Crash()
			s.Run(request.Deadline)
			for index := range 2 {
				drone := s.drones[mesh.DroneID(index)]
				drone.Crash()
				if index == wipedIndex {
					drone.Disk = virtual.NewDisk()
				}
				s.startDrone(drone.Restart())
				s.Run(6 * time.Second)
			}
			require.NotNil(t, s.drones[mesh.DroneID(wipedIndex)].worker.tasks.Get(id), "custody has not repaired the copy")
			s.startHandheld(s.handheld.Restart())
			require.True(t, s.requireSuccess(id).Late, "allow_late %v, wiped drone %d", allowsLate, wipedIndex)
		}
	}
}
