package message

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/store"
)

const (
	totalsKey  = "m/n"
	evictedKey = "m/e"
	// readPrefix precedes the name of a reader. The value is the cursor that it has acknowledged.
	readPrefix = "m/r"
	// readerNameSeparator is in no callsign.
	readerNameSeparator = "\x01"
	// maxNamedReaders bounds the acknowledgements that are kept for the programs of one person. A forgotten one only repeats entries.
	maxNamedReaders = 64
	// inboxFault is the name of the fault of a full inbox.
	inboxFault = "inbox"
	// The inbox may hold this many times the store's free space, and so takes at most three quarters of the
	// store, 7/8 with the allowances, or 15/16 for the sake of an urgent message.
	maxInboxToFreeRatio, maxAllowanceToFreeRatio, maxUrgentToFreeRatio = 3, 7, 15
	// reclaimInterval is how often space is reclaimed without a new message. A deletion takes about as long to free it.
	reclaimInterval = time.Second
)

// retention is the size of an inbox, and how much of it has been acknowledged or deleted.
type retention struct {
	retained      usage
	evictedCursor uint64               // the highest cursor that was deleted
	scannedCursor uint64               // no entry up to it is deletable
	readCursors   map[string]uint64    // by reader
	allowances    map[string]allowance // by reader
	// writtenCursors holds the acknowledgements that may be ahead of readCursors, because they wait for their sync.
	writtenCursors map[string]uint64
	listReaders    func(Delivery) []string
	slowestReader  string // has not acknowledged the oldest entry that could not be deleted
	isFull         bool   // the latest ordinary message did not fit
}

func (b *inbox) loadRetention() {
	b.readCursors, b.listReaders = map[string]uint64{}, func(Delivery) []string { return []string{""} }
	b.writtenCursors = map[string]uint64{}
	for record := range readResident(b.store, readPrefix) {
		b.readCursors[record.Key[len(readPrefix):]] = openRecord(record.Value).Uint()
	}
	for record := range readResident(b.store, evictedKey) {
		b.evictedCursor = openRecord(record.Value).Uint()
	}
	for record := range readResident(b.store, totalsKey) {
		totals := openRecord(record.Value)
		b.retained, b.lastCursor = usage{int(totals.Int()), int(totals.Int())}, totals.Uint()
	}
}

func encodeTotals(retained usage, lastCursor uint64) store.Operation {
	return store.Operation{Key: totalsKey, Value: beginRecord().Int(int64(retained.messageCount)).Int(int64(retained.sizeBytes)).Uint(lastCursor)}
}

// NameReader returns the reader of a program of person that keeps its own acknowledgement. With an empty name, it returns person.
func NameReader(person, name string) string {
	if name == "" {
		return person
	}
	return person + readerNameSeparator + name
}

// listAdvancedReaders returns reader and its person, as far as an acknowledgement of cursor advances them.
func (b *inbox) listAdvancedReaders(reader string, cursor uint64) []string {
	person, _, _ := strings.Cut(reader, readerNameSeparator)
	return slices.DeleteFunc(slices.Compact([]string{person, reader}), func(name string) bool { return cursor <= b.readCursors[name] || cursor > b.lastCursor })
}

// encodeReadCursor never returns a lower cursor than before, because the earlier write may be confirmed first.
func (b *inbox) encodeReadCursor(reader string, cursor uint64) store.Operation {
	b.writtenCursors[reader] = max(b.writtenCursors[reader], cursor)
	return store.Operation{Key: readPrefix + reader, Value: beginRecord().Uint(b.writtenCursors[reader]), UseReserve: true}
}

// raiseReadCursors changes only memory.
func (b *inbox) raiseReadCursors(reader string, cursor uint64) {
	for _, name := range b.listAdvancedReaders(reader, cursor) {
		previous := b.readCursors[name]
		b.readCursors[name], b.scannedCursor = cursor, min(b.scannedCursor, previous)
		b.frontierCursor, b.purgedCursor = min(b.frontierCursor, previous), min(b.purgedCursor, previous)
	}
	if person, _, isNamed := strings.Cut(reader, readerNameSeparator); isNamed {
		b.trimNamedReaders(person)
	}
}

// acknowledgeCursor implements Endpoint.Acknowledge.
func (b *inbox) acknowledgeCursor(reader string, cursor uint64) {
	for _, name := range b.listAdvancedReaders(reader, cursor) {
		b.store.Write(nil, b.encodeReadCursor(name, cursor))
	}
	b.raiseReadCursors(reader, cursor)
}

// acknowledgeDurably implements Endpoint.AcknowledgeDurably.
func (b *inbox) acknowledgeDurably(reader string, cursor uint64, done func(error)) {
	readers := b.listAdvancedReaders(reader, cursor)
	if len(readers) == 0 {
		done(nil)
		return
	}
	operations := make([]store.Operation, len(readers))
	for index, name := range readers {
		operations[index] = b.encodeReadCursor(name, cursor)
	}
	b.store.Write(func(err error) {
		if err == nil {
			b.raiseReadCursors(reader, cursor)
		}
		for _, name := range readers {
			if b.writtenCursors[name] == cursor {
				delete(b.writtenCursors, name)
			}
		}
		done(err)
	}, operations...)
}

// trimNamedReaders forgets the named reader of person that is farthest behind, if there are more than maxNamedReaders.
func (b *inbox) trimNamedReaders(person string) {
	readers := slices.DeleteFunc(slices.Sorted(maps.Keys(b.readCursors)), func(reader string) bool { return !strings.HasPrefix(reader, person+readerNameSeparator) })
	if len(readers) > maxNamedReaders {
		slowest := slices.MinFunc(readers, func(first, second string) int { return cmp.Compare(b.readCursors[first], b.readCursors[second]) })
		delete(b.readCursors, slowest)
		b.store.Write(nil, store.Operation{Key: readPrefix + slowest, Delete: true})
	}
}

// hasSpace reports whether the inbox and incoming are within the limits, given freeBytes in the store. Only
// that space counts if maxRatio exceeds maxInboxToFreeRatio.
func (b *inbox) hasSpace(incoming usage, freeBytes, maxRatio int) bool {
	for _, batch := range []*inboxBatch{b.writing, b.queued} {
		if batch != nil {
			incoming = incoming.add(batch.added.messageCount, batch.added.sizeBytes)
		}
	}
	total := b.retained.add(incoming.messageCount, incoming.sizeBytes)
	limit := usage{math.MaxInt, maxRatio * freeBytes}
	if maxRatio == maxInboxToFreeRatio {
		limit = usage{b.tuning.InboxRetentionMessages, min(b.tuning.InboxRetentionBytes, limit.sizeBytes)}
	}
	return incoming.sizeBytes+incoming.messageCount*summaryBytes <= freeBytes && (total.messageCount <= 1 || !total.exceeds(limit))
}

// reserveSpace reports whether a message of sizeBytes may be added, after deleting acknowledged entries if necessary.
func (b *inbox) reserveSpace(sizeBytes int, isUrgent bool) bool {
	incoming := usage{1, sizeBytes}
	isWithinLimits, freeBytes := b.evictAcknowledged(incoming), int(b.store.GetFreeBytes())
	b.isFull = !isWithinLimits || !b.hasSpace(incoming, freeBytes, maxInboxToFreeRatio)
	if isWithinLimits {
		b.SetFault(inboxFault, "") // the store names the fault of a failing or stalled disk
		return !b.isFull
	}
	b.Counters["message_inbox_refusals"]++
	reader := "the owner"
	if b.slowestReader != "" {
		reader = b.slowestReader
	}
	b.SetFault(inboxFault, fmt.Sprintf("the inbox is full with %d messages of %d bytes: ordinary messages wait on the drones until %s acknowledges older ones",
		b.retained.messageCount, b.retained.sizeBytes, reader))
	return isUrgent && b.hasSpace(incoming, freeBytes, maxUrgentToFreeRatio)
}

// reclaimSpace shrinks the inbox when other data have taken the store's space. The fault of a full inbox
// lasts only while a message isWaiting.
func (b *inbox) reclaimSpace(isWaiting bool) {
	if b.isFull && !b.hasRecords() {
		b.retained = usage{} // the sizes of lost entries are unknown, so they stay counted until now
	}
	if b.evictAcknowledged(usage{}) && !isWaiting {
		b.isFull = false
		b.SetFault(inboxFault, "")
	}
}

// hasRecords counts a lost or unreadable record as present.
func (b *inbox) hasRecords() bool {
	for record, err := range b.store.Read(store.KeyRange{Prefix: deliveryPrefix, IsOnLoop: true}) {
		return record.Key != "" || err != nil
	}
	return false
}

// evictAcknowledged deletes or compacts the oldest entries that all their readers have acknowledged, until incoming fits.
// It reports whether it does.
func (b *inbox) evictAcknowledged(incoming usage) bool {
	unusedBytes := int(b.store.GetUnusedBytes())
	hasSpace := func() bool { return b.hasSpace(incoming, unusedBytes, maxInboxToFreeRatio) }
	b.evictAfter(&b.scannedCursor, hasSpace)
	if b.scannedCursor < b.compactedCursor {
		b.frontierCursor = max(b.frontierCursor, b.compactedCursor)
		b.evictAfter(&b.frontierCursor, hasSpace)
	}
	b.purgeCompacted(unusedBytes)
	return hasSpace()
}

// evictAfter advances scannedCursor over a bounded number of entries, and evicts them until hasSpace holds.
func (b *inbox) evictAfter(scannedCursor *uint64, hasSpace func() bool) {
	if hasSpace() {
		return
	}
	var lastRead uint64
	for _, cursor := range b.readCursors {
		lastRead = max(lastRead, cursor)
	}
	if *scannedCursor >= lastRead {
		return
	}
	var compactions, deletions []store.Operation
	var budget scanBudget
	for record, err := range b.store.Read(store.KeyRange{Prefix: deliveryPrefix, Start: formatKey(deliveryPrefix, *scannedCursor+1), IsOnLoop: true}) {
		if errors.Is(err, store.ErrUnreadable) || !budget.chargeRecord(record) || parseKeyNumber(record.Key) > lastRead || hasSpace() {
			break
		}
		entry, _ := decodeDelivery(record) // a lost entry has only its cursor, and waits for every reader
		*scannedCursor = entry.Cursor
		readers := b.listReaders(entry)
		index := slices.IndexFunc(readers, func(reader string) bool { return b.readCursors[reader] < entry.Cursor })
		if index >= 0 {
			b.slowestReader = readers[index]
			continue
		}
		if !entry.IsCompacted {
			b.retained = b.retained.add(-1, -len(entry.Body))
			b.keepIfEarly(entry, record.Value)
		}
		if !b.awaitsOptionalReader(entry) && len(b.listUnacknowledged(b.listFormerReaders(entry), entry)) == 0 {
			deletions = append(deletions, b.deleteEntry(entry, record))
		} else if !entry.IsCompacted {
			compactions, b.purgedCursor = append(compactions, b.compactEntry(entry)), min(b.purgedCursor, entry.Cursor-1)
		}
	}
	if len(compactions) > 0 {
		b.Counters["message_inbox_compactions"] += uint64(len(compactions))
		b.store.Write(nil, append(compactions, encodeTotals(b.retained, b.lastCursor), b.encodeCompacted())...)
	}
	b.writeDeletions(deletions)
}

// deleteEntry returns the operation that deletes record, whose value is entry.
func (b *inbox) deleteEntry(entry Delivery, record store.Record) store.Operation {
	b.evictedCursor = max(b.evictedCursor, entry.Cursor)
	if entry.IsCompacted {
		b.compactedBytes = max(0, b.compactedBytes-len(record.Value)) // formats 1 to 5 did not count theirs
	}
	return store.Operation{Key: record.Key, Delete: true, Archive: true}
}

// writeDeletions applies the results of deleteEntry, after the records that tell readers of them.
func (b *inbox) writeDeletions(deletions []store.Operation, missed ...store.Operation) {
	if len(deletions) == 0 {
		return
	}
	b.Counters["message_inbox_evictions"] += uint64(len(deletions))
	records := append(missed, encodeTotals(b.retained, b.lastCursor), store.Operation{Key: evictedKey, Value: beginRecord().Uint(b.evictedCursor), UseReserve: true})
	if b.compactedCursor > 0 {
		records = append(records, b.encodeCompacted())
	}
	b.store.Write(nil, records...)
	b.store.Write(nil, deletions...) // a write of their own, because a full store never refuses that
}
