package palette

import (
	"image"
	"image/color"
	"testing"

	"github.com/stretchr/testify/require"
)

// renderRamp returns a picture whose columns pass through stops at an even rate.
func renderRamp(stops ...vector) *image.RGBA {
	picture := image.NewRGBA(image.Rect(0, 0, 256, 16))
	for x := range 256 {
		index, fraction := x*(len(stops)-1)/256, x*(len(stops)-1)%256
		interpolate := func(channel int) uint8 {
			return uint8((stops[index][channel]*(256-fraction) + stops[index+1][channel]*fraction) / 256)
		}
		for y := range 16 {
			picture.SetRGBA(x, y, color.RGBA{interpolate(0), interpolate(1), interpolate(2), 255})
		}
	}
	return picture
}

func TestRainbowBecomesARampFromItsBlueEnd(t *testing.T) {
	picture := renderRamp(vector{255, 0, 0}, vector{255, 255, 0}, vector{0, 255, 0}, vector{0, 255, 255}, vector{0, 0, 255})
	for x := 100; x < 110; x++ {
		picture.Set(x, 8, color.White) // an overlay
	}
	for x, intensity := range Invert(picture)[:256] {
		require.InDelta(t, 255-x, intensity, 12, "column %d", x)
	}
}

func TestLumaIsKeptWhereItIsMonotonic(t *testing.T) {
	require.Nil(t, Invert(renderRamp(vector{0, 0, 10}, vector{75, 0, 150}, vector{240, 100, 10}, vector{255, 255, 245})), "ironbow")
	require.Nil(t, Invert(renderRamp(vector{9, 200, 9}, vector{9, 200, 9})), "one color")
	require.Nil(t, Invert(image.NewRGBA(image.Rect(0, 0, 1, 1))), "no cluster")
}

func TestFewWarmPixelsOnColdGroundAreTheBrightest(t *testing.T) {
	picture := renderRamp(vector{0, 0, 255}, vector{0, 255, 255})
	for x := range 8 {
		picture.SetRGBA(x, 0, color.RGBA{255, uint8(255 - 36*x), 0, 255})
	}
	intensities := Invert(picture)
	require.NotNil(t, intensities)
	require.IsIncreasing(t, append([]byte{intensities[255]}, intensities[:8]...))
}
