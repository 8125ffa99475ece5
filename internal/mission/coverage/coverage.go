// Package coverage draws how well scans have seen the ground. It performs no I/O, and the order of the scans does not matter.
package coverage

import (
	"bytes"
	"encoding/json"
	"image"
	"image/color"
	"image/png"
	"math"
	"math/bits"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/person"
)

// assumedFrameWidth gives a footprint of an earlier release a resolution. It is the width of most thermal sensors, in pixels.
const assumedFrameWidth = 640

// The palette indexes of View.Image. A pixel of several cells shows the highest, so that no flaw hides when the map is zoomed out.
const (
	PixelGood = iota + 1
	PixelWeak
	PixelInconclusive
	PixelGap
)

var palette = color.Palette{
	color.NRGBA{},
	PixelGood:         color.NRGBA{0x4a, 0xde, 0x80, 0x48},
	PixelWeak:         color.NRGBA{0xfa, 0xe1, 0x3c, 0x58},
	PixelInconclusive: color.NRGBA{0xa7, 0x8b, 0xfa, 0x48},
	PixelGap:          color.NRGBA{0xff, 0x8a, 0x2b, 0xb0},
}

// Map holds the best quality with which each cell of ground was seen. The zero value is empty. It is not safe for concurrent use.
type Map struct {
	// Each layer contains the previous one.
	good, searched, inView layer
}

// AddScan ignores a scan whose footprint is no valid polygon.
func (m *Map) AddScan(origin geo.Origin, scan client.CoveredScan) {
	if len(scan.Footprint) < 3 || slices.ContainsFunc(scan.Footprint, func(corner client.Position) bool { return corner.Validate() != nil }) {
		return
	}
	if m.good == nil {
		m.good, m.searched, m.inView = layer{}, layer{}, layer{}
	}
	corners := make([]geo.Point, len(scan.Footprint))
	for index, corner := range scan.Footprint {
		corners[index] = origin.Project(corner.Latitude, corner.Longitude).Scale(1 / cellM)
	}
	m.inView.fillPolygon(corners)
	if scan.Quality == client.GroundGood || scan.Quality == client.GroundWeak || scan.Quality == "" && isWithinLimit(corners) {
		m.searched.fillPolygon(corners)
	}
	if scan.Quality == client.GroundGood {
		m.good.fillPolygon(corners)
	}
}

// isWithinLimit reports whether each side of a footprint is short enough for the detector. The corners are in units of cells.
func isWithinLimit(corners []geo.Point) bool {
	for index, corner := range corners {
		if corner.Distance(corners[(index+1)%len(corners)])*cellM > person.MaxResolutionM*assumedFrameWidth {
			return false
		}
	}
	return true
}

// Share says how much of an area is searched. SearchedM2 includes WeakM2.
type Share struct {
	AreaM2     float64 `json:"area_m2"`
	SearchedM2 float64 `json:"searched_m2"`
	WeakM2     float64 `json:"weak_m2"`
}

// Measure counts the cells within a valid outline. It returns the zero value for one that is wider or higher than maxSideM.
func (m *Map) Measure(origin geo.Origin, outline client.Outline, maxSideM float64) (share Share) {
	corners := make([]geo.Point, len(outline))
	for index, corner := range outline {
		corners[index] = origin.Project(corner[1], corner[0]).Scale(1 / cellM)
	}
	getArea := func(word uint64) float64 { return float64(bits.OnesCount64(word)) * cellM * cellM }
	visitCells(corners, maxSideM, func(key tileKey, row int, word uint64) {
		share.AreaM2 += getArea(word)
		if searched := m.searched[key]; searched != nil {
			word &= searched[row]
			share.SearchedM2 += getArea(word)
			if good := m.good[key]; good != nil {
				word &^= good[row]
			}
			share.WeakM2 += getArea(word)
		}
	})
	return share
}

// Bounds is a rectangle in metres from the origin.
type Bounds struct{ Left, Bottom, Right, Top float64 }

// View shows the searched ground and its gaps.
type View struct {
	Image  *image.Paletted // north is up
	Bounds Bounds          // of Image
	// The areas are those of the whole map. SearchedM2 includes WeakM2. InconclusiveM2 was in view, but is neither searched nor a gap.
	SearchedM2, WeakM2, InconclusiveM2, GapM2 float64
}

// MarshalJSON returns what the pages draw, with the image as a PNG file.
func (v View) MarshalJSON() ([]byte, error) {
	var encoded bytes.Buffer
	if err := (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&encoded, v.Image); err != nil {
		return nil, err
	}
	return json.Marshal(map[string]any{
		"image": encoded.Bytes(), "has_ground": slices.Max(v.Image.Pix) > 0,
		"searched_m2": v.SearchedM2, "weak_m2": v.WeakM2, "inconclusive_m2": v.InconclusiveM2, "gap_m2": v.GapM2,
		"bounds": map[string]float64{"left": v.Bounds.Left, "bottom": v.Bounds.Bottom, "right": v.Bounds.Right, "top": v.Bounds.Top},
	})
}

// Draw returns an image that contains bounds and has at most about maxSide pixels on each side.
func (m *Map) Draw(bounds Bounds, maxSide int) View {
	// A pixel is a square of 2^shift cells.
	shift := int(min(max(0, math.Ceil(math.Log2(max(bounds.Right-bounds.Left, bounds.Top-bounds.Bottom)/cellM/float64(maxSide)))), 30))
	pixelM := cellM * float64(int(1)<<shift)
	convertToPixel := func(coordinateM float64) int { return int(math.Floor(coordinateM / pixelM)) }
	left, bottom := convertToPixel(bounds.Left), convertToPixel(bounds.Bottom)
	width, height := min(max(0, convertToPixel(bounds.Right)-left), maxSide)+1, min(max(0, convertToPixel(bounds.Top)-bottom), maxSide)+1
	view := View{
		Image:  image.NewPaletted(image.Rect(0, 0, width, height), palette),
		Bounds: Bounds{float64(left) * pixelM, float64(bottom) * pixelM, float64(left+width) * pixelM, float64(bottom+height) * pixelM},
	}
	drawRow := func(key tileKey, row int, word uint64, pixel uint8) (areaM2 float64) {
		areaM2, y := float64(bits.OnesCount64(word))*cellM*cellM, height-1-((key.row*tileSide+row)>>shift-bottom)
		for word != 0 && y >= 0 && y < height {
			column := bits.TrailingZeros64(word)
			x := (key.column*tileSide+column)>>shift - left
			view.Image.SetColorIndex(x, y, max(pixel, view.Image.ColorIndexAt(x, y)))
			word &= math.MaxUint64 << ((column>>shift + 1) << shift) // skips the other cells of the pixel
		}
		return areaM2
	}
	for key, inView := range m.inView {
		good, searched, gaps := m.good.getTile(key.column, key.row), m.searched.getTile(key.column, key.row), m.searched.findGaps(key)
		for row := range inView {
			weakM2 := drawRow(key, row, searched[row]&^good[row], PixelWeak)
			view.SearchedM2, view.WeakM2 = view.SearchedM2+weakM2+drawRow(key, row, good[row], PixelGood), view.WeakM2+weakM2
			view.InconclusiveM2 += drawRow(key, row, inView[row]&^searched[row]&^gaps[row], PixelInconclusive)
			view.GapM2 += drawRow(key, row, gaps[row], PixelGap)
		}
	}
	return view
}
