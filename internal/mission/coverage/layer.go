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

// visitCells calls visit with the cells whose centre lies in a polygon, as the bits of one row of one tile at a time.
// It takes corners in units of cells, and ignores a polygon that is wider or higher than maxSideM.
func visitCells(corners []geo.Point, maxSideM float64, visit func(key tileKey, row int, word uint64)) {
	low, high := geo.GetBounds(corners)
	if max(high.X-low.X, high.Y-low.Y)*cellM > maxSideM {
		return
	}
	var crossings []float64
	for row := int(math.Floor(low.Y)); float64(row) < high.Y; row++ {
		crossings = geo.AppendCrossings(crossings[:0], corners, float64(row)+0.5)
		for span := range slices.Chunk(crossings, 2) {
			for start, end := int(math.Ceil(span[0]-0.5)), int(math.Ceil(span[1]-0.5)); start < end; {
				offset := start & (tileSide - 1)
				count := min(end-start, tileSide-offset)
				visit(tileKey{start >> tileShift, row >> tileShift}, row&(tileSide-1), (1<<count-1)<<offset)
				start += count
			}
		}
	}
}

// fillPolygon takes corners in units of cells.
func (l layer) fillPolygon(corners []geo.Point) {
	visitCells(corners, maxFootprintSideM, func(key tileKey, row int, word uint64) {
		if l[key] == nil && len(l) < maxTileCount {
			l[key] = &tile{}
		}
		if filled := l[key]; filled != nil {
			filled[row] |= word
		}
	})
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
