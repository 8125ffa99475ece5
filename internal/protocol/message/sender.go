package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// senderDelay plus three timeouts is how long a sender leaves a message to its custodians.
	senderDelay = 2500 * time.Millisecond
	// backlogAge is the time after which a delivered message no longer waits for its acknowledgement.
	backlogAge = time.Second
	// floodRepairDelay is when the recipients of an all-hands message with no receipt get a unicast.
	floodRepairDelay = floodReceiptSpread + 500*time.Millisecond
	refloodInterval  = 400 * time.Millisecond
	maxFloodCount    = 3
)

// transmission is the sender's volatile state of an open message.
type transmission struct {
	links sparseSlice[link] // by recipient index; nil once delivered
	// blockedCount is the number of links whose predecessor is neither stored nor delivered.
	blockedCount int
	isUrgent     bool // urgent itself, or escalated by a later urgent message
	queuedAt     time.Duration
	envelope     *envelope
	submission
	floodCount    int
	floodTimer    timer.Timer
	progressTimer timer.Timer
}

// link is an undelivered message in the doubly linked list of one recipient's stream.
type link struct {
	message        *outgoing
	index          int
	previous, next *link
	task           *task
}

func (l *link) getRecipient() mesh.NodeID { return l.message.recipients[l.index] }

func (l *link) getStreamKey() streamKey { return streamKey{l.message.lane, l.getRecipient()} }

// getPredecessor returns the zero ID for a nil link.
func (l *link) getPredecessor() ID {
	if l == nil || l.previous == nil {
		return ID{}
	}
	return l.previous.message.id
}

// sender drives queued messages to Stored and Delivered.
//
// A message normally travels once, to its custodian. The sender also delivers it itself when it is urgent,
// when no drone takes it, or when it has had no receipt for a while.
type sender struct {
	*port
	outbox      *outbox
	dispatcher  *dispatcher
	uplink      uplink
	tails       map[streamKey]*link
	observers   []func(Status)
	onAbandoned func(last Status, recipient mesh.NodeID)
}

func newSender(p *port, box *outbox) *sender {
	s := &sender{port: p, outbox: box, tails: map[streamKey]*link{}, onAbandoned: func(Status, mesh.NodeID) {}}
	s.dispatcher = newDispatcher(p, s)
	s.uplink.timer.Fire = s.submitWaiting
	s.uplink.ordinary.window, s.uplink.urgent.window = newWindow(p), newWindow(p)
	for _, m := range box.open.All() {
		s.startMessage(m)
	}
	for key := range box.backlogs.All() {
		s.resumeBacklog(key)
	}
	return s
}

// notifyObservers reports the new state of m, unless deferred recipients keep it Queued.
func (s *sender) notifyObservers(m *outgoing) {
	if status := s.outbox.getStatus(m); status.State == m.state {
		for _, observer := range s.observers {
			observer(status)
		}
	}
}

func (s *sender) handleWritten(m *outgoing) {
	if m.state == Queued {
		s.Counters["message_queued"]++
		s.startMessage(m)
	}
	for _, recipient := range m.listAllRecipients() {
		s.resumeBacklog(streamKey{m.lane, recipient})
	}
	s.notifyObservers(m)
	if s.keyring.IsRevoked(s.Self.ID) {
		s.handleOwnRevocation()
	}
}

// startMessage appends a durable message to its recipients' streams and begins to transmit it.
func (s *sender) startMessage(m *outgoing) {
	m.isUrgent, m.queuedAt, m.isCustodyUnavailable = m.Urgent, s.Clock.Now(), len(m.recipients) == 0
	m.progressTimer.Fire, m.submitTimer.Fire = func() { s.reportProgress(m) }, func() { s.handleSubmitTimer(m) }
	for index, recipient := range m.recipients {
		if m.delivered.Has(index) {
			continue
		}
		l := &link{message: m, index: index, previous: s.tails[streamKey{m.lane, recipient}]}
		m.links.setValue(index, l)
		s.tails[l.getStreamKey()] = l
		// The dispatcher would escalate only the messages of this incarnation.
		for earlier := l.previous; m.Urgent && earlier != nil && !earlier.task.isUrgent; earlier = earlier.previous {
			earlier.task.escalatePriority()
		}
		s.addTask(l)
		if l.previous == nil {
			continue
		}
		l.previous.next = l
		if l.previous.message.state == Queued {
			m.blockedCount++
		}
	}
	if m.isAllHands() && m.state == Queued && len(m.recipients) > 0 {
		m.floodTimer.Fire = func() { s.floodMessage(m) }
		s.timers.ScheduleAfter(&m.floodTimer, 0)
	}
	if m.Urgent && m.state == Queued {
		s.escalateSubmissions(m)
	}
	// Only the next message of a stream waits in the queue, so the streams take turns.
	if _, isOpen := s.listPipeline(m); isOpen {
		s.queueSubmission(m)
	} else {
		s.deliverAheadOfCustody(m)
	}
	if m.links.valueCount == 0 {
		s.timers.ScheduleAfter(&m.progressTimer, 0)
	}
}

func (s *sender) addTask(l *link) {
	m := l.message
	added, delay := &task{id: m.id, payload: m, index: l.index, isUrgent: m.Urgent}, time.Duration(0)
	switch {
	case l.getRecipient() == s.Self.ID:
	case m.isAllHands():
		added.isFlooded = true
		delay = floodRepairDelay + s.getPath().timeout - minPathTimeout + s.drawDelay(time.Duration(len(m.recipients))*spreadPerRecipient)
	case !m.Urgent || m.isContentLost:
		added.isBackup, added.isSuspended, delay = true, m.state == Queued, s.getBackupDelay()
	}
	l.task = s.dispatcher.addTask(l.getRecipient(), delay, added)
}

func (s *sender) getBackupDelay() time.Duration { return senderDelay + 3*s.getPath().timeout }

// getSummary implements payload.
func (m *outgoing) getSummary(index int, _ mesh.NodeID) (predecessor ID, sizeBytes int) {
	return m.links.getValue(index).getPredecessor(), len(m.Body)
}

// getEnvelope implements payload. It names the predecessors that are undelivered now.
func (m *outgoing) getEnvelope(p *port) *envelope {
	if m.envelope != nil || m.isContentLost {
		return m.envelope
	}
	e := &envelope{id: m.id, urgent: m.isUrgent}
	var common *outgoing // the predecessor of the recipients that get no slot
	if m.hasAudience() {
		e.audience, e.isUnicast = compressIDs(m.recipients), !m.isAllHands()
		for l := range m.links.iterateValues() {
			if l.getPredecessor().Sequence > e.predecessor.Sequence && l.previous.message.hasAudience() {
				common, e.predecessor = l.previous.message, l.getPredecessor()
			}
		}
	}
	for index, recipient := range m.recipients {
		predecessor := m.links.getValue(index).getPredecessor()
		if m.hasAudience() && (predecessor == e.predecessor || predecessor == (ID{}) && common.isAddressedTo(recipient)) {
			continue
		}
		e.slots = append(e.slots, slot{recipient: recipient, predecessor: predecessor})
	}
	p.sealEnvelope(e, m)
	m.envelope = e
	return e
}

// floodMessage broadcasts an all-hands message: twice if it is urgent, and again while no receipt has come.
func (s *sender) floodMessage(m *outgoing) {
	if m.links.valueCount < len(m.recipients) && (!m.Urgent || m.floodCount >= 2) {
		return
	}
	if s.network.Flood(mesh.ProtocolMessage, selectClass(m.Urgent), m.getEnvelope(s.port).appendTo(s.beginDatagram(kindFlood))) {
		s.Counters["message_floods"]++
		m.floodCount++
	}
	if m.floodCount < maxFloodCount {
		s.timers.ScheduleAfter(&m.floodTimer, refloodInterval)
	}
}

// findOpen returns the transmitted, unfinished message id, or nil.
func (s *sender) findOpen(id ID) *outgoing {
	if m := s.outbox.open.Get(id.Sequence); m != nil && m.id == id && m.state != Pending {
		return m
	}
	return nil
}

// recordReceipt implements dispatcherOwner.
func (s *sender) recordReceipt(t *task) {
	switch carried := t.payload.(type) {
	case *deferredMessage:
		s.finishDeferred(t, carried, true)
	case *outgoing:
		s.recordDeliveryThrough(carried.links.getValue(t.index))
	}
}

// abandonTask implements dispatcherOwner. It removes the revoked handheld from every message of the stream of t.
func (s *sender) abandonTask(t *task) {
	recipient := t.destination.id
	switch carried := t.payload.(type) {
	case *deferredMessage:
		s.finishDeferred(t, carried, false)
		s.onAbandoned(s.outbox.getStatus(carried.message), recipient)
	case *outgoing:
		tail := s.tails[streamKey{carried.lane, recipient}]
		for l := tail; l != nil; l = l.previous {
			m := l.message
			m.revoked, m.revokedCount = slices.Sorted(slices.Values(append(m.revoked, recipient))), m.revokedCount+1
			m.isCustodyUnavailable = m.isCustodyUnavailable || m.links.valueCount == 1
		}
		s.recordDeliveryThrough(tail)
		s.onAbandoned(s.outbox.getStatus(tail.message), recipient)
	}
}

// handleProbe implements dispatcherOwner. A custodian may have a receipt whose report was lost, and that
// a recipient which has left or is beyond a partition cannot repeat.
func (s *sender) handleProbe(t *task) {
	if m, isOpen := t.payload.(*outgoing); isOpen && m.state == Stored {
		t.destination.announceTasks(m.drones[s.Random.IntN(len(m.drones))], []*task{t})
	}
}

// handleBlocked tells a recipient that has lost its disk not to wait for predecessor, if every earlier
// message is known to be delivered.
func (s *sender) handleBlocked(recipient mesh.NodeID, id, predecessor ID) {
	blocked := s.dispatcher.findTask(recipient, id)
	if blocked == nil {
		return
	}
	if awaited, _ := blocked.payload.getSummary(blocked.index, recipient); awaited == (ID{}) && predecessor.Sender.ID == s.Self.ID && predecessor.Sequence < id.Sequence {
		s.sendMark(recipient, predecessor)
	}
}

func (s *sender) handleProgress(drone mesh.NodeID, id ID, partner mesh.NodeID, delivered wire.Bitmap) {
	m := s.findOpen(id)
	if m == nil {
		return
	}
	if partner.IsDrone() && partner != drone && m.state == Queued && m.submissionState != submissionHeld {
		s.RecordSuccess(m.failureCount > 0)
		if m.submissionState == submissionInFlight && m.failureCount == 0 {
			m.queue.recordLatency(m.flight, m.queue.waiting.Len() > 0)
		}
		s.setSubmissionState(m, submissionHeld)
		m.custodian, m.heldBy = drone, [2]mesh.NodeID{drone, partner}
		if m.blockedCount == 0 {
			s.markStored(m)
		}
	}
	for index := range m.recipients {
		if delivered.Has(index) && !m.delivered.Has(index) {
			s.recordDeliveryThrough(m.links.getValue(index))
		}
	}
}

// markStored makes m Stored. Two drones hold it, and its predecessors are stored or delivered.
func (s *sender) markStored(m *outgoing) {
	s.Counters["message_acknowledged"]++
	m.state, m.drones, m.detail = Stored, m.heldBy, ""
	if !m.isAllHands() {
		m.envelope = nil // a backlog would otherwise take twice the memory
	}
	s.notifyObservers(m)
	for l := range m.links.iterateValues() {
		s.unblockSuccessor(l.next)
	}
	s.scheduleReport(m)
}

// unblockSuccessor records that the predecessor of l, which may be nil, is no longer merely queued.
func (s *sender) unblockSuccessor(l *link) {
	if l == nil {
		return
	}
	m := l.message
	m.blockedCount--
	switch {
	case m.state != Queued:
	case m.submissionState == submissionHeld && m.blockedCount == 0:
		s.markStored(m)
	case m.submissionState == submissionInFlight:
		s.startSubmitTimer(m)
	default:
		s.queueSubmission(m)
	}
}

func (s *sender) scheduleReport(m *outgoing) {
	if m.links.valueCount > 0 {
		s.timers.ScheduleWithin(&m.progressTimer, progressInterval)
	} else {
		s.timers.ScheduleAfter(&m.progressTimer, 0)
	}
}

// recordDeliveryThrough applies a receipt, which covers last and everything before it in its stream.
func (s *sender) recordDeliveryThrough(last *link) {
	head := last
	for head.previous != nil {
		head = head.previous
	}
	for isDone := false; !isDone; {
		next := head.next
		isDone = head == last
		s.recordDelivery(head)
		head = next
	}
}

// recordDelivery removes the first link of a stream.
func (s *sender) recordDelivery(head *link) {
	m, next := head.message, head.next
	s.outbox.recordDelivery(m, head.index)
	m.links.deleteValue(head.index)
	head.task.cancel()
	head.task, head.next = nil, nil
	if next == nil {
		delete(s.tails, head.getStreamKey())
		s.resumeBacklog(head.getStreamKey())
	} else {
		next.previous, next.message.envelope = nil, nil
		if m.state == Queued {
			s.unblockSuccessor(next)
		}
	}
	s.scheduleReport(m)
}

// reportProgress saves new receipts, and finishes a delivered message unless its acknowledgement
// is still expected.
func (s *sender) reportProgress(m *outgoing) {
	if m.isAllHands() && m.state == Stored {
		// The receipts of a flood come to the sender, so the custodians learn of them here.
		for _, drone := range m.drones {
			s.sendProgress(drone, false, m.id, 0, m.delivered, 0)
		}
	}
	switch {
	case m.links.valueCount > 0:
		s.outbox.saveProgress(m)
	case m.state == Stored || m.isCustodyUnavailable || s.Clock.Now()-m.queuedAt > max(backlogAge, 4*s.getPath().timeout):
		// Custody for a backlog that is already delivered would only prolong the congestion.
		s.finishMessage(m)
	default:
		s.timers.ScheduleAfter(&m.progressTimer, progressInterval)
	}
}

func (s *sender) finishMessage(m *outgoing) {
	s.setSubmissionState(m, submissionBlocked)
	s.timers.Cancel(&m.floodTimer)
	s.timers.Cancel(&m.progressTimer)
	m.state, m.detail, m.transmission = Delivered, "", transmission{}
	otherCount := len(m.recipients) + len(m.deferred)
	if m.isAddressedTo(s.Self.ID) {
		otherCount--
	}
	if m.revokedCount > 0 && m.revokedCount >= otherCount {
		m.state = Rejected
	}
	s.outbox.retireMessage(m)
	s.notifyObservers(m)
}

// handleOwnRevocation rejects the messages that can no longer leave this handheld. Stored ones stay open,
// because the drones still deliver them.
func (s *sender) handleOwnRevocation() {
	for _, m := range s.outbox.open.All() {
		if m.state == Pending {
			continue
		}
		for l := range m.links.iterateValues() {
			l.task.cancel()
		}
		s.setSubmissionState(m, submissionBlocked)
		s.timers.Cancel(&m.floodTimer)
		s.timers.Cancel(&m.progressTimer)
		m.transmission = (transmission{})
		if m.state == Queued {
			m.state, m.isSenderRevoked = Rejected, true
			s.outbox.retireMessage(m)
			s.notifyObservers(m)
		}
	}
	clear(s.tails)
}
