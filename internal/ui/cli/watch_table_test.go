package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// countFeatures returns the number of features of each type, and none for invalid GeoJSON.
func countFeatures(content []byte) map[string]int {
	var collection struct {
		Features []struct{ Properties struct{ Feature string } }
	}
	counts := map[string]int{}
	if json.Unmarshal(content, &collection) == nil {
		for _, feature := range collection.Features {
			counts[feature.Properties.Feature]++
		}
	}
	return counts
}

// watchedCard is a directory that `submit --watch --format geojson > tablePath` scans.
type watchedCard struct {
	t                    *testing.T
	directory, tablePath string
	markerCount          byte
}

func (c *watchedCard) startWatching(flags ...string) (stopWatching func()) {
	table, err := os.Create(c.tablePath)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	root, finished := newRootCommand(append([]string{"submit", "--format=geojson", "--parallel=1", "--watch", c.directory}, flags...)...), make(chan error, 1)
	root.SetOut(table)
	root.SetErr(io.Discard)
	go func() { finished <- root.ExecuteContext(ctx) }()
	return func() {
		cancel()
		require.NoError(c.t, <-finished)
		require.NoError(c.t, table.Close())
	}
}

// requireScans adds an empty scene that is listed last, and waits for its row. The watcher has then examined
// every earlier file.
func (c *watchedCard) requireScans(fileCount, personCount int) {
	c.t.Helper()
	c.markerCount++
	name := "marker-" + string('a'+c.markerCount) + ".jpg"
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, name), append(slices.Clip(sampledata.EmptyImage), c.markerCount), 0o600))
	var content []byte
	require.Eventually(c.t, func() bool {
		content, _ = os.ReadFile(c.tablePath)
		return json.Valid(content) && bytes.Contains(content, []byte(name))
	}, inprocess.Timeout, 10*time.Millisecond)
	counts := countFeatures(content)
	require.Equal(c.t, []int{fileCount, personCount}, []int{counts["file"] - int(c.markerCount), counts["person"]})
}

func TestStalledOrMovedFileIsScannedOnceAndTheTableSurvivesARestart(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	for name, c := range map[string]struct {
		frameCount, stalledBytes int
		isClosedInStall          bool
	}{
		"copy is interrupted within a frame": {1, len(sampledata.PersonImage) * 9 / 10, true},
		"copy stalls between two frames":     {2, len(sampledata.PersonImage), false},
	} {
		t.Run(name, func(t *testing.T) {
			if runtime.GOOS != "linux" && !c.isClosedInStall {
				t.Skip("only Linux reports that a file is open for writing")
			}
			swarm, _ := startSwarm(t)
			card := &watchedCard{t: t, directory: t.TempDir(), tablePath: filepath.Join(t.TempDir(), "table.geojson")}
			path, content := filepath.Join(card.directory, "a.jpg"), slices.Repeat(sampledata.PersonImage, c.frameCount)
			file, err := os.Create(path)
			require.NoError(t, err)
			_, err = file.Write(content[:c.stalledBytes])
			require.NoError(t, err)
			if c.isClosedInStall {
				require.NoError(t, file.Close())
			}
			stopWatching := card.startWatching()
			card.requireScans(0, 0)
			require.NoError(t, os.WriteFile(path, content, 0o600))
			_ = file.Close() // it may be closed already
			card.requireScans(1, c.frameCount)

			require.NoError(t, os.Mkdir(filepath.Join(card.directory, "done"), 0o700))
			require.NoError(t, os.Rename(path, filepath.Join(card.directory, "done", "a.jpg")))
			card.requireScans(1, c.frameCount)
			stopWatching()
			require.NoError(t, os.Rename(filepath.Join(card.directory, "done"), filepath.Join(card.directory, "archive")))
			defer card.startWatching()()
			card.requireScans(1, c.frameCount)
			summary, err := swarm.Connect(inprocess.Alpha1).SummarizeJobs(t.Context(), "")
			require.NoError(t, err)
			require.Equal(t, 1+int(card.markerCount), summary.Total)
		})
	}
}

func TestRunWithoutReportsKeepsTheRowsOfTheSharedJournal(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	startSwarm(t)
	card := &watchedCard{t: t, directory: t.TempDir(), tablePath: filepath.Join(t.TempDir(), "table.geojson")}
	path := filepath.Join(card.directory, "a.jpg")
	require.NoError(t, os.WriteFile(path, sampledata.PersonImage, 0o600))
	// An earlier release wrote this one journal with and without the flag.
	for _, flags := range [][]string{nil, {"--no-report"}, {"--no-report"}} {
		stopWatching := card.startWatching(flags...)
		card.requireScans(1, 1)
		stopWatching()
		require.NoError(t, os.RemoveAll(path))
	}
}
