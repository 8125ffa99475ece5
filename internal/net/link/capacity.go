package link

import (
	"math"
	"time"
)

// Radio loss says nothing about load, so rates are measured from delay: while a queue is never empty, the
// rate at which packets leave it is the sender's share of the bottleneck. See journal/delay-window.md.
const (
	// minSampleSpan and minSampleBytes are the least extent of one rate sample.
	minSampleSpan, minSampleBytes = 20 * time.Millisecond, 4 * fullPacketAirBytes
	// sampleWeight is the least weight of one sample in the rate.
	sampleWeight = 0.25
	// saturationRatio is the ratio of served to offered rate below which a bottleneck is proven. A longer
	// propagation delay looks like a queue, but leaves the ratio at 1.
	saturationRatio = 0.95
	// A sender that finds no queue exceeds its rate by a probe share that doubles with each sample.
	minProbeShare, maxProbeShare = 0.004, 0.8
	// recoveryFactor is the growth per sample of a rate below the capacity, after other traffic has ended.
	recoveryFactor = 1.25
	// drainTime, plus one round trip, is the time in which a sender brings a queue to its target.
	drainTime = 25 * time.Millisecond
	// minDrainFactor is the least part of its rate that a sender uses, however long the queue.
	minDrainFactor = 0.25
	// capacityMemory is the time constant with which the capacity follows a lower rate.
	capacityMemory = 150 * time.Millisecond
	// maxSharingFactor is the most by which other traffic is taken to reduce a rate.
	maxSharingFactor = 8
	// A capacity that is not measured for capacityLifetime doubles once per capacityLifetime, up to its
	// hint. Otherwise a link that is avoided for being slow would never be measured again.
	capacityLifetime = 2 * time.Second
	minRate          = 8e3 // bytes per second
)

// rateSample describes the traffic of a link or a radio during one span.
type rateSample struct {
	span                    time.Duration
	offeredRate, servedRate float64
	isQueued                bool // a queue stood or overflowed
	isLimited               bool // the senders had more data than the estimate admitted
	isShared                bool // other traffic used the same bottleneck
}

// rateEstimator follows the airtime rate of a link or a radio, in bytes per second.
type rateEstimator struct {
	rate          float64 // the present share of the bottleneck
	capacity      float64 // the rate without other traffic, as of measureTime
	hint          float64
	expectedShare float64 // of the hint, by the signal level
	probeShare    float64
	queuedRate    float64 // the rate at the latest queue or restart
	measureTime   time.Duration
}

func newRateEstimator(now time.Duration, hint float64) rateEstimator {
	return rateEstimator{rate: hint, queuedRate: hint, capacity: hint, hint: hint, expectedShare: 1, measureTime: now - capacityLifetime}
}

func (e *rateEstimator) getCapacity(now time.Duration) float64 {
	age, expected := now-e.measureTime-capacityLifetime, max(e.hint, e.capacity)*e.expectedShare
	switch {
	case age < 0:
		return e.capacity
	case e.capacity >= expected:
		return expected
	}
	return min(e.capacity*math.Exp2(float64(age)/float64(capacityLifetime)), expected)
}

func (e *rateEstimator) setCapacity(now time.Duration, capacity float64) {
	e.capacity, e.measureTime = max(capacity, minRate), now
}

// resetRate forgets past contention, so that a new flow starts at the capacity.
func (e *rateEstimator) resetRate(now time.Duration) {
	e.rate, e.queuedRate, e.probeShare = e.getCapacity(now), e.getCapacity(now), 0
}

// getSendingRate returns the rate that brings a queue to its target, which it exceeds by excess. Only a
// probe passes both the capacity and the hint, so a correct hint leaves no standing queue.
func (e *rateEstimator) getSendingRate(excess, roundTrip time.Duration) float64 {
	horizon := float64(drainTime + roundTrip)
	factor := max(horizon/(horizon+max(float64(excess), -horizon/4)), minDrainFactor)
	return min(max(e.rate*factor, minRate), max(e.rate, e.capacity, e.hint)) * (1 + e.probeShare)
}

func (e *rateEstimator) addSample(now time.Duration, s rateSample) {
	capacity := e.getCapacity(now)
	recoveredRate := max(e.rate, min(e.rate*recoveryFactor, capacity))
	switch {
	case !s.isLimited:
		e.probeShare /= 2
		if !s.isQueued {
			e.rate = recoveredRate
		}
		return
	case !s.isQueued:
		carriedRate := min(s.servedRate, s.offeredRate)
		if carriedRate >= e.rate*(1+e.probeShare/8) {
			e.probeShare *= min(max(2, float64(s.span)/float64(minSampleSpan)-1), 4)
		}
		e.rate = max(recoveredRate, carriedRate)
		// Near the rate that last built a queue, one span may add only a short one.
		limit := min(max(float64(minTargetDelay)/float64(s.span), 5*(e.rate/e.queuedRate-1.02)), maxProbeShare)
		e.probeShare = min(max(e.probeShare, minProbeShare*float64(s.span)/float64(minSampleSpan)), limit)
	default:
		weight := sampleWeight
		// A small difference is mostly the noise of one sample, and a large one is a change.
		if s.servedRate > e.rate || s.servedRate < s.offeredRate*saturationRatio {
			weight = min(weight+math.Abs(s.servedRate/min(e.rate, max(s.offeredRate, s.servedRate))-1), 1)
		}
		// With slow feedback a queue is noticed late, so the rate keeps a margin of up to 4%.
		margin := min((s.span-minSampleSpan).Seconds()/2, 0.04)
		e.rate, e.probeShare = max(e.rate+(s.servedRate*(1-margin)-e.rate)*weight, minRate), 0
		e.queuedRate = e.rate
	}
	weight, target := float64(s.span)/float64(s.span+capacityMemory), e.rate
	if s.isShared {
		target = max(e.rate, min(capacity, e.rate*maxSharingFactor))
	}
	if target > capacity {
		weight = max(weight, min(target/capacity-1, 1))
	} else if target == capacity || !s.isQueued {
		return
	}
	e.setCapacity(now, capacity*math.Pow(target/capacity, weight))
}
