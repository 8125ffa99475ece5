package store_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
)

func TestReadsSeeQueuedWrites(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newPut("b", "old"), newPut("c", "3"), newPut("other", "4")))
	f.Write(nil, newPut("b", "2"), newPut("a", "1"), newDelete("other"))
	var keys []string
	for record, err := range f.Read(store.KeyRange{}) {
		keys = append(keys, record.Key+formatResult(record.Value, err))
	}
	require.Equal(t, []string{"a1", "b2", "c3"}, keys)
	_, err := f.Get("other")
	require.ErrorIs(t, err, store.ErrNotFound)
}

func TestConcurrentWritesShareOneSync(t *testing.T) {
	f := newFixture(t, 1, 0)
	var order []int
	for index := range 5 {
		f.Write(func(error) { order = append(order, index) }, newPut(fmt.Sprint(index), "value"))
	}
	f.Advance(time.Second)
	require.Equal(t, []int{0, 1, 2, 3, 4}, order)
	require.EqualValues(t, 1, f.config.Counters["store_syncs"])
}

func TestWriteWithoutCallbackIsDurableWithinOneSecond(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.Write(func(error) {}, newPut("first", "1"))
	f.Advance(time.Millisecond)
	f.Write(nil, newPut("lazy", "2"))
	f.Advance(100 * time.Millisecond)
	require.EqualValues(t, 1, f.config.Counters["store_syncs"])
	f.Advance(900 * time.Millisecond)
	f.cutPowerAndReopen()
	require.Equal(t, map[string]string{"first": "1", "lazy": "2"}, scanAll(f))
}

func TestCloseSyncsQueuedWrites(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.Write(func(error) { t.Error("callback ran after Close") }, newPut("in flight", "1"))
	f.Advance(time.Millisecond)
	f.Write(nil, newPut("queued", "2"))
	require.NoError(t, f.Close())
	f.Advance(time.Second)
	f.cutPowerAndReopen()
	require.Equal(t, map[string]string{"in flight": "1", "queued": "2"}, scanAll(f))
}

func TestFullStoreRefusesGrowthOnly(t *testing.T) {
	f := newFixture(t, 1, 1000)
	require.NoError(t, f.commit(newPut("a", strings.Repeat("a", 900))))
	require.ErrorIs(t, f.commit(newPut("b", strings.Repeat("b", 200))), store.ErrFull)
	require.NoError(t, f.commit(newDelete("a"), newPut("c", strings.Repeat("c", 900))))
	require.NoError(t, f.commit(newDelete("c")))
	require.EqualValues(t, 1000, f.GetFreeBytes())
	require.Empty(t, scanAll(f))
}

func TestFullDiskRefusesAndRecoversAutomatically(t *testing.T) {
	for _, remedy := range []string{"delete", "delete after restart", "free disk space"} {
		t.Run(remedy, func(t *testing.T) {
			f := newFixture(t, 1, 0)
			f.disk.LimitBytes = 12*segmentBytes + 100
			value, count := strings.Repeat("v", 500), 0
			for f.commit(newPut(fmt.Sprint(count), value)) == nil {
				count++
			}
			require.Zero(t, f.GetFreeBytes())
			require.Len(t, scanAll(f), count)
			if remedy == "delete after restart" {
				f.cutPowerAndReopen()
			}
			if remedy == "free disk space" {
				f.disk.LimitBytes = 0
			} else {
				// The oldest records stay, so compaction has to move whole segments.
				for keepCount := count / 3; count > keepCount; count-- {
					require.NoError(t, f.commit(newDelete(fmt.Sprint(count-1))))
				}
			}
			f.Advance(2 * time.Second)
			require.NoError(t, f.commit(newPut("new", value)))
			f.cutPowerAndReopen()
			require.Len(t, scanAll(f), count+1)
		})
	}
}

func TestIOErrorIsRetried(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.disk.IsFailing = true
	var results []error
	f.Write(func(err error) { results = append(results, err) }, newPut("a", "1"))
	f.Advance(3 * time.Second)
	require.Empty(t, results)
	require.Zero(t, f.GetFreeBytes())
	f.disk.IsFailing = false
	f.Advance(time.Second)
	require.Equal(t, []error{nil}, results)
	f.cutPowerAndReopen()
	require.Equal(t, map[string]string{"a": "1"}, scanAll(f))
}

func TestStalledDiskBoundsTheQueue(t *testing.T) {
	f, value := newFixture(t, 1, 0), make([]byte, 1<<20)
	results := map[error]int{}
	for range 100 { // No time passes, so no commit starts.
		f.Write(func(err error) { results[err]++ }, store.Operation{Key: "image", Value: value})
		f.Write(nil, newDelete("image"))
	}
	require.Zero(t, f.GetFreeBytes())
	f.Advance(time.Minute)
	require.Equal(t, map[error]int{nil: 64, store.ErrFull: 36}, results)
	require.NoError(t, f.commit(store.Operation{Key: "image", Value: value}))
}

func TestSteadyLoadRecyclesSegments(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newPut("permanent", "kept")))
	initialBytes := f.disk.GetSizeBytes()
	for index := range 2000 {
		require.NoError(t, f.commit(newPut(fmt.Sprint(index%3), strings.Repeat("v", 700))))
	}
	require.LessOrEqual(t, f.disk.GetSizeBytes(), initialBytes+segmentBytes)
	f.cutPowerAndReopen()
	require.Equal(t, "kept", scanAll(f)["permanent"])
}

// Small commits pad their frames, as a handheld's do, so most of what they write is garbage.
func TestFilesStayCloseToLiveDataUnderSmallCommits(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.config.SegmentBytes = f.config.BlockBytes * store.DefaultSegmentBytes / store.DefaultBlockBytes
	f.cutPowerAndReopen()
	for index := range 20_000 {
		require.NoError(t, f.commit(newPut(fmt.Sprint("inbox/", index), strings.Repeat("v", 30)), newPut("cursor", strings.Repeat("c", 20))))
		require.LessOrEqual(t, f.GetFileBytes(), f.GetUsedBytes()*5/4+10*f.config.SegmentBytes, "after commit %d", index)
	}
	f.cutPowerAndReopen()
	require.Len(t, scanAll(f), 20_001)
}

func TestBackgroundCompactionOfLargeRecordsKeepsItsRate(t *testing.T) {
	const commitCount, valueBytes = 1500, segmentBytes / 4
	f := newFixture(t, 1, 0)
	for index := range 100 {
		require.NoError(t, f.commit(newPut(fmt.Sprint(index), strings.Repeat("v", valueBytes))))
	}
	for range commitCount {
		require.NoError(t, f.commit(newPut("cursor", "c")))
	}
	relocatedBytes := f.config.Counters["store_relocated_records"] * valueBytes
	require.NotZero(t, relocatedBytes)
	require.LessOrEqual(t, relocatedBytes, uint64(commitCount*segmentBytes/64))
}

func TestDiskUseShrinksAfterDeletion(t *testing.T) {
	f := newFixture(t, 1, 0)
	for index := range 40 {
		require.NoError(t, f.commit(newPut(fmt.Sprint(index), strings.Repeat("v", 3*segmentBytes))))
	}
	for index := range 200 {
		require.NoError(t, f.commit(newDelete(fmt.Sprint(index))))
	}
	f.Advance(time.Second)
	require.Less(t, f.disk.GetSizeBytes(), int64(30*segmentBytes))
	require.Equal(t, f.disk.GetSizeBytes(), f.GetFileBytes())
}

func TestPrefixesAreIsolated(t *testing.T) {
	f := newFixture(t, 1, 0)
	first, second := store.WithPrefix(f, "h1/"), store.WithPrefix(f, "h10/")
	first.Write(nil, newPut("key", "1"))
	second.Write(nil, newPut("key", "10"), newPut("extra", "x"))
	require.Equal(t, map[string]string{"key": "1"}, scanAll(first))
	value, err := second.Get("key")
	require.NoError(t, err)
	require.Equal(t, "10", string(value))
}

// BenchmarkImagesAmongLongLivedRecords is a drone's load: images come and go, and 20,000 small records stay.
func BenchmarkImagesAmongLongLivedRecords(b *testing.B) {
	fileSystem, err := host.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	f := newFixture(b, 1, 0)
	f.Engine, err = store.Open(store.Config{FileSystem: fileSystem, Scheduler: f.process, Entropy: rand.Reader, Counters: f.config.Counters})
	require.NoError(b, err)
	for index := range 20_000 {
		f.Write(nil, newPut(fmt.Sprint("mark/", index), "12345678"))
	}
	image := store.Operation{Key: "image", Value: make([]byte, 400_000)}
	for b.Loop() {
		require.NoError(b, f.commit(image))
	}
	b.ReportMetric(float64(f.config.Counters["store_relocated_records"])/float64(b.N), "relocations/op")
	require.NoError(b, f.Close())
}

func TestWritesWithoutCallbackCostNoSyncWhileOthersCommit(t *testing.T) {
	const commitCount = 20
	f := newFixture(t, 1, 0)
	for range commitCount {
		f.Write(nil, newPut("lazy", "value"))
		f.Advance(300 * time.Millisecond)
		require.NoError(t, f.commit(newPut("awaited", "value")))
	}
	require.EqualValues(t, commitCount, f.config.Counters["store_commits"])
}
