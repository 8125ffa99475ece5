package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

// restoreIDKey holds a random value that each restore replaces.
const restoreIDKey = "store/restore-id"

// GetRestoreID implements Store.
func (e *Engine) GetRestoreID() []byte {
	item := e.findItem(restoreIDKey)
	if item == nil {
		return nil
	}
	return append([]byte{1}, item.Value...) // a lost record still shows that there was a restore
}

// FindPendingRestore reports whether source was restored since its caller last wrote acknowledgement, which sets key.
// The caller writes that together with its reaction to the restore.
func FindPendingRestore(source Store, key string) (acknowledgement Operation, isPending bool) {
	restoreID := source.GetRestoreID()
	if restoreID == nil {
		return Operation{}, false
	}
	acknowledgedID, _ := source.Get(key) // after an error, the reaction is repeated
	return Operation{Key: key, Value: restoreID, UseReserve: true}, !bytes.Equal(acknowledgedID, restoreID)
}

// Importer changes a store that no node is using. Its methods block.
type Importer struct {
	engine     *Engine
	batch      []Operation
	batchBytes int64
}

// idleScheduler runs nothing, because WriteBlocking and Close do their work on the calling goroutine.
type idleScheduler struct{}

func (idleScheduler) Now() time.Duration          { return 0 }
func (idleScheduler) After(time.Duration, func()) {}
func (idleScheduler) Offload(_, _ func())         {}

// OpenImporter is Open without a Scheduler. A loss that it finds is reported again by the node's start.
func OpenImporter(config Config) (*Importer, error) {
	config.Scheduler = idleScheduler{}
	engine, err := Open(config)
	return &Importer{engine: engine}, err
}

// ForgetClose lets Open take a directory for which it returns ErrMixedBackup. It then reports the loss.
func ForgetClose(fileSystem files.System) error { return wal.ForgetClose(fileSystem) }

// AddRecord stores record, at the latest in MarkRestored. The caller must not modify its value afterwards.
func (i *Importer) AddRecord(record SnapshotRecord) error {
	i.batch = append(i.batch, Operation{Key: record.Key, Value: record.Value, Archive: record.IsArchived, isLost: record.IsLost})
	// A commit has the key three times; see wal.Item.GetCommitBytes.
	i.batchBytes += int64(len(record.Value) + 3*len(record.Key))
	if i.batchBytes < i.engine.config.SegmentBytes/4 {
		return nil
	}
	return i.writeBatch()
}

func (i *Importer) writeBatch() error {
	err := i.engine.WriteBlocking(i.batch...)
	i.batch, i.batchBytes = nil, 0
	return cmp.Or(err, i.engine.archiver.err)
}

// TakeSnapshot returns the records that the store had at its opening, and those that have been synced since.
func (i *Importer) TakeSnapshot() *Snapshot { return i.engine.TakeSnapshot() }

// MarkRestored syncs the added records and a new value for Store.GetRestoreID.
func (i *Importer) MarkRestored() error {
	restoreID := make([]byte, 16)
	_, err := io.ReadFull(i.engine.config.Entropy, restoreID)
	i.batch = append(i.batch, Operation{Key: restoreIDKey, Value: restoreID, UseReserve: true})
	return errors.Join(err, i.writeBatch())
}

// Close releases the files.
func (i *Importer) Close() error { return i.engine.Close() }
