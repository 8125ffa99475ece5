package store_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

const pageBytes = 4096

var damageSeedCount = flag.Uint64("damage-seeds", 12, "number of seeds of TestFaultsOfRealFilesCostOnlyTheDamagedRecords")

// faultyDirectory is a real directory with a size limit and injected I/O errors. It skips the syncs, since no
// test cuts its power.
type faultyDirectory struct {
	files.System
	path                          string
	random                        *rand.Rand
	limitBytes                    int64
	readErrorRate, writeErrorRate float64
	failingExtension              string // of the files that cannot be created
}

func (d *faultyDirectory) drawError(rate float64) error {
	if rate > 0 && d.random.Float64() < rate {
		return syscall.EIO
	}
	return nil
}

func (d *faultyDirectory) getSizeBytes() (sizeBytes int64) {
	entries, _ := os.ReadDir(d.path)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			sizeBytes += files.AlignUp(info.Size(), pageBytes)
		}
	}
	return sizeBytes
}

func (d *faultyDirectory) GetFreeBytes() (int64, error) {
	return max(0, d.limitBytes-d.getSizeBytes()), nil
}

func (d *faultyDirectory) Sync() error { return d.drawError(d.writeErrorRate) }

func (d *faultyDirectory) Open(name string) (files.File, error) {
	if d.failingExtension != "" && strings.HasSuffix(name, d.failingExtension) {
		return nil, syscall.EIO
	}
	file, err := d.System.Open(name)
	return faultyFile{file, d}, err
}

func (d *faultyDirectory) OpenUncached(name string) (files.File, error) {
	file, err := d.System.OpenUncached(name)
	return faultyFile{file, d}, err
}

type faultyFile struct {
	files.File
	directory *faultyDirectory
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.directory.drawError(f.directory.readErrorRate) != nil {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	sizeBytes, _ := f.GetSize()
	if growthBytes := offset + int64(len(data)) - files.AlignUp(sizeBytes, pageBytes); growthBytes > 0 {
		if freeBytes, _ := f.directory.GetFreeBytes(); growthBytes > freeBytes {
			return 0, syscall.ENOSPC
		}
	}
	if f.directory.drawError(f.directory.writeErrorRate) != nil {
		count, _ := f.File.WriteAt(data[:len(data)/2], offset)
		return count, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) Sync() error { return f.directory.Sync() }

// realFixture is a store on real files and virtual time, with a model of its contents.
type realFixture struct {
	*fixture
	directory *faultyDirectory
	random    *rand.Rand
	expected  map[string]string
}

func newRealFixture(t *testing.T, seed uint64, config store.Config) *realFixture {
	f := &realFixture{fixture: &fixture{t: t, config: config}, random: rand.New(rand.NewPCG(seed, 3)), expected: map[string]string{}}
	f.directory = &faultyDirectory{path: t.TempDir(), random: f.random, limitBytes: 1 << 40}
	f.config.FileSystem, f.config.Entropy = f.directory, rand.NewChaCha8([32]byte{byte(seed)})
	f.config.Scheduler = virtual.NewProcess(&f.Scheduler, virtual.NewDisk(), seed)
	f.openDirectory()
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func (f *realFixture) openDirectory() {
	var err error
	f.directory.System, err = host.OpenDirectory(f.directory.path)
	require.NoError(f.t, err)
	f.Engine, err = store.Open(f.config)
	require.NoError(f.t, err)
}

// writeRandomly writes distinct values to resident keys, to archived keys that ascend, and to random archived keys.
func (f *realFixture) writeRandomly(count int) {
	for range count {
		key := []string{fmt.Sprintf("resident/%03d", f.random.IntN(60)), fmt.Sprintf("inbox/%015d", f.Now()), fmt.Sprintf("key/%04d", f.random.IntN(900))}[f.random.IntN(3)]
		value := strings.Repeat(fmt.Sprintf("<%016x>", f.random.Uint64()), 1+f.random.IntN([]int{10, 10, 10, 400}[f.random.IntN(4)]))
		operation := store.Operation{Key: key, Value: []byte(value), Archive: key[0] != 'r', Delete: f.random.IntN(4) == 0}
		f.Write(func(err error) {
			if err == nil {
				applyOperations(f.expected, []store.Operation{operation})
			}
			require.False(f.t, err != nil && operation.Delete, "a deletion was refused")
		}, operation)
		f.Advance(time.Duration(1+f.random.IntN([]int{5, 5, 400}[f.random.IntN(3)])) * time.Millisecond)
	}
}

// readAll returns every record, and whether a failed read ended the range.
func (f *realFixture) readAll() (contents map[string]string, isCut bool) {
	contents = map[string]string{}
	for record, err := range f.Read(store.KeyRange{IsDescending: f.random.IntN(2) == 0, IsSyncedOnly: true}) {
		require.False(f.t, isCut, "a record followed ErrUnreadable")
		isCut = errors.Is(err, store.ErrUnreadable)
		if !isCut {
			contents[record.Key] = formatResult(record.Value, err)
		}
	}
	return contents, isCut
}

func (f *realFixture) listDifferences(actual map[string]string) (keys []string) {
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(f.expected)) {
		if actual[key] != f.expected[key] {
			keys = append(keys, key)
		}
	}
	return keys
}

// requireExpected allows a read to fail, but not to return anything else than the model has.
func (f *realFixture) requireExpected() {
	actual, isCut := f.readAll()
	require.False(f.t, isCut && f.directory.readErrorRate == 0, "a read failed without a cause")
	for _, key := range f.listDifferences(actual) {
		require.True(f.t, isCut && actual[key] == "", "key %s is %.40q, expected %.40q", key, actual[key], f.expected[key])
	}
}

func (f *realFixture) requireExpectedGets() {
	for _, key := range slices.Sorted(maps.Keys(f.expected)) {
		if value, err := f.Get(key); !errors.Is(err, store.ErrUnreadable) || f.directory.readErrorRate == 0 {
			require.Equal(f.t, f.expected[key], formatResult(value, err), key)
		}
	}
}

// damage is a change to the bytes [start, end) of a file that had the contents original.
type damage struct {
	name       string
	original   []byte
	start, end int
	isPage     bool
}

// damageFile zeroes or garbles a page of a random file that matches pattern, or truncates or empties it.
func (f *realFixture) damageFile(pattern string) damage {
	paths, err := filepath.Glob(filepath.Join(f.directory.path, pattern))
	require.NoError(f.t, err)
	path := paths[f.random.IntN(len(paths))]
	data, err := os.ReadFile(path)
	require.NoError(f.t, err)
	made := damage{filepath.Base(path), slices.Clone(data), f.random.IntN(len(data)+1) / pageBytes * pageBytes, len(data), f.random.IntN(3) > 0}
	if f.random.IntN(4) == 0 {
		made.start = 0
	}
	if made.isPage {
		made.end = min(len(data), made.start+pageBytes)
		copy(data[made.start:made.end], bytes.Repeat([]byte{byte(f.random.IntN(2) * f.random.IntN(256))}, pageBytes))
	} else {
		data = data[:made.start]
	}
	require.NoError(f.t, os.WriteFile(path, data, 0o600))
	return made
}

// touchesText reports whether the damage overlaps text, or the record header before it.
func (d damage) touchesText(text string) bool {
	const headerBytes = 16
	return text != "" && bytes.Contains(d.original[max(0, d.start-len(text)+1):min(len(d.original), d.end+headerBytes+len(text)-1)], []byte(text))
}

// requireOnlyDamagedRecordsLost compares the store with the model, which then takes over the losses.
func (f *realFixture) requireOnlyDamagedRecordsLost(made damage) (lostCount int) {
	actual, isCut := f.readAll()
	require.False(f.t, isCut)
	for _, key := range f.listDifferences(actual) {
		context := fmt.Sprintf("key %s after damage to bytes %d to %d of %s", key, made.start, made.end, made.name)
		require.Contains(f.t, f.GetFault(), "records were lost", context)
		require.True(f.t, made.touchesText(key) || made.touchesText(f.expected[key]), context)
		// A truncated segment takes both copies of its keys with it, so only the fault can name the loss.
		if made.isPage || !strings.HasSuffix(made.name, ".segment") {
			require.Equal(f.t, lostValue, actual[key], context)
		}
		lostCount++
	}
	f.expected = actual
	return lostCount
}

func TestFaultsOfRealFilesCostOnlyTheDamagedRecords(t *testing.T) {
	for seed := range *damageSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, lostCount := newRealFixture(t, seed, store.Config{SegmentBytes: 128 << 10}), 0
			f.writeRandomly(600)
			for round := 0; round < 25 || lostCount == 0; round++ {
				require.Less(t, round, 200, "no damage has hit a record")
				pattern := []string{"*.segment", "*.segment", "*.data", "*.index", "*.manifest"}[f.random.IntN(5)]
				switch f.random.IntN(6) {
				case 0:
					f.directory.readErrorRate = []float64{0.01, 0.3, 1}[f.random.IntN(3)]
					f.Advance(time.Second)
					f.requireExpectedGets()
				case 1:
					f.directory.writeErrorRate = 0.2
				case 2:
					f.directory.limitBytes = f.directory.getSizeBytes() + f.random.Int64N(2)*f.random.Int64N(300<<10)
				case 3:
					f.Advance(time.Second)
					made := f.damageFile(pattern)
					f.Advance(30 * time.Second) // the background check passes every segment
					count := f.requireOnlyDamagedRecordsLost(made)
					require.False(t, count > 0 && pattern != "*.data", "a running store has every other file's contents elsewhere")
				default:
					f.Advance(time.Second)
					require.NoError(t, f.Close())
					made := f.damageFile(pattern)
					f.openDirectory()
					lostCount += f.requireOnlyDamagedRecordsLost(made)
				}
				f.writeRandomly(150)
				f.requireExpected()
				f.directory.readErrorRate, f.directory.writeErrorRate, f.directory.limitBytes = 0, 0, 1<<40
				f.Advance(5 * time.Second)
				require.NotContains(t, f.GetFault(), "cannot be written")
				require.Positive(t, f.GetFreeBytes())
				require.NoError(t, f.Close())
				f.openDirectory()
				f.requireExpected()
				require.NotContains(t, f.GetFault(), "were lost", "round %d: the damage was not repaired", round)
			}
			f.requireExpectedGets()
		})
	}
}

func TestLossOfEveryFileIsNamed(t *testing.T) {
	for _, pattern := range []string{"*", "*.segment", "*.manifest", "*.[di]*"} {
		f := newRealFixture(t, 1, store.Config{SegmentBytes: 128 << 10})
		f.writeRandomly(600)
		f.Advance(time.Second)
		require.NoError(t, f.Close())
		paths, err := filepath.Glob(filepath.Join(f.directory.path, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Truncate(path, 0))
		}
		f.openDirectory()
		require.Contains(t, f.GetFault(), "records were lost", pattern)
		actual, _ := f.readAll()
		if pattern == "*.manifest" {
			require.Equal(t, f.expected, actual)
		}
		f.expected = actual
		f.writeRandomly(600)
		f.Advance(time.Second)
		require.NoError(t, f.Close())
		f.openDirectory()
		f.requireExpected()
		require.Empty(t, f.GetFault(), pattern)
	}
}
