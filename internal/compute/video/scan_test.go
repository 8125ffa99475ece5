package video

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func scanForPeople(ctx context.Context, frame Frame) (executor.Result, error) {
	detector, err := executor.GetDetector(executor.KindPerson)
	if err != nil {
		return executor.Result{}, err
	}
	return detector.Scan(ctx, frame.JPEG, 1)
}

func scanContent(t *testing.T, content []byte, scanFrame FrameScanner) (*Report, error) {
	path := filepath.Join(t.TempDir(), "clip.mp4")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return Scan(t.Context(), path, 2, scanFrame)
}

func TestPersonInSeveralFramesIsOneLocatedDetection(t *testing.T) {
	still, err := scanForPeople(t.Context(), Frame{JPEG: sampledata.PersonImage})
	require.NoError(t, err)
	box := still.Detections[0]
	expected := geo.Point{X: 320 + (box.XMin+box.XMax)/2, Y: 256 - (box.YMin+box.YMax)/2}.Scale(samplevideo.MetersPerPixel)
	t.Chdir(t.TempDir())
	const embeddedPath, sidecarStem = "-i a;'b\n%d.mov", "concat:x|y"
	require.NoError(t, os.WriteFile(embeddedPath, samplevideo.EncodeFlight(t, "person.jpg"), 0o600))
	require.NoError(t, os.WriteFile(sidecarStem+".MP4", samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	require.NoError(t, os.WriteFile(sidecarStem+".SRT", samplevideo.FormatTelemetry(), 0o600))
	for _, path := range []string{embeddedPath, sidecarStem + ".MP4"} {
		report, err := Scan(t.Context(), path, 2, scanForPeople)
		require.NoError(t, err)
		require.Equal(t, executor.VerdictPeopleFound, report.Verdict)
		require.Len(t, report.Detections, 1)
		person := report.Detections[0]
		require.GreaterOrEqual(t, person.Track.SightingCount, 3)
		require.Less(t, samplevideo.Origin.Project(person.Position.Latitude, person.Position.Longitude).Distance(expected), 0.5)
		require.Empty(t, report.Warnings)
		require.Len(t, report.Footprints, report.FrameCount)
		require.Contains(t, report.CameraTime, "2024-05-06T00:00:0")
	}
}

func TestFrameCountFollowsTheMovementWithoutTelemetry(t *testing.T) {
	samplevideo.RunInParallel(t)
	hovering, err := scanContent(t, samplevideo.RunFFmpeg(t, "-loop", "1", "-i", "empty.jpg", "-t", "8", "-r", "10", "-vf", "format=yuv420p,noise=c0s=4:c0f=t", "-preset", "ultrafast", "hover.mp4"), scanForPeople)
	require.NoError(t, err)
	require.Equal(t, 5, hovering.FrameCount)
	moving, err := scanContent(t, samplevideo.EncodeFlight(t, "empty.jpg", "-sn"), func(ctx context.Context, frame Frame) (executor.Result, error) {
		assert.LessOrEqual(t, frame.Offset-frame.PreviousOffset, 1100*time.Millisecond, "the view moves by a quarter in 1 s")
		return scanForPeople(ctx, frame)
	})
	require.NoError(t, err)
	require.Less(t, moving.FrameCount, 20)
	require.Equal(t, executor.VerdictNobodyFound, moving.GetVerdictIgnoringResolution())
	require.Equal(t, Coverage{8, []Gap{}}, moving.Coverage)
}

func TestClipIsNeverClearedOnAPart(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := samplevideo.EncodeFlight(t, "empty.jpg", "-sn", "-movflags", "faststart")
	damaged := slices.Clone(clip)
	clear(damaged[len(clip)*45/100 : len(clip)*55/100])
	failInTheMiddle := func(ctx context.Context, frame Frame) (executor.Result, error) {
		if frame.Offset > 3*time.Second && frame.Offset < 6*time.Second {
			return executor.Result{}, errors.New("no drone")
		}
		return scanForPeople(ctx, frame)
	}
	for reason, test := range map[string]struct {
		content    []byte
		scanFrame  FrameScanner
		unscannedS float64
	}{
		"the rest of the file is missing or unreadable": {clip[:len(clip)/2], scanForPeople, 7.9},
		"damaged video data":                            {damaged, scanForPeople, 4},
		"no drone":                                      {clip, failInTheMiddle, 4},
	} {
		report, err := scanContent(t, test.content, test.scanFrame)
		require.Error(t, err, reason)
		require.Equal(t, executor.VerdictInconclusive, report.GetVerdictIgnoringResolution())
		require.True(t, slices.ContainsFunc(report.Gaps, func(gap Gap) bool {
			return gap.Reason == reason && gap.StartS > 1 && gap.StartS <= test.unscannedS && gap.EndS >= test.unscannedS
		}), "%s: %v", reason, report.Gaps)
	}
}

func TestPersonIsFollowedThroughTheViewWithoutTelemetry(t *testing.T) {
	samplevideo.RunInParallel(t)
	report, err := scanContent(t, samplevideo.EncodeFlight(t, "person.jpg", "-sn"), scanForPeople)
	require.NoError(t, err)
	require.Len(t, report.Detections, 1)
	require.GreaterOrEqual(t, report.Detections[0].Track.SightingCount, 3)
	require.Contains(t, report.Warnings[0], "no ground position")
}

func TestSecondVideoTrackIsAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := samplevideo.RunFFmpeg(t, "-i", "empty.jpg", "-i", "person.jpg", "-map", "0", "-map", "1", "-c", "copy", "two.mkv")
	report, err := scanContent(t, clip, scanForPeople)
	require.ErrorContains(t, err, "2 video tracks")
	require.Equal(t, executor.VerdictInconclusive, report.GetVerdictIgnoringResolution())
}

func TestBlankPartIsAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := samplevideo.RunFFmpeg(t, "-loop", "1", "-framerate", "10", "-i", "empty.jpg", "-t", "4", "-vf", "format=yuv420p,drawbox=t=fill:enable='gte(t,2)'", "-preset", "ultrafast", "-crf", "8", "blank.mkv")
	report, err := scanContent(t, clip, scanForPeople)
	require.NoError(t, err)
	require.Equal(t, executor.VerdictInconclusive, report.GetVerdictIgnoringResolution())
	require.Equal(t, []string{
		"not scanned from 0:02.0 to 0:04.0: blank image, not checked for people",
		"no ground position: 3 of 3 frames have no position from a subtitle track or an .SRT file",
	}, report.Warnings)
}

func TestClipOpensNoOtherFileOrAddress(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer server.Close()
	otherPath := filepath.Join(t.TempDir(), "other.ts")
	require.NoError(t, os.WriteFile(otherPath, samplevideo.RunFFmpeg(t, "-loop", "1", "-i", "person.jpg", "-t", "1", "other.ts"), 0o600))
	formatPlaylist := func(target string) string {
		return "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:0\n#EXTINF:1,\n" + target + "\n#EXT-X-ENDLIST\n"
	}
	for _, content := range []string{formatPlaylist(server.URL + "/a.ts"), formatPlaylist(otherPath), "ffconcat version 1.0\nfile " + otherPath + "\n", ""} {
		report, err := scanContent(t, []byte(content), scanForPeople)
		require.ErrorContains(t, err, "unreadable video")
		require.Nil(t, report)
	}
	require.Zero(t, requestCount.Load())
	report, err := Scan(t.Context(), otherPath, 1, scanForPeople)
	require.NoError(t, err)
	require.Equal(t, executor.VerdictPeopleFound, report.Verdict)
}

func TestEndOfAnMJPEGStreamIsAnError(t *testing.T) {
	frames := slices.Concat(slices.Repeat([][]byte{sampledata.EmptyImage}, 3), slices.Repeat([][]byte{sampledata.PersonImage}, 8))
	report, err := Scan(t.Context(), samplevideo.ServeMJPEG(t, frames...), 2, scanForPeople)
	require.ErrorIs(t, err, ErrStreamEnded)
	require.Equal(t, executor.VerdictPeopleFound, report.Verdict)
}

func TestRTSPFramesHaveTheirArrivalTime(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	start := time.Now()
	report, err := Scan(ctx, samplevideo.ServeRTSP(t), 1, func(_ context.Context, frame Frame) (executor.Result, error) {
		assert.WithinRange(t, frame.ReceivedAt, start, time.Now().Add(time.Millisecond))
		if frame.Offset > 0 {
			cancel()
		}
		return scanForPeople(t.Context(), frame)
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, executor.VerdictPeopleFound, report.Verdict)
}

func TestDelayOfAnRTSPFrameCoversAGradualLag(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reader := Reader{Source: samplevideo.ServeRTSPAtRate(t, 0.5), OnGap: func(Gap) {}, OnFrame: func(frame Frame) {
		if frame.Offset >= 6*time.Second && frame.MaxDelay > frame.Offset/3 {
			cancel()
		}
	}}
	_, err := reader.ReadFrames(ctx)
	require.ErrorIs(t, err, context.Canceled)
}

func TestStreamErrorsOmitCredentials(t *testing.T) {
	if CheckPrograms() != nil {
		t.Skip("ffmpeg is not installed")
	}
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	source := strings.Replace(server.URL, "//", "//admin:secret@", 1) + "/a?password=secret"
	_, err := Scan(t.Context(), source, 1, scanForPeople)
	require.ErrorContains(t, err, "404")
	require.NotContains(t, err.Error(), "secret")
	require.Equal(t, server.URL+"/a", RedactSource(source))
}

func TestFramesAfterAChangeOfSizeAreAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	small := samplevideo.RunFFmpeg(t, "-loop", "1", "-i", "empty.jpg", "-t", "1", "-vf", "scale=80:64", "small.ts")
	large := samplevideo.RunFFmpeg(t, "-loop", "1", "-i", "person.jpg", "-t", "1", "large.ts")
	report, err := scanContent(t, slices.Concat(small, large), func(context.Context, Frame) (executor.Result, error) {
		return executor.Result{Verdict: executor.VerdictNobodyFound}, nil
	})
	require.ErrorContains(t, err, reasonRescaled)
	require.Equal(t, executor.VerdictInconclusive, report.GetVerdictIgnoringResolution())
	require.Len(t, report.Gaps, 1)
	require.InDelta(t, 1, report.Gaps[0].StartS, 0.2)
	require.InDelta(t, 2, report.Gaps[0].EndS, 0.2)
}

func TestOversizedFramesAreNotDecoded(t *testing.T) {
	samplevideo.RunInParallel(t)
	report, err := scanContent(t, samplevideo.RunFFmpeg(t, "-f", "lavfi", "-i", "color=s=5120x2700", "-frames", "1", "-preset", "ultrafast", "large.mp4"), scanForPeople)
	require.ErrorContains(t, err, "5120x2700")
	require.Nil(t, report)
}

func TestTrimmedClipGetsNoPositionFromTheWholeSidecar(t *testing.T) {
	samplevideo.RunInParallel(t)
	path := filepath.Join(t.TempDir(), "clip.mp4")
	require.NoError(t, os.WriteFile(path, samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-ss", "3"), 0o600))
	require.NoError(t, os.WriteFile(ListSidecarPaths(path)[0], samplevideo.FormatTelemetry(), 0o600))
	report, err := Scan(t.Context(), path, 2, scanForPeople)
	require.NoError(t, err)
	require.Nil(t, report.Detections[0].Position)
	require.Contains(t, report.Warnings[0], "longer than the video")
}
