package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

func newArchivePut(key, value string) store.Operation {
	return store.Operation{Key: key, Value: []byte(value), Archive: true}
}

func drawArchiveOperation(random *rand.Rand, expected map[string]string) store.Operation {
	operation := newArchivePut(drawArchiveKey(random), fmt.Sprint(random.Uint32()))
	expected[operation.Key] = string(operation.Value)
	operation.Delete = random.IntN(4) == 0
	if operation.Delete {
		delete(expected, operation.Key)
	}
	return operation
}

func drawArchiveKey(random *rand.Rand) string {
	return fmt.Sprintf("%c/%02d", 'a'+random.IntN(3), random.IntN(40))
}

// requireSameRecords compares a random key and a random range of source with expected.
func requireSameRecords(t *testing.T, random *rand.Rand, source store.Store, expected map[string]string) {
	key := drawArchiveKey(random)
	value, err := source.Get(key)
	if _, exists := expected[key]; exists {
		require.Equal(t, expected[key], string(value))
	} else {
		require.ErrorIs(t, err, store.ErrNotFound)
	}
	keys := store.KeyRange{Prefix: []string{"", "a/", "b/1", "c/", "d"}[random.IntN(5)], IsDescending: random.IntN(2) == 0}
	if random.IntN(2) == 0 {
		keys.Start = drawArchiveKey(random)
	}
	var expectedRows, actualRows []string
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if strings.HasPrefix(key, keys.Prefix) && (keys.Start == "" || key == keys.Start || key < keys.Start == keys.IsDescending) {
			expectedRows = append(expectedRows, key+"="+expected[key])
		}
	}
	if keys.IsDescending {
		slices.Reverse(expectedRows)
	}
	limit := 1 + random.IntN(100)
	source.Read(keys)(func(record store.Record, err error) bool {
		actualRows = append(actualRows, record.Key+"="+formatResult(record.Value, err))
		return len(actualRows) < limit
	})
	require.Equal(t, expectedRows[:min(limit, len(expectedRows))], actualRows, "%+v", keys)
}

func TestArchivedRecordsMatchAModelAcrossMovesAndPowerCuts(t *testing.T) {
	for seed := range uint64(10) {
		f, random, expected := newFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1)), map[string]string{}
		for range 600 {
			view := store.WithPrefix(f.Engine, "h1/")
			view.Write(nil, drawArchiveOperation(random, expected))
			requireSameRecords(t, random, view, expected)
			f.Advance(time.Duration(random.IntN([]int{5, 5, 1000}[random.IntN(3)])) * time.Millisecond)
			if random.IntN(60) == 0 {
				require.NoError(t, f.commit(newPut("plain", "x")))
				f.cutPowerAndReopen()
			}
		}
		require.Positive(t, f.config.Counters["store_archived_records"])
		require.Subset(t, map[string]string{"plain": "x"}, scanAll(f))
	}
}

func TestArchivedRecordsLeaveTheLog(t *testing.T) {
	f := newFixture(t, 1, 0)
	for index := range 5000 {
		require.NoError(t, f.commit(newArchivePut(fmt.Sprint(index), strings.Repeat("v", 100))))
		f.Advance(100 * time.Millisecond)
	}
	require.Greater(t, f.GetUsedBytes(), int64(5000*100))
	require.Less(t, f.GetFileBytes(), f.GetUsedBytes()+16*segmentBytes)
	require.Greater(t, f.config.Counters["store_archived_records"], uint64(5000-segmentBytes/100))
}

func TestFullStoreAcceptsReserveWritesAndArchiveDeletions(t *testing.T) {
	for name, fill := range map[string]func() *fixture{
		"capacity": func() *fixture { return newFixture(t, 1, 16<<10) },
		"disk": func() *fixture {
			f := newFixture(t, 1, 0)
			f.disk.LimitBytes = f.disk.GetSizeBytes()
			return f
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, count := fill(), 0
			for ; f.commit(newArchivePut(fmt.Sprint(count), strings.Repeat("v", 100))) == nil; count++ {
				f.Advance(20 * time.Millisecond)
			}
			require.NotEmpty(t, f.GetFault())
			urgent := newArchivePut("mayday", strings.Repeat("v", 100))
			urgent.IsUrgent = true
			require.NoError(t, f.commit(urgent))
			require.NoError(t, f.commit(store.Operation{Key: "0", Delete: true, Archive: true}))
			f.cutPowerAndReopen()
			actualCount := 0
			for _, err := range f.Read(store.KeyRange{}) {
				require.NoError(t, err)
				actualCount++
			}
			require.Equal(t, count, actualCount)
		})
	}
}

func TestStalledAndFailingDisksAreReported(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newPut("a", "1")))
	require.Empty(t, f.GetFault())
	require.Less(t, f.GetSyncDelay(), 10*time.Millisecond)

	f.process.GetSyncLatency = func() time.Duration { return 3 * time.Second }
	f.Write(func(error) {}, newPut("a", "2"))
	f.Advance(time.Second)
	require.Contains(t, f.GetFault(), "stalled")
	require.Greater(t, f.GetSyncDelay(), 900*time.Millisecond)
	f.process.GetSyncLatency = virtual.NewProcess(&f.Scheduler, f.disk, 0).GetSyncLatency
	f.Advance(4 * time.Second)
	require.Empty(t, f.GetFault())

	f.disk.IsFailing = true
	f.Write(func(error) {}, newPut("a", "3"))
	f.Advance(100 * time.Millisecond)
	require.Contains(t, f.GetFault(), "I/O error")
}

func TestSyncNowSkipsTheCommitInterval(t *testing.T) {
	f := newFixture(t, 1, 0)
	measureCommit := func(syncNow bool) time.Duration {
		require.NoError(t, f.commit(newPut("a", "1")))
		start := f.Now()
		require.NoError(t, f.commit(store.Operation{Key: "a", Value: []byte("2"), SyncNow: syncNow}))
		return f.Now() - start
	}
	require.Equal(t, 5*time.Millisecond, measureCommit(true))
	f.Advance(100 * time.Millisecond)
	require.Equal(t, store.DefaultSyncInterval, measureCommit(false))
}

func TestPrefetchReadsOutsideTheLoopAndSeesEveryWrite(t *testing.T) {
	f, random, expected := newFixture(t, 1, 0), rand.New(rand.NewPCG(1, 1)), map[string]string{}
	openCount := 0
	for range 3000 {
		keys := []string{drawArchiveKey(random), drawArchiveKey(random), "plain"}
		openCount++
		f.Prefetch(func() {
			for _, key := range keys {
				if _, err := f.Get(key); err != nil {
					break // so that a key depends on the previous one
				}
			}
		}, func() {
			openCount--
			for _, key := range keys {
				value, err := f.Get(key)
				require.Equal(t, expected[key], string(value))
				if err != nil {
					break
				}
			}
		})
		expected["plain"] = fmt.Sprint(random.IntN(1000))
		f.Write(func(error) {}, drawArchiveOperation(random, expected), newPut("plain", expected["plain"]))
		f.Advance(time.Duration(random.IntN([]int{2, 20, 1000}[random.IntN(3)])) * time.Millisecond)
	}
	f.Advance(time.Minute)
	require.Zero(t, openCount)
	require.Positive(t, f.config.Counters["store_archived_records"])
	require.Zero(t, f.config.Counters["store_blocking_reads"])
}
