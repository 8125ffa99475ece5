package video

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestKnownIssueSilentUncompressedAudioIsTakenForDamage(t *testing.T) {
	knownissue.Expect(t, "WMV and MPG files interleave audio with the parts of a frame, and silence looks like zeroed sectors")
	for name, codec := range map[string]string{"a.wmv": "pcm_s16le", "a.mpg": "pcm_s16be"} {
		clip := samplevideo.RunFFmpeg(t, "-loop", "1", "-framerate", "10", "-i", "empty.jpg", "-f", "lavfi", "-i", "anullsrc=r=48000", "-t", "8", "-c:v", "libx264", "-pix_fmt", "yuv420p", "-c:a", codec, name)
		_, err := scanContent(t, clip, findNobody)
		require.NoError(t, err, name)
	}
}

func TestKnownIssueGradualLagOfAStreamIsNotBounded(t *testing.T) {
	knownissue.Expect(t, "MJPEG has no timestamps, and by their arrival, the frames of a link that is slower than its stream look like those of a slower camera")
	const interval, duration = 100 * time.Millisecond, 10 * time.Second
	var clock streamClock
	for capturedAt := time.Duration(0); capturedAt <= duration; capturedAt += interval {
		clock.addFrame(time.Unix(1000, 0).Add(capturedAt * 3 / 2))
	}
	require.GreaterOrEqual(t, clock.maxDelay, duration/2)
}
