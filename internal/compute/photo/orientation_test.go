package photo

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"image"
	"image/jpeg"
	"image/png"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/tiff"
)

func TestOrientationOfOtherFormatsIsApplied(t *testing.T) {
	picture := image.NewGray(image.Rect(0, 0, 80, 40))
	var pngFile, tiffFile bytes.Buffer
	require.NoError(t, png.Encode(&pngFile, picture))
	require.NoError(t, tiff.Encode(&tiffFile, picture, nil))
	const pngHeaderBytes = 33
	exif := []byte("MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00")
	chunk := append([]byte("eXIf"), exif...)
	chunk = slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(exif))), chunk, binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(chunk)))
	// The orientation takes the place of the entry SamplesPerPixel, whose value is the default.
	turnedTIFF := bytes.Replace(tiffFile.Bytes(), []byte("\x15\x01\x03\x00\x01\x00\x00\x00\x01\x00"), []byte("\x12\x01\x03\x00\x01\x00\x00\x00\x06\x00"), 1)
	for format, file := range map[string][]byte{"png": slices.Insert(pngFile.Bytes(), pngHeaderBytes, chunk...), "tiff": turnedTIFF} {
		shrunk, err := shrinkInProcess(t.Context(), file, 4096)
		require.NoError(t, err, format)
		size, err := jpeg.DecodeConfig(bytes.NewReader(shrunk))
		require.NoError(t, err)
		require.Equal(t, []int{40, 80}, []int{size.Width, size.Height}, format)
	}
}
