package video

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestSidecarIsIgnoredIfNeitherCreationNorModificationTimeTiesItToTheClip(t *testing.T) {
	const ownTime, otherTime, day = "2024-05-05T18:14:58Z", "2024-05-06T00:40:00Z", 24 * time.Hour
	for _, test := range []struct {
		creationTime string
		sidecarAge   time.Duration
		isIgnored    bool
	}{
		{ownTime, day, false}, {ownTime, -day, false},
		{otherTime, day, true}, {otherTime, -day, true}, {otherTime, time.Minute, false}, {"2024-05-07T00:00:00Z", day, true},
		{"", day, true}, {"", -day, false}, {"", time.Minute, false},
	} {
		path := filepath.Join(t.TempDir(), "a.mp4")
		clip := samplevideo.RunFFmpeg(t, "-loop", "1", "-framerate", "1", "-t", "8", "-i", "empty.jpg", "-threads", "1", "-metadata", "creation_time="+test.creationTime, "a.mp4")
		require.NoError(t, os.WriteFile(path, clip, 0o600))
		sidecarPath := ListSidecarPaths(path)[0]
		require.NoError(t, os.WriteFile(sidecarPath, samplevideo.FormatTelemetry(), 0o600))
		require.NoError(t, os.Chtimes(sidecarPath, time.Time{}, time.Now().Add(-test.sidecarAge)))
		report, err := Scan(t.Context(), path, 1, func(ctx context.Context, frame Frame) (executor.Result, error) {
			assert.Equal(t, !test.isIgnored, bytes.Contains(frame.JPEG, []byte("Latitude")), "%+v", test)
			return findNobody(ctx, frame)
		})
		require.NoError(t, err)
		assert.Equal(t, test.isIgnored, slices.Contains(report.Warnings, ErrForeignSidecar.Error()), "%+v", test)
	}
}
