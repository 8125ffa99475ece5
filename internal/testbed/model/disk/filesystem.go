package disk

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/store/files"
)

// WrapFileSystem returns a view of base in which each sync really runs, and then lasts until the time that
// scheduleSync returns. getNow returns real time on that function's clock.
func WrapFileSystem(base files.System, scheduleSync SyncScheduler, getNow func() time.Duration) files.System {
	return &delayedFileSystem{System: base, scheduleSync: scheduleSync, getNow: getNow}
}

type delayedFileSystem struct {
	files.System
	getNow       func() time.Duration
	mutex        sync.Mutex
	scheduleSync SyncScheduler // guarded by mutex
}

func (d *delayedFileSystem) runSync(sizeBytes int64, syncBase func() error) error {
	d.mutex.Lock()
	end := d.scheduleSync(d.getNow(), sizeBytes)
	d.mutex.Unlock()
	err := syncBase()
	time.Sleep(end - d.getNow())
	return err
}

func (d *delayedFileSystem) Sync() error { return d.runSync(0, d.System.Sync) }

func (d *delayedFileSystem) Open(name string) (files.File, error) {
	file, err := d.System.Open(name)
	if err != nil {
		return nil, err
	}
	return &delayedFile{File: file, fileSystem: d}, nil
}

type delayedFile struct {
	files.File
	fileSystem    *delayedFileSystem
	unsyncedBytes atomic.Int64
}

func (f *delayedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsyncedBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *delayedFile) Sync() error { return f.fileSystem.runSync(f.unsyncedBytes.Swap(0), f.File.Sync) }
