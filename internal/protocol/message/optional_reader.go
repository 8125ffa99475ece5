package message

import "github.com/vuhara/swarmnet/internal/store"

// compactedKey has compactedCursor and, from format 6 on, compactedBytes.
const compactedKey = "m/compacted"

// optionalReaders can see an entry, but a full inbox does not wait for them. It compacts the entry instead: the entry no
// longer counts against the limits, and loses its body if other records have that. It is deleted once they have acknowledged it.
type optionalReaders struct {
	listOptionalReaders func(Delivery) []string
	hasBodyCopy         func(Delivery) bool
	compactedCursor     uint64 // the highest cursor that was compacted
	compactedBytes      int    // the size of the compacted records
	// frontierCursor is scannedCursor for the entries after compactedCursor. Any number of compacted entries may precede
	// those, and a restart or an optional reader's acknowledgement must not make new messages wait for a scan of them all.
	frontierCursor uint64
}

// SetOptionalReaders sets the function that names who can see an entry apart from those of SetReaders. A full inbox keeps
// an entry that one of them has not acknowledged, with Delivery.IsCompacted. If hasBodyCopy reports true for the entry, it
// also loses Body and Event, and the caller of SelectInbox must supply the body.
func (e *Endpoint) SetOptionalReaders(listReaders func(Delivery) []string, hasBodyCopy func(Delivery) bool) {
	e.inbox.listOptionalReaders, e.inbox.hasBodyCopy = listReaders, hasBodyCopy
}

func (b *inbox) loadOptionalReaders() {
	b.optionalReaders = optionalReaders{listOptionalReaders: func(Delivery) []string { return nil }}
	for record := range readResident(b.store, compactedKey) {
		reader := openRecord(record.Value)
		if b.compactedCursor = reader.Uint(); reader.More() {
			b.compactedBytes = int(reader.Int())
		}
	}
}

func (b *inbox) encodeCompacted() store.Operation {
	return store.Operation{Key: compactedKey, Value: beginRecord().Uint(b.compactedCursor).Int(int64(b.compactedBytes)), UseReserve: true}
}

func (b *inbox) awaitsOptionalReader(entry Delivery) bool {
	return len(b.listUnacknowledged(b.listOptionalReaders(entry), entry)) > 0
}

// compactEntry returns the write that replaces entry.
func (b *inbox) compactEntry(entry Delivery) store.Operation {
	if b.awaitsOptionalReader(entry) && b.hasBodyCopy(entry) {
		entry.Body, entry.Event = nil, nil
	}
	entry.IsCompacted, b.compactedCursor = true, max(b.compactedCursor, entry.Cursor)
	value := encodeDelivery(entry, false).Value
	b.compactedBytes += len(value)
	return store.Operation{Key: formatKey(deliveryPrefix, entry.Cursor), Value: value, Archive: true}
}
