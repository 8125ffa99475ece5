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
			control.recordSubmission(now, 200, lag, &mesh.Link{})
		}
		return control.interval
	}
	const moderateLag = (maxBacklogLag + maxLag) / 2
	require.Zero(t, measureInterval(moderateLag))
	require.Positive(t, measureInterval(2*maxLag))
	require.Positive(t, measureInterval(moderateLag))
	require.Zero(t, measureInterval(maxBacklogLag))
}
