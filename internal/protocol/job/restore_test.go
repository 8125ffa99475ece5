package job

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// restartInDirectory restarts the handheld with its present disk under directoryID.
func (s *testSwarm) restartInDirectory(directoryID string) {
	s.directoryID = directoryID
	s.startHandheld(s.handheld.Restart())
}

// newSwarmWithDirectoryID returns two drones and a handheld whose ledger has a directory ID.
func newSwarmWithDirectoryID(t *testing.T) *testSwarm {
	s := newTestSwarm(t, 2)
	s.restartInDirectory("original")
	s.Run(time.Second)
	return s
}

// restoreOverdueJob restores a backup in which a job that has since succeeded has state, and isolates the handheld.
func (s *testSwarm) restoreOverdueJob(state State, directoryID string) ID {
	id := s.submitJob(newRequest())
	require.True(s.t, s.RunUntil(time.Second, func() bool { return s.requester.IsDurable(id) && s.getStatus(id).State == state }))
	staleDisk := s.handheld.Disk.Clone()
	s.requireSuccess(id)
	s.requireEmptyStores()
	s.directoryID = directoryID
	s.rollBack(staleDisk)
	s.Isolate(mesh.HandheldID(0))
	return id
}

func TestRestoredJobWaitsForCoverageThroughFurtherRestarts(t *testing.T) {
	for _, state := range []State{Pending, Accepted} {
		t.Run(fmt.Sprint(state), func(t *testing.T) {
			s := newSwarmWithDirectoryID(t)
			id := s.restoreOverdueJob(state, "copy")
			for range 2 {
				s.observed = nil
				s.Run(1500 * time.Millisecond)
				status := s.getStatus(id)
				require.False(t, status.MayHaveBeenRefused(), "a request for the job list would block")
				require.Equal(t, state == Pending, len(s.observed) == 1, "a blocked request must be woken")
				s.Run(time.Minute)
				require.Equal(t, state, s.getStatus(id).State)
				s.restartInDirectory("copy")
				s.Isolate(mesh.HandheldID(0))
			}
			s.Filter = func(harness.Datagram) bool { return false }
			s.ConnectAll()
			s.Run(8 * time.Second)
			s.Filter = nil
			s.requireSuccess(id)
		})
	}
}

func TestRestoredJobThatNoDroneKnowsIsRefusedAfterTenSecondsOfCoverage(t *testing.T) {
	s := newSwarmWithDirectoryID(t)
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(newRequest())
	s.Run(200 * time.Millisecond)
	s.restartInDirectory("copy")
	s.Isolate(mesh.HandheldID(0))
	s.Run(5 * time.Second)
	s.ConnectAll()
	require.Equal(t, Refused, s.waitForState(id, 11*time.Second, State.IsFinal).State)
}

func TestRestartAfterACompletedRestoreNeedsNoCoverage(t *testing.T) {
	s := newSwarmWithDirectoryID(t)
	id := s.restoreOverdueJob(Accepted, "copy")
	s.ConnectAll()
	s.requireSuccess(id)
	s.Isolate(mesh.HandheldID(0))
	s.Run(time.Second)
	id = s.submitJob(newRequest())
	s.Run(200 * time.Millisecond)
	s.restartInDirectory("copy")
	s.Isolate(mesh.HandheldID(0))
	require.Equal(t, Refused, s.waitForState(id, 2*time.Second, State.IsFinal).State)
}

func TestRestoredJobWaitsForItsTombstoneAlthoughStaleDronesAnswer(t *testing.T) {
	for staleCount := 1; staleCount <= 2; staleCount++ {
		t.Run(fmt.Sprint(staleCount), func(t *testing.T) {
			s := newTestSwarm(t, 4)
			s.restartInDirectory("original")
			s.Run(time.Second)
			request := newRequest()
			request.Deadline = 10 * time.Second
			id := s.submitJob(request)
			accepted := s.waitUntilAccepted(id)
			staleDisk := s.handheld.Disk.Clone()
			staleDrones := []mesh.NodeID{accepted.Placement.Standby, accepted.Placement.Holder}[:staleCount]
			for _, drone := range staleDrones {
				s.Isolate(drone)
			}
			s.requireSuccess(id)
			s.Run(request.Deadline)
			s.directoryID = "copy"
			s.rollBack(staleDisk)
			s.ConnectAll()
			for drone := range s.drones {
				if !slices.Contains(staleDrones, drone) {
					s.Isolate(drone)
				}
			}
			s.Run(8 * time.Second)
			require.Equal(t, Accepted, s.getStatus(id).State)
			s.ConnectAll()
			s.requireSuccess(id)
		})
	}
}
