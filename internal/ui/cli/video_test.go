package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

func TestSubmitMergesTheFramesOfAClip(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	clip, card := samplevideo.EncodeFlight(t, "person.jpg", "-movflags", "faststart"), t.TempDir()
	swarm, _ := startSwarm(t)
	path := filepath.Join(card, "DJI_0001_T.MP4")
	require.NoError(t, os.WriteFile(path, clip, 0o600))
	var line struct{ Video video.Report }
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, 0, "submit", "--allow-late", "--idempotency-key=a", "--json", card)), &line))
	require.Len(t, line.Video.Detections, 1)
	require.GreaterOrEqual(t, line.Video.Detections[0].Track.SightingCount, 3)

	featureCounts := countFeatures([]byte(runCommand(t, 0, "submit", "--allow-late", "--idempotency-key=a", "--format=geojson", card)))
	require.Equal(t, map[string]int{"file": 1, "person": 1, "footprint": line.Video.FrameCount}, featureCounts)
	summary, err := swarm.Connect(inprocess.Alpha1).SummarizeJobs(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, line.Video.FrameCount, summary.Total)

	runCommand(t, cli.ExitUsage, "submit", "--no-wait", card)
	require.NoError(t, os.WriteFile(path, clip[:len(clip)/3], 0o600))
	require.Contains(t, runCommand(t, cli.ExitUsage, "submit", "--allow-late", card), "to 0:08.0: the rest of the file is missing")
	t.Setenv("PATH", t.TempDir())
	require.Contains(t, runCommand(t, cli.ExitUsage, "submit", card), "video needs ffmpeg")
}

func TestWatchSubmitsTheFramesOfAClipOnce(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	card := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg"), 0o600))
	swarm, profileDirectory := startSwarm(t)
	countJobsAfterWatch := func() int {
		watchUntil(t, card, 1)
		summary, err := swarm.Connect(inprocess.Alpha1).SummarizeJobs(t.Context(), "")
		require.NoError(t, err)
		return summary.Total
	}
	jobCount := countJobsAfterWatch()
	require.GreaterOrEqual(t, jobCount, 8)
	require.NoError(t, os.RemoveAll(profileDirectory))
	require.NoError(t, os.Rename(filepath.Join(card, "a.mp4"), filepath.Join(card, "b.mp4")))
	require.Equal(t, jobCount, countJobsAfterWatch())
}
