package identity

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestCameraIsAMemberAsLongAsItsDroneAndHasNoGroupKey(t *testing.T) {
	mission, err := NewMission(ListDevices(1, 1))
	require.NoError(t, err)
	drone, err := mission.NewKeyring(mesh.DroneID(0))
	require.NoError(t, err)
	camera, err := drone.NewCameraKeyring()
	require.NoError(t, err)
	id, err := mesh.ParseNodeID("D0cam")
	require.NoError(t, err)
	require.Equal(t, []any{id, "d0cam", "d0 camera"}, []any{camera.GetSelf().ID, id.String(), camera.GetSelf().Callsign})
	require.Empty(t, slices.Collect(camera.IterateGroupCiphers(id)))
	require.True(t, drone.IsMember(id))
	require.False(t, drone.IsMember(mesh.DroneID(1).GetCamera()))

	handheld, err := mission.NewKeyring(mesh.HandheldID(0))
	require.NoError(t, err)
	_, err = handheld.ApplyBulletin(mission.Authority.Revoke(mesh.DroneID(0)))
	require.NoError(t, err)
	_, err = handheld.GetSealer(id, PurposeMessage)
	require.ErrorIs(t, err, ErrRevoked)
	require.False(t, handheld.IsMember(id))
}
