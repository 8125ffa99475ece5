package archive

import (
	"bytes"
	"errors"

	"github.com/vuhara/swarmnet/internal/store/files"
)

// A removed file keeps its disk blocks while it is open. On a full disk those are the only space for its records, so
// the file is read into memory and closed before it is created again.

// memoryFile is a read-only files.File that holds the contents of a removed data file.
type memoryFile []byte

func (f memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f).ReadAt(buffer, offset)
}

func (memoryFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func (f memoryFile) GetSize() (int64, error)          { return int64(len(f)), nil }
func (memoryFile) Sync() error                        { return errors.ErrUnsupported }
func (memoryFile) Close() error                       { return nil }

// HasUnsavedFile reports whether VerifyNames has failed to write a removed data file again. It does not block.
func (a *Archive) HasUnsavedFile() bool { return a.hasUnsavedFile.Load() }

// restoreDataFiles writes the data files again that are not present, or that an earlier call has left in memory.
func (a *Archive) restoreDataFiles(isPresent func(name string) bool) {
	hasUnsavedFile := false
	for index := range a.current.dataFiles {
		file := &a.current.dataFiles[index]
		name := files.FormatName(file.number, dataExtension)
		if _, isInMemory := file.file.(memoryFile); isInMemory || !isPresent(name) {
			hasFailed := a.restoreDataFile(file, name) != nil
			file.isDamaged.Store(hasFailed) // prevents appends
			a.incidentCount.Add(1)
			hasUnsavedFile = hasUnsavedFile || hasFailed
		}
	}
	a.hasUnsavedFile.Store(hasUnsavedFile)
}

func (a *Archive) restoreDataFile(file *dataFile, name string) (err error) {
	contents, isInMemory := file.file.(memoryFile)
	if !isInMemory {
		contents, _, err = files.ReadPrefix(file.file, file.sizeBytes)
		if err != nil {
			return err
		}
		a.replaceOpenFile(file, name, contents)
	}
	restored, err := a.config.FileSystem.Open(name)
	if err != nil {
		return err
	}
	// A partial file stays, because it has some of the records and keeps its space for the next attempt.
	err = errors.Join(files.WriteAndSync(restored, contents, 0), a.config.FileSystem.Sync())
	if err != nil {
		return errors.Join(err, restored.Close())
	}
	a.replaceOpenFile(file, name, restored)
	return nil
}

func (a *Archive) replaceOpenFile(file *dataFile, name string, replacement files.File) {
	previous := file.file
	a.readMutex.Lock()
	file.file, a.openFiles[name] = replacement, replacement
	a.readMutex.Unlock()
	_ = previous.Close() // replacement has its contents
}
