package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/store/archive"
	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

// firstMoveDelay is short, so that a process that restarts often moves its records too.
const firstMoveDelay = 5 * time.Second

// archiver moves archived records from the log to the archive, and compacts and verifies the archive. Its
// syncs are on no request's path. A move that a crash interrupts is repeated.
type archiver struct {
	engine    *Engine
	isRunning bool
	dueAt     time.Duration
	// hasMoreWork is set while compaction makes progress, or damage awaits its repair.
	hasMoreWork bool
	err         error // of the latest move
}

// moveFullBatch starts a move ahead of its time, unless the archive is failing.
func (a *archiver) moveFullBatch() {
	if a.hasFullBatch() && a.err == nil {
		a.startMove()
	}
}

func (a *archiver) hasFullBatch() bool {
	return a.engine.log.GetArchivedBytes() >= a.engine.config.SegmentBytes/2
}

// moveIfDue runs once per checkInterval.
func (a *archiver) moveIfDue() {
	e := a.engine
	isDue := a.hasMoreWork || a.err != nil || e.config.Scheduler.Now() >= a.dueAt
	if !isDue && e.space.isScarce() {
		isDue = e.space.getDiskSpace() == 0 || slices.ContainsFunc(e.log.ListArchived(), func(item *wal.Item) bool { return item.Kind == entry.Deletion })
	}
	if isDue {
		a.startMove()
	}
}

// drawInterval returns between half and all of Config.ArchiveInterval, so that the stores of one disk do not move together.
func (a *archiver) drawInterval() time.Duration {
	var draw [1]byte
	_, _ = a.engine.config.Entropy.Read(draw[:]) // any value will do
	return a.engine.config.ArchiveInterval / 512 * (512 - time.Duration(draw[0]))
}

// applyItems runs off the event loop. It sorts items by key.
func (a *archiver) applyItems(items []*wal.Item, checkpoint uint64) error {
	if len(items) == 0 {
		return nil
	}
	slices.SortFunc(items, func(a, b *wal.Item) int { return cmp.Compare(a.Key, b.Key) })
	batch := make([]entry.Entry, len(items))
	for index, item := range items {
		batch[index] = item.Entry
	}
	return a.engine.archive.Apply(batch, checkpoint)
}

// moveItems returns those of oldestFirst that the archive has taken, in key order. On a nearly full disk those are the
// deletions and the oldest values that fit, whose segments the log can then free.
func (a *archiver) moveItems(oldestFirst []*wal.Item, checkpoint uint64) ([]*wal.Item, error) {
	items := slices.Clone(oldestFirst)
	err := a.applyItems(items, checkpoint)
	if err == nil {
		return items, nil
	}
	var availableBytes int64
	if errors.Is(err, files.ErrNoSpace) {
		availableBytes = a.engine.archive.GetAvailableBytes()
	}
	items = items[:0]
	for _, item := range oldestFirst {
		if item.Kind != entry.Deletion {
			availableBytes -= item.GetSizeBytes()
		}
		if item.Kind == entry.Deletion || availableBytes >= 0 {
			items = append(items, item)
		}
	}
	partialErr := a.applyItems(items, 0)
	if partialErr != nil {
		return nil, partialErr
	}
	return items, err
}

func (a *archiver) startMove() {
	if !a.isRunning {
		work, done := a.planMove()
		a.engine.offloadWork(work, func() {
			done()
			a.moveFullBatch()
		})
	}
}

// planMove returns a move's disk work, and what follows it on the event loop.
func (a *archiver) planMove() (work, done func()) {
	e := a.engine
	a.isRunning, a.hasMoreWork, a.dueAt = true, false, e.config.Scheduler.Now()+a.drawInterval()
	items, checkpoint := e.log.ListArchived(), e.log.GetCheckpoint()
	isDiskScarce := e.space.getDiskSpace() < e.GetUsedBytes()/4
	var moveErr, compactionErr error
	var hasCompacted bool
	var archiveUsage archive.Usage
	var freeBytes int64
	var generation uint64
	work = func() {
		items, moveErr = a.moveItems(items, checkpoint)
		generation = e.archive.GetGeneration()
		hasCompacted, compactionErr = e.archive.Compact(isDiskScarce)
		archiveUsage, freeBytes = e.archive.GetUsage(), e.space.takeSample()
	}
	return work, func() {
		e.log.ReleaseItems(items, generation)
		e.config.Counters["store_archived_records"] += uint64(len(items))
		e.reads.discardOutdated(items)
		e.space.archiveUsage = archiveUsage
		e.space.recordSample(freeBytes)
		a.isRunning, a.hasMoreWork = false, a.hasMoreWork || hasCompacted
		a.handleError(moveErr, compactionErr)
	}
}

// restoreReleased gives the archive those of released that it lacks, during Open.
func (a *archiver) restoreReleased(released []wal.ReleasedItem) {
	e := a.engine
	var batch []entry.Entry
	var err error
	for _, item := range released {
		if item.IsAfterCheckpoint {
			batch = append(batch, item.Entry)
		} else if item.Kind == entry.Value {
			isIntact, readErr := e.archive.HasIntactRecord(item.Key)
			if readErr == nil && !isIntact {
				batch = append(batch, item.Entry)
			}
		}
	}
	if len(batch) > 0 {
		err = e.archive.Apply(batch, 0)
	}
	if err != nil {
		e.monitor.recordLoss("the archive lacks records and cannot be written: " + err.Error())
	}
}

// rewriteRemovedFiles runs during Close, which ends the access to such files. If another program has taken their
// space, the log gives up spare segments.
func (a *archiver) rewriteRemovedFiles() (err error) {
	e := a.engine
	hasWork := e.archive.VerifyNames()
	e.archive.VerifyManifests()
	for ; e.archive.HasUnsavedFile(); e.archive.VerifyNames() {
		removal := e.log.PlanSpareRemoval()
		if removal == nil {
			break
		}
		removal.Complete(removal.Run())
	}
	for hasWork {
		hasWork, err = e.archive.Compact(false)
	}
	return err
}

func (a *archiver) handleError(moveErr, compactionErr error) {
	e := a.engine
	if errors.Is(errors.Join(moveErr, compactionErr), files.ErrNoSpace) {
		e.log.ReleaseSpare()
	}
	if err := cmp.Or(moveErr, compactionErr); err != nil && a.err == nil {
		e.config.Counters["store_archive_errors"]++
		e.config.Logger.Error("archive write failed and will be retried", "error", err)
	}
	a.err = cmp.Or(moveErr, compactionErr)
}
