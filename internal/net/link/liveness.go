package link

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// An idle link sends nothing: it expires when its neighbor's beacons stop, and the next beacon revives it.
// On a link in use, a missing acknowledgement starts a series of probes. It is broken if nothing at all
// is heard for so many probes that loss is an implausible cause, and for so long that delay is one too.
// Probes are counted as well as timed, so a pause of this node breaks no link.
const (
	// stallProbeCount is the number of silent probes after which bulk is held.
	stallProbeCount = 4
	// segmentProbeCount is how many probes of a series may be retransmissions of the overdue segment.
	segmentProbeCount = 2
	// The accepted chances that loss alone defeats a series of probes, or of beacons.
	falseBreakProbability, falseExpiryProbability = 1e-5, 1e-4
	// lossMargin covers a loss estimate that is noisy, and lags behind a fading link.
	lossMargin                            = 0.1
	maxLossProbeCount, maxLossBeaconCount = 60, 16
	// maxChannelAccessDelay is how long a radio with carrier sense may defer and retry one frame. A radio without
	// a survey learns it from answers that come after a link has seemed stalled.
	maxChannelAccessDelay, accessDelayHalfLife = 150 * time.Millisecond, 10 * time.Second
	maxCleanLoss                               = 0.04
	// oneWayTimeout is how long a neighbor that is heard may leave all probes unanswered.
	oneWayTimeout = 2 * time.Second
	// maxProbesPerSecond is shared by the links of a radio. Many silent links at once suggest a busy channel.
	maxProbesPerSecond = 500
	maxProbeInterval   = 200 * time.Millisecond

	// resumeProbeCount is the length of a series that tries to bring a link up, and maxResumeDelay the
	// longest pause between two of them.
	resumeProbeCount, maxResumeDelay = 3, time.Second
	// revivalWindow is the silence up to which an expired link is assumed still to work in both directions.
	revivalWindow = 30 * time.Second
)

// probeSeries is the state of the probes since the latest acknowledgement.
type probeSeries struct {
	isProbing        bool
	hasToken         bool // of the retry budget, without which probes back off from the start
	probeCount       int
	silentProbeCount int           // since the latest packet of any type
	seriesTime       time.Duration // of the first probe
	probeTime        time.Duration // of the next probe
	verdictTime      time.Duration // when the answer to the last required silent probe is overdue
}

type liveness struct {
	probeSeries
	isExpired   bool // the link went down while idle
	resumeCount int  // unanswered series since the link went down
	resumeTime  time.Duration
}

// IsStalled reports that several consecutive probes are unanswered, so that a break is likely.
func (n *Neighbor) IsStalled() bool {
	return n.silentProbeCount >= stallProbeCount && n.local.now-n.seriesTime >= n.getTolerance()
}

// getTolerance returns the longest delay in one direction that does not indicate a break.
func (n *Neighbor) getTolerance() time.Duration {
	if n.survey.ID != 0 {
		return max(n.getStall(), maxChannelAccessDelay)
	}
	return max(n.getStall(), n.radio.accessDelay.value)
}

func (n *Neighbor) getAssumedLoss() float64 { return min(n.loss, maxLoss) + lossMargin }

// getSilenceTimeout returns the silence after which the link expires.
func (n *Neighbor) getSilenceTimeout() time.Duration {
	beaconCount := min(math.Log(falseExpiryProbability)/math.Log(n.getAssumedLoss()), maxLossBeaconCount)
	return time.Duration(float64(n.beaconInterval)*beaconCount) + 2*n.getTolerance()
}

// probeSilence probes a clean link that has missed two beacons, and returns when it must be called again.
// A lossy link only expires, as do all on a shared channel, where each unanswered probe is retried by the radio.
func (n *Neighbor) probeSilence() time.Duration {
	if n.loss > maxCleanLoss || n.survey.ID != 0 {
		return mesh.Never
	}
	timeout := n.beaconInterval*9/4 + 2*n.getTolerance()
	if n.local.now < n.heardTime+timeout {
		return n.heardTime + timeout
	}
	n.Monitor(timeout)
	return n.local.now + timeout
}

func (n *Neighbor) getRequiredProbeCount() int {
	delivery := 1 - n.getAssumedLoss() - min(n.loss, lossMargin)/2
	lossCount := min(math.Log(falseBreakProbability)/math.Log(1-delivery*delivery), maxLossProbeCount)
	return max(n.local.tuning.BreakProbeCount, int(lossCount)+1)
}

// getRetransmissionTimeout returns the time after a packet's departure at which an immediate answer is overdue.
func (n *Neighbor) getRetransmissionTimeout() time.Duration {
	radioTimeout := n.roundTrip.get() + n.radio.lateAnswerMargin + n.lag + mesh.TickInterval
	return max(n.roundTrip.getTimeout(), radioTimeout, n.getQueueTimeout())
}

// getQueueTimeout is the timeout of a packet that waits only behind those of other links. A queue that has just
// formed shows in any packet on the radio, before it shows in this link's round trip.
func (n *Neighbor) getQueueTimeout() time.Duration {
	queueDelay := max(n.radio.getQueueDelay(), n.getPeerRadioDelay(), (n.getSpike()-busyDelay/2)/4, n.window.excess)
	return n.roundTrip.getBase() + 2*(queueDelay+n.lag+mesh.TickInterval+getAirtime(fullPacketAirBytes, n.window.rate))
}
func (n *Neighbor) getPeerRadioDelay() time.Duration {
	if n.local.now-n.remoteGrantTime > grantLifetime {
		return 0
	}
	return n.peerRadioDelay
}

func (n *Neighbor) startProbing() {
	now := n.local.now
	n.probeSeries = probeSeries{isProbing: true, seriesTime: now, probeTime: now, verdictTime: mesh.Never}
	n.serveBy(now)
}

// startResuming probes a link that is down, unless the previous attempts have failed too recently.
func (n *Neighbor) startResuming() {
	if l := n.local; !n.isProbing && l.now >= n.resumeTime {
		n.resumeTime = l.now + l.environment.ComputeBackoff(4*n.roundTrip.get(), n.resumeCount, maxResumeDelay)
		n.resumeCount++
		n.startProbing()
	}
}

// endProbing notes an acknowledgement.
func (n *Neighbor) endProbing() {
	if n.hasToken {
		n.local.environment.RecordSuccess(true)
	}
	n.probeSeries = probeSeries{}
}

// runProbeTimer sends a probe if one is due, and returns when it must run again.
func (n *Neighbor) runProbeTimer() time.Duration {
	now, s := n.local.now, &n.session.sender
	if !n.isProbing {
		if s.getInFlightCount() == 0 {
			return mesh.Never
		}
		if timeoutTime := s.ackDueTime + n.getRetransmissionTimeout(); now < timeoutTime {
			return timeoutTime
		}
		n.startProbing()
	}
	if n.isUp && n.isBroken() {
		n.local.table.broken = append(n.local.table.broken, n)
		return now
	}
	if now < n.probeTime {
		return n.probeTime
	}
	n.sendProbe()
	n.probeCount++
	n.silentProbeCount++
	if n.isUp {
		n.scheduleProbe()
	} else if n.probeTime = now + n.getRetransmissionTimeout()*time.Duration(n.probeCount); n.probeCount >= resumeProbeCount {
		n.probeSeries = probeSeries{}
		return mesh.Never
	}
	return n.probeTime
}

func (n *Neighbor) sendProbe() {
	l, overdue := n.local, n.session.sender.findEarliestTimeout()
	// The delay may be a queue, to which a copy of a large segment would add. An empty probe reveals a loss too.
	mayBeQueued := n.queues[mesh.ClassBulk].head != nil || max(n.radio.getQueueDelay(), n.getPeerRadioDelay(), n.lag) > 0
	if overdue != nil && (n.probeCount < segmentProbeCount || overdue.isUrgent()) && (overdue.class != mesh.ClassBulk || !mayBeQueued) &&
		l.now >= overdue.getAckDueTime()+n.roundTrip.get() && (overdue.controlBytes == 0 || n.hasControlBudget(controlRetransmitDelay)) {
		l.countEvent("link_timeout_retransmissions")
		n.sendSegment(overdue, flagAckNow)
	} else if n.isUp || n.hasControlBudget(controlRetransmitDelay) {
		l.countEvent("link_probes")
		n.sendPacket(flagAckNow, nil, overdue == nil) // without data in flight it serves discovery, which is control traffic
	}
}

// scheduleProbe sends the required probes quickly, but no more than three in a long round trip, and backs off after them.
func (n *Neighbor) scheduleProbe() {
	l, timeout, requiredCount := n.local, n.getRetransmissionTimeout(), n.getRequiredProbeCount()
	ownQueue := min(n.roundTrip.smoothed-n.roundTrip.base-n.roundTrip.getJitter(), 2*minTargetDelay) // it has drained by now
	if n.probeCount == segmentProbeCount {
		n.hasToken = l.environment.TryRetry(mesh.ClassControl)
	}
	if n.silentProbeCount < requiredCount {
		n.verdictTime = mesh.Never
	} else if n.verdictTime == mesh.Never {
		tolerance := n.getTolerance()
		if n.isRadioSaturated() { // its queue can fill faster than beacons announce it
			tolerance = max(tolerance, 2*busyDelay)
		}
		n.verdictTime = max(l.now+min(timeout, n.getQueueTimeout()+n.roundTrip.getJitter()), n.seriesTime+2*tolerance)
	}
	n.radio.probes.charge(l.now, 1, maxProbesPerSecond)
	interval := timeout
	switch {
	case !n.roundTrip.hasSample:
		interval = min(handshakeRetryInterval*time.Duration(n.probeCount), maxProbeInterval)
	case n.probeCount < segmentProbeCount:
		interval = n.roundTrip.get() - ownQueue + mesh.TickInterval + 2*n.lag
	case n.hasToken && n.silentProbeCount < requiredCount && n.probeCount < 2*requiredCount:
		// Probes that are closer than a few packets would share the fate of one full queue.
		minInterval := max(mesh.TickInterval+n.lag/2, getAirtime(2*fullPacketAirBytes, n.window.rate))
		spread := max((n.roundTrip.getBase()-initialRoundTripTime-2*bulkQueueDelay)/3, n.getTolerance()/time.Duration(requiredCount))
		interval = max(spread, minInterval, n.radio.probes.getDelay(l.now)-mesh.TickInterval)
	default:
		interval = min(max(interval, (l.now-n.seriesTime)/4), max(interval, maxProbeInterval))
	}
	if n.probeTime = l.now + interval; n.verdictTime > l.now {
		n.probeTime = min(n.probeTime, n.verdictTime)
	}
}

func (n *Neighbor) isBroken() bool {
	now := n.local.now
	if !n.isProbing || n.probeCount < stallProbeCount {
		return false
	}
	isSilent := now >= n.verdictTime && n.silentProbeCount >= n.getRequiredProbeCount() && now-n.seriesTime >= 2*n.getTolerance()
	return isSilent || now-n.seriesTime >= oneWayTimeout+2*n.getTolerance() && n.probeCount >= 2*n.getRequiredProbeCount()
}

// Monitor returns the verdict on a neighbor that is up, and probes it if it has been silent for maxSilence.
func (n *Neighbor) Monitor(maxSilence time.Duration) mesh.Liveness {
	if !n.isProbing && n.local.now-n.heardTime >= maxSilence {
		n.startProbing()
	}
	if n.IsStalled() {
		return mesh.LivenessSuspect
	}
	return mesh.LivenessAlive
}
