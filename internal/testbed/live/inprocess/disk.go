package inprocess

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// DiskFaults selects the failures of one handheld's store. Its functions run on the event loop, and may be nil.
type DiskFaults struct {
	// RefusesWrite is asked about each write that a full store can refuse for good.
	RefusesWrite func(operations []store.Operation) bool
	// FailsRead is asked about each key or prefix whose read may access the disk.
	FailsRead func(key string) bool
}

// SetDiskFaults replaces the faults of the handheld with callsign, until the next start.
func (s *Swarm) SetDiskFaults(callsign string, faults DiskFaults) {
	id := s.GetHandheld(callsign).GetContact().ID
	s.CallOnLoop(func() { s.faultyDisks[id].DiskFaults = faults })
}

// CrashAndRestart is Restart after a crash of all nodes, which loses the writes that have not reached the files.
func (s *Swarm) CrashAndRestart() {
	s.fileSystem.isCrashed.Store(true)
	s.Restart()
}

type faultyStore struct {
	store.Store
	DiskFaults
}

func (f *faultyStore) Write(done func(error), operations ...store.Operation) {
	addsData := slices.ContainsFunc(operations, func(operation store.Operation) bool { return !operation.Delete })
	isRepeated := done == nil && slices.ContainsFunc(operations, func(operation store.Operation) bool { return operation.UseReserve })
	switch {
	case f.RefusesWrite == nil || !addsData || isRepeated || !f.RefusesWrite(operations):
		f.Store.Write(done, operations...)
	case done != nil:
		f.Store.Write(func(err error) { done(cmp.Or(err, store.ErrFull)) }) // keeps the order of the callbacks
	}
}

func (f *faultyStore) failsGet(key string) bool {
	return f.FailsRead != nil && !slices.Contains(store.ListFlags(f.Store, key), "") && f.FailsRead(key)
}

func (f *faultyStore) Get(key string) ([]byte, error) {
	if f.failsGet(key) {
		return nil, store.ErrUnreadable
	}
	return f.Store.Get(key)
}

func (f *faultyStore) GetSynced(key string) ([]byte, error) {
	if f.failsGet(key) {
		return nil, store.ErrUnreadable
	}
	return f.Store.GetSynced(key)
}

func (f *faultyStore) Read(keys store.KeyRange) iter.Seq2[store.Record, error] {
	if f.FailsRead != nil && !keys.IsResidentOnly && f.FailsRead(keys.Prefix) {
		return func(yield func(store.Record, error) bool) { yield(store.Record{}, store.ErrUnreadable) }
	}
	return f.Store.Read(keys)
}

// crashingSystem changes no file once isCrashed is set.
type crashingSystem struct {
	files.System
	isCrashed atomic.Bool
}

func (c *crashingSystem) runChange(change func() error) error {
	if c.isCrashed.Load() {
		return syscall.EIO
	}
	return change()
}

func (c *crashingSystem) Open(name string) (opened files.File, err error) {
	err = c.runChange(func() error {
		opened, err = c.System.Open(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return crashingFile{opened, c}, nil
}

func (c *crashingSystem) Rename(oldName, newName string) error {
	return c.runChange(func() error { return c.System.Rename(oldName, newName) })
}

func (c *crashingSystem) Remove(name string) error {
	return c.runChange(func() error { return c.System.Remove(name) })
}

type crashingFile struct {
	files.File
	system *crashingSystem
}

func (f crashingFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.system.isCrashed.Load() {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}
