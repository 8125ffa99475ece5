package message

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// requestWindow paces what a recipient requests, from all holders together.
type requestWindow struct {
	senders   ordered.Map[mesh.Peer, struct{}] // those that may have a message to request, in turn
	requested ordered.Map[ID, *arrival]
	window
	timeouts           requestTimeouts
	timer, expiryTimer timer.Timer
}

func (r *receiver) scheduleRequests(sender mesh.Peer) {
	r.requests.senders.Set(sender, struct{}{})
	r.timers.ScheduleWithin(&r.requests.timer, 0)
}

// completeRequest adapts the window and the timeouts to the arrival of message id from holder, if that was requested.
func (r *receiver) completeRequest(id ID, holder mesh.NodeID) {
	w := &r.requests
	requested := w.requested.Get(id)
	if requested == nil {
		w.timeouts.recordLateAnswer(id, holder, r.Clock.Now())
		return
	}
	w.recordLatency(requested.request, w.senders.Len() > 0)
	w.timeouts.recordTimelyAnswer(requested.request, r.Clock.Now())
	r.endRequest(requested)
}

func (r *receiver) beginRequest(announced *arrival) {
	w, request := &r.requests, announced.buildReply(verdictRequested)
	request.isUrgent = announced.isUrgent && (fitsUrgentClass(announced.sizeBytes) || w.urgentBytes < minWindowBytes)
	r.queueReply(announced.holder, request)
	announced.requestCount++
	w.beginFlight(&announced.request, announced.holder, announced.sizeBytes+summaryBytes, announced.isUrgent)
	w.requested.Set(announced.id, announced)
	if announced.request.isRepeated {
		w.timeouts.trackRequest(announced.id, announced.request)
	}
	r.timers.ScheduleWithin(&w.expiryTimer, w.getTargetLatency(announced.request))
}

func (r *receiver) endRequest(requested *arrival) {
	r.requests.requested.Delete(requested.id)
	r.requests.endFlight(requested.request)
	r.timers.ScheduleWithin(&r.requests.timer, 0)
}

// expireRequests ends those that have taken twice their target latency. After two, a message waits for another announcement.
func (r *receiver) expireRequests() {
	w := &r.requests
	for _, requested := range w.requested.All() {
		timeout := 2*w.getTargetLatency(requested.request) + r.getPath().GetAirtime(w.usedBytes)
		timeout = max(timeout, w.timeouts.getMinTimeout(requested.request, r.Clock.Now()), r.getFeedbackTimeout(requested.isUrgent))
		if remaining := requested.request.startedAt + timeout - r.Clock.Now(); remaining > 0 {
			r.timers.ScheduleWithin(&w.expiryTimer, min(remaining, minPathTimeout))
			continue
		}
		r.Counters["message_requests_expired"]++
		w.timeouts.trackRequest(requested.id, requested.request)
		w.reduceLimit(requested.request.load / 2)
		r.endRequest(requested)
		if requested.requestCount > 1 {
			requested.holder = 0
		}
		r.scheduleRequests(requested.id.Sender)
	}
}

// requestMessages fills the window, from the senders with an urgent message first and then in turn.
func (r *receiver) requestMessages() {
	r.requestInTurn(true)
	r.requestInTurn(false)
}

func (r *receiver) requestInTurn(isUrgent bool) {
	w := &r.requests
	for sender := range w.senders.All() {
		arrivals := r.arrivals.bySender.Get(sender)
		if isUrgent && (len(arrivals) == 0 || !arrivals[0].isUrgent) {
			continue
		}
		previousCount := w.requested.Len()
		if r.requestFrom(arrivals) {
			w.senders.Delete(sender)
			continue
		}
		if w.requested.Len() > previousCount { // it has had its turn
			w.senders.Delete(sender)
			w.senders.Set(sender, struct{}{})
		}
		return
	}
}

// requestFrom requests the arrivals of one sender whose predecessors are delivered, received or requested.
// It reports false if the window is too small for all of them.
func (r *receiver) requestFrom(arrivals []*arrival) bool {
	w := &r.requests
	for _, current := range arrivals {
		if current.isUrgent && !current.request.isUrgent && current.holder != 0 && w.requested.Get(current.id) == current {
			r.endRequest(current) // the answer to an ordinary request may wait behind any number of messages
		}
		if current.isReceived && r.inbox.isFull && r.isNext(current) {
			return true // its successors would only fill the reorder buffer
		}
		if current.isReceived || current.holder == 0 || w.requested.Has(current.id) || !r.canBuffer(current) {
			continue
		}
		if (!current.isUrgent || w.urgentBytes >= minWindowBytes) && !w.isOpen(&w.timer) {
			return false
		}
		if !r.reserveSpace(current, w.usedBytes) && !r.inbox.hasAllowances(&current.delivery, w.usedBytes+current.sizeBytes) {
			return true // it stays in custody, and the next announcement asks again
		}
		r.beginRequest(current)
	}
	return true
}

// canBuffer reports whether announced is next in its stream, or follows a requested message and fits the reorder buffer.
func (r *receiver) canBuffer(announced *arrival) bool {
	if r.isNext(announced) {
		return true
	}
	previous := r.arrivals.findArrival(announced.predecessor)
	isExpected := previous != nil && (previous.isReceived || r.requests.requested.Has(previous.id))
	return isExpected && r.arrivals.bufferedBytes+r.requests.usedBytes+announced.sizeBytes <= maxBufferedBytes
}
