package store

import (
	"sync/atomic"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// meteredFileSystem counts every sync and written byte of a store, and its reads in flight.
type meteredFileSystem struct {
	files.System
	syncCount, writtenBytes atomic.Uint64
	// A read counts in the element of readCounts that readEpoch selects at its start; see monitor.observeReads.
	readCounts [2]atomic.Int64
	readEpoch  atomic.Uint32
}

// moveCounts adds the counts since the previous call to counters.
func (m *meteredFileSystem) moveCounts(counters mesh.Counters) {
	counters["store_syncs"] += m.syncCount.Swap(0)
	counters["store_written_bytes"] += m.writtenBytes.Swap(0)
}

func (m *meteredFileSystem) Sync() error {
	m.syncCount.Add(1)
	return m.System.Sync()
}

func (m *meteredFileSystem) Open(name string) (files.File, error) {
	file, err := m.System.Open(name)
	if err != nil {
		return nil, err
	}
	return meteredFile{file, m}, nil
}

type meteredFile struct {
	files.File
	meter *meteredFileSystem
}

func (f meteredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count := &f.meter.readCounts[f.meter.readEpoch.Load()%2]
	count.Add(1)
	defer count.Add(-1)
	return f.File.ReadAt(buffer, offset)
}

func (f meteredFile) WriteAt(data []byte, offset int64) (int, error) {
	f.meter.writtenBytes.Add(uint64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f meteredFile) Sync() error {
	f.meter.syncCount.Add(1)
	return f.File.Sync()
}
