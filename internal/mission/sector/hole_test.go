package sector

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueHoleGetsACell(t *testing.T) {
	knownissue.Expect(t, "a sector includes the holes of its polygon")
	sectors, _, err := ParseFile([]byte(`{"type": "Polygon", "coordinates": [[[0, 0], [0.009, 0], [0.009, 0.009], [0, 0.009]], [[0.003, 0.003], [0.006, 0.003], [0.006, 0.006], [0.003, 0.006]]]}`))
	require.NoError(t, err)
	cells, err := Split(sectors[0], 333)
	require.NoError(t, err)
	require.Equal(t, 8, len(cells))
}
