package sector

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	minCellM = 20
	// maxSquareCount bounds the squares of the bounding box, of which a narrow outline touches only a few.
	maxSquareCount = 20 * MaxCount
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
	for row := range int(rowCount) {
		top := high.Y - float64(row)*height
		strip := corners.clip(func(p geo.Point) float64 { return top - p.Y }).clip(func(p geo.Point) float64 { return p.Y - top + height })
		for column := range int(columnCount) {
			left := low.X + float64(column)*width
			outline := strip.clip(func(p geo.Point) float64 { return p.X - left }).clip(func(p geo.Point) float64 { return left + width - p.X }).unproject(origin)
			cell, _, err := New(fmt.Sprintf("%s%s%d", getCellPrefix(parent), FormatLetters(column), row+1), outline)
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

func getCellPrefix(parent client.Marker) string {
	return fmt.Sprintf("%.*s-", maxNameRunes-16, parent.Name)
}

// IsCellOf reports whether marker has the name and the position of a cell that Split makes of parent, or of one of its cells.
func IsCellOf(marker, parent client.Marker) bool {
	if marker.Position == nil || len(parent.Outline) == 0 || !strings.HasPrefix(marker.Name, getCellPrefix(parent)) {
		return false
	}
	origin, corners := projectOutline(parent.Outline)
	at := origin.Project(marker.Position.Latitude, marker.Position.Longitude)
	crossings := slices.DeleteFunc(geo.AppendCrossings(nil, corners, at.Y), func(x float64) bool { return x > at.X })
	return len(crossings)%2 == 1
}
