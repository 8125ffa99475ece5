package tiles

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueWrongBoundsMirrorAConformingMap(t *testing.T) {
	knownissue.Expect(t, "bounds with the wrong sign of latitude are taken as evidence of the scheme xyz")
	description, err := importTile(t, 7911, "bounds", "35.7,6.1,35.8,6.2")
	require.NoError(t, err)
	require.True(t, description.Bounds.Contains(-6.16, 35.75), "the map is mirrored: %v", description.Bounds)
}
