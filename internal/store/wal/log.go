// Package wal is a write-ahead log on preallocated, recycled segment files, together with the table of its
// live items. The table is in memory, so only recovery reads a value from the log.
//
// A Log is used on one goroutine. It does no I/O there: it plans jobs, of which the caller runs one at a time
// elsewhere, and only a completed job changes the table.
package wal

import (
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/tidwall/btree"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// Config holds the dependencies and sizes of a Log.
type Config struct {
	FileSystem files.System
	Entropy    io.Reader // source of segment salts
	Counters   mesh.Counters
	Logger     *slog.Logger
	ProbeDisk  func() error // tests the disk apart from the log's files
	// SegmentBytes is the size of a segment file. A larger commit gets a segment of its own size.
	SegmentBytes int64
	// BlockBytes aligns frames, so that a write never touches a disk block that holds synced data.
	BlockBytes int64
}

// Item is one record of the log. Its exported fields never change.
type Item struct {
	entry.Entry
	// IsArchived marks an item that waits for the archive. Such an item stays in the table even as a deletion.
	IsArchived bool
	segment    *segment // nil unless the item is in the table
	position   int      // in segment.items
}

// Table maps keys to items in key order. Its Copy takes constant time.
type Table = btree.Map[string, *Item]

// Job is one unit of disk work.
type Job struct {
	// Run accesses the disk, on any goroutine.
	Run func() error
	// Complete follows it on the goroutine of the Log.
	Complete func(error)
	// IsCommit marks the write of a frame. It must be run until it succeeds, or be abandoned.
	IsCommit bool
	// Abandon replaces Complete for a commit that has failed, and gives up the segment on which it did. The next
	// commit has the same number, which tells recovery to skip this one.
	Abandon func()
}

// Log is an open log.
type Log struct {
	segmentSet
	table                    Table
	liveBytes, archivedBytes int64 // of table, and of its archived items

	watermark           watermark
	isWatermarkUnsynced bool
	archiveGeneration   uint64
	pins                []pin

	lastFrameNumber uint64
	lastInventory   []byte // of the latest frame
	isSealed        bool
	buffer          []byte // frame encoding, owned by the running job
	// hasStaleHeaders is set while the head has only its first frame. The headers follow with the next write,
	// so that no crash tears them together with that frame.
	hasStaleHeaders bool
	// sweepSequence is the head's sequence at the latest committed write. On a full disk, compaction
	// stops after that segment, because a second pass would free nothing.
	sweepSequence uint64
	// relocationDebtBytes is how far the latest relocation exceeded the background rate, as a large record
	// does. Each commit repays the rate, and background compaction waits until it is zero.
	relocationDebtBytes int64
	scrubCount          int
	scrubbedSequence    uint64
	recentBytes         int64 // of commits; each scrub decays it
}

// GetTable returns the live items. The caller may read and copy the table, but not change it.
func (l *Log) GetTable() *Table { return &l.table }

// GetLiveBytes returns the size of the live items.
func (l *Log) GetLiveBytes() int64 { return l.liveBytes }

// GetArchivedBytes returns the size of the live items that wait for the archive.
func (l *Log) GetArchivedBytes() int64 { return l.archivedBytes }

// GetCheckpoint identifies the latest commit. Once the archive has all archived items of the present table,
// recovery with this checkpoint skips them.
func (l *Log) GetCheckpoint() uint64 { return l.lastFrameNumber }

// applyItem updates the table with an item that is synced in target.
func (l *Log) applyItem(target *segment, item *Item) {
	var previous *Item
	if item.Kind == entry.Deletion && !item.IsArchived {
		previous, _ = l.table.Delete(item.Key)
	} else {
		previous, _ = l.table.Set(item.Key, item)
		target.addItem(item)
		l.chargeItem(item, 1)
	}
	if previous != nil {
		previous.segment.removeItem(previous)
		l.chargeItem(previous, -1)
	}
}

func (l *Log) chargeItem(item *Item, sign int64) {
	l.liveBytes += sign * item.GetSizeBytes()
	if item.IsArchived {
		l.archivedBytes += sign * item.GetSizeBytes()
	}
}

// ListArchived returns the live items that wait for the archive, oldest first.
func (l *Log) ListArchived() (items []*Item) {
	for _, current := range slices.Concat(l.pinned, l.active) {
		for _, item := range current.items {
			if item != nil && item.IsArchived {
				items = append(items, item)
			}
		}
	}
	return items
}

// ReleaseItems removes the items that the archive has since archiveGeneration from the table, unless later ones have
// replaced them.
func (l *Log) ReleaseItems(items []*Item, archiveGeneration uint64) {
	for _, item := range items {
		l.archiveGeneration = archiveGeneration
		if item.segment != nil {
			l.table.Delete(item.Key)
			item.segment.removeItem(item)
			l.chargeItem(item, -1)
		}
	}
}

// Close releases the segment files, but not the file system.
func (l *Log) Close() (err error) {
	for _, opened := range slices.Concat(l.pinned, l.active, l.spares, l.discarded) {
		err = errors.Join(err, opened.file.Close())
	}
	l.watermark.replaceIfRemoved(l.config)
	l.watermark.writeRecord(l.lastFrameNumber, watermarkBytes)
	return errors.Join(err, l.watermark.closeFile())
}
