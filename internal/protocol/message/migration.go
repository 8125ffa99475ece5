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
	legacyMarkSetPrefix  = "m/t/" // pages of legacyMarkSetSize marks without numbers, newest first
	legacyMarkListPrefix = "m/u/" // pages of format 4
	legacyMarkSetSize    = 16
)

// migrateEndpoint converts the outbox and the inbox of earlier releases.
func migrateEndpoint(disk store.Store) error {
	migration := &store.Migration{Store: disk}
	migrateInbox(migration)
	return errors.Join(migrateOutbox(migration), migration.Finish())
}

// migrateOutbox moves the records under legacyRequestPrefix to sentPrefix.
func migrateOutbox(migration *store.Migration) error {
	for record := range readResident(migration.Store, legacyRequestPrefix) {
		m := decodeRequest(record.Value)
		if m == nil {
			continue
		}
		operations := []store.Operation{{Key: record.Key, Delete: true}}
		// After a refused migration, an earlier release may have archived the message without its idempotency key.
		for _, operation := range m.encodeCreation() {
			switch _, err := migration.Store.Get(operation.Key); {
			case errors.Is(err, store.ErrUnreadable):
				return fmt.Errorf("convert the outbox: %w", err)
			case err != nil:
				operations = append(operations, operation)
			}
		}
		migration.AddStep(operations...)
	}
	return nil
}

// migrateInbox moves the records under legacyDeliveryPrefix to the archive. Without totals, loadInbox counts the entries.
func migrateInbox(migration *store.Migration) {
	for record := range readResident(migration.Store, legacyDeliveryPrefix) {
		moved := store.Operation{Key: formatKey(deliveryPrefix, parseKeyNumber(record.Key)), Value: record.Value, Archive: true}
		migration.AddStep(moved, store.Operation{Key: record.Key, Delete: true}, store.Operation{Key: totalsKey, Delete: true})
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

// migrateMarks replaces the mark records of earlier releases with pages, in one atomic write. Each of them names its whole stream up to an ID.
func (t *markTable) migrateMarks() {
	var marks []numberedMark
	var deletions []store.Operation
	addMark := func(id ID, recipient mesh.NodeID, number uint64) {
		marks = append(marks, numberedMark{streamID{id.Sender, recipient}, span{0, id.Sequence}, number})
	}
	for _, prefix := range []string{legacyMarkPrefix, legacyMarkPagePrefix, legacyMarkSlotPrefix, legacyMarkSetPrefix, legacyMarkListPrefix} {
		for record := range readResident(t.store, prefix) {
			reader := openRecord(record.Value)
			if prefix == legacyMarkPrefix {
				reader = wire.NewReader(wire.Buffer(record.Key[len(prefix):]).Uint(reader.Uint()).Uint(0))
			}
			for number := uint64(legacyMarkSetSize); prefix == legacyMarkSetPrefix && reader.More(); number-- {
				addMark(readID(reader), reader.Node(), number)
			}
			for prefix == legacyMarkListPrefix && reader.More() {
				addMark(readID(reader), reader.Node(), reader.Uint())
			}
			for reader.More() {
				sender, recipient := reader.Peer(), reader.Node()
				addMark(ID{sender, reader.Uint()}, recipient, reader.Uint())
			}
			deletions = append(deletions, store.Operation{Key: record.Key, Delete: true})
		}
	}
	slices.SortStableFunc(marks, func(a, b numberedMark) int { return cmp.Compare(a.number, b.number) })
	for _, m := range marks {
		t.raiseMark(m.stream, m.delivered)
	}
	t.writeDirtyPages(deletions...)
}
