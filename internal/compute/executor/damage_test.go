package executor

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/jpeg"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// convertLevels returns the little-endian samples that convert makes of each pixel of picture.
func convertLevels[T uint8 | uint16 | int16 | int32 | float32](picture *image.Gray, convert func(x, level int) T) []byte {
	samples := make([]T, 0, len(picture.Pix))
	for index, level := range picture.Pix {
		samples = append(samples, convert(index%picture.Stride, int(level)))
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, samples) // T has a fixed size
	return encoded
}

func encodeCountSamples(picture *image.Gray) []byte {
	return convertLevels(picture, func(_, level int) uint16 { return uint16(7400 + 2*level) })
}

// encodeStripTIFF returns a gray file of 640x512 pixels whose directory precedes its only strip.
func encodeStripTIFF(strip []byte, bitCount, sampleFormat int, extraFields map[uint16]int) []byte {
	const stripOffset = 256
	order, fields := binary.LittleEndian, map[uint16]int{256: 640, 257: 512, 258: bitCount, 262: 1, 273: stripOffset, 279: len(strip), 339: sampleFormat}
	maps.Copy(fields, extraFields)
	file := order.AppendUint16([]byte("II*\x00\x08\x00\x00\x00"), uint16(len(fields)))
	for _, tag := range slices.Sorted(maps.Keys(fields)) {
		file = order.AppendUint32(order.AppendUint32(order.AppendUint16(order.AppendUint16(file, tag), 4), 1), uint32(fields[tag]))
	}
	return slices.Concat(file, make([]byte, stripOffset-len(file)), strip)
}

func encodeFFFFrame(picture *image.Gray) []byte { return encodeFFF(convertToCounts(picture)) }

// encodeNoisyJPEG returns a file of a camera's size, in which zeros decode to about as many blocks as the data did.
func encodeNoisyJPEG(t *testing.T, picture *image.Gray) []byte {
	random, noisy := rand.New(rand.NewPCG(1, 2)), *picture
	noisy.Pix = convertLevels(picture, func(_, level int) uint8 { return uint8(min(max(level+random.IntN(7)-3, 0), 255)) })
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, &noisy, &jpeg.Options{Quality: 98}))
	return encoded.Bytes()
}

func zeroRange(file []byte, start, end int) []byte {
	damaged := slices.Clone(file)
	clear(damaged[start:end])
	return damaged
}

// getVerdictOrError returns "error" for a file that is refused. It requires the same from file and from its upload.
func getVerdictOrError(t *testing.T, file []byte) Verdict {
	if _, err := Execute(t.Context(), KindPerson, file); err != nil {
		return "error"
	}
	return scanLocalAndPrepared(t, file).GetVerdictIgnoringResolution()
}

func TestFileWithZeroedDataIsNotCleared(t *testing.T) {
	empty := loadEmptyPicture(t)
	counts := encodeCountSamples(empty)
	radiometric := []byte{0xff, 0xd8}
	for chunk := range slices.Chunk(counts, 65_532) {
		radiometric = append(binary.BigEndian.AppendUint16(append(radiometric, 0xff, 0xe3), uint16(len(chunk)+2)), chunk...)
	}
	for name, intact := range map[string][]byte{
		"JPEG":             encodeNoisyJPEG(t, empty),
		"radiometric JPEG": append(radiometric, sampledata.EmptyImage[2:]...),
		"MJPEG":            bytes.Repeat(sampledata.EmptyImage, 2),
		"PNG":              encodePicture(t, "png", empty),
		"8-bit TIFF":       encodeStripTIFF(empty.Pix, 8, 1, nil),
		"16-bit TIFF":      encodeStripTIFF(counts, 16, 1, nil),
		"float TIFF":       encodeStripTIFF(convertLevels(empty, func(_, level int) float32 { return 10 + float32(level)/10 }), 32, 3, nil),
		"SEQ":              bytes.Repeat(encodeFFFFrame(empty), 2),
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, VerdictNobodyFound, getVerdictOrError(t, intact))
			middle := len(intact) / 2 &^ 511
			for index, file := range [][]byte{zeroRange(intact, middle, len(intact)), zeroRange(intact, middle, middle+4096), zeroRange(intact, middle, middle+512)} {
				require.NotEqual(t, VerdictNobodyFound, getVerdictOrError(t, file), "case %d", index)
			}
		})
	}
}

func TestDataThatNoImageAccountsForPreventsClearing(t *testing.T) {
	frame, noisy := encodeFFFFrame(loadEmptyPicture(t)), encodeNoisyJPEG(t, loadEmptyPicture(t))
	counts := encodeCountSamples(loadEmptyPicture(t))
	unlinkedPage := slices.Concat(encodeStripTIFF(counts, 16, 1, map[uint16]int{273: 256 + len(counts)}), counts)
	for name, file := range map[string][]byte{
		"damaged FFF signature":   slices.Concat(frame, []byte("G"), frame[1:]),
		"zeroed second frame":     slices.Concat(sampledata.EmptyImage, make([]byte, len(sampledata.EmptyImage))),
		"unlinked TIFF page":      unlinkedPage,
		"JPEG that ends in zeros": slices.Concat(noisy[:len(noisy)/2], make([]byte, len(noisy))),
		"JPEG with surplus units": slices.Concat(noisy[:len(noisy)-2], noisy[len(noisy)/2:]),
	} {
		require.Equal(t, VerdictInconclusive, getVerdictOrError(t, file), name)
	}
}

func TestImagesOfDifferentFormatsAreAllScanned(t *testing.T) {
	empty, person := loadEmptyPicture(t), loadPersonPicture(t)
	emptyTIFF, personTIFF := encodeStripTIFF(encodeCountSamples(empty), 16, 1, nil), encodeStripTIFF(encodeCountSamples(person), 16, 1, nil)
	for name, file := range map[string][]byte{
		"JPEG and TIFF": slices.Concat(sampledata.EmptyImage, personTIFF),
		"JPEG and FFF":  slices.Concat(sampledata.EmptyImage, encodeFFFFrame(person)),
		"JPEG and PNG":  slices.Concat(sampledata.EmptyImage, encodePicture(t, "png", person)),
		"TIFF and FFF":  slices.Concat(emptyTIFF, encodeFFFFrame(person)),
	} {
		result := scanLocalAndPrepared(t, file)
		require.Len(t, result.Detections, 1, name)
		require.Equal(t, []int{2, 1}, []int{result.FrameCount, result.Detections[0].Frame}, name)
	}
}

func TestFurtherTIFFBandIsScannedUnlessItIsAlpha(t *testing.T) {
	empty, person := encodeCountSamples(loadEmptyPicture(t)), encodeCountSamples(loadPersonPicture(t))
	var samples []byte
	for offset := 0; offset < len(empty); offset += 2 {
		samples = append(append(samples, empty[offset:offset+2]...), person[offset:offset+2]...)
	}
	for extraSamples, expected := range map[int]Verdict{0: VerdictPeopleFound, 2: VerdictNobodyFound} {
		require.Equal(t, expected, getVerdictOrError(t, encodeStripTIFF(samples, 16, 1, map[uint16]int{277: 2, 338: extraSamples})))
	}
}

func encodeBorderedTIFF[T uint16 | int16 | int32 | float32](picture *image.Gray, sampleFormat int, base, noData T) []byte {
	return encodeStripTIFF(convertLevels(picture, func(x, level int) T {
		if x < 100 {
			return noData
		}
		return base + T(level)
	}), 8*binary.Size(base), sampleFormat, nil)
}

func TestNoDataBorderTakesNoContrast(t *testing.T) {
	for expected, picture := range map[Verdict]*image.Gray{VerdictPeopleFound: loadPersonPicture(t), VerdictNobodyFound: loadEmptyPicture(t)} {
		for index, file := range [][]byte{
			encodeBorderedTIFF[int16](picture, 2, 100, -9999), encodeBorderedTIFF[int32](picture, 2, 100, -9999),
			encodeBorderedTIFF[uint16](picture, 1, 28_000, 0), encodeBorderedTIFF[uint16](picture, 1, 7000, math.MaxUint16),
			encodeBorderedTIFF[float32](picture, 3, 2900, 0), encodeBorderedTIFF[float32](picture, 3, 0, -999),
		} {
			require.Equal(t, expected, getVerdictOrError(t, file), "file %d", index)
		}
	}
	require.Equal(t, VerdictInconclusive, getVerdictOrError(t, encodeBorderedTIFF[float32](loadPersonPicture(t), 3, 0, 1e20)))
}

func TestLargeFireTakesNoContrast(t *testing.T) {
	encodeFire := func(picture *image.Gray, rowCount, fireCount, spread int) []byte {
		counts := encodeCountSamples(picture)
		for index := range rowCount * picture.Stride {
			binary.LittleEndian.PutUint16(counts[2*index:], uint16(fireCount+index*7919%40+index%picture.Stride*spread))
		}
		return encodeStripTIFF(counts, 16, 1, nil)
	}
	for _, fireCount := range []int{8200, 8600, 9000, 12_000, 40_000} {
		for _, spread := range []int{0, 10} {
			require.Equal(t, VerdictPeopleFound, getVerdictOrError(t, encodeFire(loadPersonPicture(t), 70, fireCount, spread)), "%d counts, spread %d", fireCount, spread)
		}
	}
	require.Equal(t, VerdictInconclusive, getVerdictOrError(t, encodeFire(loadEmptyPicture(t), 400, 12_000, 0)), "the fire's range hides the ground")
}

func TestFileTooLargeForARowStreamIsScannedWithoutItsCaptureTime(t *testing.T) {
	picture, random := image.NewGray(image.Rect(0, 0, 640, 512)), rand.NewChaCha8([32]byte{})
	_, _ = random.Read(picture.Pix)
	var frame bytes.Buffer
	require.NoError(t, jpeg.Encode(&frame, picture, &jpeg.Options{Quality: 30}))
	// An Adobe segment keeps the frames from being uploaded in their own encoding.
	file := bytes.Repeat(bytes.Replace(frame.Bytes(), []byte{0xff, 0xc0, 0, 11, 8, 2, 0, 2, 0x80, 1, 1}, []byte{0xff, 0xee, 0, 14, 'A', 'd', 'o', 'b', 'e', 0, 0, 0, 0, 0, 0, 0, 0xff, 0xc0, 0, 11, 8, 2, 0, 2, 0x80, 1, 1}, 1), 60)
	prepared, err := Prepare(t.Context(), KindPerson, file, PrepareOptions{CapturedAt: time.Now()})
	require.NoError(t, err)
	restored, err := restoreInput(prepared.Input)
	require.NoError(t, err)
	require.True(t, bytes.Equal(file, restored))
}

func TestFileWithErasedSectorsIsNotCleared(t *testing.T) {
	empty := loadEmptyPicture(t)
	for name, file := range map[string][]byte{
		"JPEG": encodeNoisyJPEG(t, empty), "FFF": encodeFFFFrame(empty),
		"8-bit TIFF": encodeStripTIFF(empty.Pix, 8, 1, nil), "16-bit TIFF": encodeStripTIFF(encodeCountSamples(empty), 16, 1, nil),
	} {
		copy(file[len(file)/2&^511:], bytes.Repeat([]byte{0xff}, len(file)/5&^511))
		require.NotEqual(t, VerdictNobodyFound, getVerdictOrError(t, file), name)
	}
}

func TestSmallSurfaceThatDiffersFromAUniformSceneIsSearched(t *testing.T) {
	// The surface has the center of picture, and its darkest level lies offset counts above the scene.
	encodeSurface := func(picture *image.Gray, side, offset int) []byte {
		random, index := rand.New(rand.NewPCG(1, 2)), -1
		return encodeStripTIFF(convertLevels(picture, func(x, level int) uint16 {
			index++
			count := 7200 + random.IntN(4)
			if image.Pt(x, index/picture.Stride).In(image.Rect(320, 256, 320, 256).Inset(-side / 2)) {
				return uint16(count + offset + level)
			}
			return uint16(count + x/64)
		}), 16, 1, nil)
	}
	for _, side := range []int{60, 160} {
		for _, offset := range []int{-300, 20, 100, 250} {
			require.Equal(t, VerdictPeopleFound, getVerdictOrError(t, encodeSurface(loadPersonPicture(t), side, offset)), "side %d, offset %d", side, offset)
		}
		for _, offset := range []int{-2000, 600, 2000} {
			require.NotEqual(t, VerdictNobodyFound, getVerdictOrError(t, encodeSurface(loadPersonPicture(t), side, offset)), "side %d, offset %d", side, offset)
		}
	}
	require.Equal(t, VerdictNobodyFound, getVerdictOrError(t, encodeSurface(loadEmptyPicture(t), 160, 100)))

	picture, index := loadPersonPicture(t), -1
	levels := convertLevels(picture, func(x, level int) uint8 {
		index++
		if image.Pt(x, index/picture.Stride).In(image.Rect(240, 176, 400, 336)) {
			return uint8(70 + level*2/3)
		}
		return uint8(x/80 + index*index%3)
	})
	require.Equal(t, VerdictPeopleFound, getVerdictOrError(t, encodeStripTIFF(levels, 8, 1, nil)))
}

func TestDamagedFirstFrameDoesNotHideTheOthers(t *testing.T) {
	header, _, _ := bytes.Cut(sampledata.EmptyImage, []byte{0xff, 0xc0})
	require.Equal(t, VerdictPeopleFound, getVerdictOrError(t, slices.Concat(header, header, sampledata.PersonImage)))
	require.Equal(t, VerdictInconclusive, getVerdictOrError(t, slices.Concat(header, sampledata.EmptyImage)))
}

func TestPaddingToABlockSizeIsNoLostFrame(t *testing.T) {
	const blockBytes = 32 << 10
	padded := slices.Concat(sampledata.EmptyImage, make([]byte, blockBytes-len(sampledata.EmptyImage)))
	require.Equal(t, VerdictNobodyFound, getVerdictOrError(t, bytes.Repeat(padded, 2)))
	require.Equal(t, VerdictInconclusive, getVerdictOrError(t, slices.Concat(padded, make([]byte, blockBytes))))
}

func TestFFFFrameIsIncompleteWithoutItsLastRecord(t *testing.T) {
	order, frame := binary.BigEndian, encodeFFFFrame(loadEmptyPicture(t))
	rawEntry, lastEntry := frame[order.Uint32(frame[24:]):][:32], make([]byte, 32)
	order.PutUint16(lastEntry, 0x22)
	order.PutUint32(lastEntry[12:], uint32(len(frame)+64))
	order.PutUint32(lastEntry[16:], 100)
	order.PutUint32(frame[24:], uint32(len(frame)))
	order.PutUint32(frame[28:], 2)
	for _, recordBytes := range []int{99, 100} {
		file, err := thermal.Open(slices.Concat(frame, rawEntry, lastEntry, make([]byte, recordBytes)))
		require.NoError(t, err)
		require.Equal(t, recordBytes == 100, file.IsComplete(t.Context()))
	}
}

// encodeRoofScene returns a raw frame of uniform ground with a roof that is roofK warmer, and at its center a person who is personK warmer than their surroundings.
func encodeRoofScene(t *testing.T, roof image.Rectangle, roofK, personK float64) []byte {
	picture, random, index := loadPersonPicture(t), rand.New(rand.NewPCG(1, 2)), -1
	return encodeStripTIFF(convertLevels(picture, func(x, level int) uint16 {
		index++
		point := image.Pt(x, index/picture.Stride)
		kelvin := 299 + 0.3*math.Sin(float64(x)/70)*math.Cos(float64(point.Y)/90) + 0.05*random.NormFloat64()
		if point.In(roof) {
			kelvin += roofK + float64(x-roof.Min.X)/30
		}
		if point.In(image.Rect(313, 243, 328, 270)) {
			kelvin += personK * float64(max(0, level-95)) / 115
		}
		return uint16(math.Round(25 * kelvin))
	}), 16, 1, nil)
}

func TestHotOrColdSurfaceTakesNoContrastFromAFaintPerson(t *testing.T) {
	for _, roof := range []image.Rectangle{image.Rect(60, 60, 120, 120), image.Rect(270, 206, 370, 306)} {
		for _, roofK := range []float64{-30, 30, 40} {
			assert.Equal(t, VerdictPeopleFound, getVerdictOrError(t, encodeRoofScene(t, roof, roofK, 1.5)), "roof %v at %v K", roof, roofK)
			assert.Equal(t, VerdictNobodyFound, getVerdictOrError(t, encodeRoofScene(t, roof, roofK, 0)), "empty roof %v at %v K", roof, roofK)
		}
	}
}

func TestPersonOnANarrowSurfaceIsFound(t *testing.T) {
	for _, width := range []int{16, 24} {
		for _, dikeK := range []float64{-15, 5, 15} {
			dike := image.Rect(321-width/2, 106, 321+width/2, 406)
			assert.Equal(t, VerdictPeopleFound, getVerdictOrError(t, encodeRoofScene(t, dike, dikeK, 5)), "width %d at %v K", width, dikeK)
			assert.Equal(t, VerdictNobodyFound, getVerdictOrError(t, encodeRoofScene(t, dike, dikeK, 0)), "empty, width %d at %v K", width, dikeK)
		}
	}
}

func TestPersonWhoFillsAColdSurfaceIsNotCleared(t *testing.T) {
	require.NotEqual(t, VerdictNobodyFound, getVerdictOrError(t, encodeRoofScene(t, image.Rect(315, 106, 327, 406), -15, 5)))
}

func TestStripIsClearedOnlyWithoutASpot(t *testing.T) {
	for _, strip := range []image.Rectangle{image.Rect(319, 106, 323, 406), image.Rect(317, 106, 325, 406), image.Rect(200, 246, 440, 256)} {
		for _, stripK := range []float64{-30, -4, 15} {
			assert.Contains(t, []Verdict{VerdictInconclusive, VerdictPeopleFound}, getVerdictOrError(t, encodeRoofScene(t, strip, stripK, 5)), "%v at %v K", strip, stripK)
			assert.Equal(t, VerdictNobodyFound, getVerdictOrError(t, encodeRoofScene(t, strip, stripK, 0)), "empty %v at %v K", strip, stripK)
		}
	}
}

func TestSpotOnAStripOfAPictureIsNotClearedButACrosshairIs(t *testing.T) {
	encodeStrip := func(sceneLevel, stripLevel, spotLevel int) []byte {
		picture, random, index := loadEmptyPicture(t), rand.New(rand.NewPCG(1, 2)), -1
		return encodeStripTIFF(convertLevels(picture, func(x, _ int) uint8 {
			index++
			level := sceneLevel + x/80
			switch point := image.Pt(x, index/picture.Stride); {
			case point.In(image.Rect(318, 244, 324, 268)):
				level = spotLevel
			case point.In(image.Rect(318, 106, 324, 406)):
				level = stripLevel
			}
			return uint8(level + random.IntN(3))
		}), 8, 1, nil)
	}
	assert.Equal(t, VerdictInconclusive, getVerdictOrError(t, encodeStrip(180, 20, 70)), "white-hot")
	assert.Equal(t, VerdictInconclusive, getVerdictOrError(t, encodeStrip(70, 230, 180)), "black-hot")
	assert.Equal(t, VerdictNobodyFound, getVerdictOrError(t, encodeStrip(70, 230, 74)), "crosshair with a gap")
}
