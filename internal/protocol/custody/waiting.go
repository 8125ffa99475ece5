package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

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
type releaseTime struct{ estimate mesh.DelayEstimate }

func (r *releaseTime) getOverdueAge() time.Duration {
	return min(max(r.estimate.GetTimeout(), minWaitTime), maxWaitTime)
}

func (r *releaseTime) addSample(age time.Duration) {
	r.estimate.AddSample(min(age, 2*r.getOverdueAge()))
}

// recordRelease takes a sample from c, unless it has waited or a repair explains its age.
func (t *copyTable) recordRelease(c *Copy) {
	if !c.isWaiting && !c.mayHaveOtherSet {
		t.releaseTimes[c.Protocol].addSample(t.getNow() - c.createdAt)
	}
}

// updateWaiting sets isWaiting if the confirmed copy c waits. An overdue item counts as a long sample at once,
// because a congested swarm releases nothing.
func (t *copyTable) updateWaiting(c *Copy, now time.Duration) {
	age := now - c.createdAt - time.Duration(len(c.Body))*time.Second/waitBytesPerSecond
	switch times := &t.releaseTimes[c.Protocol]; {
	case c.isWaiting || age < minWaitTime/2 || !c.IsPrimary() || t.config.Tuning.DisableDistantHolder:
	case t.hasAbsentDestination(c):
		c.isWaiting = true
	case age-t.config.Environment.Deferral > max(times.getOverdueAge(), min(2*mesh.LongPathDelayCount*t.getHeldDelay(), maxWaitTime)):
		c.isWaiting = true
		times.addSample(mesh.Never)
	}
}

func (t *copyTable) hasAbsentDestination(c *Copy) bool {
	if c.Destination != 0 {
		return !t.config.Topology.IsReachable(c.Destination)
	}
	owner, isGroupOwner := t.owners[c.Protocol].(GroupOwner)
	return isGroupOwner && owner.HasAbsentDestination(c)
}
