package job

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// limitDownlink makes the datagrams to the handheld share one queue, and returns the count of their bytes.
func (s *testSwarm) limitDownlink(bytesPerSecond float64) (totalBytes *int) {
	var freeAt time.Duration
	totalBytes = new(int)
	s.Filter = func(d harness.Datagram) bool {
		if d.Destination.IsDrone() {
			return true
		}
		*totalBytes += len(d.Payload)
		freeAt = max(freeAt, s.Now()) + getTransferTime(len(d.Payload), bytesPerSecond)
		s.Deliver(d, freeAt-s.Now()+s.Delay)
		return false
	}
	return totalBytes
}

// acceptJobsWithOutput returns count accepted jobs that will succeed with output. No result reaches the handheld.
func (s *testSwarm) acceptJobsWithOutput(count int, output []byte) (ids []ID) {
	for _, drone := range s.drones {
		drone.runner.speed = 0.001
		drone.runner.getOutput = func(*digestExecution) ([]byte, error) { return output, nil }
	}
	for range count {
		ids = append(ids, s.submitJob(Request{Kind: digestKind, Input: []byte{1}, Deadline: time.Hour}))
		s.waitUntilAccepted(ids[len(ids)-1])
	}
	for _, drone := range s.drones {
		drone.runner.speed = 1
	}
	return ids
}

// restartHandheldLater restarts the handheld with a wall clock by which every deadline has passed.
func (s *testSwarm) restartHandheldLater() {
	restarted := s.handheld.Restart()
	restarted.Process.SetSkew(2*time.Hour, 0)
	s.startHandheld(restarted)
}

func TestRestartedHandheldCollectsLargeResultsOverASlowLink(t *testing.T) {
	const jobCount = 40
	for _, isRolledBack := range []bool{false, true} {
		s, output := newTestSwarm(t, 2), bytes.Repeat([]byte{7}, 40_000)
		ids := s.acceptJobsWithOutput(jobCount, output)
		staleDisk := s.handheld.Disk.Clone()
		if isRolledBack {
			s.Run(20 * time.Second)
		}
		s.handheld.Crash()
		s.handheld.Disk = staleDisk
		s.Run(30 * time.Second)
		totalBytes := s.limitDownlink(250_000)
		s.restartHandheldLater()
		for _, id := range ids {
			status := s.waitForState(id, time.Minute, State.IsFinal)
			require.Equal(t, Succeeded, status.State, "%s, rolled back: %v", status.Reason, isRolledBack)
			require.Equal(t, output, status.Output)
		}
		require.Less(t, *totalBytes, jobCount*len(output)*3/2)
		s.requireEmptyStores()
	}
}

func TestResultsAreFetchedFromTheOtherDroneWhenOneDies(t *testing.T) {
	for lostIndex := range 2 {
		s := newTestSwarm(t, 2)
		ids := s.acceptJobsWithOutput(20, make([]byte, 40_000))
		s.handheld.Crash()
		s.Run(30 * time.Second)
		s.limitDownlink(250_000)
		s.restartHandheldLater()
		s.Run(500 * time.Millisecond)
		s.drones[mesh.DroneID(lostIndex)].Crash()
		for _, id := range ids {
			require.Equal(t, Succeeded, s.waitForState(id, 10*time.Second, State.IsFinal).State)
		}
	}
}

func TestRestartedDroneWithoutANeighborPresentsItsResult(t *testing.T) {
	for survivorIndex := range 2 {
		s, request := newTestSwarm(t, 2), newRequest()
		request.Deadline = 10 * time.Second
		id := s.submitJob(request)
		drones := s.waitUntilAccepted(id).Drones
		s.Isolate(drones[1-survivorIndex])
		s.startDrone(s.drones[drones[survivorIndex]].Restart())
		s.startHandheld(s.handheld.Restart()) // it no longer has the input
		s.requireSuccess(id)
	}
}

func TestAcceptedJobRunsOnADroneWithoutANeighbor(t *testing.T) {
	s, loneDrone := newTestSwarm(t, 3), mesh.DroneID(2)
	s.Isolate(loneDrone)
	s.Connect(loneDrone, mesh.HandheldID(0))
	s.Disconnect(mesh.DroneID(1), mesh.HandheldID(0))
	id := s.submitJob(newRequest())
	accepted := s.waitUntilAccepted(id)
	s.drones[mesh.DroneID(0)].Crash()
	status := s.requireSuccess(id)
	require.Equal(t, []any{loneDrone, accepted.Drones}, []any{status.Placement.Holder, status.Drones})
	s.ConnectAll()
	s.requireEmptyStores()
}

func TestAcceptedJobMovesToADroneWithItsKindWithoutItsRequester(t *testing.T) {
	s, request, holder := newTestSwarm(t, 3), newRequest(), mesh.DroneID(0)
	s.drones[mesh.DroneID(1)].runner.kinds, s.drones[mesh.DroneID(2)].runner.kinds = []string{failingKind}, []string{failingKind}
	s.Run(time.Second)
	request.Deadline = 30 * time.Second
	id := s.submitJob(request)
	s.waitUntilAccepted(id)
	s.startHandheld(s.handheld.Restart())
	s.drones[holder].runner.speed = 0.001
	s.drones[holder].custody.Drain()
	require.True(t, s.RunUntil(10*time.Second, func() bool { return s.drones[holder].custody.GetCopyCount() == 0 }))
	s.Run(2 * time.Second)
	s.startDrone(s.drones[holder].Restart())
	s.requireSuccess(id)
	s.requireEmptyStores()
}

func TestWaitingJobsArePlacedSoonAfterARestart(t *testing.T) {
	s := newTestSwarm(t, 4)
	s.Isolate(mesh.HandheldID(0))
	for range MaxOpenJobs {
		s.submitJob(Request{Kind: digestKind, Input: []byte{1}, Work: Work{Rows: 20}, Deadline: time.Minute, AllowLate: true})
	}
	s.Run(time.Second)
	s.startHandheld(s.handheld.Restart())
	s.ConnectAll()
	require.True(t, s.RunUntil(8*time.Second, func() bool { return s.requester.GetOpenCount() == 0 }), "%d jobs are open", s.requester.GetOpenCount())
}

// connectThroughRelays leaves the handheld only drone 3, from which drone 2 leads to drones 0 and 1.
func (s *testSwarm) connectThroughRelays() {
	s.startDrone(s.AddNode(mesh.DroneID(2)))
	s.startDrone(s.AddNode(mesh.DroneID(3)))
	s.Isolate(mesh.HandheldID(0))
	s.Connect(mesh.HandheldID(0), mesh.DroneID(3))
	s.Connect(mesh.DroneID(3), mesh.DroneID(2))
	s.Connect(mesh.DroneID(2), mesh.DroneID(1))
}

func TestRollbackFindsTheTombstoneOfAJobThatItsDiskNeverPlaced(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.AllowLate = true
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(request)
	s.Run(time.Second)
	staleDisk := s.handheld.Disk.Clone()
	s.ConnectAll()
	s.requireSuccess(id)
	s.requireEmptyStores()
	s.connectThroughRelays()
	s.SetSurvival(mesh.DroneID(2), mesh.DroneID(1), 0.5)
	s.rollBack(staleDisk)
	require.Zero(t, s.requireSuccess(id).Timing.ResultReceived, "the outcome comes from a second execution")
}

func TestRollbackWaitsForTombstonesBehindAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{950 * time.Millisecond, 2 * time.Second, 8 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			s := newTestSwarm(t, 2)
			ids := s.acceptJobsWithOutput(40, []byte{1})
			staleDisk := s.handheld.Disk.Clone()
			s.Run(20 * time.Second)
			s.connectThroughRelays()
			s.Disconnect(mesh.DroneID(2), mesh.DroneID(1))
			s.handheld.Crash()
			s.handheld.Disk = staleDisk
			s.restartHandheldLater()
			s.Run(outage)
			s.Connect(mesh.DroneID(2), mesh.DroneID(1))
			for _, id := range ids {
				require.Equal(t, Succeeded, s.waitForState(id, 2*time.Second, State.IsFinal).State)
			}
		})
	}
}

func TestOverdueJobOfSilentDronesEndsOnlyOnceTheyAreRevokedOrDenyIt(t *testing.T) {
	for _, expected := range []State{Failed, Unknown} {
		s := newTestSwarm(t, 3)
		id := s.submitJob(newRequest())
		drones := s.waitUntilAccepted(id).Drones
		for _, drone := range drones {
			s.drones[drone].Crash()
		}
		s.restartHandheldLater()
		require.True(t, s.RunUntil(2*time.Second, func() bool { return s.getStatus(id).IsOverdue }))
		for _, drone := range drones {
			s.Run(2 * time.Minute)
			require.Equal(t, Accepted, s.getStatus(id).State)
			if expected == Failed {
				s.revokedDrones = append(s.revokedDrones, drone)
			} else {
				s.drones[drone].Disk = virtual.NewDisk()
				s.startDrone(s.drones[drone].Restart())
			}
		}
		require.Equal(t, expected, s.waitForState(id, 2*time.Second, State.IsFinal).State)
	}
}

func TestJobThatCanStillSucceedOutlastsSilentDronesAfterARestart(t *testing.T) {
	for _, allowsLate := range []bool{false, true} {
		s, request := newTestSwarm(t, 4), newRequest()
		request.AllowLate, request.Deadline = allowsLate, 10*time.Minute
		id := s.submitJob(request)
		for _, drone := range s.waitUntilAccepted(id).Drones {
			s.Isolate(drone)
		}
		s.startHandheld(s.handheld.Restart())
		s.Run(59 * time.Second)
		require.True(t, s.getStatus(id).IsRecovering)
		s.Run(10 * time.Second)
		if !allowsLate { // only the first drones have the input
			s.ConnectAll()
		}
		s.requireSuccess(id)
	}
}

// loseDronesAfterAnnouncement rolls the handheld back to before a large result. Drones 0 and 1 announce their
// tombstones, and become unreachable before the fetch.
func loseDronesAfterAnnouncement(t *testing.T) (*testSwarm, ID) {
	s := newTestSwarm(t, 2)
	id := s.acceptJobsWithOutput(1, make([]byte, 40_000))[0]
	staleDisk := s.handheld.Disk.Clone()
	s.Run(20 * time.Second)
	s.connectThroughRelays()
	s.handheld.Crash()
	s.handheld.Disk = staleDisk
	s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeFetch) }
	s.restartHandheldLater()
	s.Run(500 * time.Millisecond)
	require.True(t, s.requester.open.Get(id).needsTombstone)
	s.Disconnect(mesh.DroneID(2), mesh.DroneID(1))
	s.Filter = nil
	return s, id
}

func TestJobIsUnknownIfItsAnnouncedTombstonesAreLost(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		s, id := loseDronesAfterAnnouncement(t)
		if restartsAgain {
			s.restartHandheldLater()
		}
		require.Empty(t, s.getStatus(id).Reason)
		status := s.waitForState(id, 2*time.Minute, State.IsFinal)
		require.Equal(t, []any{Unknown, ReasonOutcomeUnknown}, []any{status.State, status.Reason})
	}
}

func TestAnnouncedTombstoneIsFetchedAfterARestartAndAnOutage(t *testing.T) {
	s, id := loseDronesAfterAnnouncement(t)
	s.restartHandheldLater()
	s.Run(30 * time.Second)
	s.Isolate(mesh.HandheldID(0))
	s.Run(2 * time.Minute)
	s.ConnectAll()
	require.Equal(t, Succeeded, s.waitForState(id, 15*time.Second, State.IsFinal).State)
}
