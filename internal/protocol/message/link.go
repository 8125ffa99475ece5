package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// link is the payload of an outgoing message for its recipient at index. It is an element of the doubly
// linked list of the undelivered messages of one stream, which continues across restarts.
type link struct {
	task
	sender         *sender
	message        *outgoing
	index          int
	previous, next *link
	// firstRequestAt and lastRequestAt span the recipient's requests for a message without content.
	firstRequestAt, lastRequestAt time.Duration
}

// addLink appends m to the stream of its recipient at index. The sender delivers an ordinary message to another
// handheld only as a backup, and not before it is submitted, because that would bypass the flow window.
func (s *sender) addLink(m *outgoing, index int) {
	l := &link{task: task{id: m.id, recipient: m.recipients[index], sizeBytes: len(m.Body), isUrgent: m.Urgent, isMayday: m.isMayday()}, sender: s, message: m, index: index}
	l.previous, s.tails[l.getStreamKey()], m.links = s.tails[l.getStreamKey()], l, append(m.links, l)
	if l.previous != nil {
		l.previous.next = l
	}
	// The dispatcher would escalate only the messages of this ID.Sender.
	for earlier := l.previous; m.Urgent && earlier != nil && !earlier.isUrgent; earlier = earlier.previous {
		earlier.escalateFor(m.isMayday() || s.isOnSharedChannel() && m.id.Sequence-earlier.id.Sequence <= urgentPushRank)
	}
	dueAt := s.Clock.Now()
	switch {
	case l.recipient == s.Self.ID:
	case !m.Urgent || m.isContentLost:
		l.isBackup, dueAt = true, mesh.Never
	}
	s.dispatcher.addTask(&l.task, l, dueAt)
}

// escalateFor makes l urgent, because an urgent message waits for it. If l goes to a drone in reach, that drone delivers it, so the
// sender does so at once only if isDirect. Only a mayday is worth a second transmission of all its predecessors. On a shared
// channel the latest few always are, because a batch that the radio has lost is repeated only after a second.
func (l *link) escalateFor(isDirect bool) {
	s, earlier := l.sender, l.message
	_, isLinked := s.network.GetLink(earlier.custodian)
	if isDirect || !l.isBackup || earlier.state != Queued || earlier.failureCount > 0 || earlier.custodian != 0 && !isLinked || !s.hasCoverage() {
		l.escalatePriority()
		return
	}
	l.isUrgent = true
	l.setDueTime(min(l.dueAt, s.Clock.Now()+senderTimeoutCount*s.getUrgentTimeout()))
}

// resumeBackups lets the sender deliver m itself, if its custodians have not done so after a while.
func (s *sender) resumeBackups(m *outgoing) {
	for _, l := range m.links {
		if l.dueAt == mesh.Never {
			l.addedAt = s.Clock.Now()
			l.setDueTime(l.addedAt + maxPathTimeout + senderTimeoutCount*s.getPath().timeout)
		}
	}
}

func (l *link) getStreamKey() streamKey { return streamKey{l.message.lane, l.recipient} }

func (l *link) getPredecessor() ID {
	var predecessor ID
	if l.previous != nil {
		predecessor = l.previous.id
	}
	if earlier := l.message.findLogPredecessor(l.recipient); earlier != nil && earlier.id.Sequence > predecessor.Sequence {
		return earlier.id
	}
	return predecessor
}

func (l *link) getEnvelope() *envelope { return l.sender.getEnvelope(l.message) }

func (l *link) getOffer() offer { return l.sender.getOffer(l.message) }

// getOffer is stale once a drone may have m.
func (s *sender) getOffer(m *outgoing) offer {
	if m.run.Nonce != s.Run.Nonce {
		return s.getRecoveredProvenance().buildOffer(s.Clock, true)
	}
	return provenance{m.queuedAt, true}.buildOffer(s.Clock, m.custodian != 0 || m.isAllHands())
}

// finish applies the receipt of l. A revocation ends the whole stream.
func (l *link) finish(isDelivered bool) {
	if s := l.sender; isDelivered {
		s.removeLink(l)
	} else {
		s.abandonStream(s.tails[l.getStreamKey()])
	}
}

// removeLink takes l out of its stream.
func (s *sender) removeLink(l *link) {
	m, key := l.message, l.getStreamKey()
	s.outbox.recordDelivery(m, l.index)
	l.cancel()
	m.links = deleteElement(m.links, 0, l)
	if l.previous != nil {
		l.previous.next = l.next
	}
	switch next := l.next; {
	case next != nil:
		next.previous, next.message.envelope = l.previous, nil
		if m.state == Queued || next.message.submissionState == submissionBlocked {
			s.advanceSubmission(next.message)
		}
	case l.previous != nil:
		s.tails[key] = l.previous
	default:
		delete(s.tails, key)
		s.resumeBacklog(key)
	}
	if l.previous != nil {
		s.advanceSubmission(m) // it may have waited for that predecessor alone
	}
	s.advanceFollowers(m)
	s.scheduleReport(&m.progressTimer, m.countUndelivered())
}

// handleVerdicts takes the replies of a recipient that neither are receipts nor can be served.
func (s *sender) handleVerdicts(recipient mesh.NodeID, replies []summary) {
	for _, reply := range replies {
		if reply.verdict != verdictRequested && reply.verdict != verdictWithheld {
			continue
		}
		l, isLink := s.findPayload(recipient, reply.id).(*link)
		switch {
		case !isLink:
		case reply.verdict == verdictWithheld:
			for ; l != nil; l = l.next {
				l.message.detail = "two devices run the key of " + recipient.String() + ", so neither confirms messages until one is switched off"
			}
		case l.message.isContentLost:
			s.handleLostContentRequest(l)
		}
	}
}

// findPayload returns nil if there is no such task.
func (s *sender) findPayload(recipient mesh.NodeID, id ID) payload {
	if t := s.dispatcher.findTask(recipient, id); t != nil {
		return t.payload
	}
	return nil
}

// handleLostContentRequest abandons l once its recipient has asked for blockedTimeout, which it does only while no drone in its reach
// has the message. That deletes no copy, so the message may still arrive, with FlagLate.
func (s *sender) handleLostContentRequest(l *link) {
	m, now := l.message, s.Clock.Now()
	if containsID(m.abandoned, l.recipient) {
		return
	}
	if l.lastRequestAt == 0 || now-l.lastRequestAt > arrivalTimeout || s.isDirectOnly() {
		l.firstRequestAt = now
	}
	if l.lastRequestAt = now; now-l.firstRequestAt < blockedTimeout {
		return
	}
	if notice, isNeeded := s.buildLossNotice(s.outbox.getStatus(m), l.recipient); isNeeded && !m.isRepeat() {
		s.sendNotice(notice)
	}
	s.Counters["message_abandoned"]++
	s.outbox.beginChange(m)
	m.abandoned = slices.Sorted(slices.Values(append(m.abandoned, l.recipient)))
	s.outbox.saveProgress(m)
	s.removeAbandoned(l)
}

// removeAbandoned lets the successors of l pass it once the abandonment is synced, so that no restart takes back what the recipient has seen.
func (s *sender) removeAbandoned(l *link) {
	switch {
	case l.destination == nil: // a receipt or a revocation has ended it
	case containsID(l.message.getSyncedProgress().abandoned, l.recipient):
		s.removeLink(l)
	default:
		s.timers.ScheduleAfter(&timer.Timer{Fire: func() { s.removeAbandoned(l) }}, progressInterval)
	}
}

// listPredecessors returns the messages that directly precede m in a stream and are still Queued.
func (m *outgoing) listPredecessors() []*outgoing {
	return m.appendLogPredecessors(m.listQueued(func(l *link) *link { return l.previous }))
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
	e, predecessors := &envelope{id: m.id, urgent: m.isUrgent, isMayday: m.isMayday()}, make([]*outgoing, len(m.recipients))
	var common *outgoing // the predecessor of the recipients that get no slot
	addPredecessor := func(index int, earlier *outgoing) {
		if predecessors[index] == nil || earlier.id.Sequence > predecessors[index].id.Sequence {
			predecessors[index] = earlier
		}
		// The drones know who has an all-hands message, so only that can be common to the recipients of another.
		if m.hasAudience() && earlier.id.Sequence > e.predecessor.Sequence && earlier.hasAudience() && (earlier.isAllHands() || !m.isAllHands()) {
			common, e.predecessor = earlier, earlier.id
		}
	}
	for _, l := range m.links {
		if l.previous != nil {
			addPredecessor(l.index, l.previous.message)
		}
	}
	m.visitLogPredecessors(addPredecessor)
	if m.hasAudience() {
		e.audience, e.isUnicast = appendRanges(nil, m.recipients), !m.isAllHands()
	}
	for index, recipient := range m.recipients {
		switch predecessor := predecessors[index]; {
		case m.hasAudience() && common.canReplace(predecessor, recipient):
		case predecessor == nil:
			e.slots = append(e.slots, slot{recipient: recipient})
		default:
			e.slots = append(e.slots, slot{recipient: recipient, predecessor: predecessor.id})
		}
	}
	e.slots = m.limitSlots(e.slots)
	s.sealEnvelope(e, m)
	m.envelope = e
	return e
}

// canReplace reports whether an envelope may name m, in place of predecessor, to recipient. Both may be nil.
//
// A recipient that has m but lacks an earlier all-hands message has taken m with FlagEarly, so the successors of m are early too.
// One lost report of receipts would otherwise add a slot for every handheld.
func (m *outgoing) canReplace(predecessor *outgoing, recipient mesh.NodeID) bool {
	if m == nil || m == predecessor {
		return m == predecessor
	}
	return m.isAddressedTo(recipient) && (predecessor == nil || m.isAllHands() && predecessor.isAllHands() && predecessor.id.Sequence < m.id.Sequence)
}
