package video

import "time"

const (
	// sampleInterval is the least time between two frames that are examined.
	sampleInterval = 90 * time.Millisecond
	// A pause of minStallDuration and of stallFrameCount frame intervals is a stall.
	minStallDuration, stallFrameCount = 400 * time.Millisecond, 4
)

// streamClock dates the frames of a stream by their arrival. The frames that a stall of the link or of this computer
// holds back arrive late and in a burst, so it also bounds their delay.
type streamClock struct {
	receivedAt time.Time // of the latest frame
	// offset is the time since the first frame. It does not decrease if the clock is set back.
	offset time.Duration
	// playTime is offset with the frames of a burst spread to frameInterval.
	playTime      time.Duration
	frameInterval time.Duration // a running mean
	// maxDelay bounds the delay of the frames up to the offset recoveryEnd.
	maxDelay, recoveryEnd time.Duration
	// timestamp is the camera's, of the latest frame. lag is how much longer than the fastest frame that one took to arrive,
	// or without timestamps the bound of a backlogMeter.
	timestamp, lag time.Duration
}

// getMaxDelay bounds the time from the capture of the latest frame to receivedAt.
func (c *streamClock) getMaxDelay() time.Duration { return max(c.maxDelay, c.lag) }

// addTimestampedFrame is addFrame for a frame with the camera's timestamp, which also shows a lag that grows without a stall.
func (c *streamClock) addTimestampedFrame(decodedAt time.Time, timestamp time.Duration, connectedAt time.Time) {
	// The camera's clock may run slow by one part in maxClockDriftDivisor.
	const maxClockDriftDivisor = 10_000
	isFirst, previousOffset, previousPlayTime, interval := c.receivedAt.IsZero(), c.offset, c.playTime, timestamp-c.timestamp
	c.addFrame(decodedAt)
	c.timestamp = timestamp
	if isFirst { // ffmpeg holds the first frames back while it analyzes the stream
		c.maxDelay = decodedAt.Sub(connectedAt)
		c.recoveryEnd = c.maxDelay
	} else if interval > 0 {
		c.lag = max(c.lag+c.offset-previousOffset-interval-interval/maxClockDriftDivisor, 0)
		c.playTime = max(c.playTime, previousPlayTime+interval)
	}
}

func (c *streamClock) addFrame(receivedAt time.Time) {
	const initialFrameInterval, meanLength = 100 * time.Millisecond, 8
	previous := c.receivedAt
	c.receivedAt = receivedAt
	if previous.IsZero() {
		c.frameInterval = initialFrameInterval
		return
	}
	pause := max(receivedAt.Sub(previous), 0)
	c.offset += pause
	isStall := pause > max(minStallDuration, stallFrameCount*c.frameInterval)
	if c.offset-pause > c.recoveryEnd || c.offset > c.recoveryEnd && !isStall {
		c.maxDelay = 0
	}
	if isStall { // a link with twice the stream's rate needs as long again to catch up
		c.maxDelay = min(c.maxDelay+pause, 2*streamTimeout)
		c.recoveryEnd = c.offset + c.maxDelay
	}
	if c.maxDelay > 0 {
		pause = max(pause, c.frameInterval)
	}
	c.playTime += pause
	c.frameInterval += (min(pause, 2*c.frameInterval+time.Millisecond) - c.frameInterval) / meanLength
}
