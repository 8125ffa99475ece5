package store_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/backup"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// pausingBuffer calls pause before each write.
type pausingBuffer struct {
	buffer bytes.Buffer
	pause  func()
}

func (b *pausingBuffer) Write(data []byte) (int, error) {
	b.pause()
	return b.buffer.Write(data)
}

// saveBackup returns a backup of the present records, and calls pause while it is written.
func (f *fixture) saveBackup(pause func()) []byte {
	snapshot, output := f.TakeSnapshot(), &pausingBuffer{pause: pause}
	writer := backup.NewWriter(output, backup.Header{})
	require.NoError(f.t, writer.WriteFile("token", strings.NewReader("secret")))
	require.NoError(f.t, writer.Finish(writer.WriteStore("store", snapshot)))
	require.NoError(f.t, snapshot.Close())
	return output.buffer.Bytes()
}

func (f *fixture) getImportConfig(disk *virtual.Disk) store.Config {
	f.seed++
	config := f.config
	config.FileSystem, config.Entropy = disk, rand.NewChaCha8([32]byte{byte(f.seed)})
	return config
}

// restoreBackup replaces the store with that of archive, unless it returns an error.
func (f *fixture) restoreBackup(archive []byte) (summary backup.Summary, _ error) {
	disk := virtual.NewDisk()
	reader, err := backup.NewReader(bytes.NewReader(archive))
	if err == nil {
		summary, err = reader.RestoreStores(func(string) (store.Config, error) { return f.getImportConfig(disk), nil }, nil)
	}
	if err != nil {
		return summary, err
	}
	f.process.Kill()
	f.disk = disk
	return summary, f.open()
}

// adoptCopy gives a copy of the disk to backup.AdoptCopy.
func (f *fixture) adoptCopy(acceptsLoss bool) (loss string, _ error) {
	return backup.AdoptCopy(f.getImportConfig(f.disk.Clone()), acceptsLoss, &backup.Summary{})
}

func omitRestoreID(records map[string]string) map[string]string {
	delete(records, "store/restore-id")
	return records
}

func TestSlowBackupOfABusyStoreHasExactlyTheRecordsOfOneMoment(t *testing.T) {
	for seed := range uint64(60) {
		f, random := newFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1))
		writeRandomly := func(count int) {
			for range count {
				index := random.IntN(60)
				require.NoError(t, f.commit(store.Operation{
					Key: fmt.Sprint("key/", index), Value: fmt.Appendf(nil, "%*d", random.IntN(900), f.Now()), Archive: index%3 > 0, Delete: random.IntN(4) == 0,
				}))
			}
			f.Advance(time.Duration(random.IntN(20)) * time.Second)
		}
		writeRandomly(random.IntN(300))
		expected, expectedResident := f.readRecords(), scanAll(f)
		_, err := f.restoreBackup(f.saveBackup(func() { writeRandomly(random.IntN(40)) }))
		require.NoError(t, err)
		require.Equal(t, expected, omitRestoreID(f.readRecords()), "seed %d", seed)
		require.Equal(t, expectedResident, omitRestoreID(scanAll(f)), "seed %d", seed)
		require.Empty(t, f.GetFault())
	}
}

func TestSpaceOfDeletedRecordsReturnsAfterABackup(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.addEntries(100)
	f.Advance(time.Minute)
	countDataFiles := func() int {
		return len(slices.DeleteFunc(listNames(f.disk), func(name string) bool { return !strings.HasSuffix(name, ".data") }))
	}
	snapshot := f.TakeSnapshot()
	for key := range f.readRecords() {
		require.NoError(t, f.commit(store.Operation{Key: key, Delete: true, Archive: key != "cursor"}))
	}
	f.Advance(time.Minute)
	require.NotZero(t, countDataFiles())
	require.NoError(t, snapshot.Close())
	require.Zero(t, countDataFiles())
}

func TestBackupKeepsALostRecordLost(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newArchivePut("a", "damaged value"), newArchivePut("b", "intact")))
	f.Advance(time.Minute)
	f.corruptText("damaged value")
	summary, err := f.restoreBackup(f.saveBackup(func() {}))
	require.NoError(t, err)
	require.Equal(t, backup.Summary{FileCount: 1, RecordCount: 2, LostRecordCount: 1}, summary)
	require.Equal(t, map[string]string{"a": lostValue, "b": "intact"}, omitRestoreID(f.readRecords()))
}

func TestEveryTruncationAndFlippedBitOfABackupIsAnError(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.addEntries(1)
	archive := f.saveBackup(func() {})
	for index := range archive {
		_, err := f.restoreBackup(archive[:index])
		require.ErrorIs(t, err, backup.ErrTruncated, "length %d", index)
		damaged := slices.Clone(archive)
		damaged[index] ^= 1 << (index % 8)
		_, err = f.restoreBackup(damaged)
		require.Regexp(t, "damaged|truncated", err, "byte %d", index)
	}
	_, err := f.restoreBackup(append(archive, 0))
	require.ErrorIs(t, err, backup.ErrDamaged)
}

func TestBackupWithAPathOutsideTheDataDirectoryIsRefused(t *testing.T) {
	for _, path := range []string{"../escape", "/escape", "", "."} {
		var archive bytes.Buffer
		writer := backup.NewWriter(&archive, backup.Header{})
		require.NoError(t, writer.Finish(writer.WriteFile(path, strings.NewReader("text"))))
		_, err := newFixture(t, 1, 0).restoreBackup(archive.Bytes())
		require.ErrorContains(t, err, "not within the data directory")
	}
}

func TestEachRestoreIsPendingUntilItIsAcknowledged(t *testing.T) {
	f := newFixture(t, 1, 0)
	for range 2 {
		_, isPending := store.FindPendingRestore(f, "seen")
		require.False(t, isPending)
		_, err := f.restoreBackup(f.saveBackup(func() {}))
		require.NoError(t, err)
		f.cutPowerAndReopen()
		acknowledgement, isPending := store.FindPendingRestore(f, "seen")
		require.True(t, isPending)
		require.NoError(t, f.commit(acknowledgement))
	}
}
