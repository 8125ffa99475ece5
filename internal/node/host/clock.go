package host

import "time"

// suspendCheckInterval bounds how long a suspend stays unnoticed if a step of the wall clock cancels its jump.
const suspendCheckInterval = 100 * time.Millisecond

// Clock is the mesh.Clock of a Loop. It advances once per tick and is used only on the loop. Its
// monotonic time includes a system suspend, so that no age looks younger than it is.
type Clock struct {
	start      time.Time
	current    time.Time
	now        time.Duration
	wallOffset time.Duration
	// The monotonic time runs at 1 + drift from driftOrigin, where it was driftBase.
	drift       float64
	driftOrigin time.Time
	driftBase   time.Duration

	readSuspendedTime func() time.Duration
	suspendedTime     time.Duration
	checkedAt         time.Time // of suspendedTime
}

func newClock() *Clock { return newClockWithReader(readSuspendedTime) }

// newClockWithReader starts from the highest of several readings. A preempted one is too low, so the next would look like a suspend.
func newClockWithReader(read func() time.Duration) *Clock {
	start := time.Now()
	return &Clock{start: start, current: start, driftOrigin: start, readSuspendedTime: read, suspendedTime: max(read(), read(), read(), read())}
}

// Now implements mesh.Clock.
func (c *Clock) Now() time.Duration { return c.now }

// WallTime implements mesh.Clock.
func (c *Clock) WallTime() time.Time { return c.current.Round(0).Add(c.wallOffset) }

// SetSkew sets the error of the wall clock and the rate error of the monotonic clock. It is meant for
// fault injection. The monotonic time does not jump.
func (c *Clock) SetSkew(wallOffset time.Duration, driftPPM float64) {
	c.wallOffset, c.drift = wallOffset, driftPPM/1e6
	c.driftOrigin, c.driftBase = c.current, c.now
}

func (c *Clock) advanceTime(current time.Time) {
	// A suspend also shows as a jump of the wall clock, which is read without a system call.
	if wallJump := current.Round(0).Sub(c.current.Round(0)) - current.Sub(c.current); wallJump.Abs() > time.Millisecond || current.Sub(c.checkedAt) >= suspendCheckInterval {
		c.checkedAt = current
		if total := c.readSuspendedTime(); total > c.suspendedTime+time.Millisecond {
			c.driftBase, c.suspendedTime = c.driftBase+total-c.suspendedTime, total
		}
	}
	elapsed := current.Sub(c.driftOrigin)
	c.current, c.now = current, c.driftBase+elapsed+time.Duration(float64(elapsed)*c.drift)
}

// getUptime returns the time of the current tick, unaffected by skew.
func (c *Clock) getUptime() time.Duration { return c.current.Sub(c.start) }
