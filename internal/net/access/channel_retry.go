package access

import (
	"slices"
	"time"
)

// In a crowd, a drone whose radio has no room for another peer is heard and does not answer, and a neighbor offers a relay at once. A relayed
// handheld keeps its channel, so it would wait for that drone. It therefore tries the other channels, at growing intervals
// because the fault may be its own. See journal/bugs/bug-624-crowd-stays-relayed.md.
const minChannelRetryInterval, maxChannelRetryInterval = 2 * time.Second, 2 * time.Minute

// channelRetry is the state of those attempts since the handheld's latest link to a drone.
type channelRetry struct {
	startTime, interval time.Duration // of the latest attempt, and until the next
}

// retryOtherChannel makes a relayed handheld join a drone on another channel or scan the next, if it hears a drone well that it has
// failed to join. It reports whether it does.
func (r *Roamer) retryOtherChannel(jitterDB float64, now time.Duration) bool {
	isUnanswered := func(c *candidate) bool {
		return c.channel == r.channel && c.failureCount > 0 && c.isHeard && now-c.heardTime < maxSilence && c.beaconSNRDB >= marginalSNRDB
	}
	if !r.companions.IsRelayed() || r.moveChannel != nil || len(r.radio.Channels) == 1 || now-r.retry.startTime < r.retry.interval ||
		!slices.ContainsFunc(r.table.candidates, isUnanswered) {
		return false
	}
	r.environment.Counters["access_channel_retries"]++
	r.retry = channelRetry{now, min(max(2*r.retry.interval, minChannelRetryInterval), maxChannelRetryInterval)}
	best, _ := r.table.selectBest(r.latest, jitterDB, now, func(c *candidate) bool {
		return c.channel != r.channel && r.table.estimateSNR(c, now) >= alternativeSNRDB
	})
	if best != nil {
		r.startJoin(best, now)
	} else {
		r.scanIndex = slices.Index(r.radio.Channels, *r.channel)
		r.scanChannel(now)
	}
	return true
}
