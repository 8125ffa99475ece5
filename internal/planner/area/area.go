// Package area describes the ground of a mission, from a rectangle or from the polygons of a GeoJSON or KML file.
package area

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	// MinSideM and MaxSideM bound the longer side of an area.
	MinSideM, MaxSideM = 100, 100_000
	// maxLatitude keeps the projection's distortion within a few percent.
	maxLatitude = 80
	// lineCount lines from west to east measure an area, and about sampleCount points stand for it.
	lineCount, sampleCount = 2000, 12_000
	minStepM               = 0.5
)

// Polygon is an outer ring followed by its holes. A ring need not repeat its first point.
type Polygon = [][]geo.Point

// Area is a union of polygons, in metres from the south-west corner of their bounding box.
type Area struct {
	Origin   geo.Origin
	Size     geo.Point
	Polygons []Polygon
	// Samples holds the points of a square grid of StepM that are in the area, in rows from the south-west.
	Samples  []geo.Point
	StepM    float64
	SquareKM float64
}

// NewRectangle returns the area of size around center.
func NewRectangle(center geo.Origin, size geo.Point) (*Area, error) {
	latitude, _ := center.Unproject(size.Scale(-0.5))
	_, longitude := geo.Origin{Latitude: latitude, Longitude: center.Longitude}.Unproject(size.Scale(-0.5))
	a := &Area{Origin: geo.Origin{Latitude: latitude, Longitude: longitude}, Size: size, Polygons: []Polygon{{{{}, {X: size.X}, size, {Y: size.Y}}}}}
	return a, a.createSamples()
}

// newGeographicArea takes polygons whose points hold the longitude in X and the latitude in Y, and converts them in place.
func newGeographicArea(polygons []Polygon) (*Area, error) {
	first := polygons[0][0][0]
	south, west := first.Y, 0.0
	visitPoints(polygons, func(point *geo.Point) {
		south, west = min(south, point.Y), min(west, math.Remainder(point.X-first.X, 360))
	})
	a := &Area{Origin: geo.Origin{Latitude: south, Longitude: math.Remainder(first.X+west, 360)}, Polygons: polygons}
	visitPoints(polygons, func(point *geo.Point) {
		*point = a.Origin.Project(point.Y, point.X)
		a.Size = geo.Point{X: max(a.Size.X, math.Abs(point.X)), Y: max(a.Size.Y, point.Y)}
	})
	return a, a.createSamples()
}

func visitPoints(polygons []Polygon, visit func(*geo.Point)) {
	for _, ring := range slices.Concat(polygons...) {
		for index := range ring {
			visit(&ring[index])
		}
	}
}

func (a *Area) createSamples() error {
	switch sideM := max(a.Size.X, a.Size.Y); {
	case math.Abs(a.Origin.Latitude) > maxLatitude:
		return fmt.Errorf("the area is at latitude %.2f, expected at most ±%d; check that the latitude and the longitude are not swapped", a.Origin.Latitude, maxLatitude)
	case sideM < MinSideM || sideM > MaxSideM:
		return fmt.Errorf("the area spans %.0f by %.0f m, expected a longer side of %d to %d m", a.Size.X, a.Size.Y, MinSideM, MaxSideM)
	}
	for line := range lineCount {
		for _, span := range a.listSpans(a.Size.Y * (float64(line) + 0.5) / lineCount) {
			a.SquareKM += (span[1] - span[0]) * a.Size.Y / lineCount / 1e6
		}
	}
	a.StepM = math.Sqrt(1e6 * a.SquareKM / sampleCount)
	for y := a.StepM / 2; y < a.Size.Y && a.StepM >= minStepM; y += a.StepM {
		for _, span := range a.listSpans(y) {
			for column := math.Ceil(span[0]/a.StepM - 0.5); (column+0.5)*a.StepM < span[1]; column++ {
				a.Samples = append(a.Samples, geo.Point{X: (column + 0.5) * a.StepM, Y: y})
			}
		}
	}
	if len(a.Samples) < sampleCount/2 {
		return errors.New("the polygon encloses no ground, or only a narrow line")
	}
	return nil
}

// listSpans returns the intervals of X in which the line at y is in a polygon, from west to east.
func (a *Area) listSpans(y float64) (spans [][2]float64) {
	for _, polygon := range a.Polygons {
		var crossings []float64
		for _, ring := range polygon {
			previous := ring[len(ring)-1]
			for _, point := range ring {
				if (point.Y > y) != (previous.Y > y) {
					crossings = append(crossings, point.X+(previous.X-point.X)*(y-point.Y)/(previous.Y-point.Y))
				}
				previous = point
			}
		}
		slices.Sort(crossings)
		for pair := range slices.Chunk(crossings, 2) {
			spans = append(spans, [2]float64(pair))
		}
	}
	slices.SortFunc(spans, func(first, second [2]float64) int { return slices.Compare(first[:], second[:]) })
	merged := spans[:0]
	for _, span := range spans {
		if last := len(merged) - 1; last >= 0 && span[0] <= merged[last][1] {
			merged[last][1] = max(merged[last][1], span[1])
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}

// Contains reports whether point is in the area.
func (a *Area) Contains(point geo.Point) bool {
	return slices.ContainsFunc(a.listSpans(point.Y), func(span [2]float64) bool { return span[0] <= point.X && point.X <= span[1] })
}
