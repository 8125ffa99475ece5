package sector

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
)

// geoJSONObject is a collection, a feature or a geometry of RFC 7946.
type geoJSONObject struct {
	Type        string
	Features    []*geoJSONObject
	Geometry    *geoJSONObject
	Geometries  []*geoJSONObject
	Coordinates json.RawMessage
	Properties  map[string]any
	// CRS is from the specification of 2008. GIS programs still write it for a projected layer.
	CRS struct{ Properties struct{ Name string } }
}

// getText returns the first property among names that is a text or a number. Names match in any letter case.
func (o *geoJSONObject) getText(names ...string) string {
	keys := slices.Sorted(maps.Keys(o.Properties))
	for _, name := range names {
		for _, key := range keys {
			switch value := o.Properties[key]; value.(type) {
			case string, float64:
				if text := strings.TrimSpace(fmt.Sprint(value)); text != "" && strings.EqualFold(key, name) {
					return text
				}
			}
		}
	}
	return ""
}

func parseGeoJSON(text []byte) (features []feature, err error) {
	var root geoJSONObject
	if err := json.Unmarshal(text, &root); err != nil {
		return nil, fmt.Errorf("the file is no valid GeoJSON: %w", err)
	}
	if name := root.CRS.Properties.Name; name != "" && !strings.HasSuffix(name, "CRS84") && !strings.HasSuffix(name, ":4326") {
		return nil, fmt.Errorf("its coordinates are in %.80q, expected WGS 84: export it in EPSG:4326", name)
	}
	if root.Type != "FeatureCollection" {
		root.Features = []*geoJSONObject{new(root)}
	}
	for _, object := range root.Features {
		if object == nil {
			continue
		}
		// CalTopo has "title".
		parsed, geometry := feature{name: object.getText("title", "name", "label"), description: object.getText("description")}, object
		if object.Type == "Feature" {
			geometry = object.Geometry
		}
		if err := parsed.addGeometry(geometry); err != nil {
			return nil, fmt.Errorf("the feature %.80q has invalid coordinates: %w", parsed.name, err)
		}
		features = append(features, parsed)
	}
	return features, nil
}

// addGeometry takes nil for a feature without one, such as a folder of CalTopo.
func (f *feature) addGeometry(geometry *geoJSONObject) (err error) {
	var polygons [][][][]*float64
	switch {
	case geometry == nil:
	case geometry.Type == "GeometryCollection":
		for index := 0; err == nil && index < len(geometry.Geometries); index++ {
			err = f.addGeometry(geometry.Geometries[index])
		}
	case geometry.Type == "Polygon":
		polygons = make([][][][]*float64, 1)
		err = json.Unmarshal(geometry.Coordinates, &polygons[0])
	case geometry.Type == "MultiPolygon":
		err = json.Unmarshal(geometry.Coordinates, &polygons)
	case geometry.Coordinates != nil:
		f.otherCount++
	}
	for _, rings := range polygons {
		var outline client.Outline
		for _, corner := range append(rings, nil)[0] {
			if len(corner) < 2 || corner[0] == nil || corner[1] == nil {
				return errors.New("a position lacks its longitude or latitude")
			}
			outline = append(outline, [2]float64{*corner[0], *corner[1]})
		}
		f.shapes = append(f.shapes, shape{outline, len(rings) > 1})
	}
	return err
}
