package store

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

// write is one call of Write.
type write struct {
	items []*wal.Item // nil if the write was refused
	done  func(error)
	err   error
	// isAwaited makes the write start a commit.
	isAwaited, usesReserve bool
	isBlocking             bool // see WriteBlocking
	isIncoming             bool
	leavesMaydayReserve    bool
	isOwnText              bool
	urgentCount            int64
	// commitBytes is the write's share of a commit, and growthBytes its change to the size of the live records.
	commitBytes, growthBytes int64
	queuedAt                 time.Duration
}

// writeQueue holds the writes that are not yet synced, in order.
type writeQueue struct {
	writes                   []write
	latest                   map[string]*wal.Item // the last queued item of each key
	awaitedCount             int
	commitBytes, growthBytes int64
}

func (q *writeQueue) pushWrite(next write) {
	for _, item := range next.items {
		q.latest[item.Key] = item
	}
	q.writes = append(q.writes, next)
	q.chargeWrite(&next, 1)
}

func (q *writeQueue) chargeWrite(charged *write, sign int) {
	q.commitBytes += int64(sign) * charged.commitBytes
	q.growthBytes += int64(sign) * charged.growthBytes
	if charged.isAwaited {
		q.awaitedCount += sign
	}
}

// popWrites removes the first count writes and returns them.
func (q *writeQueue) popWrites(count int) []write {
	popped := q.writes[:count]
	q.writes = q.writes[count:]
	for index := range popped {
		q.chargeWrite(&popped[index], -1)
		for _, item := range popped[index].items {
			if q.latest[item.Key] == item {
				delete(q.latest, item.Key)
			}
		}
	}
	return popped
}

// selectBatch returns the items of the first writeCount writes: at least one, and else at most limitBytes.
func (q *writeQueue) selectBatch(limitBytes int64) (items []*wal.Item, writeCount int) {
	items = make([]*wal.Item, 0, len(q.latest))
	for _, queued := range q.writes {
		limitBytes -= queued.commitBytes
		if limitBytes < 0 && len(items) > 0 {
			break
		}
		items, writeCount = append(items, queued.items...), writeCount+1
	}
	return items, writeCount
}

// Write implements Store. The only error that done receives is ErrFull: an I/O error is retried,
// because the operations may have reached the disk.
func (e *Engine) Write(done func(error), operations ...Operation) {
	next, syncsNow := e.newWrite(done, operations)
	e.enqueueWrite(next)
	e.committer.scheduleCommit(syncsNow && next.isAwaited)
}

func (e *Engine) newWrite(done func(error), operations []Operation) (next write, syncsNow bool) {
	next = write{items: make([]*wal.Item, len(operations)), done: done, isAwaited: done != nil, queuedAt: e.config.Scheduler.Now()}
	isLazy := false
	for index, operation := range operations {
		item := &wal.Item{Entry: entry.Entry{Key: operation.Key, Value: operation.Value}, IsArchived: operation.Archive}
		if operation.Delete {
			item.Kind, item.Value = entry.Deletion, nil
		}
		if operation.isLost {
			item.Kind, item.Value = entry.Lost, nil
		}
		if operation.IsUrgent {
			next.urgentCount, next.isIncoming = next.urgentCount+1, next.isIncoming || operation.IsIncoming
			next.leavesMaydayReserve, next.isOwnText = next.leavesMaydayReserve || operation.LeavesMaydayReserve, next.isOwnText || operation.IsOwnText
		}
		next.items[index], isLazy = item, isLazy || operation.IsLazy
		next.isAwaited = next.isAwaited || operation.StartsSync || operation.SyncNow
		next.usesReserve, syncsNow = next.usesReserve || operation.UseReserve, syncsNow || operation.SyncNow
	}
	next.isAwaited = next.isAwaited && !isLazy
	return next, syncsNow
}

// enqueueWrite admits or refuses next. A refused write with a callback stays queued to keep the order of callbacks.
func (e *Engine) enqueueWrite(next write) {
	next.commitBytes, next.growthBytes = 0, 0
	var valueBytes int64
	for _, item := range next.items {
		next.commitBytes += item.GetCommitBytes()
		valueBytes += int64(len(item.Value))
		if item.Kind != entry.Deletion {
			next.growthBytes += item.GetSizeBytes()
		}
		if previous := e.findItem(item.Key); previous != nil && previous.Kind != entry.Deletion {
			next.growthBytes -= previous.GetSizeBytes()
		}
	}
	if !e.space.admitsWrite(&next, valueBytes) {
		e.config.Counters["store_refused_writes"]++
		if next.done == nil && next.usesReserve {
			e.postponed.addWrite(next)
		}
		next = write{done: next.done, err: ErrFull, isAwaited: next.done != nil, isBlocking: next.isBlocking, queuedAt: next.queuedAt}
	}
	e.postponed.dropReplaced(next.items)
	if next.done != nil || len(next.items) > 0 {
		e.queue.pushWrite(next)
	}
}

// readmitQueue applies the current limits to the queued writes. No commit may be in flight.
func (e *Engine) readmitQueue() {
	postponed := e.postponed.takeWrites() // they are newer than the queued writes of their keys
	for _, queued := range slices.Concat(e.queue.popWrites(len(e.queue.writes)), postponed) {
		e.enqueueWrite(queued)
	}
}

// finishWrites removes the first count writes, which are synced or refused, and runs their callbacks.
func (e *Engine) finishWrites(count int) {
	finished := e.queue.popWrites(count)
	if len(e.deferredWrites) > 0 {
		finished, e.deferredWrites = append(e.deferredWrites, finished...), nil
	}
	for _, queued := range finished {
		switch {
		case queued.done == nil || e.isClosed:
		case e.isBlocking && !queued.isBlocking:
			e.deferredWrites = append(e.deferredWrites, queued)
		default:
			queued.done(queued.err)
		}
	}
	clear(finished)
}
