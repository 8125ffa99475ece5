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

// Shape is a feature or a placemark.
type Shape struct {
	Name, Description string
	// Polygons includes each line that ends where it starts.
	Polygons []Polygon
	// OtherCount is the number of its points and other lines.
	OtherCount int
}

func (s *Shape) addLine(line []geo.Point) {
	if len(line) > 3 && line[0] == line[len(line)-1] {
		s.Polygons = append(s.Polygons, Polygon{line})
	} else {
		s.OtherCount++
	}
}

// Parse returns the shapes of a file in their order. maxBytes bounds the KML of an archive.
func Parse(content []byte, maxBytes uint64) (shapes []Shape, err error) {
	if !bytes.HasPrefix(content, []byte("PK")) {
		return parseText(content)
	}
	if shapes, err = parseKMZ(content, maxBytes); err != nil {
		return nil, fmt.Errorf("invalid KMZ: %w", err)
	}
	return shapes, nil
}

func parseText(content []byte) ([]Shape, error) {
	switch text := strings.TrimSpace(input.DecodeText(content)); {
	case strings.HasPrefix(text, "{"):
		return parseGeoJSON(text)
	case strings.HasPrefix(text, "<"):
		return parseKML(text)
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
	remainingBytes := maxBytes
	for _, entry := range entries {
		if entry.UncompressedSize64 > remainingBytes { // the reader fails for an entry that exceeds its stated size
			return nil, fmt.Errorf("its KML has over %d MiB", maxBytes>>20)
		}
		remainingBytes -= entry.UncompressedSize64
		reader, err := entry.Open()
		if err != nil {
			return nil, err
		}
		document, readErr := io.ReadAll(reader)
		added, err := parseText(document)
		if err = cmp.Or(readErr, reader.Close(), err); err != nil {
			return nil, fmt.Errorf("%.60q: %w", entry.Name, err)
		}
		shapes = append(shapes, added...)
	}
	return shapes, nil
}
