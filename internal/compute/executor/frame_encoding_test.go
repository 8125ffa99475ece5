package executor

import (
	"image"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/draw"

	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// generateScene returns a file of a random size, polarity, contrast, noise and depth, with up to two hot or cold surfaces.
func generateScene(t *testing.T, source *image.Gray, random *rand.Rand) []byte {
	sizes := []image.Rectangle{image.Rect(0, 0, 160, 120), image.Rect(0, 0, 333, 257), image.Rect(0, 0, 640, 512), image.Rect(0, 0, 601, 403), image.Rect(0, 0, 1280, 1024)}
	picture := image.NewGray(sizes[random.IntN(len(sizes))])
	draw.BiLinear.Scale(picture, picture.Rect, source, source.Rect, draw.Src, nil)
	format := []string{"tiff", "tiff", "tiff", "tiff", "png", "jpeg"}[random.IntN(6)]
	if random.IntN(2) == 0 { // black-hot
		for index := range picture.Pix {
			picture.Pix[index] ^= math.MaxUint8
		}
	}
	if format != "tiff" {
		return encodePicture(t, format, picture)
	}
	gain, noise, step := math.Exp2(4*random.Float64()-2), 3*random.Float64(), 1+random.IntN(2)
	offsets := make([]float64, picture.Rect.Dx())
	for range random.IntN(3) {
		start, offset := random.IntN(len(offsets)*3/4), gain*[]float64{-500, 500, 1000, 4000}[random.IntN(4)]
		for x := range len(offsets) / 4 {
			offsets[start+x] = offset
		}
	}
	counts := image.NewGray16(picture.Rect)
	for index, level := range picture.Pix {
		count := min(step*int(13000+offsets[index%len(offsets)]+gain*(float64(level)+noise*random.NormFloat64())), math.MaxUint16)
		counts.Pix[2*index], counts.Pix[2*index+1] = byte(count>>8), byte(count)
	}
	return encodePicture(t, format, counts)
}

func TestUploadGivesTheResultOfItsFile(t *testing.T) {
	source, detector := loadPersonPicture(t), detectors[KindPerson]
	detector.MinConfidence = 0.05 // so that the faintest boxes are compared too
	seen := map[string]bool{}
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 45))
		file := generateScene(t, source, random)
		prepared := prepareFile(t, KindPerson, file, PrepareOptions{})
		require.LessOrEqual(t, len(prepared.Input), len(prepareFile(t, KindPerson, file, PrepareOptions{HasFullCounts: true}).Input)+len(`"quantized":true,`), "seed %d", seed)
		expected, err := detector.Scan(t.Context(), file, 1)
		require.NoError(t, err)
		parts := make([]findings, 1+random.IntN(2))
		for index := range parts {
			parts[index], err = detector.scanPart(t.Context(), prepared.Input, job.Part{Index: index, Count: len(parts)}, skipWait)
			require.NoError(t, err)
		}
		actual, err := detector.buildResult(parts)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "seed %d", seed)
		if frame := parts[0].image.Frames[0]; frame.IsQuantized && len(actual.Detections) > 0 {
			seen["several ranges"] = seen["several ranges"] || len(frame.ExtraNormalizations) > 0
			seen["enlarged"] = seen["enlarged"] || int(frame.Normalization.ScanWidth) > frame.Width
			seen["reduced"] = seen["reduced"] || actual.Width > frame.Width
			seen["split"] = seen["split"] || len(parts) > 1
		}
	}
	require.Equal(t, map[string]bool{"several ranges": true, "enlarged": true, "reduced": true, "split": true}, seen)
}

func TestOnlyThePersonKindIsQuantized(t *testing.T) {
	file := listTestFiles(t)["raw TIFF"]
	quantized, counts := prepareFile(t, KindPerson, file, PrepareOptions{}), prepareFile(t, KindPerson, file, PrepareOptions{HasFullCounts: true})
	require.True(t, quantized.IsQuantized())
	require.Less(t, len(quantized.Input), len(counts.Input)*2/3)
	require.Equal(t, counts.Work, quantized.Work)
	require.False(t, counts.IsQuantized())
	require.False(t, prepareFile(t, KindHotspot, file, PrepareOptions{}).IsQuantized())

	_, err := ExecutePart(t.Context(), KindHotspot, job.Part{}, workmodel.Defect{}, quantized.Input)
	require.ErrorContains(t, err, "quantized")
}

func TestPictureOfAQuantizedUploadIsWithinTwoGrayLevels(t *testing.T) {
	file := listTestFiles(t)["raw TIFF"]
	expected, err := RenderFrame(t.Context(), file, 0, 1024)
	require.NoError(t, err)
	actual, err := RenderFrame(t.Context(), prepareFile(t, KindPerson, file, PrepareOptions{}).Input, 0, 1024)
	require.NoError(t, err)
	require.InDeltaSlice(t, expected.Pix, actual.Pix, 2)
}

// The release with store format 4 prepared format-4-upload.rows from the same file.
func TestUploadOfAnEarlierReleaseStillRuns(t *testing.T) {
	picture := image.NewGray(image.Rect(0, 0, 96, 96))
	draw.Draw(picture, picture.Rect, loadPersonPicture(t), image.Pt(272, 208), draw.Src)
	expected := scanFile(t, KindPerson, encodePicture(t, "tiff", convertToCounts(picture)))
	require.NotEmpty(t, expected.Detections)
	actual, err := detectors[KindPerson].Scan(t.Context(), readTestFile(t, "format-4-upload.rows"), 1)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
