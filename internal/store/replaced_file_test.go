package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
)

func TestRunningStoreOutlastsTheRemovalOrReplacementOfItsDirectory(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"removed": os.RemoveAll,
		"moved by a copy": func(path string) error {
			return errors.Join(os.CopyFS(path+".moved", os.DirFS(path)), os.RemoveAll(path), os.Symlink(path+".moved", path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, path := newFixture(t, 1, 0), filepath.Join(t.TempDir(), "store")
			open := func() {
				directory, err := host.OpenDirectory(path)
				require.NoError(t, err)
				f.config.SegmentBytes = 256 << 10
				require.NoError(t, f.reopenOn(directory))
			}
			open()
			for index := range 20 {
				if index == 10 {
					f.Advance(time.Minute)
					require.NoError(t, change(path))
					f.Advance(2 * time.Second)
					_, err := host.OpenDirectory(path)
					require.ErrorIs(t, err, host.ErrDirectoryLocked)
				}
				require.NoError(t, f.commit(newPut(fmt.Sprint("resident/", index), "value"), store.Operation{Key: fmt.Sprint("archived/", index), Value: []byte("value"), Archive: true}))
			}
			expected := f.readRecords()
			require.NoError(t, f.Close())
			require.FileExists(t, filepath.Join(path, "0.watermark"), "a restore refuses a copy without it")
			open()
			require.Equal(t, expected, f.readRecords())
			require.Empty(t, f.GetFault())
			require.NoError(t, f.Close())
		})
	}
}

func TestCloseWritesManifestsAgainThatOlderCopiesHaveReplaced(t *testing.T) {
	f, path, olderPath := newFixture(t, 1, 0), filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "older")
	open := func() {
		directory, err := host.OpenDirectory(path)
		require.NoError(t, err)
		f.config.SegmentBytes = 256 << 10
		require.NoError(t, f.reopenOn(directory))
	}
	open()
	for index := range 3 {
		if index == 1 {
			require.NoError(t, os.CopyFS(olderPath, os.DirFS(path)))
		}
		require.NoError(t, f.commit(store.Operation{Key: fmt.Sprint("archived/", index), Value: []byte("value"), Archive: true}))
		f.Advance(time.Minute)
	}
	expected := f.readRecords()
	entries, err := os.ReadDir(olderPath)
	require.NoError(t, err)
	for _, entry := range entries { // as rsync does
		require.NoError(t, os.Rename(filepath.Join(olderPath, entry.Name()), filepath.Join(path, entry.Name())))
	}
	require.NoError(t, f.Close())
	open()
	require.Equal(t, expected, f.readRecords())
	require.Empty(t, f.GetFault())
	require.NoError(t, f.Close())
}
