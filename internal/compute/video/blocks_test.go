package video

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/zerorun"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestSilentUncompressedAudioIsNoDamage(t *testing.T) {
	samplevideo.RunInParallel(t)
	for name, codec := range map[string]string{"a.wmv": "pcm_s16le", "a.mpg": "pcm_s16be", "ima.wmv": "adpcm_ima_wav", "ms.wmv": "adpcm_ms"} {
		clip := samplevideo.RunFFmpeg(t, "-loop", "1", "-framerate", "10", "-i", "empty.jpg", "-f", "lavfi", "-i", "anullsrc=r=48000", "-t", "8", "-c:v", "libx264", "-pix_fmt", "yuv420p", "-c:a", codec, name)
		_, err := scanContent(t, clip, findNobody)
		require.NoError(t, err, name)
	}
}

func TestZeroedSectorOfAFrameThatIsInterleavedWithAudioIsAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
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

func TestZeroedSectorsThatAdjoinSilenceAreAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	for _, name := range []string{"wmv2.wmv", "msmpeg4.wmv", "mjpeg.wmv", "msmpeg4v2.avi", "mjpeg.avi", "ffv1.avi", "mjpeg.mov"} {
		t.Run(name, func(t *testing.T) {
			codec, _, _ := strings.Cut(name, ".")
			clip := samplevideo.RunFFmpeg(t, "-f", "lavfi", "-i", "color=gray:s=320x256:r=10,noise=c0s=8:c0f=t", "-f", "lavfi", "-i", "anullsrc=r=22050:cl=mono", "-t", "2",
				"-c:v", codec, "-q:v", "2", "-threads", "1", "-c:a", "pcm_s16le", name)
			_, err := scanContent(t, clip, findNobody)
			require.NoError(t, err)
			for _, silence := range zerorun.FindRuns(clip, len(clip)/2, len(clip))[:3] {
				const lostBytes = 8192
				for _, offset := range []int64{silence.End, silence.Start + zerorun.SectorBytes - lostBytes} {
					damaged := slices.Clone(clip)
					clear(damaged[offset&^(zerorun.SectorBytes-1):][:lostBytes])
					_, err := scanContent(t, damaged, findNobody)
					require.Error(t, err, "offset %d", offset)
				}
			}
		})
	}
}

func TestZeroedMPEGFrameBetweenSilentAudioIsAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	for _, codec := range []string{"mpeg1video", "mpeg2video"} {
		t.Run(codec, func(t *testing.T) {
			encodeClip := func(rateArguments ...string) []byte {
				clip := samplevideo.RunFFmpeg(t, slices.Concat([]string{"-f", "lavfi", "-i", "color=gray:s=320x256:r=25,noise=c0s=6:c0f=t", "-f", "lavfi", "-i", "anullsrc=r=48000", "-t", "2",
					"-c:v", codec, "-g", "100", "-threads", "1", "-c:a", "pcm_s16le"}, rateArguments, []string{"a.mov"})...)
				_, err := scanContent(t, clip, findNobody)
				require.NoError(t, err, "intact, with %v", rateArguments)
				return clip
			}
			encodeClip("-qmin", "8", "-b:v", "4M", "-minrate", "4M", "-maxrate", "4M", "-bufsize", "1M") // its frames are stuffed with zeros
			clip := encodeClip("-q:v", "2")
			silences := zerorun.FindRuns(clip, len(clip)/2, len(clip))
			clear(clip[silences[1].End:silences[2].Start])
			_, err := scanContent(t, clip, findNobody)
			require.Error(t, err)
		})
	}
}
