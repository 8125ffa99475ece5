package store

import (
	"errors"
	"fmt"

	"github.com/vuhara/swarmnet/internal/store/archive"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

const (
	// migrationBatchBytes is the size at which a Migration writes. A full disk can still take such a write.
	migrationBatchBytes = DefaultSegmentBytes / 16
	// conversionGrowthFactor bounds the space that the new form of a record of format 1 or 2 needs beside the old one.
	conversionGrowthFactor = 3
)

// Migration converts the records of an earlier format while a node starts. Its steps are synced in order and each is
// atomic, so the next start continues a conversion that has failed.
type Migration struct {
	Store      Store
	batch      []Operation
	batchBytes int
	err        error
}

// AddStep adds the operations that store the new form of a record and delete the old one.
func (m *Migration) AddStep(operations ...Operation) {
	for _, operation := range operations {
		m.batch, m.batchBytes = append(m.batch, operation), m.batchBytes+len(operation.Key)+len(operation.Value)
	}
	if m.batchBytes >= migrationBatchBytes {
		m.writeBatch()
	}
}

func (m *Migration) writeBatch() {
	if len(m.batch) > 0 && m.err == nil {
		m.batch[0].UseReserve = true
		m.err = m.Store.WriteBlocking(m.batch...)
	}
	m.batch, m.batchBytes = nil, 0
}

// Finish syncs the remaining steps. After an error the node must not start, because it would lack records.
func (m *Migration) Finish() error {
	m.writeBatch()
	if errors.Is(m.err, ErrFull) {
		return fmt.Errorf("convert the records of an earlier release, which needs more free disk space: %w", m.err)
	}
	if m.err != nil {
		return fmt.Errorf("convert the records of an earlier release: %w", m.err)
	}
	return nil
}

// WriteBlocking implements Store.
func (e *Engine) WriteBlocking(operations ...Operation) (result error) {
	e.isBlocking = true
	defer func() { e.isBlocking = false }()
	e.committer.scheduleStep() // runs the deferred callbacks
	e.space.recordSample(e.space.takeSample())
	next, _ := e.newWrite(func(err error) { result = err }, operations)
	next.isBlocking = true
	e.enqueueWrite(next)
	err := e.committer.drainQueue()
	if err != nil {
		return err
	}
	if e.archiver.hasFullBatch() && !e.archiver.isRunning {
		work, done := e.archiver.planMove()
		work()
		done()
	}
	return result
}

// undoConversion gives the space of an unfinished conversion of format 2 back. The earlier release may change its
// archive before the next attempt.
func (e *Engine) undoConversion(recovery *wal.Recovery) error {
	if recovery.HasArchiveFormat() {
		return nil
	}
	return archive.RemovePartialConversion(e.meter)
}

// commitConversion calls removeFormat2 once the earlier release refuses the directory. That release would otherwise
// start with an empty archive, for which the next undoConversion would remove the converted one.
func (e *Engine) commitConversion(removeFormat2 func() error) error {
	if err := e.log.RecordFormatVersion(); err != nil {
		return fmt.Errorf("convert the log, which needs %d bytes of free disk space: %w", e.config.SegmentBytes, err)
	}
	return removeFormat2()
}

// prepareConversion refuses a store of format 1 or 2 before anything is written, unless the disk has space for the
// conversion of the archive and for every Migration. The earlier release can then still open it.
func (e *Engine) prepareConversion(recovery *wal.Recovery) error {
	logBytes, err := recovery.GetUnconvertedBytes(), e.undoConversion(recovery)
	if logBytes == 0 || err != nil {
		return err
	}
	archiveBytes, err := archive.GetFormat2Bytes(e.meter)
	requiredBytes := archiveBytes + conversionGrowthFactor*logBytes + overheadSegmentCount*e.config.SegmentBytes
	if freeBytes := e.space.takeSample(); err == nil && freeBytes < requiredBytes {
		err = fmt.Errorf("the conversion from an earlier format needs %d bytes of free disk space, and %d are free", requiredBytes, freeBytes)
	}
	return err
}
