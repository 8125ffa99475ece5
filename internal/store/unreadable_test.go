package store_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

const badSectorOffset = 4096

// badSectorSystem fails every read of badSectorOffset in the file name.
type badSectorSystem struct {
	files.System
	name string
}

func (s badSectorSystem) Open(name string) (files.File, error) {
	file, err := s.System.Open(name)
	if err == nil && name == s.name {
		file = badSectorFile{file}
	}
	return file, err
}

type badSectorFile struct{ files.File }

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= badSectorOffset && badSectorOffset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestBadSectorPreventsAStartOnlyInAFileThatIsNeeded(t *testing.T) {
	f := newFixture(t, 1, 0)
	for index := range 300 {
		require.NoError(t, f.commit(newPut(fmt.Sprint(index%10), fmt.Sprint(index, strings.Repeat("v", 500))), newArchivePut(fmt.Sprint("inbox/", index), "value")))
	}
	f.Advance(time.Minute)
	expected, original := f.readRecords(), f.disk
	names, err := original.List()
	require.NoError(t, err)
	startCounts := map[string]int{}
	for _, name := range names {
		f.process.Kill()
		f.disk = original.Clone()
		f.process = virtual.NewProcess(&f.Scheduler, f.disk, 1)
		config := f.config
		config.FileSystem, config.Scheduler, config.Entropy = badSectorSystem{f.disk, name}, f.process, rand.Reader
		f.Engine, err = store.Open(config)
		if err == nil {
			_, extension, _ := strings.Cut(name, ".")
			startCounts[extension]++
			f.Advance(time.Minute)
		} else {
			require.ErrorIs(t, err, store.ErrUnreadable, name)
		}
		f.cutPowerAndReopen()
		require.Equal(t, expected, f.readRecords(), name)
		require.Empty(t, f.GetFault(), name)
	}
	require.Equal(t, 2, startCounts["manifest"])
	require.GreaterOrEqual(t, startCounts["segment"], 2)
}
