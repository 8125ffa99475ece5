package archive

import (
	"errors"
	"slices"

	"github.com/vuhara/swarmnet/internal/store/files"
)

// One call merges at most about Config.FileBytes / mergeStepDivisor entries, which is a quarter of a million.
const mergeStepDivisor = 8

// pendingMerge is a merge of indexes that is too large for one call. Apply continues between its steps, because the records
// that wait for the archive are in memory, and the store refuses new ones once those reach their limit.
//
// Its sources are adjacent indexes that no other merge takes. They only lose live entries meanwhile, so the result has every
// one that is left. No manifest lists its file before the last step, so a crash costs only the work.
type pendingMerge struct {
	sourceNumbers []uint64
	number        uint64
	writer        indexWriter
	nextKey       string
	isComplete    bool
}

func (a *Archive) getMergeStepCount() int64 { return a.config.FileBytes / mergeStepDivisor }

// findSources returns the bounds of the sources of m in indexes. m may be nil.
func (m *pendingMerge) findSources(indexes []indexFile) (start, end int) {
	for position := 0; m != nil && position < len(indexes); position++ {
		if slices.Contains(m.sourceNumbers, indexes[position].number) {
			if end == 0 {
				start = position
			}
			end = position + 1
		}
	}
	return start, end
}

// limitMerge returns the position, at least start, from which indexes can be merged at once with addedCount new entries.
func (a *Archive) limitMerge(indexes []indexFile, start int, addedCount int64) int {
	position, count := len(indexes), addedCount
	for ; position > start; position-- {
		if count += indexes[position-1].entryCount; count > a.getMergeStepCount() {
			break
		}
	}
	return position
}

// startMerge plans the merge of sources, unless another is pending.
func (a *Archive) startMerge(sources []indexFile) (err error) {
	if a.merge != nil {
		return nil
	}
	started := &pendingMerge{}
	for _, source := range sources {
		started.sourceNumbers = append(started.sourceNumbers, source.number)
	}
	started.number, started.writer.file, err = a.createFile(indexExtension)
	if err == nil {
		a.merge = started
	}
	return err
}

// advanceMerge does one step of the pending merge, and reports whether there was one. An error ends the merge.
func (a *Archive) advanceMerge() (hasAdvanced bool, _ error) {
	isComplete, hasAdvanced, err := a.runMergeStep()
	if !isComplete || err != nil {
		return hasAdvanced, err
	}
	return true, a.runWrite(func(next *version) error {
		finished := a.merge
		if finished == nil {
			return nil
		}
		a.merge = nil
		start, end := finished.findSources(next.indexes)
		if start == end {
			return nil
		}
		var liveCount int64
		for _, source := range next.indexes[start:end] {
			liveCount += source.liveCount
		}
		merged, err := a.finishIndex(&finished.writer, finished.number)
		merged.firstAddress, merged.lastAddress = next.indexes[start].firstAddress, next.indexes[end-1].lastAddress
		merged.liveCount = min(liveCount, merged.entryCount)
		next.indexes = slices.Replace(next.indexes, start, end, merged)
		return err
	})
}

func (a *Archive) runMergeStep() (isComplete, hasAdvanced bool, err error) {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	m := a.merge
	if m == nil || a.isClosed {
		return false, false, nil
	}
	if m.isComplete {
		return true, true, nil
	}
	m.isComplete = true
	start, end := m.findSources(a.current.indexes)
	remainingCount := a.getMergeStepCount()
	err = a.visitReferences(a.current.indexes[start:end], m.nextKey, false, func(candidate reference) bool {
		if remainingCount--; remainingCount < 0 && candidate.key != m.nextKey { // the entries of one key stay in one step
			m.nextKey, m.isComplete = candidate.key, false
			return false
		}
		if m.nextKey = candidate.key; a.current.isLive(candidate.address) {
			m.writer.addReference(candidate)
		}
		return m.writer.err == nil
	})
	if err = errors.Join(err, m.writer.err); err != nil {
		a.merge = nil
		if a.manifest.isCurrent { // otherwise saveManifest removes its file
			err = errors.Join(err, a.removeUnlisted())
		}
	}
	return m.isComplete, err == nil, err
}

// getFileName returns "" if m is nil.
func (m *pendingMerge) getFileName() string {
	if m == nil {
		return ""
	}
	return files.FormatName(m.number, indexExtension)
}
