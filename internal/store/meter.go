package store

import (
	"sync/atomic"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// meteredFileSystem counts every sync and written byte of a store.
type meteredFileSystem struct {
	files.System
	syncCount, writtenBytes atomic.Uint64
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

func (f meteredFile) WriteAt(data []byte, offset int64) (int, error) {
	f.meter.writtenBytes.Add(uint64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f meteredFile) Sync() error {
	f.meter.syncCount.Add(1)
	return f.File.Sync()
}
