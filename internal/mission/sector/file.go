package sector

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

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/vuhara/swarmnet/client"
)

const (
	// MaxFileBytes bounds a file, also after its decompression.
	MaxFileBytes = 16 << 20
	// maxCornerCount bounds the work of simplifying the outlines of one file.
	maxCornerCount  = 200_000
	maxRemarksRunes = 1000
)

// shape is one polygon of a file.
type shape struct {
	outline  client.Outline
	hasHoles bool
}

// feature is a GeoJSON feature or a KML placemark.
type feature struct {
	name, description string
	shapes            []shape
	// otherCount is the number of its points and lines.
	otherCount int
}

// ParseFile returns the polygons of a GeoJSON, KML or KMZ file as sectors. Each note names something that it has left out or changed.
func ParseFile(file []byte) (sectors []client.Marker, notes []string, err error) {
	features, err := parseFeatures(file)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var otherCount, shapeCount, cornerCount int
	for _, parsed := range features {
		otherCount += parsed.otherCount
		for index, part := range parsed.shapes {
			if shapeCount, cornerCount = shapeCount+1, cornerCount+len(part.outline); shapeCount > MaxCount || cornerCount > maxCornerCount {
				return nil, nil, fmt.Errorf("%w: the file has over %d polygons or over %d corners; split it", ErrInvalid, MaxCount, maxCornerCount)
			}
			name := parsed.name
			if len(parsed.shapes) > 1 && name != "" {
				name = fmt.Sprintf("%.*s %d", maxNameRunes-8, name, index+1)
			}
			marker, toleranceM, err := New(name, part.outline)
			label := fmt.Sprintf("%.80q", cmp.Or(name, fmt.Sprint("polygon ", shapeCount)))
			if err != nil {
				notes = append(notes, fmt.Sprintf("Left out %s: %s.", label, strings.TrimPrefix(err.Error(), ErrInvalid.Error()+": ")))
				continue
			}
			if toleranceM > 0 {
				notes = append(notes, fmt.Sprintf("The outline of %s had over %d corners, and has moved by up to %v m.", label, client.MaxOutlineCorners, toleranceM))
			}
			if part.hasHoles {
				notes = append(notes, fmt.Sprintf("The sector %s includes the holes of its polygon.", label))
			}
			marker.Remarks = strings.TrimSpace(parsed.description)
			if runes := []rune(marker.Remarks); len(runes) > maxRemarksRunes {
				marker.Remarks = string(runes[:maxRemarksRunes]) + "…"
			}
			sectors = append(sectors, marker)
		}
	}
	if otherCount > 0 {
		notes = append(notes, fmt.Sprintf("Points and lines are no sectors, so it has left out %d.", otherCount))
	}
	if len(sectors) == 0 {
		return nil, nil, fmt.Errorf("%w: the file has no usable polygon. %s", ErrInvalid, strings.Join(notes[:min(len(notes), 3)], " "))
	}
	return sectors, notes, nil
}

func parseFeatures(file []byte) (features []feature, err error) {
	if !bytes.HasPrefix(file, []byte("PK")) {
		return parseText(file)
	}
	if features, err = parseKMZ(file); err != nil {
		return nil, fmt.Errorf("read the KMZ file: %w", err)
	}
	return features, nil
}

func parseText(file []byte) ([]feature, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	switch trimmed := bytes.TrimSpace(text); {
	case err != nil:
		return nil, err
	case bytes.HasPrefix(trimmed, []byte("{")):
		return parseGeoJSON(trimmed)
	case bytes.HasPrefix(trimmed, []byte("<")):
		return parseKML(trimmed)
	}
	return nil, errors.New("the file is neither GeoJSON, KML nor KMZ")
}

// parseKMZ reads every KML file of an archive, because GDAL's first one only links to those of its layers.
func parseKMZ(file []byte) (features []feature, err error) {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return nil, err
	}
	entries := slices.DeleteFunc(archive.File, func(entry *zip.File) bool {
		return !strings.EqualFold(path.Ext(entry.Name), ".kml") || strings.HasPrefix(entry.Name, "__MACOSX/")
	})
	if len(entries) == 0 {
		return nil, errors.New("the archive has no .kml file")
	}
	remainingBytes := uint64(MaxFileBytes)
	for _, entry := range entries {
		if entry.UncompressedSize64 > remainingBytes { // the reader fails for an entry that exceeds its stated size
			return nil, fmt.Errorf("its KML has over %d MiB", MaxFileBytes>>20)
		}
		remainingBytes -= entry.UncompressedSize64
		reader, err := entry.Open()
		if err != nil {
			return nil, err
		}
		content, readErr := io.ReadAll(reader)
		added, err := parseText(content)
		if err = cmp.Or(readErr, reader.Close(), err); err != nil {
			return nil, fmt.Errorf("%.80q: %w", entry.Name, err)
		}
		features = append(features, added...)
	}
	return features, nil
}
