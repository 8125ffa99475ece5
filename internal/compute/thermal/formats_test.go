package thermal

import (
	"bytes"
	"context"
	"encoding/binary"
	"image"
	"image/color"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/jpegrows"
)

// encodeCounts returns little-endian samples that rise from first.
func encodeCounts(pixelCount int, first uint16) (samples []byte) {
	for index := range pixelCount {
		samples = binary.LittleEndian.AppendUint16(samples, first+uint16(index%500))
	}
	return samples
}

func encodeFFF(width, height int, first uint16) []byte {
	const recordOffset = fffHeaderBytes + fffEntryBytes
	file, samples := make([]byte, recordOffset+fffRawHeaderBytes), encodeCounts(width*height, first)
	copy(file, fffSignature)
	for offset, value := range map[int]int{
		20: 100, 24: fffHeaderBytes, 28: 1,
		fffHeaderBytes: fffRawRecordType, fffHeaderBytes + 12: recordOffset, fffHeaderBytes + 16: fffRawHeaderBytes + len(samples),
		recordOffset: 2 | width<<16, recordOffset + 4: height,
	} {
		binary.LittleEndian.PutUint32(file[offset:], uint32(value))
	}
	return append(file, samples...)
}

func encodeSegment(marker byte, parameters []byte) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{0xff, marker}, uint16(len(parameters)+2)), parameters...)
}

func insertSegments(file []byte, marker byte, payload []byte) []byte {
	inserted := slices.Clone(file[:2])
	for parameters := range slices.Chunk(payload, 65_532) {
		inserted = append(inserted, encodeSegment(marker, parameters)...)
	}
	return append(inserted, file[2:]...)
}

// encodeEmptyScans returns a progressive JPEG whose scans each skip all blocks with runs of 2^14.
func encodeEmptyScans(width, height, scanCount int) []byte {
	huffmanTable := make([]byte, 18)
	huffmanTable[0], huffmanTable[1], huffmanTable[17] = 0x10, 1, 0xe0
	scan := append(encodeSegment(jpegrows.MarkerStartOfScan, []byte{1, 1, 0, 1, 63, 0}), make([]byte, 2*(width*height>>20+1))...)
	return slices.Concat([]byte{0xff, 0xd8}, encodeSegment(0xdb, append([]byte{0}, bytes.Repeat([]byte{1}, 64)...)),
		encodeSegment(jpegrows.MarkerProgressiveFrame, []byte{8, byte(height >> 8), byte(height), byte(width >> 8), byte(width), 1, 1, 0x11, 0}),
		encodeSegment(0xc4, huffmanTable), bytes.Repeat(scan, scanCount), []byte{0xff, jpegrows.MarkerEndOfImage})
}

func TestSensorCountsArePreferredToThePicture(t *testing.T) {
	counts := encodeCounts(640*512, 7000)
	picture := encodeGradient(t, "jpeg", image.NewGray(image.Rect(0, 0, 640, 512)))
	for name, variant := range map[string]struct {
		file  []byte
		width int
	}{
		"APP3":               {insertSegments(picture, markerAPP3, counts), 640},
		"APP4 beside APP3":   {insertSegments(insertSegments(picture, markerAPP4, counts), markerAPP3, make([]byte, 32_768)), 640},
		"enlarged picture":   {insertSegments(encodeGradient(t, "jpeg", image.NewRGBA(image.Rect(0, 0, 1280, 1024))), markerAPP3, counts), 1280},
		"truncated picture":  {insertSegments(picture[:len(picture)/2], markerAPP4, counts), 640},
		"other aspect ratio": {insertSegments(encodeGradient(t, "jpeg", image.NewGray(image.Rect(0, 0, 800, 450))), markerAPP3, counts), 640},
	} {
		file, err := Open(variant.file)
		require.NoError(t, err, name)
		frame, err := file.Pages[0].Decode(t.Context())
		require.NoError(t, err, name)
		require.Equal(t, []any{variant.width, 640, true, uint16(7003)}, []any{file.Width, frame.Width, frame.IsRaw, frame.Pixels[3]}, name)
		require.Equal(t, name == "other aspect ratio", frame.IsOffsetFromPicture, name)
	}
	frame, err := decodeFirst(t, insertSegments(picture, markerAPP3, make([]byte, len(counts))))
	require.NoError(t, err)
	require.False(t, frame.IsRaw, "zeroed counts hold no image")
}

func TestSequenceListsEveryFrameAndSurvivesATruncatedOne(t *testing.T) {
	third := encodeFFF(16, 8, 300)
	file, err := Open(slices.Concat(encodeFFF(16, 8, 100), make([]byte, 12), encodeFFF(16, 8, 200), third[:len(third)-1]))
	require.NoError(t, err)
	require.Len(t, file.Pages, 3)
	frame, err := file.Pages[1].Decode(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 200, frame.Pixels[0])
	_, err = file.Pages[2].Decode(t.Context())
	require.ErrorContains(t, err, "no complete raw data")

	_, err = Open(bytes.Repeat(third, MaxFrameCount+1))
	require.ErrorContains(t, err, "too many frames")
}

func TestTIFFListsEveryPageOnceEvenIfTheyFormACycle(t *testing.T) {
	original := encodeGradient(t, "tiff", image.NewGray16(testBounds))
	data := editGradient(t, func(d *tiffDirectory) { d.setValue(tagImageLength, MinSide) })
	copy(data[len(data)-4:], original[4:8])
	last := data[binary.LittleEndian.Uint32(original[4:]):]
	copy(last[2+tiffEntryBytes*binary.LittleEndian.Uint16(last):], data[4:8])
	file, err := Open(data)
	require.NoError(t, err)
	require.Equal(t, []int{2, MinSide, 48}, []int{len(file.Pages), file.Pages[0].Height, file.Pages[1].Height})
}

func TestTIFFPaletteAndPackBitsAreExpanded(t *testing.T) {
	paletted := image.NewPaletted(testBounds, color.Palette{color.Gray{Y: 200}, color.Gray{Y: 10}})
	paletted.Pix[1] = 1
	frame, err := decodeFirst(t, encodePicture(t, "tiff deflate", paletted))
	require.NoError(t, err)
	require.Equal(t, []uint16{200 * 257, 10 * 257}, frame.Pixels[:2])

	frame, err = decodeFirst(t, editGradient(t, func(d *tiffDirectory) {
		copy(d.file[tiffHeaderBytes:], bytes.Repeat([]byte{1, 0x34, 0x12, 0x80, 0x83, 7}, 48)) // 2 literals, nothing, 126 repeats
		d.setValue(tagCompression, compressionPackBits)
	}))
	require.NoError(t, err)
	require.Equal(t, []uint16{0x0707, 0x1234, 0x0707}, frame.Pixels[63:66])
}

func TestProgressiveScansAreLimited(t *testing.T) {
	_, err := decodeFirst(t, encodeEmptyScans(64, 64, jpegrows.MaxScanCount))
	require.NoError(t, err)
	_, err = decodeFirst(t, encodeEmptyScans(4096, 3072, 3000))
	require.ErrorContains(t, err, "3000 scans")
}

// expiringContext ends after a number of checks.
type expiringContext struct {
	context.Context
	remainingChecks *int
}

func (c expiringContext) Err() error {
	*c.remainingChecks--
	if *c.remainingChecks < 0 {
		return context.Canceled
	}
	return nil
}

func TestEveryDecoderStopsSoonAfterCancellation(t *testing.T) {
	files := map[string][]byte{"progressive": encodeEmptyScans(512, 512, jpegrows.MaxScanCount)}
	for format := range encoders {
		files[format] = encodeGradient(t, format, image.NewRGBA(image.Rect(0, 0, 512, 512)))
	}
	for name, data := range files {
		file, err := Open(data)
		require.NoError(t, err)
		remainingChecks := 3
		_, err = file.Pages[0].decode(expiringContext{t.Context(), &remainingChecks})
		require.ErrorIs(t, err, context.Canceled, name)
		require.Greater(t, remainingChecks, -5, name)
	}
}

func TestResizeKeepsLevelsAndPositions(t *testing.T) {
	frame := &Frame{Width: 90, Height: 60, Pixels: make([]uint16, 90*60), IsRaw: true}
	for index := range frame.Pixels {
		frame.Pixels[index] = uint16(65_535 - 600*(index%90))
	}
	for _, width := range []int{1, 7, 30, 89, 91, 400} {
		resized := frame.Resize(width, 25)
		center := (float64(width/2)+0.5)*90/float64(width) - 0.5
		require.InDelta(t, 65_535-600*center, resized.Pixels[12*width+width/2], 8, "width %d", width)
	}
}
