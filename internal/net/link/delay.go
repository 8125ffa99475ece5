package link

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	initialRoundTripTime = 10 * time.Millisecond
	// maxRoundTripTime limits the effect of a paused process on the estimate.
	maxRoundTripTime = time.Second
	// staleSampleAge is the age from which a round-trip estimate follows the one-way delay of received packets.
	staleSampleAge = 50 * time.Millisecond
	// maxClockDrift is the assumed bound on the relative drift of two nodes' clocks.
	maxClockDrift = 200e-6

	// A baseline is the minimum of two windows, each of at least baselineWindow and baselineSampleCount.
	baselineWindow      = 700 * time.Millisecond
	baselineSampleCount = 3
	// contendedBaselineWindow applies while flows compete for the radio, whose queue may then stand for seconds.
	contendedBaselineWindow = 4 * baselineWindow
	// baselineLifetime is the gap between two samples after which a baseline starts anew.
	baselineLifetime = 8 * time.Second
)

// subtractTimestamps returns a - b for values that wrap and are less than half a period apart.
func subtractTimestamps(a, b uint16) time.Duration { return time.Duration(int16(a-b)) * timestampUnit }

// delayBaseline tracks the recent minimum of a one-way delay. Its samples are differences of two nodes'
// timestamps, so they include an unknown clock offset, which cancels in the excess over the minimum.
type delayBaseline struct {
	minimum, previousMinimum uint16
	sampleCount              int // in the current window; 0 before the first sample
	windowTime, sampleTime   time.Duration
}

// addSample returns the excess of offset over the baseline: queueing delay and jitter.
func (b *delayBaseline) addSample(now time.Duration, offset uint16, window time.Duration) time.Duration {
	switch {
	case b.sampleCount == 0 || now-b.sampleTime > baselineLifetime:
		*b = delayBaseline{minimum: offset, previousMinimum: offset, windowTime: now}
	case b.sampleCount >= baselineSampleCount && now-b.windowTime >= window:
		*b = delayBaseline{minimum: offset, previousMinimum: b.minimum, windowTime: now}
	case subtractTimestamps(offset, b.minimum) < 0:
		b.minimum = offset
	}
	b.sampleCount++
	b.sampleTime = now
	return max(subtractTimestamps(offset, b.minimum), subtractTimestamps(offset, b.previousMinimum))
}

// roundTripEstimator measures a link in use from acknowledgements. While the link is idle, it follows the
// one-way delay of the neighbor's beacons, so that the first datagram after a change has the right timeout.
type roundTripEstimator struct {
	hasSample           bool
	smoothed, deviation time.Duration
	base                time.Duration // without queueing delay
	sampleTime          time.Duration
	sampleOffset        uint16        // one-way offset of the packet that gave the latest sample, without queueing delay
	shift               time.Duration // change since sampleTime
	lastingShift        time.Duration // the previous shift; one late packet may only have been retried
}

func newRoundTripEstimator() roundTripEstimator {
	return roundTripEstimator{smoothed: initialRoundTripTime, base: initialRoundTripTime, deviation: initialRoundTripTime / 4}
}

// addSample takes a round trip. wasEmpty says that the packet waited behind none of this link's. offset is the
// one-way offset of the acknowledgement, and excess the part of it that exceeds the baseline.
func (e *roundTripEstimator) addSample(now, sample time.Duration, wasEmpty bool, offset uint16, excess time.Duration) {
	sample = min(max(sample, mesh.TickInterval/2), maxRoundTripTime)
	if !e.hasSample {
		e.smoothed, e.deviation, e.base = sample, sample/8, sample
	}
	e.base = e.getBase()
	if difference := sample - e.getMean(); now-e.sampleTime > staleSampleAge+e.smoothed || difference > e.smoothed+4*e.deviation {
		e.smoothed, e.deviation = e.getMean()+difference/2, max(e.deviation/2, difference.Abs()/4)
	} else {
		e.deviation += (difference.Abs() - e.deviation) / 4
		e.smoothed = e.getMean() + difference/8
	}
	if wasEmpty { // One long sample may be a stall of the neighbor, so the mean must agree.
		rise := max(0, min(sample, e.smoothed)-e.base)
		if rise > min(e.base*3/4, drainTime+2*e.getJitter())+mesh.TickInterval {
			e.base = sample
		}
		e.base += rise / 8
	}
	e.base = min(e.base, sample)
	e.hasSample, e.sampleTime, e.sampleOffset, e.shift = true, now, offset-encodeTimestamp(min(excess, (sample-e.base)/2)), 0
}

// forgetQueue drops the queueing delay of old samples. It reports whether they were old.
func (e *roundTripEstimator) forgetQueue(now time.Duration) bool {
	isStale := e.hasSample && now-e.sampleTime > staleSampleAge+e.smoothed
	if isStale {
		e.resetToBase()
	}
	return isStale
}

func (e *roundTripEstimator) resetToBase() {
	e.smoothed, e.deviation = e.base, min(e.deviation, e.base/8)
}

// limitBase bounds the base by baselineSum, the sum of the one-way baselines. A queue of acknowledgements
// in the neighbor's radio would otherwise count as propagation delay, and enlarge the window.
func (e *roundTripEstimator) limitBase(baselineSum time.Duration) {
	e.base = min(e.base, max(2*baselineSum, initialRoundTripTime))
}

func (e *roundTripEstimator) observeOffset(now time.Duration, offset uint16) {
	if age := now - e.sampleTime; e.forgetQueue(now) {
		change, tolerance := subtractTimestamps(offset, e.sampleOffset), 2*mesh.TickInterval+time.Duration(float64(age)*maxClockDrift)
		e.lastingShift = max(0, e.shift)
		e.shift = 2 * (change - min(max(change, -tolerance), tolerance))
		if -change > tolerance+e.base/4 { // the jitter of the old samples has shrunk with the delay
			e.shift -= e.smoothed / 2
		}
	}
}

func (e *roundTripEstimator) getMean() time.Duration {
	return min(max(e.smoothed+e.shift, min(e.smoothed, initialRoundTripTime)), maxRoundTripTime)
}

// getBase returns the round trip without queueing delay.
func (e *roundTripEstimator) getBase() time.Duration {
	if e.shift < 0 {
		return e.getMean()
	}
	return e.base + min(e.shift, e.lastingShift)
}

// getTimeout returns the time after which an immediate acknowledgement is overdue.
func (e *roundTripEstimator) getTimeout() time.Duration {
	return e.getMean() + max(3*e.deviation, e.getMean()/3, mesh.TickInterval) + mesh.TickInterval
}

// getJitter returns the part of a one-way delay's excess that may be no queue.
func (e *roundTripEstimator) getJitter() time.Duration { return e.getBase() * 2 / 9 }

const (
	stallUnit = 4 * time.Millisecond // of a beacon's byte
	maxStall  = math.MaxUint8 * stallUnit
	// maxBridgedLateness is the most lateness that a longer radio queue makes up for.
	maxBridgedLateness = 30 * time.Millisecond
	stallHalfLife      = 3 * time.Second
	// maxStallStep is the most that one stall adds to the announced one, so that a single long pause does
	// not postpone the detection of a crash by seconds.
	maxStallStep = 400 * time.Millisecond
)

// decayingMaximum is the maximum of its samples, which decays exponentially down to stallUnit.
type decayingMaximum struct{ value, updateTime time.Duration }

func (m *decayingMaximum) addSample(now, sample, halfLife time.Duration) {
	if m.value > 0 {
		m.value = time.Duration(float64(m.value) * math.Exp2(float64(m.updateTime-now)/float64(halfLife)))
	}
	m.value, m.updateTime = max(m.value, min(sample, maxStall)), now
	if m.value < stallUnit {
		m.value = 0
	}
}

// latenessMeter measures how late this node's ticks are. A process that is starved of CPU looks like a
// broken link to its neighbors, so beacons announce its stalls, and links tolerate what they can explain.
type latenessMeter struct {
	stall decayingMaximum
	mean  time.Duration
	// pausedDuration sums the lateness beyond mesh.IdleTickInterval, so each tick of a starved node adds running time.
	pausedDuration time.Duration
}

func (m *latenessMeter) addSample(now, lateness time.Duration) {
	const meanWeight = 8
	lateness = max(0, lateness-mesh.TickInterval)
	m.mean += (min(lateness, maxBridgedLateness) - m.mean) / meanWeight
	m.pausedDuration += max(0, lateness-mesh.IdleTickInterval)
	m.stall.addSample(now, min(lateness, m.stall.value+maxStallStep), stallHalfLife)
}
