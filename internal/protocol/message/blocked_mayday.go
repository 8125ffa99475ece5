package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/store"
)

// A mayday's predecessors may be out of reach or too large for the recipient's disk, and its sender may be unable to repeat it.
// The recipient then adds a repeat to its own inbox. That takes nothing of the mayday's stream and causes no receipt, so the
// original and its predecessors still arrive in order. See journal/bugs/bug-new-lost-repeat.md.
const (
	// localRepeatDelay lets the predecessors, or the sender's own repeat, arrive first.
	localRepeatDelay = 4 * time.Second
	// maxMaydayRequests bounds the requests of one call of repeatBlockedMaydays, which ignore the request window.
	maxMaydayRequests = 32
)

// getLocalRepeatID returns an ID that follows original, in a stream of its own. The state of that stream shows that the repeat exists.
func getLocalRepeatID(original ID) ID {
	return ID{deriveLaneSender(original.Sender, repeatLanePrefix+original.String()), original.Sequence + 1}
}

// isBlockedMayday reports whether current is a mayday without a local repeat that has waited for at least delay.
func (r *receiver) isBlockedMayday(current *arrival, delay time.Duration) bool {
	return current.isMayday && !current.hasRepeat && r.Clock.Now()-current.firstHeardAt >= delay &&
		!r.inbox.contains(current.id) && !r.inbox.contains(getLocalRepeatID(current.id))
}

// repeatBlockedMaydays requests the blocked maydays out of order. It repeats each that is due, after the earlier ones of its stream.
func (r *receiver) repeatBlockedMaydays() {
	requestCount := 0
	for _, arrivals := range r.arrivals.bySender.All() {
		var received []*arrival
		dueCount := 0
		for _, current := range arrivals {
			switch {
			case !r.isBlockedMayday(current, 0):
			case current.isReceived:
				if received = append(received, current); r.isBlockedMayday(current, localRepeatDelay) {
					dueCount = len(received)
				}
			case r.isBlockedMayday(current, localRepeatDelay/2) && current.holder != 0 && !r.requests.requested.Has(current.id) && requestCount < maxMaydayRequests:
				requestCount++
				r.beginRequest(current)
			}
		}
		for _, mayday := range received[:dueCount] {
			r.appendLocalRepeat(mayday)
		}
	}
}

// appendLocalRepeat adds a repeat of the received mayday, unless the inbox has one or lacks the space.
func (r *receiver) appendLocalRepeat(mayday *arrival) {
	repeat, isSmall := mayday.delivery, mayday.sizeBytes <= store.MaxUrgentBytes
	if !repeat.IsRepeat { // the body of the sender's repeat already names the original
		repeat.Body = r.buildRepeatBody(Status{ID: mayday.id, Request: Request{Content: repeat.Content}, SentAt: repeat.SentAt})
	}
	repeat.ID, repeat.IsRepeat, repeat.MayBeRepeat = getLocalRepeatID(mayday.id), true, r.mayBeRepeat(mayday)
	if r.inbox.hasEqualRepeat(&repeat) {
		r.inbox.callWhenDurable(func() { mayday.hasRepeat = true })
	} else if isSmall || r.inbox.reserveSpace(mayday.sizeBytes, true) {
		r.Counters["message_local_repeats"]++
		saved := *mayday // releaseArrival discards the body
		r.inbox.takeMessage(repeat.ID, repeat.ID.Sequence-1, false)
		r.inbox.appendDelivery(repeat, isSmall, func() { r.appendLocalRepeat(&saved) })
	}
}
