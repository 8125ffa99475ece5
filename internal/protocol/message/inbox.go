package message

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	deliveryPrefix = "m/d/" // archived, by cursor
	// recentDeliveryCount deliveries are read at start, to repair the stream records that were damaged.
	recentDeliveryCount = 256
)

// inbox is the durable log of delivered messages, with its inboxOrder. The entries are not in memory.
//
// An entry and its change to the order are written atomically, and one batch is in flight at a time, so a
// refused write can never leave a later message on disk without an earlier one.
type inbox struct {
	*port
	store     store.Store
	tuning    Tuning
	observers []func(Delivery)

	inboxOrder
	repeats ordered.Map[repeatKey, takenRepeat] // the latest ones

	latestMaydays
	retention
	optionalReaders
	formerReaders
	cursorRuns
	lastCursor     uint64 // of the newest synced entry
	nextCursor     uint64
	appendedCursor uint64 // of the newest entry, synced or not

	writing, queued *inboxBatch
	flushTimer      timer.Timer
}

type inboxBatch struct {
	operations    []store.Operation
	deliveries    []Delivery
	added         usage
	callbacks     []func()
	isUrgent      bool
	maydayRetries []func() // one for each mayday among deliveries

	// The state of inboxOrder before this batch.
	savedStreams   ordered.Map[mesh.Peer, streamState]
	savedPositions ordered.Map[Phone, listPosition]
	toggledEarly   []*earlyEntry
	// rollbacks take back, in reverse order, every other change of memory that anticipates the write.
	rollbacks []func()
}

func loadInbox(p *port, disk store.Store, tuning Tuning) (*inbox, error) {
	b := &inbox{port: p, store: disk, tuning: tuning}
	b.flushTimer.Fire = b.flushWrites
	b.loadOrder()
	b.loadRepeats()
	b.loadLatestMaydays()
	b.loadRetention()
	b.loadAllowances()
	b.loadOptionalReaders()
	b.loadFormerReaders()
	hasTotals, entryCount := b.retained != usage{}, 0
	for record, err := range disk.Read(store.KeyRange{Prefix: deliveryPrefix, IsDescending: true}) {
		if errors.Is(err, store.ErrUnreadable) {
			return nil, fmt.Errorf("read the newest inbox entries: %w", err)
		}
		entry, _ := decodeDelivery(record) // a lost entry still has its cursor
		b.lastCursor, entryCount = max(b.lastCursor, entry.Cursor), entryCount+1
		b.repairStream(&entry)
		b.recordRepeat(&entry)
		if !hasTotals && !entry.IsCompacted {
			b.retained = b.retained.add(1, len(entry.Body))
		} else if hasTotals && entryCount == recentDeliveryCount {
			break
		}
	}
	b.lastCursor = max(b.lastCursor, b.evictedCursor)
	b.startRun()
	if disk.HasLostWrites() {
		b.appendLostEntry()
	}
	return b, nil
}

// appendLostEntry adds an entry without content. It tells every reader, also in later runs, that the log
// may have lost the newest entries, which no later entry names.
func (b *inbox) appendLostEntry() {
	operations := b.encodeRun()
	b.lastCursor, b.appendedCursor, b.retained = b.nextCursor, b.nextCursor, b.retained.add(1, 0)
	b.nextCursor++
	entry := store.Operation{Key: formatKey(deliveryPrefix, b.lastCursor), Value: beginRecord(), Archive: true, UseReserve: true, SyncNow: true}
	b.store.Write(nil, append(operations, entry, encodeTotals(b.retained, b.lastCursor))...)
}

func encodeDelivery(delivery Delivery, isUrgent bool) store.Operation {
	record := slices.Grow(beginRecord(), len(delivery.Body)+summaryBytes).Uint(delivery.Cursor).Int(delivery.ReceivedAt.UnixMilli())
	record = appendContent(appendID(record, delivery.ID), delivery.Content, delivery.SentAt).Uint(delivery.Cursor - delivery.previousCursor)
	if delivery.Flag != "" || delivery.WasEarly || delivery.MayBeRepeat || delivery.PredatesDisk || delivery.IsCompacted || delivery.IsSuperseded {
		record = record.Uint(0).Text(string(delivery.Flag)).Bool(delivery.WasEarly).Bool(delivery.MayBeRepeat).Bool(delivery.PredatesDisk).Bool(delivery.IsCompacted).Bool(delivery.IsSuperseded)
	}
	return store.Operation{Key: formatKey(deliveryPrefix, delivery.Cursor), Value: record, Archive: true, IsUrgent: isUrgent, IsIncoming: true}
}

// decodeDelivery returns the entry of record, or only its cursor and store.ErrCorrupt.
func decodeDelivery(record store.Record) (Delivery, error) {
	reader := openRecord(record.Value)
	delivery := Delivery{Cursor: reader.Uint(), ReceivedAt: time.UnixMilli(reader.Int()), ID: readID(reader)}
	delivery.Content, delivery.SentAt = readContent(reader)
	if reader.More() {
		delivery.previousCursor = delivery.Cursor - reader.Uint()
	}
	if reader.More() && reader.Uint() == 0 { // format 4 has a positive number here, about its clock
		delivery.Flag, delivery.WasEarly = Flag(reader.Text()), reader.Bool()
		delivery.MayBeRepeat, delivery.PredatesDisk = reader.More() && reader.Bool(), reader.More() && reader.Bool()
		delivery.IsCompacted, delivery.IsSuperseded = reader.More() && reader.Bool(), reader.More() && reader.Bool()
	}
	if reader.Err() != nil {
		return Delivery{Cursor: parseKeyNumber(record.Key)}, store.ErrCorrupt
	}
	return delivery, nil
}

func (b *inbox) getQueuedBatch() *inboxBatch {
	if b.queued == nil {
		b.queued = &inboxBatch{}
		b.timers.ScheduleWithin(&b.flushTimer, 0)
	}
	return b.queued
}

// appendDelivery adds an entry. With isUrgent it may use the store's urgent reserve.
// retryMayday is nil unless the message is a mayday. It is called if the write fails, and other messages may be the cause.
func (b *inbox) appendDelivery(delivery Delivery, isUrgent bool, retryMayday func()) {
	delivery.Cursor, delivery.ReceivedAt = b.nextCursor, time.UnixMilli(b.Clock.WallTime().UnixMilli())
	delivery.previousCursor, b.appendedCursor = b.appendedCursor, delivery.Cursor
	b.nextCursor++
	delivery.IsSuperseded = retryMayday != nil && b.advanceLatestMayday(&delivery) && delivery.IsRepeat
	batch, entry := b.getQueuedBatch(), encodeDelivery(delivery, isUrgent)
	entry.LeavesMaydayReserve = retryMayday == nil
	if retryMayday != nil {
		batch.maydayRetries = append(batch.maydayRetries, retryMayday)
	}
	batch.deliveries, batch.operations = append(batch.deliveries, delivery), append(batch.operations, entry)
	batch.added, batch.isUrgent = batch.added.add(1, len(delivery.Body)), batch.isUrgent || isUrgent
	b.storeRepeat(&delivery, batch)
}

// callWhenDurable calls callback once all that the inbox has taken is synced. If a write is refused first, callback is never called.
func (b *inbox) callWhenDurable(callback func()) {
	if batch := cmp.Or(b.queued, b.writing); batch != nil {
		batch.callbacks = append(batch.callbacks, callback)
	} else {
		callback()
	}
}

func (b *inbox) flushWrites() {
	if b.writing == nil && b.queued != nil {
		b.writing, b.queued = b.queued, nil
		totals := encodeTotals(b.retained.add(b.writing.added.messageCount, b.writing.added.sizeBytes), b.appendedCursor)
		totals.SyncNow = b.writing.isUrgent && len(b.writing.deliveries) == 1
		if len(b.writing.deliveries) == 0 { // only the order, for which a later repeat may wait
			totals.IsUrgent, totals.IsIncoming = true, true
		} else {
			b.writing.operations = append(b.writing.operations, b.encodeRun()...)
		}
		b.store.Write(b.handleWritten, append(append(b.writing.operations, b.encodeOrder(b.writing)...), totals)...)
	}
}

func (b *inbox) handleWritten(err error) {
	batch := b.writing
	b.writing = nil
	if err != nil {
		b.handleRefused(batch)
		return
	}
	b.retained = b.retained.add(batch.added.messageCount, batch.added.sizeBytes)
	b.flushWrites()
	for _, delivery := range batch.deliveries {
		b.Counters["message_delivered"]++
		b.lastCursor = delivery.Cursor
		for _, observer := range b.observers {
			observer(delivery)
		}
	}
	for _, callback := range batch.callbacks {
		callback()
	}
}

// handleRefused drops refused and the queued batch. No receipt was sent for either, so their custodians will retransmit.
// Their maydays get a write of their own, unless refused was one.
func (b *inbox) handleRefused(refused *inboxBatch) {
	b.Counters["message_inbox_write_failures"]++
	var retries []func()
	if len(refused.maydayRetries) < len(refused.deliveries) {
		retries = refused.maydayRetries
	}
	if b.queued != nil {
		retries = append(retries, b.queued.maydayRetries...)
	}
	b.restoreOrder(b.queued)
	b.restoreOrder(refused)
	b.queued, b.appendedCursor = nil, b.lastCursor
	for _, retryMayday := range retries {
		retryMayday()
	}
	b.flushWrites()
}

// selectEntries implements Endpoint.SelectInbox. Each entry names the one before it, which shows the loss
// of entries whose keys are gone too.
func (b *inbox) selectEntries(start uint64, isDescending bool) iter.Seq2[Delivery, error] {
	records := b.store.Read(store.KeyRange{Prefix: deliveryPrefix, Start: formatKey(deliveryPrefix, start), IsDescending: isDescending})
	lastCursor := b.lastCursor
	reached := max(max(start, 1)-1, b.evictedCursor)
	return func(yield func(Delivery, error) bool) {
		reportLoss := func(cursor uint64) bool {
			return isDescending || cursor <= reached || yield(Delivery{Cursor: cursor}, store.ErrCorrupt)
		}
		for record, err := range records {
			if errors.Is(err, store.ErrUnreadable) {
				yield(Delivery{}, err)
				return
			}
			entry, err := decodeDelivery(record)
			if entry.Cursor > lastCursor {
				continue
			}
			if !reportLoss(entry.previousCursor) || !yield(entry, err) {
				return
			}
			reached = max(reached, entry.Cursor)
		}
		reportLoss(lastCursor)
	}
}
