package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/vuhara/swarmnet/internal/store/archive"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

// Engine implements Store on one directory. A write waits in queue, is committed to log, and, if it is
// archived, later moves to archive with many others. A read looks in that order.
type Engine struct {
	config    Config
	meter     *meteredFileSystem
	queue     writeQueue
	postponed postponedWrites
	log       *wal.Log
	archive   *archive.Archive

	space      spaceBudget
	committer  committer
	archiver   archiver
	prefetcher prefetcher
	reads      readScheduler
	monitor    monitor
	isClosed   bool
	// isBlocking is set during WriteBlocking, which leaves the callbacks of other writes in deferredWrites.
	isBlocking     bool
	deferredWrites []write
}

// Open recovers the store in config.FileSystem, converts an earlier format, or creates an empty store. It
// blocks, and takes ownership of the file system. Damage does not make it fail; GetFault names it.
func Open(config Config) (*Engine, error) {
	e := &Engine{config: config.applyDefaults(), queue: writeQueue{latest: map[string]*wal.Item{}}}
	e.space.engine, e.committer.engine, e.archiver.engine, e.prefetcher.engine, e.monitor.engine = e, e, e, e, e
	e.reads = readScheduler{engine: e, byID: map[readID]*archiveRead{}}
	salvaging := files.WithSalvage(config.FileSystem, &e.monitor.readFailureCount)
	e.meter, e.committer.probeDisk = &meteredFileSystem{System: salvaging}, salvaging.ProbeDisk
	err := e.recoverFiles()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store: %w", err), config.FileSystem.Close())
	}
	e.space.archiveUsage, e.space.exhaustedAtBytes = e.archive.GetUsage(), math.MaxInt64
	e.space.recordSample(e.space.takeSample())
	e.archiver.dueAt = e.config.Scheduler.Now() + firstMoveDelay
	e.monitor.scheduleCheck()
	if e.HasLostWrites() {
		e.config.Scheduler.After(0, e.monitor.removeLossFile)
	}
	return e, nil
}

func (e *Engine) recoverFiles() error {
	config := e.config
	recovery, err := wal.Read(wal.Config{
		FileSystem: e.meter, Entropy: config.Entropy, Counters: config.Counters, Logger: config.Logger, ProbeDisk: e.committer.probeDisk,
		SegmentBytes: config.SegmentBytes, BlockBytes: config.BlockBytes,
	})
	if err != nil {
		return err
	}
	err = errors.Join(e.monitor.readLossFile(), e.prepareConversion(recovery))
	if err != nil {
		return errors.Join(err, recovery.Close())
	}
	e.archive, err = archive.Open(archive.Config{FileSystem: e.meter, FileBytes: config.SegmentBytes, BlockBytes: config.BlockBytes}, recovery.HasArchiveFormat())
	if err != nil {
		return errors.Join(err, recovery.Close())
	}
	generation := e.archive.GetGeneration()
	removeFormat2, err := e.archive.MigrateFormat2()
	if err != nil {
		return errors.Join(err, recovery.Close(), e.archive.Close(), e.undoConversion(recovery))
	}
	logLoss, err := recovery.Replay(wal.ArchiveState{Checkpoint: e.archive.GetCheckpoint(), Generation: generation, IsTruncated: e.archive.IsTruncated()})
	if err == nil {
		// Each step erases evidence that the steps before it need, and a start can end between any two.
		e.monitor.recordLoss(cmp.Or(e.archive.GetLoss(), logLoss))
		e.archiver.restoreReleased(recovery.ListReleased())
		e.archive.RepairManifest()
		e.log, err = recovery.OpenLog()
	}
	if err == nil && removeFormat2 != nil {
		err = e.commitConversion(removeFormat2)
	}
	if err != nil {
		return errors.Join(err, recovery.Close(), e.archive.Close())
	}
	e.meter.moveCounts(map[string]uint64{}) // the counters cover the running store
	return nil
}

// GetUsedBytes returns the size of the live keys and values, including queued and archived ones.
func (e *Engine) GetUsedBytes() int64 {
	return e.log.GetLiveBytes() + e.queue.growthBytes + e.space.archiveUsage.LiveBytes
}

// GetFileBytes returns the size of the files, including garbage and spare segments.
func (e *Engine) GetFileBytes() int64 { return e.log.GetFileBytes() + e.space.archiveUsage.FileBytes }

// Close syncs the queued writes without running their callbacks, writes the records of removed files again, and
// releases the files.
func (e *Engine) Close() error {
	if e.isClosed {
		return nil
	}
	e.isClosed = true
	e.repeatPostponed()
	check := e.log.PlanScrub(false, func() {})
	check.Complete(check.Run())
	err := errors.Join(e.committer.drainAndSeal(), e.archiver.rewriteRemovedFiles())
	if e.log.HasUnsavedItems() || e.archive.HasUnsavedFile() {
		err = errors.Join(err, errors.New("the records of a damaged or removed file could not be written again"))
	}
	return errors.Join(err, e.archive.Close(), e.log.Close(), e.config.FileSystem.Close())
}

// offloadWork is Scheduler.Offload, except that done is not called after Close.
func (e *Engine) offloadWork(work, done func()) {
	e.config.Scheduler.Offload(work, func() {
		if !e.isClosed {
			e.meter.moveCounts(e.config.Counters)
			done()
		}
	})
}
