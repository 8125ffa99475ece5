package video

import (
	"image"
	"math"
	"slices"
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
	// minTextureCorrelation is above what static bars and overlays give two textures of different ground.
	minTextureCorrelation = 0.5
	thumbnailSide         = 32
	// maxRadius bounds the window of a local mean or median, in cells.
	maxRadius = 4
)

// thumbnail holds the mean luma of each cell of a grid.
type thumbnail [thumbnailSide][thumbnailSide]float64

// view is what selection knows of a sample.
type view struct {
	offset time.Duration
	// playTime differs from offset after a stall of a stream.
	playTime        time.Duration
	detail, texture *thumbnail
	camera          *thermal.Camera // may be nil
}

func computeMeans(picture *image.YCbCr) *thumbnail {
	var means thumbnail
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
	return &means
}

// computeDetail returns t without its local mean. Gradients and vignetting would correlate at any shift.
func (t *thumbnail) computeDetail() *thumbnail {
	var detail thumbnail
	for row := range thumbnailSide {
		for column := range thumbnailSide {
			// A symmetric window cancels a gradient at the border too.
			rowRadius, columnRadius, sum := min(maxRadius, row, thumbnailSide-1-row), min(maxRadius, column, thumbnailSide-1-column), 0.0
			for y := row - rowRadius; y <= row+rowRadius; y++ {
				for _, mean := range t[y][column-columnRadius : column+columnRadius+1] {
					sum += mean
				}
			}
			detail[row][column] = t[row][column] - sum/float64((2*rowRadius+1)*(2*columnRadius+1))
		}
	}
	return &detail
}

// computeTexture returns t without its local median, and with a limit on each cell's weight. Unlike in the detail, the
// edges of black bars and overlays do not outweigh a faint scene in it.
func (t *thumbnail) computeTexture() *thumbnail {
	const minLimit, limitPercentile = 0.5, 85 // minLimit is in levels of luma, and exceeds the noise of a cell's mean
	var texture thumbnail
	magnitudes := make([]float64, 0, thumbnailSide*thumbnailSide+1)
	for row := range thumbnailSide {
		for column := range thumbnailSide {
			texture[row][column] = t[row][column] - t.computeLocalMedian(row, column)
			if texture[row][column] != 0 {
				magnitudes = append(magnitudes, math.Abs(texture[row][column]))
			}
		}
	}
	slices.Sort(magnitudes)
	limit := max(minLimit, append(magnitudes, 0)[len(magnitudes)*limitPercentile/100])
	for row := range thumbnailSide {
		for column, value := range texture[row] {
			texture[row][column] = min(max(value, -limit), limit)
		}
	}
	return &texture
}

// computeLocalMedian samples every second cell of a symmetric window.
func (t *thumbnail) computeLocalMedian(row, column int) float64 {
	rowRadius, columnRadius := min(maxRadius, row, thumbnailSide-1-row), min(maxRadius, column, thumbnailSide-1-column)
	window := make([]float64, 0, (maxRadius+1)*(maxRadius+1))
	for y := row - rowRadius; y <= row+rowRadius; y += 2 {
		for x := column - columnRadius; x <= column+columnRadius; x += 2 {
			window = append(window, t[y][x])
		}
	}
	slices.Sort(window)
	return (window[len(window)/2] + window[(len(window)-1)/2]) / 2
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

// findShift is thumbnail.findShift of the details, or that of the textures if they contradict it.
func (v view) findShift(later view, limit, leastCorrelation float64) *geo.Point {
	shift := v.detail.findShift(later.detail, limit, leastCorrelation)
	if shift != nil && v.texture.computeCorrelation(later.texture, int(shift.X*thumbnailSide), int(shift.Y*thumbnailSide)) < minTextureCorrelation {
		return v.texture.findShift(later.texture, limit, minTextureCorrelation)
	}
	return shift
}

// hasCameraMoved reports whether the ground at the center or the lower edge of the view has moved by minShift and by minDistanceM.
// Unlike the pictures, telemetry shows that over water, snow or rows of crops.
func hasCameraMoved(from, to *thermal.Camera, minShift, minDistanceM float64) bool {
	const halfHeight = 0.4 // in frame widths
	computeDistance := func(a, b *thermal.GroundPosition) float64 {
		if a == nil || b == nil {
			return math.NaN()
		}
		return geo.Origin{Latitude: a.Latitude, Longitude: a.Longitude}.Project(b.Latitude, b.Longitude).Length()
	}
	center, edge := from.Locate(0, 0), from.Locate(0, halfHeight)
	return max(computeDistance(center, to.Locate(0, 0)), computeDistance(edge, to.Locate(0, halfHeight))) > max(2*minShift*computeDistance(center, edge), minDistanceM)
}

// needsScan reports whether v differs enough from the latest selected view, which may be the zero value.
func (v view) needsScan(selected view) bool {
	return selected.detail == nil || (v.playTime-selected.playTime).Abs() >= maxFrameInterval ||
		hasCameraMoved(selected.camera, v.camera, maxShift, 0) || *selected.detail != *v.detail && selected.findShift(v, maxShift, minCorrelation) == nil
}
