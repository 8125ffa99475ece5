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
	// windowMargin is the time, beyond the round trip, that a link continues without acknowledgements.
	windowMargin   = 35 * time.Millisecond
	minWindowBytes = 4 * fullPacketAirBytes
	// restartDelay is the idle time after which a link starts again at its capacity.
	restartDelay = 100 * time.Millisecond
)

// delivery is the state of a link when one segment arrived. Its byte counts are cumulative airtime.
type delivery struct {
	sentTime, departureTime time.Duration
	arrival                 uint16 // the receiver's timestamp
	airBytes                int
	sentBytes, lostBytes    int64
	idleDuration            time.Duration // congestionWindow.idleDuration at sentTime
}

// congestionWindow limits the rate and the bytes in flight of one link, so that the one-way queueing
// delay that its acknowledgements show stays at a target.
type congestionWindow struct {
	rateEstimator
	queueDelayMeter
	sentBytes, ackedBytes, lostBytes int64
	excess                           time.Duration // of the latest queueing delay over the target
	ackTime                          time.Duration
	idleDuration                     time.Duration // the sum of all gaps of over minSampleSpan between paced packets
	targetTime                       time.Duration // when the queue was last near its target
	baselineRate                     float64       // the rate at baselineTime

	// The current rate sample.
	spanStart          delivery
	hasSpan, isLimited bool
	minExcess          time.Duration
	// startLoss is the radio's loss when the link was last idle. Later estimates may include the drops of a full queue.
	startLoss               float64
	dropRate, dropAckedRate float64 // offered and acknowledged in the latest sample with drops
	outgoingLoss            outgoingLossMeter
}

// recordIdle notes that nothing is in flight.
func (w *congestionWindow) recordIdle(now, pacedUntil time.Duration, loss, maxStartRate float64) {
	w.emptyTime, w.pauseTime, w.excess = now, min(w.pauseTime, now-1), min(w.excess, 0)
	if now-max(w.ackTime, pacedUntil) > restartDelay {
		w.resetRate(now)
		w.rate = min(w.rate, maxStartRate)
		w.excess, w.isLimited, w.startLoss = 0, false, w.outgoingLoss.getLoss(loss)
	}
	w.hasSpan = w.hasSpan && w.isLimited
}

// getLimitBytes returns the bytes that may be in flight if acknowledgements take feedbackDelay.
func (w *congestionWindow) getLimitBytes(feedbackDelay time.Duration) float64 {
	return max(w.rate*(1+w.probeShare)*(feedbackDelay+windowMargin).Seconds(), minWindowBytes)
}

// recordDelay takes the result of measureDelay. It returns the part of the target that is a queue and not noise.
func (w *congestionWindow) recordDelay(now time.Duration, d *delivery, delay, noise time.Duration, roundTrip *roundTripEstimator) time.Duration {
	target := minTargetDelay + min(getAirtime(targetPacketCount*fullPacketAirBytes, w.rate), maxPacketDelay)
	w.excess, w.ackTime = max(delay-max(target, minTargetDelay+noise), -target), now
	w.minExcess = min(w.minExcess, w.excess)
	if w.baselineTime == d.sentTime {
		w.baselineRate = w.rate
	}
	return target
}

// schedulePause empties the queue if the baseline is old, or if an excess may be a longer propagation delay.
func (w *congestionWindow) schedulePause(now time.Duration, d *delivery, delay, target time.Duration, roundTrip *roundTripEstimator) {
	if w.excess < target/2 || w.emptyTime != mesh.Never {
		w.targetTime = now
	}
	switch {
	case w.emptyTime != mesh.Never:
	case d.sentTime > w.targetTime+2*drainTime+roundTrip.base, w.rate < w.baselineRate*2/3 && w.excess > 0: // a queue would have drained by now
		w.emptyQueue(now, delay+target)
	case now > w.renewalTime:
		w.emptyQueue(now, max(roundTrip.getMean()/2, 2*(target+w.excess)))
	}
}

// takeSample ends the current span at d, unless it is too short. incomingLoss is the loss of the neighbor's packets.
func (w *congestionWindow) takeSample(d *delivery, target, jitter time.Duration, incomingLoss float64, hasRadioQueue bool) (sample rateSample, isValid bool) {
	start := &w.spanStart
	span, sentBytes := subtractTimestamps(d.arrival, start.arrival), float64(d.sentBytes-start.sentBytes)
	if w.hasSpan && (span < max(minSampleSpan, 2*jitter) || sentBytes < minSampleBytes || d.departureTime <= start.departureTime) {
		return sample, false
	}
	isValid = w.hasSpan && (start.sentTime >= w.pauseTime || d.sentTime < w.pauseTime)
	if w.hasSpan {
		// A packet that the radio loses takes airtime, and one that a full queue drops does not. Only a
		// shortfall of several standard deviations of the radio's loss is taken for drops.
		loss := min(w.outgoingLoss.getLoss(incomingLoss), w.startLoss+lossMargin/2)
		ackedBytes, servedBytes := max(sentBytes-float64(d.lostBytes-start.lostBytes), float64(d.airBytes)), sentBytes
		hasDrops := sentBytes-ackedBytes > sentBytes*loss+2.5*math.Sqrt((loss+initialLoss)*sentBytes*fullPacketAirBytes)+fullPacketAirBytes
		if hasDrops || w.excess > 0 {
			servedBytes = min(ackedBytes/(1-loss), sentBytes)
		}
		provenBytes := ackedBytes / (1 - min(loss, w.startLoss) - initialLoss)
		servedBytes = min(servedBytes, max(provenBytes, w.rate*span.Seconds()))
		offeredRate, wasBacklogged := sentBytes/(d.departureTime-start.departureTime).Seconds(), w.minExcess > -target/2
		probeTolerance := time.Duration(0.3 * float64(jitter) * w.probeShare) // a large probe that meets the limit builds a long queue
		sample = rateSample{span: span, offeredRate: offeredRate, servedRate: servedBytes / span.Seconds(), isQueued: hasDrops || wasBacklogged || w.excess > probeTolerance}
		// A sender that its grant or its source limits can still exceed its share. One that paused while the queue
		// ran empty has measured only itself.
		exceedsShare := (w.excess > target || hasDrops) && sample.servedRate < offeredRate*3/4
		sample.isLimited = (w.isLimited || exceedsShare) && (!sample.isQueued || wasBacklogged || offeredRate > w.rate*0.7)
		unqueuedLostBytes := sentBytes - ackedBytes
		if w.excess > target || hasRadioQueue {
			unqueuedLostBytes = 0
		}
		w.outgoingLoss.recordLoss(sentBytes, unqueuedLostBytes)
		ackedRate := ackedBytes / span.Seconds()
		if w.outgoingLoss.confirmLoss(max(offeredRate, w.rate), ackedRate, incomingLoss, hasDrops) {
			w.startLoss = w.outgoingLoss.getLoss(incomingLoss)
		}
		switch {
		case !isValid:
		case hasDrops && !wasBacklogged && d.idleDuration-start.idleDuration > span/2:
			// A burst overflowed the queue, which then ran empty, so servedRate is only a lower bound.
			sample.servedRate = max(sample.servedRate, min(w.rate, offeredRate)/2)
		case hasDrops:
			// A loss that outlasts a lower rate is that of the radio. A full queue would deliver as much as before.
			if max(offeredRate/w.dropRate, ackedRate/w.dropAckedRate) < 0.85 {
				w.startLoss = w.outgoingLoss.getLoss(incomingLoss)
			}
			w.dropRate, w.dropAckedRate = offeredRate, ackedRate
		case sample.isQueued: // the span may include a step of the delay
			sample.servedRate = max(sample.servedRate, min(w.rate, offeredRate)*minDrainFactor)
		}
	}
	w.spanStart, w.hasSpan, w.isLimited, w.minExcess = *d, true, false, w.excess
	return sample, isValid
}

// updateWindow takes the newest segment of an acknowledgement and the result of measureDelay for it.
func (n *Neighbor) updateWindow(d *delivery, delay time.Duration) {
	w, now, jitter := &n.window, n.local.now, n.roundTrip.getJitter()
	noise := min(jitter, w.jitterLimit) + n.lag + n.local.lateness.mean
	target := w.recordDelay(now, d, delay, noise, &n.roundTrip)
	w.schedulePause(now, d, delay, target, &n.roundTrip)
	sample, isValid := w.takeSample(d, target, jitter, min(n.loss, maxLoss), n.hasRadioQueue())
	if !isValid {
		return
	}
	// Messages need no grant, so they may meet those of a few other senders at the receiver without notice.
	mayCollide := !n.outgoing.isListed && (len(n.radio.flows) > 0 || sample.servedRate > w.getCapacity(now)*2/maxSharingFactor)
	sample.isShared = sample.isLimited && (n.hasRadioQueue() || n.incoming.isListed || mayCollide)
	w.addSample(now, sample)
	if sample.isLimited {
		n.radio.recordLinkCapacity(w.getCapacity(now))
	}
	if sample.isQueued && sample.isLimited && n.outgoing.isListed {
		n.radio.queuedLinkRate, n.radio.queuedLinkTime = w.rate, now
	}
}

// hasOtherQueue reports whether other links have built a queue in the radio of either end.
func (n *Neighbor) hasOtherQueue() bool {
	return n.hasRadioQueue() || slices.ContainsFunc(n.radio.flows, func(f *flow) bool {
		return f.neighbor != n && f == &f.neighbor.outgoing && f.neighbor.session != nil &&
			f.neighbor.session.sender.getInFlightCount() > 0 && (n.radio.isNarrow() || f.neighbor.window.excess > minTargetDelay)
	})
}
