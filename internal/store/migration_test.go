package store_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// readFormat2Archive returns a file that bbolt 1.5.0 wrote in two transactions, of 100 and 200 records, and
// those records.
func readFormat2Archive(t testing.TB) (data []byte, records map[string]string) {
	compressed, err := os.ReadFile("testdata/format2-archive.db.gz")
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	data, err = io.ReadAll(reader)
	require.NoError(t, err)
	records = map[string]string{}
	for index := range 300 {
		records[fmt.Sprintf("inbox/%03d", index)] = strings.Repeat(fmt.Sprintf("value %03d;", index), 20)
	}
	records["inbox/150"] = strings.Repeat(records["inbox/150"], 100) // it has overflow pages
	return data, records
}

func newFormat2Fixture(t testing.TB, data []byte) *fixture {
	f := newFixture(t, 1, 0)
	f.process.Kill()
	f.disk = virtual.NewDisk()
	f.writeFile("archive.db", data)
	require.NoError(t, f.disk.Sync())
	return f
}

func (f *fixture) readRecords() map[string]string {
	contents := map[string]string{}
	for record, err := range f.Read(store.KeyRange{}) {
		contents[record.Key] = formatResult(record.Value, err)
	}
	return contents
}

func TestFormat2ArchiveIsConvertedOnceThereIsSpace(t *testing.T) {
	data, expected := readFormat2Archive(t)
	f := newFormat2Fixture(t, data)
	f.disk.LimitBytes = int64(len(data)) + 6*segmentBytes
	require.ErrorContains(t, f.open(), "free disk space")
	f.disk.LimitBytes = 0
	f.cutPowerAndReopen()
	require.Equal(t, expected, f.readRecords())
	require.NoError(t, f.commit(store.Operation{Key: "inbox/000", Delete: true, Archive: true}))
	delete(expected, "inbox/000")
	f.Advance(time.Minute)
	f.cutPowerAndReopen()
	require.Equal(t, expected, f.readRecords())
	require.Empty(t, f.GetFault())
}

func TestDamagedPageOfAFormat2ArchiveCostsOnlyItsRecords(t *testing.T) {
	original, expected := readFormat2Archive(t)
	for offset := 0; offset < len(original); offset += pageBytes {
		for _, isTruncated := range []bool{false, true} {
			data := slices.Clone(original)
			clear(data[offset:][:pageBytes])
			if isTruncated {
				data = data[:offset]
			}
			f := newFormat2Fixture(t, data)
			require.NoError(t, f.open())
			actual, intactLostCount := f.readRecords(), 0
			for key, value := range expected {
				if actual[key] != value {
					require.Contains(t, []string{"", lostValue}, actual[key])
					require.Contains(t, f.GetFault(), "records were lost")
					intactLostCount += min(1, bytes.Count(data, []byte(value)))
				}
			}
			// The records on the overflow pages of a leaf need its first page.
			require.LessOrEqual(t, intactLostCount, 1, "offset %d, isTruncated %v", offset, isTruncated)
		}
	}
}

// FuzzFormat2Archive requires that any damage leaves a store that opens and has no value that was not written.
func FuzzFormat2Archive(fuzzer *testing.F) {
	original, expected := readFormat2Archive(fuzzer)
	fuzzer.Add(uint8(5), uint16(8), []byte{1, 0, 0xff, 0, 0xff, 0xff, 0xff, 0xff})
	fuzzer.Fuzz(func(t *testing.T, page uint8, offset uint16, damage []byte) {
		data := slices.Clone(original)
		copy(data[(int(page)*pageBytes+int(offset))%len(data):], damage)
		f := newFormat2Fixture(t, data)
		require.NoError(t, f.open())
		for key, value := range f.readRecords() {
			require.Contains(t, []string{expected[key], lostValue}, value)
		}
	})
}

func TestLogOfAnEarlierFormatIsUnchangedWithoutSpaceForItsConversion(t *testing.T) {
	f, data := newFixture(t, 1, 0), readVersionOneFixture(t)
	f.disk = virtual.NewDisk()
	f.writeFile("00000000.segment", data)
	f.disk.LimitBytes = int64(len(data)) + 3*segmentBytes
	require.ErrorContains(t, f.open(), "free disk space")
	f.editSegments(func(_ string, contents []byte) { require.Equal(t, data, contents) })
}

func TestMigrationIgnoresTheCapacityAndDefersOtherCallbacks(t *testing.T) {
	f, isDone := newFixture(t, 1, 1000), false
	f.Write(func(err error) { isDone = err == nil }, newPut("in flight", "value"))
	f.Advance(time.Millisecond)
	migration := store.Migration{Store: f}
	migration.AddStep(newArchivePut("converted", strings.Repeat("v", 5000)))
	require.NoError(t, migration.Finish())
	require.False(t, isDone)
	synced := f.disk.Clone()
	f.Advance(time.Second)
	require.True(t, isDone)
	require.NoError(t, f.commit(newDelete("in flight")))
	f.process.Kill()
	f.disk = synced
	require.NoError(t, f.open())
	require.Len(t, f.readRecords(), 2)
}

func TestFailedConversionOfAFormat2ArchiveLeavesOnlyTheOldFile(t *testing.T) {
	data, _ := readFormat2Archive(t)
	f := newFormat2Fixture(t, data)
	f.disk.LimitBytes = int64(len(data)) + 6*segmentBytes
	require.ErrorContains(t, f.open(), "free disk space")
	require.Equal(t, []string{"archive.db"}, listNames(f.disk))
}

// The earlier release may have deleted a record since an attempt that a crash interrupted.
func TestConversionOfAFormat2ArchiveKeepsNothingOfAnEarlierAttempt(t *testing.T) {
	data, expected := readFormat2Archive(t)
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newArchivePut("deleted", "value")))
	f.Advance(time.Minute)
	f.process.Kill()
	for _, name := range listNames(f.disk) {
		if strings.HasSuffix(name, ".segment") || name == "0.watermark" {
			require.NoError(t, f.disk.Remove(name))
		}
	}
	f.writeFile("archive.db", data)
	require.NoError(t, f.open())
	require.Equal(t, expected, f.readRecords())
	require.Empty(t, f.GetFault())
}

// interruptedDisk keeps a snapshot of the moment at which archive.db is removed.
type interruptedDisk struct {
	*virtual.Disk
	snapshot *virtual.Disk
}

func (d *interruptedDisk) Remove(name string) error {
	err := d.Disk.Remove(name)
	if name == "archive.db" {
		d.snapshot = d.Clone()
	}
	return err
}

// The release of format 2 creates an empty archive.db in a directory that has none.
func TestNewFormat2ArchiveDoesNotReplaceAConvertedOne(t *testing.T) {
	data, expected := readFormat2Archive(t)
	f := newFormat2Fixture(t, data)
	disk := &interruptedDisk{Disk: f.disk}
	require.NoError(t, f.reopenOn(disk))
	f.process.Kill()
	f.disk = disk.snapshot
	f.writeFile("archive.db", nil)
	require.NoError(t, f.open())
	require.Equal(t, expected, f.readRecords())
}
