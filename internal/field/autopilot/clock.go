package autopilot

import "time"

const (
	// maxClockDriftDivisor allows the sender's clock to run slow by one part in so many.
	maxClockDriftDivisor = 1000
	// Messages that keep arriving late for maxBacklogDuration are no backlog. The sender's clock is slow, as in a simulation.
	maxBacklogDuration = 5 * time.Second
	// maxTimelyDelay is the delay up to which a message is not late, and the pause that ends a series of late ones.
	maxTimelyDelay = 2 * time.Second
	// backlogReadTime is how long the reading of the buffers may take.
	backlogReadTime = 500 * time.Millisecond
)

// senderClock dates the messages of one type by their time_boot_ms. After a pause of this process or of the link,
// the buffers hold old messages, which the time of their reading would make current.
type senderClock struct {
	uptime, receiveTime time.Duration // of the latest message
	// offset is the least difference between a message's receiveTime and uptime.
	offset time.Duration
	// timelyTime is when a message was last timely, or ended a pause.
	timelyTime time.Duration
	// resetTime is when offset was taken from a single message.
	resetTime time.Duration
}

// getSendTime returns when the message with timeBootMS was sent, on the clock of now.
func (c *senderClock) getSendTime(timeBootMS uint32, now time.Duration) time.Duration {
	uptime, pause := time.Duration(timeBootMS)*time.Millisecond, now-c.receiveTime
	c.offset = min(c.offset+pause/maxClockDriftDivisor, now-uptime)
	if pause > maxTimelyDelay || now-uptime-c.offset <= maxTimelyDelay {
		c.timelyTime = now
	}
	if c.uptime == 0 || uptime < c.uptime || now-c.timelyTime > maxBacklogDuration { // the sender has no clock, or has rebooted
		c.offset, c.resetTime = now-uptime, now
	}
	c.uptime, c.receiveTime = uptime, now
	return uptime + c.offset
}

// isOffsetKnown is false while all of the messages so far may have been old ones.
func (c *senderClock) isOffsetKnown() bool {
	return c.uptime == 0 || c.receiveTime-c.resetTime >= backlogReadTime
}
