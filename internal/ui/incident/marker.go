package incident

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/vuhara/swarmnet/client"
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
	if existing := t.getIncident(record.ID); existing != nil {
		known, audience := existing.GetMarker(), mergeAudiences(existing.Audience, cause.audience)
		isAllHands = isAllHands || existing.IsAllHands
		order := cmp.Or(cmp.Compare(marker.Version, known.Version), cmp.Compare(cause.ID.Sender.ID, cmp.Or(existing.DeletedBy, existing.SenderID)))
		if order < 0 || order == 0 && hasVersion {
			if !existing.hasAudience(audience) || existing.IsAllHands != isAllHands {
				existing.Audience, existing.IsAllHands = audience, isAllHands
				t.saveIncident(existing, cause.Cursor)
			}
			return
		}
		if marker.Deleted {
			known.Name, known.Remarks, known.Position, known.Version = "", "", nil, marker.Version
			record, existing.Marker = existing, known
		}
		record.Audience = audience
	}
	if marker.Deleted { // a TAK device may have the marker from another source
		record.Name, record.State, record.EndedAt, record.DeletedBy = cmp.Or(record.Name, marker.UID), StateCancelled, cause.ReceivedAt.UTC(), cause.ID.Sender.ID
		record.IsDeletionPrivate, record.DeletionAddressees, record.IsDeletionDirected = cause.audience.IsPrivate, cause.audience.Addressees, cause.Channel != message.AllHands
	}
	record.IsAllHands, record.Origin = isAllHands, cause.origin
	t.saveIncident(record, cause.Cursor)
}
