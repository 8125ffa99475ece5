package video

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFramesOfABurstAreSpreadAndHaveABoundedDelay(t *testing.T) {
	const interval, stall = 100 * time.Millisecond, 5 * time.Second
	start, stallStart := time.Unix(1000, 0), 3*time.Second
	var clock streamClock
	for capturedAt := time.Duration(0); capturedAt < 20*time.Second; capturedAt += interval {
		receivedAt, previousPlayTime := capturedAt, clock.playTime
		if capturedAt >= stallStart { // the link then delivers at four times the stream's rate
			receivedAt = max(capturedAt, stallStart+stall+(capturedAt-stallStart)/4)
		}
		clock.addFrame(start.Add(receivedAt))
		require.GreaterOrEqual(t, clock.maxDelay, receivedAt-capturedAt)
		require.Equal(t, receivedAt, clock.offset)
		if capturedAt > 0 {
			require.GreaterOrEqual(t, clock.playTime-previousPlayTime, sampleInterval)
		}
	}
	require.Zero(t, clock.maxDelay)
}

func TestSlowStreamIsNoStall(t *testing.T) {
	var clock streamClock
	for second := range int64(120) {
		clock.addFrame(time.Unix(1000+second, 0))
	}
	require.Zero(t, clock.maxDelay)
}

func TestCameraTimestampsBoundALagUntilTheLinkCatchesUp(t *testing.T) {
	start := time.Unix(1000, 0)
	var clock streamClock
	for capturedAt := time.Duration(0); capturedAt < 100*time.Second; capturedAt += 100 * time.Millisecond {
		lag, timestamp := max(min(capturedAt/2, 5*time.Second, (90*time.Second-capturedAt)/2), 0), capturedAt
		if capturedAt < 40*time.Second { // the camera's timestamps then go back
			timestamp += time.Hour
		}
		clock.addTimestampedFrame(start.Add(capturedAt+lag), timestamp, start)
		require.InDelta(t, lag.Seconds(), clock.getMaxDelay().Seconds(), 0.02)
	}
}
