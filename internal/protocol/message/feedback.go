package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// On a contended mesh, a delivery and its receipt take seconds although each link answers in a fraction of that. A timeout
// that follows only the node's own links would then repeat every message. So each holder measures that feedback delay. A handheld
// sends too few messages for a measurement, and takes it from the drones' reports and offers. See journal/feedback-delay.md.
const (
	// maxFeedbackTimeout keeps the partner's first announcement within the recipient's blockedTimeout.
	maxFeedbackTimeout = 10 * time.Second
	// urgentSpeedup is the least ratio of the delays of ordinary and urgent datagrams on a contended mesh.
	urgentSpeedup = 8
	// minSharedUrgentTimeout covers a handover or a detour on a shared channel, neither of which loses a datagram.
	minSharedUrgentTimeout = 300 * time.Millisecond
	// burstUrgentTimeout applies during a mass mayday, in which shorter ones tripled the urgent frames. Each hop repairs its own losses.
	burstUrgentTimeout = 2500 * time.Millisecond
	// feedbackLifetime ends an estimate without new samples, so that a past congestion delays no retry.
	feedbackLifetime, sharedReportLifetime = maxFeedbackTimeout, 2 * time.Minute
)

// feedbackDelay is a node's knowledge of the time from a push to its receipt. One estimate covers all destinations, because
// most see too few messages for their own.
type feedbackDelay struct {
	// ordinary and urgent are separate, because links hold only ordinary datagrams.
	ordinary, urgent expiringEstimate
	reported         time.Duration // by drones
	reportedAt       time.Duration
}

type expiringEstimate struct {
	mesh.DelayEstimate
	sampledAt time.Duration
}

func (f *feedbackDelay) selectEstimate(isUrgent bool, now time.Duration) *expiringEstimate {
	estimate := &f.ordinary
	if isUrgent {
		estimate = &f.urgent
	}
	if now-estimate.sampledAt > feedbackLifetime {
		estimate.DelayEstimate = mesh.DelayEstimate{}
	}
	return estimate
}

// getFeedbackTimeout returns the measured bound on the feedback delay, or 0 if nothing is measured.
func (p *port) getFeedbackTimeout(isUrgent bool) time.Duration {
	now := p.Clock.Now()
	timeout := p.feedback.selectEstimate(isUrgent, now).GetTimeout()
	if heldDelay := p.getPath().heldDelay; !isUrgent && heldDelay > 0 {
		// Most recipients are near, so four deviations miss the farthest 4%. A shared channel delays far more than it loses.
		timeout = max(timeout*3/2, time.Duration(p.getPath().longPathHopCount)*heldDelay)
	}
	if !isUrgent && p.hasReportedTimeout(now) {
		timeout = max(timeout, p.feedback.reported)
	}
	return min(timeout, maxFeedbackTimeout)
}

// hasReportedTimeout keeps a drone's report longer on a shared channel, whose congestion ends the reports while it lasts.
func (p *port) hasReportedTimeout(now time.Duration) bool {
	age := now - p.feedback.reportedAt
	return age <= feedbackLifetime || age <= sharedReportLifetime && p.isOnSharedChannel()
}

func (p *port) isOnSharedChannel() bool { return p.network.GetChannel(p.getPath().Peer.ID).ID != 0 }

// GetFeedbackTimeout returns the measured bound on the round trip of an ordinary datagram, or 0 if nothing is measured.
func (e *Endpoint) GetFeedbackTimeout() time.Duration { return e.port.getFeedbackTimeout(false) }

// getTimeout returns the time within which any node of the swarm answers an ordinary datagram.
func (p *port) getTimeout() time.Duration {
	return max(p.getPath().timeout, p.getFeedbackTimeout(false))
}

// getUrgentTimeout is getTimeout for an urgent datagram. Urgent messages are too rare to measure a contended mesh, on which
// a retry follows the first transmission into the same queues.
func (p *port) getUrgentTimeout() time.Duration {
	if p.network.IsInBroadcastBurst() { // the receipt is an ordinary datagram
		return burstUrgentTimeout
	}
	timeout := max(p.getPath().timeout/2, p.getFeedbackTimeout(true))
	if p.isOnSharedChannel() {
		timeout = max(timeout, minSharedUrgentTimeout, min(p.getFeedbackTimeout(false)/urgentSpeedup, 2*minSharedUrgentTimeout))
	}
	return timeout
}

// recordFeedback takes the delay of a receipt for a push. A sample counts as at most twice the timeout, because a paused or
// blocked recipient says nothing about the paths.
func (p *port) recordFeedback(delay time.Duration, isUrgent bool) {
	limit := 2 * p.getTimeout()
	if isUrgent {
		limit = 2 * p.getUrgentTimeout()
	}
	estimate := p.feedback.selectEstimate(isUrgent, p.Clock.Now())
	estimate.sampledAt = p.Clock.Now()
	estimate.AddSample(min(delay, limit))
}

// adoptFeedbackTimeout takes the timeout that origin has reported. It falls gradually, because drones with only near recipients report less.
func (p *port) adoptFeedbackTimeout(origin mesh.NodeID, timeout time.Duration) {
	f, now := &p.feedback, p.Clock.Now()
	if !origin.IsDrone() || timeout == 0 {
		return
	}
	if p.hasReportedTimeout(now) {
		timeout = max(timeout, f.reported-max(f.reported/8, (now-f.reportedAt)/2))
	}
	f.reported, f.reportedAt = min(timeout, maxFeedbackTimeout), now
}
