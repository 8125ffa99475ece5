package coverage

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
)

var testOrigin = geo.Origin{Latitude: -6, Longitude: 35}

func newSquareScan(left, sideM float64, quality client.GroundQuality) client.CoveredScan {
	scan := client.CoveredScan{Quality: quality}
	for _, corner := range []geo.Point{{X: left}, {X: left + sideM}, {X: left + sideM, Y: sideM}, {X: left, Y: sideM}} {
		latitude, longitude := testOrigin.Unproject(corner)
		scan.Footprint = append(scan.Footprint, client.Position{Latitude: latitude, Longitude: longitude})
	}
	return scan
}

func drawScans(maxSide int, scans ...client.CoveredScan) View {
	var drawn Map
	for _, scan := range scans {
		drawn.AddScan(testOrigin, scan)
	}
	return drawn.Draw(Bounds{-400, 0, 400, 400}, maxSide)
}

func TestBestQualityHoldsInAnyOrder(t *testing.T) {
	scans := []client.CoveredScan{newSquareScan(-40, 400, client.GroundInconclusive), newSquareScan(-40, 80, client.GroundWeak), newSquareScan(-40, 40, client.GroundGood)}
	expected := drawScans(256, scans...)
	require.Equal(t, []float64{6400, 4800, 160_000 - 6400, 0}, []float64{expected.SearchedM2, expected.WeakM2, expected.InconclusiveM2, expected.GapM2})
	for xM, pixel := range map[int]uint8{-100: 0, -20: PixelGood, 20: PixelWeak, 100: PixelInconclusive} {
		require.Equal(t, pixel, expected.Image.ColorIndexAt((xM+400)/4, expected.Image.Rect.Dy()-2), "at %d m", xM)
	}
	for seed := range uint64(6) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(scans), func(a, b int) { scans[a], scans[b] = scans[b], scans[a] })
		require.Equal(t, expected, drawScans(256, append(scans, scans[0])...))
	}
}

func TestInconclusiveGroundBetweenSearchedGroundIsAGapAtEveryScale(t *testing.T) {
	for _, maxSide := range []int{256, 4} {
		view := drawScans(maxSide, newSquareScan(0, 40, client.GroundGood), newSquareScan(40, 40, client.GroundInconclusive), newSquareScan(80, 40, client.GroundWeak))
		require.Equal(t, []float64{3200, 0, 1600}, []float64{view.SearchedM2, view.InconclusiveM2, view.GapM2})
		require.Contains(t, view.Image.Pix, uint8(PixelGap))
	}
}

func TestFootprintWithoutAQualityIsAtBestWeak(t *testing.T) {
	low, high := drawScans(256, newSquareScan(0, 40, "")), drawScans(256, newSquareScan(0, 400, ""))
	require.Equal(t, []float64{1600, 1600, 0, 160_000}, []float64{low.SearchedM2, low.WeakM2, high.SearchedM2, high.InconclusiveM2})
}
