package coverage

import (
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	cellM               = 4.0
	tileShift, tileSide = 6, 1 << 6 // cells
	// maxTileCount bounds a layer to 32 MiB, or 4,300 km².
	maxTileCount = 1 << 16
	// maxFootprintSideM bounds the work of one footprint.
	maxFootprintSideM = 2000
	// A gap is unsearched ground that has searched ground within gapCellCount cells on two opposite sides.
	gapCellCount = 16
)

// tile holds one row of cells in each word, with the westernmost in the lowest bit.
type tile [tileSide]uint64

type tileKey struct{ column, row int }

// layer marks the cells whose centre lies in one of its polygons.
type layer map[tileKey]*tile

// fillPolygon takes corners in units of cells.
func (l layer) fillPolygon(corners []geo.Point) {
	low, high := corners[0], corners[0]
	for _, corner := range corners {
		low, high = geo.Point{X: min(low.X, corner.X), Y: min(low.Y, corner.Y)}, geo.Point{X: max(high.X, corner.X), Y: max(high.Y, corner.Y)}
	}
	if max(high.X-low.X, high.Y-low.Y)*cellM > maxFootprintSideM {
		return
	}
	var crossings []float64
	for row := int(math.Floor(low.Y)); float64(row) < high.Y; row++ {
		y, previous := float64(row)+0.5, corners[len(corners)-1]
		crossings = crossings[:0]
		for _, corner := range corners {
			if (corner.Y <= y) != (previous.Y <= y) {
				crossings = append(crossings, corner.X+(y-corner.Y)/(previous.Y-corner.Y)*(previous.X-corner.X))
			}
			previous = corner
		}
		slices.Sort(crossings)
		for span := range slices.Chunk(crossings, 2) {
			l.fillRow(row, int(math.Ceil(span[0]-0.5)), int(math.Ceil(span[1]-0.5)))
		}
	}
}

// fillRow marks the columns from start up to, but not including, end.
func (l layer) fillRow(row, start, end int) {
	for start < end {
		key, offset := tileKey{start >> tileShift, row >> tileShift}, start&(tileSide-1)
		count := min(end-start, tileSide-offset)
		if l[key] == nil && len(l) < maxTileCount {
			l[key] = &tile{}
		}
		if filled := l[key]; filled != nil {
			filled[row&(tileSide-1)] |= (1<<count - 1) << offset
		}
		start += count
	}
}

// getTile returns an empty tile for ground that no scan has touched.
func (l layer) getTile(column, row int) tile {
	if found := l[tileKey{column, row}]; found != nil {
		return *found
	}
	return tile{}
}

func (l layer) findGaps(key tileKey) (gaps tile) {
	searched, west, east := l.getTile(key.column, key.row), l.getTile(key.column-1, key.row), l.getTile(key.column+1, key.row)
	south, north := l.getTile(key.column, key.row-1), l.getTile(key.column, key.row+1)
	rows := slices.Concat(south[:], searched[:], north[:])
	for row, word := range searched {
		var hasWest, hasEast, hasSouth, hasNorth uint64
		for distance := 1; distance <= gapCellCount; distance++ {
			hasWest |= word<<distance | west[row]>>(tileSide-distance)
			hasEast |= word>>distance | east[row]<<(tileSide-distance)
			hasSouth, hasNorth = hasSouth|rows[tileSide+row-distance], hasNorth|rows[tileSide+row+distance]
		}
		gaps[row] = (hasWest&hasEast | hasSouth&hasNorth) &^ word
	}
	return gaps
}
