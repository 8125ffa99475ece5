package message

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// The resident records of earlier releases.
const (
	legacyRequestPrefix  = "m/o/" // precedes a sequence number; the value is the request part of a record under sentPrefix
	legacyDeliveryPrefix = "m/i/" // precedes a cursor; the value is that of a record under deliveryPrefix
	legacyMarkPrefix     = "m/k/" // precedes a stream; the value is its mark
	legacyMarkPagePrefix = "m/h/" // pages of 64 marks, each with a number that ascends with its time
	legacyMarkSlotPrefix = "m/g/" // the same with 8
)

// migrateOutbox moves the records under legacyRequestPrefix to sentPrefix, and returns their messages by
// sequence number. A move that the store refuses is repeated at the next start.
func migrateOutbox(disk store.Store) (map[uint64]*outgoing, error) {
	messages := map[uint64]*outgoing{}
	for record := range readResident(disk, legacyRequestPrefix) {
		m := decodeRequest(record.Value)
		if m == nil {
			continue
		}
		operations := []store.Operation{{Key: record.Key, Delete: true, UseReserve: true}}
		switch _, err := disk.Get(formatKey(sentPrefix, m.id.Sequence)); {
		case errors.Is(err, store.ErrUnreadable):
			return nil, fmt.Errorf("convert the outbox: %w", err)
		case err != nil: // otherwise it has been archived since
			messages[m.id.Sequence], operations = m, append(operations, m.encodeCreation()...)
		}
		disk.Write(nil, operations...)
	}
	return messages, nil
}

// migrateInbox moves the records under legacyDeliveryPrefix to the archive. A move adds no bytes, so even a full
// store takes it.
func migrateInbox(disk store.Store) {
	for _, record := range slices.Collect(readResident(disk, legacyDeliveryPrefix)) {
		moved := store.Operation{Key: formatKey(deliveryPrefix, parseKeyNumber(record.Key)), Value: record.Value, Archive: true}
		disk.Write(nil, moved, store.Operation{Key: record.Key, Delete: true})
	}
}

// ownerLanePhonePrefix precedes the callsign of a phone that still shares the owner's order, as in format 2. The
// value is the sequence number of its newest message that joined a backlog.
const ownerLanePhonePrefix = "m/q/"

// encodeOwnerLanePhone returns the record under ownerLanePhonePrefix, if m needs one.
func (m *outgoing) encodeOwnerLanePhone() []store.Operation {
	if m.lane != "" || m.SenderPhone == "" || len(m.deferred) == 0 {
		return nil
	}
	return []store.Operation{{Key: ownerLanePhonePrefix + m.SenderPhone, Value: beginRecord().Uint(m.id.Sequence), IsUrgent: m.Urgent}}
}

// loadOwnerLanePhones adds the phones whose messages may wait in a backlog of the owner's lane.
func (b *outbox) loadOwnerLanePhones() {
	for record, err := range b.store.Read(store.KeyRange{Prefix: ownerLanePhonePrefix, IsResidentOnly: true}) {
		sequence := openRecord(record.Value).Uint()
		for _, queue := range b.backlogs.All() {
			if queue.lane == "" && queue.isActive() && (err != nil || queue.deliveredSequence < sequence) {
				b.ownerLanePhones[record.Key[len(ownerLanePhonePrefix):]] = true
			}
		}
	}
}

// listUnnamedRevoked returns the revoked recipients of m, if its record only counts them, as those of formats 1 and 2
// do. The result includes a recipient that was revoked after it had received m.
func (b *outbox) listUnnamedRevoked(m *outgoing) (revoked []mesh.NodeID) {
	if m.revokedCount <= len(m.revoked) {
		return nil
	}
	for index, recipient := range m.recipients {
		isSettled := m.state.IsFinal() || m.delivered.Has(index)
		if isSettled && b.keyring.IsRevoked(recipient) && !containsID(m.revoked, recipient) {
			revoked = append(revoked, recipient)
		}
	}
	return revoked
}

// migrateMarks replaces the mark records of earlier releases with pages, in one atomic write.
func (t *markTable) migrateMarks() {
	type numberedMark struct {
		mark
		number uint64
	}
	var marks []numberedMark
	var deletions []store.Operation
	for _, prefix := range []string{legacyMarkPrefix, legacyMarkPagePrefix, legacyMarkSlotPrefix} {
		for record := range readResident(t.store, prefix) {
			reader := openRecord(record.Value)
			if prefix == legacyMarkPrefix {
				reader = wire.NewReader(wire.Buffer(record.Key[len(prefix):]).Uint(reader.Uint()).Uint(0))
			}
			for reader.More() {
				sender, recipient := reader.Peer(), reader.Node()
				marks = append(marks, numberedMark{mark{ID{sender, reader.Uint()}, recipient}, reader.Uint()})
			}
			deletions = append(deletions, store.Operation{Key: record.Key, Delete: true})
		}
	}
	slices.SortStableFunc(marks, func(a, b numberedMark) int { return cmp.Compare(a.number, b.number) })
	for _, m := range marks {
		t.raiseMark(m.ID, m.recipient)
	}
	t.writeDirtyPages(deletions...)
}
