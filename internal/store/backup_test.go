package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/backup"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// restoreSlowCopy opens the result of replaceWithSlowCopy.
func (f *fixture) restoreSlowCopy(names []string, pause func()) {
	f.replaceWithSlowCopy(names, pause)
	require.NoError(f.t, f.open())
}

// replaceWithSlowCopy copies the files of the running store one at a time, calls pause after each, and ends the process.
func (f *fixture) replaceWithSlowCopy(names []string, pause func()) {
	backup := virtual.NewDisk()
	for _, name := range names {
		if slices.Contains(listNames(f.disk), name) {
			_, err := mustOpen(backup, name).WriteAt(readFile(f.disk, name), 0)
			require.NoError(f.t, err)
		}
		pause()
	}
	f.process.Kill()
	f.disk = backup.Clone()
}

func (f *fixture) addEntries(count int) {
	for range count {
		require.NoError(f.t, f.commit(newArchivePut(fmt.Sprintf("inbox/%015d", f.Now()), strings.Repeat("v", 300)), newPut("cursor", fmt.Sprint(f.Now()))))
	}
}

func TestSlowCopyHasEveryEarlierRecordUnlessTheLogWasRecycled(t *testing.T) {
	for seed := range uint64(200) {
		f, random := newFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1))
		f.addEntries(1 + random.IntN(8))
		expected, names := f.readRecords(), listNames(f.disk)
		if seed > 0 {
			random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		}
		f.restoreSlowCopy(names, func() { f.Advance(5 * time.Second) })
		for range 2 {
			require.Equal(t, expected, f.readRecords(), "seed %d", seed)
			f.Advance(time.Minute)
			f.cutPowerAndReopen()
		}
	}
}

func TestCopyWhoseManifestsAreOlderThanItsLogHasEveryRecord(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.addEntries(1)
	names := listNames(f.disk)
	slices.Reverse(names)
	var expected map[string]string
	pauseCount := 0
	f.restoreSlowCopy(names, func() {
		pauseCount++
		if pauseCount == 2 {
			f.addEntries(40)
			expected = f.readRecords()
		}
	})
	require.Equal(t, expected, f.readRecords())
	require.Empty(t, f.GetFault())
}

func TestSlowCopyThatLacksAnEarlierRecordIsRefusedByRestoreAndRaisesAFault(t *testing.T) {
	incompleteCount, acceptedCount := 0, 0
	for seed := range uint64(500) {
		f, random := newFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1))
		require.NoError(t, f.commit(newPut("resident", "value")))
		f.addEntries(random.IntN(200))
		expected, names := f.readRecords(), listNames(f.disk)
		if seed%2 == 0 {
			random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		}
		f.replaceWithSlowCopy(names, func() { f.addEntries(random.IntN(2 + int(seed%30))) })
		restoredDisk := f.disk.Clone()
		_, restoreErr := backup.AdoptCopy(f.getImportConfig(restoredDisk), false, &backup.Summary{})
		require.NoError(t, f.open())
		fault, actual := f.GetFault(), f.readRecords()
		for key, value := range expected {
			if actual[key] != value && key != "cursor" {
				require.Contains(t, fault, "were lost", "seed %d, key %s", seed, key)
				require.ErrorIs(t, restoreErr, backup.ErrIncompleteCopy)
				incompleteCount++
				break
			}
		}
		f.addEntries(20)
		if restoreErr != nil {
			require.Contains(t, fault+f.GetFault(), "were lost", "seed %d: %v", seed, restoreErr)
			continue
		}
		acceptedCount++
		f.process.Kill()
		f.disk = restoredDisk
		f.cutPowerAndReopen()
		delete(expected, "cursor")
		require.Subset(t, f.readRecords(), expected, "seed %d", seed)
		require.False(t, f.HasLostWrites(), "seed %d", seed)
	}
	require.NotZero(t, incompleteCount)
	require.NotZero(t, acceptedCount)
	t.Logf("%d copies were incomplete, and %d were accepted", incompleteCount, acceptedCount)
}

// copyBackupOverNewerStore stops the store for a backup, adds entryCount archived records and a backlog, and copies the backup over its files.
func (f *fixture) copyBackupOverNewerStore(entryCount int) (backup *virtual.Disk) {
	require.NoError(f.t, f.Close())
	return f.copySnapshotOverNewerStore(entryCount)
}

// copySnapshotOverNewerStore is copyBackupOverNewerStore without the stop before the backup.
func (f *fixture) copySnapshotOverNewerStore(entryCount int) (backup *virtual.Disk) {
	t := f.t
	backup = f.disk.Clone()
	f.cutPowerAndReopen()
	f.addEntries(entryCount)
	for index := range 100 { // the log gains files that the backup does not replace
		require.NoError(t, f.commit(newPut(fmt.Sprint("backlog/", index), strings.Repeat("v", segmentBytes/4))))
	}
	require.NoError(t, f.Close())
	for _, name := range listNames(backup) {
		require.NoError(t, f.disk.Remove(name))
		f.writeFile(name, readFile(backup, name))
	}
	return backup
}

func TestRestoreRefusesASnapshotThatWasCopiedOverAStore(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newPut("copy", "value")))
	f.copySnapshotOverNewerStore(0)
	_, err := f.adoptCopy(false)
	require.ErrorIs(t, err, backup.ErrIncompleteCopy)
	err = f.open()
	require.True(t, errors.Is(err, store.ErrMixedBackup) || err == nil && f.HasLostWrites(), "a start without restore returned %v and no fault", err)
}

// requireMixedBackupError requires that a start fails, and that its error names the remedy.
func (f *fixture) requireMixedBackupError() {
	err := f.open()
	require.ErrorIs(f.t, err, store.ErrMixedBackup)
	require.ErrorContains(f.t, err, "give an unmixed copy to swarmnet restore")
}

func TestBackupOverAStoreWithoutNewArchivedRecordsIsRefused(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newPut("copy", "value")))
	f.copyBackupOverNewerStore(0)
	for range 2 {
		f.requireMixedBackupError()
	}
	require.NoError(t, f.disk.Remove("0.watermark"))
	require.NoError(t, f.open())
	require.True(t, f.HasLostWrites())
}

func TestDamageAroundACleanRestartIsNotRefusedAsABackup(t *testing.T) {
	lossCount := 0
	for seed := range uint64(60) {
		f := newFixture(t, seed, 0)
		require.NoError(t, f.commit(newPut("copy", "value")))
		require.NoError(t, f.Close())
		if commitCount := seed % 12; commitCount > 0 {
			f.process.Kill()
			require.NoError(t, f.open())
			for index := range commitCount {
				require.NoError(t, f.commit(newPut(fmt.Sprint("backlog/", index), strings.Repeat("v", segmentBytes/4))))
			}
		}
		f.process.CutPower()
		original := f.disk
		for _, name := range listNames(original) {
			f.disk = original.Clone()
			require.NoError(t, f.disk.Remove(name))
			require.NoError(t, f.open(), "seed %d, %s", seed, name)
			if f.HasLostWrites() {
				lossCount++
			}
			f.process.Kill()
		}
	}
	require.NotZero(t, lossCount)
}

func TestBackupThatIsCopiedOverANewerStoreIsRefused(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.addEntries(10)
	f.Advance(time.Minute)
	expected := f.readRecords()
	backup := f.copyBackupOverNewerStore(100)
	for range 2 {
		f.requireMixedBackupError()
	}
	require.NoError(t, f.disk.Remove("0.watermark"))
	require.NoError(t, f.open())
	f.process.Kill()
	f.disk = backup
	require.NoError(t, f.open())
	require.Equal(t, expected, f.readRecords())
}

// unsyncedWatermarkSystem fails the next failureCount syncs of the watermark file, and records its durable content.
type unsyncedWatermarkSystem struct {
	files.System
	failureCount int
	durable      []byte
}

type unsyncedWatermarkFile struct {
	files.File
	system *unsyncedWatermarkSystem
}

func (s *unsyncedWatermarkSystem) Open(name string) (files.File, error) {
	file, err := s.System.Open(name)
	if err != nil || name != "0.watermark" {
		return file, err
	}
	return unsyncedWatermarkFile{file, s}, nil
}

func (f unsyncedWatermarkFile) Sync() error {
	if f.system.failureCount > 0 {
		f.system.failureCount--
		return syscall.EIO
	}
	return errors.Join(files.ReadPadded(f, f.system.durable, 0), f.File.Sync())
}

func TestDamageAfterAnUnsyncedStartIsNotRefusedAsABackup(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		f := newFixture(t, 1, 0)
		require.NoError(t, f.commit(newPut("copy", "value")))
		require.NoError(t, f.Close())
		f.process.Kill()
		watermark, err := f.disk.Open("0.watermark")
		require.NoError(t, err)
		system := &unsyncedWatermarkSystem{System: f.disk, failureCount: 1, durable: make([]byte, 24)}
		require.NoError(t, files.ReadPadded(watermark, system.durable, 0))
		require.NoError(t, f.reopenOn(system))
		if isKilled {
			require.NoError(t, f.reopenOn(system))
		}
		for index := range 11 {
			require.NoError(t, f.commit(newPut(fmt.Sprint("backlog/", index), strings.Repeat("v", segmentBytes/4))))
		}
		require.NoError(t, files.WriteAndSync(watermark, system.durable, 0))
		f.process.CutPower()
		original, lossCount := f.disk, 0
		for _, name := range listNames(original) {
			f.disk = original.Clone()
			require.NoError(t, f.disk.Remove(name))
			require.NoError(t, f.open(), "isKilled %v, %s", isKilled, name)
			if f.HasLostWrites() {
				lossCount++
			}
			f.process.Kill()
		}
		require.NotZero(t, lossCount)
	}
}

func TestRestoreTakesACopyDuringWhichTheStoreStartedOrNamesItsLoss(t *testing.T) {
	lossCount := 0
	for commitCount := range 30 {
		f := newFixture(t, 1, 0)
		require.NoError(t, f.commit(newPut("copy", "value")))
		require.NoError(t, f.Close())
		pauseCount := 0
		f.replaceWithSlowCopy(listNames(f.disk), func() {
			if pauseCount++; pauseCount != 2 { // the watermark file and the first log file are copied
				return
			}
			f.cutPowerAndReopen()
			for index := range commitCount {
				require.NoError(t, f.commit(newPut(fmt.Sprint("backlog/", index), strings.Repeat("v", segmentBytes/4))))
			}
		})
		_, refusal := f.adoptCopy(false)
		loss, err := backup.AdoptCopy(f.getImportConfig(f.disk), true, &backup.Summary{})
		require.NoError(t, err)
		require.NoError(t, f.open())
		require.Equal(t, loss != "", f.HasLostWrites())
		require.Equal(t, loss != "", errors.Is(refusal, backup.ErrIncompleteCopy))
		if loss != "" {
			lossCount++
		} else {
			require.Equal(t, "value", f.readRecords()["copy"], "%d commits", commitCount)
			require.NoError(t, refusal)
		}
	}
	require.NotZero(t, lossCount)
	require.Less(t, lossCount, 30, "no copy was accepted")
}

func TestBackupOverAStoreThatReusedAFileNumberIsRefused(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newPut("copy", "value")))
	require.NoError(t, f.Close())
	f.process.Kill()
	// A spare with a high number leaves a gap in the backup's numbers. The store reuses those once it has deleted that spare.
	const spareName = "00000999.segment"
	f.writeFile(spareName, readFile(f.disk, "00000002.segment"))
	require.NoError(t, f.open())
	require.NoError(t, f.Close())
	backup := f.disk.Clone()
	require.NoError(t, f.disk.Remove(spareName))
	f.copySnapshotOverNewerStore(0)
	for _, name := range listNames(backup) {
		_ = f.disk.Remove(name) // spareName is missing
		f.writeFile(name, readFile(backup, name))
	}
	f.requireMixedBackupError()
}
