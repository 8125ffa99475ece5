package incident

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const (
	markerPrefix = "marker-"
	// maxMarkerVersion bounds the integers that JavaScript holds exactly.
	maxMarkerVersion = 1 << 53
)

func getMarkerID(uid string) string { return fmt.Sprintf("%s%.200s", markerPrefix, uid) }

// GetMarker returns the latest state of a KindMarker.
func (i *Incident) GetMarker() *client.Marker {
	marker := *cmp.Or(i.Marker, &client.Marker{UID: strings.TrimPrefix(i.ID, markerPrefix)})
	marker.Name, marker.Remarks, marker.Position, marker.Deleted = i.Name, i.Text, i.Position, i.State != StateActive
	return &marker
}

// GetMarkerVersion implements service.History.
func (l *Log) GetMarkerVersion(uid string) int64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return cmp.Or(l.index.findEntry(getMarkerID(uid)), &entry{}).markerVersion
}

// applyMarker keeps the edit with the highest version and, among equals, the highest sender. A marker stays visible
// to everybody who got any of its edits.
func (t *transaction) applyMarker(cause input, marker client.Marker) {
	hasVersion := marker.Version > 0 && marker.Version < maxMarkerVersion
	if !hasVersion {
		marker.Version = getSentTime(cause).UnixMilli()
	}
	marker.StaleAt = getValidTime(marker.StaleAt)
	record, isAllHands := t.newIncident(KindMarker, cause), cause.Channel == message.AllHands
	record.ID, record.Name, record.Text, record.Position, record.Marker = getMarkerID(marker.UID), marker.Name, marker.Remarks, getValidPosition(marker.Position), &marker
	marker.Name, marker.Remarks, marker.Position = "", "", nil
	record.IsAllHands = isAllHands
	if marker.Deleted { // a TAK device may have the marker from another source
		record.deleteMarker(cause)
	}
	if existing := t.getIncident(record.ID); existing != nil {
		order := compareEdits(record, existing)
		isLatest := order > 0 || order == 0 && !hasVersion
		audience, edits := mergeAudiences(existing.Audience, cause.audience), existing.mergeEdit(record, isLatest)
		isAllHands = isAllHands || existing.IsAllHands
		if !isLatest {
			if !existing.hasAudience(audience) || existing.IsAllHands != isAllHands || !slices.Equal(existing.Edits, edits) {
				existing.Audience, existing.IsAllHands, existing.Edits = audience, isAllHands, edits
				t.saveIncident(existing, cause.Cursor)
			}
			return
		}
		if marker.Deleted {
			known := existing.GetMarker()
			known.Name, known.Remarks, known.Position, known.Version = "", "", nil, marker.Version
			record, existing.Marker = existing, known
			record.deleteMarker(cause)
		}
		record.Audience, record.Edits = audience, edits
	}
	record.IsAllHands, record.Origin = isAllHands, cause.origin
	t.saveIncident(record, cause.Cursor)
}

func (i *Incident) deleteMarker(cause input) {
	i.Name, i.State, i.EndedAt, i.DeletedBy = cmp.Or(i.Name, i.Marker.UID), StateCancelled, cause.ReceivedAt.UTC(), cause.ID.Sender.ID
	i.IsDeletionPrivate, i.DeletionAddressees, i.IsDeletionDirected = cause.audience.IsPrivate, cause.audience.Addressees, cause.Channel != message.AllHands
}

func compareEdits(a, b *Incident) int {
	return cmp.Or(cmp.Compare(a.GetMarker().Version, b.GetMarker().Version), cmp.Compare(cmp.Or(a.DeletedBy, a.SenderID), cmp.Or(b.DeletedBy, b.SenderID)))
}

// mergeEdit returns the marker's Edits with added. It drops an edit once every addressee of it has a later one.
func (i *Incident) mergeEdit(added *Incident, isLatest bool) []*Incident {
	edits, index := i.listEdits(), 0
	for !isLatest && index < len(edits) && compareEdits(added, edits[index]) <= 0 {
		index++
	}
	if added = added.clone(); !added.IsOpen() {
		added.Sender = i.Sender // see catchUpAnswer.selectForm
	}
	var kept []*Incident
	covered := Audience{IsPrivate: true}
	for _, edit := range slices.Insert(edits, index, added) {
		if merged := mergeAudiences(covered, edit.Audience); kept == nil || !merged.hasAudience(covered) {
			kept, covered = append(kept, edit), merged
		}
	}
	if len(kept) == 1 {
		return nil
	}
	return kept
}

// selectEdits returns the edits that a catch-up gives to post, the latest first. It omits those before a deletion, and the
// content of a deleted marker, which may be that of an edit with other recipients.
func (i *Incident) selectEdits(roster *roster.Roster, post mesh.NodeID) (selected []*Incident) {
	for _, edit := range i.listEdits() {
		if !edit.admitsPost(roster, post) {
			continue
		}
		if !edit.IsOpen() {
			marker, deletion := edit.GetMarker(), edit.clone()
			deletion.Name, deletion.Text, deletion.Position, deletion.At = "", "", nil, nil
			deletion.Marker = &client.Marker{UID: marker.UID, CoTType: marker.CoTType, Version: marker.Version}
			return append(selected, deletion)
		}
		selected = append(selected, edit)
	}
	return selected
}

// listEdits returns a copy of Edits or, without any, of the marker itself.
func (i *Incident) listEdits() []*Incident {
	if i.Edits == nil {
		return []*Incident{i.clone()}
	}
	return slices.Clone(i.Edits)
}
