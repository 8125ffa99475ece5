package incident

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// storeMarkerEdits needs the mutex. A replica links only the latest edits of a marker, so a command post lists the others
// itself. It omits most repetitions, of which TAK sends one each minute.
func (r *refold) storeMarkerEdits() {
	if !r.viewpoint.Roster.GetContact(r.viewpoint.Self).IsCommandPost {
		return
	}
	var edits []*event.Record
	for id, record := range r.events {
		if record.Kind == event.KindMarker && r.isRequested[id] {
			edits = append(edits, record)
		}
	}
	slices.SortFunc(edits, func(a, b *event.Record) int { return event.Compare(&a.Event, &b.Event) })
	isChanged := map[string]bool{}
	for _, edit := range edits {
		if previous := r.previous[fold.MarkerPrefix+edit.Key]; previous != nil && !isChanged[edit.Key] && previous.GetMarker().Version+1 == int64(edit.Clock) {
			if body, _ := json.Marshal(previous.GetMarker()); event.IsSameMarker(body, edit.Body) { // every number was decoded from JSON
				continue
			}
		}
		isChanged[edit.Key] = true
		r.put(editPrefix+edit.ID.String(), []byte{})
	}
}

// readHistory returns the history of the events ids, and of those that are folded with them.
func (l *Log) readHistory(ctx context.Context, ids []message.ID) (fold.History, error) {
	records, err := l.readEventsByID(ctx, ids)
	view := fold.NewViewpoint(l.handheld.GetRoster(), l.handheld.GetContact().ID)
	return fold.NewHistory(view, slices.Collect(maps.Values(records))), err
}

// readEventsByID reads in chunks, so that no read blocks the event loop for long.
func (l *Log) readEventsByID(ctx context.Context, ids []message.ID) (map[message.ID]*event.Record, error) {
	byID := map[message.ID]*event.Record{}
	for chunk := range slices.Chunk(ids, readChunkLength) {
		if chunk = slices.DeleteFunc(slices.Clone(chunk), func(id message.ID) bool { return byID[id] != nil }); len(chunk) == 0 {
			continue
		}
		records, err := l.handheld.ReadEvents(ctx, chunk)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			byID[record.ID] = record
		}
	}
	return byID, nil
}

// ListHistory returns the events of records, of which none is a marker.
func (l *Log) ListHistory(ctx context.Context, records []*fold.Incident) (entries []fold.HistoryEntry, _ error) {
	var ids []message.ID
	for _, record := range records {
		ids = append(ids, event.ParseIDs(listRootIDs(record)...)...)
	}
	history, err := l.readHistory(ctx, ids)
	for index := 0; err == nil && index < len(records); index++ {
		entries = append(entries, history.ListEntries(records[index])...)
	}
	return entries, err
}

// ListMarkerHistory returns the edits of all markers and sectors of a command post.
func (l *Log) ListMarkerHistory(ctx context.Context) ([]fold.HistoryEntry, error) {
	var ids []message.ID
	addKey := func(key string) {
		if id, isEdit := strings.CutPrefix(key, editPrefix); isEdit {
			ids = append(ids, event.ParseIDs(id)...)
		}
	}
	l.mutex.RLock()
	for key := range l.unwritten {
		addKey(key)
	}
	l.mutex.RUnlock()
	err := l.handheld.VisitRecords(ctx, editPrefix, func(stored service.Record) error {
		addKey(stored.Key)
		return checkReadable(stored)
	})
	if err != nil {
		return nil, err
	}
	history, err := l.readHistory(ctx, ids)
	return history.ListMarkerEntries(), err
}

// ListArrivals returns, by message ID, when each of steps has reached this handheld.
func (l *Log) ListArrivals(ctx context.Context, steps []fold.TaskStep) (map[string]time.Time, error) {
	var ids []message.ID
	for _, step := range steps {
		ids = append(ids, event.ParseIDs(step.MessageID)...)
	}
	records, err := l.readEventsByID(ctx, ids)
	arrivals := map[string]time.Time{}
	for id, record := range records {
		arrivals[id.String()] = record.ReceivedAt
	}
	return arrivals, err
}

// IsReplacedEdit reports whether marker repeats an edit of this handheld that a different edit of another has replaced.
func (l *Log) IsReplacedEdit(ctx context.Context, marker client.Marker) (bool, error) {
	ids, err := l.handheld.ListTopic(ctx, (&event.Event{Kind: event.KindMarker, Key: marker.UID}).GetTopic())
	if err != nil || len(ids) < 2 {
		return false, err
	}
	edits, err := l.handheld.ReadEvents(ctx, ids)
	slices.SortFunc(edits, func(a, b *event.Record) int { return event.Compare(&a.Event, &b.Event) })
	edits, move := event.SplitMoves(edits)
	slices.Reverse(edits)
	self := l.handheld.GetContact().ID
	body, _ := json.Marshal(marker) // its coordinates are valid
	index := slices.IndexFunc(edits, func(edit *event.Record) bool { return edit.GetAuthor() == self })
	return index >= 0 && event.IsSameMarker(edits[index].Body, body) && !event.IsSameMarker(event.GetMovedBody(edits[0], move), body), err
}
