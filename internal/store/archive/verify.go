package archive

import (
	"errors"

	"github.com/vuhara/swarmnet/internal/store/files"
)

// The checks read the medium and the directory, while the repairs read the open files through the page cache. Damage
// that a check finds therefore costs nothing as long as the file is open and its pages are cached.

// Verify reads the manifests and the next file in turn, the newest data file first, so that damage is found before a
// reader meets it.
func (a *Archive) Verify() {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	dataFiles, indexes := a.current.dataFiles, a.current.indexes
	if a.isClosed {
		return
	}
	a.unreadableFiles = nil
	a.repairManifests()
	if len(dataFiles) == 0 {
		return
	}
	position := a.verifyCount % (len(dataFiles) + len(indexes))
	a.verifyCount++
	if position < len(dataFiles) {
		a.verifyDataFile(dataFiles[len(dataFiles)-1-position])
	} else {
		a.verifyIndex(&indexes[position-len(dataFiles)])
	}
}

func (a *Archive) verifyDataFile(file dataFile) {
	var data []byte
	err := files.ReadUncached(a.config.FileSystem, files.FormatName(file.number, dataExtension), func(medium files.File) (err error) {
		data, err = file.readContents(medium)
		return err
	})
	if err != nil {
		a.countIncident(err)
		return
	}
	if file.lacksTombstone(data) { // it is damaged, or the disk was full, or the file is of format 3 or 4
		a.dueTombstones[file.number] = true
	}
	if _, isComplete := file.decodeLiveRecords(data); !isComplete {
		file.isDamaged.Store(true)
		_, _, err = a.readLiveRecords(file) // reports a loss unless the page cache has the records
		a.incidentCount.Add(1)
	}
	a.countIncident(err)
}

func (a *Archive) verifyIndex(index *indexFile) {
	contents := index.source.contents.Load()
	if contents.isInMemory {
		return
	}
	err := files.ReadUncached(a.config.FileSystem, files.FormatName(index.number, indexExtension), func(medium files.File) error {
		_, err := readBlock(medium, index.getRoot())
		for position := 0; position < len(contents.blocks) && err == nil; position++ {
			_, err = readBlock(medium, contents.blocks[position])
		}
		return err
	})
	if errors.Is(err, errDamagedBlock) || errors.Is(err, files.ErrUnreadable) {
		err = a.rebuildIndex(index, contents)
	}
	a.countIncident(err)
}

// VerifyManifests writes a manifest again that is damaged, missing or from an older copy of the directory.
func (a *Archive) VerifyManifests() {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if !a.isClosed {
		a.repairManifests()
	}
}

func (a *Archive) repairManifests() {
	a.manifest.verifyCopies()
	_ = a.saveManifest() // Apply reports a failure that lasts.
}

// VerifyNames writes the files again that were removed from the directory. It leaves an index to Compact, and reports that.
func (a *Archive) VerifyNames() (hasMissingIndex bool) {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if a.isClosed {
		return false
	}
	isPresent := files.ListPresent(a.config.FileSystem)
	a.restoreDataFiles(isPresent)
	if a.merge != nil && !isPresent(a.merge.getFileName()) {
		a.merge = nil // the next change starts it again
	}
	for position := range a.current.indexes {
		index := &a.current.indexes[position]
		if contents := index.source.contents.Load(); !contents.isInMemory && !isPresent(files.FormatName(index.number, indexExtension)) {
			hasMissingIndex = true
			a.countIncident(a.rebuildIndex(index, contents))
		}
	}
	if !isPresent(manifestNames[0]) || !isPresent(manifestNames[1]) {
		a.repairManifests()
	}
	return hasMissingIndex
}
