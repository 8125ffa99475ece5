package thermal

// minNarrowCellCount is the area of the smallest narrow surface, about that of a person who is 24 pixels long and of their surroundings.
const minNarrowCellCount = 16

// listNarrowSurfaces returns at most one range for each end of scanned: that of the connected regions that saturate there, and that
// are large enough to carry a person but hold no block, such as a dike in flood water. It omits what is as hot as a fire.
func (f *Frame) listNarrowSurfaces(scanned, extremes levelRange) (ranges []levelRange) {
	cells, step := f.listCellRanges(cellSide), f.computeMedianStep()
	for _, isNegated := range []bool{false, true} {
		joined, span := emptyRange, scanned.high-scanned.low
		isOutlying := func(cell levelRange) bool {
			return 4*(scanned.high-cell.low) <= span && (!f.IsRaw || cell.high-scanned.low <= maxStepCount*step)
		}
		for _, region := range listRegionRanges(cells, f.Width/cellSide, isOutlying) {
			region.high = min(region.high, extremes.high)
			if region.high-max(region.low, scanned.high) >= minContrastStepCount*step {
				joined = joined.joinRange(region)
			}
		}
		switch {
		case joined.low >= joined.high:
		case isNegated:
			ranges = append(ranges, joined.negateLevels())
		default:
			ranges = append(ranges, joined)
		}
		for index, cell := range cells {
			cells[index] = cell.negateLevels()
		}
		scanned, extremes = scanned.negateLevels(), extremes.negateLevels()
	}
	return ranges
}

// listRegionRanges returns the range of each 8-connected region of at least minNarrowCellCount selected cells.
func listRegionRanges(cells []levelRange, columnCount int, isSelected func(levelRange) bool) (regions []levelRange) {
	isVisited, rowCount := make([]bool, len(cells)), len(cells)/max(columnCount, 1)
	var members []int
	visitCell := func(index int) {
		if !isVisited[index] && isSelected(cells[index]) {
			isVisited[index], members = true, append(members, index)
		}
	}
	for start := range cells {
		region := emptyRange
		members = members[:0]
		visitCell(start)
		for next := 0; next < len(members); next++ { //nolint:intrange // visitCell extends members
			row, column := members[next]/columnCount, members[next]%columnCount
			region = region.joinRange(cells[members[next]])
			for y := max(row-1, 0); y < min(row+2, rowCount); y++ {
				for x := max(column-1, 0); x < min(column+2, columnCount); x++ {
					visitCell(y*columnCount + x)
				}
			}
		}
		if len(members) >= minNarrowCellCount {
			regions = append(regions, region)
		}
	}
	return regions
}
