package thermal

import (
	"image"
	"slices"
)

const (
	// minColdSurfaceGain is how many times a person's least contrast a cold surface lies below the scene.
	minColdSurfaceGain = 3
	// minColdCellCount is the area of a small person, in cells of stripCellSide.
	minColdCellCount = 24
	// The radii, in cells, within which a cell is compared with a cold surface, and at which the scene must surround it.
	coldNeighborRadius, coldSurroundingRadius = 3, 16
	// Textured ground extends sceneMarginBulkCount widths of the histogram's bulk beyond that bulk, and a surface lies at least
	// minSurfaceBulkCount beyond it. journal/bugs/bug-new-cold-surface-of-any-shape.md has the measurements.
	sceneMarginBulkCount, minSurfaceBulkCount = 6, 18
)

// HasUnevenSurface reports whether the frame has a small or narrow surface, of any shape, that is much colder or hotter than its
// surroundings and has a part at another level. That part may be a person or only a blurred edge; nothing tells them apart.
func (f *Frame) HasUnevenSurface() bool {
	counts, pixelCount := f.countSceneLevels()
	low, high := counts.findBulk(pixelCount)
	bulk, bulkWidth := levelRange{low, high}, high-low
	if maxDistance := max(low-int(slices.Min(f.Pixels)), int(slices.Max(f.Pixels))-high); !f.IsRaw && maxDistance < minSurfaceBulkCount*bulkWidth {
		return false
	}
	contrast := minContrastStepCount * f.computeMedianStep()
	cells, bounds := f.listCellRanges(stripCellSide), image.Rect(0, 0, f.Width/stripCellSide, f.Height/stripCellSide)
	hasSurface := func(sceneMargin, minDistance int) bool {
		sceneMargin, minDistance = max(sceneMargin, contrast), max(minDistance, minColdSurfaceGain*contrast)
		return hasUnevenColdSurface(cells, bounds, levelRange{bulk.low - sceneMargin, bulk.high + sceneMargin}, bulk.low-minDistance, contrast)
	}
	if f.IsRaw && 2*bulkWidth <= contrast && hasSurface(0, 0) { // the counts of a uniform scene need no margin for texture
		return true
	}
	for range 2 {
		if hasSurface(sceneMarginBulkCount*bulkWidth, minSurfaceBulkCount*bulkWidth) {
			return true
		}
		for index, cell := range cells {
			cells[index] = cell.negateLevels()
		}
		bulk = bulk.negateLevels()
	}
	return false
}

// hasUnevenColdSurface reports whether scene surrounds a cell that lies outside scene, and exceeds an adjacent surface at or below maxSurfaceLevel by contrast.
func hasUnevenColdSurface(cells []levelRange, bounds image.Rectangle, scene levelRange, maxSurfaceLevel, contrast int) bool {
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
