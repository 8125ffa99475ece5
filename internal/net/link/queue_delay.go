package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// A queue that formed while the delay fell is invisible, so a long flow pauses for a new baseline.
	maxBaselineAge, maxBaselineRoundTrips = 1500 * time.Millisecond, 16
	maxPause                              = 500 * time.Millisecond
	// minJitterBytes is the least extent of one measurement of the jitter.
	minJitterBytes     = 128 * fullPacketAirBytes
	reverseRiseDivisor = 100
)

// queueDelayMeter separates the time that one link's packets wait in queues from their propagation delay.
type queueDelayMeter struct {
	// baseline is the one-way offset of a packet that waited in no queue.
	baseline     uint16
	hasBaseline  bool
	baselineTime time.Duration
	renewalTime  time.Duration // of the baseline, by a pause
	pauseTime    time.Duration // until which no bulk is sent
	emptyTime    time.Duration // from which a packet meets an empty queue; mesh.Never once one is acknowledged
	emptyDelay   time.Duration // of the latest packet that waited behind none of this link's
	// reverseBaseline is the baseline of the incoming direction at reverseTime. Unless baseline rises with it,
	// it follows a rise by only one part in reverseRiseDivisor of the elapsed time.
	reverseBaseline uint16
	reverseTime     time.Duration

	// Packets stay in order, so each of a dense flow has nearly the largest jitter. jitterLimit is the least
	// maxDelay of any interval since baselineTime. The current interval began at jitterStart.
	jitterLimit, maxDelay time.Duration
	jitterStart           delivery
}

// measureDelay returns by how much the one-way delay of d exceeds the baseline. Only a packet that
// waited behind no other can tell a longer propagation delay from a queue, and raise the baseline.
// ackOffset is the one-way offset of the acknowledgement of d.
func (m *queueDelayMeter) measureDelay(d *delivery, ackOffset uint16, roundTrip *roundTripEstimator, hasOtherQueue bool) (delay time.Duration, wasEmpty bool) {
	offset, jitter := d.arrival-encodeTimestamp(d.sentTime), roundTrip.getJitter()
	delay = subtractTimestamps(offset, m.baseline)
	if d.sentTime >= m.emptyTime {
		// Other links drain their queue too, so a delay that has outlasted a pause unchanged is no queue.
		wasEmpty = !hasOtherQueue || m.emptyTime == m.pauseTime && (delay-m.emptyDelay).Abs() < delay/3
		m.baselineTime, m.emptyTime, m.emptyDelay = d.sentTime, mesh.Never, delay
		m.renewalTime = d.sentTime + max(maxBaselineAge, maxBaselineRoundTrips*roundTrip.base)
		if wasEmpty && delay > jitter { // one packet is a poor measure of a new delay
			m.renewalTime = d.sentTime + max(maxPause, 4*max(roundTrip.base, delay))
		}
		m.jitterLimit, m.maxDelay, m.jitterStart = mesh.Never, 0, *d
	}
	if delay < 0 { // both are relative to the baseline, which falls
		m.maxDelay, m.jitterLimit = m.maxDelay-delay, min(m.jitterLimit, maxPause)-delay
	}
	hasNewDelay := wasEmpty && delay > jitter || !m.hasBaseline
	if !m.hasBaseline || hasNewDelay && delay > subtractTimestamps(ackOffset, m.reverseBaseline)/4 {
		m.reverseBaseline, m.reverseTime = ackOffset, d.sentTime
	}
	if delay < 0 || hasNewDelay {
		m.baseline, m.hasBaseline, delay = offset, true, 0
	}
	m.maxDelay = max(m.maxDelay, delay)
	if d.sentBytes-m.jitterStart.sentBytes > minJitterBytes && d.sentTime-m.jitterStart.sentTime > roundTrip.base {
		m.jitterLimit, m.maxDelay, m.jitterStart = min(m.jitterLimit, m.maxDelay+jitter/7), 0, *d
	}
	return delay, wasEmpty
}

// sumBaselines returns the round trip without the queue of either direction; the clock offset cancels in the sum.
// incomingBaseline is the recent minimum of the incoming direction, which includes a queue that has stood for a second.
func (m *queueDelayMeter) sumBaselines(now time.Duration, incomingBaseline uint16) time.Duration {
	rise, maxRise := subtractTimestamps(incomingBaseline, m.reverseBaseline), (now-m.reverseTime)/reverseRiseDivisor
	sum := subtractTimestamps(m.baseline, -m.reverseBaseline)
	// A negative sum is invalid: it comes from a packet whose wait for a paused process wrapped the timestamps.
	if rise > maxRise && sum >= 0 {
		return sum + maxRise
	}
	m.reverseBaseline, m.reverseTime = incomingBaseline, now
	return sum + rise
}

// emptyQueue pauses the link for as long as a queue of delay needs to drain.
func (m *queueDelayMeter) emptyQueue(now, delay time.Duration) {
	m.pauseTime = now + min(delay, maxPause)
	m.emptyTime = m.pauseTime
}
