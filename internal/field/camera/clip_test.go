package camera

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func newVideoCamera(t *testing.T) *testCamera {
	c := newTestCamera(t)
	c.directory.Clips = c
	return c
}

// finishAttempts returns the fault after the last attempt at each video.
func (c *testCamera) finishAttempts() (fault error) {
	for range video.MaxDecoderAttemptCount {
		fault = c.pollDirectory(clipSettleDelay)
	}
	return fault
}

func (c *testCamera) hasPersonFrame() bool {
	for index := range c.requests {
		if result := c.scanRequest(index); result.Verdict == executor.VerdictPeopleFound && result.Detections[0].Confidence > 0.8 {
			return true
		}
	}
	return false
}

func TestPartOfAVideoThatAReadErrorHidIsSubmittedLater(t *testing.T) {
	clip := samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-movflags", "faststart")
	garbled := slices.Clone(clip)
	_, _ = rand.NewChaCha8([32]byte{}).Read(garbled[len(clip)/5 : len(clip)*4/5])
	for name, misread := range map[string][]byte{"start": nil, "middle": garbled, "end": clip[:len(clip)/5]} {
		t.Run(name, func(t *testing.T) {
			c, misreadPath := newVideoCamera(t), filepath.Join(t.TempDir(), "misread.mp4")
			require.NoError(t, os.WriteFile(misreadPath, misread, 0o600))
			samplevideo.FailNextDecoder(t, "exec <'"+misreadPath+"'")
			c.writeFile("a.mp4", clip, flightStart)
			require.Error(t, c.pollDirectory(clipSettleDelay))
			require.False(t, c.hasPersonFrame())
			if name == "middle" {
				c.restartDirectory()
			}
			require.NoError(t, c.finishAttempts())
			require.True(t, c.hasPersonFrame())
		})
	}
}

func TestFaultOfAVideoNamesEachGap(t *testing.T) {
	c, clip := newVideoCamera(t), samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-movflags", "faststart")
	clear(clip[len(clip)/5:][:4096])
	c.writeFile("a.mp4", clip[:len(clip)*3/4], flightStart)
	fault := c.finishAttempts()
	require.ErrorContains(t, fault, "damaged video data")
	require.ErrorContains(t, fault, "to 0:08.0: the rest of the file")
}

func TestCopyOfAVideoWithoutItsSidecarTakesNoPositions(t *testing.T) {
	clip := samplevideo.EncodeFlight(t, "person.jpg", "-sn")
	requireLocatedFrames := func(c *testCamera) {
		require.NoError(t, c.finishAttempts())
		require.NotEmpty(t, c.requests)
		for _, request := range c.requests {
			require.True(t, bytes.Contains(request.Input, []byte("Latitude")), request.Name)
		}
	}
	c := newVideoCamera(t)
	c.writeFile("a.mp4", clip, flightStart)
	c.writeFile("a.SRT", samplevideo.FormatTelemetry(), flightStart)
	c.writeFile("copy.mp4", clip, time.Now())
	requireLocatedFrames(c)

	c = newVideoCamera(t)
	c.writeFile("a.mp4", clip, flightStart)
	require.NoError(t, c.finishAttempts())
	c.requests = nil
	c.writeFile("a.SRT", samplevideo.FormatTelemetry(), flightStart)
	requireLocatedFrames(c)
}

func TestRestOfASidecarThatWasIncompleteIsRead(t *testing.T) {
	telemetry, c := samplevideo.FormatTelemetry(), newVideoCamera(t)
	c.writeFile("a.mp4", samplevideo.EncodeFlight(t, "person.jpg", "-sn"), flightStart)
	for _, sizeBytes := range []int{len(telemetry) / 4, len(telemetry) / 2, len(telemetry)} {
		requestCount := len(c.requests)
		c.writeFile("a.SRT", telemetry[:sizeBytes], flightStart)
		if sizeBytes == len(telemetry) {
			c.restartDirectory()
		}
		require.NoError(t, c.finishAttempts())
		require.Greater(t, len(c.requests), requestCount)
	}
	require.True(t, bytes.Contains(c.requests[len(c.requests)-1].Input, []byte("Latitude")))
}

func TestSidecarThatReplacesAnotherIsReadOnlyIfItDiffers(t *testing.T) {
	telemetry, c := samplevideo.FormatTelemetry(), newVideoCamera(t)
	c.writeFile("a.mp4", samplevideo.EncodeFlight(t, "person.jpg", "-sn"), flightStart)
	for index, content := range [][]byte{make([]byte, 2*len(telemetry)), make([]byte, len(telemetry)), telemetry, telemetry} {
		c.requests = nil
		c.writeFile("a.SRT", content, flightStart.Add(time.Duration(index)*time.Minute))
		require.NoError(t, c.finishAttempts())
		require.Equal(t, index%2 == 0, len(c.requests) > 0, index)
		require.Equal(t, index == 2, bytes.Contains(c.joinInputs(), []byte("Latitude")), index)
	}
}

func TestSidecarOfTheNextRecordingDoesNotPlaceAScannedVideo(t *testing.T) {
	telemetry, c := samplevideo.FormatNextDayTelemetry(), newVideoCamera(t)
	c.writeFile("a.mp4", samplevideo.EncodeFlight(t, "person.jpg", "-sn"), flightStart)
	c.writeFile("a.SRT", samplevideo.FormatTelemetry(), flightStart)
	require.NoError(t, c.finishAttempts())
	c.requests = nil
	c.writeFile("a.SRT", telemetry[:10], flightStart.Add(time.Minute))
	require.NoError(t, c.finishAttempts(), "a file without a position is no telemetry")
	require.Empty(t, c.requests)
	for _, sizeBytes := range []int{len(telemetry) / 2, len(telemetry)} {
		c.writeFile("a.SRT", telemetry[:sizeBytes], flightStart.Add(time.Minute))
		for range 2 {
			fault := c.finishAttempts()
			require.Zero(t, len(c.requests))
			require.ErrorIs(t, fault, video.ErrForeignSidecar)
			c.restartDirectory()
		}
	}
	c.writeFile("a.mp4", samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-metadata", nextDayCreationTime), flightStart.Add(time.Minute))
	require.NoError(t, c.finishAttempts())
	require.True(t, c.hasNextDayFrame())
}

func (c *testCamera) hasNextDayFrame() bool {
	return bytes.Contains(c.joinInputs(), []byte("2024-05-07"))
}

func TestRestOfAVideoIsScannedWithoutTheSidecarOfTheNextRecording(t *testing.T) {
	clip, c := samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-movflags", "faststart"), newVideoCamera(t)
	misreadPath := filepath.Join(t.TempDir(), "misread.mp4")
	require.NoError(t, os.WriteFile(misreadPath, clip[:len(clip)/5], 0o600))
	samplevideo.FailNextDecoder(t, "exec <'"+misreadPath+"'")
	c.writeFile("a.mp4", clip, flightStart)
	c.writeFile("a.SRT", samplevideo.FormatTelemetry(), flightStart)
	require.Error(t, c.pollDirectory(clipSettleDelay))
	c.writeFile("a.SRT", samplevideo.FormatNextDayTelemetry(), flightStart.Add(time.Minute))
	fault := c.finishAttempts()
	require.True(t, c.hasPersonFrame())
	require.False(t, c.hasNextDayFrame())
	require.ErrorIs(t, fault, video.ErrForeignSidecar)

	c.requests = nil
	c.writeFile("a.SRT", samplevideo.FormatTelemetry(), flightStart)
	require.NoError(t, c.finishAttempts())
	require.True(t, bytes.Contains(c.joinInputs(), []byte("Latitude")))
}

const nextDayCreationTime = "creation_time=2024-05-07T00:00:00Z"

func TestStaleSidecarDoesNotPlaceANewVideo(t *testing.T) {
	for _, creationTime := range []string{"creation_time=", nextDayCreationTime} {
		c := newVideoCamera(t)
		c.writeFile("a.SRT", samplevideo.FormatTelemetry(), flightStart.Add(-2*time.Minute))
		c.writeFile("a.mp4", samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-metadata", creationTime), flightStart)
		require.ErrorIs(t, c.finishAttempts(), video.ErrForeignSidecar)
		require.False(t, bytes.Contains(c.joinInputs(), []byte("Latitude")))
		require.True(t, c.hasPersonFrame())
		firstSource := c.requests[0].Source

		c.requests = nil
		c.restartDirectory()
		require.ErrorIs(t, c.finishAttempts(), video.ErrForeignSidecar)
		require.Empty(t, c.requests)

		c.writeFile("a.SRT", samplevideo.FormatNextDayTelemetry(), flightStart.Add(time.Minute))
		require.Equal(t, creationTime == nextDayCreationTime, c.finishAttempts() == nil)
		require.Equal(t, creationTime == nextDayCreationTime, c.hasNextDayFrame())
		if creationTime == nextDayCreationTime {
			require.Equal(t, firstSource, c.requests[0].Source, "a frame keeps its identity")
		}
	}
}

// truncateTelemetry returns the cues in the first third of subtitles.
func truncateTelemetry(subtitles []byte) []byte {
	return subtitles[:bytes.LastIndex(subtitles[:len(subtitles)/3], []byte("\n\n"))+2]
}

// scanWithSidecar scans a video and subtitles, both modified at flightStart.
func scanWithSidecar(t *testing.T, subtitles []byte) *testCamera {
	c := newVideoCamera(t)
	c.writeFile("a.SRT", subtitles, flightStart)
	c.writeFile("a.mp4", samplevideo.EncodeFlight(t, "person.jpg", "-sn"), flightStart)
	require.NoError(t, c.finishAttempts())
	return c
}

func TestSidecarOfTheNextRecordingDoesNotReplaceAShortOne(t *testing.T) {
	c := scanWithSidecar(t, truncateTelemetry(samplevideo.FormatTelemetry()))
	c.writeFile("a.SRT", samplevideo.FormatNextDayTelemetry(), flightStart.Add(time.Minute))
	require.ErrorIs(t, c.finishAttempts(), video.ErrForeignSidecar)
	require.False(t, c.hasNextDayFrame())
}

func TestCopyOfAVideoDoesNotTakeTheIgnoredSidecar(t *testing.T) {
	c := scanWithSidecar(t, samplevideo.FormatTelemetry())
	c.writeFile("a.SRT", samplevideo.FormatNextDayTelemetry(), flightStart.Add(time.Minute))
	require.ErrorIs(t, c.finishAttempts(), video.ErrForeignSidecar)
	clip, err := os.ReadFile(filepath.Join(c.path, "a.mp4"))
	require.NoError(t, err)
	c.writeFile("b.mp4", clip, flightStart.Add(2*time.Minute))
	c.writeFile("b.SRT", samplevideo.FormatNextDayTelemetry(), flightStart.Add(2*time.Minute))
	require.ErrorIs(t, c.finishAttempts(), video.ErrForeignSidecar)
	require.False(t, c.hasNextDayFrame())
}

func TestPositionsThatAReadErrorHidAreSubmittedLater(t *testing.T) {
	clip := samplevideo.EncodeFlight(t, "person.jpg")
	for _, command := range []string{"exit 1", "echo 'Input/output error' >&2; exit 0"} { // ffmpeg takes a read error for the end of the file
		t.Run(command, func(t *testing.T) {
			c := newVideoCamera(t)
			samplevideo.FailNextDecoder(t, command)
			c.writeFile("a.mp4", clip, flightStart)
			require.ErrorContains(t, c.pollDirectory(clipSettleDelay), "subtitle track")
			require.True(t, c.hasPersonFrame())
			require.False(t, bytes.Contains(c.joinInputs(), []byte("Latitude")))
			frameCount := len(c.requests)
			require.NoError(t, c.finishAttempts())
			require.GreaterOrEqual(t, bytes.Count(c.joinInputs(), []byte("GpsLatitude")), frameCount)
		})
	}
}
