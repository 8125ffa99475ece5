package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// encodeVersion1Record returns the first stored form of an allow_late job, whose key ends with its state.
func encodeVersion1Record(id ID, position uint64, state State, output []byte) []byte {
	buffer := id.appendTo(nil).Uint(position).Uint(0).Text("scan-" + string(state)).Bytes([]byte("digest")).
		Text(digestKind).Size(100_000).Duration(3 * time.Second).Bool(true).Bool(false).Int(0).
		Text(string(state)).Size(1).Size(0).Bool(false).Bytes(output).Text("").Text("").Duration(0)
	const zeroFieldCount = 2 + 5 + 3 + 7 // the drones, the placement, the token and the timing
	return append(buffer, make(wire.Buffer, zeroFieldCount)...)
}

func TestVersion1LedgerAndTombstonesAreMigrated(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	requester := mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 7}
	finishedID, openID, rolledBackID := ID{requester, 1}, ID{requester, 2}, ID{requester, 3}
	committed := outcome{state: Succeeded, output: []byte("first result")}
	s.handheld.Store.Write(func(error) {},
		store.Operation{Key: finishedID.getKey(version1Prefix), Value: encodeVersion1Record(finishedID, 11, Succeeded, committed.output)},
		store.Operation{Key: openID.getKey(version1Prefix), Value: encodeVersion1Record(openID, 13, Pending, nil)},
		store.Operation{Key: openID.getKey(inputPrefix), Value: request.Input},
		store.Operation{Key: rolledBackID.getKey(version1Prefix), Value: encodeVersion1Record(rolledBackID, 14, Accepted, nil)})
	drone := s.drones[mesh.DroneID(0)]
	drone.Store.Write(func(error) {}, store.Operation{Key: rolledBackID.getKey(version1TombstonePrefix), Value: committed.appendTo(nil).Bool(false)})
	s.Run(time.Second)
	restartAndMigrate := func(node *harness.Node) *harness.Node {
		node = node.Restart()
		require.NoError(t, MigrateRecords(node.Store))
		return node
	}
	s.startDrone(restartAndMigrate(drone.Node))
	for range 2 {
		s.startHandheld(restartAndMigrate(s.handheld))
		s.requireSuccess(openID)
		require.Equal(t, committed.output, s.getStatus(finishedID).Output)
		require.Equal(t, committed.output, s.getStatus(rolledBackID).Output)
		request.IdempotencyKey = "scan-succeeded"
		require.Equal(t, finishedID, s.submitJob(request))
		for stored, err := range s.handheld.Store.Read(store.KeyRange{Prefix: version1Prefix}) {
			t.Errorf("the key %q remains, with error %v", stored.Key, err)
		}
	}
	newID := s.submitJob(newRequest())
	var listed []ID
	for _, status := range s.listJobs(10, "") {
		listed = append(listed, status.ID)
	}
	require.Equal(t, []ID{newID, rolledBackID, openID, finishedID}, listed)
}

func TestMigrationOnAFullDiskFailsAndLaterKeepsEveryOutcome(t *testing.T) {
	const jobCount = 600
	s, requester := newTestSwarm(t, 2), mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 7}
	for sequence := uint64(1); sequence <= jobCount; sequence++ {
		id := ID{requester, sequence}
		s.handheld.Store.Write(nil, store.Operation{Key: id.getKey(version1Prefix), Value: encodeVersion1Record(id, sequence, Succeeded, make([]byte, 2000))})
	}
	s.Run(2 * time.Second)
	s.handheld.Disk.LimitBytes = s.handheld.Disk.GetSizeBytes()
	node := s.handheld.Restart()
	require.ErrorIs(t, MigrateRecords(node.Store), store.ErrFull)
	node.Disk.LimitBytes = 0
	node = node.Restart()
	require.NoError(t, MigrateRecords(node.Store))
	s.startHandheld(node.Restart())
	require.Len(t, s.listJobs(2*jobCount, ""), jobCount)
}
