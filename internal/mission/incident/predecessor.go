package incident

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
)

// listInheritedMaydays returns the open mayday incidents that a person of this handheld began on the handhelds that it has replaced.
func (l *Log) listInheritedMaydays(ctx context.Context, phone string) (entries []*entry, _ error) {
	ids, err := l.handheld.ListInheritedMaydayIDs(ctx, phone)
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, id := range ids {
		if found := l.index.findEntry(id.String()); found != nil && found.kind == fold.KindMayday && found.isOpen() && !slices.Contains(entries, found) {
			entries = append(entries, found)
		}
	}
	return entries, err
}

// restoreLostMarker sends the command posts the copy of a marker that task has, if the post that assigned it has lost its disk
// or is revoked. The copy gets a lower version than its original, which thus wins if it returns.
func (l *Log) restoreLostMarker(ctx context.Context, task *fold.Task) error {
	author := task.Steps[0].SenderID
	if !task.IsOpen() || task.Marker.Version < 2 || author != l.viewpoint.Self && !l.viewpoint.Roster.GetContact(author).IsRevoked {
		return nil
	}
	request := l.addressGroups()
	request.ContentType, request.Address = event.ContentTypeRestoredMarker, client.AddressCommandPost
	request.Body, _ = json.Marshal(task.Marker) // every number was decoded from JSON
	return l.sendAutomatic(ctx, request, replica.Options{Clock: uint64(task.Marker.Version) - 1})
}
