package area

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/geofile"
	"github.com/vuhara/swarmnet/internal/base/input"
)

const (
	// AllShapes is the name that selects every polygon of a file.
	AllShapes = "*"

	maxFileBytes   = 32 << 20
	maxPointCount  = 100_000
	maxListedNames = 20
)

// ReadFile returns the union of the shapes with these names in a GeoJSON, KML or KMZ file. A file with one polygon needs no name.
func ReadFile(filePath string, names []string) (*Area, error) {
	content, err := input.ReadFile(filePath, maxFileBytes)
	if err != nil {
		return nil, err
	}
	a, err := parseFile(content, names)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filePath, err)
	}
	return a, nil
}

func parseFile(content []byte, names []string) (*Area, error) {
	shapes, err := geofile.Parse(content, maxFileBytes)
	if err != nil {
		return nil, err
	}
	shapes, err = selectShapes(slices.DeleteFunc(shapes, func(s geofile.Shape) bool { return s.Polygons == nil }), names)
	if err != nil {
		return nil, err
	}
	var polygons []Polygon
	for _, selected := range shapes {
		if err := validateShape(selected); err != nil {
			return nil, fmt.Errorf("shape %.60q: %w", selected.Name, err)
		}
		polygons = append(polygons, selected.Polygons...)
	}
	pointCount := 0
	if visitPoints(polygons, func(*geo.Point) { pointCount++ }); pointCount > maxPointCount {
		return nil, fmt.Errorf("the polygons have %d points, and the limit is %d: simplify them", pointCount, maxPointCount)
	}
	return newGeographicArea(polygons)
}

// selectShapes refuses to guess among several shapes, because a mission's map also has hazards and closed airspace.
func selectShapes(shapes []geofile.Shape, names []string) ([]geofile.Shape, error) {
	var listed []string
	for _, s := range shapes[:min(len(shapes), maxListedNames)] {
		listed = append(listed, s.Name)
	}
	switch {
	case len(shapes) == 0:
		return nil, errors.New("the file has no polygon: draw the area as a polygon, not as a line or markers")
	case slices.Contains(names, AllShapes), len(names) == 0 && len(shapes) == 1:
		return shapes, nil
	case len(names) == 0:
		return nil, fmt.Errorf(`the file has %d polygons, such as %.60q: list the names of those to cover in area.shapes, or set it to ["%s"] for all`, len(shapes), listed, AllShapes)
	}
	normalizeName := func(name string) string { return norm.NFKC.String(strings.Join(strings.Fields(name), " ")) }
	isNamed := func(s geofile.Shape, name string) bool {
		return strings.EqualFold(normalizeName(s.Name), normalizeName(name))
	}
	for _, name := range names {
		if !slices.ContainsFunc(shapes, func(s geofile.Shape) bool { return isNamed(s, name) }) {
			return nil, fmt.Errorf("no polygon is named %.60q; the names include %.60q", name, listed)
		}
	}
	return slices.DeleteFunc(shapes, func(s geofile.Shape) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return isNamed(s, name) })
	}), nil
}

func validateShape(s geofile.Shape) (err error) {
	for _, polygon := range s.Polygons {
		if len(polygon) == 0 || slices.ContainsFunc(polygon, func(ring []geo.Point) bool { return len(ring) < 3 }) {
			return errors.New("a polygon needs at least three points")
		}
	}
	visitPoints(s.Polygons, func(point *geo.Point) {
		if pointErr := geo.ValidateCoordinate(point.Y, point.X); pointErr != nil && err == nil {
			err = fmt.Errorf("%w; expected degrees of WGS 84, with the longitude first", pointErr)
		}
	})
	return err
}
