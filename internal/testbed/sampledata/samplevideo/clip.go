// Package samplevideo generates clips and loopback streams for tests, with ffmpeg.
package samplevideo

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// The flight lasts 8 s at 20 frames a second. It goes east from Origin at a height of 60 m, and looks straight down.
const (
	frameCount, frameIntervalMS, pixelsPerFrame = 160, 50, 8
	// MetersPerPixel follows from the height and an equivalent focal length of 40 mm.
	MetersPerPixel = 0.07919
)

// Origin is the camera's position in the first frame. sampledata.PersonImage is centered 640 pixels east of it.
var Origin = geo.Origin{Latitude: 0.01, Longitude: 0.02}

// RunFFmpeg runs ffmpeg in a directory that holds person.jpg, empty.jpg and flight.srt. It returns the
// content of the output file, which the last argument names.
func RunFFmpeg(tb testing.TB, arguments ...string) []byte {
	tb.Helper()
	command := newCommand(tb, arguments...)
	log, err := command.CombinedOutput()
	require.NoError(tb, err, "%s", log)
	content, err := os.ReadFile(filepath.Join(command.Dir, arguments[len(arguments)-1]))
	require.NoError(tb, err)
	return content
}

func requireFFmpeg(tb testing.TB) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		tb.Skip("ffmpeg is not installed")
	}
}

func newCommand(tb testing.TB, arguments ...string) *exec.Cmd {
	requireFFmpeg(tb)
	command := exec.CommandContext(tb.Context(), "ffmpeg", append([]string{"-loglevel", "error"}, arguments...)...)
	command.Dir = tb.TempDir()
	for name, content := range map[string][]byte{"person.jpg": sampledata.PersonImage, "empty.jpg": sampledata.EmptyImage, "flight.srt": FormatTelemetry()} {
		require.NoError(tb, os.WriteFile(filepath.Join(command.Dir, name), content, 0o600))
	}
	return command
}

// flightCache holds the clips of EncodeFlight by their arguments.
var flightCache sync.Map

// EncodeFlight returns an H.264 clip that passes over middleImage, between two copies of empty.jpg. It has a
// telemetry track unless outputArguments has -sn, and the creation time at which FormatTelemetry starts.
func EncodeFlight(tb testing.TB, middleImage string, outputArguments ...string) []byte {
	key := fmt.Sprintf("%q %q", middleImage, outputArguments)
	if clip, isCached := flightCache.Load(key); isCached {
		return slices.Clone(clip.([]byte))
	}
	filter := fmt.Sprintf("[0][1][0]hstack=3,format=yuv420p,loop=%d:1,crop=640:512:n*%d:0,settb=1/1000,setpts=N*%d", frameCount-1, pixelsPerFrame, frameIntervalMS)
	clip := RunFFmpeg(tb, slices.Concat([]string{
		"-i", "empty.jpg", "-i", middleImage, "-i", "flight.srt", "-filter_complex", filter, "-r", "20", "-g", "20",
		"-c:v", "libx264", "-preset", "superfast", "-crf", "8", "-threads", "1", "-c:s", "mov_text", "-metadata", "creation_time=2024-05-06T00:00:00Z",
	}, outputArguments, []string{"flight.mp4"})...)
	flightCache.Store(key, slices.Clone(clip))
	return clip
}

// FormatTelemetry returns the flight's subtitles in the format of a DJI Mavic 3T.
func FormatTelemetry() (subtitles []byte) {
	formatTime := func(index int) string {
		return fmt.Sprintf("00:00:%02d,%03d", index*frameIntervalMS/1000, index*frameIntervalMS%1000)
	}
	for index := range frameCount {
		latitude, longitude := Origin.Unproject(geo.Point{X: float64(index) * pixelsPerFrame * MetersPerPixel})
		subtitles = fmt.Appendf(subtitles, "%d\n%s --> %s\n<font size=\"28\">FrameCnt: %[1]d, DiffTime: 50ms\n2024-05-06 %[2]s\n"+
			"[focal_len: 40.00] [dzoom_ratio: 1.00], [latitude: %.6[4]f] [longitude: %.6f] [rel_alt: 60.000 abs_alt: 210.000] "+
			"[gb_yaw: 0.0 gb_pitch: -90.0 gb_roll: 0.0] </font>\n\n", index+1, formatTime(index), formatTime(index+1), latitude, longitude)
	}
	return subtitles
}

// FormatNextDayTelemetry returns the subtitles of another recording of the same duration, dated 2024-05-07.
func FormatNextDayTelemetry() []byte {
	return bytes.ReplaceAll(FormatTelemetry(), []byte("2024-05-06"), []byte("2024-05-07"))
}
