package person

import (
	"image"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/convnet"
)

// These mirror training/verifier.py.
const (
	patchSide     = 32
	patchChannels = 3
	maskLevel     = 64
	// The verifier's output is its logit in units of 1/ratingScale, plus neutralRating.
	neutralRating, ratingScale = 64, 8
)

const (
	// maxCenterOffset limits the distance from a cell to the center of its patch, in pixels. The patch then lies within
	// the first network's receptive field, so it needs no further row or column.
	maxCenterOffset = 8
	// historyRowCount is the number of recent rows of each pyramid level that a patch can reach.
	historyRowCount = 114
)

// verifier runs the second network, which rates one box from the patch around it.
type verifier struct {
	stream *convnet.Stream
	rating uint8
}

func newVerifier(layers []*convnet.Layer) *verifier {
	v := &verifier{}
	v.stream = convnet.NewStream(buildVerifierGraph(layers), func(_ *convnet.Map, _ int, row []byte) { v.rating = row[0] })
	return v
}

func buildVerifierGraph(layers []*convnet.Layer) *convnet.Graph {
	graph := convnet.NewGraph(patchSide, patchSide)
	graph.GetInput().Channels = patchChannels
	graph.Convolve(graph.GetInput(), layers...).Require(0, 1)
	return graph
}

// rateBox returns a rating of at least 1. The center is in pixels of the box's level, and the size in units of 1/distanceScale of them.
func (v *verifier) rateBox(pyramid *convnet.Stream, level pyramidLevel, center, size image.Point) uint8 {
	plain, mirrored := v.ratePatch(pyramid, level, center, size, false), v.ratePatch(pyramid, level, center, size, true)
	return uint8(max((plain+mirrored)/2, 1))
}

func (v *verifier) ratePatch(pyramid *convnet.Stream, level pyramidLevel, center, size image.Point, isMirrored bool) int {
	// The mask has the scale of the coarser level, in which a pixel is this many units of size on both sides together.
	const fullCoverage = 4 * distanceScale
	getCoverage := func(index, length int) int {
		doubledOffset := 2*index + 1 - patchSide
		return min(max(length+fullCoverage/2*(1-max(doubledOffset, -doubledOffset)), 0), fullCoverage)
	}
	var fine, coarse [patchSide]byte
	var row [patchSide * patchChannels]byte
	v.stream.Reset()
	for y := range patchSide {
		pyramid.CopyRow(fine[:], level.image, center.Y-patchSide/2+y, center.X-patchSide/2)
		pyramid.CopyRow(coarse[:], level.coarseImage, center.Y/2-patchSide/2+y, center.X/2-patchSide/2)
		if isMirrored {
			slices.Reverse(fine[:])
			slices.Reverse(coarse[:])
		}
		for x := range patchSide {
			mask := maskLevel * getCoverage(x, size.X) * getCoverage(y, size.Y) / (fullCoverage * fullCoverage)
			row[patchChannels*x], row[patchChannels*x+1], row[patchChannels*x+2] = fine[x], coarse[x], byte(mask)
		}
		v.stream.AddRow(row[:])
	}
	return int(v.rating)
}
