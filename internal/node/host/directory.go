package host

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"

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

// OpenDirectory creates path if needed and holds an exclusive lock on it until Close.
func OpenDirectory(path string) (files.System, error) {
	handle, err := lockDirectory(path)
	if err != nil {
		return nil, err
	}
	return &directory{path: path, handle: handle, openFiles: map[*os.File]openFile{}}, nil
}

func lockDirectory(path string) (*os.File, error) {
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
	return handle, nil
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

// directory implements files.System.
//
// Invariant: List names a file only while a write to its open handle reaches it. The store thus takes a file that another
// program has replaced for a removed one, and writes its records again.
type directory struct {
	path      string
	mutex     sync.Mutex
	handle    *os.File              // guarded by mutex; it holds the lock
	openFiles map[*os.File]openFile // guarded by mutex
}

// openFile identifies a file that the store has open and has not removed.
type openFile struct {
	name string
	info os.FileInfo
}

func (d *directory) getHandle() *os.File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.handle
}

func (d *directory) Sync() error { return d.getHandle().Sync() }

func (d *directory) Close() error { return unlockDirectory(d.getHandle()) }

// unlockDirectory releases the lock explicitly, because a child process shares it between its fork and its exec.
func unlockDirectory(handle *os.File) error {
	return errors.Join(unix.Flock(int(handle.Fd()), unix.LOCK_UN), handle.Close())
}

// isReplaced reports whether path is missing, or names another file than info does.
func isReplaced(path string, info os.FileInfo) bool {
	current, err := os.Stat(path)
	return errors.Is(err, os.ErrNotExist) || err == nil && !os.SameFile(current, info)
}

// restoreDirectory creates and locks the directory again if it was removed or replaced.
func (d *directory) restoreDirectory() error {
	previous := d.getHandle()
	info, err := previous.Stat()
	if err != nil || !isReplaced(d.path, info) {
		return err
	}
	handle, err := lockDirectory(d.path)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	d.handle = handle
	d.mutex.Unlock()
	return unlockDirectory(previous)
}

func (d *directory) List() ([]string, error) {
	restoreErr := d.restoreDirectory()
	entries, err := os.ReadDir(d.path)
	d.mutex.Lock()
	openFiles := maps.Clone(d.openFiles)
	d.mutex.Unlock()
	isOmitted := map[string]bool{}
	for handle, opened := range openFiles {
		if isReplaced(filepath.Join(d.path, opened.name), opened.info) {
			d.mutex.Lock()
			isOmitted[opened.name] = isOmitted[opened.name] || d.openFiles[handle].name == opened.name // unless the store has renamed or closed it meanwhile
			d.mutex.Unlock()
		}
	}
	var names []string
	for _, entry := range entries {
		if !isOmitted[entry.Name()] {
			names = append(names, entry.Name())
		}
	}
	return names, cmp.Or(err, restoreErr)
}

func (d *directory) Open(name string) (files.File, error) {
	handle, err := os.OpenFile(filepath.Join(d.path, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if name == files.ProbeName {
		bypassPageCache(handle)
	}
	info, err := handle.Stat()
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.openFiles[handle] = openFile{name, info}
	return trackedFile{storeFile{handle}, d}, nil
}

// trackedFile is an element of directory.openFiles.
type trackedFile struct {
	storeFile
	directory *directory
}

func (f trackedFile) Close() error {
	f.directory.mutex.Lock()
	delete(f.directory.openFiles, f.File)
	f.directory.mutex.Unlock()
	return f.storeFile.Close()
}

// renameOpenFiles forgets the files that had newName, and gives that name to those with oldName.
func (d *directory) renameOpenFiles(oldName, newName string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for handle, opened := range d.openFiles {
		switch opened.name {
		case newName:
			delete(d.openFiles, handle)
		case oldName:
			d.openFiles[handle] = openFile{newName, opened.info}
		}
	}
}

func (d *directory) OpenUncached(name string) (files.File, error) {
	handle, err := os.Open(filepath.Join(d.path, name))
	if err != nil {
		return nil, err
	}
	bypassPageCache(handle)
	return uncachedFile{storeFile{handle}}, nil
}

func (d *directory) Remove(name string) error {
	d.renameOpenFiles("", name)
	return os.Remove(filepath.Join(d.path, name))
}

func (d *directory) Rename(oldName, newName string) error {
	err := os.Rename(filepath.Join(d.path, oldName), filepath.Join(d.path, newName))
	if err == nil {
		d.renameOpenFiles(oldName, newName)
	}
	return err
}

func (d *directory) GetFreeBytes() (int64, error) {
	var status unix.Statfs_t
	err := unix.Statfs(d.path, &status)
	return int64(status.Bavail * uint64(status.Bsize)), os.NewSyscallError("statfs", err)
}

func (*directory) IsNoSpaceError(err error) bool {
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
