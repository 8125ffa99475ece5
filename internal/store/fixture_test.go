package store_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

const segmentBytes = 8 << 10

// fixture is a log on a virtual disk.
type fixture struct {
	*store.Engine
	virtual.Scheduler
	t       testing.TB
	config  store.Config
	disk    *virtual.Disk
	process *virtual.Process
	seed    uint64
}

func newFixture(t testing.TB, seed uint64, capacityBytes int64) *fixture {
	f := &fixture{t: t, disk: virtual.NewDisk(), seed: seed << 20}
	f.config = store.Config{SegmentBytes: segmentBytes, BlockBytes: 64, CapacityBytes: capacityBytes, Counters: mesh.Counters{}}
	require.NoError(t, f.open())
	return f
}

func (f *fixture) open() (err error) {
	f.seed++
	f.process = virtual.NewProcess(&f.Scheduler, f.disk, f.seed)
	f.Engine, err = f.process.OpenStore(f.config)
	return err
}

func (f *fixture) cutPowerAndReopen() {
	f.process.CutPower()
	require.NoError(f.t, f.open())
}

// commit writes operations and waits for the callback.
func (f *fixture) commit(operations ...store.Operation) (result error) {
	isDone := false
	f.Write(func(err error) { result, isDone = err, true }, operations...)
	require.False(f.t, isDone, "callback ran within Write")
	for end := f.Now() + 5*time.Second; !isDone; f.Advance(time.Millisecond) {
		require.Less(f.t, f.Now(), end, "callback did not run")
	}
	return result
}

// lostValue is what formatResult returns for a lost record.
var lostValue = store.ErrCorrupt.Error()

func formatResult(value []byte, err error) string {
	if err != nil {
		return err.Error()
	}
	return string(value)
}

// scanAll returns the resident records.
func scanAll(source store.Store) map[string]string {
	contents := map[string]string{}
	for record, err := range source.Read(store.KeyRange{IsResidentOnly: true}) {
		contents[record.Key] = formatResult(record.Value, err)
	}
	return contents
}

// editSegments passes the contents of every file to edit and writes them back.
func (f *fixture) editSegments(edit func(name string, data []byte)) {
	names, err := f.disk.List()
	require.NoError(f.t, err)
	for _, name := range names {
		file, err := f.disk.Open(name)
		require.NoError(f.t, err)
		sizeBytes, err := file.GetSize()
		require.NoError(f.t, err)
		data := make([]byte, sizeBytes)
		_, err = file.ReadAt(data, 0)
		require.NoError(f.t, err)
		edit(name, data)
		f.writeFile(name, data)
	}
}

func (f *fixture) writeFile(name string, data []byte) {
	file, err := f.disk.Open(name)
	require.NoError(f.t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Sync())
}

// corruptText flips a bit in every occurrence of text on the disk.
func (f *fixture) corruptText(text string) {
	f.editSegments(func(_ string, data []byte) {
		copy(data, bytes.ReplaceAll(data, []byte(text), append([]byte{text[0] ^ 1}, text[1:]...)))
	})
}

func newPut(key, value string) store.Operation {
	return store.Operation{Key: key, Value: []byte(value)}
}

func newDelete(key string) store.Operation { return store.Operation{Key: key, Delete: true} }
