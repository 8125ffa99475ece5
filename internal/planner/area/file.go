package area

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/input"
)

const (
	// AllShapes is the name that selects every polygon of a file.
	AllShapes = "*"

	maxFileBytes   = 32 << 20
	maxPointCount  = 100_000
	maxListedNames = 20
)

// shape is a feature or a placemark. Its points hold the longitude in X and the latitude in Y.
type shape struct {
	name     string
	polygons []Polygon
	lines    [][]geo.Point
}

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

func parseFile(content []byte, names []string) (_ *Area, err error) {
	if bytes.HasPrefix(content, []byte("PK")) {
		if content, err = extractKML(content); err != nil {
			return nil, err
		}
	}
	var shapes []shape
	switch text := strings.TrimSpace(input.DecodeText(content)); {
	case strings.HasPrefix(text, "{"):
		shapes, err = parseGeoJSON(text)
	case strings.HasPrefix(text, "<"):
		shapes, err = parseKML(text)
	default:
		err = errors.New("expected a GeoJSON, KML or KMZ file")
	}
	if err != nil {
		return nil, err
	}
	shapes, err = selectShapes(listEnclosures(shapes), names)
	if err != nil {
		return nil, err
	}
	var polygons []Polygon
	for _, selected := range shapes {
		if err := selected.validate(); err != nil {
			return nil, fmt.Errorf("shape %.60q: %w", selected.name, err)
		}
		polygons = append(polygons, selected.polygons...)
	}
	pointCount := 0
	if visitPoints(polygons, func(*geo.Point) { pointCount++ }); pointCount > maxPointCount {
		return nil, fmt.Errorf("the polygons have %d points, and the limit is %d: simplify them", pointCount, maxPointCount)
	}
	return newGeographicArea(polygons)
}

// extractKML returns the main document of a KMZ archive, which is its first KML file.
func extractKML(content []byte) ([]byte, error) {
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, fmt.Errorf("invalid KMZ: %w", err)
	}
	index := slices.IndexFunc(archive.File, func(file *zip.File) bool { return strings.EqualFold(path.Ext(file.Name), ".kml") })
	if index < 0 {
		return nil, errors.New("the archive has no .kml file: export the area as GeoJSON, KML or KMZ")
	}
	file, err := archive.File[index].Open()
	if err != nil {
		return nil, fmt.Errorf("invalid KMZ: %w", err)
	}
	defer func() { _ = file.Close() }()
	return input.ReadAll(file, maxFileBytes)
}

// listEnclosures returns the shapes that have a polygon, or a line that ends where it starts.
func listEnclosures(shapes []shape) (enclosures []shape) {
	for _, s := range shapes {
		for _, line := range s.lines {
			if len(line) > 3 && line[0] == line[len(line)-1] {
				s.polygons = append(s.polygons, Polygon{line})
			}
		}
		if len(s.polygons) > 0 {
			enclosures = append(enclosures, s)
		}
	}
	return enclosures
}

// selectShapes refuses to guess among several shapes, because a mission's map also has hazards and closed airspace.
func selectShapes(shapes []shape, names []string) ([]shape, error) {
	var listed []string
	for _, s := range shapes[:min(len(shapes), maxListedNames)] {
		listed = append(listed, s.name)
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
	isNamed := func(s shape, name string) bool { return strings.EqualFold(normalizeName(s.name), normalizeName(name)) }
	for _, name := range names {
		if !slices.ContainsFunc(shapes, func(s shape) bool { return isNamed(s, name) }) {
			return nil, fmt.Errorf("no polygon is named %.60q; the names include %.60q", name, listed)
		}
	}
	return slices.DeleteFunc(shapes, func(s shape) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return isNamed(s, name) })
	}), nil
}

func (s shape) validate() (err error) {
	for _, polygon := range s.polygons {
		if len(polygon) == 0 || slices.ContainsFunc(polygon, func(ring []geo.Point) bool { return len(ring) < 3 }) {
			return errors.New("a polygon needs at least three points")
		}
	}
	visitPoints(s.polygons, func(point *geo.Point) {
		if pointErr := geo.ValidateCoordinate(point.Y, point.X); pointErr != nil && err == nil {
			err = fmt.Errorf("%w; expected degrees of WGS 84, with the longitude first", pointErr)
		}
	})
	return err
}
