package sector

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/net/html/charset"

	"github.com/vuhara/swarmnet/client"
)

// paddedComma matches the spaces within a tuple, which KML forbids and Google Earth accepts.
var paddedComma = regexp.MustCompile(`\s*,\s*`)

// kmlGeometries is a Placemark or a MultiGeometry.
type kmlGeometries struct {
	Name        string `xml:"name"`
	Description string `xml:"description"`
	Polygons    []struct {
		Outer string     `xml:"outerBoundaryIs>LinearRing>coordinates"`
		Holes []struct{} `xml:"innerBoundaryIs"`
	} `xml:"Polygon"`
	Rings  []string        `xml:"LinearRing>coordinates"`
	Points []struct{}      `xml:"Point"`
	Lines  []struct{}      `xml:"LineString"`
	Tracks []struct{}      `xml:"Track"`
	Groups []kmlGeometries `xml:"MultiGeometry"`
}

func parseKML(text []byte) (features []feature, err error) {
	decoder := xml.NewDecoder(bytes.NewReader(text))
	decoder.Entity = xml.HTMLEntity
	decoder.CharsetReader = func(label string, input io.Reader) (io.Reader, error) {
		if strings.HasPrefix(strings.ToLower(label), "utf-16") { // parseText has converted it
			return input, nil
		}
		return charset.NewReaderLabel(label, input)
	}
	for isRoot := true; ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return features, nil
		}
		start, isStart := token.(xml.StartElement)
		if isStart && isRoot && start.Name.Local != "kml" {
			return nil, fmt.Errorf("the file's root element is <%.40s>, expected GeoJSON, KML or KMZ", start.Name.Local)
		}
		isRoot = isRoot && !isStart
		if start.Name.Local == "Placemark" {
			var placemark kmlGeometries
			err = decoder.DecodeElement(&placemark, &start)
			parsed := feature{name: strings.TrimSpace(placemark.Name), description: placemark.Description}
			err = errors.Join(err, parsed.addKMLGeometries(placemark))
			features = append(features, parsed)
		}
		if err != nil {
			return nil, fmt.Errorf("the file is no valid KML: %w", err)
		}
	}
}

func (f *feature) addKMLGeometries(geometries kmlGeometries) (err error) {
	f.otherCount += len(geometries.Points) + len(geometries.Lines) + len(geometries.Tracks)
	for index := 0; err == nil && index < len(geometries.Polygons); index++ {
		err = f.addKMLRing(geometries.Polygons[index].Outer, len(geometries.Polygons[index].Holes) > 0)
	}
	for index := 0; err == nil && index < len(geometries.Rings); index++ {
		err = f.addKMLRing(geometries.Rings[index], false)
	}
	for index := 0; err == nil && index < len(geometries.Groups); index++ {
		err = f.addKMLGeometries(geometries.Groups[index])
	}
	return err
}

func (f *feature) addKMLRing(coordinates string, hasHoles bool) error {
	var outline client.Outline
	for tuple := range strings.FieldsSeq(paddedComma.ReplaceAllString(coordinates, ",")) {
		numbers := append(strings.Split(tuple, ","), "")
		longitude, longitudeErr := strconv.ParseFloat(numbers[0], 64)
		latitude, latitudeErr := strconv.ParseFloat(numbers[1], 64)
		if longitudeErr != nil || latitudeErr != nil || len(numbers) > 4 {
			return fmt.Errorf("the placemark %.80q has the coordinates %.40q, expected LONGITUDE,LATITUDE[,HEIGHT]", f.name, tuple)
		}
		outline = append(outline, [2]float64{longitude, latitude})
	}
	f.shapes = append(f.shapes, shape{outline, hasHoles})
	return nil
}
