// Package archive is an ordered key-value database that keeps its records out of memory, and in which
// damage costs only the damaged records.
//
// Data files hold the records, each with its key and checksum, and are only appended to. Index files map
// sorted keys to addresses in them. The manifest lists the files and their dead byte ranges, so each key has
// one live record. Every key is thus stored twice: an index names the records that a data file has lost. Each data
// file also has tombstones for its own dead records, so both an index and the manifest can be rebuilt from the data files.
// journal/storage-engine.md gives the reasons.
package archive

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vuhara/swarmnet/internal/store/files"
)

var errClosed = errors.New("the archive is closed")

// Config holds the dependencies and sizes of an Archive.
type Config struct {
	FileSystem files.System
	// FileBytes is the size at which a data file takes no more records.
	FileBytes int64
	// BlockBytes aligns appends, so that none touches a disk block that holds synced data.
	BlockBytes int64
}

// Archive is an open database. Its methods are safe for concurrent use, and block on the disk.
type Archive struct {
	config Config

	// readMutex is held for reading while current's files are read. Replacing current takes both mutexes.
	readMutex readLock
	current   *version
	isClosed  bool

	writeMutex sync.Mutex
	manifest   manifest
	// openFiles holds the files of current, and those that await removal.
	openFiles   map[string]files.File
	nextNumber  uint64
	verifyCount int
	// unreadableFiles are the data files that Compact skips until the next Verify.
	unreadableFiles []uint64
	// unwritableFile is the latest data file on which an append failed with an I/O error. It takes no more records.
	unwritableFile uint64
	isTruncated    bool
	// dueTombstones has the numbers of the data files with dead records that no tombstone lists.
	dueTombstones map[uint64]bool
	// retiredFiles is true for each unlisted data file that retireDataFile has written to.
	retiredFiles     map[uint64]bool
	areFileEndsClear bool          // see clearUncommitted
	merge            *pendingMerge // or nil

	viewCount      atomic.Int64 // see OpenView
	hasRecords     atomic.Bool
	hasUnsavedFile atomic.Bool
	loss           atomic.Pointer[string]
	incidentCount  atomic.Uint64
}

// Open opens the archive in config.FileSystem, or creates an empty one. With mustExist, a missing archive
// counts as a loss.
func Open(config Config, mustExist bool) (*Archive, error) {
	a := &Archive{
		config: config, manifest: manifest{config: config}, openFiles: map[string]files.File{}, nextNumber: 1,
		dueTombstones: map[uint64]bool{}, retiredFiles: map[uint64]bool{},
	}
	err := a.recoverVersion(mustExist)
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	a.publishVersion(a.current)
	return a, nil
}

// RepairManifest makes both copies of the manifest equal after Open. On a full disk the archive is readable all the
// same, and Apply repeats this.
func (a *Archive) RepairManifest() {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if !a.manifest.hadEqualCopies {
		_ = a.saveManifest()
	}
}

// Usage is the size of an archive.
type Usage struct {
	// LiveBytes counts the live records and their index entries, and FileBytes the whole files.
	LiveBytes, FileBytes int64
}

// GetUsage returns the present size.
func (a *Archive) GetUsage() Usage {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	usage := Usage{FileBytes: a.manifest.fileBytes[0] + a.manifest.fileBytes[1]}
	for _, file := range a.current.dataFiles {
		usage.LiveBytes += file.getLiveBytes()
		usage.FileBytes += file.sizeBytes
	}
	for _, index := range a.current.indexes {
		usage.LiveBytes += index.sizeBytes * index.liveCount / index.entryCount
		usage.FileBytes += index.sizeBytes
	}
	return usage
}

// GetCheckpoint returns the highest checkpoint that was passed to Apply.
func (a *Archive) GetCheckpoint() uint64 {
	a.readMutex.RLock()
	defer a.readMutex.RUnlock()
	return a.current.checkpoint
}

// GetGeneration returns the number of the durable version. It grows with each change.
func (a *Archive) GetGeneration() uint64 {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	return a.manifest.savedGeneration
}

// IsTruncated reports whether Open found a data file missing, or too short for its live records.
func (a *Archive) IsTruncated() bool { return a.isTruncated }

// HasRecords reports whether a read would access the disk. It does not block.
func (a *Archive) HasRecords() bool { return a.hasRecords.Load() }

// GetLoss describes the first loss of records that was found since Open, or returns "". It does not block.
func (a *Archive) GetLoss() string {
	if loss := a.loss.Load(); loss != nil {
		return *loss
	}
	return ""
}

func (a *Archive) reportLoss(detail string) { a.loss.CompareAndSwap(nil, &detail) }

// GetIncidentCount returns the number of failed reads and rebuilt indexes since Open. It does not block.
func (a *Archive) GetIncidentCount() uint64 { return a.incidentCount.Load() }

func (a *Archive) countIncident(err error) {
	if err != nil {
		a.incidentCount.Add(1)
	}
}

// publishVersion shows next to readers. It is durable after saveManifest.
func (a *Archive) publishVersion(next *version) {
	next.dataFiles = slices.DeleteFunc(next.dataFiles, func(file dataFile) bool { return file.getLiveBytes() == 0 })
	next.indexes = slices.DeleteFunc(next.indexes, func(index indexFile) bool { return index.liveCount == 0 })
	a.readMutex.Lock()
	defer a.readMutex.Unlock()
	a.current, a.manifest.isCurrent = next, false
	a.hasRecords.Store(len(next.indexes) > 0)
}

// Close waits for the running calls and releases the files, but not the file system.
func (a *Archive) Close() (err error) {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	a.readMutex.Lock()
	defer a.readMutex.Unlock()
	for _, file := range a.openFiles {
		err = errors.Join(err, file.Close())
	}
	a.isClosed, a.openFiles = true, nil
	return err
}
