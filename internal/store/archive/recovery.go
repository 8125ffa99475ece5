package archive

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/vuhara/swarmnet/internal/store/files"
)

// recoverVersion sets a.current from the manifest, and opens every file.
func (a *Archive) recoverVersion(mustExist bool) error {
	names, err := a.config.FileSystem.List()
	if err != nil {
		return err
	}
	existing, err := a.openExisting(names)
	if err != nil {
		return err
	}
	a.current, err = a.manifest.loadNewest(names)
	switch {
	case err != nil:
		return err
	case a.current == nil:
		// The second copy is created after the first is synced.
		if mustExist || len(existing) > 0 || slices.Contains(names, manifestNames[0]) && slices.Contains(names, manifestNames[1]) {
			a.reportLoss("both copies of the archive's manifest are damaged or missing")
		}
		return a.adoptDataFiles(existing)
	}
	return a.openListed()
}

// openExisting opens the archive's files among names, and returns the data files.
func (a *Archive) openExisting(names []string) (dataFiles []dataFile, err error) {
	for _, name := range names {
		for _, extension := range []string{dataExtension, indexExtension} {
			number, isValid := files.ParseName(name, extension)
			if !isValid {
				continue
			}
			file, err := a.openNumbered(number, extension)
			if err != nil {
				return nil, err
			}
			if extension == dataExtension {
				dataFiles = append(dataFiles, dataFile{number: number, file: file, isDamaged: new(atomic.Bool)})
			}
		}
	}
	return dataFiles, nil
}

func (a *Archive) openNumbered(number uint64, extension string) (files.File, error) {
	a.nextNumber = max(a.nextNumber, number+1)
	return a.openFile(files.FormatName(number, extension))
}

// openListed opens the files of a.current. A missing one is created empty, and so counts as damaged.
func (a *Archive) openListed() (err error) {
	for position := range a.current.dataFiles {
		listed := &a.current.dataFiles[position]
		listed.isDamaged = new(atomic.Bool)
		listed.file, err = a.openNumbered(listed.number, dataExtension)
		if err != nil {
			return err
		}
		sizeBytes, err := listed.file.GetSize()
		if err != nil {
			return err
		}
		a.isTruncated = a.isTruncated || sizeBytes < listed.getLiveEnd()
	}
	for position := range a.current.indexes {
		listed := &a.current.indexes[position]
		file, err := a.openNumbered(listed.number, indexExtension)
		if err == nil {
			err = a.loadRoot(listed, file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// adoptDataFiles sets a.current without a manifest. Of the intact records that no tombstone lists, the newest of
// each key is live.
func (a *Archive) adoptDataFiles(dataFiles []dataFile) (err error) {
	a.current = &version{dataFiles: dataFiles}
	var references []reference
	for position := range dataFiles {
		file := &dataFiles[position]
		file.sizeBytes, err = file.file.GetSize()
		file.sizeBytes = files.AlignUp(file.sizeBytes, a.config.BlockBytes)
		data, readErr := file.readContents(file.file)
		if err != nil || readErr != nil {
			return cmp.Or(err, readErr)
		}
		for _, record := range decodeUndeletedRecords(file.number, data) {
			references = append(references, record.getReference())
		}
	}
	references = selectNewest(references)
	if len(references) > 0 {
		a.current.indexes = []indexFile{newMemoryIndex(references)}
	}
	slices.SortFunc(references, func(a, b reference) int { return cmp.Compare(a.address, b.address) })
	for position := range dataFiles {
		file := &dataFiles[position]
		gaps := []extent{{0, file.sizeBytes}}
		for ; len(references) > 0 && references[0].address.getFileNumber() == file.number; references = references[1:] {
			live := references[0].getExtent()
			gaps[len(gaps)-1].end = live.start
			gaps = append(gaps, extent{live.end, file.sizeBytes})
		}
		file.markDead(gaps...)
		a.dueTombstones[file.number] = true // for the records that only a newer one has replaced
	}
	return nil
}
