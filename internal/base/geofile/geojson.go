package geofile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// maxFeatureCount bounds the time of a file.
const maxFeatureCount = 500_000

// degreeSystems ends the names of WGS 84, and of NAD 83 and ETRS 89, which are within about 2 m of it.
var degreeSystems = []string{"CRS84", ":4326", "/4326", ":4979", "CRS83", ":4269", ":4258"}

// geoJSONObject is a feature or a geometry.
type geoJSONObject struct {
	Type                    string
	Geometries              []geoJSONObject
	Geometry                *geoJSONObject
	Coordinates, Properties json.RawMessage
}

// position has two numbers, or from CalTopo also an elevation and a time.
type position geo.Point

// UnmarshalJSON implements json.Unmarshaler.
func (p *position) UnmarshalJSON(content []byte) error {
	var numbers [2]*float64
	if json.Unmarshal(content, &numbers) != nil || numbers[0] == nil || numbers[1] == nil {
		return fmt.Errorf("expected a position as [longitude, latitude], found %.60q", content)
	}
	*p = position{*numbers[0], *numbers[1]}
	return nil
}

func parseGeoJSON(text string) (shapes []Shape, err error) {
	if count := strings.Count(text, "["); count > maxMarkupCount {
		return nil, fmt.Errorf("it has %d positions and other arrays, expected at most %d: split it", count, maxMarkupCount)
	}
	var root struct {
		Features, Description json.RawMessage
		Properties            json.RawMessage
		// CRS is from the specification of 2008. GIS programs still write it for a projected layer.
		CRS struct{ Properties struct{ Name string } }
	}
	if err := json.Unmarshal([]byte(text), &root); err != nil {
		if syntaxErr, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
			err = fmt.Errorf("line %d: %w", 1+strings.Count(text[:syntaxErr.Offset], "\n"), err)
		}
		return nil, fmt.Errorf("invalid GeoJSON: %w", err)
	}
	if name := root.CRS.Properties.Name; name != "" && !slices.ContainsFunc(degreeSystems, func(suffix string) bool { return strings.HasSuffix(name, suffix) }) {
		return nil, fmt.Errorf("its coordinates are in %.60q, expected degrees of WGS 84: export it in EPSG:4326", name)
	}
	var parsed document
	if root.Features == nil {
		err = parsed.addFeature([]byte(text))
		return parsed.listShapes(), err
	}
	var properties struct{ Description json.RawMessage }
	_ = json.Unmarshal(root.Properties, &properties) // a collection need not have any
	if decodeProperty(root.Description)+decodeProperty(properties.Description) != "" {
		parsed.rest.addUnread("a description of the collection")
	}
	decoder := json.NewDecoder(bytes.NewReader(root.Features))
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return nil, errors.New(`invalid GeoJSON: expected an array in "features"`)
	}
	for count := 1; decoder.More(); count++ {
		if count > maxFeatureCount {
			return nil, fmt.Errorf("it has over %d features: split it", maxFeatureCount)
		}
		var feature json.RawMessage
		if err = decoder.Decode(&feature); err == nil {
			err = parsed.addFeature(feature)
		}
		if err != nil {
			return nil, err
		}
	}
	return parsed.listShapes(), nil
}

func (d *document) addFeature(content []byte) error {
	if count := bytes.Count(content, []byte("{")) + bytes.Count(content, []byte(`":`)); count > maxShapePartCount {
		return fmt.Errorf("one of its features has %d objects and keys, expected at most %d", count, maxShapePartCount)
	}
	var feature geoJSONObject
	if err := json.Unmarshal(content, &feature); err != nil {
		return fmt.Errorf("invalid GeoJSON: %w", err)
	}
	var s Shape
	s.readProperties(feature.Properties)
	if err := s.addGeoJSON(*cmp.Or(feature.Geometry, &feature)); err != nil {
		return fmt.Errorf("invalid GeoJSON in shape %.60q: %w", s.Name, err)
	}
	if strings.EqualFold(feature.Type, "FeatureCollection") && bytes.Contains(content, []byte("oordinates")) {
		d.rest.addUnread("a collection within the collection")
	}
	d.addShape(s)
	return nil
}

// readProperties takes CalTopo's title or most other programs' name, and the description or the text of the console's export.
func (s *Shape) readProperties(content json.RawMessage) {
	var properties map[string]json.RawMessage
	_ = json.Unmarshal(content, &properties) // PHP writes [] for none
	texts := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(properties)) {
		switch text, previous := decodeProperty(properties[key]), texts[strings.ToLower(key)]; {
		case text == "" || text == previous:
		case previous == "":
			texts[strings.ToLower(key)] = text
		default: // two keys differ only in case
			s.addAttribute(key, text)
		}
	}
	s.Name, s.Description = cmp.Or(texts["title"], texts["name"]), cmp.Or(convertDescription(texts["description"]), texts["text"])
	s.IsDeleted = texts["kind"] == "sector" && texts["state"] == "cancelled"
	delete(texts, "description")
	for _, key := range slices.Sorted(maps.Keys(texts)) {
		if text := texts[key]; text != s.Name && text != s.Description {
			s.addAttribute(key, text)
		}
	}
}

// decodeProperty returns a string, the HTML of togeojson's {"@type": "html", "value": …}, or else the JSON of a value.
func decodeProperty(content json.RawMessage) string {
	var wrapped struct{ Value string }
	if json.Unmarshal(content, &wrapped.Value) == nil || json.Unmarshal(content, &wrapped) == nil && wrapped.Value != "" {
		return wrapped.Value
	}
	return string(content)
}

func (s *Shape) addGeoJSON(geometry geoJSONObject) (err error) {
	polygons, lines := make([][][]position, 1), make([][]position, 1)
	if geometry.Coordinates == nil {
		geometry.Coordinates = json.RawMessage("[]")
	}
	switch strings.ToLower(geometry.Type) {
	case "polygon":
		err = json.Unmarshal(geometry.Coordinates, &polygons[0])
	case "multipolygon":
		err = json.Unmarshal(geometry.Coordinates, &polygons)
	case "linestring":
		err = json.Unmarshal(geometry.Coordinates, &lines[0])
		s.addLine(convertPositions(lines[0]))
		return err
	case "multilinestring":
		err = json.Unmarshal(geometry.Coordinates, &lines)
		for _, line := range lines {
			s.addLine(convertPositions(line))
		}
		return err
	case "point", "multipoint":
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
