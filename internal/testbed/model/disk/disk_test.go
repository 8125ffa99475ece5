package disk_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/model/disk"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

func TestSyncTakesItsFixedTimeAndItsBytes(t *testing.T) {
	model := disk.NewModel(scenario.DiskTiming{SyncMS: 4, WriteMBPerS: 20}, 1, 1)
	const syncCount = 10_000
	var previousEnd time.Duration
	for range syncCount {
		end := model.ScheduleSync(0, 400_000) // requested together, so they queue
		require.GreaterOrEqual(t, end-previousEnd, 23*time.Millisecond)
		previousEnd = end
	}
	require.InEpsilon(t, 24*time.Millisecond, previousEnd/syncCount, 0.002)
}

func TestStallsTakeTheirShareOfTime(t *testing.T) {
	model := disk.NewModel(scenario.DiskTiming{WriteMBPerS: 20, StallsPerMinute: 2, StallMS: [2]float64{100, 500}}, 1, 1)
	const sampleCount = 1_000_000
	stalledCount := 0
	for index := range sampleCount {
		now := time.Duration(index) * 100 * time.Millisecond
		if model.ScheduleSync(now, 0) > now {
			stalledCount++
		}
	}
	require.InEpsilon(t, 2*0.3/60, float64(stalledCount)/sampleCount, 0.06)
}

func TestFileSystemSyncLastsAsLongAsTheModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, model := time.Now(), disk.NewModel(scenario.DiskTiming{WriteMBPerS: 1}, 1, 1)
		file, err := disk.WrapFileSystem(virtual.NewDisk(), model.ScheduleSync, func() time.Duration { return time.Since(start) }).Open("file")
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, 30_000), 0)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Sync())
		require.Equal(t, 30*time.Millisecond, time.Since(start))
	})
}

func TestWriteIsReportedAfterTheModelledSync(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		var scheduler virtual.Scheduler
		process, model := virtual.NewProcess(&scheduler, virtual.NewDisk(), 1), disk.NewModel(scenario.DiskTiming{WriteMBPerS: 1}, 1, 1)
		log, err := process.OpenStore(store.Config{})
		require.NoError(t, err)
		target := store.Store(log)
		if isShared {
			target = disk.WrapStore(log, model, disk.Timeline{GetNow: scheduler.Now, After: process.After})
		} else {
			process.ScheduleSync = model.ScheduleSync
		}
		for range 2 { // the second commit includes the segment header
			target.Write(func(error) {}, store.Operation{Key: "first"})
			scheduler.Advance(750 * time.Millisecond) // the store also syncs its watermark, after a second
		}
		var reportedAt time.Duration
		target.Write(func(error) { reportedAt = scheduler.Now() }, store.Operation{Key: "key", Value: make([]byte, 100_000)})
		scheduler.Advance(time.Second)
		require.Equal(t, 1500*time.Millisecond+25*4096*time.Microsecond, reportedAt, "isShared %v", isShared)
	}
}
