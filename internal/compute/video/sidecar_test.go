package video

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestSidecarIsUsedIfItMatchesOrIsChosen(t *testing.T) {
	samplevideo.RunInParallel(t)
	const ownTime, otherTime, verified, unverified, ignored = "2024-05-05T18:14:58Z", "2024-05-06T00:40:00Z", "verified", "unverified", "ignored"
	timed := samplevideo.FormatTelemetry()
	untimed := bytes.ReplaceAll(timed, []byte("2024-05-06"), nil)
	for index, test := range []struct {
		creationTime string
		subtitles    []byte
		isChosen     bool
		expected     string
	}{
		{ownTime, timed, false, verified}, {ownTime, timed[:len(timed)/3], false, unverified}, {ownTime, timed, true, verified},
		{otherTime, timed, false, ignored}, {"2024-05-07T00:00:00Z", timed, false, ignored}, {"", timed, false, ignored},
		{otherTime, timed, true, unverified}, {"", timed, true, unverified},
		{"", untimed, false, unverified}, {"", untimed[:len(untimed)/3], false, ignored},
		{ownTime, append(samplevideo.FormatTelemetry(), "999\n00:10:00,000 --> 00:10:01,000\ntext\n\n"...), true, ignored},
	} {
		path, sidecar := filepath.Join(t.TempDir(), "a.mp4"), Sidecar{IsChosen: test.isChosen}
		clip := samplevideo.RunFFmpeg(t, "-loop", "1", "-framerate", "1", "-t", "8", "-i", "person.jpg", "-vf", "scroll=h=0.25", "-crf", "8", "-threads", "1", "-metadata", "creation_time="+test.creationTime, "a.mp4")
		require.NoError(t, os.WriteFile(path, clip, 0o600))
		require.NoError(t, os.WriteFile(ListSidecarPaths(path)[0], test.subtitles, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Duration(index%3-1)*24*time.Hour)), "the modification time must not matter")
		report, _, err := ScanSightings(t.Context(), path, 2, scanForPeople, nil, sidecar)
		require.NoError(t, err)
		warnings := fmt.Sprint(report.Warnings)
		require.Equal(t, test.expected != ignored, report.Position != nil || len(report.Footprints) > 0, index)
		require.Equal(t, test.expected == ignored, strings.Contains(warnings, ErrForeignSidecar.Error()), index)
		require.Equal(t, test.expected == unverified, strings.Contains(warnings, "unverified position: "), index)
		content, err := sidecar.ReadUsable(t.Context(), path)
		require.Equal(t, []bool{test.expected == ignored, test.expected == ignored}, []bool{content == nil, err != nil}, index)
	}
}

func TestSubtitlesWithAnotherHeadingOrWithZerosAreNotTrusted(t *testing.T) {
	const position = "[latitude: 1.5] [longitude: 2.5] [rel_alt: 60.0] "
	for text, expectedXMP := range map[string]string{
		position + "[drone_yaw: -20.4 drone_pitch: 2.4] [gb_yaw: -45.0 gb_pitch: -30.0 gb_roll: 0.0]": `FlightYawDegree="-20.4"`,
		"GPS (2.5, 1.5, 15), H 85.80m, F.PRY (2.7°, -7.0°, 110.1°), G.PRY (-24.4°, 0.0°, 80.4°)":      `FlightYawDegree="110.1"`,
	} {
		require.Contains(t, parseCapture(text).formatXMP(), expectedXMP)
	}
	require.Nil(t, parseCapture(position+"[gb_yaw: 0.0 gb_pitch: 0.0 gb_roll: 0.0]").camera.Pose)
}
