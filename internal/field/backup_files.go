package field

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/store/backup"
)

var (
	errLink   = errors.New("it is a symbolic link")
	errSecret = errors.New("it is a key of the mission")
)

// backupFiles reads the files of a data directory, other than its stores and the mission's keys. Job commands can write
// to that directory and request a backup, so it follows no link.
type backupFiles struct {
	root    *os.Root
	secrets []fs.FileInfo // the mission directory, and its keys with their directory
	listed  []listedFile
	skipped []backup.SkippedFile
}

// listBackupFiles returns files whose root the caller closes.
func listBackupFiles(dataDirectory, missionDirectory string) (*backupFiles, error) {
	root, err := os.OpenRoot(dataDirectory)
	if err != nil {
		return nil, err
	}
	f := &backupFiles{root: root}
	paths := []string{missionDirectory}
	for _, secretPath := range identity.ListSecretPaths(missionDirectory) {
		entries, _ := os.ReadDir(secretPath) // it may be a file, or absent
		for _, entry := range entries {
			paths = append(paths, filepath.Join(secretPath, entry.Name()))
		}
		paths = append(paths, secretPath)
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			f.secrets = append(f.secrets, info)
		}
	}
	if err := fs.WalkDir(root.FS(), ".", f.visitEntry); err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return f, nil
}

func (f *backupFiles) isSecret(info fs.FileInfo) bool {
	return slices.ContainsFunc(f.secrets, func(secret fs.FileInfo) bool { return os.SameFile(info, secret) })
}

func (f *backupFiles) visitEntry(path string, entry fs.DirEntry, err error) error {
	if path == "." {
		return err
	}
	var info fs.FileInfo
	if err == nil {
		info, err = f.root.Lstat(path)
	}
	switch {
	case path == lostAndFoundName || path == restoredStoresName || storeDirectoryPattern.MatchString(path) || err == nil && f.isSecret(info):
	case err != nil:
		f.skipFile(path, err)
	case info.IsDir():
		return nil
	case info.Mode().IsRegular():
		f.listed = append(f.listed, listedFile{path, info.Size()})
	case info.Mode()&fs.ModeSymlink != 0:
		f.skipFile(path, errLink)
	}
	if entry.IsDir() {
		return fs.SkipDir
	}
	return nil
}

// skipFile ignores a file that has been deleted since its listing.
func (f *backupFiles) skipFile(path string, cause error) {
	if pathErr, isPathErr := errors.AsType[*fs.PathError](cause); isPathErr {
		cause = pathErr.Err
	}
	if !errors.Is(cause, fs.ErrNotExist) {
		f.skipped = append(f.skipped, backup.SkippedFile{Path: path, Cause: cause.Error()})
	}
}

// writeFiles skips each file that it cannot read, so only stream can make it fail.
func (f *backupFiles) writeFiles(stream *backup.Writer) error {
	for _, listed := range f.listed {
		if err := f.writeFile(stream, listed.path); stream.GetError() != nil {
			return err
		} else if err != nil {
			f.skipFile(listed.path, err)
		}
	}
	return nil
}

func (f *backupFiles) writeFile(stream *backup.Writer, path string) error {
	file, err := f.root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // a pipe may have replaced it
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // nothing was written
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case f.isSecret(info): // a link within the directory has replaced it
		return errSecret
	}
	return stream.WriteFile(path, io.LimitReader(file, info.Size())) // a file that grows must not prolong the backup
}
