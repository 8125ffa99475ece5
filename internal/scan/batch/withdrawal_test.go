package batch

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestWithdrawalMutesNobodyElseWithinThePositionUncertainty(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.mp4")
	require.NoError(t, os.WriteFile(path, samplevideo.EncodeFlight(t, "person.jpg"), 0o600))
	const withdrawnOffset, metersPerDegree = 4 * time.Second, 111_000
	for distanceM, isNewPerson := range map[float64]bool{0.3: false, 1: true, 7: true} {
		filter := withdrawalFilter{reports: []FrameReport{{withdrawnOffset, true}}}
		var isReported atomic.Bool
		_, err := filter.scanVideo(t.Context(), path, video.Sidecar{}, 1, func(_ context.Context, frame video.Frame) (executor.Result, error) {
			result := executor.Result{Width: 640, Height: 512}
			if (frame.Offset - withdrawnOffset).Abs() > maxSightingDistance {
				return result, nil
			}
			position := &thermal.GroundPosition{UncertaintyM: 8}
			if video.RoundOffset(frame.Offset) != withdrawnOffset {
				position.Latitude = distanceM / metersPerDegree
			}
			if !filter.shouldMute(frame) {
				isReported.Store(true)
			}
			result.Detections = []thermal.Detection{{Position: position}}
			return result, nil
		})
		require.NoError(t, err)
		require.Equal(t, isNewPerson, isReported.Load(), "at %v m", distanceM)
	}
}

func TestWithdrawalMutesNobodyBesideTheFalseAlarm(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.mp4")
	require.NoError(t, os.WriteFile(path, samplevideo.EncodeFlight(t, "person.jpg"), 0o600))
	const withdrawnOffset, metersPerDegree = 4 * time.Second, 111_000
	filter := withdrawalFilter{reports: []FrameReport{{withdrawnOffset, true}}}
	var isReported atomic.Bool
	_, err := filter.scanVideo(t.Context(), path, video.Sidecar{}, 1, func(_ context.Context, frame video.Frame) (executor.Result, error) {
		result, isMuted := executor.Result{Width: 640, Height: 512}, filter.shouldMute(frame)
		if video.RoundOffset(frame.Offset) == withdrawnOffset {
			result.Detections = []thermal.Detection{{Confidence: 0.4, Position: &thermal.GroundPosition{}}}
		} else if (frame.Offset - withdrawnOffset).Abs() <= maxSightingDistance {
			result.Detections = []thermal.Detection{{Confidence: 0.9, Position: &thermal.GroundPosition{Latitude: 2.5 / metersPerDegree}}}
			isReported.CompareAndSwap(false, !isMuted)
		}
		return result, nil
	})
	require.NoError(t, err)
	require.True(t, isReported.Load())
}
