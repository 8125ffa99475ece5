package stack

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/custody"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/job"
	"github.com/vuhara/swarmnet/internal/link"
	"github.com/vuhara/swarmnet/internal/mesh"
	"github.com/vuhara/swarmnet/internal/message"
	"github.com/vuhara/swarmnet/internal/predict"
	"github.com/vuhara/swarmnet/internal/radio"
	"github.com/vuhara/swarmnet/internal/route"
	"github.com/vuhara/swarmnet/internal/testbed/harness"
	"github.com/vuhara/swarmnet/internal/tuning"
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
	_, err = New(config)
	require.NoError(t, err)
	for key, invalid := range map[string]tuning.Tuning{
		"tuning.custody.capacity_bytes":   {Custody: custody.Tuning{CapacityBytes: -1}},
		"tuning.job.offer_count":          {Job: job.Tuning{OfferCount: -1}},
		"tuning.link.access_beacon_ms":    {Link: link.Tuning{AccessBeaconMS: -1}},
		"tuning.link.mesh_beacon_ms":      {Link: link.Tuning{MeshBeaconMS: -1}},
		"tuning.link.break_probe_count":   {Link: link.Tuning{BreakProbeCount: -1}},
		"tuning.link.equal_share_percent": {Link: link.Tuning{EqualSharePercent: 101}},
		"message":                         {Message: message.Tuning{MaxOutboxBytes: -1}},
		"tuning.route.scope_hops":         {Route: route.Tuning{ScopeHops: 65}},
		"tuning.route.predict.mode":       {Route: route.Tuning{Predict: predict.Tuning{Mode: "oracle"}}},
	} {
		t.Run(key, func(t *testing.T) {
			config.Tuning = invalid
			_, err := New(config)
			require.ErrorContains(t, err, key)
		})
	}
}
