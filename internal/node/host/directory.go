package host

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// ErrDirectoryLocked reports a data directory that another process has open.
var ErrDirectoryLocked = errors.New("data directory is in use by another process")

// OpenStore creates or recovers the store in path and locks it. A capacityBytes of 0 selects the
// default. Close the store after Run has returned.
func (l *Loop) OpenStore(path string, capacityBytes int64, logger *slog.Logger) (*store.Engine, error) {
	fileSystem, err := OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	log, err := l.OpenStoreWith(store.Config{FileSystem: fileSystem, CapacityBytes: capacityBytes, Logger: logger.With("directory", path)})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return log, nil
}

// OpenStoreWith is store.Open with the loop's scheduler, entropy and counters.
func (l *Loop) OpenStoreWith(config store.Config) (*store.Engine, error) {
	config.Scheduler = storeScheduler{l, newWorkerPool(store.MaxOffloadCount, l.stopped)}
	config.Entropy, config.Counters = rand.Reader, l.counters
	return store.Open(config)
}

// storeScheduler gives a store workers of its own, so that no commit waits behind other offloaded work.
type storeScheduler struct {
	*Loop
	workers *workerPool
}

func (s storeScheduler) Offload(work, done func()) { s.offloadTo(s.workers, work, done) }

// OffloadRead waits without a limit before the loop runs, because a node that starts has nothing else to do.
func (s storeScheduler) OffloadRead(work, done func(), timeout time.Duration) bool {
	if timeout == 0 {
		s.Offload(work, done)
		return false
	}
	if !s.isRunning.Load() {
		work()
		return true
	}
	ended := make(chan struct{})
	go func() {
		work()
		close(ended)
	}()
	const stepCount = 4 // a pause of the process takes only one step
	step := time.NewTimer(timeout / stepCount)
	defer step.Stop()
	for range stepCount {
		select {
		case <-ended:
			return true
		case <-step.C:
			step.Reset(timeout / stepCount)
		}
	}
	s.Offload(func() { <-ended }, done)
	return false
}

// OpenDirectory creates path if needed and holds an exclusive lock on it until Close.
func OpenDirectory(path string) (files.System, error) {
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

// directory implements files.System. Sync is that of the directory's own handle.
type directory struct{ *os.File }

// Close releases the lock explicitly, because a child process shares it between its fork and its exec.
func (d directory) Close() error {
	return errors.Join(unix.Flock(int(d.Fd()), unix.LOCK_UN), d.File.Close())
}

func (d directory) List() ([]string, error) {
	entries, err := os.ReadDir(d.Name())
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (d directory) Open(name string) (files.File, error) {
	handle, err := os.OpenFile(filepath.Join(d.Name(), name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if name == files.ProbeName {
		bypassPageCache(handle)
	}
	return storeFile{handle}, nil
}

func (d directory) OpenUncached(name string) (files.File, error) {
	handle, err := os.Open(filepath.Join(d.Name(), name))
	if err != nil {
		return nil, err
	}
	bypassPageCache(handle)
	return uncachedFile{storeFile{handle}}, nil
}

func (d directory) Remove(name string) error { return os.Remove(filepath.Join(d.Name(), name)) }

func (d directory) Rename(oldName, newName string) error {
	return os.Rename(filepath.Join(d.Name(), oldName), filepath.Join(d.Name(), newName))
}

func (d directory) GetFreeBytes() (int64, error) {
	var status unix.Statfs_t
	err := unix.Statfs(d.Name(), &status)
	return int64(status.Bavail * uint64(status.Bsize)), os.NewSyscallError("statfs", err)
}

func (directory) IsNoSpaceError(err error) bool {
	return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)
}

type storeFile struct{ *os.File }

func (f storeFile) Sync() error { return syncData(f.File) }

func (f storeFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// uncachedChunkBytes bounds one direct read, for which a sync may have to wait.
const uncachedChunkBytes = 128 << 10

var uncachedChunks = sync.Pool{New: func() any { return (*[uncachedChunkBytes]byte)(files.NewAlignedBuffer(uncachedChunkBytes)) }}

// uncachedFile reads any range of a file with direct I/O, which takes only whole pages.
type uncachedFile struct{ storeFile }

func (f uncachedFile) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	chunk := uncachedChunks.Get().(*[uncachedChunkBytes]byte)
	defer uncachedChunks.Put(chunk)
	for count < len(buffer) {
		start := offset + int64(count)
		skippedBytes := start % files.PageBytes
		pages := chunk[:min(uncachedChunkBytes, files.AlignUp(skippedBytes+int64(len(buffer)-count), files.PageBytes))]
		readBytes, err := unix.Pread(int(f.Fd()), pages, start-skippedBytes)
		switch {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.EINVAL) && restorePageCache(f.File): // the disk has larger blocks
		case err != nil:
			return count, &os.PathError{Op: "read", Path: f.Name(), Err: err}
		case int64(readBytes) <= skippedBytes:
			return count, io.EOF
		default:
			count += copy(buffer[count:], pages[skippedBytes:readBytes])
		}
	}
	return count, nil
}
