package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// link is the payload of an outgoing message for its recipient at index. It is an element of the doubly
// linked list of the undelivered messages of one stream, which continues across restarts.
type link struct {
	task
	sender         *sender
	message        *outgoing
	index          int
	previous, next *link
}

// addLink appends m to the stream of its recipient at index. The sender delivers an ordinary message to another
// handheld only as a backup, and not before it is submitted, because that would bypass the throttle.
func (s *sender) addLink(m *outgoing, index int) {
	l := &link{task: task{id: m.id, recipient: m.recipients[index], sizeBytes: len(m.Body), isUrgent: m.Urgent, isMayday: m.isMayday()}, sender: s, message: m, index: index}
	l.previous, s.tails[l.getStreamKey()], m.links = s.tails[l.getStreamKey()], l, append(m.links, l)
	if l.previous != nil {
		l.previous.next = l
	}
	if m.state == Stored {
		s.outbox.storedTails[l.getStreamKey()] = m.id
	}
	// The dispatcher would escalate only the messages of this incarnation.
	for earlier := l.previous; m.Urgent && earlier != nil && !earlier.isUrgent; earlier = earlier.previous {
		earlier.escalatePriority()
	}
	dueAt := s.Clock.Now()
	switch {
	case l.recipient == s.Self.ID:
	case m.isAllHands():
		l.isFlooded = true
		dueAt += floodRepairDelay + s.getPath().timeout - minPathTimeout + s.drawDelay(time.Duration(len(m.recipients))*spreadPerRecipient)
	case !m.Urgent || m.isContentLost:
		l.isBackup, dueAt = true, mesh.Never
	}
	s.dispatcher.addTask(&l.task, l, dueAt)
}

// resumeBackups lets the sender deliver m itself, if its custodians have not done so after a while.
func (s *sender) resumeBackups(m *outgoing) {
	for _, l := range m.links {
		if l.dueAt == mesh.Never {
			l.setDueTime(s.Clock.Now() + maxPathTimeout + 3*s.getPath().timeout)
		}
	}
}

func (l *link) getStreamKey() streamKey { return streamKey{l.message.lane, l.recipient} }

func (l *link) getPredecessor() ID {
	if l.message.hasUnknownRecipients && !l.isKnownFirst() {
		// Any lower sequence number may be a lost predecessor. The drones' announcements replace this one.
		return ID{l.id.Sender, l.id.Sequence - 1}
	}
	if l.previous == nil {
		return ID{}
	}
	return l.previous.id
}

func (l *link) getEnvelope() *envelope { return l.sender.getEnvelope(l.message) }

// finish applies a receipt, which covers everything before l in its stream. A revocation ends the whole stream.
func (l *link) finish(isDelivered bool) {
	s, end := l.sender, l.next
	if !isDelivered {
		s.abandonStream(s.tails[l.getStreamKey()])
		return
	}
	for l.previous != nil {
		l = l.previous
	}
	for ; l != end; l = l.next {
		s.removeHead(l)
	}
}

// removeHead removes the first link of a stream.
func (s *sender) removeHead(head *link) {
	m, next := head.message, head.next
	s.outbox.recordDelivery(m, head.index)
	head.cancel()
	if s.outbox.storedTails[head.getStreamKey()] == m.id {
		delete(s.outbox.storedTails, head.getStreamKey())
	}
	m.links = deleteElement(m.links, 0, head)
	if next == nil {
		delete(s.tails, head.getStreamKey())
		s.resumeBacklog(head.getStreamKey())
	} else {
		next.previous, next.message.envelope = nil, nil
		if m.state == Queued || next.message.submissionState == submissionBlocked {
			s.advanceSubmission(next.message)
		}
	}
	s.scheduleReport(&m.progressTimer, len(m.links))
}

// listPredecessors returns the messages that directly precede m in a stream and are still Queued.
func (m *outgoing) listPredecessors() []*outgoing {
	return m.listQueued(func(l *link) *link { return l.previous })
}

// listSuccessors returns the Queued messages that directly follow m in a stream.
func (m *outgoing) listSuccessors() []*outgoing {
	return m.listQueued(func(l *link) *link { return l.next })
}

func (m *outgoing) listQueued(getNeighbor func(*link) *link) (neighbors []*outgoing) {
	for _, l := range m.links {
		if neighbor := getNeighbor(l); neighbor != nil && neighbor.message.state == Queued && !slices.Contains(neighbors, neighbor.message) {
			neighbors = append(neighbors, neighbor.message)
		}
	}
	return neighbors
}

// getEnvelope returns m with the predecessors that are undelivered now, or nil if its content is lost.
func (s *sender) getEnvelope(m *outgoing) *envelope {
	if m.envelope != nil || m.isContentLost {
		return m.envelope
	}
	e, predecessors := &envelope{id: m.id, urgent: m.isUrgent, isMayday: m.isMayday()}, make([]ID, len(m.recipients))
	var common *outgoing // the predecessor of the recipients that get no slot
	for _, l := range m.links {
		predecessors[l.index] = l.getPredecessor()
		if m.hasAudience() && predecessors[l.index].Sequence > e.predecessor.Sequence && l.previous.message.hasAudience() {
			common, e.predecessor = l.previous.message, l.previous.id
		}
	}
	if m.hasAudience() {
		e.audience, e.isUnicast = appendRanges(nil, m.recipients), !m.isAllHands()
	}
	for index, recipient := range m.recipients {
		if predecessor := predecessors[index]; !m.hasAudience() || predecessor != e.predecessor && (predecessor != ID{} || !common.isAddressedTo(recipient)) {
			e.slots = append(e.slots, slot{recipient: recipient, predecessor: predecessor})
		}
	}
	s.sealEnvelope(e, m)
	m.envelope = e
	return e
}
