package incident

import (
	"context"
	"image"
	"image/color"
	"math"
	"math/bits"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	coverageCellM = 4.0
	tileSide      = 64 // cells
	// maxTileCount bounds the map to 32 MiB, or 4,300 km².
	maxTileCount = 1 << 16
	// maxFootprintSideM excludes a frame in which a person would be smaller than a pixel.
	maxFootprintSideM = 2000
	// A gap is unsearched ground that has searched ground within gapCellCount cells on two opposite sides.
	gapCellCount = 16
)

// The palette indexes of a coverage image.
const (
	pixelSearched = iota + 1
	pixelGap
)

var coveragePalette = color.Palette{color.NRGBA{}, color.NRGBA{0x4a, 0xde, 0x80, 0x48}, color.NRGBA{0xff, 0x8a, 0x2b, 0xb0}}

// storedCoverage is a client.Coverage with its sender.
type storedCoverage struct {
	Sender
	client.Coverage
}

// tile holds one row of cells in each word, with the westernmost in the lowest bit.
type tile [tileSide]uint64

// coverageMap marks the cells whose centre lies in the footprint of a scan.
type coverageMap struct {
	tiles          map[gridCell]*tile
	footprintCount int
	// lastSequences holds the highest message sequence of each sender, so that a later message needs no lookup on disk.
	lastSequences map[mesh.Peer]uint64
}

func (t *transaction) applyCoverage(cause input, coverage client.Coverage) {
	if t.self.IsCommandPost {
		t.addCoverage([]coverageMessage{{cause.ID.String(), coverage}})
	}
}

// addCoverage stores and draws those of messages that the log lacks.
func (t *transaction) addCoverage(messages []coverageMessage) {
	isStored := t.findStoredCoverage(messages)
	for _, added := range messages {
		added.Scans = slices.DeleteFunc(added.Scans, func(scan client.CoveredScan) bool {
			return len(scan.Footprint) < 3 || slices.ContainsFunc(scan.Footprint, func(corner client.Position) bool { return corner.Validate() != nil })
		})
		for index, scan := range added.Scans {
			added.Scans[index].CapturedAt = getValidTime(scan.CapturedAt)
		}
		if key := coveragePrefix + added.MessageID; len(added.Scans) > 0 && !isStored[key] && t.err == nil {
			id, _ := message.ParseID(added.MessageID) // the callers have checked it
			t.log.otherWrites = t.log.appendJSONWrite(t.log.otherWrites, key, storedCoverage{newSender(t.roster.GetContact(id.Sender.ID)), added.Coverage})
			t.addFootprints(id, added.Scans)
		}
	}
}

// findStoredCoverage returns a set that includes the keys of those of messages that are intact on disk, or unwritten.
func (t *transaction) findStoredCoverage(messages []coverageMessage) map[string]bool {
	var keys []string
	for _, candidate := range messages {
		if id, _ := message.ParseID(candidate.MessageID); id.Sequence <= t.log.coverage.lastSequences[id.Sender] {
			keys = append(keys, coveragePrefix+candidate.MessageID)
		}
	}
	if len(keys) == 0 || t.err != nil {
		return nil
	}
	isStored := map[string]bool{}
	var records []service.Record
	records, t.err = t.log.handheld.ReadRecords(t.ctx, keys)
	for _, record := range records {
		isStored[record.Key] = record.Err == nil // writing an unreadable one again repairs it
	}
	for _, operation := range t.log.otherWrites {
		isStored[operation.Key] = true
	}
	return isStored
}

func (t *transaction) addFootprints(id message.ID, scans []client.CoveredScan) {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	t.log.coverage.lastSequences[id.Sender] = max(t.log.coverage.lastSequences[id.Sender], id.Sequence)
	for _, scan := range scans {
		corners := make([]geo.Point, len(scan.Footprint))
		for index, corner := range scan.Footprint {
			corners[index] = t.roster.Origin.Project(corner.Latitude, corner.Longitude).Scale(1 / coverageCellM)
		}
		t.log.coverage.fillPolygon(corners)
		t.log.coverage.footprintCount++
	}
}

// fillPolygon takes corners in units of cells.
func (m *coverageMap) fillPolygon(corners []geo.Point) {
	low, high := corners[0], corners[0]
	for _, corner := range corners {
		low, high = geo.Point{X: min(low.X, corner.X), Y: min(low.Y, corner.Y)}, geo.Point{X: max(high.X, corner.X), Y: max(high.Y, corner.Y)}
	}
	if max(high.X-low.X, high.Y-low.Y)*coverageCellM > maxFootprintSideM {
		return
	}
	var crossings []float64
	for row := int(math.Floor(low.Y)); float64(row) < high.Y; row++ {
		y, previous := float64(row)+0.5, getLast(corners)
		crossings = crossings[:0]
		for _, corner := range corners {
			if (corner.Y <= y) != (previous.Y <= y) {
				crossings = append(crossings, corner.X+(y-corner.Y)/(previous.Y-corner.Y)*(previous.X-corner.X))
			}
			previous = corner
		}
		slices.Sort(crossings)
		for span := range slices.Chunk(crossings, 2) {
			m.fillRow(row, int(math.Ceil(span[0]-0.5)), int(math.Ceil(span[1]-0.5)))
		}
	}
}

// fillRow marks the columns from start up to, but not including, end.
func (m *coverageMap) fillRow(row, start, end int) {
	for start < end {
		key, offset := getGridCell(geo.Point{X: float64(start), Y: float64(row)}, tileSide), start&(tileSide-1)
		count := min(end-start, tileSide-offset)
		if m.tiles[key] == nil && len(m.tiles) < maxTileCount {
			m.tiles[key] = &tile{}
		}
		if filled := m.tiles[key]; filled != nil {
			filled[row&(tileSide-1)] |= (1<<count - 1) << offset
		}
		start += count
	}
}

// getTile returns an empty tile for ground that no scan has touched.
func (m *coverageMap) getTile(column, row int) tile {
	if found := m.tiles[gridCell{column, row}]; found != nil {
		return *found
	}
	return tile{}
}

func (m *coverageMap) findGaps(key gridCell) (gaps tile) {
	searched, west, east := m.getTile(key.column, key.row), m.getTile(key.column-1, key.row), m.getTile(key.column+1, key.row)
	south, north := m.getTile(key.column, key.row-1), m.getTile(key.column, key.row+1)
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

// CoverageView shows the searched ground and its gaps.
type CoverageView struct {
	Image             *image.Paletted // north is up; a pixel with any gap shows the gap
	Bounds            Bounds          // of Image
	SearchedM2, GapM2 float64         // of the whole mission
}

// DrawCoverage returns an image that contains bounds and has at most about maxSide pixels on each side.
func (l *Log) DrawCoverage(bounds Bounds, maxSide int) CoverageView {
	// A pixel is a square of 2^shift cells.
	shift := int(min(max(0, math.Ceil(math.Log2(max(bounds.Right-bounds.Left, bounds.Top-bounds.Bottom)/coverageCellM/float64(maxSide)))), 30))
	pixelM := coverageCellM * float64(int(1)<<shift)
	low, high := getGridCell(geo.Point{X: bounds.Left, Y: bounds.Bottom}, pixelM), getGridCell(geo.Point{X: bounds.Right, Y: bounds.Top}, pixelM)
	width, height := min(max(0, high.column-low.column), maxSide)+1, min(max(0, high.row-low.row), maxSide)+1
	view := CoverageView{
		Image:  image.NewPaletted(image.Rect(0, 0, width, height), coveragePalette),
		Bounds: Bounds{float64(low.column) * pixelM, float64(low.row) * pixelM, float64(low.column+width) * pixelM, float64(low.row+height) * pixelM},
	}
	drawTile := func(key gridCell, cells tile, pixel uint8) (areaM2 float64) {
		for row, word := range cells {
			areaM2 += float64(bits.OnesCount64(word)) * coverageCellM * coverageCellM
			y := height - 1 - ((key.row*tileSide+row)>>shift - low.row)
			for word != 0 && y >= 0 && y < height {
				column := bits.TrailingZeros64(word)
				x := (key.column*tileSide+column)>>shift - low.column
				view.Image.SetColorIndex(x, y, max(pixel, view.Image.ColorIndexAt(x, y)))
				word &= math.MaxUint64 << ((column>>shift + 1) << shift) // skips the other cells of the pixel
			}
		}
		return areaM2
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for key, searched := range l.coverage.tiles {
		view.SearchedM2 += drawTile(key, *searched, pixelSearched)
		view.GapM2 += drawTile(key, l.coverage.findGaps(key), pixelGap)
	}
	return view
}

// VisitFootprints calls visit with each scan that is on disk. It skips damaged records, which Progress.Faults counts.
func (l *Log) VisitFootprints(ctx context.Context, visit func(Sender, client.CoveredScan)) error {
	return l.handheld.VisitRecords(ctx, coveragePrefix, func(record service.Record) error {
		coverage, err := decodeRecord[storedCoverage](record)
		if coverage != nil {
			for _, scan := range coverage.Scans {
				visit(coverage.Sender, scan)
			}
		}
		return err
	})
}
