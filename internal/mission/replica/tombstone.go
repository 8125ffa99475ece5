package replica

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// A tombstone replaces an evicted event. Its items and links stay, so the sets remain equal to those of the peers and no
// repair brings the event back. Deleting a tombstone does bring it back.
//
// A time horizon was rejected: it would hide the reopening of an old incident, and the events of a handheld with a wrong clock.
const (
	// kindTombstone is the kind of a tombstone's record, which the fold ignores.
	kindTombstone event.Kind = "tombstone"
	// tombstoneMarker begins a stored tombstone. A stored event begins with its length instead.
	tombstoneMarker byte = 0
)

func newTombstone(id message.ID, itemTime uint64, setIDs []setID) *storedEvent {
	header := event.Event{ID: id, Kind: kindTombstone, SentAt: time.UnixMilli(int64(itemTime))}
	return &storedEvent{Record: &event.Record{Event: header}, setIDs: setIDs}
}

func (s *storedEvent) isTombstone() bool { return s != nil && s.Signed == nil }

func (s *storedEvent) encodeTombstone() []byte {
	buffer := event.AppendID(wire.Buffer{tombstoneMarker}, s.ID).Uint(newItem(&s.Event).Time)
	for _, id := range s.setIDs {
		buffer = append(buffer, id[:]...)
	}
	return buffer
}

func decodeTombstone(value []byte) (_ *storedEvent, isValid bool) {
	reader := wire.NewReader(value[1:])
	s := newTombstone(event.ReadID(reader), reader.Uint(), nil)
	for reader.More() {
		s.setIDs = append(s.setIDs, readSetID(reader))
	}
	return s, reader.Err() == nil
}

// getEvent returns nil for an event that the replica lacks or has evicted.
func (t *transaction) getEvent(id message.ID) *storedEvent {
	if stored := t.getEventOrTombstone(id); !stored.isTombstone() {
		return stored
	}
	return nil
}

func (t *transaction) evictEvent(stored *storedEvent) *storedEvent {
	tombstone := newTombstone(stored.ID, newItem(&stored.Event).Time, stored.setIDs)
	t.events[stored.ID], t.addedBytes = tombstone, t.addedBytes+tombstone.estimateBytes()-stored.estimateBytes()
	t.changed.Set(stored.ID, tombstone)
	return tombstone
}

// deleteTombstones makes the next repair fetch the evicted events among ids.
func (t *transaction) deleteTombstones(ids ...message.ID) {
	for _, id := range ids {
		if tombstone := t.getEventOrTombstone(id); tombstone.isTombstone() {
			for _, set := range tombstone.setIDs {
				t.delete(getItemKey(set, newItem(&tombstone.Event)))
			}
			t.delete(getEventKey(id))
			t.changed.Delete(id)
			t.events[id], t.addedBytes, t.needsRepair = nil, t.addedBytes-tombstone.estimateBytes(), true
		}
	}
}

// recallRelated takes each new event, and deletes the tombstones of the events that its incident needs if that is open.
// A closure or a withdrawal recalls no root, so an evicted incident that stays ended is not fetched again.
func (t *transaction) recallRelated(added *event.Event) {
	if t.replica.isPost(t.replica.self) {
		return
	}
	var rootIDs []message.ID
	if !added.Has(event.Status) {
		rootIDs = []message.ID{added.ID}
		linkedIDs := t.listLinkedIDs(added.GetTopic())
		t.deleteTombstones(slices.DeleteFunc(linkedIDs, func(id message.ID) bool { return t.replica.headers[id] != nil && !t.changed.Has(id) })...)
	} else if added.IsDecision() && added.Status != client.ResponseClosed {
		rootIDs = slices.DeleteFunc(slices.Clone(added.Names), func(id message.ID) bool { return !t.getEventOrTombstone(id).isTombstone() })
	}
	for _, id := range rootIDs {
		t.deleteTombstones(append(t.listLinkedIDs(id.String()), id)...)
	}
	if added.PositionID != (message.ID{}) {
		t.deleteTombstones(added.PositionID)
	}
}
