package thermal

import "math"

// A histogram cannot tell scattered hot objects, which may saturate, from a roof in flood water, on which a person would then
// vanish. A surface is a square of blockSide cells, each cellSide pixels wide, that lies wholly in or beyond an outer quarter of the range.
const (
	cellSide, blockSide = 4, 6
	// minContrastStepCount is the contrast, in steps between neighbors, below which a block shows nobody.
	minContrastStepCount = 8
)

// levelRange includes both ends.
type levelRange struct{ low, high int }

var emptyRange = levelRange{math.MaxInt, math.MinInt}

func (r levelRange) joinRange(other levelRange) levelRange {
	return levelRange{min(r.low, other.low), max(r.high, other.high)}
}

// negateLevels swaps hot and cold.
func (r levelRange) negateLevels() levelRange { return levelRange{-r.high, -r.low} }

// listBlockRanges returns the range of the block at each cell.
func (f *Frame) listBlockRanges() []levelRange {
	columnCount, rowCount := f.Width/cellSide, f.Height/cellSide
	cells := make([]levelRange, columnCount*rowCount)
	for index := range cells {
		cell, start := emptyRange, (index/columnCount*f.Width+index%columnCount)*cellSide
		for y := range cellSide {
			for _, sample := range f.Pixels[start+y*f.Width:][:cellSide] {
				cell = cell.joinRange(levelRange{int(sample), int(sample)})
			}
		}
		cells[index] = cell
	}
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

// includeSurfaces widens bulk within extremes. It leaves an end unchanged, and sets isClipped, if the surfaces there would
// take the contrast of the rest.
func (f *Frame) includeSurfaces(bulk, extremes levelRange) (widened levelRange, isClipped bool) {
	blocks, step := f.listBlockRanges(), f.computeMedianStep()
	widened = bulk
	for range 2 {
		high := bulk.high
		for index, block := range blocks {
			if 4*(bulk.high-block.low) <= bulk.high-bulk.low && block.high-block.low >= minContrastStepCount*step {
				// What is much hotter than its surface may saturate.
				high = max(high, min(block.high, extremes.high, block.low+(block.low-bulk.low)/2))
			}
			blocks[index] = block.negateLevels()
		}
		if high > bulk.high && f.IsRaw && high-widened.low > maxStepCount*step {
			isClipped = true
		} else {
			widened.high = high
		}
		widened, bulk, extremes = widened.negateLevels(), bulk.negateLevels(), extremes.negateLevels()
	}
	return widened, isClipped
}
