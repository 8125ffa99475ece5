package thermal

import (
	"math"
	"slices"
)

// A histogram cannot tell scattered hot objects, which may saturate, from a roof in flood water, on which a person would then
// vanish. A surface is a square of blockSide cells, each cellSide pixels wide, that lies wholly in or beyond an outer quarter of the range.
const (
	cellSide, blockSide = 4, 6
	// minContrastStepCount is the contrast, in steps between neighbors, below which a block shows nobody.
	minContrastStepCount = 8
	// minSurfaceGain is the factor by which a surface's own range must raise its contrast to be worth a scan.
	minSurfaceGain = 3
)

// levelRange includes both ends.
type levelRange struct{ low, high int }

var emptyRange = levelRange{math.MaxInt, math.MinInt}

func (r levelRange) joinRange(other levelRange) levelRange {
	return levelRange{min(r.low, other.low), max(r.high, other.high)}
}

// negateLevels swaps hot and cold.
func (r levelRange) negateLevels() levelRange { return levelRange{-r.high, -r.low} }

// listCellRanges returns the range of each square of side pixels, in row-major order.
func (f *Frame) listCellRanges(side int) []levelRange {
	columnCount, rowCount := f.Width/side, f.Height/side
	cells := make([]levelRange, columnCount*rowCount)
	for index := range cells {
		cell, start := emptyRange, (index/columnCount*f.Width+index%columnCount)*side
		for y := range side {
			for _, sample := range f.Pixels[start+y*f.Width:][:side] {
				cell = cell.joinRange(levelRange{int(sample), int(sample)})
			}
		}
		cells[index] = cell
	}
	return cells
}

// listBlockRanges returns the range of the block at each cell.
func (f *Frame) listBlockRanges() []levelRange {
	columnCount, rowCount, cells := f.Width/cellSide, f.Height/cellSide, f.listCellRanges(cellSide)
	blocks := cells[:0] // a block overwrites no cell that a later one needs
	for row := range rowCount - blockSide + 1 {
		for column := range columnCount - blockSide + 1 {
			block := emptyRange
			for y := row; y < row+blockSide; y++ {
				for _, cell := range cells[y*columnCount+column:][:blockSide] {
					block = block.joinRange(cell)
				}
			}
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// includeSurfaces returns bulk, widened within extremes, and then the ranges of bulk and of the surfaces if that leaves them
// less contrast. It leaves an end unchanged, and sets isClipped, if the surfaces there are beyond maxStepCount.
func (f *Frame) includeSurfaces(bulk, extremes levelRange) (ranges []levelRange, isClipped bool) {
	blocks, step := f.listBlockRanges(), f.computeMedianStep()
	widened := bulk
	var surfaces []levelRange
	for _, isNegated := range []bool{false, true} {
		surface := levelRange{math.MaxInt, bulk.high}
		for index, block := range blocks {
			if 4*(bulk.high-block.low) <= bulk.high-bulk.low && block.high-block.low >= minContrastStepCount*step {
				// What is much hotter than its surface may saturate.
				surface = surface.joinRange(levelRange{block.low, min(block.high, extremes.high, block.low+(block.low-bulk.low)/2)})
			}
			blocks[index] = block.negateLevels()
		}
		switch {
		case surface.high == bulk.high:
		case f.IsRaw && surface.high-widened.low > maxStepCount*step:
			isClipped = true
		case isNegated:
			widened.high, surfaces = surface.high, append(surfaces, surface.negateLevels())
		default:
			widened.high, surfaces = surface.high, append(surfaces, surface)
		}
		widened, bulk, extremes = widened.negateLevels(), bulk.negateLevels(), extremes.negateLevels()
	}
	surfaces = slices.DeleteFunc(surfaces, func(surface levelRange) bool {
		return surface.low >= surface.high || minSurfaceGain*(surface.high-surface.low) > widened.high-widened.low
	})
	return append(slices.Compact([]levelRange{widened, bulk}), surfaces...), isClipped
}
