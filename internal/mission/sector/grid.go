package sector

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	minCellM = 20
	// maxSquareCount bounds the squares of the bounding box, of which a narrow outline touches only a few.
	maxSquareCount = 20 * MaxCount
	// remainderShare is the part of a square below which it is no task of its own.
	remainderShare = 0.04
	// sharedCornerM is the distance within which two squares have the same corner.
	sharedCornerM = 0.001
)

// clip returns the part of p where getMargin, a linear function, is not negative. Edges of no width connect its pieces.
func (p polygon) clip(getMargin func(geo.Point) float64) (clipped polygon) {
	for index, corner := range p {
		next := p[(index+1)%len(p)]
		margin, nextMargin := getMargin(corner), getMargin(next)
		if margin >= 0 {
			clipped = append(clipped, corner)
		}
		if (margin >= 0) != (nextMargin >= 0) {
			clipped = append(clipped, corner.Add(next.Sub(corner).Scale(margin/(margin-nextMargin))))
		}
	}
	return clipped
}

// FormatLetters names index as a spreadsheet names its columns: A to Z, then AA.
func FormatLetters(index int) string {
	if index < 26 {
		return string(rune('A' + index))
	}
	return FormatLetters(index/26-1) + FormatLetters(index%26)
}

// Split covers parent with rectangles of equal size, whose sides are as near to cellM as a whole number of them allows.
// They are cut at its outline, and named by their column from the west and their row from the north, as in "North-B3".
// A small remainder belongs to the cell beside it.
func Split(parent client.Marker, cellM float64) (cells []client.Marker, err error) {
	if !(cellM >= minCellM && cellM <= MaxSideM) {
		return nil, fmt.Errorf("%w: cell_m is %v, expected %d to %d", ErrInvalid, cellM, minCellM, MaxSideM)
	}
	origin, corners := projectOutline(parent.Outline)
	low, high := geo.GetBounds(corners)
	columnCount, rowCount := max(1, math.Round((high.X-low.X)/cellM)), max(1, math.Round((high.Y-low.Y)/cellM))
	errTooMany := fmt.Errorf("%w: cells of %v m would make over %d sectors; choose larger ones", ErrInvalid, cellM, MaxCount)
	if columnCount*rowCount > maxSquareCount {
		return nil, errTooMany
	}
	width, height := (high.X-low.X)/columnCount, (high.Y-low.Y)/rowCount
	squares := make([][]polygon, int(rowCount))
	for row := range squares {
		top := high.Y - float64(row)*height
		strip := corners.clip(func(p geo.Point) float64 { return top - p.Y }).clip(func(p geo.Point) float64 { return p.Y - top + height })
		for column := range int(columnCount) {
			left := low.X + float64(column)*width
			squares[row] = append(squares[row], strip.clip(func(p geo.Point) float64 { return p.X - left }).clip(func(p geo.Point) float64 { return left + width - p.X }))
		}
	}
	mergeRemainders(squares, remainderShare*width*height)
	for row := range squares {
		for column, square := range squares[row] {
			cell, _, err := New(fmt.Sprintf("%s%s%d", getCellPrefix(parent), FormatLetters(column), row+1), square.unproject(origin))
			if err == nil {
				cell.Remarks = parent.Remarks
				cells = append(cells, cell)
			} else if !errors.Is(err, errTooSmall) {
				return nil, err
			}
		}
	}
	switch {
	case len(cells) > MaxCount:
		return nil, errTooMany
	case len(cells) < 2:
		return nil, fmt.Errorf("%w: it fits into one cell of %v m; choose smaller ones", ErrInvalid, cellM)
	}
	return cells, nil
}

// mergeRemainders joins each square of under maxAreaM2 to an adjacent larger one that it touches, and empties it. squares is indexed by row.
func mergeRemainders(squares [][]polygon, maxAreaM2 float64) {
	isLarge := map[[2]int]bool{}
	for row := range squares {
		for column, square := range squares[row] {
			if square != nil {
				_, areaM2 := square.survey()
				isLarge[[2]int{row, column}] = areaM2 >= maxAreaM2
			}
		}
	}
	for row := range squares {
		for column := range squares[row] {
			for _, at := range [][2]int{{row, column - 1}, {row, column + 1}, {row - 1, column}, {row + 1, column}} {
				if isLarge[at] && !isLarge[[2]int{row, column}] {
					mergeRemainder(&squares[at[0]][at[1]], &squares[row][column])
				}
			}
		}
	}
}

// mergeRemainder moves remainder into neighbor if they share a corner. It leaves a remainder without any area, which is no cell.
func mergeRemainder(neighbor, remainder *polygon) {
	if math.Abs(remainder.getSignedArea()) < minAreaM2 {
		return
	}
	for remainderIndex, corner := range *remainder {
		if index, distanceM := neighbor.findNearest(corner); distanceM < sharedCornerM {
			*neighbor, *remainder = neighbor.join(index, *remainder, remainderIndex), nil
			return
		}
	}
}

func getCellPrefix(parent client.Marker) string {
	return fmt.Sprintf("%.*s-", maxNameRunes-16, parent.Name)
}

// IsCellOf reports whether marker has the name and the position of a cell that Split makes of parent, or of one of its cells.
func IsCellOf(marker, parent client.Marker) bool {
	if marker.Position == nil || len(parent.Outline) == 0 || !strings.HasPrefix(marker.Name, getCellPrefix(parent)) {
		return false
	}
	origin, corners := projectOutline(parent.Outline)
	return corners.contains(origin.Project(marker.Position.Latitude, marker.Position.Longitude))
}
