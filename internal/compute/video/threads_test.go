package video

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestSeveralThreadsGiveTheSamplesOfOneWhereverAClipIsDamaged(t *testing.T) {
	for _, codec := range []string{"libx264", "mpeg4"} {
		path := filepath.Join(t.TempDir(), "a.mp4")
		intact := samplevideo.RunFFmpeg(t, "-f", "lavfi", "-i", "testsrc2=size=320x256:rate=30:duration=3", "-c:v", codec, "-bf", "2", "-g", "20",
			"-threads", "1", "-pix_fmt", "yuv420p", "-movflags", "faststart", "a.mp4")
		require.NoError(t, os.WriteFile(path, intact, 0o600))
		require.NoError(t, runDecoder(t.Context(), path, false, maxThreadCount, func(sample) {}), "an intact clip needs no second decoding")
		for seed := range uint64(6) {
			random, content := rand.New(rand.NewPCG(seed, 0)), slices.Clone(intact)
			start := len(content)/10 + random.IntN(len(content)*8/10)
			for index := range 1 << (2 * seed) {
				content[start+index] = byte(random.Uint32())
			}
			require.NoError(t, os.WriteFile(path, content, 0o600))
			var expected, actual []string
			recordIn := func(samples *[]string) func(sample) {
				return func(next sample) {
					*samples = append(*samples, fmt.Sprintf("%v %t %.8x", next.timestamp, next.followsError, sha256.Sum256(next.picture.Y)))
				}
			}
			expectedErr := runDecoder(t.Context(), path, false, 1, recordIn(&expected))
			require.Equal(t, expectedErr, decodeSamples(t.Context(), path, false, recordIn(&actual)), "%s, seed %d", codec, seed)
			require.Equal(t, expected, actual, "%s, seed %d", codec, seed)
		}
	}
}

// A damaged byte of an HEVC clip often causes no message, and several threads then give other pixels in each run.
func TestHEVCClipIsDecodedOnOneThread(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.mp4")
	clip := samplevideo.RunFFmpeg(t, "-f", "lavfi", "-i", "testsrc2=size=320x256:rate=30:duration=1", "-c:v", "libx265", "-pix_fmt", "yuv420p", "a.mp4")
	require.NoError(t, os.WriteFile(path, clip, 0o600))
	require.Error(t, runDecoder(t.Context(), path, false, maxThreadCount, func(sample) { t.Error("several threads have decoded a frame") }))
	sampleCount := 0
	require.NoError(t, decodeSamples(t.Context(), path, false, func(sample) { sampleCount++ }))
	require.Positive(t, sampleCount)
}

func TestAnyMessageEndsTheLogOfSeveralThreads(t *testing.T) {
	const timestamp = "frame:1    pts:100     pts_time:0.1\nsampled=1\n"
	for line, isClean := range map[string]bool{
		"[info]   Stream #0:0(und): Video: h264 (High)\n":                                                                     true,
		"[swscaler @ 0x56] [swscaler @ 0x57] [warning] deprecated pixel format used, make sure you did set range correctly\n": true,
		"[h264 @ 0x56] [info] concealing 80 DC, 80 AC, 80 MV errors in P frame\n":                                             false,
		"[info]     handler_name    : concealing 80 DC, 80 AC, 80 MV errors in P frame\n":                                     false,
		"[h264 @ 0x56] ": false,
	} {
		samples := make(chan sample, 2)
		require.Equal(t, isClean, readCleanLog(strings.NewReader(timestamp+line+timestamp), samples), line)
		require.Equal(t, isClean, len(samples) == 2, line)
	}
}
