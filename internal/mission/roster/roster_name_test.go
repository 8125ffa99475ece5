package roster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestInvisibleCharactersOfAnEarlierReleaseChangeNoAddress(t *testing.T) {
	lost := Contact{ID: mesh.HandheldID(0), Callsign: "Ana\u200e", Team: "north1", IsRevoked: true}
	replacement := Contact{ID: mesh.HandheldID(1), Callsign: "Ana", Team: "north1"}
	post := Contact{ID: mesh.HandheldID(2), Callsign: "Post"}
	roster := New(geo.Origin{}, []Contact{lost, replacement, post})
	require.Equal(t, []mesh.NodeID{replacement.ID}, roster.ListReplacements([]mesh.NodeID{lost.ID}))
	for _, address := range []string{"Ana\u200e", "north\u200c1"} {
		_, contacts, err := roster.resolveAddress(post, address)
		require.NoError(t, err)
		require.Contains(t, contacts, replacement)
	}
}
