package job_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// TestVersion1LedgerAndTombstonesAreMigrated checks what MigrateRecords does. This test checks that each start calls it in time.
// idleRunner belongs to a drone that never ticks.
type idleRunner struct{ job.Runner }

func (idleRunner) GetCoreCount() int { return 1 }

func TestStartOfANodeMigratesVersion1Records(t *testing.T) {
	mission, err := identity.GenerateMission(1, identity.ListDevices(1, 1))
	require.NoError(t, err)
	world := harness.NewWorld(1)
	buildConfig := func(id mesh.NodeID, stored store.Operation) assembly.Config {
		keyring, err := mission.NewKeyring(id)
		require.NoError(t, err)
		node := world.AddNode(id)
		node.Store.Write(nil, stored)
		world.Run(2 * time.Second)
		node = node.Restart()
		limits := radio.Limits{MeshLinkMbit: 20, MeshTotalMbit: 20, AccessTotalMbit: 20, DeviceMbit: 20}
		return assembly.Config{Environment: node.Environment, Keyring: keyring, Store: node.Store, Limits: limits}
	}
	id, output := job.ID{Requester: mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 7}, Sequence: 1}, []byte("first result")
	recordKey, tombstoneKey, migratedTombstoneKey := job.ListVersion1Keys(id)

	config := buildConfig(mesh.HandheldID(0), store.Operation{Key: recordKey, Value: job.EncodeVersion1Record(id, 11, job.Succeeded, output)})
	handheld, err := assembly.NewHandheld(config)
	require.NoError(t, err)
	status, err := handheld.Jobs.Find(id.String())
	require.NoError(t, err)
	require.Equal(t, output, status.Output)
	_, err = config.Store.Get(recordKey)
	require.ErrorIs(t, err, store.ErrNotFound)

	config = buildConfig(mesh.DroneID(0), store.Operation{Key: tombstoneKey, Value: output})
	_, err = assembly.NewDrone(config, idleRunner{})
	require.NoError(t, err)
	tombstone, err := config.Store.Get(migratedTombstoneKey)
	require.NoError(t, err)
	require.Contains(t, string(tombstone), string(output))
	_, err = config.Store.Get(tombstoneKey)
	require.ErrorIs(t, err, store.ErrNotFound)
}
