package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

// restoreIDKey holds a random value that each restore replaces.
const restoreIDKey = "store/restore-id"

// maxReclaimCount bounds the attempts to make space for one batch, and the steps of each.
const maxReclaimCount = 16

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

func (idleScheduler) OffloadRead(work, _ func(), timeout time.Duration) bool {
	if timeout > 0 {
		work()
	}
	return timeout > 0
}

// OpenImporter is Open without a Scheduler. A loss that it finds is reported again by the node's start.
func OpenImporter(config Config) (*Importer, error) {
	config.Scheduler = idleScheduler{}
	engine, err := Open(config)
	if err == nil {
		engine.space.isImporting = true
	}
	return &Importer{engine: engine}, err
}

// ForgetClose lets Open take a directory for which it returns ErrMixedBackup. It then reports the loss.
func ForgetClose(fileSystem files.System) error { return wal.ForgetClose(fileSystem) }

// RecordLoss makes the next Open of fileSystem report loss.
func RecordLoss(fileSystem files.System, loss string) error { return writeLossFile(fileSystem, loss) }

// RecordMissingFiles is RecordLoss if the file system of config, a copy of a store's directory, lacks files of its log.
func RecordMissingFiles(config Config) error {
	config = config.applyDefaults()
	recovery, err := wal.Read(wal.Config{FileSystem: config.FileSystem, Counters: mesh.Counters{}, SegmentBytes: config.SegmentBytes, BlockBytes: config.BlockBytes})
	if err != nil {
		return err
	}
	if loss := recovery.DescribeMissingFiles(); loss != "" {
		err = RecordLoss(config.FileSystem, loss)
	}
	return errors.Join(err, recovery.Close())
}

// AddRecord stores record, at the latest in MarkRestored. The caller must not modify its value afterwards.
func (i *Importer) AddRecord(record SnapshotRecord) error {
	commitBytes := (&wal.Item{Entry: entry.Entry{Key: record.Key, Value: record.Value}}).GetCommitBytes()
	// A batch that ends where the log's head does wastes no more space than the node's own commits did.
	if headBytes := i.engine.log.GetHeadSpace(); len(i.batch) > 0 && i.batchBytes <= headBytes && i.batchBytes+commitBytes > headBytes {
		if err := i.writeBatch(); err != nil {
			return err
		}
	}
	i.batch = append(i.batch, Operation{Key: record.Key, Value: record.Value, Archive: record.IsArchived, isLost: record.IsLost})
	if i.batchBytes += commitBytes; i.batchBytes < i.engine.config.SegmentBytes/4 {
		return nil
	}
	return i.writeBatch()
}

func (i *Importer) writeBatch() error {
	e := i.engine
	err := e.WriteBlocking(i.batch...)
	for attempt := 0; errors.Is(err, ErrFull) && attempt < maxReclaimCount; attempt++ {
		if err = i.reclaimSpace(); err == nil {
			err = e.WriteBlocking(i.batch...)
		}
	}
	i.batch, i.batchBytes = nil, 0
	if errors.Is(e.archiver.err, files.ErrNoSpace) { // the log keeps those records, as on a node with a full disk
		return err
	}
	return cmp.Or(err, e.archiver.err)
}

// reclaimSpace does the work that a node with a full disk does in the background.
func (i *Importer) reclaimSpace() error {
	e := i.engine
	work, done := e.archiver.planMove()
	work()
	done()
	for range maxReclaimCount {
		job := e.log.PlanMaintenance()
		if job == nil {
			break
		}
		err := job.Run()
		if err != nil && job.IsCommit {
			return err
		}
		job.Complete(err)
	}
	if e.log.IsDiskFull() {
		if probe := e.log.PlanProbe(); probe != nil {
			probe.Complete(probe.Run())
		}
	}
	return nil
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
