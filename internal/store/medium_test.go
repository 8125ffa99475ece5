package store_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// cachedDisk is a page cache over a medium. As on Linux, a failed sync discards the dirty pages but keeps them cached,
// and a write of a part of a bad page fails.
type cachedDisk struct {
	*virtual.Disk  // the cache
	medium         *virtual.Disk
	dirty          map[string][][2]int64
	isSyncFailing  bool
	newSegmentName *string // of the file that the next Rename concerns
	// badName has a bad sector at badOffset. With isPermanent, no write replaces it.
	badName     string
	badOffset   int64
	isPermanent bool
}

type cachedFile struct {
	files.File
	disk *cachedDisk
	name *string
}

func (d *cachedDisk) Open(name string) (files.File, error) {
	file, err := d.Disk.Open(name)
	if err == nil {
		_, err = d.medium.Open(name)
	}
	if name == "segment.new" {
		d.newSegmentName = &name
	}
	return cachedFile{file, d, &name}, err
}

func (d *cachedDisk) OpenUncached(name string) (files.File, error) {
	if !slices.Contains(listNames(d.Disk), name) {
		return nil, fs.ErrNotExist
	}
	d.writeBack(name)
	file, err := d.medium.Open(name)
	return failingReadFile{file, failingReadSystem{isFailing: d.hasBadPage}, name}, err
}

func (d *cachedDisk) hasBadPage(name string, start, end int64) bool {
	return name == d.badName && start < d.badOffset+pageBytes && d.badOffset < end
}

func (d *cachedDisk) Rename(oldName, newName string) error {
	*d.newSegmentName = newName
	_ = d.medium.Rename(oldName, newName)
	return d.Disk.Rename(oldName, newName)
}

func (d *cachedDisk) Remove(name string) error {
	if name == d.badName {
		d.badName = ""
	}
	delete(d.dirty, name)
	_ = d.medium.Remove(name)
	return d.Disk.Remove(name)
}

// writeBack reports whether the medium has taken the dirty ranges of a file.
func (d *cachedDisk) writeBack(name string) bool {
	ranges := d.dirty[name]
	delete(d.dirty, name)
	for _, dirty := range ranges {
		if d.isSyncFailing || d.hasBadPage(name, dirty[0], dirty[1]) {
			return false
		}
		_, _ = mustOpen(d.medium, name).WriteAt(readFile(d.Disk, name)[dirty[0]:dirty[1]], dirty[0])
	}
	return true
}

func (f cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	d, end := f.disk, offset+int64(len(data))
	if d.hasBadPage(*f.name, offset, end) && !d.isPermanent {
		if offset > d.badOffset || end < d.badOffset+pageBytes {
			return 0, syscall.EIO
		}
		d.badName = ""
	}
	count, err := f.File.WriteAt(data, offset)
	if err == nil {
		d.dirty[*f.name] = append(d.dirty[*f.name], [2]int64{offset, end})
	}
	return count, err
}

func (f cachedFile) Sync() error {
	if !f.disk.writeBack(*f.name) {
		return syscall.EIO
	}
	return nil
}

func listNames(disk *virtual.Disk) []string {
	names, _ := disk.List()
	return names
}

func mustOpen(disk *virtual.Disk, name string) files.File {
	file, err := disk.Open(name)
	if err != nil {
		panic(err)
	}
	return file
}

func readFile(disk *virtual.Disk, name string) []byte {
	data, _, _ := files.ReadAll(mustOpen(disk, name))
	return data
}

// findText returns the file and the offset of the last occurrence of text in the files with extension.
func findText(t *testing.T, disk *virtual.Disk, extension, text string) (name string, offset int64) {
	for _, name := range listNames(disk) {
		if index := bytes.LastIndex(readFile(disk, name), []byte(text)); index >= 0 && strings.HasSuffix(name, extension) {
			return name, int64(index)
		}
	}
	require.Failf(t, "text not found", "no %s file has %q", extension, text)
	return "", 0
}

func clearBytes(disk *virtual.Disk, name string, offset, count int64) {
	file := mustOpen(disk, name)
	_, _ = file.WriteAt(make([]byte, count), offset)
	_ = file.Sync()
}

// cachedFixture is a store on a cachedDisk, with segments of several pages.
type cachedFixture struct {
	*fixture
	*cachedDisk
}

func newCachedFixture(t *testing.T) cachedFixture {
	f := cachedFixture{&fixture{t: t, config: store.Config{SegmentBytes: 8 * pageBytes, Counters: mesh.Counters{}}}, &cachedDisk{medium: virtual.NewDisk()}}
	f.reboot()
	return f
}

func (f cachedFixture) restartProcess() {
	if f.process != nil {
		f.process.Kill()
	}
	f.process = virtual.NewProcess(&f.Scheduler, f.Disk, 1)
	config := f.config
	config.FileSystem, config.Scheduler, config.Entropy = f.cachedDisk, f.process, rand.Reader
	var err error
	f.Engine, err = store.Open(config)
	require.NoError(f.t, err)
}

func (f cachedFixture) reboot() {
	if f.process != nil {
		f.process.Kill()
	}
	f.Disk, f.dirty = f.medium.Clone(), map[string][][2]int64{}
	f.restartProcess()
}

func TestCommitWhoseSyncFailedIsNotTakenForSyncedAfterARestart(t *testing.T) {
	for earlierCount := range 10 { // the commit falls on each position of a segment
		f := newCachedFixture(t)
		for index := range earlierCount {
			require.NoError(t, f.commit(newPut(fmt.Sprint(index), "value")))
		}
		f.isSyncFailing = true
		f.Write(func(error) { t.Error("the write was reported") }, newPut("target", "value"))
		f.Advance(2200 * time.Millisecond)
		f.isSyncFailing = false
		f.restartProcess()
		require.NoError(t, f.commit(newPut("later", "value")))
		expected := f.readRecords()
		f.reboot()
		require.Equal(t, expected, f.readRecords())
		require.Empty(t, f.GetFault())
	}
}

func TestBackgroundCheckRepairsDamageThatThePageCacheHides(t *testing.T) {
	for extension, text := range map[string]string{".segment": "resident value", ".data": "archived value", ".index": "inbox/key"} {
		f := newCachedFixture(t)
		require.NoError(t, f.commit(newPut("key", "resident value"), newArchivePut("inbox/key", "archived value")))
		f.Advance(time.Minute)
		expected := f.readRecords()
		name, offset := findText(t, f.medium, extension, text)
		clearBytes(f.medium, name, offset, 1)
		f.Advance(time.Minute)
		require.Contains(t, f.GetFault(), "no record was lost", extension)
		f.reboot()
		require.Equal(t, expected, f.readRecords())
		require.Empty(t, f.GetFault(), extension)
	}
}

func TestBackgroundCheckReplacesOneManifestBeforeTheOtherIsDamaged(t *testing.T) {
	f := newCachedFixture(t)
	require.NoError(t, f.commit(newArchivePut("inbox/key", "value")))
	f.Advance(time.Minute)
	for _, name := range []string{"archive-a.manifest", "archive-b.manifest"} {
		clearBytes(f.medium, name, 0, pageBytes)
		f.Advance(15 * time.Second)
	}
	f.reboot()
	require.Empty(t, f.GetFault())
}

func TestBadSectorInAnyPageThatIsWrittenStopsNothing(t *testing.T) {
	for _, name := range []string{"archive-a.manifest", "archive-b.manifest", "00000000.segment", "00000001.segment", "00000001.data", "0.watermark"} {
		for page := range int64(3) {
			for _, isPermanent := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " ", page, " ", isPermanent), func(t *testing.T) {
					f := newCachedFixture(t)
					f.badName, f.badOffset, f.isPermanent = name, page*pageBytes, isPermanent
					for index := range 20 {
						require.NoError(t, f.commit(newArchivePut(fmt.Sprint(index), "value"), newPut("count", fmt.Sprint(index))))
						f.Advance(time.Duration(index%2) * 40 * time.Second)
					}
					f.Advance(2 * time.Minute)
					require.Empty(t, f.GetFault())
					f.reboot()
					require.Len(t, f.readRecords(), 21)
					require.NotContains(t, f.GetFault(), "were lost")
				})
			}
		}
	}
}

// The abandoned frame has an intact directory, and a value that did not reach the medium.
func TestCommitThatMovedToAnotherSegmentIsReplayedOnce(t *testing.T) {
	f := newCachedFixture(t)
	require.NoError(t, f.commit(newPut("first", "value")))
	f.badName, f.badOffset, f.isPermanent = "00000000.segment", 3*pageBytes, true
	require.NoError(t, f.commit(newPut("second", strings.Repeat("v", pageBytes))))
	f.process.Kill()
	_, err := mustOpen(f.medium, f.badName).WriteAt(readFile(f.Disk, f.badName)[:3*pageBytes], 0)
	require.NoError(t, err)
	f.badName = ""
	f.reboot()
	require.Equal(t, map[string]string{"first": "value", "second": strings.Repeat("v", pageBytes)}, f.readRecords())
	require.Zero(t, f.config.Counters["store_damaged_frames"])
	require.Empty(t, f.GetFault())
}

func TestBadSectorOnAFullDiskPreventsNoStart(t *testing.T) {
	f, _ := newPagedFixture(t)
	require.NoError(t, f.commit(newPut("mayday", "help")))
	expected := f.readRecords()
	badName, offset := findText(t, f.disk, ".segment", "mayday")
	require.Less(t, offset, int64(7*pageBytes))
	require.NoError(t, f.openWithFailingReads(f.disk, func(name string, start, end int64) bool {
		f.disk.LimitBytes = f.disk.GetSizeBytes()
		return name == badName && start < 8*pageBytes && 7*pageBytes < end
	}))
	require.Equal(t, "help", expected["mayday"])
	require.Equal(t, expected, f.readRecords())
}

func TestOnePageNeverCostsARecordAndItsBackup(t *testing.T) {
	for extension, delay := range map[string]time.Duration{".segment": 2 * time.Second, ".data": time.Minute} {
		for _, text := range []string{"first copy", "second copy"} {
			f := newCachedFixture(t)
			require.NoError(t, f.commit(newArchivePut("job-outcome/1", "first copy"), newArchivePut("job-"+store.BackupMarker+"1", "second copy"), newPut("other", "x")))
			require.NoError(t, f.commit(newPut("other", "y")))
			f.Advance(delay)
			name, offset := findText(t, f.medium, extension, text)
			clearBytes(f.medium, name, offset/pageBytes*pageBytes, pageBytes)
			f.reboot()
			require.Equal(t, 1, strings.Count(fmt.Sprint(f.readRecords()), " copy"), "%s in %s", text, name)
		}
	}
}

func TestFilesThatAreRemovedFromARunningStoreAreWrittenAgain(t *testing.T) {
	for _, pattern := range []string{"*.segment", "*.data", "*.index", "*.manifest", "*"} {
		for _, delay := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprint(pattern, delay), func(t *testing.T) {
				f := newRealFixture(t, 1, store.Config{SegmentBytes: 128 << 10})
				f.writeRandomly(300)
				f.Advance(time.Minute)
				paths, err := filepath.Glob(filepath.Join(f.directory.path, pattern))
				require.NoError(t, err)
				for _, path := range paths {
					require.NoError(t, os.Remove(path))
				}
				require.NoError(t, f.commit(newPut("later", "value")))
				f.expected["later"] = "value"
				f.Advance(delay)
				require.Equal(t, delay > 0 && pattern != "*.manifest", strings.Contains(f.GetFault(), "no record was lost"))
				require.NoError(t, f.Close())
				f.openDirectory()
				f.requireExpected()
				require.Empty(t, f.GetFault())
			})
		}
	}
}
