package message

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// streamPrefix precedes an ID.Sender. The value is its streamState.
	streamPrefix = "m/c/"
	// positionPrefix precedes a person. The value is their listPosition.
	positionPrefix = "m/f/"
	// earlyPrefix precedes the ID of an earlyEntry.
	earlyPrefix = "m/b/"
	// evictedEarlyPrefix precedes the ID of an earlyEntry. The value is archived, and is its entry once the inbox has evicted that.
	evictedEarlyPrefix = "m/B/"
	// maxEarlyEntries bounds inboxOrder.early. The oldest beyond it stays beside the list for good.
	maxEarlyEntries = maxArrivals
)

// inboxOrder records which messages the inbox has taken, and how far its ordered list has come. It changes when a
// message joins a batch, and is restored if that batch is refused.
type inboxOrder struct {
	streams   map[mesh.Peer]streamState
	positions map[Phone]listPosition
	early     ordered.Map[ID, *earlyEntry]
	// earlyByHandheld holds the values of early in their senders' order.
	earlyByHandheld ordered.Map[mesh.NodeID, []*earlyEntry]
}

type streamState struct {
	taken spanSet // each of these messages has had an entry
	// listed is the highest taken sequence number, apart from early entries. A message that names it or a lower one waits no longer.
	listed uint64
}

// sendPosition is where a message stands among those of its sender.
type sendPosition struct {
	run      senderRun
	sequence uint64
}

// compare gives the send order, unless the sender has lost a disk and no peer has raised its counter.
func (p sendPosition) compare(other sendPosition) int {
	if p.run.Nonce == other.run.Nonce {
		return cmp.Compare(p.sequence, other.sequence)
	}
	return cmp.Or(cmp.Compare(p.run.Counter, other.run.Counter), cmp.Compare(p.sequence, other.sequence))
}

// listPosition describes the latest message of one person that is in order.
type listPosition struct {
	sendPosition
	previousLineage lineage // of the latest message from another lineage
	provenance              // has the start of this run for an older entry
	takenAt         time.Duration
	isOfThisRun     bool
}

// earlyEntry is a message that is beside the list, and joins it once its predecessor has.
type earlyEntry struct {
	id, predecessor ID
	run             senderRun
	senderPhone     string
	cursor          uint64
}

func (e *earlyEntry) getPosition() sendPosition { return sendPosition{e.run, e.id.Sequence} }

func (d *Delivery) getAuthor() Phone { return Phone{d.ID.Sender.ID, d.SenderPhone} }

func (d *Delivery) getPosition() sendPosition { return sendPosition{d.senderRun, d.ID.Sequence} }

func (b *inbox) loadOrder() {
	b.streams, b.positions = map[mesh.Peer]streamState{}, map[Phone]listPosition{}
	for record := range readResident(b.store, streamPrefix) {
		reader := openRecord(record.Value)
		sender, state := reader.Peer(), streamState{listed: reader.Uint(), taken: readSpanSet(reader)}
		if len(state.taken) == 0 { // formats 1 to 4 have only a cursor
			state.taken = spanSet{{0, state.listed}}
		}
		b.streams[sender] = state
	}
	for record := range readResident(b.store, positionPrefix) {
		reader := openRecord(record.Value)
		author, position := Phone{reader.Node(), reader.Text()}, sendPosition{readSenderRun(reader), reader.Uint()}
		b.positions[author] = listPosition{position, lineage(reader.Uint()), provenance{createdBy: b.Clock.Now()}, b.Clock.Now(), false}
	}
	for record := range readResident(b.store, earlyPrefix) {
		reader := openRecord(record.Value)
		id := readID(reader)
		b.insertEarly(&earlyEntry{id, readPredecessor(reader, id), readSenderRun(reader), reader.Text(), reader.Uint()})
	}
}

// repairStream notes an entry that loadInbox has read, in case the record of its stream is damaged.
func (b *inbox) repairStream(entry *Delivery) {
	if state := b.streams[entry.ID.Sender]; !b.contains(entry.ID) {
		state.taken = state.taken.addSpan(span{entry.ID.Sequence - 1, entry.ID.Sequence})
		if entry.Flag != FlagEarly {
			state.listed = max(state.listed, entry.ID.Sequence)
		}
		b.streams[entry.ID.Sender] = state
	}
}

// contains reports whether the inbox has taken id, synced or not. The zero ID counts as taken.
func (b *inbox) contains(id ID) bool {
	return id.Sequence == 0 || b.streams[id.Sender].taken.contains(id.Sequence)
}

// hasPassed reports whether a message with the predecessor id may join the list. It holds for the zero ID.
func (b *inbox) hasPassed(id ID) bool { return b.streams[id.Sender].listed >= id.Sequence }

// isBehindList reports whether the list has, or may have, a later message of the author of delivery.
//
// Without a lost disk of the sender, the sequence number or the run's counter decides. Otherwise origin does.
func (b *inbox) isBehindList(delivery *Delivery, origin provenance) bool {
	latest, run := b.positions[delivery.getAuthor()], delivery.senderRun
	switch isYounger := origin.createdBy > latest.createdBy; {
	case b.hasPassed(delivery.ID):
		return true
	case latest.run == senderRun{}:
		return false
	case run.Nonce == latest.run.Nonce:
		return delivery.ID.Sequence < latest.sequence
	case run.lineage == latest.run.lineage && run.Counter < latest.run.Counter && origin.createdBy < latest.createdBy+maxTransitTime:
		return true // a delayed datagram is likelier than an image whose counter no drone has raised
	case isYounger && origin.isAgeExact:
		return false
	case run.lineage == latest.run.lineage || run == senderRun{}:
		return run.Counter <= latest.run.Counter
	default: // a lineage that the list has never had is the new one, unless its message is older
		return run.lineage == latest.previousLineage || latest.isOfThisRun && !isYounger
	}
}

// takeMessage adds the span of id to its stream, in the next write. An early message leaves streamState.listed as it is.
func (b *inbox) takeMessage(id ID, after uint64, isEarly bool) {
	batch, state := b.getQueuedBatch(), b.streams[id.Sender]
	if !batch.savedStreams.Has(id.Sender) {
		batch.savedStreams.Set(id.Sender, state)
		state.taken = slices.Clone(state.taken)
	}
	state.taken = state.taken.addSpan(span{after, id.Sequence})
	if !isEarly {
		state.listed = max(state.listed, id.Sequence)
	}
	b.streams[id.Sender] = state
}

// advancePosition makes delivery the latest message of its author, in the next write.
func (b *inbox) advancePosition(delivery *Delivery, origin provenance) {
	if delivery.senderRun == (senderRun{}) {
		return
	}
	batch, author := b.getQueuedBatch(), delivery.getAuthor()
	latest := b.positions[author]
	if !batch.savedPositions.Has(author) {
		batch.savedPositions.Set(author, latest)
	}
	if latest.run.lineage != delivery.senderRun.lineage {
		latest.previousLineage = latest.run.lineage
	}
	b.positions[author] = listPosition{delivery.getPosition(), latest.previousLineage, origin, b.Clock.Now(), true}
}

// encodeOrder returns the records that batch changes. It must be the only batch that is not synced.
func (b *inbox) encodeOrder(batch *inboxBatch) (operations []store.Operation) {
	for sender := range batch.savedStreams.All() {
		state := b.streams[sender]
		operations = append(operations, store.Operation{Key: string(wire.Buffer(streamPrefix).Peer(sender)), Value: state.taken.appendTo(beginRecord().Peer(sender).Uint(state.listed))})
	}
	for author := range batch.savedPositions.All() {
		position := b.positions[author]
		value := position.run.appendTo(beginRecord().Node(author.Handheld).Text(author.Callsign)).Uint(position.sequence).Uint(uint64(position.previousLineage))
		key := wire.Buffer(positionPrefix).Node(author.Handheld).Text(author.Callsign)
		operations = append(operations, store.Operation{Key: string(key), Value: value})
	}
	return operations
}

// restoreOrder takes back the changes of batch, which must be the latest one that has any. batch may be nil.
func (b *inbox) restoreOrder(batch *inboxBatch) {
	if batch == nil {
		return
	}
	for sender, state := range batch.savedStreams.All() {
		b.streams[sender] = state
	}
	for author, position := range batch.savedPositions.All() {
		b.positions[author] = position
	}
	for _, toggled := range slices.Backward(batch.toggledEarly) {
		if b.early.Has(toggled.id) {
			b.deleteEarly(toggled)
		} else {
			b.insertEarly(toggled)
		}
	}
	for _, rollBack := range slices.Backward(batch.rollbacks) {
		rollBack()
	}
}

// holdEarly records, in the next write, that entry waits for its place in the list.
func (b *inbox) holdEarly(entry *earlyEntry) {
	for _, oldest := range b.early.All() {
		if b.early.Len() < maxEarlyEntries {
			break
		}
		b.releaseEarly(oldest)
	}
	b.insertEarly(entry)
	value := entry.run.appendTo(appendPredecessor(appendID(beginRecord(), entry.id), entry.id, entry.predecessor)).Text(entry.senderPhone).Uint(entry.cursor)
	b.toggleEarly(entry, store.Operation{Value: value})
}

// releaseEarly is the inverse of holdEarly.
func (b *inbox) releaseEarly(entry *earlyEntry) {
	b.deleteEarly(entry)
	b.toggleEarly(entry, store.Operation{Delete: true})
	b.queued.operations = append(b.queued.operations, store.Operation{Key: formatEvictedEarlyKey(entry.id), Delete: true, Archive: true})
}

func formatEvictedEarlyKey(id ID) string {
	return string(appendID(wire.Buffer(evictedEarlyPrefix), id))
}

// keepIfEarly copies the record value of entry, which the inbox is about to delete or compact, if entry has yet to join the list. Keeping the entry
// itself could fill the inbox, and so keep out its predecessor. For the same reason, the copies leave the store minFreeBytes.
func (b *inbox) keepIfEarly(entry Delivery, value []byte) {
	if b.early.Has(entry.ID) && entry.Flag == FlagEarly && b.store.GetUnusedBytes() >= minFreeBytes {
		b.store.Write(nil, store.Operation{Key: formatEvictedEarlyKey(entry.ID), Value: slices.Clone(value), Archive: true})
	}
}

// readEarly returns the record of entry, from keepIfEarly or else from the inbox.
func (b *inbox) readEarly(entry *earlyEntry) (store.Record, error) {
	key := formatKey(deliveryPrefix, entry.cursor)
	value, err := b.store.Get(formatEvictedEarlyKey(entry.id))
	if errors.Is(err, store.ErrNotFound) {
		value, err = b.store.Get(key)
	}
	return store.Record{Key: key, Value: value}, err
}

func (b *inbox) toggleEarly(entry *earlyEntry, operation store.Operation) {
	batch := b.getQueuedBatch()
	operation.Key = string(appendID(wire.Buffer(earlyPrefix), entry.id))
	batch.operations, batch.toggledEarly = append(batch.operations, operation), append(batch.toggledEarly, entry)
}

func (b *inbox) insertEarly(entry *earlyEntry) {
	entries := b.earlyByHandheld.Get(entry.id.Sender.ID)
	index, _ := slices.BinarySearchFunc(entries, entry.getPosition(), func(a *earlyEntry, position sendPosition) int { return a.getPosition().compare(position) })
	b.earlyByHandheld.Set(entry.id.Sender.ID, slices.Insert(entries, index, entry))
	b.early.Set(entry.id, entry)
}

func (b *inbox) deleteEarly(entry *earlyEntry) {
	b.early.Delete(entry.id)
	if entries := deleteElement(b.earlyByHandheld.Get(entry.id.Sender.ID), 0, entry); len(entries) > 0 {
		b.earlyByHandheld.Set(entry.id.Sender.ID, entries)
	} else {
		b.earlyByHandheld.Delete(entry.id.Sender.ID)
	}
}
