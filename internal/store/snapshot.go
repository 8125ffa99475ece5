package store

import (
	"cmp"

	"github.com/vuhara/swarmnet/internal/store/archive"
	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

// SnapshotRecord is a record with everything that an Importer needs to store it again.
type SnapshotRecord struct {
	Record
	IsArchived bool
	IsLost     bool // its value has failed its checksum; see ErrCorrupt
}

// Snapshot holds the synced records of one moment, which is the state that a power loss would have left. Its methods
// access the disk, and may run on any one goroutine.
type Snapshot struct {
	table   *wal.Table
	archive *archive.Archive
	release func() error
	loss    string
}

// TakeSnapshot runs on the event loop, and neither copies a record nor accesses the disk. Until Snapshot.Close, the space of deleted
// archived records does not return.
func (e *Engine) TakeSnapshot() *Snapshot {
	s := &Snapshot{table: e.log.GetTable().Copy(), loss: e.monitor.logLoss}
	s.archive, s.release = e.archive.OpenView()
	return s
}

// VisitRecords calls visit with each record, until that or a read fails.
func (s *Snapshot) VisitRecords(visit func(SnapshotRecord) error) (err error) {
	visitEntry := func(state entry.Entry, isArchived bool) bool {
		if state.Kind != entry.Deletion {
			err = visit(SnapshotRecord{Record{state.Key, state.Value}, isArchived, state.Kind == entry.Lost})
		}
		return err == nil
	}
	reader := rangeReader{archive: s.archive, hasMore: true}
	for reader.hasMore {
		if reader.readBatch(); reader.err != nil {
			return reader.err
		}
		for _, state := range reader.batch {
			if _, isReplaced := s.table.Get(state.Key); !isReplaced && !visitEntry(state, true) {
				return err
			}
		}
	}
	s.table.Scan(func(_ string, item *wal.Item) bool { return visitEntry(item.Entry, item.IsArchived) })
	return err
}

// GetLoss describes the damage that the store's start or VisitRecords has found, or returns "".
func (s *Snapshot) GetLoss() string { return cmp.Or(s.loss, s.archive.GetLoss()) }

// Close releases the files that only the snapshot needs.
func (s *Snapshot) Close() error { return s.release() }
