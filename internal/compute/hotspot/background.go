package hotspot

import (
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	tileSide       = 32 // pixels per background estimate
	sampleStride   = 4  // pixels between the samples of a median
	sigmasPerMAD   = 1.4826
	magnitudeScale = 16 // steps of a residual's magnitude per count
)

// background is the bilinear interpolation of the medians of a frame's tiles.
type background struct {
	frame                *thermal.Frame
	medians              [][]float32 // by tile row and column
	horizontal, vertical []tileBlend
}

func newBackground(frame *thermal.Frame) *background {
	columnCount, rowCount := max(frame.Width/tileSide, 1), max(frame.Height/tileSide, 1)
	b := &background{frame, make([][]float32, rowCount), getTileBlends(frame.Width, columnCount), getTileBlends(frame.Height, rowCount)}
	var samples []uint16
	for row := range rowCount {
		b.medians[row] = make([]float32, columnCount)
		for column := range columnCount {
			samples = samples[:0]
			left, right := column*frame.Width/columnCount, (column+1)*frame.Width/columnCount
			for y, bottom := row*frame.Height/rowCount, (row+1)*frame.Height/rowCount; y < bottom; y += sampleStride {
				for x := left; x < right; x += sampleStride {
					samples = append(samples, frame.Pixels[y*frame.Width+x])
				}
			}
			b.medians[row][column] = float32(findMedian(samples))
		}
	}
	return b
}

// findMedian returns the upper median by bisection, whose counting has no branch that noise could mispredict.
func findMedian[T uint16 | uint32](samples []T) T {
	low, high := int(slices.Min(samples)), int(slices.Max(samples))
	for low < high {
		middle, countAbove := (low+high)/2, uint(0)
		for _, sample := range samples {
			countAbove += uint(uint32(middle-int(sample)) >> 31)
		}
		if len(samples)-int(countAbove) > len(samples)/2 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return T(low)
}

// getResidual returns a pixel minus its background.
func (b *background) getResidual(x, y int) float32 {
	horizontal, vertical := b.horizontal[x], b.vertical[y]
	upper, lower := b.medians[vertical.first], b.medians[vertical.second]
	return float32(b.frame.Pixels[y*b.frame.Width+x]) - horizontal.interpolateValues(
		vertical.interpolateValues(upper[horizontal.first], lower[horizontal.first]), vertical.interpolateValues(upper[horizontal.second], lower[horizontal.second]))
}

// fillBounds sets each column's bound to margin plus a lower bound of its background, for all rows that lie
// between the same tile centers as row y.
func (b *background) fillBounds(bounds []uint16, y int, margin float32) {
	upper, lower := b.medians[b.vertical[y].first], b.medians[b.vertical[y].second]
	var bound uint16
	for x, blend := range b.horizontal {
		if x == 0 || blend.first != b.horizontal[x-1].first {
			bound = uint16(min(min(upper[blend.first], upper[blend.second], lower[blend.first], lower[blend.second])+margin, math.MaxUint16))
		}
		bounds[x] = bound
	}
}

// estimateSigma derives a standard deviation from the median absolute value of a sample of residuals.
func (b *background) estimateSigma() float32 {
	const sampleCount = 2000
	magnitudes := make([]uint32, 0, 2*sampleCount)
	for index := 0; index < len(b.frame.Pixels); index += len(b.frame.Pixels)/sampleCount | 1 {
		residual := b.getResidual(index%b.frame.Width, index/b.frame.Width)
		magnitudes = append(magnitudes, uint32(magnitudeScale*math.Abs(float64(residual))))
	}
	return sigmasPerMAD / magnitudeScale * float32(findMedian(magnitudes))
}

// tileBlend locates a pixel between the centers of two adjacent tiles along one axis.
type tileBlend struct {
	first, second int
	secondWeight  float32
}

func (b tileBlend) interpolateValues(firstValue, secondValue float32) float32 {
	return firstValue + float32(b.secondWeight*(secondValue-firstValue)) // the conversion prevents fusing, which differs between processors
}

func getTileBlends(pixelCount, tileCount int) []tileBlend {
	blends := make([]tileBlend, pixelCount)
	for index := range blends {
		position := max((float32(index)+0.5)*float32(tileCount)/float32(pixelCount)-0.5, 0)
		first := int(position)
		blends[index] = tileBlend{first, min(first+1, tileCount-1), position - float32(first)}
	}
	return blends
}
