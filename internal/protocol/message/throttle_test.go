package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestBacklogDrainsOnlyBelowTheLagThatShedsJobs(t *testing.T) {
	var control throttle
	var now time.Duration
	measureInterval := func(lag time.Duration) time.Duration {
		for end := now + 4*minBacklogTime; now < end; now += 10 * time.Millisecond {
			control.recordSubmission(now, 200, lag, &mesh.Link{}, 0)
		}
		return control.interval
	}
	const moderateLag = (maxBacklogLag + maxLag) / 2
	require.Zero(t, measureInterval(moderateLag))
	require.Positive(t, measureInterval(2*maxLag))
	require.Positive(t, measureInterval(moderateLag))
	require.Zero(t, measureInterval(maxBacklogLag))
}

func TestFastSendersAreSlowedOnlyWhileJobsAreShed(t *testing.T) {
	for jobShedShare, expected := range map[float64]time.Duration{0: 0, 0.9: fairInterval} {
		var control throttle
		for now := time.Duration(0); now < time.Second; now += 4 * time.Millisecond {
			control.recordSubmission(now, 200, 0, &mesh.Link{BytesPerSecond: 1e6, RadioBytesPerSecond: 1e6}, jobShedShare)
		}
		require.Equal(t, expected, control.interval)
	}
}
