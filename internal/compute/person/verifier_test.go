package person

import (
	"image"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/convnet"
)

// The verifier must need no row or column beyond those of the first network, or WorkModel would understate both.
func TestEveryPossiblePatchIsAvailableInEveryPart(t *testing.T) {
	network, err := loadNetwork()
	require.NoError(t, err)
	random, pixels := rand.New(rand.NewPCG(1, 2)), make([]byte, patchSide)
	for range 12 {
		partCount := 1 + random.IntN(7)
		task := createTask(400+random.IntN(300), 500+random.IntN(200), random.IntN(partCount), partCount)
		graph, levels := network.buildGraph(task)
		var stream *convnet.Stream
		stream = convnet.NewStream(graph, func(output *convnet.Map, y int, _ []byte) {
			const margin = maxCenterOffset - cellSide/2
			level := levels[slices.IndexFunc(levels, func(level pyramidLevel) bool { return level.output == output })]
			top, bottom := max(y-1, 0), y // the row that is rated now
			if y == output.Height-1 {
				bottom++
			}
			for _, center := range []image.Point{
				{max(2*cellSide*output.Start-margin, 0), max(2*cellSide*top-margin, 0)}, {2*cellSide*output.End + margin, 2*cellSide*bottom + margin},
			} {
				for _, offset := range []int{-patchSide / 2, patchSide/2 - 1} {
					stream.CopyRow(pixels, level.image, center.Y+offset, center.X-patchSide/2)
					stream.CopyRow(pixels, level.coarseImage, center.Y/2+offset, center.X/2-patchSide/2)
				}
			}
		})
		input := graph.GetInput()
		require.NotPanics(t, func() {
			for range input.Height {
				stream.AddRow(make([]byte, input.End-input.Start))
			}
		}, "%+v", task)
	}
}

func TestVerifierRatesAPersonAboveEmptyGround(t *testing.T) {
	frame := convertPicture(loadPicture(t, "person-24px"))
	scanner, err := NewScanner(Task{Width: frame.Width, Height: frame.Height, Normalization: ListNormalizations(frame)[0], PartCount: 1}, DefaultMinConfidence)
	require.NoError(t, err)
	require.NoError(t, scanner.AddRows(t.Context(), frame.Pixels[:(pictureCenter.Y+patchSide)*frame.Width]))
	rateCenter := func(center image.Point) int {
		return int(scanner.verifier.rateBox(scanner.stream, scanner.levels[0], center, image.Pt(13, 26).Mul(distanceScale)))
	}
	rating := rateCenter(pictureCenter)
	require.Greater(t, rating, neutralRating+ratingScale)
	require.Less(t, rateCenter(pictureCenter.Sub(image.Pt(100, 0))), neutralRating-ratingScale)
	require.Equal(t, rating, rateCenter(pictureCenter), "a rating does not depend on earlier patches")
}
