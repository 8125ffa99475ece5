package field

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// waitForNewBirthTime ensures that the next file is younger than all earlier ones.
func waitForNewBirthTime() { time.Sleep(3 * birthTimeResolution) }

// startInDirectory returns the directory ID of a process that starts in dataDirectory, and a function that stops it.
func startInDirectory(t *testing.T, dataDirectory string) (directoryID string, stop func()) {
	waitForNewBirthTime()
	p := &process{logger: slog.New(slog.DiscardHandler)}
	directoryID = p.trackDirectory(dataDirectory)
	p.tasks.Wait()
	return directoryID, func() {
		waitForNewBirthTime()
		for _, closeResource := range p.closers {
			require.NoError(t, closeResource())
		}
	}
}

func TestDirectoryIDOutlastsARestartButNotACopy(t *testing.T) {
	original, restored := t.TempDir(), t.TempDir()
	directoryID := loadDirectoryID(original)
	waitForNewBirthTime()
	require.NoError(t, os.CopyFS(restored, os.DirFS(original)))
	require.Equal(t, directoryID, loadDirectoryID(original))
	copyID := loadDirectoryID(restored)
	require.NotEqual(t, directoryID, copyID)
	for range 2 {
		restartID, _ := startInDirectory(t, restored)
		require.Equal(t, copyID, restartID)
	}
}

func TestDirectoryIDOutlastsChangesOfMetadata(t *testing.T) {
	directory := t.TempDir()
	directoryID, stop := startInDirectory(t, directory)
	stop()
	waitForNewBirthTime()
	path := filepath.Join(directory, directoryMarkerName)
	require.NoError(t, os.Chmod(path, 0o640))
	require.NoError(t, os.Chown(path, os.Getuid(), os.Getgid()))
	require.NoError(t, os.Chtimes(path, time.Now(), time.Now()))
	require.NoError(t, os.Link(path, filepath.Join(t.TempDir(), "snapshot")))
	require.Equal(t, directoryID, loadDirectoryID(directory))
}

func TestDirectoryIDChangesIfARestoreSkipsUnchangedFiles(t *testing.T) {
	for _, event := range []string{"start", "stop"} {
		t.Run("after a "+event, func(t *testing.T) {
			directory := t.TempDir()
			path := filepath.Join(directory, directoryMarkerName)
			directoryID, stop := startInDirectory(t, directory)
			backup, err := os.ReadFile(path)
			require.NoError(t, err)
			if event == "start" {
				startInDirectory(t, directory)
			} else {
				stop()
			}
			current, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NotEqual(t, backup, current, "rsync would skip the marker")
			require.NoError(t, os.WriteFile(path, backup, 0o600))
			require.NotEqual(t, directoryID, loadDirectoryID(directory))
		})
	}
}

func TestDirectoryIDIsEmptyIfTheMarkerCannotBeCreated(t *testing.T) {
	require.Empty(t, loadDirectoryID(filepath.Join(t.TempDir(), "missing")))
}

func TestInodeIDDiffersIfAnInodeNumberIsReused(t *testing.T) {
	path := filepath.Join(t.TempDir(), directoryMarkerName)
	var inodeIDs []string
	for range 20 {
		file, err := os.Create(path)
		require.NoError(t, err)
		hasHandle := getFileHandle(file) != nil
		inodeID, err := getInodeID(file)
		require.NoError(t, errors.Join(err, file.Close(), os.Remove(path)))
		if !hasHandle {
			t.Skip("the temporary directory's file system has no file handles")
		}
		require.NotContains(t, inodeIDs, inodeID)
		inodeIDs = append(inodeIDs, inodeID)
	}
}
