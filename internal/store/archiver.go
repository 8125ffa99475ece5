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
	if a.engine.log.GetArchivedBytes() >= a.engine.config.SegmentBytes/2 && a.err == nil {
		a.startMove()
	}
}

// moveIfDue runs once per checkInterval.
func (a *archiver) moveIfDue() {
	e := a.engine
	isDue := a.hasMoreWork || a.err != nil || e.config.Scheduler.Now() >= a.dueAt
	if !isDue && e.space.isScarce() {
		isDue = e.space.getDiskSpace() == 0 || slices.ContainsFunc(a.listArchived(), func(item *wal.Item) bool { return item.Kind == entry.Deletion })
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

func (a *archiver) listArchived() []*wal.Item {
	return slices.DeleteFunc(a.engine.log.GetTable().Values(), func(item *wal.Item) bool { return !item.IsArchived })
}

// applyItems runs off the event loop.
func (a *archiver) applyItems(items []*wal.Item, checkpoint uint64) error {
	if len(items) == 0 {
		return nil
	}
	batch := make([]entry.Entry, len(items))
	for index, item := range items {
		batch[index] = item.Entry
	}
	return a.engine.archive.Apply(batch, checkpoint)
}

// moveItems returns those of items that the archive has taken. On a full disk it still takes deletions.
func (a *archiver) moveItems(items []*wal.Item, checkpoint uint64) ([]*wal.Item, error) {
	err := a.applyItems(items, checkpoint)
	if err == nil {
		return items, nil
	}
	deletions := slices.DeleteFunc(items, func(item *wal.Item) bool { return item.Kind != entry.Deletion })
	deletionErr := a.applyItems(deletions, 0)
	if deletionErr != nil {
		return nil, deletionErr
	}
	return deletions, err
}

func (a *archiver) startMove() {
	e := a.engine
	if a.isRunning {
		return
	}
	a.isRunning, a.hasMoreWork, a.dueAt = true, false, e.config.Scheduler.Now()+a.drawInterval()
	items, checkpoint := a.listArchived(), e.log.GetCheckpoint()
	isDiskScarce := e.space.getDiskSpace() < e.GetUsedBytes()/4
	var moveErr, compactionErr error
	var hasCompacted bool
	var archiveUsage archive.Usage
	var freeBytes int64
	e.offloadWork(func() {
		items, moveErr = a.moveItems(items, checkpoint)
		hasCompacted, compactionErr = e.archive.Compact(isDiskScarce)
		archiveUsage, freeBytes = e.archive.GetUsage(), e.space.takeSample()
	}, func() {
		for _, item := range items {
			e.log.ReleaseItem(item)
		}
		e.config.Counters["store_archived_records"] += uint64(len(items))
		e.prefetcher.discardOutdated(items)
		e.space.archiveUsage = archiveUsage
		e.space.recordSample(freeBytes)
		a.isRunning, a.hasMoreWork = false, a.hasMoreWork || hasCompacted
		a.handleError(moveErr, compactionErr)
		a.moveFullBatch()
	})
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
