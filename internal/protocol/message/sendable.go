package message

import (
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// Invariant: every message in a stream fits into a datagram, and can be sealed. Send refuses any other. One that an earlier release has
// accepted is rejected before it joins a stream, so no later message names it. See journal/bugs/bug-625-unsendable-messages.md.
const (
	// maxVariableBytes bounds the content, the audience and the slots of an envelope. The rest of a datagram has the headers,
	// the spans and the seal.
	maxVariableBytes = mesh.MaxPayloadBytes - 2<<10
	// maxSealedSlotBytes is the size of a slot with a wrapped key.
	maxSealedSlotBytes = maxUnsealedSlotBytes + saltBytes + contentKeyBytes + 16
	// maxRepeatFieldBytes bounds what Request.BuildRepeatBody adds to a body.
	maxRepeatFieldBytes = 256
)

// getSpareBytes returns how much the content of m may grow, if an envelope with an audience had no slots.
func (m *outgoing) getSpareBytes() int {
	spareBytes := maxVariableBytes - len(m.Body) - len(m.Event)
	spareBytes -= len(appendContent(nil, Content{
		Channel: m.Channel, ContentType: m.ContentType, SenderPhone: m.SenderPhone, RecipientPhones: m.RecipientPhones, NamedPhones: m.NamedPhones,
	}, m.sentAt))
	if !m.hasAudience() {
		return spareBytes - len(m.recipients)*maxSealedSlotBytes
	}
	if m.isAllHands() && len(m.recipients) > 0 { // the log's bitmap of the pending recipients
		spareBytes -= m.recipients[len(m.recipients)-1].Index() / 8
	}
	return spareBytes - len(appendRanges(nil, m.recipients))
}

// checkSendable returns an error that wraps ErrInvalidRequest if m cannot be transmitted with reservedBytes more.
func (p *port) checkSendable(m *outgoing, reservedBytes int) error {
	if m.hasAudience() && !p.hasGroupKey() {
		return fmt.Errorf("%w: %s has no group key, so it cannot send to all hands or to more than %d handhelds; address the command post or name the recipients",
			ErrInvalidRequest, p.Self.ID, maxSealedSlots)
	}
	if spareBytes := m.getSpareBytes() - reservedBytes; spareBytes < 0 {
		return NewOversizeError(-spareBytes)
	}
	return nil
}

// NewOversizeError returns the error for a message that is excessBytes too large. It wraps ErrInvalidRequest.
func NewOversizeError(excessBytes int) error {
	return fmt.Errorf("%w: with its recipients and their teams, the message exceeds a datagram by %d bytes; shorten it, or address fewer teams", ErrInvalidRequest, excessBytes)
}

func (p *port) hasGroupKey() bool {
	for range p.keyring.IterateGroupCiphers(p.Self.ID) {
		return true
	}
	return false
}

// getReservedBytes returns what the new message m must leave for its slots and repeats, and what it should leave. A mayday omits the
// slots that do not fit. A message to all hands has them only for direct predecessors, which its body leaves room for up to 3,000 handhelds.
func (b *outbox) getReservedBytes(m *outgoing) (required, preferred int) {
	if m.isRepeatable {
		required = maxRepeatFieldBytes
	}
	if !m.hasAudience() {
		return required, required
	}
	for _, recipient := range m.recipients {
		if b.getStreamUsage(streamKey{m.lane, recipient}).messageCount > 0 {
			preferred += maxUnsealedSlotBytes
		}
	}
	switch {
	case m.isAllHands():
	case m.isRepeatable: // a repeat to few recipients has wrapped keys
		required += maxSealedSlots * maxSealedSlotBytes
	case preferred > 0: // a common predecessor gives a slot to those that it does not address
		required = len(m.recipients) * maxUnsealedSlotBytes
	}
	return required, max(required, preferred)
}

// completeContent adds its event to the new message m, and returns the event's operations. It refuses a message that could not be sent.
func (b *outbox) completeContent(m *outgoing) (operations []store.Operation, err error) {
	buildEvent := m.BuildEvent
	if buildEvent != nil {
		m.Event, m.BuildEvent = nil, nil
	}
	required, preferred := b.getReservedBytes(m)
	if err := b.checkSendable(m, required); err != nil || buildEvent == nil {
		return nil, err
	}
	id, spareBytes := b.getNextID(m), m.getSpareBytes()
	if m.Event, operations, err = buildEvent(id, m.sentAt, spareBytes-preferred); err != nil && required < preferred {
		m.Event, operations, err = buildEvent(id, m.sentAt, spareBytes-required)
	}
	return operations, err
}

// countDirectPredecessors returns the slots that m needs if it joins its streams now.
func (s *sender) countDirectPredecessors(m *outgoing) (count int) {
	if !m.hasAudience() || m.isMayday() {
		return 0
	}
	for index, recipient := range m.recipients {
		if !m.delivered.Has(index) && s.tails[streamKey{m.lane, recipient}] != nil {
			count++
		}
	}
	return count
}

// limitSlots returns those of slots that fit into the envelope of m. A mayday's arrival wins over its order, so the recipients
// that lose their slot may get it before its predecessors, which then have FlagLate.
func (m *outgoing) limitSlots(slots []slot) []slot {
	if !m.isMayday() || !m.hasAudience() {
		return slots
	}
	return slots[:min(len(slots), max(m.getSpareBytes(), 0)/maxUnsealedSlotBytes)]
}

// isUnsendable reports whether the durable message m must not join its streams. Drones have taken the envelope of a Stored one.
func (s *sender) isUnsendable(m *outgoing) bool {
	if m.state != Queued {
		return m.hasAudience() && !s.hasGroupKey()
	}
	return s.checkSendable(m, s.countDirectPredecessors(m)*maxUnsealedSlotBytes) != nil
}

// rejectUnsendable finishes m, which is in no stream. The notice is written first, so no crash loses it.
func (s *sender) rejectUnsendable(m *outgoing) {
	s.Counters["message_unsendable"]++
	s.outbox.beginChange(m)
	m.isUnsendable = true
	for index, recipient := range m.recipients {
		if !m.delivered.Has(index) {
			m.abandoned = append(m.abandoned, recipient)
			s.outbox.recordDelivery(m, index)
		}
	}
	slices.Sort(m.abandoned)
	s.sendUnsendableNotice(m)
	s.finishMessage(m)
	for _, recipient := range m.recipients {
		s.resumeBacklog(streamKey{m.lane, recipient})
	}
}

// isOversizedForBacklog reports whether m, which has ended for its other recipients, exceeds an envelope.
func (m *outgoing) isOversizedForBacklog() bool {
	return m.state.IsFinal() && len(m.Body)+len(m.Event) > maxVariableBytes
}

// rejectInBacklog gives up m for the recipient of queue. The next page passes m once that is synced, and so is the notice.
func (s *sender) rejectInBacklog(m *outgoing, queue *backlog) {
	if s.outbox.finished.Has(m.id.Sequence) {
		s.schedulePage(queue)
		return
	}
	s.Counters["message_unsendable"]++
	s.outbox.beginChange(m)
	m.state, m.isUnsendable, m.abandoned = Rejected, true, slices.Sorted(slices.Values(append(m.abandoned, queue.recipient)))
	s.sendUnsendableNotice(m)
	s.outbox.finished.Set(m.id.Sequence, m)
	s.outbox.archiveMessage(m)
	s.schedulePage(queue)
}

func (s *sender) sendUnsendableNotice(m *outgoing) {
	if len(m.abandoned) > 0 && !m.isRepeat() {
		status := s.outbox.getStatus(m)
		status.IsUnsendable = true // the status shows only what is synced
		if notice, isNeeded := s.buildLossNotice(status, m.abandoned[0]); isNeeded {
			s.sendNotice(notice)
		}
	}
}
