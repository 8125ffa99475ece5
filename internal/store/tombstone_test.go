package store_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
)

func newArchiveDelete(key string) store.Operation {
	return store.Operation{Key: key, Delete: true, Archive: true}
}

// recycleLog lets the archive take every write, and then overwrites the log's frames of them.
func (f *fixture) recycleLog() {
	for range 200 {
		require.NoError(f.t, f.commit(newPut("filler", strings.Repeat("v", 700))))
		f.Advance(time.Second)
	}
	require.NoError(f.t, f.commit(newDelete("filler")))
}

// reopenWithoutManifests cuts the power, damages both manifests, and starts the store.
func (f *fixture) reopenWithoutManifests() {
	f.process.CutPower()
	clearBytes(f.disk, "archive-a.manifest", 0, 64)
	clearBytes(f.disk, "archive-b.manifest", 0, 64)
	require.NoError(f.t, f.open())
	require.Contains(f.t, f.GetFault(), "manifest")
	require.True(f.t, f.HasLostWrites())
}

// newDeletionFixture returns a store whose archive has the records "deleted" and "kept" in one data file.
func newDeletionFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newArchivePut("deleted", "value"), newArchivePut("kept", "value")))
	f.Advance(time.Minute)
	return f
}

func TestDeletedRecordStaysDeletedAfterDamageToBothManifests(t *testing.T) {
	f := newDeletionFixture(t)
	require.NoError(t, f.commit(newArchiveDelete("deleted")))
	for range 2 {
		f.recycleLog()
		f.reopenWithoutManifests()
		require.Equal(t, map[string]string{"kept": "value"}, f.readRecords())
	}
}

// The data files of formats 3 and 4 have no tombstones either.
func TestMissingTombstoneIsWrittenAgain(t *testing.T) {
	f := newDeletionFixture(t)
	name, _ := findText(t, f.disk, ".data", "kept")
	recordsEnd := int64(len(readFile(f.disk, name)))
	require.NoError(t, f.commit(newArchiveDelete("deleted")))
	f.recycleLog()
	f.process.Kill()
	tombstoneBytes := int64(len(readFile(f.disk, name))) - recordsEnd
	require.Equal(t, f.config.BlockBytes, tombstoneBytes)
	clearBytes(f.disk, name, recordsEnd, tombstoneBytes)
	require.NoError(t, f.open())
	f.Advance(2 * time.Minute)
	require.Empty(t, f.GetFault())
	f.reopenWithoutManifests()
	require.Equal(t, map[string]string{"kept": "value"}, f.readRecords())
}

func TestFileThatOnlyABackupReadsReturnsNoDeletedRecord(t *testing.T) {
	f := newDeletionFixture(t)
	f.TakeSnapshot()
	require.NoError(t, f.commit(newArchiveDelete("deleted"), newArchiveDelete("kept")))
	f.recycleLog()
	f.reopenWithoutManifests()
	require.Empty(t, f.readRecords())
}

func TestRecordOfAnInterruptedMoveStaysDeleted(t *testing.T) {
	f := newDeletionFixture(t)
	name, _ := findText(t, f.disk, ".data", "kept")
	require.NoError(t, f.commit(newArchivePut("uncommitted", "value")))
	beforeMove := f.disk.Clone()
	f.Advance(time.Minute)
	f.process.Kill()
	data := readFile(f.disk, name)
	require.Contains(t, string(data), "uncommitted")
	f.disk = beforeMove
	f.writeFile(name, data)
	require.NoError(t, f.open())
	require.NoError(t, f.commit(newArchiveDelete("uncommitted")))
	f.recycleLog()
	f.reopenWithoutManifests()
	require.Equal(t, map[string]string{"deleted": "value", "kept": "value"}, f.readRecords())
}

// The histories have overwrites, deletions, compactions, power cuts, backups, and times with a full disk.
func TestDataFilesAloneDetermineTheArchivedRecords(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random, model := newFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1)), writeModel{records: map[string]string{}}
			for step := range 600 {
				model.writeRandomly(f, random, step)
				f.Advance(time.Duration(random.IntN(20_000)) * time.Microsecond)
				switch draw := random.IntN(200); {
				case draw < 4:
					f.cutPowerAndReopen()
					model.adoptRecovered(t, f.readRecords())
				case draw < 6 && f.disk.LimitBytes == 0 && seed%2 == 0:
					f.reopenWithoutManifests()
					model.adoptRecovered(t, f.readRecords())
				case draw == 6:
					f.TakeSnapshot()
				case draw < 10 && seed%2 == 1:
					f.disk.LimitBytes = random.Int64N(2) * (f.disk.GetSizeBytes() + random.Int64N(3*segmentBytes))
				}
			}
			f.disk.LimitBytes = 0
			f.Advance(10 * time.Minute) // the background check reads each data file
			f.reopenWithoutManifests()
			model.adoptRecovered(t, f.readRecords())
		})
	}
}
