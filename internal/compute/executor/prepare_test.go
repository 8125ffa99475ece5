package executor

import (
	"bytes"
	"context"
	"encoding/binary"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/draw"
	"golang.org/x/image/tiff"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func readTestFile(tb testing.TB, name string) []byte {
	file, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(tb, err)
	return file
}

func encodePicture(tb testing.TB, format string, picture image.Image) []byte {
	var encoded bytes.Buffer
	require.NoError(tb, map[string]func() error{
		"jpeg": func() error { return jpeg.Encode(&encoded, picture, &jpeg.Options{Quality: 90}) },
		"png":  func() error { return (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&encoded, picture) },
		"tiff": func() error { return tiff.Encode(&encoded, picture, nil) },
	}[format]())
	return encoded.Bytes()
}

// loadPersonPicture returns 640x512 pixels of ground with one person.
func loadPersonPicture(tb testing.TB) *image.Gray {
	picture, err := jpeg.Decode(bytes.NewReader(sampledata.PersonImage))
	require.NoError(tb, err)
	return picture.(*image.Gray)
}

// convertToCounts returns picture as a noisy sensor would record it.
func convertToCounts(picture *image.Gray) *image.Gray16 {
	counts, random := image.NewGray16(picture.Rect), rand.New(rand.NewPCG(1, 2))
	for y := range picture.Rect.Dy() {
		for x := range picture.Rect.Dx() {
			counts.SetGray16(x, y, color.Gray16{Y: uint16(7000 + 4*int(picture.GrayAt(x, y).Y) + random.IntN(8))})
		}
	}
	return counts
}

func encodeFFF(counts *image.Gray16) []byte {
	file := append([]byte("FFF\x00"), make([]byte, 92)...)
	for offset, value := range map[int]int{20: 100, 24: 32, 28: 1, 32: 1 << 16, 44: 64, 48: 32 + len(counts.Pix), 64: 2<<16 | counts.Rect.Dx(), 68: counts.Rect.Dy() << 16} {
		binary.BigEndian.PutUint32(file[offset:], uint32(value))
	}
	return append(file, counts.Pix...)
}

// listTestFiles returns a file for each way in which an input is uploaded. Each shows one person.
func listTestFiles(tb testing.TB) map[string][]byte {
	picture := loadPersonPicture(tb)
	counts := convertToCounts(picture)
	return map[string][]byte{
		"JPEG":     sampledata.PersonImage,
		"PNG":      encodePicture(tb, "png", picture),
		"raw TIFF": encodePicture(tb, "tiff", counts),
		"sequence": slices.Concat(encodeFFF(image.NewGray16(image.Rect(0, 0, 80, 64))), encodeFFF(counts)),
	}
}

func prepareFile(tb testing.TB, kind string, file []byte, options PrepareOptions) Prepared {
	prepared, err := Prepare(tb.Context(), kind, file, options)
	require.NoError(tb, err)
	return prepared
}

func scanFile(t *testing.T, kind string, file []byte) Result {
	output, err := Execute(t.Context(), kind, prepareFile(t, kind, file, PrepareOptions{}).Input)
	require.NoError(t, err)
	require.LessOrEqual(t, len(output), job.MaxOutputBytes)
	result, err := ParseResult(kind, output)
	require.NoError(t, err)
	return result
}

func TestFileThatIsSentWholeIsUploadedUnchangedAndStillStreams(t *testing.T) {
	files := listTestFiles(t)
	for name, file := range files {
		prepared := prepareFile(t, KindPerson, file, PrepareOptions{IsSentWhole: true})
		require.True(t, bytes.HasSuffix(prepared.Input, file), name)
		require.Less(t, len(prepared.Input), len(file)+300, name)
		require.Equal(t, name == "JPEG" || name == "raw TIFF", prepared.Work.IsStreamed, name)
		require.Equal(t, len(file), prepared.Work.Bytes)
	}
	require.Less(t, len(prepareFile(t, KindPerson, files["raw TIFF"], PrepareOptions{}).Input), len(files["raw TIFF"])/3)
}

func TestEveryFrameIsScannedAndNamed(t *testing.T) {
	person := encodeFFF(convertToCounts(loadPersonPicture(t)))
	empty := encodeFFF(convertToCounts(image.NewGray(image.Rect(0, 0, 640, 512))))
	result := scanFile(t, KindPerson, slices.Concat(empty, person, person[:5000]))
	require.Equal(t, []any{VerdictPeopleFound, 3, 1, 1}, []any{result.Verdict, result.FrameCount, len(result.Detections), result.Detections[0].Frame})
	require.Len(t, result.Warnings, 1)
	require.Contains(t, result.Warnings[0], "frame 3: unreadable image")

	require.Equal(t, VerdictNobodyFound, scanFile(t, KindPerson, slices.Concat(empty, empty)).GetVerdictIgnoringResolution())
	require.Equal(t, VerdictInconclusive, scanFile(t, KindPerson, slices.Concat(empty, person[:5000])).GetVerdictIgnoringResolution())
}

func TestHotSpotsAreNotPeople(t *testing.T) {
	result := scanFile(t, KindHotspot, listTestFiles(t)["raw TIFF"])
	require.Equal(t, VerdictHotSpotsFound, result.Verdict)
	require.NotContains(t, result.GetSummary(), "survivor")
}

func TestStoredResultsWithoutAVerdictGetOne(t *testing.T) {
	const box = `{"x_min":1,"y_min":2,"x_max":3,"y_max":4,"confidence":0.9}`
	for _, stored := range []struct {
		kind, fields string
		expected     Verdict
	}{
		{KindPerson, `[` + box + `],"position":{"latitude":1,"longitude":2}`, VerdictPeopleFound},
		{KindHotspot, `[` + box + `]`, VerdictHotSpotsFound},
		{KindPerson, `[]`, VerdictNobodyFound},
		{KindHotspot, `[]`, VerdictNoHotSpots},
		{KindPerson, `[],"warnings":["blank image: every pixel has the same value"]`, VerdictBlank},
		{KindPerson, `[],"warnings":["multi-page TIFF: only the first page was scanned"]`, VerdictInconclusive},
	} {
		result, err := ParseResult(stored.kind, []byte(`{"width":640,"height":512,"detections":`+stored.fields+`}`))
		require.NoError(t, err)
		require.Equal(t, stored.expected, result.GetVerdictIgnoringResolution())
	}
}

func TestDetectionsWithPositionsFitTheOutputLimit(t *testing.T) {
	located := thermal.Detection{XMin: 1234.5, XMax: 1245.6, Frame: 200, Position: &thermal.GroundPosition{Latitude: -33.123456, Longitude: -170.123456, UncertaintyM: 100}}
	result := Result{Detections: slices.Repeat([]thermal.Detection{located}, MaxDetectionCount)}
	require.NoError(t, result.truncateDetections())
	require.InDelta(t, 300, len(result.Detections), 50)
	require.Len(t, result.Warnings, 1)
}

func TestPreviewAndCropsShowWhatWasScanned(t *testing.T) {
	file := listTestFiles(t)["sequence"]
	preview, err := EncodePreview(t.Context(), file, 1, 1024)
	require.NoError(t, err)
	fromStream, err := EncodePreview(t.Context(), prepareFile(t, KindPerson, file, PrepareOptions{HasFullCounts: true}).Input, 1, 1024)
	require.NoError(t, err)
	require.Equal(t, preview, fromStream)
	_, err = EncodePreview(t.Context(), file, 2, 1024)
	require.ErrorContains(t, err, "frame 2 does not exist")

	file = listTestFiles(t)["raw TIFF"]
	result := scanFile(t, KindPerson, file)
	for maxSide, expected := range map[int]image.Point{320: {320, 256}, 1024: {640, 512}} {
		preview, err = EncodePreview(t.Context(), file, 0, maxSide)
		require.NoError(t, err)
		decoded, err := jpeg.Decode(bytes.NewReader(preview))
		require.NoError(t, err)
		require.Equal(t, expected, decoded.Bounds().Size())
		crops, err := EncodeCrops(t.Context(), decoded, result, result.Detections, 96)
		require.NoError(t, err)
		crop, err := jpeg.Decode(bytes.NewReader(crops[0]))
		require.NoError(t, err)
		require.Greater(t, crop.(*image.YCbCr).YCbCrAt(48, 48).Y, crop.(*image.YCbCr).YCbCrAt(5, 5).Y+50, "the person is at the center")
		require.Greater(t, slices.Max(crop.(*image.YCbCr).Cr), uint8(180), "the box is red")
		require.InDelta(t, 128, crop.(*image.YCbCr).YCbCrAt(2, 2).Cr, 4, "the rest is gray")
	}

	annotated, err := EncodeAnnotated(t.Context(), file, 0, Result{Detections: []thermal.Detection{{XMin: 10, YMin: 10, XMax: 20, YMax: 30}, {XMax: 5, YMax: 5, Frame: 1}}})
	require.NoError(t, err)
	canvas, err := png.Decode(bytes.NewReader(annotated))
	require.NoError(t, err)
	for point, isRed := range map[image.Point]bool{{9, 20}: true, {15, 30}: true, {15, 20}: false, {5, 2}: false} {
		require.Equal(t, isRed, canvas.At(point.X, point.Y) == color.RGBA{R: 255, A: 255}, point)
	}
}

func TestOrdinaryImagesDoNotWaitForLargeOnes(t *testing.T) {
	release, err := acquireSlot(t.Context(), thermal.MaxPixelCount)
	require.NoError(t, err)
	defer release()
	require.True(t, prepareFile(t, KindPerson, sampledata.PersonImage, PrepareOptions{}).Work.IsStreamed)
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	_, err = Prepare(ctx, KindPerson, readTestFile(t, "float64-12mp.tif"), PrepareOptions{})
	require.ErrorIs(t, err, context.Canceled)
}

func TestCameraFilesGiveTheSameResultFromAFractionOfTheirBytes(t *testing.T) {
	names, err := fs.Glob(os.DirFS(sampledata.GetPath(t, "thermal-formats")), "dji-*")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		file := sampledata.ReadFile(t, "thermal-formats/"+name)
		prepared := prepareFile(t, KindPerson, file, PrepareOptions{})
		require.Less(t, len(prepared.Input), len(file)*2/5, name)
		expected, err := Execute(t.Context(), KindPerson, file)
		require.NoError(t, err)
		actual, err := Execute(t.Context(), KindPerson, prepared.Input)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual), name)
	}
}

// FuzzExecute covers what another node can send: inputs, and partial outputs.
func FuzzExecute(f *testing.F) {
	small := image.NewGray(image.Rect(0, 0, 40, 24))
	draw.Draw(small, image.Rect(5, 5, 9, 9), image.White, image.Point{}, draw.Src)
	for _, file := range [][]byte{encodePicture(f, "jpeg", small), encodeFFF(convertToCounts(small))} {
		input := prepareFile(f, KindHotspot, file, PrepareOptions{}).Input
		partial, err := executePart(f.Context(), KindHotspot, job.Part{Count: 2}, workmodel.Defect{}, input, skipWait)
		require.NoError(f, err)
		f.Add(input)
		f.Add(partial)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, scanErr := Execute(t.Context(), KindHotspot, input)
		_, previewErr := EncodePreview(t.Context(), input, 0, 64)
		_, mergeErr := Merge(KindHotspot, [][]byte{input, append([]byte{1}, input[min(1, len(input)):]...)})
		for _, err := range []error{scanErr, previewErr, mergeErr} {
			if err != nil {
				require.NotContains(t, err.Error(), "panicked")
			}
		}
	})
}
