package store_test

import (
	cryptorand "crypto/rand"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

func TestRandomReadErrorsDuringAStartDeleteNothing(t *testing.T) {
	f, _ := newPagedFixture(t)
	expected, original := f.readRecords(), f.disk
	for seed := range uint64(3000) {
		random, isFull, errorRate := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0, 0.5+float64(seed%5)/10
		err := f.openWithFailingReads(original, func(name string, start, _ int64) bool {
			if isFull {
				f.disk.LimitBytes = f.disk.GetSizeBytes()
			}
			sizeBytes, _ := mustOpen(f.disk, name).GetSize()
			return start < sizeBytes && random.Float64() < errorRate
		})
		if err != nil {
			require.ErrorIs(t, err, store.ErrUnreadable)
			continue
		}
		errorRate = 0
		require.Equal(t, expected, f.readRecords(), "seed %d", seed)
		require.NotContains(t, f.GetFault(), "were lost", "seed %d", seed)
	}
}

func TestRandomReadErrorsAreNotTakenForBadSectors(t *testing.T) {
	f, _ := newPagedFixture(t)
	const sizeBytes = 64 * pageBytes
	f.writeFile("target", make([]byte, sizeBytes))
	for _, f.disk.LimitBytes = range []int64{0, f.disk.GetSizeBytes()} {
		for seed := range uint64(3000) {
			random, errorRate := rand.New(rand.NewPCG(seed, 0)), 0.4+float64(seed%5)/10
			system := files.WithSalvage(failingReadSystem{f.disk, func(_ string, start, _ int64) bool {
				return start < sizeBytes && random.Float64() < errorRate
			}}, new(atomic.Uint64))
			_, badPageOffsets, _ := files.ReadAllUncached(system, "target")
			require.Empty(t, badPageOffsets, "seed %d, LimitBytes %d", seed, f.disk.LimitBytes)
		}
	}
}

// contendedDisk shares its space and the limit of file descriptors with another program.
type contendedDisk struct {
	*virtual.Disk
	takesFreedSpace, lacksDescriptors, lacksInodes bool
}

func (d *contendedDisk) Remove(name string) error {
	err := d.Disk.Remove(name)
	if d.takesFreedSpace {
		d.LimitBytes = d.GetSizeBytes()
	}
	return err
}

func (d *contendedDisk) Open(name string) (files.File, error) {
	if d.lacksDescriptors {
		return nil, syscall.EMFILE
	}
	if d.lacksInodes && !slices.Contains(listNames(d.Disk), name) {
		return nil, syscall.ENOSPC
	}
	return d.Disk.Open(name)
}

func (d *contendedDisk) OpenUncached(name string) (files.File, error) {
	if d.lacksDescriptors {
		return nil, syscall.EMFILE
	}
	return d.Disk.OpenUncached(name)
}

// reopenOn restarts the store on system, which is a view of f.disk.
func (f *fixture) reopenOn(system files.System) (err error) {
	f.process.Kill()
	f.process = virtual.NewProcess(&f.Scheduler, f.disk, 1)
	config := f.config
	config.FileSystem, config.Scheduler, config.Entropy = system, f.process, cryptorand.Reader
	f.Engine, err = store.Open(config)
	return err
}

func listSegments(disk *virtual.Disk) []string {
	return slices.DeleteFunc(listNames(disk), func(name string) bool { return !strings.HasSuffix(name, ".segment") })
}

func TestFailedBackgroundCheckRemovesNoSegmentThatCannotBeReplaced(t *testing.T) {
	for _, lacksDescriptors := range []bool{false, true} {
		t.Run(fmt.Sprint("lacksDescriptors=", lacksDescriptors), func(t *testing.T) {
			f, _ := newPagedFixture(t)
			disk, areReadsFailing := &contendedDisk{Disk: f.disk, takesFreedSpace: !lacksDescriptors}, false
			require.NoError(t, f.reopenOn(failingReadSystem{disk, func(string, int64, int64) bool { return areReadsFailing }}))
			if disk.takesFreedSpace {
				disk.LimitBytes = disk.GetSizeBytes()
			}
			f.Advance(10 * time.Second)
			expected := listSegments(f.disk)
			disk.lacksDescriptors, areReadsFailing = lacksDescriptors, !lacksDescriptors
			f.Advance(20 * time.Second)
			require.NotEmpty(t, f.GetFault())
			require.Equal(t, expected, listSegments(f.disk))
			require.NoError(t, f.commit(store.Operation{Key: "mayday", Value: []byte("help"), IsUrgent: true}))
		})
	}
}

func TestDataFileThatIsRemovedFromAFullDiskIsWrittenAgain(t *testing.T) {
	for _, isSpaceTaken := range []bool{false, true} {
		t.Run(fmt.Sprint("isSpaceTaken=", isSpaceTaken), func(t *testing.T) {
			f, _ := newPagedFixture(t)
			disk := &contendedDisk{Disk: f.disk, takesFreedSpace: true}
			require.NoError(t, f.reopenOn(disk))
			require.NoError(t, f.commit(newArchivePut("inbox/last", "value")))
			disk.LimitBytes = disk.GetSizeBytes()
			f.Advance(time.Minute) // the log releases all spares beyond its reserve
			expected := f.readRecords()
			name, _ := findText(t, f.disk, ".data", "<0>")
			disk.takesFreedSpace = isSpaceTaken
			require.NoError(t, disk.Remove(name))
			f.Advance(20 * time.Second)
			require.Equal(t, expected, f.readRecords())
			require.Equal(t, isSpaceTaken, strings.Contains(f.GetFault(), "only in memory"), f.GetFault())
			if isSpaceTaken {
				disk.takesFreedSpace = false
				require.NoError(t, f.Close())
			}
			f.cutPowerAndReopen()
			require.Equal(t, expected, f.readRecords())
			require.NoError(t, f.commit(store.Operation{Key: "mayday", Value: []byte("help"), IsUrgent: true}))
		})
	}
}

func TestFileThatWasRemovedFromAFullDiskRaisesAFaultAndIsInABackup(t *testing.T) {
	f, _ := newPagedFixture(t)
	disk := &contendedDisk{Disk: f.disk, takesFreedSpace: true}
	require.NoError(t, f.reopenOn(disk))
	expected := f.readRecords()
	name, _ := findText(t, f.disk, ".data", "<0>")
	require.NoError(t, disk.Remove(name))
	f.Advance(time.Minute)
	require.Contains(t, f.GetFault(), "only in memory")
	archive := f.saveBackup(func() {})
	f.cutPowerAndReopen()
	for key, value := range f.readRecords() {
		require.Contains(t, []string{expected[key], lostValue}, value)
	}
	require.Contains(t, f.GetFault(), "records were lost")
	_, err := f.restoreBackup(archive)
	require.NoError(t, err)
	require.True(t, maps.Equal(expected, omitRestoreID(f.readRecords())))
}

func TestCloseRewritesARemovedPinnedSegmentOrFails(t *testing.T) {
	for _, hasSpace := range []bool{true, false} {
		f, expected := newPinnedFixture(t, 1)
		for index := range 300 {
			require.NoError(t, f.commit(newPut("small", fmt.Sprintf("%500d", index))))
		}
		name, _ := findText(t, f.disk, ".segment", "large")
		require.NoError(t, f.disk.Remove(name))
		f.disk.LimitBytes = 1
		f.Advance(5 * time.Second)
		fault := f.GetFault()
		if hasSpace {
			f.disk.LimitBytes = 0
			require.NoError(t, f.Close())
			f.cutPowerAndReopen()
			require.Equal(t, expected["input"], scanAll(f)["input"])
		} else {
			require.ErrorContains(t, f.Close(), "could not be written again")
		}
		require.Contains(t, fault, "only in memory")
	}
}

func TestRestartsWithoutFreeInodesKeepTheUrgentReserve(t *testing.T) {
	f := newFixture(t, 1, 0)
	disk := &contendedDisk{Disk: f.disk, lacksInodes: true}
	recordCount := 0
	for restartCount := range 12 {
		require.NoError(t, f.reopenOn(disk))
		for f.commit(newArchivePut(fmt.Sprint("inbox/", recordCount), strings.Repeat("v", 300))) == nil {
			recordCount++
		}
		f.Advance(10 * time.Second)
		require.NoError(t, f.commit(store.Operation{Key: fmt.Sprint(restartCount), Value: make([]byte, 320), IsUrgent: true}), "restart %d", restartCount)
		require.NoError(t, f.Close())
	}
	require.Positive(t, recordCount)
}
