package job

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestOldestTombstonesYieldBeyondTheCapacity(t *testing.T) {
	const capacityCount, addedCount = 200, 1000
	s, receipt := newTestSwarm(t, 1), make([]byte, 72)
	requester := s.handheld.Environment.Self
	for sequence := range uint64(addedCount) {
		if sequence%300 == 0 {
			s.Run(2 * time.Second)
			s.startDrone(s.drones[mesh.DroneID(0)].Restart())
			s.drones[mesh.DroneID(0)].worker.tombstones.capacityBytes = capacityCount * uint64(tombstoneOverheadBytes+len(receipt))
		}
		s.drones[mesh.DroneID(0)].worker.tombstones.addTombstone(ID{requester, sequence}, receipt, false, nil)
	}
	for sequence := range uint64(addedCount) {
		kept, err := s.drones[mesh.DroneID(0)].worker.tombstones.findReceipt(ID{requester, sequence})
		require.NoError(t, err)
		if age := addedCount - sequence; age > capacityCount+1 || age <= capacityCount/2 {
			require.Equal(t, age <= capacityCount/2, kept != nil, sequence)
		}
	}
}

func TestAdmittedLongUploadIsNeverRefused(t *testing.T) {
	const deadline = 6 * time.Second
	for expected, stallDuration := range map[State]time.Duration{Succeeded: 3 * time.Second, Failed: deadline} {
		t.Run(string(expected), func(t *testing.T) {
			s := newTestSwarm(t, 2)
			s.Filter = func(d harness.Datagram) bool { return d.Protocol != mesh.ProtocolTransfer }
			id := s.submitJob(Request{Kind: digestKind, Input: make([]byte, 2_000_000), Deadline: deadline})
			s.Run(stallDuration)
			s.Filter = nil
			status := s.waitForState(id, deadline, State.IsFinal)
			require.Equal(t, expected, status.State, status.Reason)
		})
	}
}

// The restart loses the input, so no drone can finish the job.
func TestAdmittedLongUploadIsRefusedWithinTwoSecondsOfARestart(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.Filter = func(d harness.Datagram) bool { return d.Protocol != mesh.ProtocolTransfer }
	id := s.submitJob(Request{Kind: digestKind, Input: make([]byte, 2_000_000), Deadline: 6 * time.Second})
	s.Run(3 * time.Second)
	require.Equal(t, Pending, s.getStatus(id).State)
	s.startHandheld(s.handheld.Restart())
	s.Filter = nil
	status := s.waitForState(id, 2*time.Second, State.IsFinal)
	require.Equal(t, Refused, status.State)
	require.Positive(t, status.RetryAfter)
	s.requireEmptyStores()
}

func TestLargestInputCrossesTheMesh(t *testing.T) {
	s, input := newTestSwarm(t, 2), make([]byte, 16<<20)
	_, err := rand.NewChaCha8([32]byte{}).Read(input)
	require.NoError(t, err)
	s.Disconnect(mesh.HandheldID(0), mesh.DroneID(1))
	status := s.waitForState(s.submitJob(Request{Kind: digestKind, Input: input, Deadline: time.Minute}), time.Minute, State.IsFinal)
	require.Equal(t, Succeeded, status.State, status.Reason)
	require.Equal(t, computeDigest(input), status.Output)
	require.ElementsMatch(t, []mesh.NodeID{mesh.DroneID(0), mesh.DroneID(1)}, status.Drones[:])
}

func TestDroneWithAFullDiskKeepsTheTombstoneOfItsJob(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	id := s.submitJob(request)
	s.waitUntilAccepted(id)
	for _, drone := range s.drones {
		drone.Disk.LimitBytes = 1
		drone.Store.Write(func(error) {}, store.Operation{Key: "filler", Value: make([]byte, 1<<20)})
	}
	s.requireSuccess(id)
	s.Run(3 * time.Second)
	require.Equal(t, 2, s.countEvents(audit.Tombstoned))
}
