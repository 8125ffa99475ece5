package link

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// A link keeps a queue of minTargetDelay and targetPacketCount packets in its radio, which bridges a tick and a
	// back-off. Counting packets gives a slower flow a longer target, so that the flows of one queue converge.
	minTargetDelay, targetPacketCount, maxPacketDelay = 4 * time.Millisecond, 2, 12 * time.Millisecond
	// A shared channel serves a sender in bursts. The link therefore keeps carrierSenseJitter more in the radio's
	// queue, and refills it at refillFactor times its rate.
	carrierSenseJitter, refillFactor = 6 * time.Millisecond, 1.25
	// windowMargin is the time, beyond the round trip, that a link continues without acknowledgements.
	windowMargin   = 35 * time.Millisecond
	minWindowBytes = 4 * fullPacketAirBytes
	// restartDelay is the idle time after which a link starts again at its capacity.
	restartDelay = 100 * time.Millisecond
	// A queue that formed while the delay fell is invisible, so a long flow pauses for a new baseline.
	maxBaselineAge, maxBaselineRoundTrips = 1500 * time.Millisecond, 16
	maxPause                              = 500 * time.Millisecond
)

// delivery is the state of a link when one segment arrived. Its byte counts are cumulative airtime.
type delivery struct {
	sentTime, departureTime time.Duration
	arrival                 uint16 // the receiver's timestamp
	airBytes                int
	sentBytes, lostBytes    int64
}

// congestionWindow limits the rate and the bytes in flight of one link, so that the one-way queueing
// delay that its acknowledgements show stays at a target.
type congestionWindow struct {
	rateEstimator
	sentBytes, ackedBytes, lostBytes int64
	excess                           time.Duration // of the latest queueing delay over the target
	ackTime                          time.Duration
	pauseStart, pauseTime            time.Duration // between which no bulk is sent
	emptyDelay                       time.Duration // of the latest packet that waited behind none of this link's
	pausedDelay                      time.Duration // of the last packet before the pause

	// baseline is the one-way offset of a packet of baselineBytes that waited in no queue.
	baseline      uint16
	baselineBytes int
	baselineRate  float64
	baselineTime  time.Duration
	emptyTime     time.Duration // from which a packet meets an empty queue; mesh.Never once one is acknowledged
	targetTime    time.Duration // when the queue was last near its target

	// The current rate sample.
	spanStart          delivery
	hasSpan, isLimited bool
	minExcess          time.Duration
	// startLoss is the radio's loss when the link was last idle. Later estimates may include the drops of a full queue.
	startLoss float64
}

// recordIdle notes that nothing is in flight.
func (w *congestionWindow) recordIdle(now, pacedUntil time.Duration, loss, maxStartRate float64) {
	w.emptyTime, w.pauseTime, w.excess = now, min(w.pauseTime, now-1), min(w.excess, 0)
	if now-max(w.ackTime, pacedUntil) > restartDelay {
		w.resetRate(now)
		w.rate = min(w.rate, maxStartRate)
		w.excess, w.isLimited, w.startLoss = 0, false, loss
	}
	w.hasSpan = w.hasSpan && w.isLimited
}

// getLimitBytes returns the bytes that may be in flight if acknowledgements take feedbackDelay.
func (w *congestionWindow) getLimitBytes(feedbackDelay time.Duration) float64 {
	return max(w.rate*(1+w.probeShare)*(feedbackDelay+windowMargin).Seconds(), minWindowBytes)
}

// measureDelay returns by how much the one-way delay of d exceeds the baseline. Only a packet that
// waited behind no other can tell a longer propagation delay from a queue, and raise the baseline.
func (w *congestionWindow) measureDelay(d *delivery, jitter time.Duration, hasOtherQueue bool) (delay time.Duration, wasEmpty bool) {
	offset := d.arrival - encodeTimestamp(d.sentTime)
	delay, wasEmpty = subtractTimestamps(offset, w.baseline), d.sentTime >= w.emptyTime
	isDraining := w.emptyTime == w.pauseTime && w.pausedDelay-delay > (w.pauseTime-w.pauseStart)/3
	if !wasEmpty {
		w.pausedDelay = delay
	} else {
		// Other links drain their queue too, so a delay that has outlasted a pause unchanged is no queue.
		isUnchanged := w.emptyTime == w.pauseTime && (delay-w.emptyDelay).Abs() < delay/3
		hasOtherQueue, w.emptyDelay = hasOtherQueue && !isUnchanged, delay
		w.baselineTime, w.baselineRate, w.emptyTime = d.sentTime, w.rate, mesh.Never
	}
	wasEmpty = wasEmpty && !hasOtherQueue && !isDraining
	if delay < 0 || wasEmpty && delay > jitter || w.baselineBytes == 0 {
		w.baseline, w.baselineBytes = offset, d.airBytes
		return 0, wasEmpty
	}
	return delay, wasEmpty
}

// recordDelay takes the result of measureDelay. It returns the part of the target that is a queue and not noise.
func (w *congestionWindow) recordDelay(now time.Duration, d *delivery, delay, noise time.Duration, roundTrip *roundTripEstimator) time.Duration {
	target := minTargetDelay + min(getAirtime(targetPacketCount*fullPacketAirBytes, w.rate), maxPacketDelay)
	w.excess, w.ackTime = delay-max(target, minTargetDelay+noise)-getAirtime(float64(max(0, d.airBytes-w.baselineBytes)), w.rate), now
	w.excess = max(w.excess, -target)
	w.minExcess = min(w.minExcess, w.excess)
	if w.excess < target/2 {
		w.targetTime = now
	}
	switch {
	case w.emptyTime != mesh.Never:
	case d.sentTime > w.targetTime+2*drainTime+roundTrip.base, w.rate < w.baselineRate*2/3 && w.excess > 0: // a queue would have drained by now
		w.emptyQueue(now, delay+target)
	case now-w.baselineTime > max(maxBaselineAge, maxBaselineRoundTrips*roundTrip.base):
		w.emptyQueue(now, max(roundTrip.getMean()/2, 2*(target+w.excess)))
	}
	return target
}

// emptyQueue pauses the link for as long as a queue of delay needs to drain.
func (w *congestionWindow) emptyQueue(now, delay time.Duration) {
	w.pauseStart, w.pauseTime = now, now+min(delay, maxPause)
	w.emptyTime, w.targetTime = w.pauseTime, w.pauseTime
}

// takeSample ends the current span at d, unless it is too short. loss is that of the radio.
func (w *congestionWindow) takeSample(d *delivery, target, jitter time.Duration, loss float64) (sample rateSample, isValid bool) {
	start := &w.spanStart
	span, sentBytes := subtractTimestamps(d.arrival, start.arrival), float64(d.sentBytes-start.sentBytes)
	if w.hasSpan && (span < max(minSampleSpan, 2*jitter) || sentBytes < minSampleBytes || d.departureTime <= start.departureTime) {
		return sample, false
	}
	if w.hasSpan {
		// A packet that the radio loses takes airtime, and one that a full queue drops does not. Only a
		// shortfall beyond three standard deviations of the link's loss is taken for drops.
		ackedBytes, servedBytes := max(sentBytes-float64(d.lostBytes-start.lostBytes), float64(d.airBytes)), sentBytes
		hasDrops := sentBytes-ackedBytes > sentBytes*loss+3*math.Sqrt((loss+initialLoss)*sentBytes*fullPacketAirBytes)+fullPacketAirBytes
		if hasDrops || w.excess > 0 {
			servedBytes = min(ackedBytes/(1-loss), sentBytes)
		}
		provenBytes := ackedBytes / (1 - min(loss, w.startLoss) - initialLoss)
		servedBytes = min(servedBytes, max(provenBytes, w.rate*span.Seconds()))
		sample = rateSample{
			span: span, offeredRate: sentBytes / (d.departureTime - start.departureTime).Seconds(), servedRate: servedBytes / span.Seconds(),
			isQueued: hasDrops || w.minExcess > -target/2 || w.excess > 0, isLimited: w.isLimited,
		}
		// A sender that its grant or its source limits can still exceed its share.
		sample.isLimited = sample.isLimited || (w.excess > target || hasDrops && sample.offeredRate > w.rate/2) && sample.servedRate < sample.offeredRate*3/4
	}
	isValid = w.hasSpan && (start.sentTime >= w.pauseTime || d.sentTime < w.pauseTime)
	w.spanStart, w.hasSpan, w.isLimited, w.minExcess = *d, true, false, w.excess
	return sample, isValid
}

// updateWindow takes the newest segment of an acknowledgement and the result of measureDelay for it.
func (n *Neighbor) updateWindow(d *delivery, delay time.Duration) {
	w, now, jitter := &n.window, n.local.now, n.roundTrip.getJitter()
	noise := jitter + n.lag + n.local.lateness.mean
	if n.survey.ID != 0 {
		noise += carrierSenseJitter
	}
	target := w.recordDelay(now, d, delay, noise, &n.roundTrip)
	sample, isValid := w.takeSample(d, target, jitter, min(n.loss, maxLoss))
	if !isValid {
		return
	}
	// Messages need no grant, so they may meet those of a few other senders at the receiver without notice.
	mayCollide := !n.outgoing.isListed && (len(n.radio.flows) > 0 || sample.servedRate > w.getCapacity(now)*2/maxSharingFactor)
	sample.isShared = sample.isLimited && (n.isChannelShared() || n.hasOtherQueue() || n.incoming.isListed || mayCollide)
	w.addSample(now, sample)
	if n.survey.ID != 0 && w.excess < -target/2 && !sample.isQueued {
		// Carrier sense starves a sender in bursts, and gives no airtime to an empty queue.
		w.rate = max(w.rate, min(2*w.rate, w.getCapacity(now)))
	}
	if sample.isLimited {
		n.radio.recordLinkCapacity(w.getCapacity(now))
	}
	if sample.isQueued && sample.isLimited && n.outgoing.isListed {
		n.radio.queuedLinkRate, n.radio.queuedLinkTime = w.rate, now
	}
}

// hasOtherQueue reports whether other links have built a queue in the radio of either end.
func (n *Neighbor) hasOtherQueue() bool {
	return max(n.radio.getQueueDelay(), n.peerRadioDelay) > 0 || slices.ContainsFunc(n.radio.flows, func(f *flow) bool {
		return f.neighbor != n && f == &f.neighbor.outgoing && f.neighbor.session != nil &&
			f.neighbor.session.sender.getInFlightCount() > 0 && (n.radio.isNarrow() || f.neighbor.window.excess > minTargetDelay)
	})
}
