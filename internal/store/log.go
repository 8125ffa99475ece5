package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Log is a Store on a sequence of preallocated segment files. It keeps keys in memory and values on
// disk. One disk job is in flight at a time, and only completed jobs change the index, so the event
// loop shares no mutable state with the job.
type Log struct {
	config Config
	archiveState
	syncTimer syncTimer

	index   map[string]*entry    // synced state
	pending map[string]Operation // latest queued operation of each key
	// pendingCounts holds the number of queued operations of each key in pending.
	pendingCounts map[string]int
	queue         []write
	callbackCount int   // writes in queue that have a callback
	queuedBytes   int64 // sum of write.sizeBytes over queue
	usedBytes     int64 // live bytes once queue is applied
	liveBytes     int64 // live bytes of index

	// reserveBytes is what writes with UseReserve have added since the disk last accepted data.
	reserveBytes int64

	active []*segment // in ascending sequence; the last one is the head
	spares []*segment
	// nextSequence and nextFileNumber are above every sequence and file number on disk.
	nextSequence, nextFileNumber uint64
	// sweepSequence is the head's sequence at the latest committed write. On a full disk, compaction
	// stops after that segment, because a second pass would free nothing.
	sweepSequence uint64
	// relocationDebtBytes is how far the latest relocation exceeded the background rate, as a large record
	// does. Each commit repays the rate, and background compaction waits until it is zero.
	relocationDebtBytes int64

	job        *diskJob
	jobMutex   sync.Mutex // held while job runs, so that Close can wait for it
	buffer     []byte     // frame encoding; guarded by jobMutex
	isDiskFull bool
	isFailing  bool // the latest attempt of job had an I/O error
	isClosed   bool

	isStepScheduled, isLazyTimerSet, isLazyDue, isProbeDue, isScrubDue bool
	// isSyncRequested is set from a write with SyncNow until the start of its commit.
	isSyncRequested bool

	runningPrefetch   *prefetch // during its probe and done
	loadingPrefetches []*prefetch

	scrubStart, scrubEnd location // range of the next scrub job
	corruptionObservers  []func(key string)
}

// entry locates the synced value of a key.
type entry struct {
	key         string
	segment     *segment // nil if the value is known to be corrupt
	offset      int64
	length      int64
	checksum    uint32
	frameOffset int64
}

// write is one call of Write.
type write struct {
	operations []Operation
	done       func(error)
	err        error
	sizeBytes  int64 // upper bound on its share of a frame
	growth     int64 // its change to usedBytes
}

func getRecordBytes(key string, valueBytes int64) int64 {
	return int64(len(key)) + valueBytes + recordOverheadBytes
}

// Write implements Store. The only error that done receives is ErrFull: an I/O error is retried,
// because the operations may have reached the disk.
func (l *Log) Write(done func(error), operations ...Operation) {
	operations = slices.Clone(operations)
	for index, operation := range operations {
		if operation.Archive {
			operations[index] = encodeStaged(operation)
			if l.getStoredBytes(operation.Key) > 0 {
				operations = append(operations, Operation{Key: operation.Key, Delete: true})
			}
		}
	}
	l.enqueue(write{operations: operations, done: done})
	if done != nil && !l.isSyncRequested && slices.ContainsFunc(operations, func(operation Operation) bool { return operation.SyncNow }) {
		l.isSyncRequested = true
		l.config.Scheduler.After(0, l.step)
	} else if l.isStepDue() {
		l.scheduleStep(0)
	}
	if done == nil && !l.isLazyTimerSet {
		l.isLazyTimerSet = true
		l.config.Scheduler.After(lazySyncDelay, func() {
			l.isLazyTimerSet, l.isLazyDue = false, len(l.queue) > 0
			l.scheduleStep(0)
		})
	}
}

// enqueue admits or refuses next. A refused write with a callback stays queued to keep the order of callbacks.
func (l *Log) enqueue(next write) {
	next.sizeBytes, next.growth = 0, 0
	var valueBytes, tombstoneBytes int64
	var usesReserve, addsStaged bool
	for index, operation := range next.operations {
		sizeBytes := getRecordBytes(operation.Key, int64(len(operation.Value)))
		next.sizeBytes += sizeBytes
		valueBytes += int64(len(operation.Value))
		usesReserve = usesReserve || operation.UseReserve || operation.IsUrgent && sizeBytes <= MaxUrgentBytes
		if isStagedDeletion(operation) {
			tombstoneBytes += sizeBytes
		} else if operation.Archive {
			addsStaged = true
		}
		if !isOverwritten(next.operations, index) {
			next.growth -= l.getStoredBytes(operation.Key)
			if !operation.Delete {
				next.growth += sizeBytes
			}
		}
	}
	if !l.admitWrite(next.growth-tombstoneBytes, valueBytes, usesReserve, addsStaged) {
		l.config.Counters["store_refused_writes"]++
		if next = (write{done: next.done, err: ErrFull}); next.done == nil {
			return
		}
	}
	for _, operation := range next.operations {
		l.pending[operation.Key] = operation
		l.pendingCounts[operation.Key]++
	}
	if next.done != nil {
		l.callbackCount++
	}
	l.usedBytes += next.growth
	l.queuedBytes += next.sizeBytes
	l.queue = append(l.queue, next)
}

// admitWrite reports whether a write fits the capacity and the disk, and charges it to the reserve if it needs that.
func (l *Log) admitWrite(growth, valueBytes int64, usesReserve, addsStaged bool) bool {
	freeBytes := l.getFreeCapacity()
	if usesReserve {
		freeBytes += l.config.CapacityBytes / reserveDivisor
	}
	isDiskBlocked, isArchiveBlocked := l.isRefusingData(), l.stagedBytes >= maxStagedBytes
	if !isDiskBlocked && !isArchiveBlocked {
		l.reserveBytes = 0
	}
	switch {
	case growth > 0 && growth > freeBytes, isDiskBlocked && valueBytes > l.config.SegmentBytes/8:
		return false
	case growth <= 0, !isDiskBlocked && (!isArchiveBlocked || !addsStaged):
		return true
	case !usesReserve || l.reserveBytes+growth > l.config.SegmentBytes/4:
		return false
	}
	l.reserveBytes += growth
	return true
}

func (l *Log) getFreeCapacity() int64 { return l.config.CapacityBytes - l.GetUsedBytes() }

// isRefusingData reports whether the disk is full, failing, or maxQueuedBytes behind.
func (l *Log) isRefusingData() bool {
	return l.isDiskFull || l.isFailing || l.queuedBytes >= maxQueuedBytes
}

// isOverwritten reports whether one of the next few operations has the key of operations[index].
// Missing a distant duplicate only skews usedBytes until the queue is next empty.
func isOverwritten(operations []Operation, index int) bool {
	following := operations[index+1 : min(index+16, len(operations))]
	return slices.ContainsFunc(following, func(later Operation) bool { return later.Key == operations[index].Key })
}

// readmitQueue applies the current limits to the queued writes. No disk job may be in flight.
func (l *Log) readmitQueue() {
	queue := l.queue
	l.reserveBytes = 0
	l.queue, l.callbackCount, l.queuedBytes, l.usedBytes = nil, 0, 0, l.liveBytes
	clear(l.pending)
	clear(l.pendingCounts)
	for _, queued := range queue {
		l.enqueue(queued)
	}
}

// dequeue removes the first count writes, which are synced or refused, and runs their callbacks.
func (l *Log) dequeue(count int) {
	finished := l.queue[:count]
	l.queue = l.queue[count:]
	for _, queued := range finished {
		l.queuedBytes -= queued.sizeBytes
		if queued.done != nil {
			l.callbackCount--
		}
		for _, operation := range queued.operations {
			if l.pendingCounts[operation.Key]--; l.pendingCounts[operation.Key] == 0 {
				delete(l.pendingCounts, operation.Key)
				delete(l.pending, operation.Key)
			}
		}
	}
	if len(l.queue) == 0 {
		l.usedBytes, l.isLazyDue = l.liveBytes, false
	}
	for _, queued := range finished {
		if queued.done != nil && !l.isClosed {
			queued.done(queued.err)
		}
	}
	clear(finished)
}

// getStoredBytes returns the share of usedBytes that key has.
func (l *Log) getStoredBytes(key string) int64 {
	if operation, isPending := l.pending[key]; isPending {
		if operation.Delete {
			return 0
		}
		return getRecordBytes(key, int64(len(operation.Value)))
	}
	if found := l.index[key]; found != nil && found.segment != nil {
		return getRecordBytes(key, found.length)
	}
	return 0
}

// apply updates the index with a synced record of target.
func (l *Log) apply(target *segment, synced *record) {
	if moved := synced.source; moved != nil && !synced.isCorrupt {
		moved.segment.liveCount--
		moved.segment, moved.offset, moved.frameOffset = target, synced.offset, synced.frameOffset
		target.addEntry(moved)
		return
	}
	if previous := l.index[synced.Key]; previous != nil && previous.segment != nil {
		l.liveBytes -= getRecordBytes(previous.key, previous.length)
		previous.segment.liveCount--
		previous.segment = nil
	}
	switch {
	case synced.isCorrupt:
		l.index[synced.Key] = &entry{key: synced.Key}
	case synced.Delete:
		delete(l.index, synced.Key)
	default:
		added := &entry{synced.Key, target, synced.offset, synced.length, synced.checksum, synced.frameOffset}
		l.index[synced.Key] = added
		if synced.Archive {
			l.stageRecord(decodeStaged(synced.Key, synced.Value))
		}
		l.liveBytes += getRecordBytes(added.key, added.length)
		target.addEntry(added)
	}
}

// Get implements Store. The caller must not modify the value.
func (l *Log) Get(key string) ([]byte, error) {
	if operation, isPending := l.pending[key]; isPending {
		if operation.Delete {
			return nil, ErrNotFound
		}
		return operation.Value, nil
	}
	found := l.index[key]
	if found == nil {
		return l.getArchived(key)
	}
	value, err := l.readSynced(key, found)
	if errors.Is(err, ErrCorrupt) {
		l.config.Counters["store_corrupt_reads"]++
	}
	return value, err
}

func (e *entry) readValue() ([]byte, error) {
	if e.segment == nil {
		return nil, ErrCorrupt
	}
	value := make([]byte, e.length)
	if count, err := e.segment.file.ReadAt(value, e.offset); count < len(value) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if computeChecksum(value) != e.checksum {
		return nil, ErrCorrupt
	}
	return value, nil
}

// readValues calls visit with the value of each live entry, in order. Entries that are adjacent in a
// segment share one read.
func readValues(entries []*entry, visit func(index int, value []byte, err error)) {
	const maxGapBytes = 4096
	for start, end := 0, 0; start < len(entries); start = end {
		first, last := entries[start], entries[start]
		for end = start + 1; end < len(entries) && entries[end].segment == first.segment && entries[end].offset <= last.offset+last.length+maxGapBytes; end++ {
			last = entries[end]
		}
		span := make([]byte, last.offset+last.length-first.offset)
		count, _ := first.segment.file.ReadAt(span, first.offset) // After an error, each value is read by itself.
		for index := start; index < end; index++ {
			current := entries[index]
			if value := span[current.offset-first.offset:][:current.length]; count == len(span) && computeChecksum(value) == current.checksum {
				visit(index, value, nil)
			} else {
				value, err := current.readValue()
				visit(index, value, err)
			}
		}
	}
}

// Scan implements Store.
func (l *Log) Scan(prefix string, visit func(key string, value []byte)) {
	for _, key := range slices.Compact(appendKeys(appendKeys(nil, l.index, prefix), l.pending, prefix)) {
		if isStagingKey(key) {
			continue
		}
		if value, err := l.Get(key); err == nil {
			if _, isShared := l.pending[key]; isShared {
				value = slices.Clone(value)
			}
			visit(key, value)
		}
	}
}

// appendKeys adds the keys of table that have prefix to keys, and sorts the result.
func appendKeys[V any](keys []string, table map[string]V, prefix string) []string {
	for key := range table {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// GetFreeBytes implements Store. It returns 0 while the disk is full, failing or stalled.
func (l *Log) GetFreeBytes() int64 {
	if l.isRefusingData() {
		return 0
	}
	return max(0, l.getFreeCapacity())
}

// GetUsedBytes returns the size of the live keys and values, including queued and archived ones.
func (l *Log) GetUsedBytes() int64 { return l.usedBytes + l.archivedBytes }

// GetFileBytes returns the size of the segment files, including garbage and spare segments.
func (l *Log) GetFileBytes() (fileBytes int64) {
	for _, current := range slices.Concat(l.active, l.spares) {
		fileBytes += current.sizeBytes
	}
	return fileBytes
}
