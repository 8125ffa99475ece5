package archive

import (
	"cmp"
	"errors"
	"slices"

	"github.com/vuhara/swarmnet/internal/store/entry"
)

// A data file is rewritten once 1/garbageDivisor of it is dead, or 1/scarceGarbageDivisor when space is scarce.
const (
	garbageDivisor       = 2
	scarceGarbageDivisor = 16
)

// Compact rewrites one data file that is damaged or has much dead space, or an index that was rebuilt, and
// advances a large merge of indexes. It reports whether there was such work. It also writes the tombstones that are due.
func (a *Archive) Compact(isSpaceScarce bool) (bool, error) {
	hasCompacted, err := a.compactFile(isSpaceScarce)
	hasMerged, mergeErr := a.advanceMerge()
	return hasCompacted || hasMerged, errors.Join(err, mergeErr)
}

func (a *Archive) compactFile(isSpaceScarce bool) (hasCompacted bool, err error) {
	if !a.isCompactionDue(isSpaceScarce) {
		return false, nil
	}
	err = a.runWrite(func(next *version) (err error) {
		if freeBytes, err := a.checkSpace(nil, 0); err == nil {
			a.appendDueTombstones(next, freeBytes) // precedes the evacuation, whose dead extents are not yet true
		}
		var moved []entry.Entry
		if source := a.selectSource(next, isSpaceScarce); source != nil {
			hasCompacted = true
			moved, err = a.evacuateFile(next, source)
		}
		spareBytes, spaceErr := a.checkSpace(moved, 0)
		if err != nil || spaceErr != nil {
			return cmp.Or(err, spaceErr)
		}
		return a.addEntries(next, moved, spareBytes)
	})
	return hasCompacted && err == nil, err
}

func (a *Archive) isCompactionDue(isSpaceScarce bool) bool {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	isRebuilt := func(index indexFile) bool { return index.source.contents.Load().isInMemory }
	canWriteTombstone := len(a.dueTombstones) > 0 && a.GetAvailableBytes() >= a.config.BlockBytes
	return canWriteTombstone || a.selectSource(a.current, isSpaceScarce) != nil || a.merge == nil && slices.ContainsFunc(a.current.indexes, isRebuilt)
}

// selectSource returns the data file of v that is due for a rewrite and cheapest to move, or nil.
func (a *Archive) selectSource(v *version, isSpaceScarce bool) (selected *dataFile) {
	for position := range v.dataFiles {
		file := &v.dataFiles[position]
		minDeadBytes := max(file.sizeBytes, a.config.FileBytes) / garbageDivisor
		if isSpaceScarce {
			minDeadBytes = max(file.sizeBytes/scarceGarbageDivisor, 4*a.config.BlockBytes)
		}
		isDue := (file.deadBytes >= minDeadBytes || file.isDamaged.Load()) && !slices.Contains(a.unreadableFiles, file.number)
		if isDue && (selected == nil || file.getLiveBytes() < selected.getLiveBytes()) {
			selected = file
		}
	}
	return selected
}

// evacuateFile marks all of source as dead in next, and returns its live records in key order. A damaged
// record has the kind Lost.
func (a *Archive) evacuateFile(next *version, source *dataFile) (entries []entry.Entry, err error) {
	records, isComplete, err := a.readLiveRecords(*source)
	for _, record := range records {
		entries = append(entries, record.Entry)
	}
	if err == nil && !isComplete {
		err = a.visitReferences(next.indexes, "", false, func(candidate reference) bool {
			if candidate.address.getFileNumber() == source.number && source.isLive(candidate.address.getOffset()) {
				entries = append(entries, entry.Entry{Key: candidate.key, Kind: entry.Lost})
			}
			return true
		})
	}
	if err != nil {
		a.unreadableFiles = append(a.unreadableFiles, source.number)
		return nil, err
	}
	// An intact record precedes the Lost entry of its key, and is the one that stays.
	slices.SortStableFunc(entries, func(a, b entry.Entry) int { return cmp.Compare(a.Key, b.Key) })
	entries = slices.CompactFunc(entries, func(a, b entry.Entry) bool { return a.Key == b.Key })
	err = a.removeKeys(next, entries)
	source.dead, source.deadBytes = []extent{{0, source.sizeBytes}}, source.sizeBytes
	return entries, err
}
