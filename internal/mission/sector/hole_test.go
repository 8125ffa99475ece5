package sector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
)

func countCovering(markers []client.Marker, longitude, latitude float64) (count int) {
	for _, marker := range markers {
		if origin, corners := projectOutline(marker.Outline); corners.contains(origin.Project(latitude, longitude)) {
			count++
		}
	}
	return count
}

func TestHoleGetsNoCell(t *testing.T) {
	for _, hole := range []string{"[[0.003, 0.003], [0.006, 0.003], [0.006, 0.006], [0.003, 0.006]]", "[[0.003, 0.006], [0.006, 0.006], [0.006, 0.003], [0.003, 0.003]]"} {
		sectors, notes, err := ParseFile(fmt.Appendf(nil, `{"type": "Polygon", "coordinates": [[[0, 0], [0.009, 0], [0.009, 0.009], [0, 0.009]], %s]}`, hole))
		require.NoError(t, err)
		require.Empty(t, notes)
		_, corners := projectOutline(sectors[0].Outline)
		require.InEpsilon(t, 8e6/9, corners.getSignedArea(), 0.02)
		cells, err := Split(sectors[0], 333)
		require.NoError(t, err)
		require.Len(t, cells, 8)
		require.Zero(t, countCovering(cells, 0.0045, 0.0045))
	}
}

func TestRingOutsideItsPolygonAddsNoArea(t *testing.T) {
	sectors, notes, err := ParseFile([]byte(`{"type": "Polygon", "coordinates": [[[0, 0], [0.009, 0], [0.009, 0.009]], [[0.02, 0], [0.03, 0], [0.03, 0.01]]]}`))
	require.NoError(t, err)
	require.Len(t, sectors[0].Outline, 3)
	require.Len(t, notes, 1)
}

func TestNarrowRemainderJoinsItsNeighbor(t *testing.T) {
	origin := geo.Origin{Latitude: 10, Longitude: 20}
	parent, _, err := New("North", polygon{{}, {X: 1000}, {X: 1000, Y: 400}, {X: 502, Y: 400}, {X: 502, Y: 1000}, {Y: 1000}}.unproject(origin))
	require.NoError(t, err)
	cells, err := Split(parent, 500)
	require.NoError(t, err)
	for _, cell := range cells {
		_, corners := projectOutline(cell.Outline)
		low, high := geo.GetBounds(corners)
		require.GreaterOrEqual(t, high.X-low.X, float64(minCellM), "width of %s in m", cell.Name)
	}
	latitude, longitude := origin.Unproject(geo.Point{X: 501, Y: 700})
	require.Equal(t, 1, countCovering(cells, longitude, latitude))
}

func TestCellsCoverARandomPolygonOnceAndNotItsHoles(t *testing.T) {
	random := rand.New(rand.NewPCG(664, 1))
	createRing := func(x, radius float64) (ring []geo.Point) {
		count := 6 + random.IntN(20)
		for index := range count {
			sine, cosine := math.Sincos(2 * math.Pi * float64(index) / float64(count))
			ring = append(ring, geo.Point{X: x}.Add(geo.Point{X: cosine, Y: sine}.Scale(radius*(0.6+0.4*random.Float64()))))
		}
		return ring
	}
	for trial := range 50 {
		outer, holes := createRing(0, 0.02), [][]geo.Point{createRing(-0.005, 0.004), createRing(0.005, 0.004)}
		whole, _, err := New("A", convertRing(outer))
		require.NoError(t, err)
		parent, _, isComplete := cutHoles(whole, holes)
		require.True(t, isComplete, trial)
		cells, err := Split(parent, 250+500*random.Float64())
		require.NoError(t, err)
		var mismatchCount int
		for range 1000 {
			point, expected := geo.Point{X: 0.04*random.Float64() - 0.02, Y: 0.04*random.Float64() - 0.02}, 0
			if polygon(outer).contains(point) && !polygon(holes[0]).contains(point) && !polygon(holes[1]).contains(point) {
				expected = 1
			}
			if countCovering(cells, point.X, point.Y) != expected {
				mismatchCount++
			}
		}
		require.LessOrEqual(t, mismatchCount, 2, "trial %d; corners are rounded to 0.1 m", trial)
	}
}

func TestHoleAcrossTheOutlineOrAnotherHoleIsNotCutAndHasANote(t *testing.T) {
	const outer, first = "[[0, 0], [0.01, 0], [0.01, 0.01], [0, 0.01]]", "[[0.001, 0.001], [0.005, 0.001], [0.005, 0.005], [0.001, 0.005]]"
	for hole, expectedNoteCount := range map[string]int{
		"[[0.006, 0.003], [0.012, 0.003], [0.012, 0.006], [0.006, 0.006]]": 1,
		"[[0.003, 0.003], [0.009, 0.003], [0.009, 0.009], [0.003, 0.009]]": 1,
		"[[0.006, 0.003], [0.01, 0.003], [0.01, 0.006], [0.006, 0.006]]":   0, // it only touches the outline
	} {
		sectors, notes, err := ParseFile(fmt.Appendf(nil, `{"type": "Polygon", "coordinates": [%s, %s, %s]}`, outer, first, hole))
		require.NoError(t, err)
		require.Len(t, notes, expectedNoteCount, hole)
		require.Zero(t, countCovering(sectors, 0.011, 0.0045)+countCovering(sectors, 0.004, 0.0045), hole)
	}
}
