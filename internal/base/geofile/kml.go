package geofile

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/charset"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// maxDepth bounds the nesting of elements.
const maxDepth = 200

// spacedComma matches the spaces that KML forbids within a tuple, and that Google Earth tolerates.
var spacedComma = regexp.MustCompile(`\s*,\s*`)

// viewElements only say how and when a program draws a placemark.
var viewElements = strings.Fields("balloonVisibility Camera LookAt open Region Style StyleMap TimeSpan")

// kmlGeometry is a Placemark or a MultiGeometry.
type kmlGeometry struct {
	Name         kmlText `xml:"name"`
	Description  kmlText `xml:"description"`
	ExtendedData kmlExtendedData
	Others       []kmlElement `xml:",any"`
	Polygons     []struct {
		Outer string   `xml:"outerBoundaryIs>LinearRing>coordinates"`
		Inner []string `xml:"innerBoundaryIs>LinearRing>coordinates"`
	} `xml:"Polygon"`
	Lines       []string      `xml:"LineString>coordinates"`
	Rings       []string      `xml:"LinearRing>coordinates"`
	Points      []struct{}    `xml:"Point"`
	Tracks      []struct{}    `xml:"Track"`
	MultiTracks []struct{}    `xml:"MultiTrack"`
	Models      []struct{}    `xml:"Model"`
	Parts       []kmlGeometry `xml:"MultiGeometry"`
}

type kmlExtendedData struct {
	Data       []kmlAttribute
	SimpleData []kmlAttribute `xml:"SchemaData>SimpleData"`
	Untyped    []kmlElement   `xml:",any"`
}

func (d kmlExtendedData) listElements() (elements []kmlElement) {
	for _, attribute := range append(d.Data, d.SimpleData...) {
		elements = append(elements, kmlElement{attribute.Name, attribute.Text + string(attribute.Value)})
	}
	return append(elements, d.Untyped...)
}

// kmlElement is an element that has no meaning for a shape.
type kmlElement struct{ name, text string }

// UnmarshalXML implements xml.Unmarshaler.
func (e *kmlElement) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	var content kmlText
	err := content.UnmarshalXML(decoder, start)
	*e = kmlElement{start.Name.Local, string(content)}
	return err
}

// kmlAttribute is a Data or a SimpleData.
type kmlAttribute struct {
	Name  string  `xml:"name,attr"`
	Text  string  `xml:",chardata"`
	Value kmlText `xml:"value"`
}

// kmlText is the content of an element. It keeps the tags of child elements, which authors write without escaping them.
type kmlText string

// UnmarshalXML implements xml.Unmarshaler.
func (t *kmlText) UnmarshalXML(decoder *xml.Decoder, _ xml.StartElement) error {
	var text strings.Builder
	for depth := 0; ; {
		token, err := decoder.Token()
		switch token := token.(type) {
		case nil:
			return err
		case xml.CharData:
			text.Write(token)
		case xml.StartElement:
			depth++
			text.WriteString("<" + token.Name.Local)
			for _, attribute := range token.Attr {
				fmt.Fprintf(&text, " %s=%q", attribute.Name.Local, attribute.Value)
			}
			text.WriteByte('>')
		case xml.EndElement:
			if depth--; depth < 0 {
				*t = kmlText(text.String())
				return nil
			}
			text.WriteString("</" + token.Name.Local + ">")
		}
	}
}

func newKMLDecoder(text string) *xml.Decoder {
	decoder := xml.NewDecoder(strings.NewReader(text))
	decoder.Entity = xml.HTMLEntity
	decoder.CharsetReader = func(label string, reader io.Reader) (io.Reader, error) {
		if utf8.ValidString(text) { // also after the conversion of UTF-16
			return reader, nil
		}
		return charset.NewReaderLabel(label, reader)
	}
	return decoder
}

// checkKMLSize refuses a document whose decoding would take too much memory. It leaves errors of the syntax to the decoding.
func checkKMLSize(text string) error {
	if count := strings.Count(text, "<") + strings.Count(text, "="); count > maxMarkupCount {
		return fmt.Errorf("it has %d tags and attributes, expected at most %d: split it", count, maxMarkupCount)
	}
	decoder := newKMLDecoder(text)
	var depth, placemarkDepth, partCount int
	for {
		switch token, _ := decoder.RawToken(); token := token.(type) {
		case nil:
			return nil
		case xml.StartElement:
			if depth++; placemarkDepth == 0 && token.Name.Local == "Placemark" {
				placemarkDepth, partCount = depth, 0
			}
			if placemarkDepth > 0 && token.Name.Local != "when" && token.Name.Local != "coord" { // a track's points take no memory
				partCount++
			}
			if depth > maxDepth || partCount > maxShapePartCount {
				return fmt.Errorf("expected at most %d levels of elements, and %d elements in a placemark", maxDepth, maxShapePartCount)
			}
		case xml.EndElement:
			if depth--; depth < placemarkDepth {
				placemarkDepth = 0
			}
		}
	}
}

func parseKML(text string, siblingNames map[string]bool) ([]Shape, error) {
	var parsed document
	decoder, err := newKMLDecoder(text), checkKMLSize(text)
	for err == nil {
		var token xml.Token
		if token, err = decoder.Token(); errors.Is(err, io.EOF) {
			return parsed.listShapes(), nil
		}
		switch start, _ := token.(xml.StartElement); start.Name.Local {
		case "Placemark":
			var placemark kmlGeometry
			if err = decoder.DecodeElement(&placemark, &start); err == nil {
				err = parsed.addPlacemark(placemark)
			}
		case "NetworkLink":
			var link struct {
				Address string `xml:"Link>href"`
			}
			if err = decoder.DecodeElement(&link, &start); strings.Contains(link.Address, "://") || !siblingNames[path.Base(strings.TrimSpace(link.Address))] {
				parsed.rest.addUnread("a link to another file")
			}
		case "description", "Snippet", "snippet", "address", "ExtendedData":
			var description kmlText
			if err = decoder.DecodeElement(&description, &start); strings.TrimSpace(string(description)) != "" {
				parsed.rest.addUnread("a description of a folder or of the document")
			}
		case "GroundOverlay", "PhotoOverlay":
			parsed.rest.addUnread("an image overlay")
			err = decoder.Skip()
		}
	}
	return nil, fmt.Errorf("invalid KML: %w", err)
}

func (d *document) addPlacemark(placemark kmlGeometry) error {
	s := Shape{Name: strings.TrimSpace(string(placemark.Name)), Description: convertDescription(string(placemark.Description))}
	others := slices.DeleteFunc(placemark.Others, func(element kmlElement) bool { return slices.Contains(viewElements, element.name) })
	for _, element := range append(others, placemark.ExtendedData.listElements()...) {
		if text := strings.TrimSpace(element.text); text != "" && text != s.Name && text != s.Description {
			s.addAttribute(element.name, text)
		}
	}
	if err := s.addKML(placemark); err != nil {
		return fmt.Errorf("in shape %.60q: %w", s.Name, err)
	}
	d.addShape(s)
	return nil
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
	s.OtherCount += len(geometry.Points) + len(geometry.Tracks) + len(geometry.MultiTracks) + len(geometry.Models)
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
