package sector

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geofile"
)

const (
	// MaxFileBytes bounds a file, also after its decompression.
	MaxFileBytes = 16 << 20
	// maxCornerCount bounds the work of simplifying the outlines of one file.
	maxCornerCount  = 200_000
	maxRemarksRunes = 1000
	maxUnreadCount  = 20
)

// ParseFile returns the polygons of a GeoJSON, KML or KMZ file as sectors. Each note names something that it has left out or changed.
func ParseFile(file []byte) (sectors []client.Marker, notes []string, err error) {
	shapes, err := geofile.Parse(file, MaxFileBytes)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var otherCount, deletedCount, shapeCount, cornerCount int
	var unread []string
	for _, parsed := range shapes {
		if parsed.IsDeleted {
			deletedCount++
			continue
		}
		otherCount += parsed.OtherCount
		for _, part := range parsed.Unread {
			if len(unread) < maxUnreadCount && !slices.Contains(unread, part) {
				unread = append(unread, part)
			}
		}
		for index, rings := range parsed.Polygons {
			for _, ring := range rings[:min(len(rings), 1+maxCutHoleCount)] {
				cornerCount += len(ring)
			}
			if shapeCount++; shapeCount > MaxCount || cornerCount > maxCornerCount {
				return nil, nil, fmt.Errorf("%w: the file has over %d polygons or over %d corners; split it", ErrInvalid, MaxCount, maxCornerCount)
			}
			name, nameLimit := parsed.Name, maxNameRunes
			if len(parsed.Polygons) > 1 && name != "" {
				nameLimit -= 8
				name = fmt.Sprintf("%.*s %d", nameLimit, name, index+1)
			}
			marker, toleranceM, err := New(name, convertRing(append(rings, nil)[0]))
			label := fmt.Sprintf("%.80q", cmp.Or(name, fmt.Sprint("polygon ", shapeCount)))
			if err != nil {
				notes = append(notes, fmt.Sprintf("Left out %s: %s.", label, strings.TrimPrefix(err.Error(), ErrInvalid.Error()+": ")))
				continue
			}
			description := parsed.Description
			if len(rings) > 1 {
				description = strings.TrimSpace(describeHoles(rings[1:]) + "\n" + description)
				cut, holeToleranceM, isComplete := cutHoles(marker, rings[1:])
				if marker, toleranceM = cut, toleranceM+holeToleranceM; !isComplete {
					notes = append(notes, fmt.Sprintf("The sector %s includes the holes of its polygon.", label))
				}
			}
			if toleranceM > 0 {
				notes = append(notes, fmt.Sprintf("The outline of %s had over %d corners, and has moved by up to %v m.", label, client.MaxOutlineCorners, toleranceM))
			}
			if utf8.RuneCountInString(parsed.Name) > nameLimit {
				notes = append(notes, fmt.Sprintf("The name of %s is cut after %d characters.", label, nameLimit))
			}
			marker.Remarks = fmt.Sprintf("%.*s", maxRemarksRunes, description)
			if rest := description[len(marker.Remarks):]; rest != "" {
				marker.Remarks += "…"
				notes = append(notes, fmt.Sprintf("The description of %s is cut after %d characters, before %.200q.", label, maxRemarksRunes, rest))
			}
			sectors = append(sectors, marker)
		}
	}
	if deletedCount > 0 {
		notes = append(notes, fmt.Sprintf("It has left out the exported sectors that are deleted or split: %d.", deletedCount))
	}
	notes = append(notes, describeUnusedRemarks(sectors)...)
	if otherCount > 0 {
		notes = append(notes, fmt.Sprintf("Points and lines are no sectors, so it has left out %d.", otherCount))
	}
	if unread != nil {
		notes = append(notes, fmt.Sprintf("A sector has only a name, a description and an outline, so it has left out %s.", strings.Join(unread, ", ")))
	}
	if len(sectors) == 0 {
		return nil, nil, fmt.Errorf("%w: the file has no usable polygon. %s", ErrInvalid, strings.Join(notes[:min(len(notes), 3)], " "))
	}
	return sectors, notes, nil
}

// describeUnusedRemarks returns a note for each repeated sector whose description differs from the first one, which is used.
func describeUnusedRemarks(sectors []client.Marker) (notes []string) {
	used := map[string]string{} // by UID
	for _, marker := range AdoptUIDs(sectors, nil) {
		if used[marker.UID] = cmp.Or(used[marker.UID], marker.Remarks); marker.Remarks != "" && marker.Remarks != used[marker.UID] {
			notes = append(notes, fmt.Sprintf("The file repeats the sector %q, so it has left out its further description %.200q.", marker.Name, marker.Remarks))
		}
	}
	return notes
}
