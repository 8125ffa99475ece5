package sector

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueGridHasANarrowCell(t *testing.T) {
	knownissue.Expect(t, "a narrow remainder at the outline is not merged with its neighboring cell")
	outline := polygon{{}, {X: 1000}, {X: 1000, Y: 400}, {X: 502, Y: 400}, {X: 502, Y: 1000}, {Y: 1000}}
	parent, _, err := New("North", outline.unproject(geo.Origin{Latitude: 10, Longitude: 20}))
	require.NoError(t, err)
	cells, err := Split(parent, 500)
	require.NoError(t, err)
	for _, cell := range cells {
		_, corners := projectOutline(cell.Outline)
		low, high := geo.GetBounds(corners)
		require.GreaterOrEqual(t, high.X-low.X, float64(minCellM), "width of %s in m", cell.Name)
	}
}

func TestKnownIssueImportDropsASnippetWithoutANote(t *testing.T) {
	knownissue.Expect(t, "an import reads only the name and the description of a placemark")
	sectors, notes, err := ParseFile([]byte(`<kml><Placemark><Snippet>Stay out</Snippet><Polygon><outerBoundaryIs><LinearRing>` +
		`<coordinates>0,0 0.009,0 0.009,0.009 0,0</coordinates></LinearRing></outerBoundaryIs></Polygon></Placemark></kml>`))
	require.NoError(t, err)
	if len(notes) == 0 {
		require.Contains(t, sectors[0].Remarks, "Stay out", "the snippet is dropped without a note")
	}
}
