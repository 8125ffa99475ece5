package store_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// indexCountingSystem counts the bytes that are written to index files.
type indexCountingSystem struct {
	files.System
	writtenBytes *int
}

type indexCountingFile struct {
	files.File
	writtenBytes *int
}

func (s indexCountingSystem) Open(name string) (files.File, error) {
	file, err := s.System.Open(name)
	if err != nil || !strings.HasSuffix(name, ".index") {
		return file, err
	}
	return indexCountingFile{file, s.writtenBytes}, nil
}

func (f indexCountingFile) WriteAt(data []byte, offset int64) (int, error) {
	*f.writtenBytes += len(data)
	return f.File.WriteAt(data, offset)
}

// While one job of the archive runs, new records stay in memory, where their number is limited.
func TestLargeMergeOfIndexesRunsInBoundedStepsAndLosesNothing(t *testing.T) {
	const keyBytes, maxStepBytes = 200, 1 << 20
	f, random, expected := newFixture(t, 1, 0), rand.New(rand.NewPCG(1, 1)), map[string]string{}
	writtenBytes, largestStepBytes := 0, 0
	reopen := func() {
		f.process.CutPower()
		require.NoError(t, f.reopenOn(indexCountingSystem{f.disk, &writtenBytes}))
		f.process.GetSyncLatency = func() time.Duration { // precedes each job
			largestStepBytes, writtenBytes = max(largestStepBytes, writtenBytes), 0
			return time.Millisecond
		}
	}
	reopen()
	for round := range 600 {
		var operations []store.Operation
		for range 30 {
			operation := newArchivePut(fmt.Sprintf("%0*d", keyBytes, random.IntN(30_000)), fmt.Sprint(round))
			if expected[operation.Key], operation.Delete = fmt.Sprint(round), random.IntN(8) == 0; operation.Delete {
				delete(expected, operation.Key)
			}
			operations = append(operations, operation)
		}
		require.NoError(t, f.commit(operations...))
		if random.IntN(100) == 0 {
			reopen()
		}
	}
	f.Advance(time.Minute)
	reopen()
	require.Greater(t, len(expected)*keyBytes, 2*maxStepBytes)
	require.Less(t, largestStepBytes, maxStepBytes)
	actual := map[string]string{}
	for record, err := range f.Read(store.KeyRange{}) {
		require.NoError(t, err)
		actual[record.Key] = string(record.Value)
	}
	require.Equal(t, expected, actual)
	require.Empty(t, f.GetFault())
	indexCount := 0
	for _, name := range listNames(f.disk) {
		if strings.HasSuffix(name, ".index") {
			indexCount++
		}
	}
	require.Less(t, indexCount, 10)
}
