package video

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestSilentUncompressedAudioIsNoDamage(t *testing.T) {
	for name, codec := range map[string]string{"a.wmv": "pcm_s16le", "a.mpg": "pcm_s16be", "ima.wmv": "adpcm_ima_wav", "ms.wmv": "adpcm_ms"} {
		clip := samplevideo.RunFFmpeg(t, "-loop", "1", "-framerate", "10", "-i", "empty.jpg", "-f", "lavfi", "-i", "anullsrc=r=48000", "-t", "8", "-c:v", "libx264", "-pix_fmt", "yuv420p", "-c:a", codec, name)
		_, err := scanContent(t, clip, findNobody)
		require.NoError(t, err, name)
	}
}

func TestZeroedSectorOfAFrameThatIsInterleavedWithAudioIsAGap(t *testing.T) {
	for name, codec := range map[string]string{"a.wmv": "pcm_s16le", "a.mpg": "pcm_s16be", "ms.wmv": "adpcm_ms"} {
		for _, audio := range []string{"anullsrc=r=48000:cl=mono", "sine=r=48000"} {
			clip := samplevideo.RunFFmpeg(t, "-f", "lavfi", "-i", "color=gray:s=320x256:r=10,noise=c0s=8:c0f=t", "-f", "lavfi", "-i", audio, "-t", "2",
				"-c:v", "libx264", "-threads", "1", "-pix_fmt", "yuv420p", "-c:a", codec, name)
			path := filepath.Join(t.TempDir(), name)
			computeDigest := func(content []byte) string {
				require.NoError(t, os.WriteFile(path, content, 0o600))
				return string(samplevideo.RunFFmpeg(t, "-i", path, "-map", "0:v", "-c", "copy", "-f", "md5", "a.md5"))
			}
			intactDigest := computeDigest(clip)
			for _, sector := range []int{21, 26, 39, 40, 45, 59, 109, 255} {
				damaged := slices.Clone(clip)
				clear(damaged[sector*512:][:512])
				if computeDigest(damaged) != intactDigest {
					_, err := scanContent(t, damaged, findNobody)
					require.Error(t, err, "%s with %s, sector %d", name, audio, sector)
				}
			}
		}
	}
}
