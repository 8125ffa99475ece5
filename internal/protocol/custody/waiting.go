package custody

import "time"

// An item waits if its destination is absent, or if it is overdue against the times in which this drone's items of its
// protocol are released. A fixed age would multiply the traffic of a busy channel, where ordinary delivery takes seconds.
const (
	// minWaitTime exceeds the lifetime of a copy in a calm swarm, and an absent destination needs half of it.
	minWaitTime = time.Second
	// maxWaitTime bounds the time on two neighbors whatever the measurements say.
	maxWaitTime = 30 * time.Second
	// An item waits a second longer for each waitBytesPerSecond of its size, which bounds the rate that third copies add to one item.
	waitBytesPerSecond = 32 << 10
)

// releaseTime estimates the time from the arrival of an item to its receipt.
type releaseTime struct{ mean, deviation time.Duration }

func (r *releaseTime) getOverdueAge() time.Duration {
	return min(max(r.mean+4*r.deviation, minWaitTime), maxWaitTime)
}

// recordRelease takes a sample from c, unless an absence or a repair explains its age.
func (t *copyTable) recordRelease(c *Copy) {
	const gainDivisor = 32
	if r := &t.releaseTimes[c.Protocol]; !c.wasDestinationAbsent && !c.mayHaveOtherSet && !c.isDormant {
		difference := min(t.getNow()-c.createdAt, 2*r.getOverdueAge()) - r.mean
		r.mean += difference / gainDivisor
		r.deviation += (difference.Abs() - r.deviation) / gainDivisor
	}
}

// updateWaiting sets isWaiting if the confirmed copy c waits.
func (t *copyTable) updateWaiting(c *Copy, now time.Duration) {
	age := now - c.createdAt - time.Duration(len(c.Body))*time.Second/waitBytesPerSecond
	if c.isWaiting && c.wasDestinationAbsent || age < minWaitTime/2 {
		return
	}
	isAbsent := c.Destination != 0 && !t.config.Topology.IsReachable(c.Destination)
	c.wasDestinationAbsent = c.wasDestinationAbsent || isAbsent
	if c.IsPrimary() && !t.config.Tuning.DisableDistantHolder {
		c.isWaiting = c.isWaiting || isAbsent || age > t.releaseTimes[c.Protocol].getOverdueAge()
	}
}
