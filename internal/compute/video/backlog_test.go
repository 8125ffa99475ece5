package video

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

const testFrameInterval = 100 * time.Millisecond

// simulateLink sends ten minutes of frames over a link that needs about transferTime for each. The camera holds the last heldBytes
// of a frame back until the next one. It calls visit with the measured and the true lag after each frame.
func simulateLink(transferTime func(capturedAt time.Duration) time.Duration, heldBytes int, visit func(capturedAt, measured, actual time.Duration)) {
	const frameBytes, packetBytes = 50_000, 1448
	written, random := make([]byte, frameBytes), rand.New(rand.NewPCG(1, 2))
	copy(written[heldBytes:], frameMarker)
	var meter backlogMeter
	var now time.Duration
	for capturedAt := time.Duration(0); capturedAt < 10*time.Minute; capturedAt += testFrameInterval {
		for packet := range slices.Chunk(written, packetBytes) {
			wait := max(capturedAt-now, 0) + time.Duration(random.ExpFloat64()*float64(transferTime(capturedAt))*packetBytes/frameBytes)
			meter.addChunk(packet, wait, wait)
			now += wait
		}
		visit(capturedAt, meter.lag, now-capturedAt)
	}
}

func TestGradualLagOfAStreamIsBounded(t *testing.T) {
	for _, transferTime := range []time.Duration{testFrameInterval * 21 / 20, testFrameInterval * 3 / 2} {
		simulateLink(func(time.Duration) time.Duration { return transferTime }, 0, func(_, measured, actual time.Duration) {
			require.GreaterOrEqual(t, measured, actual-testFrameInterval)
		})
	}
}

func TestLinkThatHasCaughtUpHasNoLag(t *testing.T) {
	getTransferTime := func(capturedAt time.Duration) time.Duration {
		if capturedAt < 10*time.Second {
			return 2 * testFrameInterval
		}
		return testFrameInterval / 3
	}
	for _, heldBytes := range []int{0, 1446, 4000} {
		simulateLink(getTransferTime, heldBytes, func(capturedAt, measured, _ time.Duration) {
			if capturedAt > 30*time.Second {
				require.Less(t, measured, 5*testFrameInterval)
			}
		})
	}
}

func TestDelayOfAnMJPEGFrameCoversASlowLink(t *testing.T) {
	if CheckPrograms() != nil {
		t.Skip("ffmpeg is not installed")
	}
	part := fmt.Appendf(nil, "--frame\r\nContent-Type: image/jpeg\r\nContent-Length: %d\r\n\r\n%s%30000s\r\n", len(sampledata.PersonImage)+30_000, sampledata.PersonImage, "")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		for {
			for packet := range slices.Chunk(part, len(part)/4+1) {
				if _, err := writer.Write(packet); err != nil || http.NewResponseController(writer).Flush() != nil {
					return
				}
				time.Sleep(30 * time.Millisecond)
			}
		}
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reader := Reader{Source: server.URL, OnGap: func(Gap) {}, OnFrame: func(frame Frame) {
		if frame.MaxDelay > 5*time.Second {
			cancel()
		}
	}}
	_, err := reader.ReadFrames(ctx)
	require.ErrorIs(t, err, context.Canceled)
}

// measureBurstLag returns the lag after 1,000 bursts of burstBytes, one each testFrameInterval.
func measureBurstLag(frameBytes, burstBytes int) time.Duration {
	frame := make([]byte, frameBytes)
	copy(frame, frameMarker)
	var meter backlogMeter
	var pending []byte
	for range 1000 {
		for len(pending) < burstBytes {
			pending = append(pending, frame...)
		}
		meter.addChunk(pending[:burstBytes], testFrameInterval, testFrameInterval)
		pending = pending[burstBytes:]
	}
	return meter.lag
}

func TestLinkThatDeliversInBurstsIsNotIdle(t *testing.T) {
	for _, packetCount := range []int{4, 10, 14, 22, 32, 44} {
		for _, frameBytes := range []int{11_000, 25_000} {
			require.Greater(t, measureBurstLag(frameBytes, packetCount*1448), 990*testFrameInterval, "frames of %d bytes, bursts of %d packets", frameBytes, packetCount)
		}
	}
}

func TestBurstsOfAboutOneFrameDoNotEndABacklog(t *testing.T) {
	for _, variationBytes := range []int{1, 1000, 4000} {
		for packetCount := 15; packetCount <= 21; packetCount++ {
			var meter backlogMeter
			var pending []byte
			burstBytes, random := packetCount*1448, rand.New(rand.NewPCG(1, 2))
			for range 1000 {
				for len(pending) < burstBytes {
					pending = append(append(pending, frameMarker...), make([]byte, 25_000-variationBytes/2+random.IntN(variationBytes))...)
				}
				meter.addChunk(pending[:burstBytes], testFrameInterval, testFrameInterval)
				pending = pending[burstBytes:]
			}
			require.Greater(t, meter.lag, 950*testFrameInterval, "bursts of %d packets, frames that vary by %d bytes", packetCount, variationBytes)
		}
	}
}

func TestBurstsOfAboutOneFrameHideNoLag(t *testing.T) {
	require.Greater(t, measureBurstLag(25_000, 17*1448), 990*testFrameInterval)
}

func TestCameraThatWritesWholeBlocksHasNoLag(t *testing.T) {
	frame := make([]byte, 100_000)
	copy(frame, frameMarker)
	for _, blockBytes := range []int{8 << 10, 16 << 10, 64 << 10} {
		var meter backlogMeter
		var pending []byte
		for range 600 {
			pending = append(pending, frame...)
			end, wait := len(pending)-len(pending)%blockBytes, testFrameInterval
			for packet := range slices.Chunk(pending[:end], 1448) {
				meter.addChunk(packet, wait, wait)
				wait = 100 * time.Microsecond
			}
			pending = pending[end:]
			require.Less(t, meter.lag, 5*testFrameInterval, "blocks of %d bytes", blockBytes)
		}
	}
}

func TestKnownIssueCameraThatBuffersSeveralFramesCountsAsLate(t *testing.T) {
	knownissue.Expect(t, "a timely camera whose write buffer exceeds a frame looks like a congested link that delivers in bursts")
	require.Less(t, measureBurstLag(7_000, 16<<10), 5*testFrameInterval)
}

func TestKnownIssueJitterWithinFramesCountsAsLag(t *testing.T) {
	knownissue.Expect(t, "a timely link that pauses within most frames looks like a congested one")
	const stall = 40 * time.Millisecond
	frame, random := make([]byte, 25_000), rand.New(rand.NewPCG(1, 2))
	copy(frame[2000:], frameMarker) // the camera's write buffer holds the end of the previous frame
	var meter backlogMeter
	for wait, index := testFrameInterval, 0; index < 400; index++ {
		var pause time.Duration
		if random.Float64() < 0.6 {
			pause = stall
		}
		meter.addChunk(frame[:8000], wait, wait)
		meter.addChunk(frame[8000:], pause, pause)
		wait = testFrameInterval - pause
		require.Less(t, meter.lag, 10*testFrameInterval)
	}
}
