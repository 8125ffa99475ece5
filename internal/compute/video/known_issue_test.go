package video

import (
	"testing"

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
