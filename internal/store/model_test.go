package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
)

// writeModel holds the acknowledged records of a store, and the writes whose callbacks have not run.
type writeModel struct {
	records map[string]string
	pending [][]store.Operation
}

func (m *writeModel) writeRandomly(f *fixture, random *rand.Rand, step int) {
	var operations []store.Operation
	for _, keyNumber := range random.Perm(120)[:1+random.IntN(3)] {
		operation := newPut(fmt.Sprint(keyNumber), fmt.Sprint(step, strings.Repeat("v", random.IntN(900))))
		// A third of the keys change from resident to archived, as those of sent messages do.
		operation.Archive, operation.Delete = keyNumber%3 == 0 || keyNumber%3 == 1 && step > 10*keyNumber, random.IntN(3) == 0
		operation.UseReserve, operation.IsLazy = random.IntN(8) == 0, random.IntN(8) == 0
		operations = append(operations, operation)
	}
	m.pending = append(m.pending, operations)
	f.Write(func(err error) {
		m.pending = m.pending[1:]
		for _, operation := range operations {
			if err == nil && operation.Delete {
				delete(m.records, operation.Key)
			} else if err == nil {
				m.records[operation.Key] = string(operation.Value)
			}
		}
	}, operations...)
}

// adoptRecovered requires that only a pending write explains a difference between recovered and the model.
func (m *writeModel) adoptRecovered(t *testing.T, recovered map[string]string) {
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(recovered)), maps.Keys(m.records)) {
		isExplained := recovered[key] == m.records[key] || slices.ContainsFunc(slices.Concat(m.pending...), func(operation store.Operation) bool {
			return operation.Key == key && (operation.Delete && recovered[key] == "" || !operation.Delete && recovered[key] == string(operation.Value))
		})
		require.True(t, isExplained, "key %s is %.8q, expected %.8q", key, recovered[key], m.records[key])
	}
	m.records, m.pending = recovered, nil
}

func TestAcknowledgedRecordsSurvivePowerCutsOnFullAndFailingDisks(t *testing.T) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random, model := newFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1)), writeModel{records: map[string]string{}}
			for step := range 1500 {
				model.writeRandomly(f, random, step)
				f.Advance(time.Duration(random.IntN(20_000)) * time.Microsecond)
				switch draw := random.IntN(100); {
				case draw < 3:
					f.process.CutPower()
					f.disk.IsFailing = false
					require.NoError(t, f.open())
					require.Regexp(t, "^(the disk is full)?$", f.GetFault())
					model.adoptRecovered(t, f.readRecords())
				case draw < 5:
					f.disk.LimitBytes = random.Int64N(2) * (f.disk.GetSizeBytes() + random.Int64N(3*segmentBytes))
				case draw < 10:
					f.disk.IsFailing = draw == 5
				}
			}
			f.disk.LimitBytes, f.disk.IsFailing = 0, false
			f.Advance(2 * time.Minute)
			require.Empty(t, model.pending)
			require.Positive(t, f.GetFreeBytes())
			f.cutPowerAndReopen()
			model.adoptRecovered(t, f.readRecords())
		})
	}
}

func TestFormat2ArchiveIsConvertedWholeAfterInterruptedAttempts(t *testing.T) {
	data, expected := readFormat2Archive(t)
	for seed := range uint64(5) {
		f, random := newFormat2Fixture(t, data), rand.New(rand.NewPCG(seed, 1))
		for f.disk.LimitBytes = f.disk.GetSizeBytes(); f.open() != nil; f.disk.LimitBytes += random.Int64N(segmentBytes) {
			require.Less(t, f.disk.LimitBytes, int64(3*len(data)))
			f.disk.LoseUnsynced(random)
		}
		require.NotContains(t, f.GetFault(), "were lost")
		f.cutPowerAndReopen()
		require.Equal(t, expected, f.readRecords())
	}
}
