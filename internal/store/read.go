package store

import (
	"iter"

	"github.com/vuhara/swarmnet/internal/store/archive"
	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

// The archive is read in batches that start small and grow up to these limits. No lock is held while the
// reader handles a batch.
const (
	maxReadBatchCount = 256
	maxReadBatchBytes = 1 << 20
)

// findItem returns the latest item of key that is in memory, or nil.
func (e *Engine) findItem(key string) *wal.Item {
	if queued := e.queue.latest[key]; queued != nil {
		return queued
	}
	synced, _ := e.log.GetTable().Get(key)
	return synced
}

func getValue(state entry.Entry) ([]byte, error) {
	switch state.Kind {
	case entry.Value:
		return state.Value, nil
	case entry.Deletion:
		return nil, ErrNotFound
	default:
		return nil, ErrCorrupt
	}
}

// Get implements Store.
func (e *Engine) Get(key string) ([]byte, error) {
	if queued := e.queue.latest[key]; queued != nil {
		return getValue(queued.Entry)
	}
	return e.GetSynced(key)
}

// GetSynced implements Store.
func (e *Engine) GetSynced(key string) ([]byte, error) {
	if item, _ := e.log.GetTable().Get(key); item != nil {
		return getValue(item.Entry)
	}
	if !e.archive.HasRecords() {
		return nil, ErrNotFound
	}
	return e.prefetcher.getArchived(key)
}

// readArchive reads the disk, on any goroutine.
func readArchive(source *archive.Archive, id readID) (result readResult) {
	if id.batchLimit == 0 {
		var state entry.Entry
		if state, result.err = source.Get(id.key); result.err == nil {
			result.value, result.err = getValue(state)
		}
		return result
	}
	count, totalBytes := 0, int64(0)
	result.batch, result.err = source.ReadBatch(id.key, id.keys.IsDescending, func(key string, sizeBytes int64) bool {
		if !id.keys.contains(key) {
			return false
		}
		result.nextKey, result.hasMore = key, count == id.batchLimit || totalBytes >= maxReadBatchBytes
		count, totalBytes = count+1, totalBytes+sizeBytes
		return !result.hasMore
	})
	return result
}

// Read implements Store.
func (e *Engine) Read(keys KeyRange) iter.Seq2[Record, error] {
	snapshot := e.log.GetTable().Copy()
	for key, queued := range e.queue.latest {
		if !keys.IsSyncedOnly && keys.contains(key) {
			snapshot.Set(key, queued)
		}
	}
	return func(yield func(Record, error) bool) {
		reader := rangeReader{archive: e.archive, keys: keys, yield: yield, isOpen: true, nextKey: keys.getFirstKey(), hasMore: !keys.IsResidentOnly}
		if keys.IsOnLoop && e.archive.HasRecords() {
			reader.reads = &e.reads
		}
		scan := snapshot.Ascend
		if keys.IsDescending {
			scan = snapshot.Descend
		}
		scan(reader.nextKey, func(key string, item *wal.Item) bool {
			if !keys.contains(key) {
				return false
			}
			reader.yieldArchived(item)
			if !keys.IsResidentOnly || !item.IsArchived {
				reader.yieldEntry(item.Entry)
			}
			return reader.isOpen
		})
		reader.yieldArchived(nil)
	}
}

// rangeReader merges the archive's records of a range with those in memory.
type rangeReader struct {
	archive    *archive.Archive
	reads      *readScheduler // nil unless the reader runs on the event loop
	keys       KeyRange
	yield      func(Record, error) bool
	isOpen     bool // yield may be called
	batch      []entry.Entry
	batchLimit int
	// After batch, the archive continues at nextKey if hasMore, or has failed with err.
	nextKey string
	hasMore bool
	err     error
}

func (r *rangeReader) yieldEntry(state entry.Entry) {
	if r.isOpen && state.Kind != entry.Deletion {
		value, err := getValue(state)
		r.isOpen = r.yield(Record{state.Key, value}, err)
	}
}

// yieldArchived yields the archive's records before limit, and skips the one that limit replaces. A nil limit
// yields all.
func (r *rangeReader) yieldArchived(limit *wal.Item) {
	for r.isOpen {
		switch {
		case len(r.batch) > 0 && limit != nil && r.keys.compare(r.batch[0].Key, limit.Key) >= 0:
			if r.batch[0].Key == limit.Key {
				r.batch = r.batch[1:]
			}
			return
		case len(r.batch) > 0:
			r.yieldEntry(r.batch[0])
			r.batch = r.batch[1:]
		case r.err != nil:
			r.yield(Record{}, r.err)
			r.isOpen = false
		case r.hasMore:
			r.readBatch()
		default:
			return
		}
	}
}

func (r *rangeReader) readBatch() {
	r.batchLimit = min(max(2, 4*r.batchLimit), maxReadBatchCount)
	var result readResult
	if id := (readID{r.nextKey, r.keys, r.batchLimit}); r.reads != nil {
		result = r.reads.readOnLoop(id)
	} else {
		result = readArchive(r.archive, id)
	}
	r.batch, r.nextKey, r.hasMore, r.err = result.batch, result.nextKey, result.hasMore, result.err
}
