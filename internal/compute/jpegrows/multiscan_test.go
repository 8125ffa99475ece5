package jpegrows

import (
	"bytes"
	"image"
	"image/jpeg"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// readVariants returns the test files by name. libjpeg-turbo's jpegtran derived each from the baseline file
// with the same prefix, so both have the same coefficients.
func readVariants(tb testing.TB) map[string][]byte {
	paths, err := filepath.Glob("testdata/*.jpg")
	require.NoError(tb, err)
	require.Len(tb, paths, 7)
	files := map[string][]byte{}
	for _, path := range paths {
		files[filepath.Base(path)], err = os.ReadFile(path)
		require.NoError(tb, err)
	}
	return files
}

func TestEveryScanLayoutGivesThePictureOfTheBaselineFile(t *testing.T) {
	files := readVariants(t)
	for name, file := range files {
		expected, err := jpeg.Decode(bytes.NewReader(files[name[:3]+"-baseline.jpg"]))
		require.NoError(t, err)
		picture, err := DecodeScans(t.Context(), file)
		require.NoError(t, err, name)
		require.Equal(t, expected.Bounds(), picture.Bounds())
		for y := range picture.Bounds().Dy() {
			for x := range picture.Bounds().Dx() {
				expectedSamples, samples := getSamples(expected, x, y), getSamples(picture, x, y)
				require.InDeltaSlice(t, expectedSamples[:], samples[:], 1, "%s at %d, %d", name, x, y)
			}
		}
		for length := 0; length < len(file); length += 7 {
			_, err := DecodeScans(t.Context(), file[:length])
			require.Error(t, err, "%s truncated to %d bytes", name, length)
		}
	}
}

func TestFileWithoutHuffmanTablesUsesTheStandardOnes(t *testing.T) {
	file := readVariants(t)["420-baseline.jpg"]
	expected, _, err := readPicture(t, file)
	require.NoError(t, err)
	for _, segment := range slices.Backward(slices.Collect(ListSegments(file))) {
		if segment.Marker == markerHuffmanTables {
			file = slices.Delete(file, segment.Start, segment.End)
		}
	}
	require.NotContains(t, string(file), "\xff\xc4")
	picture, _, err := readPicture(t, file)
	require.NoError(t, err)
	require.Equal(t, expected, picture)
}

func FuzzDecodeScans(f *testing.F) {
	for _, file := range readVariants(f) {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		h := newHeader()
		for segment := range ListSegments(file) {
			h.readSegment(segment)
			if h.Width*h.Height > 1<<16 {
				t.Skip("callers check the dimensions")
			}
		}
		if picture, err := DecodeScans(t.Context(), file); err == nil {
			require.Equal(t, image.Rect(0, 0, h.Width, h.Height), picture.Bounds())
		}
	})
}
