package thermal

import "image"

const (
	// minColdSurfaceGain is how many times a person's least contrast a cold surface lies below the scene.
	minColdSurfaceGain = 3
	// minColdCellCount is the area of a small person, in cells of stripCellSide.
	minColdCellCount = 24
	// The radii, in cells, within which a cell is compared with a cold surface, and at which the scene must surround it.
	coldNeighborRadius, coldSurroundingRadius = 3, 16
)

// HasUnevenColdSurface reports whether a raw frame has a small or narrow surface, of any shape, that is much colder than its uniform
// surroundings and has a warmer part. That part may be a person or only a blurred edge; nothing tells them apart.
func (f *Frame) HasUnevenColdSurface() bool {
	if !f.IsRaw {
		return false
	}
	counts, pixelCount := f.countSceneLevels()
	low, high := counts.findBulk(pixelCount)
	contrast := minContrastStepCount * f.computeMedianStep()
	if 2*(high-low) > contrast { // textured ground has such surfaces nearly everywhere
		return false
	}
	scene, maxSurfaceLevel := levelRange{low - contrast, high + contrast}, low-minColdSurfaceGain*contrast
	cells, bounds := f.listCellRanges(stripCellSide), image.Rect(0, 0, f.Width/stripCellSide, f.Height/stripCellSide)
	countColdCells := func(center image.Point, radius, maxLevel int) (count int) {
		window := image.Rect(-radius, -radius, radius+1, radius+1).Add(center).Intersect(bounds)
		for y := window.Min.Y; y < window.Max.Y; y++ {
			for _, cell := range cells[y*bounds.Max.X:][window.Min.X:window.Max.X] {
				if cell.high <= maxLevel {
					count++
				}
			}
		}
		return count
	}
	ring := listRingOffsets(coldSurroundingRadius)
	isSurrounded := func(center image.Point) bool {
		sceneCount, visibleCount := 0, 0
		for _, offset := range ring {
			if point := center.Add(offset); point.In(bounds) {
				visibleCount++
				if scene.joinRange(cells[point.Y*bounds.Max.X+point.X]) == scene {
					sceneCount++
				}
			}
		}
		return 3*sceneCount > 2*visibleCount
	}
	for index, cell := range cells {
		center := image.Pt(index%bounds.Max.X, index/bounds.Max.X)
		if (cell.high < scene.low || cell.high > scene.high) && countColdCells(center, coldNeighborRadius, min(maxSurfaceLevel, cell.high-contrast)) > 0 &&
			isSurrounded(center) && countColdCells(center, coldSurroundingRadius, maxSurfaceLevel) >= minColdCellCount {
			return true
		}
	}
	return false
}
