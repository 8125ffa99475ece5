package custody

import (
	"math/bits"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// No quota applies to a repair, so a drone that refuses one refuses all of about that size. It gets one such offer per
// minTrialInterval plus the time of the offer at trialBytesPerSecond, until it confirms one.
const (
	minTrialInterval    = 250 * time.Millisecond
	trialBytesPerSecond = 100_000
	refusalRetention    = 3 * queryMaxInterval
	// A third copy has no time limit and travels far, so its trials are distantTrialFactor times as rare.
	distantTrialFactor = 20
)

// refusalKey names the repairs that a drone treats alike.
type refusalKey struct {
	drone     mesh.NodeID
	protocol  mesh.Protocol
	sizeClass int
	isDistant bool
}

func (c *Copy) getRefusalKey(drone mesh.NodeID) refusalKey {
	return refusalKey{drone, c.Protocol, bits.Len64(uint64(c.chargeBytes)), c.IsPrimary() && c.IsConfirmed() && drone != c.partnerID}
}

// markRefused starts the backoff of c, unless it has one.
func (c *Copy) markRefused(now time.Duration) {
	if !c.wasRefused {
		c.wasRefused, c.refusedAt, c.retryAt = true, now, now
	}
}

// suspendOffers postpones the repairs like c to drone.
func (t *copyTable) suspendOffers(c *Copy, drone mesh.NodeID) {
	if !c.mayBeAcknowledged {
		return
	}
	key, interval := c.getRefusalKey(drone), minTrialInterval+time.Duration(min(len(c.Body), maxInlineBytes))*time.Second/trialBytesPerSecond
	if key.isDistant {
		interval *= distantTrialFactor
	}
	t.trialTimes[key] = t.getNow() + interval
}

func (t *copyTable) areOffersSuspended(c *Copy, drone mesh.NodeID) bool {
	trialAt, hasRefused := t.trialTimes[c.getRefusalKey(drone)]
	return hasRefused && c.mayBeAcknowledged && t.getNow() < trialAt
}

// recordTrial is called with each repair. One to a drone that has lately refused suspends the others.
func (t *copyTable) recordTrial(c *Copy, drone mesh.NodeID) {
	if trialAt, hasRefused := t.trialTimes[c.getRefusalKey(drone)]; hasRefused && t.getNow() < trialAt+refusalRetention {
		t.suspendOffers(c, drone)
	}
}

// scheduleRetry is called when no neighbor takes c. The jitter varies the copy that makes the next trial.
func (t *copyTable) scheduleRetry(c *Copy, now time.Duration) {
	delay := queryMinInterval
	if c.wasRefused {
		delay = min(max((now-c.refusedAt)/2, delay), queryMaxInterval)
	}
	c.retryAt = now + delay + time.Duration(t.config.Environment.Random.Int64N(int64(delay/4)))
}
