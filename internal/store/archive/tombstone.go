package archive

import (
	"errors"
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// A tombstone is a record without a key, whose value lists the dead extents of its own data file before it. It is
// itself dead, and ends with its file. Tombstones let the data files alone determine the live records; only
// adoptDataFiles relies on them.
//
// Invariant: a tombstone lists only records that a synced write has replaced or deleted, or that a saved manifest has
// moved. It is therefore true even if the change that wrote it is never committed.
const tombstoneKind entry.Kind = 0x80

// decodeUndeletedRecords returns the intact records in data, the contents of the data file with number, that none
// of its tombstones lists.
func decodeUndeletedRecords(number uint64, data []byte) (records []locatedEntry) {
	var tombstones []dataFile
	for record := range decodeRecords(number, data) {
		if record.Kind != tombstoneKind {
			records = append(records, record)
			continue
		}
		var listed dataFile
		listed.readDeadExtents(wire.NewReader(record.Value))
		tombstones = append(tombstones, listed)
	}
	return slices.DeleteFunc(records, func(record locatedEntry) bool {
		return slices.ContainsFunc(tombstones, func(listed dataFile) bool { return !listed.isLive(record.address.getOffset()) })
	})
}

// lacksTombstone reports whether data, the contents of f, has a dead record that no intact tombstone lists.
func (f *dataFile) lacksTombstone(data []byte) bool {
	return slices.ContainsFunc(decodeUndeletedRecords(f.number, data), func(record locatedEntry) bool { return !f.isLive(record.address.getOffset()) })
}

// appendTombstone syncs a tombstone at the end of file, if it takes at most maxBytes.
func (a *Archive) appendTombstone(file *dataFile, maxBytes int64) error {
	record := locatedEntry{entry.Entry{Kind: tombstoneKind, Value: file.appendDeadExtents(nil)}, newAddress(file.number, file.sizeBytes)}
	data := files.PadToBlock(record.appendTo(nil), 0, a.config.BlockBytes)
	if int64(len(data)) > maxBytes {
		return files.ErrNoSpace
	}
	err := files.WriteAndSync(file.file, data, file.sizeBytes)
	if err == nil {
		file.markDead(extent{file.sizeBytes, file.sizeBytes + int64(len(data))})
		file.sizeBytes += int64(len(data))
	}
	return err
}

// appendDueTombstones writes the tombstones of a.dueTombstones to the files of next, and returns what they leave of
// spareBytes. They leave Config.FileBytes to Compact. One that fails stays due and fails no deletion, because
// deletions are what frees a full disk.
func (a *Archive) appendDueTombstones(next *version, spareBytes int64) int64 {
	for _, number := range slices.Sorted(maps.Keys(a.dueTombstones)) {
		file := next.findDataFile(number)
		if file == nil || file.getLiveBytes() == 0 { // removeUnlisted removes it
			delete(a.dueTombstones, number)
			continue
		}
		// A write beyond the end of a truncated file would hide the truncation from Open.
		sizeBytes, err := file.file.GetSize()
		previousBytes := file.sizeBytes
		if err == nil && sizeBytes >= file.getLiveEnd() && a.appendTombstone(file, spareBytes-a.config.FileBytes) == nil {
			spareBytes -= file.sizeBytes - previousBytes
			delete(a.dueTombstones, number)
		}
	}
	return spareBytes
}

// retireDataFile appends a tombstone for all of an unlisted data file that a view still reads.
func (a *Archive) retireDataFile(number uint64, file files.File) {
	sizeBytes, err := file.GetSize()
	if err != nil || a.retiredFiles[number] {
		return
	}
	sizeBytes = files.AlignUp(sizeBytes, a.config.BlockBytes)
	retired := dataFile{number: number, file: file, sizeBytes: sizeBytes, dead: []extent{{0, sizeBytes}}}
	a.retiredFiles[number] = a.appendTombstone(&retired, a.config.BlockBytes) == nil
}

// clearUncommitted overwrites with zeros what an interrupted or failed change has left beyond the end of the data
// files. No tombstone would list those records when their keys are deleted.
func (a *Archive) clearUncommitted() {
	if a.areFileEndsClear {
		return
	}
	var errs error
	for _, file := range a.current.dataFiles {
		sizeBytes, err := file.file.GetSize()
		if err == nil && sizeBytes > file.sizeBytes {
			err = files.WriteAndSync(file.file, make([]byte, sizeBytes-file.sizeBytes), file.sizeBytes)
		}
		errs = errors.Join(errs, err)
	}
	a.areFileEndsClear = errs == nil
}
