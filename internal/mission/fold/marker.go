package fold

import (
	"cmp"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
)

// MarkerPrefix precedes the UID in the ID of a KindMarker or a KindSector.
const MarkerPrefix = "marker-"

// IsMarker reports whether the incident is a KindMarker or a KindSector.
func (i *Incident) IsMarker() bool { return i.Kind == KindMarker || i.Kind == KindSector }

func getValidOutline(outline client.Outline) client.Outline {
	if outline.Validate() != nil {
		return nil
	}
	return outline
}

// GetMarker returns the latest state of an incident for which IsMarker holds.
func (i *Incident) GetMarker() *client.Marker {
	marker := *cmp.Or(i.Marker, &client.Marker{UID: strings.TrimPrefix(i.ID, MarkerPrefix)})
	marker.Name, marker.Remarks, marker.Position, marker.Deleted = i.Name, i.Text, i.Position, i.State != StateActive
	return &marker
}

// foldMarker returns the latest of edits. A deleted marker keeps the content of the edit before. A marker stays visible
// to everybody who got any of its edits.
func (f *folder) foldMarker(edits []*event.Record) *Incident {
	latest := getLast(edits)
	shown := latest
	for _, edit := range edits {
		if !edit.Has(event.End) {
			shown = edit
		}
	}
	record, marker := f.newIncident(KindMarker, append([]*event.Record{shown}, slices.Clip(edits)...)...), decodeBody[client.Marker](shown)
	record.ID, record.Name, record.Text, record.Position = MarkerPrefix+latest.Key, marker.Name, marker.Remarks, getValidPosition(marker.Position)
	record.Marker, record.Origin, record.Cursor = &marker, latest.Origin, latest.Cursor
	marker.Name, marker.Remarks, marker.Position, marker.Deleted = "", "", nil, false
	marker.Version, marker.StaleAt = int64(latest.Clock), GetValidTime(marker.StaleAt)
	if marker.Outline = getValidOutline(marker.Outline); marker.Outline != nil {
		record.Kind = KindSector
	}
	if latest.Has(event.End) {
		record.Name, record.State, record.EndedAt = cmp.Or(record.Name, marker.UID), StateCancelled, latest.ReceivedAt
	}
	return record
}
