package area

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// geoJSONObject is a collection, a feature or a geometry.
type geoJSONObject struct {
	Type                 string
	Features, Geometries []geoJSONObject
	Geometry             *geoJSONObject
	Coordinates          json.RawMessage
	// CalTopo names a shape by its title, and most other programs by its name. Either may be a number.
	Properties struct{ Title, Name any }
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

func parseGeoJSON(text string) (shapes []shape, err error) {
	var root geoJSONObject
	if err := json.Unmarshal([]byte(text), &root); err != nil {
		if syntaxErr, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
			err = fmt.Errorf("line %d: %w", 1+strings.Count(text[:syntaxErr.Offset], "\n"), err)
		}
		return nil, fmt.Errorf("invalid GeoJSON: %w", err)
	}
	for _, feature := range append(root.Features, root) {
		var s shape
		for _, name := range []any{feature.Properties.Title, feature.Properties.Name} {
			if name != nil {
				s.name = cmp.Or(s.name, fmt.Sprint(name))
			}
		}
		if err := s.addGeoJSON(*cmp.Or(feature.Geometry, &feature)); err != nil {
			return nil, fmt.Errorf("invalid GeoJSON in shape %.60q: %w", s.name, err)
		}
		shapes = append(shapes, s)
	}
	return shapes, nil
}

func (s *shape) addGeoJSON(geometry geoJSONObject) (err error) {
	polygons, line := make([][][]position, 1), []position(nil)
	switch strings.ToLower(geometry.Type) {
	case "polygon":
		err = json.Unmarshal(geometry.Coordinates, &polygons[0])
	case "multipolygon":
		err = json.Unmarshal(geometry.Coordinates, &polygons)
	case "linestring":
		err = json.Unmarshal(geometry.Coordinates, &line)
		s.lines = append(s.lines, convertPositions(line))
		return err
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
		s.polygons = append(s.polygons, polygon)
	}
	return err
}

func convertPositions(positions []position) (points []geo.Point) {
	for _, p := range positions {
		points = append(points, geo.Point(p))
	}
	return points
}
