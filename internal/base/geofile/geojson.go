package geofile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// degreeSystems ends the names of WGS 84, and of NAD 83 and ETRS 89, which are within about 2 m of it.
var degreeSystems = []string{"CRS84", ":4326", ":4979", "CRS83", ":4269", ":4258"}

// geoJSONObject is a collection, a feature or a geometry.
type geoJSONObject struct {
	Type                 string
	Features, Geometries []geoJSONObject
	Geometry             *geoJSONObject
	Coordinates          json.RawMessage
	// CalTopo names a shape by its title, and most other programs by its name. Either may be a number.
	Properties struct{ Title, Name, Description any }
	// CRS is from the specification of 2008. GIS programs still write it for a projected layer.
	CRS struct{ Properties struct{ Name string } }
}

// position has two numbers, or from CalTopo also an elevation and a time.
type position geo.Point

// UnmarshalJSON implements json.Unmarshaler.
func (p *position) UnmarshalJSON(content []byte) error {
	var numbers []*float64
	if json.Unmarshal(content, &numbers) != nil || len(numbers) < 2 || numbers[0] == nil || numbers[1] == nil {
		return fmt.Errorf("expected a position as [longitude, latitude], found %.60q", content)
	}
	*p = position{*numbers[0], *numbers[1]}
	return nil
}

func parseGeoJSON(text string) (shapes []Shape, err error) {
	var root geoJSONObject
	if err := json.Unmarshal([]byte(text), &root); err != nil {
		if syntaxErr, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
			err = fmt.Errorf("line %d: %w", 1+strings.Count(text[:syntaxErr.Offset], "\n"), err)
		}
		return nil, fmt.Errorf("invalid GeoJSON: %w", err)
	}
	if name := root.CRS.Properties.Name; name != "" && !slices.ContainsFunc(degreeSystems, func(suffix string) bool { return strings.HasSuffix(name, suffix) }) {
		return nil, fmt.Errorf("its coordinates are in %.60q, expected degrees of WGS 84: export it in EPSG:4326", name)
	}
	for _, feature := range append(root.Features, root) {
		var s Shape
		s.Description, _ = feature.Properties.Description.(string)
		for _, name := range []any{feature.Properties.Title, feature.Properties.Name} {
			if name != nil {
				s.Name = cmp.Or(s.Name, fmt.Sprint(name))
			}
		}
		if err := s.addGeoJSON(*cmp.Or(feature.Geometry, &feature)); err != nil {
			return nil, fmt.Errorf("invalid GeoJSON in shape %.60q: %w", s.Name, err)
		}
		shapes = append(shapes, s)
	}
	return shapes, nil
}

func (s *Shape) addGeoJSON(geometry geoJSONObject) (err error) {
	polygons, line := make([][][]position, 1), []position(nil)
	switch strings.ToLower(geometry.Type) {
	case "polygon":
		err = json.Unmarshal(geometry.Coordinates, &polygons[0])
	case "multipolygon":
		err = json.Unmarshal(geometry.Coordinates, &polygons)
	case "linestring":
		err = json.Unmarshal(geometry.Coordinates, &line)
		s.addLine(convertPositions(line))
		return err
	case "point", "multipoint", "multilinestring":
		s.OtherCount++
		return nil
	default:
		for _, part := range geometry.Geometries {
			err = cmp.Or(err, s.addGeoJSON(part))
		}
		return err
	}
	for _, rings := range polygons {
		var polygon Polygon
		for _, ring := range rings {
			polygon = append(polygon, convertPositions(ring))
		}
		s.Polygons = append(s.Polygons, polygon)
	}
	return err
}

func convertPositions(positions []position) (points []geo.Point) {
	for _, p := range positions {
		points = append(points, geo.Point(p))
	}
	return points
}
