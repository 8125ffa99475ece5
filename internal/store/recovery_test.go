package store_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

const versionOneFixture = "testdata/version1.segment"

var seedCount = flag.Int("seeds", 150, "number of seeds of TestRecoveryYieldsPrefixOfWrites")

// After any crash, the contents must equal those after some prefix of the writes that includes every
// acknowledged one.
func TestRecoveryYieldsPrefixOfWrites(t *testing.T) {
	for seed := range uint64(*seedCount) {
		f, random := newFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1))
		if seed%3 == 0 {
			f.disk.LimitBytes = int64(5+random.IntN(6)) * segmentBytes
		}
		expected := map[string]string{}
		for round := range 30 {
			var unacknowledged [][]store.Operation
			for index := range random.IntN(60) {
				operations := drawOperations(random, fmt.Sprint(round, "/", index))
				unacknowledged = append(unacknowledged, operations)
				f.Write(func(err error) {
					unacknowledged = unacknowledged[1:]
					if err == nil {
						applyOperations(expected, operations)
					}
				}, operations...)
				f.Advance(time.Duration(random.IntN(8000)) * time.Microsecond)
			}
			f.process.Kill()
			if random.IntN(4) > 0 {
				f.process.CutPower()
			}
			require.NoError(t, f.open())
			recovered := scanAll(f)
			require.True(t, isReachable(expected, unacknowledged, recovered, f.disk.LimitBytes > 0), "seed %d, round %d", seed, round)
			expected = recovered
			if random.IntN(4) == 0 {
				f.cutPowerAndReopen()
				require.Equal(t, expected, scanAll(f), "seed %d, round %d: second recovery differs", seed, round)
			}
		}
	}
}

func drawOperations(random *rand.Rand, label string) (operations []store.Operation) {
	for range 1 + random.IntN(3) {
		key := fmt.Sprint(random.IntN(1 + random.IntN(40)))
		switch draw := random.IntN(200); {
		case draw < 70:
			operations = append(operations, newDelete(key))
		case draw == 199:
			operations = append(operations, newPut(key, label+strings.Repeat("L", 2*segmentBytes)))
		default:
			operations = append(operations, newPut(key, label+strings.Repeat("v", random.IntN(800))))
		}
	}
	return operations
}

func applyOperations(contents map[string]string, operations []store.Operation) {
	for _, operation := range operations {
		contents[operation.Key] = string(operation.Value)
		if operation.Delete {
			delete(contents, operation.Key)
		}
	}
}

// isReachable reports whether a prefix of writes turns start into target. With allowRefusals, any of
// the writes may be left out.
func isReachable(start map[string]string, writes [][]store.Operation, target map[string]string, allowRefusals bool) bool {
	if isEqual := maps.Equal(start, target); isEqual || len(writes) == 0 {
		return isEqual
	}
	next := maps.Clone(start)
	applyOperations(next, writes[0])
	return isReachable(next, writes[1:], target, allowRefusals) || allowRefusals && isReachable(start, writes[1:], target, true)
}

func TestCorruptValueCostsOnlyItsKey(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newPut("target", "previous")))
	require.NoError(t, f.commit(newPut("target", "damaged value"), newPut("sibling", "1")))
	require.NoError(t, f.commit(newPut("later", "2")))
	f.corruptText("damaged value")
	for _, stage := range []string{"recovered", "compacted"} {
		f.cutPowerAndReopen()
		_, err := f.Get("target")
		require.ErrorIs(t, err, store.ErrCorrupt, stage)
		require.Equal(t, map[string]string{"target": lostValue, "sibling": "1", "later": "2"}, scanAll(f), stage)
		require.Equal(t, stage == "recovered", strings.Contains(f.GetFault(), "records were lost"))
		f.Advance(3 * time.Second)
	}
	require.NoError(t, f.commit(newPut("target", "repaired")))
	require.Equal(t, "repaired", scanAll(f)["target"])
}

func TestCompactionWritesADamagedValueFromMemory(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newPut("target", "damaged value"), newPut("sibling", "1")))
	f.corruptText("damaged value")
	for range 200 {
		require.NoError(t, f.commit(newPut("filler", strings.Repeat("v", 700))))
	}
	require.NotZero(t, f.config.Counters["store_relocated_records"])
	f.cutPowerAndReopen()
	require.Equal(t, map[string]string{"target": "damaged value", "sibling": "1", "filler": strings.Repeat("v", 700)}, scanAll(f))
}

func TestCorruptDirectoryLosesAndRevivesNothing(t *testing.T) {
	f := newFixture(t, 1, 0)
	for index := range 1000 { // Leaves old frames in every recycled file.
		require.NoError(t, f.commit(newPut(fmt.Sprint("old", index), "value")))
		require.NoError(t, f.commit(newDelete(fmt.Sprint("old", index))))
	}
	require.NoError(t, f.commit(newPut("damaged key", "1")))
	require.NoError(t, f.commit(newPut("later", "2")))
	f.editSegments(func(_ string, data []byte) {
		copy(data, bytes.Replace(data, []byte("damaged key"), []byte("Damaged key"), 1))
	})
	f.cutPowerAndReopen()
	require.Equal(t, map[string]string{"damaged key": "1", "later": "2"}, scanAll(f))
}

func TestOneDamagedSegmentHeaderLosesNothing(t *testing.T) {
	for offset := range 32 {
		f := newFixture(t, 1, 0)
		require.NoError(t, f.commit(newPut("key", "value")))
		f.editSegments(func(_ string, data []byte) { data[offset] ^= 2 })
		f.cutPowerAndReopen()
		require.Equal(t, map[string]string{"key": "value"}, scanAll(f), "offset %d", offset)
	}
}

func openWithSegment(t testing.TB, data []byte) (*fixture, error) {
	f := newFixture(t, 1, 0)
	f.disk = virtual.NewDisk()
	f.writeFile("00000000.segment", data)
	return f, f.open()
}

func readVersionOneFixture(t testing.TB) []byte {
	data, err := os.ReadFile(versionOneFixture)
	require.NoError(t, err)
	return data
}

func TestVersionOneFixtureIsReadable(t *testing.T) {
	f, err := openWithSegment(t, readVersionOneFixture(t))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"kept": "first", "replaced": "new", "empty": ""}, scanAll(f))
}

func TestUnknownVersionIsRefusedAndUntouched(t *testing.T) {
	for version, hasValidChecksum := range map[byte]bool{store.FormatVersion + 1: true, 24: false} {
		data := readVersionOneFixture(t)
		for _, header := range [][]byte{data, data[512:]} {
			header[8] = version
			if hasValidChecksum {
				binary.LittleEndian.PutUint32(header[28:], crc32.Checksum(header[:28], crc32.MakeTable(crc32.Castagnoli)))
			}
		}
		f, err := openWithSegment(t, data)
		require.ErrorIs(t, err, store.ErrUnknownVersion)
		require.EqualValues(t, len(data), f.disk.GetSizeBytes())
		f.editSegments(func(_ string, contents []byte) { require.Equal(t, data, contents) })
	}
}

func TestSameFlippedBitInBothVersionFieldsIsDamage(t *testing.T) {
	data := readVersionOneFixture(t)
	data[11], data[512+11] = 8, 8
	_, err := openWithSegment(t, data)
	require.NoError(t, err)
}

// FuzzRecovery requires that any segment either is refused or yields a store that accepts writes and
// recovers to the same contents.
func FuzzRecovery(fuzzer *testing.F) {
	data := readVersionOneFixture(fuzzer)
	fuzzer.Add(data)
	fuzzer.Add(data[:700])
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		f, err := openWithSegment(t, data)
		if err != nil {
			require.ErrorIs(t, err, store.ErrUnknownVersion)
			return
		}
		expected := scanAll(f)
		require.NoError(t, f.commit(newPut("added", "value")))
		expected["added"] = "value"
		f.cutPowerAndReopen()
		require.Equal(t, expected, scanAll(f))
	})
}

// The values stay readable, so without the scrub this damage would show only at the next start.
func TestScrubRepairsDirectoriesAndSegmentHeaders(t *testing.T) {
	for _, text := range []string{"damaged key", "SWARMLOG"} {
		f := newFixture(t, 1, 0)
		require.NoError(t, f.commit(newPut("damaged key", "1"), newPut("sibling", "2")))
		require.NoError(t, f.commit(newPut("later", "3")))
		f.corruptText(text)
		f.Advance(3 * time.Second)
		f.cutPowerAndReopen()
		require.Equal(t, map[string]string{"damaged key": "1", "sibling": "2", "later": "3"}, scanAll(f), text)
	}
}

func TestScrubRepairsLatentCorruption(t *testing.T) {
	f := newFixture(t, 1, 0)
	for index := range 600 {
		f.Write(nil, newPut(fmt.Sprint("other/", index), "value"))
	}
	require.NoError(t, f.commit(newPut("owner/target", "damaged value")))
	f.corruptText("damaged value")
	f.Advance(10 * time.Second)
	require.Contains(t, f.GetFault(), "no record was lost")
	f.cutPowerAndReopen()
	require.Equal(t, "damaged value", scanAll(f)["owner/target"])
	require.Empty(t, f.GetFault())
}

// FuzzDamagedLog overwrites bytes of a log whose segments were recycled and compacted. Recovery may lose
// records, but every value that it returns must once have been written to its key.
func FuzzDamagedLog(fuzzer *testing.F) {
	original, random, written := newFixture(fuzzer, 1, 0), rand.New(rand.NewPCG(1, 1)), map[[2]string]bool{}
	for index := range 300 {
		operations := drawOperations(random, fmt.Sprint(index))
		require.NoError(fuzzer, original.commit(operations...))
		for _, operation := range operations {
			written[[2]string{operation.Key, string(operation.Value)}] = true
		}
	}
	fuzzer.Add(uint16(0), uint8(0xff), []byte("SWARMLOG"))
	fuzzer.Add(uint16(580), uint8(0x55), []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
	fuzzer.Fuzz(func(t *testing.T, offset uint16, fileMask uint8, damage []byte) {
		f := newFixture(t, 2, 0)
		f.disk = original.disk.Clone()
		f.editSegments(func(name string, data []byte) {
			if fileMask&(1<<(name[7]%8)) != 0 {
				copy(data[int(offset)%len(data):], damage)
			}
		})
		if err := f.open(); err != nil {
			require.ErrorIs(t, err, store.ErrUnknownVersion)
			return
		}
		for key, value := range scanAll(f) {
			require.True(t, value == lostValue || written[[2]string{key, value}], "key %q has a value that was never written to it", key)
		}
		require.NoError(t, f.commit(newPut("added", "value")))
	})
}
