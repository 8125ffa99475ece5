package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// fillStore commits copies of template under numbered keys until one is refused, and returns their count.
func (f *fixture) fillStore(template store.Operation) (count int) {
	for prefix := template.Key; ; count++ {
		template.Key = fmt.Sprintf("%s%06d", prefix, count)
		if f.commit(template) != nil {
			return count
		}
	}
}

func TestFullStoreTakesAMaydayAndGetsItsSpaceBack(t *testing.T) {
	const limitBytes = 8 << 20
	for _, limit := range []string{"capacity", "disk", "disk that another program fills"} {
		for _, deletionStep := range []int{1, 2} {
			t.Run(fmt.Sprint(limit, deletionStep), func(t *testing.T) {
				config := store.Config{SegmentBytes: 256 << 10, CapacityBytes: limitBytes}
				if limit == "disk" {
					config.CapacityBytes = 0
				}
				f := newRealFixture(t, 1, config)
				if limit == "disk" {
					f.directory.limitBytes = limitBytes
					f.Advance(2 * time.Second)
				}
				require.LessOrEqual(t, f.GetFreeBytes(), int64(limitBytes))
				ordinary := store.Operation{Key: "inbox/", Value: make([]byte, 5500), Archive: true}
				count := f.fillStore(ordinary)
				require.Greater(t, count*len(ordinary.Value), limitBytes*3/4)
				if limit == "disk that another program fills" {
					f.directory.limitBytes = f.directory.getSizeBytes()
				}
				f.Advance(5 * time.Second)
				require.Greater(t, f.fillStore(store.Operation{Key: "outcome/", Value: make([]byte, 300), Archive: true, UseReserve: true}), 100)
				require.NotEmpty(t, f.GetFault())
				require.ErrorIs(t, f.commit(store.Operation{Key: "large", Value: ordinary.Value, IsUrgent: true}), store.ErrFull)
				require.Greater(t, f.fillStore(store.Operation{Key: "mayday/", Value: make([]byte, 500), Archive: true, IsUrgent: true}), 100)

				for index := 0; index < count; index += deletionStep {
					f.Write(func(err error) { require.NoError(t, err) }, store.Operation{Key: fmt.Sprintf("inbox/%06d", index), Delete: true, Archive: true})
				}
				f.Advance(time.Minute)
				require.Empty(t, f.GetFault())
				ordinary.Key = "later/"
				require.Greater(t, f.fillStore(ordinary), count/deletionStep*2/3)
			})
		}
	}
}

func TestFullStoreTakesIncomingMaydaysAndThenItsOwn(t *testing.T) {
	f := newRealFixture(t, 1, store.Config{SegmentBytes: 256 << 10, CapacityBytes: 2 << 20})
	f.fillStore(store.Operation{Key: "inbox/", Value: make([]byte, 5500), Archive: true})
	f.fillStore(store.Operation{Key: "outcome/", Value: make([]byte, 300), Archive: true, UseReserve: true})
	// The urgent reserve has 64 KiB, of which incoming writes may use 48 KiB.
	mayday := make([]byte, 1000)
	require.InDelta(t, 48, f.fillStore(store.Operation{Key: "incoming/", Value: mayday, Archive: true, IsUrgent: true, IsIncoming: true}), 6)
	require.InDelta(t, 16, f.fillStore(store.Operation{Key: "outgoing/", Value: mayday, Archive: true, IsUrgent: true}), 3)
}

// The log must move the wholly live segments of the inputs before it reaches any garbage.
func TestOverwritesBehindLongLivedRecordsDoNotDeadlockAFullDisk(t *testing.T) {
	const segmentBytes, inputsBytes = 256 << 10, 4 << 20
	for _, inputBytes := range []int{5000, 50_000, 100_000, 120_000, 240_000} {
		t.Run(fmt.Sprint(inputBytes), func(t *testing.T) {
			f := &fixture{t: t, disk: virtual.NewDisk(), config: store.Config{SegmentBytes: segmentBytes, BlockBytes: 512, Counters: mesh.Counters{}}}
			f.disk.LimitBytes = 2 * inputsBytes
			require.NoError(t, f.open())
			inputCount, message := inputsBytes/inputBytes, make([]byte, 5500)
			for index := range inputCount {
				require.NoError(t, f.commit(store.Operation{Key: fmt.Sprint("input/", index), Value: make([]byte, inputBytes)}))
			}
			messageCount, openCount := f.fillStore(store.Operation{Key: "message/", Value: message}), 0
			for index := range 3 * messageCount {
				openCount++
				f.Write(func(error) { openCount-- }, store.Operation{Key: fmt.Sprintf("message/%06d", index%messageCount), Value: message})
			}
			f.Advance(time.Minute)
			require.Zero(t, openCount)
			for index := range inputCount {
				require.NoError(t, f.commit(newDelete(fmt.Sprint("input/", index))))
			}
			f.Advance(time.Minute)
			require.Empty(t, f.GetFault())
		})
	}
}

func TestWriteThatNeedsALargerSegmentLeavesAFullDiskUsable(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.disk.LimitBytes = f.disk.GetSizeBytes()
	require.ErrorIs(t, f.commit(store.Operation{Key: "large", Value: make([]byte, segmentBytes)}), store.ErrFull)
	f.Advance(2 * time.Second)
	require.Empty(t, f.GetFault())
	require.NoError(t, f.commit(newPut("small", "value")))
}

func TestWriteErrorDuringTheCreationOfASegmentLeavesTheSpaceUnused(t *testing.T) {
	f := newFixture(t, 1, 0)
	unusedBytes := f.GetUnusedBytes()
	f.disk.IsFailing = true
	require.ErrorIs(t, f.commit(store.Operation{Key: "large", Value: make([]byte, segmentBytes)}), store.ErrFull)
	require.Equal(t, []int64{0, unusedBytes}, []int64{f.GetFreeBytes(), f.GetUnusedBytes()})
	require.Contains(t, f.GetFault(), "I/O error")
}

func TestArchiveGetsTheSpaceOfTheLogsSpareSegments(t *testing.T) {
	f := newRealFixture(t, 1, store.Config{SegmentBytes: 256 << 10})
	f.directory.limitBytes = 4 << 20
	f.Advance(2 * time.Second)
	for index := range f.fillStore(store.Operation{Key: "input/", Value: make([]byte, 50_000)}) {
		require.NoError(t, f.commit(newDelete(fmt.Sprintf("input/%06d", index))))
	}
	for index := range 36 {
		f.Advance(time.Second)
		require.NoError(t, f.commit(store.Operation{Key: fmt.Sprint("message/", index), Value: make([]byte, 50_000), Archive: true}))
	}
	f.Advance(time.Minute)
	require.Empty(t, f.GetFault())
}

func TestRepeatedLargeWriteThatNoSegmentCanTakeBlocksNoOtherWrite(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.disk.LimitBytes = f.disk.GetSizeBytes() + 4*segmentBytes
	for range 50 {
		f.Write(func(err error) { require.ErrorIs(t, err, store.ErrFull) }, store.Operation{Key: "large", Value: make([]byte, 4*segmentBytes)})
		require.NoError(t, f.commit(newPut(fmt.Sprint(f.Now()), "value")))
		require.Empty(t, f.GetFault())
		f.Advance(100 * time.Millisecond)
	}
}

func TestArchiveTakesABacklogThatIsLargerThanTheFreeSpace(t *testing.T) {
	f := newRealFixture(t, 1, store.Config{SegmentBytes: 128 << 10, Counters: mesh.Counters{}})
	f.directory.failingExtension = ".data"
	for index := range 400 {
		require.NoError(t, f.commit(store.Operation{Key: fmt.Sprint(index), Value: make([]byte, 10_000), Archive: true}))
	}
	f.directory.failingExtension, f.directory.limitBytes = "", f.directory.getSizeBytes()+2<<20
	f.Advance(time.Minute)
	require.Empty(t, f.GetFault())
	require.EqualValues(t, 400, f.config.Counters["store_archived_records"])
}

func TestIdleLogRemovesItsDeadFiles(t *testing.T) {
	f := newFixture(t, 1, 0)
	var deletions []store.Operation
	for index := range 10 {
		require.NoError(t, f.commit(store.Operation{Key: fmt.Sprint("input/", index), Value: make([]byte, 6*segmentBytes)}, newPut(fmt.Sprint(index), "kept")))
		deletions = append(deletions, newDelete(fmt.Sprint("input/", index)))
	}
	require.NoError(t, f.commit(deletions...))
	f.Advance(10 * time.Second)
	require.Less(t, f.disk.GetSizeBytes(), int64(20*segmentBytes))
	commitCount := f.config.Counters["store_commits"]
	f.Advance(time.Minute)
	require.Equal(t, commitCount, f.config.Counters["store_commits"])
	f.cutPowerAndReopen()
	require.Len(t, scanAll(f), 10)
}

func TestRefusedReserveWriteWithoutCallbackIsRepeated(t *testing.T) {
	f := newFixture(t, 1, 10_000)
	fillerCount := f.fillStore(store.Operation{Key: "filler/", Value: make([]byte, 10), UseReserve: true})
	for _, keyAndValue := range [][2]string{{"mayday", "old"}, {"cancelled", "old"}, {"mayday", "new"}} {
		f.Write(nil, store.Operation{Key: keyAndValue[0], Value: []byte(keyAndValue[1] + strings.Repeat(" ", 100)), UseReserve: true})
	}
	require.NoError(t, f.commit(newDelete("cancelled")))
	f.Advance(3 * time.Second)
	require.NotContains(t, scanAll(f), "mayday")
	for index := range fillerCount {
		f.Write(nil, newDelete(fmt.Sprintf("filler/%06d", index)))
	}
	f.Advance(3 * time.Second)
	f.cutPowerAndReopen()
	require.Equal(t, map[string]string{"mayday": "new" + strings.Repeat(" ", 100)}, scanAll(f))
}

// newPinnedFixture returns a full disk whose oldest live value is larger than a segment, and whose later records are deleted.
func newPinnedFixture(t *testing.T, seed uint64) (_ *fixture, expected map[string]string) {
	f := newFixture(t, seed, 0)
	expected = map[string]string{"input": "large" + strings.Repeat("v", 3*segmentBytes), "small": "kept"}
	require.NoError(t, f.commit(newPut("input", expected["input"]), newPut("small", "kept"), newPut("deleted", "value")))
	f.disk.LimitBytes = f.disk.GetSizeBytes() + 12*segmentBytes
	f.Advance(2 * time.Second)
	count := f.fillStore(store.Operation{Key: "message/", Value: make([]byte, 500)})
	f.disk.LimitBytes = f.disk.GetSizeBytes()
	require.NoError(t, f.commit(newDelete("deleted")))
	for index := range count {
		require.NoError(t, f.commit(newDelete(fmt.Sprintf("message/%06d", index))))
	}
	f.Advance(5 * time.Second)
	return f, expected
}

func TestFullDiskGetsTheSpaceBehindALargeValueBack(t *testing.T) {
	for seed := range uint64(20) {
		f, expected := newPinnedFixture(t, seed)
		for index := range 600 {
			require.NoError(t, f.commit(newPut("message", fmt.Sprintf("%500d", index))), "write %d", index)
			if index%97 == int(seed) {
				f.Write(func(error) {}, newDelete("absent"))
				f.Advance(time.Millisecond)
				f.cutPowerAndReopen()
			}
		}
		require.NoError(t, f.commit(newDelete("message")))
		f.cutPowerAndReopen()
		require.Equal(t, expected, scanAll(f))
		require.Empty(t, f.GetFault())
		require.NoError(t, f.commit(newDelete("input")))
		f.Advance(5 * time.Second)
		require.NoError(t, f.commit(store.Operation{Key: "next input", Value: make([]byte, 3*segmentBytes)}))
		f.cutPowerAndReopen()
		require.NotContains(t, scanAll(f), "input")
	}
}

func TestDamageToALargeValueThatAFullDiskCannotMoveIsRepairedOrNamed(t *testing.T) {
	for _, isRunning := range []bool{true, false} {
		f, expected := newPinnedFixture(t, 1)
		for index := range 300 {
			require.NoError(t, f.commit(newPut("small", fmt.Sprintf("%500d", index))))
		}
		f.corruptText("large")
		if isRunning {
			f.Advance(time.Minute)
			f.disk.LimitBytes = 0
			f.Advance(time.Minute)
		} else {
			expected["input"] = lostValue
		}
		f.cutPowerAndReopen()
		require.Equal(t, expected["input"], scanAll(f)["input"])
		require.Equal(t, !isRunning, f.HasLostWrites())
		f.Advance(time.Minute)
		f.cutPowerAndReopen()
		require.Equal(t, expected["input"], scanAll(f)["input"])
		require.Empty(t, f.GetFault())
	}
}
