package message

import (
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/internal/store"
)

// missedPrefix precedes the name of a reader. The value is its missed cursor.
const missedPrefix = "m/x/"

// optionalReaders can see an entry, but a full inbox does not wait for them.
type optionalReaders struct {
	listOptionalReaders func(Delivery) []string
	missedCursors       map[string]uint64 // by reader: the newest entry that was deleted without its acknowledgement
}

// SetOptionalReaders sets the function that names who can see an entry apart from those of SetReaders. If the entry is
// deleted before one of them has acknowledged it, ResolveCursor reports a gap to that reader.
func (e *Endpoint) SetOptionalReaders(listReaders func(Delivery) []string) {
	e.inbox.listOptionalReaders = listReaders
}

func (b *inbox) loadOptionalReaders() {
	b.optionalReaders = optionalReaders{func(Delivery) []string { return nil }, map[string]uint64{}}
	for record := range readResident(b.store, missedPrefix) {
		b.missedCursors[record.Key[len(missedPrefix):]] = openRecord(record.Value).Uint()
	}
}

// recordMissed is called for each entry that is evicted.
func (b *inbox) recordMissed(entry Delivery) {
	for _, reader := range b.listOptionalReaders(entry) {
		if b.readCursors[reader] < entry.Cursor {
			b.missedCursors[reader] = max(b.missedCursors[reader], entry.Cursor)
		}
	}
}

func (b *inbox) encodeMissedCursors() (operations []store.Operation) {
	for _, reader := range slices.Sorted(maps.Keys(b.missedCursors)) {
		if cursor := b.missedCursors[reader]; b.readCursors[reader] < cursor {
			operations = append(operations, store.Operation{Key: missedPrefix + reader, Value: beginRecord().Uint(cursor)})
		}
	}
	return operations
}
