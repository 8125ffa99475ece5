package photo

import (
	"bytes"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"image/png"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// encodeWithOrientation returns a black JPEG whose stored top left corner is white.
func encodeWithOrientation(tb testing.TB, width, height int, orientation byte) []byte {
	picture := image.NewRGBA(image.Rect(0, 0, width, height))
	draw.Draw(picture, image.Rect(0, 0, width/4, height/4), image.White, image.Point{}, draw.Src)
	var encoded bytes.Buffer
	require.NoError(tb, jpeg.Encode(&encoded, picture, nil))
	exif := slices.Concat([]byte("Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00"), []byte{orientation}, make([]byte, 6))
	return slices.Concat([]byte{0xff, 0xd8, 0xff, 0xe1, 0, byte(len(exif) + 2)}, exif, encoded.Bytes()[2:])
}

func TestPhotoIsTurnedUpright(t *testing.T) {
	for orientation, corner := range map[byte]image.Point{1: {0, 0}, 2: {79, 0}, 3: {79, 39}, 4: {0, 39}, 5: {0, 0}, 6: {39, 0}, 7: {39, 79}, 8: {0, 79}} {
		shrunk, err := Shrink(t.Context(), encodeWithOrientation(t, 80, 40, orientation), 4096, 4096)
		require.NoError(t, err)
		picture, err := jpeg.Decode(bytes.NewReader(shrunk.Thumbnail))
		require.NoError(t, err)
		require.Equal(t, orientation >= 5, picture.Bounds().Dy() == 80, orientation)
		require.Greater(t, color.GrayModel.Convert(picture.At(corner.X, corner.Y)).(color.Gray).Y, uint8(200), orientation)
	}
}

func TestCostlyOrBrokenFilesAreRefused(t *testing.T) {
	for expected, file := range map[string][]byte{
		"scans, expected at most": sampledata.SlowImage,
		"65535 × 65535 pixels":    []byte("GIF89a\xff\xff\xff\xff\x00\x00\x00"),
		"expected JPEG":           []byte("%PDF-1.7"),
		"unreadable photo":        sampledata.PersonImage[:2000],
	} {
		_, err := Shrink(t.Context(), file, 4096, 4096)
		require.ErrorIs(t, err, ErrUnreadable)
		require.ErrorContains(t, err, expected)
	}
}

func TestLargePhotoIsDecodedOutsideThisProcess(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&file, image.NewNRGBA64(image.Rect(0, 0, 5000, 5000))))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	shrunk, err := Shrink(t.Context(), file.Bytes(), 58<<10, 4<<10)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	size, err := jpeg.DecodeConfig(bytes.NewReader(shrunk.Picture))
	require.NoError(t, err)
	require.Equal(t, maxSide, size.Width)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4<<20))
}

func BenchmarkShrink12Megapixels(b *testing.B) {
	file := encodeWithOrientation(b, 4000, 3000, 6)
	for b.Loop() {
		_, err := Shrink(b.Context(), file, 58<<10, 4<<10)
		require.NoError(b, err)
	}
}
