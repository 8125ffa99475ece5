package video

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestFramesThatARecorderHasDroppedAreAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	sourcePath := filepath.Join(t.TempDir(), "source.mp4")
	require.NoError(t, os.WriteFile(sourcePath, encodeStill(t, "empty.jpg", slices.Concat(h264Arguments, []string{"-bf", "0", "a.mp4"})...), 0o600))
	for _, name := range []string{"a.mp4", "a.mkv", "a.ts"} {
		for _, dropped := range []string{"between(n\\,18\\,19)", "eq(n\\,15)"} { // the second is a key frame
			requireGap(t, samplevideo.RunFFmpeg(t, "-i", sourcePath, "-c", "copy", "-bsf:v", "noise=drop="+dropped, name), reasonDamaged, 5.5)
		}
	}
}

func TestH264WithoutALostFrameHasNoGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	for _, arguments := range [][]string{
		{"-vf", "select=not(between(n\\,18\\,20))", "-fps_mode", "vfr"}, // a pause before the encoder
		{"-g", "100", "-bf", "0"}, // frame_num wraps around
		{"-x264-params", "slices=3:open-gop=1:bframes=3:b-adapt=0:b-pyramid=normal"},
		{"-x264-params", "intra-refresh=1:interlaced=1"},
	} {
		_, err := scanContent(t, encodeStill(t, "empty.jpg", slices.Concat(h264Arguments, arguments, []string{"a.mkv"})...), findNobody)
		require.NoError(t, err, arguments)
	}
}

func TestFramesDroppedFromMPEG4Part2AreAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	sourcePath := filepath.Join(t.TempDir(), "source.mp4")
	require.NoError(t, os.WriteFile(sourcePath, encodeStill(t, "empty.jpg", "-c:v", "mpeg4", "-q:v", "3", "a.mp4"), 0o600))
	for name, dropped := range map[string]string{"a.mp4": "between(n\\,18\\,19)", "a.mkv": "eq(n\\,15)", "a.avi": "eq(n\\,20)"} {
		requireGap(t, samplevideo.RunFFmpeg(t, "-i", sourcePath, "-c", "copy", "-bsf:v", "noise=drop="+dropped, name), reasonDamaged, 5.5)
	}
}

func TestMPEG4Part2WithoutALostReferenceHasNoGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	for _, arguments := range [][]string{{"-bf", "2", "a.mkv"}, {"-bf", "2", "a.avi"}, {"-bsf:v", "noise=drop=between(n\\,13\\,14)", "a.mp4"}} { // a key frame follows that loss
		_, err := scanContent(t, encodeStill(t, "empty.jpg", append([]string{"-c:v", "mpeg4", "-q:v", "3"}, arguments...)...), findNobody)
		require.NoError(t, err, arguments)
	}
}
