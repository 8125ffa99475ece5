package message

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// A mayday gets a repeat at once for the recipients that are far behind. If the drones then refuse it or its
// predecessors, it gets another for the other recipients that still lack it.
const (
	// A recipient is far behind when it lacks more of a stream than maxLagBytes, or than the sender's link carries in maxLagAirtime.
	maxLagBytes   = 256 << 10
	maxLagAirtime = 100 * time.Millisecond
	// refusalLifetime is how long a refusal counts. It exceeds the time between two attempts.
	refusalLifetime = 2 * maxRetryInterval
)

// repetition records the repeats that this run has made of a message.
type repetition struct {
	repeatRecipients   []mesh.NodeID // of the first, ascending
	lateRepeatSequence uint64        // of the second, or 0
}

// listLagging returns the recipients that should get a repeat of the new message m.
func (b *outbox) listLagging(m *outgoing, recipients, deferred []mesh.NodeID) (lagging []mesh.NodeID) {
	for index := 0; m.BuildRepeatBody != nil && index < len(recipients); index++ {
		used := b.getStreamUsage(streamKey{m.lane, recipients[index]})
		lagBytes := used.sizeBytes + used.messageCount*summaryBytes
		if b.blockedLanes[m.lane] || containsID(deferred, recipients[index]) || lagBytes > maxLagBytes || b.getPath().GetAirtime(lagBytes) > maxLagAirtime {
			lagging = append(lagging, recipients[index])
		}
	}
	return lagging
}

// createRepeat returns a repeat of m, and the operations that store it.
func (b *outbox) createRepeat(m *outgoing, recipients []mesh.NodeID) (*outgoing, []store.Operation) {
	repeat := &outgoing{Request: Request{Content: m.Content}, sentAt: m.sentAt}
	repeat.Body, repeat.lane, repeat.IsRepeat = m.BuildRepeatBody(m.id), repeatLanePrefix+m.SenderPhone, true
	return repeat, b.createMessage(repeat, recipients, b.listDeferred(repeat, recipients))
}

// repeatIfRefused is called while the mayday m is open, from when its present recipients have sent their receipts.
func (s *sender) repeatIfRefused(m *outgoing) {
	if m.state != Queued {
		return
	}
	s.timers.ScheduleAfter(&m.repeatTimer, time.Second)
	if m.lateRepeatSequence != 0 || s.Clock.Now() >= s.uplink.refusedUntil {
		return
	}
	var recipients []mesh.NodeID
	for _, l := range m.links {
		if l.recipient != s.Self.ID && !containsID(m.repeatRecipients, l.recipient) {
			recipients = append(recipients, l.recipient)
		}
	}
	if len(recipients) == 0 {
		return
	}
	repeat, operations := s.outbox.createRepeat(m, recipients)
	m.lateRepeatSequence = repeat.id.Sequence
	s.outbox.writeMessages([]*outgoing{repeat}, operations, func(*outgoing) {
		if repeat.state == Rejected {
			m.lateRepeatSequence = 0
		}
		s.handleWritten(repeat)
	})
}

// getRepeatState returns the lowest state of the undelivered repeats of m, or "" if there is none.
func (b *outbox) getRepeatState(m *outgoing) State {
	var states []State
	for _, sequence := range [...]uint64{m.id.Sequence + 1, m.lateRepeatSequence} {
		repeat := cmp.Or(b.open.Get(sequence), b.finished.Get(sequence))
		if repeat != nil && repeat.isRepeat() && m.Urgent && !m.isRepeat() && repeat.sentAt.Equal(m.sentAt) {
			states = append(states, b.getStatus(repeat).State)
		}
	}
	for _, state := range [...]State{Pending, Queued, Stored} {
		if slices.Contains(states, state) {
			return state
		}
	}
	return ""
}
