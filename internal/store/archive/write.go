package archive

import (
	"errors"
	"slices"

	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
)

const (
	// chunkBytes bounds one sync, for which a commit of the log may have to wait.
	chunkBytes = 512 << 10
	// mergeRatio: an index is merged with the newer ones unless it has more than this many times their
	// entries, so the number of indexes is logarithmic.
	mergeRatio = 3
)

// chunkWriter appends to a file in synced chunks. Without a file, everything stays in buffer.
type chunkWriter struct {
	file         files.File
	buffer       []byte
	flushedBytes int64
	err          error
}

func (w *chunkWriter) getOffset() int64 { return w.flushedBytes + int64(len(w.buffer)) }

func (w *chunkWriter) flushFullChunk() {
	if len(w.buffer) >= chunkBytes && w.file != nil {
		w.err = w.flushChunk()
	}
}

// flushChunk syncs the buffer, and returns the first error of the writer.
func (w *chunkWriter) flushChunk() error {
	if w.err == nil && len(w.buffer) > 0 {
		w.err = files.WriteAndSync(w.file, w.buffer, w.flushedBytes)
	}
	w.flushedBytes, w.buffer = w.getOffset(), w.buffer[:0]
	return w.err
}

// Apply stores batch, whose keys must ascend strictly, and checkpoint, atomically and durably. After an error
// the batch may be applied or not. Deletions need no free space; other entries leave Config.FileBytes free
// for Compact.
func (a *Archive) Apply(batch []entry.Entry, checkpoint uint64) error {
	return a.runWrite(func(next *version) error {
		next.checkpoint = max(next.checkpoint, checkpoint)
		added := slices.DeleteFunc(slices.Clone(batch), func(candidate entry.Entry) bool { return candidate.Kind == entry.Deletion })
		spareBytes, err := a.checkSpace(added, a.config.FileBytes)
		if err == nil {
			err = a.removeKeys(next, batch)
		}
		if err != nil {
			return err
		}
		return a.addEntries(next, added, a.appendDueTombstones(next, spareBytes))
	})
}

// runWrite lets change edit a copy of the current version, and commits the copy.
func (a *Archive) runWrite(change func(next *version) error) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if a.isClosed {
		return errClosed
	}
	err := a.saveManifest()
	if err != nil {
		return err
	}
	a.clearUncommitted()
	next, earlierMerge := a.current.clone(), a.merge
	err = change(next)
	if err != nil {
		a.areFileEndsClear = false
		if a.merge != earlierMerge || files.IsDiskFull(a.config.FileSystem, err) { // it has sources in next, or its file takes needed space
			a.merge = nil
		}
		return errors.Join(err, a.removeUnlisted())
	}
	a.publishVersion(next)
	return a.saveManifest()
}

// GetAvailableBytes returns the size of the entries that Apply would take now.
func (a *Archive) GetAvailableBytes() int64 {
	spareBytes, _ := a.checkSpace(nil, 0) // after an error it is negative
	return spareBytes - a.config.FileBytes
}

// checkSpace returns the free space that adding entries would leave, or files.ErrNoSpace if that is less than keptBytes.
func (a *Archive) checkSpace(entries []entry.Entry, keptBytes int64) (int64, error) {
	spareBytes, err := a.config.FileSystem.GetFreeBytes()
	spareBytes -= 3 * a.config.BlockBytes
	for _, added := range entries {
		spareBytes -= added.GetSizeBytes()
	}
	if err == nil && len(entries) > 0 && spareBytes < keptBytes {
		err = files.ErrNoSpace
	}
	return spareBytes, err
}

// removeKeys marks the live record of each key of sorted as dead in next.
func (a *Archive) removeKeys(next *version, sorted []entry.Entry) error {
	var removed []reference
	cursors := a.newCursors(next.indexes, true)
	for _, replacement := range sorted {
		live, index, err := a.findLive(cursors, replacement.Key)
		if err != nil {
			return err
		}
		if index != nil {
			index.liveCount--
			removed, a.dueTombstones[live.address.getFileNumber()] = append(removed, live), true
		}
	}
	next.markDead(removed)
	return nil
}

// addEntries writes sorted and its index. It merges older indexes into that, as far as spareBytes allows,
// and leaves a large merge to Compact.
func (a *Archive) addEntries(next *version, sorted []entry.Entry, spareBytes int64) error {
	references, err := a.appendSorted(next, sorted)
	if err != nil {
		return err
	}
	_, start := a.merge.findSources(next.indexes)
	start += selectMergeStart(next.indexes[start:], int64(len(references)), spareBytes)
	limitedStart := a.limitMerge(next.indexes, start, int64(len(references)))
	if len(references) > 0 {
		next.indexes = append(next.indexes, newMemoryIndex(references))
	}
	if limitedStart < len(next.indexes) {
		merged, err := a.mergeIndexes(next, next.indexes[limitedStart:])
		if err != nil {
			return err
		}
		next.indexes = append(next.indexes[:limitedStart], merged)
	}
	if start < limitedStart {
		return a.startMerge(next.indexes[start:])
	}
	return nil
}

func (f *indexFile) needsRewrite() bool {
	return f.liveCount < f.entryCount/2 || f.source.contents.Load().isInMemory
}

// selectMergeStart returns the position from which indexes are merged with addedCount new entries.
func selectMergeStart(indexes []indexFile, addedCount, spareBytes int64) int {
	start, mergedCount := len(indexes), addedCount
	for position, index := range slices.Backward(indexes) {
		spareBytes -= index.sizeBytes
		if spareBytes < 0 {
			break
		}
		if index.needsRewrite() || start == position+1 && index.liveCount <= mergeRatio*mergedCount {
			start = position
		}
		mergedCount += index.liveCount
	}
	return start
}

// mergeIndexes writes the references of sources that are live in next to a new file.
func (a *Archive) mergeIndexes(next *version, sources []indexFile) (indexFile, error) {
	number, file, err := a.createFile(indexExtension)
	if err != nil {
		return indexFile{}, err
	}
	writer := indexWriter{chunkWriter: chunkWriter{file: file}}
	err = a.visitReferences(sources, "", false, func(candidate reference) bool {
		if next.isLive(candidate.address) {
			writer.addReference(candidate)
		}
		return writer.err == nil
	})
	merged, finishErr := a.finishIndex(&writer, number)
	merged.firstAddress, merged.lastAddress = sources[0].firstAddress, sources[len(sources)-1].lastAddress
	return merged, errors.Join(err, finishErr)
}

// finishIndex syncs the index of writer, and returns it without its addresses.
func (a *Archive) finishIndex(writer *indexWriter, number uint64) (indexFile, error) {
	rootOffset := writer.appendRoot()
	return indexFile{
		number: number, entryCount: writer.entryCount, liveCount: writer.entryCount, rootOffset: rootOffset, sizeBytes: writer.getOffset(),
		source: newIndexSource(&indexContents{reader: writer.file, blocks: writer.blocks}),
	}, errors.Join(writer.flushChunk(), a.config.FileSystem.Sync())
}

func (a *Archive) createFile(extension string) (uint64, files.File, error) {
	number := a.nextNumber
	a.nextNumber++
	file, err := a.openFile(files.FormatName(number, extension))
	return number, file, err
}

func (a *Archive) openFile(name string) (files.File, error) {
	if file := a.openFiles[name]; file != nil {
		return file, nil
	}
	file, err := a.config.FileSystem.Open(name)
	if err == nil {
		a.openFiles[name] = file
	}
	return file, err
}
