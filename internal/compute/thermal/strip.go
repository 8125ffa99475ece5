package thermal

import (
	"image"
	"math"
	"sync"
)

// A strip is a narrow surface that is much hotter or colder than the scene, such as a wall in flood water. The detector
// knows people by their outline, and a person who fills the width of a strip has that of the strip.
const (
	stripCellSide = 2 // pixels
	// stripCellCount is the length for which a strip must continue on both sides of a spot.
	stripCellCount = 9
	// minPictureSpotContrast exceeds the compression artifacts on a line that a camera draws over its picture.
	minPictureSpotContrast = 32 * 257
)

// stripRadii holds the distances, in cells, from the center of a spot to the parts of its strip that it is compared with.
var stripRadii = []int{8, 16}

// StripWarning is the warning for a frame that HasSpotOnStrip or HasUnevenSurface.
const StripWarning = "a narrow surface that is much hotter or colder than its surroundings, such as a wall or a dike, has a spot that may be a person whose outline it hides; look at the image, or scan from a lower height"

// HasSpotOnStrip reports whether a short part of a strip is warmer than the strip on both sides of it. In a picture, which may be
// black-hot, a darker part counts too.
func (f *Frame) HasSpotOnStrip() bool {
	counts, pixelCount := f.countSceneLevels()
	quantiles := counts.getQuantiles(pixelCount)
	margin := quantiles[2] - quantiles[1]
	ordinary, extremes := levelRange{int(quantiles[1] - margin), int(quantiles[2] + margin)}, levelRange{int(quantiles[0]), int(quantiles[3])}
	if ordinary.joinRange(extremes) == ordinary {
		return false
	}
	search := stripSearch{cells: f.listCellRanges(stripCellSide), bounds: image.Rect(0, 0, f.Width/stripCellSide, f.Height/stripCellSide), mayHaveOverlay: !f.IsRaw}
	getStep := sync.OnceValue(f.computeMedianStep) // most frames have no strip
	for _, sign := range []int{1, -1} {
		isSpot := func(excess int) bool {
			if f.IsRaw {
				return sign*excess >= minContrastStepCount*getStep()
			}
			return max(excess, -excess) >= max(minContrastStepCount*getStep(), minPictureSpotContrast)
		}
		search.minLevel = ordinary.high + 1
		for _, radius := range stripRadii {
			if search.hasSpot(radius, isSpot) {
				return true
			}
		}
		for index, cell := range search.cells {
			search.cells[index] = cell.negateLevels()
		}
		ordinary = ordinary.negateLevels()
	}
	return false
}

// stripSearch finds the strips whose cells lie wholly at or above minLevel.
type stripSearch struct {
	cells    []levelRange
	bounds   image.Rectangle
	minLevel int
	// mayHaveOverlay is set for a picture, in which a strip with a gap may be the camera's crosshair.
	mayHaveOverlay bool
}

func (s stripSearch) getCell(point image.Point) levelRange {
	return s.cells[point.Y*s.bounds.Max.X+point.X]
}

func (s stripSearch) isOutlying(point image.Point) bool {
	return point.In(s.bounds) && s.getCell(point).low >= s.minLevel
}

// hasSpot reports whether isSpot accepts the difference between some cell and a strip that passes it on both sides at radius.
func (s stripSearch) hasSpot(radius int, isSpot func(excess int) bool) bool {
	ring, isVisited := listRingOffsets(radius), make([]bool, len(s.cells))
	for index, cell := range s.cells {
		if cell.low < s.minLevel {
			continue
		}
		for _, offset := range ring {
			center := image.Pt(index%s.bounds.Max.X, index/s.bounds.Max.X).Add(offset)
			if centerIndex := center.Y*s.bounds.Max.X + center.X; s.isOutlying(center.Add(offset)) && !isVisited[centerIndex] {
				isVisited[centerIndex] = true
				if level, isStrip := s.measureStrip(center, radius, ring); isStrip && isSpot(s.getCell(center).high-level) {
					return true
				}
			}
		}
	}
	return false
}

// measureStrip returns the level that a strip through center suggests for it: the highest mean of two opposite cells of ring.
func (s stripSearch) measureStrip(center image.Point, radius int, ring []image.Point) (level int, isStrip bool) {
	outlyingCount := 0
	for _, offset := range ring {
		if s.isOutlying(center.Add(offset)) {
			outlyingCount++
		}
	}
	if 3*outlyingCount > len(ring) { // the surface is too wide for a strip
		return 0, false
	}
	level, start := math.MinInt, radius
	if s.mayHaveOverlay {
		start = 0
	}
	for _, offset := range ring {
		isContinuous := true
		for distance := start; isContinuous && distance < radius+stripCellCount; distance++ {
			extended := offset.Mul(distance).Div(radius)
			isContinuous = s.isOutlying(center.Add(extended)) && s.isOutlying(center.Sub(extended))
		}
		if isContinuous {
			level = max(level, (s.getCell(center.Add(offset)).high+s.getCell(center.Sub(offset)).high)/2)
		}
	}
	return level, level != math.MinInt
}

// listRingOffsets returns the border of the square that extends for radius around the origin.
func listRingOffsets(radius int) (offsets []image.Point) {
	for step := -radius; step < radius; step++ {
		offsets = append(offsets, image.Pt(step, -radius), image.Pt(radius, step), image.Pt(-step, radius), image.Pt(-radius, -step))
	}
	return offsets
}
