package video

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestUncertaintyCoversAPersonWhomADamagedFrameRepeats(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip, path := samplevideo.EncodeFlight(t, "person.jpg", "-g", "60", "-sc_threshold", "0"), filepath.Join(t.TempDir(), "a.mp4")
	require.NoError(t, os.WriteFile(path, clip, 0o600))
	intact, err := scanContent(t, clip, scanForPeople)
	require.NoError(t, err)
	expected := intact.Detections[0].Position
	damaged := samplevideo.RunFFmpeg(t, "-i", path, "-map", "0", "-c", "copy", "-bsf:v", "noise=drop=between(n\\,70\\,95)", "b.mp4")
	report, err := scanContent(t, damaged, func(ctx context.Context, frame Frame) (executor.Result, error) {
		result, err := scanForPeople(ctx, frame)
		for _, detection := range result.Detections {
			position := detection.Position
			errorM := geo.Origin{Latitude: expected.Latitude, Longitude: expected.Longitude}.Project(position.Latitude, position.Longitude).Length()
			assert.LessOrEqual(t, errorM, position.UncertaintyM, "at %v", frame.Offset)
		}
		return result, err
	})
	require.ErrorContains(t, err, reasonDamaged)
	require.NotEmpty(t, report.Detections)
}
