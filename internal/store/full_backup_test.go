package store_test

import (
	"bytes"
	"fmt"
	"maps"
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

func TestBackupOfAFullDiskFitsThatDisk(t *testing.T) {
	for seed := range uint64(12) {
		f, random := newFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1))
		f.disk.LimitBytes = int64(12+random.IntN(20)) * segmentBytes
		archivedShare, maxBytes := float64(seed%3)/2, []int{segmentBytes / 50, segmentBytes / 5}[seed/3%2]
		isArchived := map[string]bool{}
		for refusalCount := 0; refusalCount < 20; {
			operation := newPut(fmt.Sprintf("%08x", random.Uint32()), strings.Repeat("v", maxBytes/2+random.IntN(maxBytes/2)))
			operation.Archive, operation.UseReserve = random.Float64() < archivedShare, refusalCount > 10
			isArchived[operation.Key] = operation.Archive
			if f.commit(operation) != nil {
				refusalCount++
				f.Advance(10 * time.Second)
			}
		}
		expected, disk := f.readRecords(), virtual.NewDisk()
		disk.LimitBytes = f.disk.LimitBytes
		archive := f.saveBackup(func() {})
		restoreTo := func(disk *virtual.Disk) error {
			reader, err := backup.NewReader(bytes.NewReader(archive))
			require.NoError(t, err)
			_, err = reader.RestoreStores(func(string) (store.Config, error) { return f.getImportConfig(disk), nil }, nil)
			return err
		}
		require.NoError(t, restoreTo(disk), "seed %d", seed)
		smallDisk := virtual.NewDisk()
		smallDisk.LimitBytes = int64(len(archive))
		require.Error(t, restoreTo(smallDisk), "seed %d", seed)
		f.process.Kill()
		f.disk = disk
		require.NoError(t, f.open())
		require.Subset(t, f.readRecords(), expected, "seed %d", seed)
		for _, key := range slices.Sorted(maps.Keys(expected)) {
			f.Write(nil, store.Operation{Key: key, Delete: true, Archive: isArchived[key]})
			f.Advance(10 * time.Millisecond)
		}
		f.Advance(time.Minute)
		require.NoError(t, f.commit(newPut("later", strings.Repeat("v", maxBytes))), "seed %d: deletions free the space", seed)
	}
}

func TestRestoreRefusesEveryCopyThatLacksALogFileAndTheWatermark(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newPut("copy", "value")))
	require.NoError(t, f.Close())
	original, names := f.disk, listNames(f.disk)
	var omissions [][]string
	for index, name := range names {
		omissions = append(omissions, names[index:], []string{name, "0.watermark"})
	}
	for _, omitted := range omissions {
		f.disk = original.Clone()
		for _, name := range omitted {
			_ = f.disk.Remove(name) // the watermark may be named twice
		}
		var summary backup.Summary
		if _, err := backup.AdoptCopy(f.getImportConfig(f.disk.Clone()), false, &summary); err == nil {
			require.Equal(t, 1, summary.RecordCount, "without %v", omitted)
			continue
		}
		loss, err := f.adoptCopy(true)
		require.NoError(t, err)
		require.NotEmpty(t, loss)
	}
}
