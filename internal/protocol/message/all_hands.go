package message

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
)

// An all-hands message goes into the drones' log instead of custody. Its sender keeps no link for a recipient, except for
// itself and, if the message is urgent, for the command posts. Order still rests on predecessors: the predecessor for a
// recipient is the later of the direct message and the all-hands message that it lacks. See docs/all-hands.md.

// logState is the part of a transmission that concerns the all-hands log.
type logState struct {
	// earlierInLog and laterInLog form the list of the open all-hands messages of a lane. A direct message has only
	// earlierInLog, which is the last of that list at its start.
	earlierInLog, laterInLog *outgoing
	// directPredecessors holds the last link of each stream at the start of an all-hands message, ascending by recipient.
	directPredecessors []*link
	// followers may have this message as a predecessor although no link of theirs names it.
	followers []*outgoing
	// deliveredThrough marks, by index, recipients that have this all-hands message and every earlier one. It bounds findLogPredecessor,
	// and is nil once the message has ended.
	deliveredThrough wire.Bitmap
	// othersDeliveredThrough does so for handhelds that are not its recipients, such as its sender.
	othersDeliveredThrough []mesh.NodeID
}

func (m *outgoing) getPriority() allhands.Priority {
	switch {
	case m.isMayday():
		return allhands.PriorityMayday
	case m.Urgent:
		return allhands.PriorityUrgent
	}
	return allhands.PriorityOrdinary
}

// needsLink reports whether the sender itself delivers m to its recipient at index.
func (s *sender) needsLink(m *outgoing, index int) bool {
	if !m.isAllHands() || m.recipients[index] == s.Self.ID {
		return true
	}
	return m.Urgent && s.isCommandPost(m.recipients[index])
}

func (m *outgoing) countUndelivered() (count int) {
	if !m.isAllHands() {
		return len(m.links)
	}
	for index := range m.recipients {
		if !m.delivered.Has(index) {
			count++
		}
	}
	return count
}

// isHeldInBurst reports that the predecessors of m stay ordinary, except those to the posts. In a mass mayday, the backlogs of all
// senders would otherwise pass the flow control at once. The log takes m without them, and a recipient repeats a blocked mayday itself.
// No other message has such a repeat, so none is held.
func (s *sender) isHeldInBurst(m *outgoing) bool {
	return m.isAllHands() && m.isMayday() && (s.network.IsInBroadcastBurst() || s.hasRelayedBacklog())
}

// publishMessage gives the all-hands message m to the log. It precedes addLink.
func (s *sender) publishMessage(m *outgoing) {
	m.deliveredThrough = wire.NewBitmap(len(m.recipients))
	for index, recipient := range m.recipients {
		if m.delivered.Has(index) {
			continue
		}
		tail := s.tails[streamKey{m.lane, recipient}]
		if tail == nil {
			continue
		}
		m.directPredecessors = append(m.directPredecessors, tail)
		isEscalated := m.Urgent && (s.needsLink(m, index) || !s.isHeldInBurst(m))
		for earlier := tail; isEscalated && earlier != nil && !earlier.isUrgent; earlier = earlier.previous {
			earlier.escalateFor(m.isMayday() && s.needsLink(m, index) || earlier.message.custodian != 0) // its drone does not learn of m
		}
	}
	if m.earlierInLog = s.logTails[m.lane]; m.earlierInLog != nil {
		m.earlierInLog.laterInLog = m
	}
	s.logTails[m.lane] = m
	if m.countUndelivered() > 0 {
		s.log.Publish(allhands.ID(m.id), m.lane, m.getPriority(), m.state == Stored)
	}
}

// followPredecessors lets the predecessors of the new message m that its links do not name advance it.
func (s *sender) followPredecessors(m *outgoing) {
	if !m.isAllHands() {
		m.earlierInLog = s.logTails[m.lane]
	}
	for _, earlier := range m.appendLogPredecessors(nil) {
		earlier.followers = append(earlier.followers, m)
	}
}

// deliverLogPredecessors is called with each submission of the direct message m, so the flow window limits these deliveries too.
func (s *sender) deliverLogPredecessors(m *outgoing) {
	for _, l := range m.links {
		if earlier := m.findLogPredecessor(l.recipient); earlier != nil && l.recipient != s.Self.ID {
			s.log.DeliverIfDeferred(allhands.ID(earlier.id), l.recipient, m.isUrgent)
		}
	}
}

// withdrawMessage takes m out of the list of its lane. m keeps its earlierInLog, because direct messages may reach the list through it.
func (s *sender) withdrawMessage(m *outgoing) {
	if !m.isAllHands() || m.laterInLog == nil && s.logTails[m.lane] != m {
		return
	}
	s.log.Withdraw(allhands.ID(m.id))
	if m.earlierInLog != nil {
		m.earlierInLog.laterInLog = m.laterInLog
		if m.earlierInLog.state == Queued {
			m.earlierInLog.followers = append(m.earlierInLog.followers, m.followers...)
		}
	}
	switch {
	case m.laterInLog != nil:
		m.laterInLog.earlierInLog = m.earlierInLog
	case m.earlierInLog != nil:
		s.logTails[m.lane] = m.earlierInLog
	default:
		delete(s.logTails, m.lane)
	}
}

// findLogPredecessor returns the latest all-hands message before m that recipient lacks, or nil. A receipt says nothing about
// earlier messages, because its message may have had FlagEarly.
func (m *outgoing) findLogPredecessor(recipient mesh.NodeID) *outgoing {
	var latest, latestOther *outgoing // that is addressed to recipient, and that is not
	latestIndex := 0
	for earlier := m.earlierInLog; earlier != nil; earlier = earlier.earlierInLog {
		index, isAddressed := slices.BinarySearch(earlier.recipients, recipient)
		if earlier.deliveredThrough == nil {
			continue
		}
		if !isAddressed {
			if slices.Contains(earlier.othersDeliveredThrough, recipient) {
				break
			}
			latestOther = cmp.Or(latestOther, earlier)
			continue
		}
		if !earlier.delivered.Has(index) {
			return earlier
		}
		if latest == nil {
			latest, latestIndex = earlier, index
		}
		if earlier.deliveredThrough.Has(index) {
			break
		}
	}
	if latest != nil {
		latest.deliveredThrough.Add(latestIndex)
	}
	if latestOther != nil {
		latestOther.othersDeliveredThrough = append(latestOther.othersDeliveredThrough, recipient)
	}
	return nil
}

// findOpen returns l or the latest link before it whose recipient lacks its message, or nil. A removed link keeps its previous.
func (l *link) findOpen() *link {
	for l != nil && l.message.delivered.Has(l.index) {
		l = l.previous
	}
	return l
}

// visitLogPredecessors calls visit for each recipient that lacks m, with each of its predecessors that no link of m names.
func (m *outgoing) visitLogPredecessors(visit func(index int, earlier *outgoing)) {
	if m.earlierInLog == nil && len(m.directPredecessors) == 0 {
		return
	}
	direct := m.directPredecessors
	for index, recipient := range m.recipients {
		isDelivered := m.delivered.Has(index)
		if len(direct) > 0 && direct[0].recipient == recipient {
			if open := direct[0].findOpen(); !isDelivered && open != nil {
				visit(index, open.message)
			}
			direct = direct[1:]
		}
		if isDelivered {
			continue
		}
		if earlier := m.findLogPredecessor(recipient); earlier != nil {
			visit(index, earlier)
		}
	}
}

// appendLogPredecessors appends those of the predecessors of visitLogPredecessors that are still Queued.
func (m *outgoing) appendLogPredecessors(predecessors []*outgoing) []*outgoing {
	m.visitLogPredecessors(func(_ int, earlier *outgoing) {
		if earlier.state == Queued && !slices.Contains(predecessors, earlier) {
			predecessors = append(predecessors, earlier)
		}
	})
	return predecessors
}

// listWaitingRecipients returns the ascending recipients of the all-hands message m that lack a predecessor that is still Queued.
func (m *outgoing) listWaitingRecipients() (recipients []mesh.NodeID) {
	m.visitLogPredecessors(func(index int, earlier *outgoing) {
		if earlier.state == Queued {
			recipients = append(recipients, m.recipients[index])
		}
	})
	return slices.Compact(recipients)
}

// advanceFollowers is called when m has been stored or has reached a recipient. A follower may then wait for a message before m.
func (s *sender) advanceFollowers(m *outgoing) {
	m.followers = slices.DeleteFunc(m.followers, func(later *outgoing) bool { return later.state != Queued })
	for _, later := range slices.Clone(m.followers) {
		for _, earlier := range later.appendLogPredecessors(nil) {
			if earlier != m && !slices.Contains(earlier.followers, later) {
				earlier.followers = append(earlier.followers, later)
			}
		}
		s.advanceSubmission(later)
	}
}

// ChooseDrone implements allhands.Outbox.
func (s *sender) ChooseDrone(previous mesh.NodeID, failureCount int) mesh.NodeID {
	return s.chooseDrone(previous, failureCount)
}

// BuildEntry implements allhands.Outbox.
func (s *sender) BuildEntry(id allhands.ID) (entry allhands.Entry, age allhands.Age, pending allhands.Recipients) {
	m := s.findOpen(ID(id))
	e := s.getEnvelope(m)
	for index, recipient := range m.recipients {
		if !m.delivered.Has(index) {
			pending.Add(recipient)
		}
	}
	offered := s.getOffer(m)
	age = allhands.Age{Duration: offered.age, IsExact: offered.isAgeExact}
	return allhands.Entry{ID: id, Priority: m.getPriority(), SentAt: m.sentAt, Predecessor: allhands.ID(e.predecessor), Data: e.appendTo(nil)}, age, pending
}

// HandleState implements allhands.Outbox. A revoked recipient is given up only here, when the drones have shown their receipts.
func (s *sender) HandleState(id allhands.ID, pending allhands.Recipients, drones [2]mesh.NodeID) (isChanged bool) {
	m := s.findOpen(ID(id))
	if drones[0] != 0 && m.state == Queued {
		m.submissionState, m.heldBy = submissionHeld, drones
		s.advanceSubmission(m)
	}
	isComplete, hasRevocations := true, s.keyring.GetRevocationCount() > 0
	var revokedIndexes []int
	for index, recipient := range m.recipients {
		switch isPending := pending.Has(recipient); {
		case m.delivered.Has(index):
		case isPending && (!hasRevocations || !s.keyring.IsRevoked(recipient)):
			isComplete = false
		case isPending:
			isChanged, revokedIndexes = true, append(revokedIndexes, index)
		default:
			isChanged = true
			s.settleRecipient(m, index, true)
		}
	}
	s.recordRevoked(m, revokedIndexes)
	for _, index := range revokedIndexes {
		s.settleRecipient(m, index, false)
	}
	m.isCustodyUnavailable = m.isCustodyUnavailable || isComplete && len(pending) > 0
	if isChanged {
		s.advanceAfterReceipts(m)
	}
	return isChanged
}

// IsPending implements allhands.Outbox.
func (s *sender) IsPending(id allhands.ID, recipient mesh.NodeID) bool {
	return s.findOpen(ID(id)).isPendingFor(recipient)
}

func (m *outgoing) isPendingFor(recipient mesh.NodeID) bool {
	index, isAddressed := slices.BinarySearch(m.recipients, recipient)
	return isAddressed && !m.delivered.Has(index)
}

// HandleReceipt implements allhands.Outbox.
func (s *sender) HandleReceipt(id allhands.ID, recipient mesh.NodeID) {
	m := s.findOpen(ID(id))
	index, _ := slices.BinarySearch(m.recipients, recipient)
	s.settleRecipient(m, index, true)
	s.advanceAfterReceipts(m)
}

func (s *sender) advanceAfterReceipts(m *outgoing) {
	m.envelope = nil
	s.advanceSubmission(m)
	s.advanceFollowers(m)
	s.scheduleReport(&m.progressTimer, m.countUndelivered())
}

// settleRecipient records that the recipient of m at index has sent a receipt to the log, or else was revoked; see recordRevoked.
func (s *sender) settleRecipient(m *outgoing, index int, isDelivered bool) {
	recipient := m.recipients[index]
	if linkIndex := slices.IndexFunc(m.links, func(l *link) bool { return l.index == index }); linkIndex >= 0 {
		m.links[linkIndex].finish(isDelivered)
		return
	}
	s.outbox.recordDelivery(m, index)
	if s.outbox.backlogs.Len() > 0 {
		s.resumeBacklog(streamKey{m.lane, recipient})
	}
}

// HandleDelivery implements allhands.Inbox.
func (r *receiver) HandleDelivery(drone mesh.NodeID, delivery allhands.Delivery) {
	// Any drone may have delivered it, and this one may lack the receipt.
	offered := offer{age: delivery.Age.Duration, isAgeExact: delivery.Age.IsExact, isStale: true}
	if e, err := decodeEnvelope(delivery.Data); err != nil || r.takeEnvelope(replyTarget{id: drone, isLog: true}, e, offered, delivery.IsPredecessorDelivered) != nil {
		r.CountUnreadable("message_malformed")
	}
}

// Contains implements allhands.Inbox.
func (r *receiver) Contains(id allhands.ID) bool { return r.inbox.contains(ID(id)) }

// HandleOffer implements allhands.Inbox.
func (r *receiver) HandleOffer(drone mesh.NodeID, id allhands.ID, isUrgent bool) (isNeeded bool) {
	if r.inbox.contains(ID(id)) {
		r.sendReceipt(replyTarget{id: drone, isLog: true}, summary{recipient: r.Self.ID, id: ID(id)})
		return false
	}
	// Only the first blocked entry is delivered again, because the drone may by then have a receipt for its predecessor.
	if buffered := r.arrivals.findArrival(ID(id)); buffered != nil && buffered.isReceived && r.arrivals.findArrival(buffered.predecessor) != nil {
		buffered.heardAt = r.Clock.Now()
		return false
	}
	// A full inbox takes an ordinary message only within an allowance, or before an urgent one of its stream.
	return !r.inbox.isFull || isUrgent || r.arrivals.bufferedBytes < maxBufferedBytes/2
}
