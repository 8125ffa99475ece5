package store_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// countingSystem counts the disk operations of a store.
type countingSystem struct {
	files.System
	readCount, readBytes, writeCount, syncCount int
}

func (s *countingSystem) Sync() error {
	s.syncCount++
	return s.System.Sync()
}

func (s *countingSystem) Open(name string) (files.File, error) {
	file, err := s.System.Open(name)
	return countingFile{file, s}, err
}

func (s *countingSystem) OpenUncached(name string) (files.File, error) {
	file, err := s.System.OpenUncached(name)
	return countingFile{file, s}, err
}

type countingFile struct {
	files.File
	system *countingSystem
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.system.readCount++
	f.system.readBytes += len(buffer)
	return f.File.ReadAt(buffer, offset)
}

func (f countingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.system.writeCount++
	return f.File.WriteAt(data, offset)
}

func (f countingFile) Sync() error {
	f.system.syncCount++
	return f.File.Sync()
}

func TestStartAfterAPowerCutReadsOnlyTheNeededSegmentsAndSyncsTwice(t *testing.T) {
	f := &fixture{t: t, disk: virtual.NewDisk()}
	require.NoError(t, f.open())
	require.NoError(t, f.commit(newPut("long-lived", "value")))
	for index := range 5000 {
		require.NoError(t, f.commit(newArchivePut(fmt.Sprintf("inbox/%05d", index), strings.Repeat("v", 4000))))
		if index%1000 != 999 {
			continue
		}
		f.Advance(time.Second) // a move to the archive that the power cut interrupts would cost further syncs
		f.process.CutPower()
		f.process = virtual.NewProcess(&f.Scheduler, f.disk, uint64(index))
		counted := &countingSystem{System: f.disk}
		var err error
		f.Engine, err = store.Open(store.Config{FileSystem: counted, Scheduler: f.process, Entropy: rand.Reader})
		require.NoError(t, err)
		t.Logf("%d reads of %d bytes, %d writes, %d syncs", counted.readCount, counted.readBytes, counted.writeCount, counted.syncCount)
		require.Less(t, counted.readBytes, 3*store.DefaultSegmentBytes+256<<10)
		require.LessOrEqual(t, counted.readCount, 20)
		require.LessOrEqual(t, counted.writeCount, 2)
		require.LessOrEqual(t, counted.syncCount, 2)
		require.Len(t, f.readRecords(), index+2)
	}
}

// manifestSystem lets syncs of manifests fail, and remembers which manifests have unsynced writes.
type manifestSystem struct {
	files.System
	isSyncFailing  func(name string) bool
	unsynced       map[string]bool
	hadTwoUnsynced bool
}

func (s *manifestSystem) Open(name string) (files.File, error) {
	file, err := s.System.Open(name)
	if !strings.HasSuffix(name, ".manifest") {
		return file, err
	}
	return manifestFile{file, s, name}, err
}

type manifestFile struct {
	files.File
	system *manifestSystem
	name   string
}

func (f manifestFile) WriteAt(data []byte, offset int64) (int, error) {
	f.system.unsynced[f.name] = true
	f.system.hadTwoUnsynced = f.system.hadTwoUnsynced || len(f.system.unsynced) == 2
	return f.File.WriteAt(data, offset)
}

func (f manifestFile) Sync() error {
	if f.system.isSyncFailing(f.name) {
		return syscall.EIO
	}
	delete(f.system.unsynced, f.name)
	return f.File.Sync()
}

// A power cut can tear every unsynced copy, so one must be synced at all times, also across a kill.
func TestOneManifestIsAlwaysSyncedAcrossAKill(t *testing.T) {
	for _, unsyncedName := range []string{"archive-a.manifest", "archive-b.manifest"} {
		for saveCount := range 3 {
			f := newFixture(t, 1, 0)
			system := &manifestSystem{System: f.disk, unsynced: map[string]bool{}}
			restartAndArchive := func(failingName string) {
				f.process.Kill()
				f.process, system.isSyncFailing = virtual.NewProcess(&f.Scheduler, f.disk, 1), func(string) bool { return false }
				config := f.config
				config.FileSystem, config.Scheduler, config.Entropy = system, f.process, rand.Reader
				var err error
				f.Engine, err = store.Open(config)
				require.NoError(t, err)
				system.isSyncFailing = func(name string) bool { return name == failingName && system.unsynced[name] }
				require.NoError(t, f.commit(newArchivePut(fmt.Sprint(f.Now()), "value")))
				f.Advance(8 * time.Second)
			}
			for range saveCount {
				restartAndArchive("")
			}
			restartAndArchive(unsyncedName)
			require.True(t, system.unsynced[unsyncedName])
			restartAndArchive("")
			require.False(t, system.hadTwoUnsynced, "%s after %d saves", unsyncedName, saveCount)
			f.cutPowerAndReopen()
			require.Len(t, f.readRecords(), saveCount+2)
		}
	}
}
