package video

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

// requireUnsearchedGap checks that exactly the frames of the gap with reason clear no ground, apart from marginS before it.
func requireUnsearchedGap(t *testing.T, clip []byte, reason string, marginS float64) {
	t.Helper()
	var results sync.Map
	report, err := scanContent(t, clip, func(ctx context.Context, frame Frame) (executor.Result, error) {
		result, err := scanForPeople(ctx, frame)
		results.Store(ConvertToSeconds(frame.Offset), result)
		return result, err
	})
	require.ErrorContains(t, err, reason)
	require.Len(t, report.Gaps, 1)
	gap, impairedCount := report.Gaps[0], 0
	for key, value := range results.Range {
		offsetS, result := key.(float64), value.(executor.Result)
		isSearched := slices.ContainsFunc(result.Footprints, func(footprint executor.Footprint) bool { return footprint.Quality != executor.QualityInconclusive })
		switch {
		case offsetS < gap.StartS-marginS || offsetS > gap.EndS:
			require.True(t, isSearched, "the frame at %v s is outside %v: %v", offsetS, gap, result.Warnings)
		case offsetS > gap.StartS+marginS && offsetS < gap.EndS:
			impairedCount++
			require.False(t, isSearched, "the frame at %v s is in %v", offsetS, gap)
			require.NotEqual(t, executor.VerdictNobodyFound, result.GetVerdictIgnoringResolution())
		}
	}
	require.Positive(t, impairedCount)
}

func TestFramesOfADamagedPartClearNoGround(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := samplevideo.EncodeFlight(t, "empty.jpg", "-g", "60", "-sc_threshold", "0")
	clear(clip[len(clip)*45/100&^511:][:1024])
	requireUnsearchedGap(t, clip, reasonDamaged, 0.3)
}

func TestFrozenPictureIsAGapAndClearsNoGround(t *testing.T) {
	samplevideo.RunInParallel(t)
	path := filepath.Join(t.TempDir(), "flight.mp4")
	require.NoError(t, os.WriteFile(path, samplevideo.EncodeFlight(t, "empty.jpg"), 0o600))
	clip := samplevideo.RunFFmpeg(t, "-i", path, "-filter_complex", "split[a][b];[a][b]freezeframes=first=50:last=119:replace=50",
		"-g", "20", "-preset", "superfast", "-crf", "8", "-threads", "1", "-c:s", "mov_text", "frozen.mp4")
	requireUnsearchedGap(t, clip, reasonFrozen, 0.6) // the view moves by minFrozenShift in 0.4 s
}

func TestDisplayRotationDoesNotTurnTheFrames(t *testing.T) {
	samplevideo.RunInParallel(t)
	clip := encodeStill(t, "person.jpg", "-t", "0.2", "a.mp4")
	identity := "\x00\x01\x00\x00" + string(make([]byte, 12)) + "\x00\x01\x00\x00"
	rotated, matrixOffset := slices.Clone(clip), bytes.LastIndex(clip, []byte(identity)) // that of the track header
	copy(rotated[matrixOffset:], "\xff\xff\x00\x00"+string(make([]byte, 12))+"\xff\xff\x00\x00")
	expected, err := scanContent(t, clip, scanForPeople)
	require.NoError(t, err)
	actual, err := scanContent(t, rotated, scanForPeople)
	require.NoError(t, err)
	require.NotEmpty(t, expected.Detections)
	require.Equal(t, expected.Detections, actual.Detections)
}

// readStream reads source until isDone, and returns its first frame's verdict and its gaps.
func readStream(t *testing.T, source string, isDone func(gaps []Gap) bool) (firstVerdict executor.Verdict, gaps []Gap) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var mutex sync.Mutex
	var first Frame
	reader := Reader{Source: source, OnGap: func(gap Gap) {
		mutex.Lock()
		defer mutex.Unlock()
		gaps = AddGap(gaps, gap)
	}, OnFrame: func(frame Frame) {
		mutex.Lock()
		defer mutex.Unlock()
		if frame.IsFirst {
			first = frame
		}
		if isDone(gaps) {
			cancel()
		}
	}}
	_, err := reader.ReadFrames(ctx)
	require.ErrorIs(t, err, context.Canceled)
	result, err := scanForPeople(t.Context(), first)
	require.NoError(t, err)
	return result.GetVerdictIgnoringResolution(), gaps
}

func TestH265StreamIsReadFromItsFirstKeyFrame(t *testing.T) {
	source := samplevideo.ServeRTSPWithLoss(t, samplevideo.Loss{FrameIndexes: []int{0, 1}, IsRenumbered: true, IsH265: true})
	firstVerdict, _ := readStream(t, source, func([]Gap) bool { return true })
	require.Equal(t, executor.VerdictPeopleFound, firstVerdict)
}

func TestFramesThatAStreamOmitsOverTCPAreAGap(t *testing.T) {
	for _, loss := range []samplevideo.Loss{{FrameIndexes: []int{2}}, {FrameIndexes: []int{13}, IsRenumbered: true}} {
		readStream(t, samplevideo.ServeRTSPWithLoss(t, loss), func(gaps []Gap) bool {
			return slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.Reason == reasonDamaged })
		})
	}
}

func TestStreamIsDamagedFromALossToTheNextKeyFrame(t *testing.T) {
	var integrity streamIntegrity
	for index := 5; index < 100; index++ {
		if index == 43 {
			continue
		}
		timestamp := time.Duration(index)*100*time.Millisecond + time.Duration(index%2)*15*time.Millisecond
		isKey := index%20 == 0
		isUsable := integrity.addSample(sample{timestamp: timestamp, isKey: isKey, isIntra: isKey, mayLackReference: true, followsError: index == 78}, timestamp)
		require.Equal(t, index >= 20, isUsable, "frame %d", index)
		// The error at frame 78 may be that of a frame after the key frame 80.
		require.Equal(t, index < 20 || index > 43 && index < 60 || index >= 78, integrity.isDamaged, "frame %d", index)
	}
}

func TestH264StreamWithIntraRefreshStartsAtOnceAndRecoversFromALoss(t *testing.T) {
	var integrity streamIntegrity
	for index := range 200 {
		timestamp := time.Duration(index) * 100 * time.Millisecond
		require.True(t, integrity.addSample(sample{timestamp: timestamp, followsLoss: index == 20}, timestamp))
		require.Equal(t, index >= 20 && index < 130, integrity.isDamaged, "frame %d", index)
	}
}

func TestPositionThatDriftsOrJumpsDoesNotFreezeAHoveringCamera(t *testing.T) {
	var means thumbnail
	for row := range thumbnailSide {
		for column := range thumbnailSide {
			means[row][column] = float64((row*row + 7*column*column) % 251)
		}
	}
	var detector freezeDetector
	for _, step := range []struct {
		eastM    float64
		isFrozen bool
	}{{0, false}, {3, false}, {30, true}, {1, false}} {
		camera := &thermal.Camera{Pose: &thermal.Pose{Pitch: -90}, HeightM: 15, FocalLength: 1.2}
		camera.Latitude, camera.Longitude = samplevideo.Origin.Unproject(geo.Point{X: step.eastM})
		detector.addView(view{texture: &means, camera: camera}, &means)
		require.Equal(t, step.isFrozen, detector.isFrozen, "%v m east", step.eastM)
	}
}
