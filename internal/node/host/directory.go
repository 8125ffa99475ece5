package host

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/store"
)

// ErrDirectoryLocked reports a data directory that another process has open.
var ErrDirectoryLocked = errors.New("data directory is in use by another process")

// OpenStore creates or recovers the store in path and locks it. A capacityBytes of 0 selects the
// default. Close the store after Run has returned.
func (l *Loop) OpenStore(path string, capacityBytes int64, logger *slog.Logger) (*store.Log, error) {
	fileSystem, err := OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	log, err := l.OpenStoreOn(fileSystem, capacityBytes, logger.With("directory", path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return log, nil
}

// OpenStoreOn is OpenStore for an open fileSystem, of which it takes ownership.
func (l *Loop) OpenStoreOn(fileSystem store.FileSystem, capacityBytes int64, logger *slog.Logger) (*store.Log, error) {
	return store.Open(store.Config{
		FileSystem: fileSystem, Scheduler: l, Entropy: rand.Reader, Counters: l.counters, Logger: logger, CapacityBytes: capacityBytes,
	})
}

// OpenDirectory creates path if needed and holds an exclusive lock on it until Close.
func OpenDirectory(path string) (store.FileSystem, error) {
	if err := createDirectory(filepath.Clean(path)); err != nil {
		return nil, err
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrDirectoryLocked
		}
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), handle.Close())
	}
	return directory{handle}, nil
}

// createDirectory is os.MkdirAll with a sync of each parent that gains an entry.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// directory implements store.FileSystem. Sync and Close are those of the directory's own handle.
type directory struct{ *os.File }

func (d directory) List() ([]string, error) {
	entries, err := os.ReadDir(d.Name())
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (d directory) Open(name string) (store.File, error) {
	handle, err := os.OpenFile(filepath.Join(d.Name(), name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return segmentFile{handle}, nil
}

func (d directory) Remove(name string) error { return os.Remove(filepath.Join(d.Name(), name)) }

type segmentFile struct{ *os.File }

func (f segmentFile) Sync() error { return syncData(f.File) }

func (f segmentFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
