package message

import (
	"errors"
	"slices"

	"github.com/vuhara/swarmnet/internal/store"
)

// missedPrefix precedes the name of a reader. The value is its entry of formerReaders.missedCursors.
const missedPrefix = "m/x/"

// formerReaders cannot read now, but may return. A full inbox compacts the entries that they have not acknowledged, and
// deletes those only when the compacted entries exceed their own limits.
//
// Invariant: a reader whose unacknowledged entry is deleted gets a gap.
type formerReaders struct {
	listFormerReaders func(Delivery) []string
	purgedCursor      uint64            // purgeCompacted can delete no entry up to it
	missedCursors     map[string]uint64 // by reader: the newest entry that was deleted without its acknowledgement
}

// SetFormerReaders sets the function that names who could see an entry after becoming a reader again. Its results may change
// only together with those of SetReaders.
func (e *Endpoint) SetFormerReaders(listReaders func(Delivery) []string) {
	e.inbox.listFormerReaders = listReaders
}

func (b *inbox) loadFormerReaders() {
	b.formerReaders = formerReaders{listFormerReaders: func(Delivery) []string { return nil }, missedCursors: map[string]uint64{}}
	for record := range readResident(b.store, missedPrefix) {
		b.missedCursors[record.Key[len(missedPrefix):]] = openRecord(record.Value).Uint()
	}
}

// listUnacknowledged returns those of readers that have not acknowledged entry.
func (b *inbox) listUnacknowledged(readers []string, entry Delivery) []string {
	return slices.DeleteFunc(slices.Clone(readers), func(reader string) bool { return b.readCursors[reader] >= entry.Cursor })
}

// purgeCompacted deletes a bounded number of the oldest compacted entries that only former readers lack, while the compacted
// entries exceed Tuning.InboxRetentionBytes, or the whole inbox exceeds maxAllowanceToFreeRatio times unusedBytes.
func (b *inbox) purgeCompacted(unusedBytes int) {
	isOverLimit := func() bool {
		return b.compactedBytes > max(0, min(b.tuning.InboxRetentionBytes, maxAllowanceToFreeRatio*unusedBytes-b.retained.sizeBytes))
	}
	if b.purgedCursor >= b.compactedCursor || !isOverLimit() {
		return
	}
	var deletions []store.Operation
	var missingReaders []string
	var budget scanBudget
	for record, err := range b.store.Read(store.KeyRange{Prefix: deliveryPrefix, Start: formatKey(deliveryPrefix, b.purgedCursor+1), IsOnLoop: true}) {
		if errors.Is(err, store.ErrUnreadable) || !budget.chargeRecord(record) || b.purgedCursor >= b.compactedCursor || !isOverLimit() {
			break
		}
		entry, _ := decodeDelivery(record) // a lost entry is not compacted
		b.purgedCursor = entry.Cursor
		if !entry.IsCompacted || len(b.listUnacknowledged(b.listReaders(entry), entry)) > 0 || b.awaitsOptionalReader(entry) {
			continue
		}
		for _, reader := range b.listUnacknowledged(b.listFormerReaders(entry), entry) {
			b.missedCursors[reader], missingReaders = max(b.missedCursors[reader], entry.Cursor), append(missingReaders, reader)
		}
		deletions = append(deletions, b.deleteEntry(entry, record))
	}
	var missed []store.Operation
	for _, reader := range slices.Compact(slices.Sorted(slices.Values(missingReaders))) {
		missed = append(missed, store.Operation{Key: missedPrefix + reader, Value: beginRecord().Uint(b.missedCursors[reader]), UseReserve: true})
	}
	b.writeDeletions(deletions, missed...)
}
