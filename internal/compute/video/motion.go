package video

import (
	"image"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	// maxShift is how far the view may move between two selected frames, as a share of its size. Each point of
	// the ground is then in about four frames.
	maxShift = 0.25
	// maxFrameInterval bounds the time between two selected frames, since people move while a camera hovers.
	maxFrameInterval = 2 * time.Second
	// minCorrelation is the least correlation of two thumbnails that show the same ground.
	minCorrelation = 0.8
	// minTrackingCorrelation is lower, because a frame may have been selected for missing minCorrelation.
	minTrackingCorrelation = 0.5
	thumbnailSide          = 32
)

// thumbnail holds the mean luma of each cell of a grid.
type thumbnail [thumbnailSide][thumbnailSide]float64

// view is what selection knows of a sample.
type view struct {
	offset time.Duration
	detail *thumbnail
	camera *thermal.Camera // may be nil
}

// computeDetail returns a thumbnail without its local mean. Gradients and vignetting would correlate at any shift.
func computeDetail(picture *image.YCbCr) *thumbnail {
	var means, detail thumbnail
	width, height := picture.Rect.Dx(), picture.Rect.Dy()
	for row := range thumbnailSide {
		top, bottom := row*height/thumbnailSide, (row+1)*height/thumbnailSide
		for column := range thumbnailSide {
			left, right, sum := column*width/thumbnailSide, (column+1)*width/thumbnailSide, 0
			for y := top; y < bottom; y++ {
				for _, luma := range picture.Y[y*picture.YStride:][left:right] {
					sum += int(luma)
				}
			}
			means[row][column] = float64(sum) / float64(max((bottom-top)*(right-left), 1))
		}
	}
	const maxRadius = 4
	for row := range thumbnailSide {
		for column := range thumbnailSide {
			// A symmetric window cancels a gradient at the border too.
			rowRadius, columnRadius, sum := min(maxRadius, row, thumbnailSide-1-row), min(maxRadius, column, thumbnailSide-1-column), 0.0
			for y := row - rowRadius; y <= row+rowRadius; y++ {
				for _, mean := range means[y][column-columnRadius : column+columnRadius+1] {
					sum += mean
				}
			}
			detail[row][column] = means[row][column] - sum/float64((2*rowRadius+1)*(2*columnRadius+1))
		}
	}
	return &detail
}

// computeCorrelation compares the overlap of t and of other, shifted by whole cells. It is NaN if either has no contrast.
func (t *thumbnail) computeCorrelation(other *thumbnail, right, down int) float64 {
	var product, energy, otherEnergy float64
	for row := max(0, -down); row < min(thumbnailSide, thumbnailSide-down); row++ {
		for column := max(0, -right); column < min(thumbnailSide, thumbnailSide-right); column++ {
			a, b := t[row][column], other[row+down][column+right]
			product, energy, otherEnergy = product+a*b, energy+a*a, otherEnergy+b*b
		}
	}
	return product / math.Sqrt(energy*otherEnergy)
}

// findShift returns how far the content of t has moved in other, as a share of the view. It returns nil if no
// shift below limit gives them leastCorrelation.
func (t *thumbnail) findShift(other *thumbnail, limit, leastCorrelation float64) (shift *geo.Point) {
	maxCellShift, bestCorrelation := int(limit*thumbnailSide)-1, leastCorrelation
	for down := -maxCellShift; down <= maxCellShift; down++ {
		for right := -maxCellShift; right <= maxCellShift; right++ {
			if correlation := t.computeCorrelation(other, right, down); correlation >= bestCorrelation {
				bestCorrelation, shift = correlation, &geo.Point{X: float64(right) / thumbnailSide, Y: float64(down) / thumbnailSide}
			}
		}
	}
	return shift
}

// hasCameraMoved reports whether the ground at the center or the lower edge of the view has moved by maxShift.
// Unlike the pictures, telemetry shows that over water, snow or rows of crops.
func hasCameraMoved(from, to *thermal.Camera) bool {
	const halfHeight = 0.4 // in frame widths
	computeDistance := func(a, b *thermal.GroundPosition) float64 {
		if a == nil || b == nil {
			return math.NaN()
		}
		return geo.Origin{Latitude: a.Latitude, Longitude: a.Longitude}.Project(b.Latitude, b.Longitude).Length()
	}
	center, edge := from.Locate(0, 0), from.Locate(0, halfHeight)
	return max(computeDistance(center, to.Locate(0, 0)), computeDistance(edge, to.Locate(0, halfHeight))) > 2*maxShift*computeDistance(center, edge)
}

// needsScan reports whether v differs enough from the latest selected view, which may be the zero value.
func (v view) needsScan(selected view) bool {
	return selected.detail == nil || (v.offset-selected.offset).Abs() >= maxFrameInterval ||
		hasCameraMoved(selected.camera, v.camera) || *selected.detail != *v.detail && selected.detail.findShift(v.detail, maxShift, minCorrelation) == nil
}
