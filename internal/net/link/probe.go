package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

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

// probeSilence probes a clean link that has missed two beacons, and returns when it must be called again.
// A lossy link only expires, as do all on a shared channel, where each unanswered probe is retried by the radio.
func (n *Neighbor) probeSilence() time.Duration {
	if n.loss > maxCleanLoss || n.isShared {
		return mesh.Never
	}
	timeout := n.beaconInterval*9/4 + 2*n.getTolerance()
	if n.local.now < n.heardTime+timeout {
		return n.heardTime + timeout
	}
	n.Monitor(timeout)
	return n.local.now + timeout
}

func (n *Neighbor) startProbing() {
	now := n.local.now
	n.probeSeries = probeSeries{isProbing: true, seriesTime: now, probeTime: now}
	n.serveBy(now)
}

// startResuming probes a link that is down, unless the previous attempts have failed too recently.
func (n *Neighbor) startResuming() {
	if l := n.local; !n.isProbing && l.now >= n.resumeTime {
		n.resumeTime = l.now + l.environment.ComputeBackoff(4*n.roundTrip.getMean(), n.resumeCount, maxResumeDelay)
		n.resumeCount++
		n.startProbing()
	}
}

// runProbeTimer sends a probe if one is due, and returns when it must run again.
func (n *Neighbor) runProbeTimer() time.Duration {
	now, s := n.local.now, &n.session.sender
	if !n.isProbing {
		if s.getInFlightCount() == 0 {
			return mesh.Never
		}
		if timeoutTime := s.ackDueTime + n.getRetransmissionTimeout() + n.getContentionMargin(); now < timeoutTime {
			return timeoutTime
		}
		n.startProbing()
	}
	if n.isUp && n.hasFailedProbes() {
		n.local.table.broken = append(n.local.table.broken, n)
		return now
	}
	if now < n.probeTime {
		return n.probeTime
	}
	if !n.isUp && n.probeCount >= resumeProbeCount { // the answer moves both ends to the radio that carried it
		n.address = n.addresses.selectNextAddress(now, n.address)
	}
	n.sendProbe()
	n.probeCount++
	n.silentProbeCount++
	if n.isUp {
		n.scheduleProbe()
		return n.probeTime
	}
	n.probeTime = now + n.getRetransmissionTimeout()*time.Duration(n.probeCount)
	if n.probeCount >= resumeProbeCount+max(len(n.addresses)-1, 0) {
		n.probeSeries = probeSeries{}
		return mesh.Never
	}
	return n.probeTime
}

func (n *Neighbor) sendProbe() {
	l, overdue := n.local, n.session.sender.findEarliestTimeout()
	// The delay may be a queue, to which a copy of a large segment would add. An empty probe reveals a loss too.
	mayBeQueued := n.queues[mesh.ClassBulk].head != nil || n.hasRadioQueue() || n.lag > 0
	if overdue != nil && (n.probeCount < segmentProbeCount || overdue.isUrgent()) && (overdue.class != mesh.ClassBulk || !mayBeQueued) &&
		l.now >= overdue.getAckDueTime()+n.roundTrip.getMean() && (overdue.controlBytes == 0 || n.hasControlBudget(controlRetransmitDelay)) {
		l.countEvent("link_timeout_retransmissions")
		n.sendSegment(overdue, 0)
	} else if n.isUp || n.hasControlBudget(controlRetransmitDelay) {
		l.countEvent("link_probes")
		n.sendPacket(flagAckNow, nil, overdue == nil) // without data in flight it serves discovery, which is control traffic
	}
}
