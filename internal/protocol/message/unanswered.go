package message

import (
	"slices"
	"time"
)

// minUnansweredAge is the time within which an urgent message reaches any recipient in the sender's partition.
const minUnansweredAge = 5 * time.Second

// FindUnanswered returns the age of the latest urgent message with a silent recipient, or 0 if there is none. Of a message to all hands,
// only the command posts count. lacksMaydayReceipt is set if one of them is a mayday to command posts of which none has it.
func (e *Endpoint) FindUnanswered() (age time.Duration, lacksMaydayReceipt bool) {
	now := e.port.Clock.Now()
	isSilent := func(l *link) bool { return l.destination != nil && l.destination.isSilent() }
	for _, m := range e.outbox.open.All() {
		if m.Urgent && now-m.queuedAt >= minUnansweredAge && slices.ContainsFunc(m.links, isSilent) {
			age, lacksMaydayReceipt = now-m.queuedAt, lacksMaydayReceipt || m.isMayday() && e.awaitsAllPosts(m)
		}
	}
	return age, lacksMaydayReceipt
}

// awaitsAllPosts reports whether m is addressed to a command post, and no post has it.
func (e *Endpoint) awaitsAllPosts(m *outgoing) (hasPost bool) {
	for index, recipient := range m.recipients {
		if e.port.isCommandPost(recipient) {
			if m.delivered.Has(index) {
				return false
			}
			hasPost = true
		}
	}
	return hasPost
}
