package field

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/identity"
)

const (
	// directoryMarkerName is a file that holds the directory's ID and the file's own ID. In a copy, the latter is wrong.
	directoryMarkerName = "directory.marker"
	maxMarkerBytes      = 256
	// birthTimeResolution is what FAT and exFAT store. They may report finer times until the next mount.
	birthTimeResolution = 10 * time.Millisecond
)

// trackDirectory returns the ID of dataDirectory. It replaces the marker at each start and stop, so that a restore
// which skips unchanged files, or overwrites them in place, also leaves a marker with a wrong file ID.
func (p *process) trackDirectory(dataDirectory string) string {
	directoryID := loadDirectoryID(dataDirectory)
	if directoryID == "" {
		return ""
	}
	replaceMarker := func() error {
		if err := writeDirectoryMarker(dataDirectory, directoryID); err != nil { // the previous marker yields the same ID
			p.logger.Warn("cannot replace "+directoryMarkerName+"; a restore over this data directory may count as a restart", "error", err.Error())
		}
		return nil
	}
	p.tasks.Go(func() { _ = replaceMarker() })
	p.closers = append(p.closers, replaceMarker)
	return directoryID
}

// loadDirectoryID returns a value that outlasts a power loss, and differs between dataDirectory and any file-by-file
// copy of it. It is empty if the marker cannot be created or read.
func loadDirectoryID(dataDirectory string) string {
	path := filepath.Join(dataDirectory, directoryMarkerName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) { // an empty file needs no free block
		if os.WriteFile(path, nil, 0o600) != nil || identity.SyncPath(path) != nil || identity.SyncPath(dataDirectory) != nil {
			return ""
		}
	}
	directoryID, _ := readDirectoryMarker(path)
	return directoryID
}

// readDirectoryMarker returns the recorded directory ID. For an empty, copied or damaged marker it returns the marker's
// file ID, which needs no write and so also works on a full disk.
func readDirectoryMarker(path string) (string, error) {
	marker, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = marker.Close() }()
	fileID, statErr := getFileID(marker)
	content, err := io.ReadAll(io.LimitReader(marker, maxMarkerBytes))
	if err = cmp.Or(statErr, err); err != nil {
		return "", err
	}
	if fields := strings.Fields(string(content)); len(fields) == 2 && fields[1] == fileID {
		return fields[0], nil
	}
	return fileID, nil
}

// writeDirectoryMarker atomically and durably replaces the marker by a new file that records directoryID.
func writeDirectoryMarker(dataDirectory, directoryID string) error {
	marker, err := renameio.NewPendingFile(filepath.Join(dataDirectory, directoryMarkerName), renameio.WithTempDir(dataDirectory))
	if err != nil {
		return err
	}
	defer func() { _ = marker.Cleanup() }() // has no effect after the rename
	fileID, err := getFileID(marker.File)
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintln(marker, directoryID, fileID); err != nil {
		return err
	}
	if err := marker.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return identity.SyncPath(dataDirectory)
}

// getFileID returns the birth time of file, or getInodeID if it has none. No copy can set either, and chmod,
// chown and link change neither. The birth time is preferred, because FAT stores no inode numbers.
func getFileID(file *os.File) (string, error) {
	if birthTime, isKnown := getBirthTime(file); isKnown {
		return fmt.Sprintf("birth-%d", birthTime.Truncate(birthTimeResolution).UnixMilli()), nil
	}
	return getInodeID(file)
}

// getInodeID returns the inode number of file, with a digest of its handle, which differs if that number is reused.
func getInodeID(file *os.File) (string, error) {
	var info unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &info)
	return fmt.Sprintf("inode-%d-%.8x", info.Ino, sha256.Sum256(getFileHandle(file))), err
}
