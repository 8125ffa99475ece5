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

// Remover is the author of a marker's deletion.
type Remover struct {
	Sender
	Operator string `json:"operator,omitempty"`
}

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

// MarkerEdit is the content of one edit of a marker.
type MarkerEdit struct {
	ID       string           `json:"id"`
	Sender   Sender           `json:"sender"`
	Name     string           `json:"name,omitempty"`
	Text     string           `json:"text,omitempty"`
	Position *client.Position `json:"position,omitempty"`
	At       *Point           `json:"at,omitempty"`
	Marker   client.Marker    `json:"marker"` // without the fields above
}

func (f *folder) newMarkerEdit(edit, latest, move *event.Record) MarkerEdit {
	marker := decodeBody[client.Marker](&event.Record{Body: event.GetMovedBody(edit, move)})
	content := MarkerEdit{ID: edit.ID.String(), Sender: NewSender(f.Roster, &edit.Event), Name: marker.Name, Text: marker.Remarks, Position: getValidPosition(marker.Position)}
	marker.Name, marker.Remarks, marker.Position, marker.Deleted = "", "", nil, false
	marker.Version, marker.StaleAt, marker.Outline = int64(latest.Clock), GetValidTime(marker.StaleAt), getValidOutline(marker.Outline)
	if content.Marker, content.At = marker, ProjectPosition(f.Roster.Origin, content.Position); latest.Has(event.End) {
		content.Name = cmp.Or(content.Name, marker.UID)
	}
	return content
}

func (i *Incident) setEdit(edit MarkerEdit) {
	i.Kind, i.Sender, i.Name, i.Text, i.Position, i.At, i.Marker = KindMarker, edit.Sender, edit.Name, edit.Text, edit.Position, edit.At, &edit.Marker
	if edit.Marker.Outline != nil {
		i.Kind = KindSector
	}
}

// foldMarker returns the latest of edits. A deleted marker keeps the content of the edit before. A marker stays visible
// to everybody who got any of its edits, with the content of the latest one that each may read, and the position of a later event.KindMove.
// The result is nil if edits has only the headers of deletions.
func (f *folder) foldMarker(edits []*event.Record) *Incident {
	edits, move := event.SplitMoves(omitReplacedEdits(edits))
	latest := getLast(edits)
	if move != nil && move.Clock > latest.Clock && !latest.Has(event.End) {
		latest = move
	}
	edits = slices.DeleteFunc(edits, func(edit *event.Record) bool { return edit.Has(event.Status) && edit.Body == nil })
	if len(edits) == 0 {
		return nil
	}
	shown := getLast(edits)
	for _, edit := range edits {
		if !edit.Has(event.End) {
			shown = edit
		}
	}
	record := f.newIncident(KindMarker, append([]*event.Record{shown}, slices.Clip(edits)...)...)
	record.ID, record.Origin, record.Cursor = MarkerPrefix+latest.Key, latest.Origin, latest.Cursor
	record.setEdit(f.newMarkerEdit(shown, latest, move))
	if latest.Has(event.End) {
		record.State, record.EndedAt, record.EndSentAt = StateCancelled, latest.ReceivedAt, getEndTime(latest)
		record.RemovedBy = &Remover{NewSender(f.Roster, &latest.Event), decodeBody[client.Marker](latest).Operator}
	}
	record.setPartReaders(shown.ID.String(), f.listReaders(shown))
	if record.MaydayReaders != nil {
		for _, edit := range slices.Backward(edits) {
			if edit == shown || !edit.Has(event.End) {
				record.MarkerEdits = append(record.MarkerEdits, f.newMarkerEdit(edit, latest, move))
				record.setPartReaders(edit.ID.String(), f.listReaders(edit))
			}
		}
	}
	return record
}

// omitReplacedEdits keeps the highest edit of each event.Register, as a replica's links do. After a team move, a replaced
// edit may have more readers than its successor, and the result must not depend on whether it is present.
func omitReplacedEdits(edits []*event.Record) (kept []*event.Record) {
	for _, edit := range slices.Backward(edits) {
		if !edit.Has(event.Register) || !slices.ContainsFunc(kept, func(later *event.Record) bool {
			return later.Traits == edit.Traits && later.PersonID == edit.PersonID && slices.Equal(later.Scopes, edit.Scopes) && slices.Equal(later.Names, edit.Names)
		}) {
			kept = append(kept, edit)
		}
	}
	slices.Reverse(kept)
	return kept
}
