package video

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/zerorun"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func findNobody(context.Context, Frame) (executor.Result, error) {
	return executor.Result{Verdict: executor.VerdictNobodyFound}, nil
}

// encodeStill returns 6 s of image at 5 frames a second, with a key frame every 3 s. The last argument names the file.
func encodeStill(t *testing.T, image string, arguments ...string) []byte {
	return samplevideo.RunFFmpeg(t, slices.Concat([]string{"-loop", "1", "-framerate", "5", "-t", "6", "-i", image, "-g", "15", "-threads", "1"}, arguments)...)
}

var h264Arguments = []string{"-pix_fmt", "yuv420p", "-c:v", "libx264", "-preset", "veryfast", "-crf", "12", "-sc_threshold", "0"}

func requireGap(t *testing.T, content []byte, reason string, unscannedS float64) {
	t.Helper()
	report, err := scanContent(t, content, findNobody)
	require.Error(t, err)
	require.Equal(t, executor.VerdictInconclusive, report.GetVerdictIgnoringResolution())
	require.True(t, slices.ContainsFunc(report.Gaps, func(gap Gap) bool {
		return strings.Contains(gap.Reason, reason) && gap.StartS <= unscannedS && gap.EndS >= unscannedS
	}), "expected %q at %v s: %v", reason, unscannedS, report.Gaps)
}

func TestIntactClipIsClearedAndAJoinedOneIsNot(t *testing.T) {
	samplevideo.RunInParallel(t)
	for name, arguments := range map[string][]string{
		"a.mp4": h264Arguments, "fragmented.mp4": {"-movflags", "frag_keyframe+empty_moov"}, "a.mkv": h264Arguments, "a.flv": h264Arguments,
		"a.avi": {"-q:v", "3"}, "a.wmv": {"-q:v", "3"}, "mjpeg.mov": {"-c:v", "mjpeg", "-vf", "pad=960:720"},
	} {
		t.Run(name, func(t *testing.T) {
			clip := encodeStill(t, "empty.jpg", append(slices.Clone(arguments), name)...)
			report, err := scanContent(t, clip, findNobody)
			require.NoError(t, err)
			require.Equal(t, executor.VerdictNobodyFound, report.GetVerdictIgnoringResolution())
			report, err = scanContent(t, bytes.Repeat(clip, 2), findNobody)
			require.Error(t, err)
			require.Contains(t, fmt.Sprint(report.Gaps), "another recording")
		})
	}
}

func TestZeroedSectorsInAFrameAreAGapUpToTheNextKeyFrame(t *testing.T) {
	samplevideo.RunInParallel(t)
	for _, name := range []string{"a.mp4", "a.mkv", "a.ts"} {
		clip := encodeStill(t, "empty.jpg", append(slices.Clone(h264Arguments), name)...)
		for _, offset := range []int{len(clip) * 60 / 100 &^ 511, len(clip) * 70 / 100 &^ 511, len(clip)*80/100 + 1} { // in the second key frame
			damaged := slices.Clone(clip)
			clear(damaged[offset:][:1024])
			requireGap(t, damaged, "damaged video data", 5.9)
		}
	}
}

func TestLostTransportPacketsAreAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	const packetBytes = 188
	clip := encodeStill(t, "empty.jpg", "-pix_fmt", "yuv420p", "-c:v", "libx265", "-preset", "ultrafast", "-crf", "12", "-x265-params", "log-level=none:pools=1:scenecut=0:open-gop=0", "a.ts")
	_, err := scanContent(t, clip, findNobody)
	require.NoError(t, err)
	for percent := 60; percent < 85; percent += 5 {
		offset := len(clip) * percent / 100 / packetBytes * packetBytes
		requireGap(t, slices.Concat(clip[:offset], clip[offset+7*packetBytes:]), "damaged video data", 4)
	}
}

func TestClipThatIsCutBetweenTwoFramesHasAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	avi := encodeStill(t, "empty.jpg", "-c:v", "mjpeg", "a.avi")
	end := bytes.Index(avi, []byte("movi")) + 4
	for range 15 {
		end += 8 + int(binary.LittleEndian.Uint32(avi[end+4:])+1)&^1
	}
	requireGap(t, avi[:end], "missing or unreadable", 5.9)

	flv := encodeStill(t, "empty.jpg", "a.flv")
	end = 13
	for range 15 {
		end += 15 + int(binary.BigEndian.Uint32(flv[end:])&0xffffff)
	}
	requireGap(t, flv[:end], "missing or unreadable", 5.9)
}

func TestPersonIsFoundInTheLowBitsOfA16BitClip(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := samplevideo.RunFFmpeg(t, "-i", "person.jpg", "-vf", "format=gray16le,geq='if(lt(X,60)*lt(Y,100),22500,21030+lum(X,Y)/328)'", "-c:v", "ffv1", "counts.mkv")
	report, err := scanContent(t, clip, scanForPeople)
	require.NoError(t, err)
	require.Equal(t, executor.VerdictPeopleFound, report.Verdict)
}

func TestStaticBarsAndOverlaysDoNotHideMotion(t *testing.T) {
	samplevideo.RunInParallel(t)
	for _, overlay := range []string{"pad=910:512:135:0", "drawbox=20:20:200:40:white:fill,drawbox=420:450:200:40:black:fill"} {
		filter := "hstack=3,format=yuv420p,lutyuv=y=110+val/12,loop=39:1,crop=640:512:n*32:0,settb=1/10,setpts=N," + overlay
		clip := samplevideo.RunFFmpeg(t, "-i", "empty.jpg", "-i", "person.jpg", "-i", "empty.jpg", "-filter_complex", filter, "-r", "10", "-preset", "ultrafast", "-crf", "8", "a.mp4")
		_, err := scanContent(t, clip, func(ctx context.Context, frame Frame) (executor.Result, error) {
			if interval := frame.Offset - frame.PreviousOffset; interval > 800*time.Millisecond {
				return executor.Result{}, fmt.Errorf("the view moves by a quarter in 0.5 s, but %v passed without a frame", interval)
			}
			return findNobody(ctx, frame)
		})
		require.NoError(t, err, overlay)
	}
}

func TestForeignSidecarIsIgnoredIfTheTrackStatesNoDuration(t *testing.T) {
	samplevideo.RunInParallel(t)
	path := filepath.Join(t.TempDir(), "clip.flv")
	require.NoError(t, os.WriteFile(path, encodeStill(t, "person.jpg", "-t", "1", "a.flv"), 0o600))
	require.NoError(t, os.WriteFile(ListSidecarPaths(path)[0], samplevideo.FormatTelemetry(), 0o600))
	report, err := Scan(t.Context(), path, 2, findNobody)
	require.NoError(t, err)
	require.Contains(t, report.Warnings[0], "longer than the video")
}

func TestJoinedTransportStreamsHaveNoGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	report, err := scanContent(t, bytes.Repeat(encodeStill(t, "empty.jpg", "-t", "2", "-r", "25", "a.ts"), 3), findNobody)
	require.NoError(t, err)
	require.Equal(t, executor.VerdictNobodyFound, report.GetVerdictIgnoringResolution())
}

func TestGapOfATruncatedWMVReachesItsStatedEnd(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := encodeStill(t, "empty.jpg", "-g", "5", "-q:v", "3", "a.wmv")
	requireGap(t, clip[:len(clip)/2], "missing or unreadable", 5.9)
}

func TestPositionIsInterpolatedBetweenSparseCues(t *testing.T) {
	var subtitles []byte
	for second, yaw := range []int{175, -175, -175, 0} {
		subtitles = fmt.Appendf(subtitles, "00:00:0%d,000 --> 00:00:0%d,000\n[latitude: 1.00%[1]d] [longitude: 2.0] [rel_alt: 60.0] [gb_yaw: %[3]d gb_pitch: -90.0]\n\n", second, second+1, yaw)
	}
	cues := parseSubtitles(subtitles)
	camera := cues.findCapture(800 * time.Millisecond).camera
	require.InDeltaSlice(t, []float64{1.0008, -177}, []float64{camera.Latitude, camera.Pose.Yaw}, 1e-9)
	require.Nil(t, cues.findCapture(2500*time.Millisecond).camera.Pose, "the gimbal turned around")
	require.InDelta(t, 1.0035, cues.findCapture(3500*time.Millisecond).camera.Latitude, 1e-9)
}

func TestLogOfAStreamGivesItsTrackCount(t *testing.T) {
	const log = `[info] Input #0, rtsp, from 'rtsp://camera/live':
[info]   Stream #0:0: Video: h264 (High), yuv420p(progressive), 640x512, 90k tbr, 90k tbn
[info]   Stream #0:1: Video: h264 (High), yuv420p(progressive), 640x512, 90k tbr, 90k tbn
[info] Stream mapping:
[info]   Stream #0:0 -> #0:0 (h264 (native) -> wrapped_avframe (native))
[info]   Stream #0:0: Video: wrapped_avframe, yuvj420p(pc, progressive), 640x512
frame:0    pts:40      pts_time:0.04
`
	samples := make(chan sample, 1)
	require.Empty(t, readLog(strings.NewReader(log), samples, nil))
	actual := <-samples
	require.NotZero(t, actual.decodedAt)
	require.Equal(t, sample{decodedAt: actual.decodedAt, timestamp: 40 * time.Millisecond, trackCount: 2}, actual)
}

func TestErasedSectorsAreAGapButFillerDataIsNot(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := encodeStill(t, "empty.jpg", append(slices.Clone(h264Arguments), "a.mp4")...)
	for percent := 60; percent < 90; percent += 10 {
		damaged := slices.Clone(clip)
		copy(damaged[len(clip)*percent/100&^511:], bytes.Repeat([]byte{0xff}, 1024))
		requireGap(t, damaged, "damaged video data", 5.9)
	}
	stream := encodeStill(t, "empty.jpg", append(slices.Clone(h264Arguments), "a.ts")...)
	requireGap(t, append(stream, bytes.Repeat([]byte{0xff}, 32<<10)...), "missing or unreadable", 6)

	filled := encodeStill(t, "empty.jpg", "-pix_fmt", "yuv420p", "-preset", "ultrafast", "-b:v", "2M", "-minrate", "2M", "-maxrate", "2M", "-bufsize", "1M", "-nal-hrd", "cbr", "a.mkv")
	require.True(t, bytes.Contains(filled, bytes.Repeat([]byte{0xff}, 4096)))
	_, err := scanContent(t, filled, findNobody)
	require.NoError(t, err)
}

func TestTrackThatStartsLateInATransportStreamIsAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	encodePart := func(pid string) []byte {
		return encodeStill(t, "empty.jpg", "-t", "4", "-pix_fmt", "yuv420p", "-c:v", "libx264", "-preset", "ultrafast", "-muxrate", "6M", "-mpegts_start_pid", pid, "a.ts")
	}
	part := encodePart("256")
	report, err := scanContent(t, slices.Concat(part, part, part, encodePart("4113"), part, part), findNobody)
	require.Error(t, err)
	require.Contains(t, fmt.Sprint(report.Gaps), "video track")
}

func TestZeroedSectorsAnywhereInAWMVAreAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := encodeStill(t, "empty.jpg", "-g", "1", "-q:v", "2", "a.wmv")
	for offset := len(clip) / 2 &^ 511; offset < len(clip)/2+32<<10; offset += 4096 {
		damaged := slices.Clone(clip)
		clear(damaged[offset:][:20<<10])
		report, _ := scanContent(t, damaged, findNobody)
		require.NotEmpty(t, report.Gaps, "offset %d", offset)
	}
}

func TestZerosThatFillTheLastBlockAreNoGapUnlessFragmentsMayFollow(t *testing.T) {
	samplevideo.RunInParallel(t)
	const blockBytes = 1 << 20
	padClip := func(clip []byte) []byte { return append(clip, make([]byte, blockBytes-len(clip)%blockBytes)...) }
	for _, name := range []string{"a.avi", "a.mp4"} {
		padded := padClip(encodeStill(t, "empty.jpg", name))
		_, err := scanContent(t, padded, findNobody)
		require.NoError(t, err, name)
		requireGap(t, padClip(padded), "not in its index", 6)
	}
	requireGap(t, padClip(encodeStill(t, "empty.jpg", "-bf", "0", "-movflags", "frag_keyframe", "a.mp4")), "not in its index", 6)
}

func TestStuffingInAProgramStreamIsNoGapButTheLostEndOfAPackIs(t *testing.T) {
	samplevideo.RunInParallel(t)
	const packBytes = 2048
	clip := encodeStill(t, "empty.jpg", "-t", "2", "-r", "25", "-c:v", "mpeg2video", "-b:v", "4M", "-minrate", "4M", "-maxrate", "4M", "-bufsize", "2M", "a.mpg")
	runs := zerorun.FindRuns(clip, 0, len(clip))
	// The first stuffing of each frame is made to start at a sector boundary. Zeros may also precede the frame's last slice.
	aligned := slices.Clone(clip)
	for _, run := range runs {
		start, pack := int(run.Start%packBytes), aligned[run.Start/packBytes*packBytes:][:packBytes]
		if slice := bytes.LastIndex(pack[:start], []byte("\x00\x00\x01\x20")); slice > 0 && run.End%packBytes == 2 {
			copy(pack[slice:], slices.Concat(make([]byte, -start&(zerorun.SectorBytes-1)), pack[slice:start]))
		}
	}
	require.False(t, bytes.Equal(clip, aligned))
	_, err := scanContent(t, aligned, findNobody)
	require.NoError(t, err)
	for sectorCount := 1; sectorCount <= 3; sectorCount++ {
		damaged, end := slices.Clone(clip), (1+sectorCount)*packBytes
		clear(damaged[end-sectorCount*zerorun.SectorBytes : end])
		requireGap(t, damaged, "damaged video data", 0.1)
	}
}

func TestHotSurfaceInA16BitClipIsAGap(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := samplevideo.RunFFmpeg(t, "-i", "empty.jpg", "-vf", "format=gray16le,geq='7200+mod(X*X+Y,5)+X/64+lt(X,60)*lt(Y,60)*(500+X)'", "-c:v", "ffv1", "counts.mkv")
	requireGap(t, clip, "much hotter or colder", 0)
}

func TestDamagedClipGivesTheSameFramesInEachDecoding(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := samplevideo.RunFFmpeg(t, "-loop", "1", "-framerate", "1", "-t", "100", "-i", "person.jpg", "-vf", "format=yuv420p,noise=c0s=4:c0f=t",
		"-c:v", "libx264", "-preset", "veryfast", "-g", "10", "-threads", "1", "-movflags", "faststart", "a.mp4")
	path := filepath.Join(t.TempDir(), "a.mp4")
	for offset, random := len(clip)/10, rand.NewChaCha8([32]byte{}); offset+64 < len(clip); offset += len(clip) / 40 {
		_, _ = random.Read(clip[offset:][:64])
	}
	require.NoError(t, os.WriteFile(path, clip, 0o600))
	listChecksums := func() (checksums []uint32) {
		reader := Reader{Source: path, OnGap: func(Gap) {}, OnFrame: func(frame Frame) { checksums = append(checksums, crc32.ChecksumIEEE(frame.JPEG)) }}
		_, _ = reader.ReadFrames(t.Context()) // the damage may be an error
		return checksums
	}
	expected := listChecksums()
	require.NotEmpty(t, expected)
	for range 4 {
		require.Equal(t, expected, listChecksums())
	}
}
