package store_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
)

// BenchmarkAbsentKeyAmongTwoMillionRecords times the lookup of a new idempotency key after a million messages,
// and reports what storing them has cost.
func BenchmarkAbsentKeyAmongTwoMillionRecords(b *testing.B) {
	fileSystem, err := host.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	f, random := newFixture(b, 1, 0), rand.NewChaCha8([32]byte{})
	f.Engine, err = store.Open(store.Config{FileSystem: fileSystem, Scheduler: f.process, Entropy: random, Counters: f.config.Counters})
	require.NoError(b, err)
	drawKey, body := func() string { return fmt.Sprintf("key/%016x", random.Uint64()) }, make([]byte, 400)
	for index := range 1_000_000 {
		f.Write(nil, store.Operation{Key: fmt.Sprintf("sent/%08d", index), Value: body, Archive: true}, newArchivePut(drawKey(), "12345678"))
		f.Advance(time.Millisecond)
	}
	f.Advance(time.Minute)
	for b.Loop() {
		_, err = f.Get(drawKey())
	}
	require.ErrorIs(b, err, store.ErrNotFound)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(f.GetFileBytes())/1e6, "file-MB")
	b.ReportMetric(float64(f.config.Counters["store_written_bytes"])/float64(f.GetUsedBytes()), "written/stored")
	require.NoError(b, f.Close())
}
