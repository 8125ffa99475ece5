package message

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

const (
	// requestTimeoutFactor times the target latency ends a request.
	requestTimeoutFactor = 2
	// maxRequestCount unanswered requests wait for another announcement.
	maxRequestCount = 2
)

// requestWindow paces what a recipient requests, from all holders together.
type requestWindow struct {
	senders   ordered.Map[mesh.Peer, struct{}] // those that may have a message to request, in turn
	requested ordered.Map[ID, *arrival]
	window
	urgentBytes        int // the part of usedBytes that urgent requests take
	timer, expiryTimer timer.Timer
}

func (r *receiver) scheduleRequests(sender mesh.Peer) {
	r.requests.senders.Set(sender, struct{}{})
	r.timers.ScheduleWithin(&r.requests.timer, 0)
}

// completeRequest adapts the window to the arrival of message id, if that was requested.
func (r *receiver) completeRequest(id ID) {
	if requested := r.requests.requested.Get(id); requested != nil {
		r.requests.recordLatency(requested.request, r.requests.senders.Len() > 0)
		r.endRequest(requested)
	}
}

func (r *receiver) beginRequest(announced *arrival) {
	w := &r.requests
	isUrgent := announced.isUrgent && (fitsUrgentClass(announced.sizeBytes) || w.urgentBytes < minWindowBytes)
	r.queueReply(reply{holder: announced.holder, kind: kindRequest, id: announced.id, isUrgent: isUrgent})
	announced.state, announced.requestCount = arrivalRequested, announced.requestCount+1
	announced.isRequestUrgent = announced.isUrgent
	w.beginFlight(&announced.request, announced.holder, announced.sizeBytes+summaryBytes)
	w.requested.Set(announced.id, announced)
	if announced.isUrgent {
		w.urgentBytes += announced.request.sizeBytes
	}
	r.timers.ScheduleWithin(&w.expiryTimer, w.getTargetLatency(announced.request))
}

func (r *receiver) endRequest(requested *arrival) {
	r.requests.requested.Delete(requested.id)
	r.requests.endFlight(requested.request)
	if requested.isRequestUrgent {
		r.requests.urgentBytes -= requested.request.sizeBytes
	}
	if requested.state == arrivalRequested {
		requested.state = arrivalAnnounced
	}
	r.timers.ScheduleWithin(&r.requests.timer, 0)
}

func (r *receiver) expireRequests() {
	w := &r.requests
	for _, requested := range w.requested.All() {
		timeout := requestTimeoutFactor*w.getTargetLatency(requested.request) + r.getPath().GetAirtime(w.usedBytes)
		if remaining := requested.request.startedAt + timeout - r.Clock.Now(); remaining > 0 {
			r.timers.ScheduleWithin(&w.expiryTimer, min(remaining, minPathTimeout))
			continue
		}
		r.Counters["message_requests_expired"]++
		w.reduceLimit(requested.request.load / 2)
		r.endRequest(requested)
		if requested.requestCount >= maxRequestCount {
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
		arrivals := r.arrivals.bySender[sender]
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
		if current.state == arrivalRequested && current.isUrgent && !current.isRequestUrgent && current.holder != 0 {
			r.endRequest(current) // the answer to an ordinary request may wait behind any number of messages
		}
		if current.state == arrivalReceived && r.inbox.isFull && r.inbox.contains(current.predecessor) {
			return true // its successors would only fill the reorder buffer
		}
		if current.state != arrivalAnnounced || current.holder == 0 || w.requested.Has(current.id) || !r.canBuffer(current) {
			continue
		}
		if (!current.isUrgent || w.urgentBytes >= minWindowBytes) && !w.isOpen(&w.timer) {
			return false
		}
		if !r.reserveSpace(&current.summary, w.usedBytes) && !r.inbox.hasAllowances(&current.delivery, w.usedBytes+current.sizeBytes) {
			return true // it stays in custody, and the next announcement asks again
		}
		r.beginRequest(current)
	}
	return true
}

// canBuffer reports whether announced is next in its stream, or follows a requested message and fits the reorder buffer.
func (r *receiver) canBuffer(announced *arrival) bool {
	if r.inbox.contains(announced.predecessor) {
		return true
	}
	previous := r.arrivals.findArrival(announced.predecessor)
	return previous != nil && previous.state != arrivalAnnounced && r.arrivals.bufferedBytes+r.requests.usedBytes+announced.sizeBytes <= maxBufferedBytes
}
