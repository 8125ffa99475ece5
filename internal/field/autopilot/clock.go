package autopilot

import (
	"cmp"
	"time"
)

const (
	// The sender's clock may run slow by one part in maxClockDriftDivisor. While messages are late, only the drift of
	// a crystal is allowed, because the allowance also reduces the measured delay.
	maxClockDriftDivisor, crystalDriftDivisor = 1000, 10_000
	// gimbalDriftDivisor replaces maxClockDriftDivisor for a gimbal, which may have no crystal. A serial port tolerates about 3%.
	gimbalDriftDivisor = 30
	// maxTimelyDelay is the delay up to which a message is not late.
	maxTimelyDelay = 250 * time.Millisecond
	// resetTimeout is how long messages count as late if a reboot or a constant timestamp explains their delay too.
	resetTimeout = 5 * time.Second
	// backlogReadTime is how long the reading of the buffers may take.
	backlogReadTime = 500 * time.Millisecond
)

// senderClock dates the messages of one type by their time_boot_ms. After a pause of this process or of the link,
// the buffers hold old messages, which the time of their reading would make current.
type senderClock struct {
	driftDivisor        time.Duration // zero selects maxClockDriftDivisor
	uptime, receiveTime time.Duration // of the latest message
	// linkDelay is the delay that another clock measures for the same link. The drift allowance cannot hide that part.
	linkDelay time.Duration
	// offset is the least difference between a message's receiveTime and uptime.
	offset time.Duration
	// mayHaveRebooted is set from a pause that exceeds the next uptime until a message is timely.
	mayHaveRebooted bool
	// resetDeadline is resetTimeout after that pause, or else after the latest change of uptime.
	resetDeadline time.Duration
	// resetTime is when offset was taken from a single message.
	resetTime time.Duration
}

// getSendTime returns when the message with timeBootMS was sent, on the clock of now.
func (c *senderClock) getSendTime(timeBootMS uint32, now time.Duration) time.Duration {
	uptime, pause := time.Duration(timeBootMS)*time.Millisecond, now-c.receiveTime
	drift, previousDelay := pause/cmp.Or(c.driftDivisor, maxClockDriftDivisor), c.getDelay()
	if previousDelay > c.linkDelay+maxTimelyDelay {
		drift = pause / crystalDriftDivisor
	}
	c.offset = min(c.offset+drift, now-uptime)
	if uptime != c.uptime && (!c.mayHaveRebooted || now-uptime-c.offset <= maxTimelyDelay) {
		c.mayHaveRebooted, c.resetDeadline = uptime < pause+previousDelay, now+resetTimeout
	}
	if c.uptime == 0 || uptime < c.uptime || now > c.resetDeadline { // the sender has no clock, or has rebooted
		c.offset, c.resetTime = now-uptime, now
	}
	c.uptime, c.receiveTime = uptime, now
	return uptime + c.offset
}

// applySyncPoint removes the part of the latest message's delay that point disproves, and returns that part.
func (c *senderClock) applySyncPoint(point syncPoint) (correction time.Duration) {
	if point.requestTime > 0 {
		correction = max(point.getMinOffset(c.uptime)-c.offset, 0)
	}
	c.offset += correction
	return correction
}

// getDelay returns how much longer than the fastest message the latest one took to arrive.
func (c *senderClock) getDelay() time.Duration { return c.receiveTime - c.uptime - c.offset }

// getMaxAge bounds the time since the latest message was sent. Its timestamp may not show linkDelay.
func (c *senderClock) getMaxAge(now, linkDelay time.Duration) time.Duration {
	return now - c.receiveTime + max(c.getDelay(), linkDelay)
}

// isOffsetKnown is false while all of the messages so far may have been old ones.
func (c *senderClock) isOffsetKnown() bool {
	return c.uptime == 0 || c.receiveTime > c.resetDeadline || c.receiveTime-c.resetTime >= backlogReadTime
}
