package courier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

func TestFrozenParcel(t *testing.T) {
	parcel := Parcel{ID: ID{frozen.Handheld, 300}, IsMayday: true, Recipients: []mesh.NodeID{mesh.HandheldID(1)}, Data: []byte("envelope")}
	signed := frozen.CheckBytes(t, "parcel", signParcel(frozen.NewKeyring(t, frozen.Handheld.ID), &parcel))
	decoded, isValid := decodeParcel(signed)
	require.True(t, isValid && isAuthentic(frozen.NewKeyring(t, frozen.Drone.ID), &decoded, signed), frozen.Advice)
	require.Equal(t, parcel, decoded, frozen.Advice)
}
