package store_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
)

// requireInterruptedStartsChangeNothing ends the first start on the disk of the killed store after each of its mutations. The
// second start must have the records and the fault of a first start that was not interrupted.
func (f *fixture) requireInterruptedStartsChangeNothing() {
	original := f.disk
	f.disk = original.Clone()
	require.NoError(f.t, f.open())
	expectedRecords, expectedFault := f.readRecords(), f.GetFault()
	for mutationCount := range 60 {
		for _, isPowerCut := range []bool{false, true} {
			f.process.Kill()
			f.disk = original.Clone()
			f.disk.RunPartially(func() { _ = f.open() }, mutationCount)
			f.process.Kill()
			if isPowerCut {
				f.disk.LoseUnsynced(rand.New(rand.NewPCG(uint64(mutationCount), 1)))
			}
			require.NoError(f.t, f.open())
			require.Equal(f.t, strings.Contains(expectedFault, "were lost"), strings.Contains(f.GetFault(), "were lost"), "%d mutations, isPowerCut %t: %s", mutationCount, isPowerCut, expectedFault)
			require.Equal(f.t, expectedRecords, f.readRecords(), "%d mutations, isPowerCut %t", mutationCount, isPowerCut)
		}
	}
}

// restoreOlderManifests kills the store, and gives it the manifests that it had before entryCount further entries. The
// log has retired the segments of those entries.
func (f *fixture) restoreOlderManifests(entryCount int) {
	f.addEntries(1)
	f.Advance(time.Minute)
	manifest := readFile(f.disk, "archive-a.manifest")
	f.addEntries(entryCount)
	f.Advance(time.Minute)
	for range 2 {
		require.NoError(f.t, f.commit(newPut("cursor", strings.Repeat("v", segmentBytes*3/4))))
	}
	require.NoError(f.t, f.commit(newPut("cursor", "latest")))
	f.process.Kill()
	for _, name := range []string{"archive-a.manifest", "archive-b.manifest"} {
		require.NoError(f.t, f.disk.Remove(name))
		f.writeFile(name, manifest)
	}
}

func TestInterruptedStartHidesNoLossAndCostsNoRecord(t *testing.T) {
	for name, damage := range map[string]func(*fixture){
		"last commit": func(f *fixture) {
			f.commitAfterIdleTime()
			f.process.Kill()
			f.corruptText("second filler")
		},
		"both manifests": func(f *fixture) {
			require.NoError(f.t, f.commit(newArchivePut("deleted", "value"), newArchivePut("kept", "value")))
			f.Advance(time.Minute)
			require.NoError(f.t, f.commit(store.Operation{Key: "deleted", Delete: true, Archive: true}))
			f.Advance(time.Minute)
			f.process.Kill()
			clearBytes(f.disk, "archive-a.manifest", 0, 64)
			clearBytes(f.disk, "archive-b.manifest", 0, 64)
		},
		"manifests that lack one move":       func(f *fixture) { f.restoreOlderManifests(1) },
		"manifests that lack a log file":     func(f *fixture) { f.restoreOlderManifests(40) },
		"manifests that lack recycled files": func(f *fixture) { f.restoreOlderManifests(400) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 0)
			damage(f)
			f.requireInterruptedStartsChangeNothing()
		})
	}
}
