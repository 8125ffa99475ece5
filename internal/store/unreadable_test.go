package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// failingReadSystem fails the reads that isFailing selects.
type failingReadSystem struct {
	files.System
	isFailing func(name string, start, end int64) bool
}

func (s failingReadSystem) Open(name string) (files.File, error) {
	file, err := s.System.Open(name)
	return failingReadFile{file, s, name}, err
}

func (s failingReadSystem) OpenUncached(name string) (files.File, error) {
	file, err := s.System.OpenUncached(name)
	return failingReadFile{file, s, name}, err
}

type failingReadFile struct {
	files.File
	system failingReadSystem
	name   string
}

func (f failingReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.system.isFailing(f.name, offset, offset+int64(len(buffer))) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

// openWithFailingReads opens a copy of original.
func (f *fixture) openWithFailingReads(original *virtual.Disk, isFailing func(name string, start, end int64) bool) error {
	f.process.Kill()
	f.disk = original.Clone()
	return f.reopenOn(failingReadSystem{f.disk, isFailing})
}

// newPagedFixture returns a store with segments of several pages, and with records in the log and in the archive.
func newPagedFixture(t *testing.T) (f *fixture, fileNames []string) {
	f = &fixture{t: t, disk: virtual.NewDisk(), config: store.Config{SegmentBytes: 8 * pageBytes}}
	require.NoError(t, f.open())
	for index := range 100 {
		value := fmt.Sprintf("%s<%d>", strings.Repeat("v", 500), index)
		require.NoError(t, f.commit(newPut(fmt.Sprint(index%10), "r"+value), newArchivePut(fmt.Sprint("inbox/", index), "a"+value)))
	}
	f.Advance(time.Minute)
	fileNames, err := f.disk.List()
	require.NoError(t, err)
	return f, fileNames
}

func TestUnreadablePageCostsOnlyItsRecords(t *testing.T) {
	f, names := newPagedFixture(t)
	expected, original, lostCounts := f.readRecords(), f.disk, map[string]int{}
	for _, badName := range names {
		file, err := original.Open(badName)
		require.NoError(t, err)
		data, _, err := files.ReadAll(file)
		require.NoError(t, err)
		for page := int64(0); page < int64(len(data)); page += pageBytes {
			require.NoError(t, f.openWithFailingReads(original, func(name string, start, end int64) bool {
				return name == badName && start < page+pageBytes && page < end
			}), "%s at %d", badName, page)
			actual := f.readRecords()
			require.Len(t, actual, len(expected))
			for key, value := range expected {
				if actual[key] != value {
					require.Equal(t, lostValue, actual[key])
					surroundings := data[max(0, page-600):min(page+pageBytes+600, int64(len(data)))]
					require.True(t, bytes.Contains(surroundings, []byte(value)), "%s is not in %s at %d", key, badName, page)
					require.Contains(t, f.GetFault(), "were lost")
					lostCounts[badName[strings.IndexByte(badName, '.'):]]++
				}
			}
			require.NoError(t, f.commit(newArchivePut("inbox/next", "value")))
			actual["inbox/next"] = "value"
			f.Advance(time.Minute)
			require.Equal(t, actual, f.readRecords())
		}
	}
	require.Positive(t, lostCounts[".segment"])
	require.Positive(t, lostCounts[".data"])
}

func TestUnreadableLastCommitIsReportedAsALoss(t *testing.T) {
	f, _ := newPagedFixture(t)
	require.NoError(t, f.commit(newPut("last", "last value")))
	var badName string
	var badOffset int64
	f.editSegments(func(name string, data []byte) {
		if index := bytes.Index(data, []byte("last value")); index >= 0 {
			badName, badOffset = name, int64(index)
		}
	})
	require.NoError(t, f.openWithFailingReads(f.disk, func(name string, start, end int64) bool {
		return name == badName && start <= badOffset && badOffset < end
	}))
	require.True(t, f.HasLostWrites())
}

func TestUnreadablePageOfARealFileReadsAsZeros(t *testing.T) {
	directory, err := host.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	var failureCount atomic.Uint64
	system := files.WithSalvage(failingReadSystem{directory, func(name string, start, end int64) bool {
		return name == "file" && start <= pageBytes && pageBytes < end
	}}, &failureCount)
	file, err := system.Open("file")
	require.NoError(t, err)
	expected := bytes.Repeat([]byte{1}, 2*pageBytes+10)
	require.NoError(t, files.WriteAndSync(file, expected, 0))
	clear(expected[pageBytes : 2*pageBytes])
	data, badPageOffsets, err := files.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close(), system.Close()))
	require.Equal(t, expected, data)
	require.Equal(t, []int64{pageBytes}, badPageOffsets)
	require.EqualValues(t, 1, failureCount.Load())
}

func TestReadThatSucceedsOnARetryIsShownAsAFault(t *testing.T) {
	f, _ := newPagedFixture(t)
	readCount := 0
	require.NoError(t, f.openWithFailingReads(f.disk, func(string, int64, int64) bool {
		readCount++
		return readCount == 1
	}))
	require.Contains(t, f.GetFault(), "failed a read")
}

func TestTemporaryReadFailuresCondemnNothing(t *testing.T) {
	f, names := newPagedFixture(t)
	expected, original, readCount := f.readRecords(), f.disk, 0
	failures := map[string]func(string, int64, int64) bool{"every page of the disk": func(_ string, start, end int64) bool { return end-start > 1 }}
	for _, badName := range names {
		failures[badName] = func(name string, _, _ int64) bool { return name == badName }
	}
	for period := 2; period < 9; period++ {
		for failureCount := 1; failureCount < period; failureCount++ {
			failures[fmt.Sprint(failureCount, " of ", period)] = func(string, int64, int64) bool {
				readCount++
				return readCount%period < failureCount
			}
		}
	}
	for name, isFailing := range failures {
		readCount = 0
		err := f.openWithFailingReads(original, isFailing)
		if err == nil {
			require.NotContains(t, fmt.Sprint(f.readRecords()), lostValue, name)
			f.Advance(time.Minute)
		} else {
			require.ErrorIs(t, err, store.ErrUnreadable, name)
		}
		f.cutPowerAndReopen()
		require.Equal(t, expected, f.readRecords(), name)
		require.Empty(t, f.GetFault(), name)
	}
}

func TestFailingDiskBoundsQueuedOverwritesButTakesAMayday(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newPut("mark", "00000"), newPut("copy", "value")))
	f.disk.IsFailing = true
	for index := range 50_000 {
		f.Write(nil, newPut("mark", fmt.Sprintf("%05d", index)))
		f.Advance(time.Millisecond)
	}
	require.EqualValues(t, 50_000-1<<15, f.config.Counters["store_refused_writes"])
	f.Write(nil, store.Operation{Key: "mayday", Value: []byte("help"), IsUrgent: true})
	f.Write(nil, newDelete("copy"))
	f.disk.IsFailing = false
	f.Advance(time.Minute)
	f.cutPowerAndReopen()
	require.Equal(t, map[string]string{"mark": "32767", "mayday": "help"}, f.readRecords())
}
