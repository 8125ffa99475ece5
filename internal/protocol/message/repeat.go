package message

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/store"
)

// A mayday gets a repeat at once for the recipients that are far behind. If the drones then do not store it or its
// predecessors, it gets another for the other recipients that still lack it.
const (
	// A recipient is far behind when it lacks more of a stream than maxLagBytes, or than the sender's link carries in maxLagAirtime.
	maxLagBytes   = 256 << 10
	maxLagAirtime = 100 * time.Millisecond
	// lateRepeatDelay is when the present recipients of a mayday have sent their receipts.
	lateRepeatDelay = 2 * time.Second
	// refusalLifetime is how long a refusal counts. It exceeds the time between two attempts.
	refusalLifetime = 2 * maxRetryInterval
	// maxStallCount checks in a row count as a refusal, because the sender is not told of a refusal by its custodian's partner.
	maxStallCount = 2
)

// RepeatBuilder replaces Request.BuildRepeatBody for the messages of an earlier run or of another handheld.
type RepeatBuilder func(original Status) []byte

func getOriginalBody(original Status) []byte { return original.Body }

// isMayday reports whether m is a mayday, a cancellation, or a repeat of one.
func (m *outgoing) isMayday() bool { return m.isRepeatable || m.IsRepeat }

// repetition records the repeats of a message. Its record has isRepeatable and lateRepeatSequence.
type repetition struct {
	isRepeatable       bool          // it was sent with Request.BuildRepeatBody
	stallCount         int           // of the latest checks in a row at which isStalled held
	repeatRecipients   []mesh.NodeID // of the first, ascending
	lateRepeatSequence uint64        // of the latest other one, or 0
	hasBlockedRepeat   bool          // at the start of this run, one may have waited for a message without content
}

// listLagging returns the recipients that should get a repeat of the new message m. They include the command posts if those
// may never get the group key of m, because a repeat for few recipients needs none.
func (b *outbox) listLagging(m *outgoing, recipients, deferred []mesh.NodeID) (lagging []mesh.NodeID) {
	mayLackKey := m.BuildRepeatBody != nil && m.hasAudience() && b.needsPairKeys()
	for index := 0; m.BuildRepeatBody != nil && index < len(recipients); index++ {
		key := streamKey{m.lane, recipients[index]}
		used := b.getStreamUsage(key)
		lagBytes := used.sizeBytes + used.messageCount*summaryBytes
		if b.needsDrones(key) || containsID(deferred, recipients[index]) || lagBytes > maxLagBytes || b.getPath().GetAirtime(lagBytes) > maxLagAirtime ||
			mayLackKey && recipients[index] != b.Self.ID && b.isCommandPost(recipients[index]) {
			lagging = append(lagging, recipients[index])
		}
	}
	return lagging
}

func (p *port) needsPairKeys() bool { return p.mayLackGroupKey != nil && p.mayLackGroupKey() }

// needsDrones reports whether the stream may contain a message that only the drones still have.
func (b *outbox) needsDrones(key streamKey) bool {
	return b.byLostStream[key].messageCount > 0
}

// createRepeat returns a repeat of m, and the operations that store it.
func (b *outbox) createRepeat(m *outgoing, recipients []mesh.NodeID) (*outgoing, []store.Operation) {
	repeat := &outgoing{Request: Request{Content: m.Content}, sentAt: m.sentAt}
	repeat.Body, repeat.lane, repeat.IsRepeat = m.BuildRepeatBody(m.id), b.selectRepeatLane(m.SenderPhone, recipients), true
	if repeat.isAllHands() && len(recipients) <= maxSealedSlots && b.needsPairKeys() {
		repeat.Channel = "" // so that each pair's key seals it; its event still names all hands
	}
	repeat.setRecipients(recipients, b.listDeferred(repeat, recipients))
	return repeat, b.createMessage(repeat)
}

// selectRepeatLane returns the first lane for the repeats of phone in which no recipient waits for a message without content.
func (b *outbox) selectRepeatLane(phone string, recipients []mesh.NodeID) string {
	lane := repeatLanePrefix + phone
	for slices.ContainsFunc(recipients, func(id mesh.NodeID) bool { return b.needsDrones(streamKey{lane, id}) }) {
		lane = repeatLanePrefix + lane
	}
	return lane
}

// recoverRepeatRecipients reads the recipients of the repeats of m. They may get another if the first is unreadable,
// or if theirs may wait for a message without content.
func (b *outbox) recoverRepeatRecipients(m *outgoing) {
	var blocked []mesh.NodeID
	first, _ := b.findMessage(m.id.Sequence + 1)
	if first != nil && first.isRepeat() { // isRepeatOf needs its content
		blocked = b.listBlockedRecipients(first)
	}
	if first.isRepeatOf(m) {
		m.repeatRecipients = subtractIDs(first.listAllRecipients(), blocked)
	}
	if late, _ := b.findMessage(m.lateRepeatSequence); late != nil {
		blocked = append(subtractIDs(blocked, late.listAllRecipients()), b.listBlockedRecipients(late)...)
	}
	if m.hasBlockedRepeat = len(blocked) > 0; m.hasBlockedRepeat {
		m.lateRepeatSequence = 0
	}
}

// listBlockedRecipients returns the ascending recipients that lack m, and whose stream needs the drones.
func (b *outbox) listBlockedRecipients(m *outgoing) []mesh.NodeID {
	return slices.DeleteFunc(b.getStatus(m).Undelivered, func(id mesh.NodeID) bool { return !b.needsDrones(streamKey{m.lane, id}) })
}

// isRepeatOf reports whether m, which may be nil, is a repeat of original.
func (m *outgoing) isRepeatOf(original *outgoing) bool {
	return m != nil && m.isRepeat() && original.Urgent && !original.isRepeat() && m.sentAt.Equal(original.sentAt)
}

// isStalled reports whether m waits for a predecessor despite coverage, or its submissions get no answer.
func (s *sender) isStalled(m *outgoing) bool {
	return s.hasCoverage() && (len(m.listPredecessors()) > 0 && !s.isHeldInBurst(m) || m.timeoutCount > 1)
}

// repeatIfRefused is called while the mayday m is open, from when its present recipients have sent their receipts.
func (s *sender) repeatIfRefused(m *outgoing) {
	if m.state != Queued {
		return
	}
	s.timers.ScheduleAfter(&m.repeatTimer, time.Second)
	m.stallCount++
	if !s.isStalled(m) {
		m.stallCount = 0
	}
	if m.lateRepeatSequence != 0 || s.Clock.Now() >= s.uplink.refusedUntil && m.stallCount < maxStallCount {
		return
	}
	s.sendLateRepeat(m, func() {}) // repeatTimer retries
}

// repeatBlocked repeats the maydays of an earlier run that may follow a message without content.
func (s *sender) repeatBlocked() {
	retryTimer := &timer.Timer{Fire: s.repeatBlocked}
	for _, m := range s.outbox.open.All() {
		needsDrones := func(recipient mesh.NodeID) bool { return s.outbox.needsDrones(streamKey{m.lane, recipient}) }
		if m.isRepeatable && m.state != Pending && m.lateRepeatSequence == 0 && (m.hasBlockedRepeat || slices.ContainsFunc(m.recipients, needsDrones)) {
			s.sendLateRepeat(m, func() { s.timers.ScheduleWithin(retryTimer, storeRetryDelay) })
		}
	}
}

// sendLateRepeat repeats m for the other handhelds that lack it and have no repeat. It calls onRejected if the disk refuses that.
func (s *sender) sendLateRepeat(m *outgoing, onRejected func()) {
	var recipients []mesh.NodeID
	for index, recipient := range m.recipients {
		if !m.delivered.Has(index) && recipient != s.Self.ID && !containsID(m.repeatRecipients, recipient) {
			recipients = append(recipients, recipient)
		}
	}
	if m.isAllHands() && len(s.outbox.byLostStream) == 0 {
		recipients = subtractIDs(recipients, subtractIDs(m.recipients, m.listWaitingRecipients())) // the log delivers it to the others
	}
	if len(recipients) == 0 {
		return
	}
	repeat, operations := s.outbox.createRepeat(m, recipients)
	m.lateRepeatSequence = repeat.id.Sequence
	operations = append(operations, store.Operation{Key: formatKey(sentPrefix, m.id.Sequence), Value: m.encode(), IsUrgent: m.Urgent})
	s.outbox.writeMessages([]*outgoing{repeat}, operations, func(*outgoing) {
		if repeat.state == Rejected {
			m.lateRepeatSequence = 0
			onRejected()
		}
		s.handleWritten(repeat)
	})
}

// getRepeatState returns the lowest state of the undelivered repeats of m, or "" if there is none.
func (b *outbox) getRepeatState(m *outgoing) State {
	var states []State
	for _, sequence := range [...]uint64{m.id.Sequence + 1, m.lateRepeatSequence} {
		repeat := cmp.Or(b.open.Get(sequence), b.finished.Get(sequence))
		if repeat.isRepeatOf(m) {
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

// isPairKeyRepeatOf reports whether m, which may be nil, is the repeat that reaches the recipients of original without its group key.
// A late repeat does not count, because original may have been shown as Stored before it.
func (m *outgoing) isPairKeyRepeatOf(original *outgoing) bool {
	return m.isRepeatOf(original) && original.hasAudience() && !m.hasAudience() && m.id.Sequence != original.lateRepeatSequence
}

// hasUnstoredPairKeyRepeat reports whether a command post may still need the sender to get m, although drones may have m.
func (b *outbox) hasUnstoredPairKeyRepeat(m *outgoing) bool {
	repeat := cmp.Or(b.open.Get(m.id.Sequence+1), b.finished.Get(m.id.Sequence+1))
	return repeat.isPairKeyRepeatOf(m) && repeat.getSyncedProgress().state == Queued
}

// notifyOriginal reports the message that hasUnstoredPairKeyRepeat has kept Queued, if repeat has just left that state.
func (b *outbox) notifyOriginal(repeat *outgoing) {
	synced := repeat.getSyncedProgress()
	if !repeat.isRepeat() || synced.state != Stored && (!synced.state.IsFinal() || synced.drones[0] != 0) {
		return
	}
	if original := b.open.Get(repeat.id.Sequence - 1); original != nil && repeat.isPairKeyRepeatOf(original) && original.getSyncedProgress().state == Stored {
		b.notifyObservers(original)
	}
}
