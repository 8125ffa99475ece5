package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestEnrollmentIssuesNoIDBeyondTheHighest(t *testing.T) {
	directory, devices := t.TempDir(), ListDevices(1, 1)
	devices[1].ID = mesh.HandheldID(MaxDeviceCount - 1)
	mission, err := NewMission(devices)
	require.NoError(t, err)
	require.NoError(t, mission.Save(directory))
	registry, err := OpenRegistry(directory)
	require.NoError(t, err)
	_, _, err = registry.Enroll(RoleHandheld, "Late", "")
	require.ErrorContains(t, err, "the next ID would be h200000")
}
