// Package geofile reads the polygons of GeoJSON, KML and KMZ files, as CalTopo, Google Earth and GIS programs write them.
package geofile

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/input"
)

// Polygon is an outer ring and then its holes. Each point has the longitude in X and the latitude in Y, and is not validated.
type Polygon = [][]geo.Point

// These limits bound the memory of a file before it is decoded. Files of real programs reach the limit of their size first.
const (
	// maxMarkupCount bounds the arrays of GeoJSON, or the tags and attributes of KML.
	maxMarkupCount = 2_000_000
	// maxShapePartCount bounds the objects or elements of one shape.
	maxShapePartCount = 100_000
	// maxUnreadCount bounds Shape.Unread.
	maxUnreadCount = 20
)

// styleAttributes only say how a program draws or files a shape. They are in lower case.
var styleAttributes = strings.Fields(`altitudemode begin creator draworder end extrude fid fill fill-opacity folderid gpstype icon id labelvisible layer
	objectid ogc_fid path pattern shape_area shape_leng shape_length stroke stroke-opacity stroke-width stylehash stylemaphash styleurl
	tessellate timestamp updated visibility visible`)

// calTopoClasses are the values of "class" that only name the kind of a CalTopo object.
var calTopoClasses = []string{"Assignment", "Shape"}

// Shape is a feature or a placemark. A last one without polygons stands for all those of a document that have none.
type Shape struct {
	// Description is plain text.
	Name, Description string
	// Unread names the first of its other attributes that have a value, and of the document's overlays and links.
	Unread []string
	// Polygons includes each line that ends where it starts.
	Polygons []Polygon
	// OtherCount is the number of its points and other lines.
	OtherCount int
	// IsDeleted is set for a deleted or split sector in the console's export.
	IsDeleted bool
}

func (s *Shape) addLine(line []geo.Point) {
	if len(line) > 3 && line[0] == line[len(line)-1] {
		s.Polygons = append(s.Polygons, Polygon{line})
	} else {
		s.OtherCount++
	}
}

func (s *Shape) addUnread(part string) {
	if len(s.Unread) < maxUnreadCount && !slices.Contains(s.Unread, part) {
		s.Unread = append(s.Unread, part)
	}
}

func (s *Shape) addAttribute(name, value string) {
	if !slices.Contains(styleAttributes, strings.ToLower(name)) && (name != "class" || !slices.Contains(calTopoClasses, value)) {
		s.addUnread(fmt.Sprintf("the attribute %.40q", name))
	}
}

// document collects shapes, and keeps only a count of those without polygons.
type document struct {
	shapes []Shape
	rest   Shape
}

func (d *document) addShape(s Shape) {
	if s.Polygons == nil {
		d.rest.OtherCount += s.OtherCount
	} else {
		d.shapes = append(d.shapes, s)
	}
}

func (d *document) listShapes() []Shape { return append(d.shapes, d.rest) }

// Parse returns the shapes of a file in their order. maxBytes bounds the KML of an archive.
func Parse(content []byte, maxBytes uint64) (shapes []Shape, err error) {
	if !bytes.HasPrefix(content, []byte("PK")) {
		return parseText(content, nil)
	}
	if shapes, err = parseKMZ(content, maxBytes); err != nil {
		return nil, fmt.Errorf("invalid KMZ: %w", err)
	}
	return shapes, nil
}

// parseText takes the names of the KML files that are read beside content.
func parseText(content []byte, siblingNames map[string]bool) ([]Shape, error) {
	switch text := strings.TrimSpace(input.DecodeText(content)); {
	case strings.HasPrefix(text, "{"):
		return parseGeoJSON(text)
	case strings.HasPrefix(text, "<"):
		return parseKML(text, siblingNames)
	}
	return nil, errors.New("expected a GeoJSON, KML or KMZ file")
}

// parseKMZ reads every KML file of an archive, because GDAL's first one only links to those of its layers.
func parseKMZ(content []byte, maxBytes uint64) (shapes []Shape, err error) {
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	entries := slices.DeleteFunc(archive.File, func(entry *zip.File) bool {
		return !strings.EqualFold(path.Ext(entry.Name), ".kml") || strings.HasPrefix(entry.Name, "__MACOSX/")
	})
	if len(entries) == 0 {
		return nil, errors.New("the archive has no .kml file: export the area as GeoJSON, KML or KMZ")
	}
	remainingBytes, names := maxBytes, map[string]bool{}
	for _, entry := range entries {
		names[path.Base(entry.Name)] = true
	}
	for _, entry := range entries {
		if entry.UncompressedSize64 > remainingBytes { // the reader fails for an entry that exceeds its stated size
			return nil, fmt.Errorf("its KML has over %d MiB", maxBytes>>20)
		}
		remainingBytes -= entry.UncompressedSize64
		reader, err := entry.Open()
		if err != nil {
			return nil, err
		}
		text, readErr := io.ReadAll(reader)
		added, err := parseText(text, names)
		if err = cmp.Or(readErr, reader.Close(), err); err != nil {
			return nil, fmt.Errorf("%.60q: %w", entry.Name, err)
		}
		shapes = append(shapes, added...)
	}
	return shapes, nil
}
