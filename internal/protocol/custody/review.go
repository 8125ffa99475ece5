package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	reviewInterval = 250 * time.Millisecond
	// Settled copies are queried rarely, to find those whose receipt or new assignment was lost on its way. Repair after
	// a crash does not depend on it: pings reveal a dead or restarted holder.
	verifyMinInterval, verifyMaxInterval = 2 * time.Second, time.Minute
	maxVerifiedCount                     = 128 // in one review
)

// getMinVerifyInterval spares the copies whose receipt is not yet overdue.
func (t *copyTable) getMinVerifyInterval(c *Copy) time.Duration {
	return max(verifyMinInterval, t.releaseTimes[c.Protocol].getOverdueAge(), 2*mesh.LongPathDelayCount*t.getHeldDelay())
}

// getVerifyInterval is longer on other drones than the primary, whose query verifies both copies.
func (t *copyTable) getVerifyInterval(c *Copy, now time.Duration) time.Duration {
	interval := min(max(now-c.createdAt, t.getMinVerifyInterval(c)), verifyMaxInterval)
	if !c.IsPrimary() {
		interval += interval / 4
	}
	return interval
}

// reviewCopies is the slow pass over the confirmed copies. It finds those that need a distant holder, and verifies the others.
func (r *repairer) reviewCopies(now time.Duration) {
	r.survey.removeExpired(now)
	queryCount, dueBy := 0, now-r.config.Environment.Deferral
	for id, c := range r.copies.All() {
		if !c.IsConfirmed() {
			continue
		}
		if r.updateWaiting(c, now); r.unsettled.Has(id) {
			continue
		}
		if r.needsDistantHolder(c) {
			r.unsettled.Set(id, c)
			continue
		}
		if queryCount < maxVerifiedCount && dueBy >= c.formerQueryAt {
			queryCount += r.notifyFormerHolders(c, flagQuery)
		}
		for _, h := range c.holders {
			if queryCount < maxVerifiedCount && dueBy >= h.queryAt {
				h.queryAt = now + r.getVerifyInterval(c, now)
				c.closeIncoming()
				r.sendState(h.ID, c.getDistantClass(), c, flagQuery)
				queryCount++
			}
		}
	}
	r.searchOtherSets(now)
}
