package message

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// missedPrefix precedes the name of a reader. The value is its missed cursor. Only formats 1 to 4 wrote it.
	missedPrefix = "m/x/"
	compactedKey = "m/compacted"
)

// optionalReaders can see an entry, but a full inbox does not wait for them. It compacts the entry instead: the entry no
// longer counts against the limits, and loses its body if other records have that. It is deleted once they have acknowledged it.
type optionalReaders struct {
	listOptionalReaders func(Delivery) []string
	hasBodyCopy         func(Delivery) bool
	compactedCursor     uint64 // the highest cursor that was compacted
	// frontierCursor is scannedCursor for the entries after compactedCursor. Any number of compacted entries may precede
	// those, and a restart or an optional reader's acknowledgement must not make new messages wait for a scan of them all.
	frontierCursor uint64
	missedCursors  map[string]uint64 // by reader: the newest entry that was deleted without its acknowledgement
}

// SetOptionalReaders sets the function that names who can see an entry apart from those of SetReaders. A full inbox keeps
// an entry that one of them has not acknowledged, with Delivery.IsCompacted. If hasBodyCopy reports true for the entry, it
// also loses Body and Event, and the caller of SelectInbox must supply the body.
func (e *Endpoint) SetOptionalReaders(listReaders func(Delivery) []string, hasBodyCopy func(Delivery) bool) {
	e.inbox.listOptionalReaders, e.inbox.hasBodyCopy = listReaders, hasBodyCopy
}

func (b *inbox) loadOptionalReaders() {
	b.optionalReaders = optionalReaders{listOptionalReaders: func(Delivery) []string { return nil }, missedCursors: map[string]uint64{}}
	for record := range readResident(b.store, missedPrefix) {
		b.missedCursors[record.Key[len(missedPrefix):]] = openRecord(record.Value).Uint()
	}
	for record := range readResident(b.store, compactedKey) {
		b.compactedCursor = openRecord(record.Value).Uint()
	}
}

func (b *inbox) awaitsOptionalReader(entry Delivery) bool {
	return slices.ContainsFunc(b.listOptionalReaders(entry), func(reader string) bool { return b.readCursors[reader] < entry.Cursor })
}

// compactEntry returns the write that replaces entry.
func (b *inbox) compactEntry(entry Delivery) store.Operation {
	if b.hasBodyCopy(entry) {
		entry.Body, entry.Event = nil, nil
	}
	entry.IsCompacted, b.compactedCursor = true, max(b.compactedCursor, entry.Cursor)
	return store.Operation{Key: formatKey(deliveryPrefix, entry.Cursor), Value: encodeDelivery(entry, false).Value, Archive: true}
}
