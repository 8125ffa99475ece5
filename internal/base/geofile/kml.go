package geofile

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/charset"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// spacedComma matches the spaces that KML forbids within a tuple, and that Google Earth tolerates.
var spacedComma = regexp.MustCompile(`\s*,\s*`)

// kmlGeometry is a Placemark or a MultiGeometry.
type kmlGeometry struct {
	Name        string `xml:"name"`
	Description string `xml:"description"`
	Polygons    []struct {
		Outer string   `xml:"outerBoundaryIs>LinearRing>coordinates"`
		Inner []string `xml:"innerBoundaryIs>LinearRing>coordinates"`
	} `xml:"Polygon"`
	Lines  []string      `xml:"LineString>coordinates"`
	Rings  []string      `xml:"LinearRing>coordinates"`
	Points []struct{}    `xml:"Point"`
	Tracks []struct{}    `xml:"Track"`
	Parts  []kmlGeometry `xml:"MultiGeometry"`
}

func parseKML(text string) (shapes []Shape, err error) {
	decoder := xml.NewDecoder(strings.NewReader(text))
	decoder.Entity = xml.HTMLEntity
	decoder.CharsetReader = func(label string, reader io.Reader) (io.Reader, error) {
		if utf8.ValidString(text) { // also after the conversion of UTF-16
			return reader, nil
		}
		return charset.NewReaderLabel(label, reader)
	}
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return shapes, nil
		}
		var placemark kmlGeometry
		if start, isStart := token.(xml.StartElement); isStart && start.Name.Local == "Placemark" {
			err = decoder.DecodeElement(&placemark, &start)
		} else if err == nil {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("invalid KML: %w", err)
		}
		s := Shape{Name: strings.TrimSpace(placemark.Name), Description: placemark.Description}
		if err := s.addKML(placemark); err != nil {
			return nil, fmt.Errorf("invalid KML in shape %.60q: %w", s.Name, err)
		}
		shapes = append(shapes, s)
	}
}

func (s *Shape) addKML(geometry kmlGeometry) (err error) {
	parseRings := func(texts ...string) (rings [][]geo.Point) {
		for _, text := range texts {
			ring, ringErr := parseCoordinates(text)
			rings, err = append(rings, ring), cmp.Or(err, ringErr)
		}
		return rings
	}
	for _, polygon := range geometry.Polygons {
		s.Polygons = append(s.Polygons, append(parseRings(polygon.Outer), parseRings(polygon.Inner...)...))
	}
	for _, line := range parseRings(append(geometry.Lines, geometry.Rings...)...) {
		s.addLine(line)
	}
	s.OtherCount += len(geometry.Points) + len(geometry.Tracks)
	for _, part := range geometry.Parts {
		err = cmp.Or(err, s.addKML(part))
	}
	return err
}

func parseCoordinates(text string) (points []geo.Point, err error) {
	for tuple := range strings.FieldsSeq(spacedComma.ReplaceAllString(text, ",")) {
		longitudeText, rest, _ := strings.Cut(tuple, ",")
		latitudeText, altitudeText, _ := strings.Cut(rest, ",")
		longitude, longitudeErr := strconv.ParseFloat(longitudeText, 64)
		latitude, latitudeErr := strconv.ParseFloat(latitudeText, 64)
		if longitudeErr != nil || latitudeErr != nil || strings.Contains(altitudeText, ",") {
			return nil, fmt.Errorf("expected longitude,latitude or longitude,latitude,altitude with decimal points, found %.60q", tuple)
		}
		points = append(points, geo.Point{X: longitude, Y: latitude})
	}
	return points, nil
}
