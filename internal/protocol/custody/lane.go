package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A lane paces the offers and queries of one class toward one drone by what that drone has answered, because the rate
// of an idle link is only an estimate. It sends a batch of one window, and the next when three quarters of that are answered,
// so that a lost packet costs no round trip. The window is then set so that a batch takes laneTargetDelay beyond the round trip.
// See journal/repair-lanes.md.
const (
	minLaneBytes, maxLaneBytes = 8 << 10, 512 << 10
	// One batch multiplies the window by a factor within these limits.
	minLaneFactor, maxLaneFactor = 0.5, 8
	laneTargetDelay              = 250 * time.Millisecond
	// laneRetention is how long an idle lane keeps its window.
	laneRetention = 5 * time.Second
	// maxBacklogBytes suspends a batch while the link has that much queued, so that a later item of a higher rank soon gets out.
	maxBacklogBytes = 64 << 10
	// recordBytes approximates a record without its item's header and body.
	recordBytes = 64
)

type lane struct {
	peer        *peer
	class       mesh.Class
	windowBytes int
	isSlow      bool // the latest batch halved the window

	sentBytes         int // of the present batch, with what the previous one left unanswered
	unansweredBytes   int
	startedAt, sentAt time.Duration // of its first and its latest record
	baseRoundTrip     time.Duration // the least at the start of any batch

	overdueScan uint64 // the latest scan that found an overdue repair in it
}

func (p *peer) getLane(class mesh.Class) *lane {
	if p.lanes[class] == nil {
		p.lanes[class] = &lane{peer: p, class: class, windowBytes: minLaneBytes, baseRoundTrip: mesh.Never, sentAt: -mesh.Never / 2}
	}
	return p.lanes[class]
}

// isLaneFree reports whether l takes another record now. A batch that ended without answers may still occupy the link.
func (t *copyTable) isLaneFree(l *lane) bool {
	if l.sentBytes == 0 && t.getNow() > l.sentAt+laneRetention {
		l.windowBytes, l.isSlow, l.baseRoundTrip = minLaneBytes, false, mesh.Never
	}
	if l.sentBytes == 0 { // the least rate does not fall with the holds of a long path
		l.windowBytes = max(l.windowBytes, int(minLaneBytes*t.getPathDelay(l.peer.ID)/laneTargetDelay))
	}
	return l.sentBytes < l.windowBytes && t.config.Network.GetBacklog(l.peer.ID, l.class) <= maxBacklogBytes &&
		(l.sentBytes > 0 || !t.config.Network.HasUnacknowledged(l.peer.ID, l.class, l.sentAt))
}

// enterLane adds a record for h with payloadBytes to the batch of l, until leaveLane.
func (t *copyTable) enterLane(l *lane, h *holder, payloadBytes int) {
	t.leaveLane(h)
	if l.sentAt = t.getNow(); l.sentBytes == 0 {
		roundTrip := h.roundTrip
		if link, isLinked := t.config.Network.GetLink(h.ID); isLinked {
			roundTrip = link.RoundTrip
		}
		l.startedAt, l.baseRoundTrip = l.sentAt, min(l.baseRoundTrip, roundTrip)
	}
	h.lane, h.laneBytes, h.sentAt = l, recordBytes+payloadBytes, l.sentAt
	l.sentBytes, l.unansweredBytes = l.sentBytes+h.laneBytes, l.unansweredBytes+h.laneBytes
}

// leaveLane is called when h has answered, or its answer is no longer needed.
func (t *copyTable) leaveLane(h *holder) {
	l := h.lane
	if l == nil {
		return
	}
	h.lane, l.unansweredBytes = nil, l.unansweredBytes-h.laneBytes
	if l.unansweredBytes > 0 && (l.sentBytes < l.windowBytes || 4*l.unansweredBytes > l.sentBytes) {
		return
	}
	delay := max(t.getNow()-l.startedAt-max(l.baseRoundTrip, t.getPathDelay(l.peer.ID)), time.Microsecond)
	factor := min(max(float64(laneTargetDelay)/float64(delay), minLaneFactor), maxLaneFactor)
	windowBytes := int(float64(l.windowBytes) * factor)
	if l.isSlow = factor == minLaneFactor; factor > 1 { // a short batch proves no more than its own size
		windowBytes = max(int(float64(l.sentBytes-l.unansweredBytes)*factor), l.windowBytes)
	}
	l.windowBytes, l.sentBytes, l.startedAt = min(max(windowBytes, minLaneBytes), maxLaneBytes), l.unansweredBytes, t.getNow()
}
