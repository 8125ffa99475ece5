package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/route"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestTuningOutOfRangeIsRefusedAndNamed(t *testing.T) {
	mission, err := identity.GenerateMission(1, identity.ListDevices(1, 0))
	require.NoError(t, err)
	keyring, err := mission.NewKeyring(mesh.DroneID(0))
	require.NoError(t, err)
	node := harness.NewWorld(1).AddNode(mesh.DroneID(0))
	config := Config{
		Environment: node.Environment, Keyring: keyring, Store: node.Store,
		Limits: radio.Limits{MeshLinkMbit: 20, MeshTotalMbit: 20, AccessTotalMbit: 20, DeviceMbit: 20},
	}
	_, err = NewStack(config)
	require.NoError(t, err)
	for key, invalid := range map[string]Tuning{
		"tuning.custody.capacity_bytes":   {Custody: custody.Tuning{CapacityBytes: -1}},
		"tuning.job.offer_count":          {Job: job.Tuning{OfferCount: -1}},
		"tuning.link.access_beacon_ms":    {Link: link.Tuning{AccessBeaconMS: -1}},
		"tuning.link.mesh_beacon_ms":      {Link: link.Tuning{MeshBeaconMS: -1}},
		"tuning.link.break_probe_count":   {Link: link.Tuning{BreakProbeCount: -1}},
		"tuning.link.equal_share_percent": {Link: link.Tuning{EqualSharePercent: 101}},
		"message":                         {Message: message.Tuning{MaxOutboxBytes: -1}},
		"tuning.route.predict.mode":       {Route: route.Tuning{Predict: predict.Tuning{Mode: "oracle"}}},
	} {
		t.Run(key, func(t *testing.T) {
			config.Tuning = invalid
			_, err := NewStack(config)
			require.ErrorContains(t, err, key)
		})
	}
}
