package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// transmission is the sender's volatile state of an open message.
type transmission struct {
	links       []*link // of the undelivered recipients, ascending
	isUrgent    bool    // urgent itself, or escalated by a later urgent message
	hasPriority bool    // see priority.go
	queuedAt    time.Duration
	envelope    *envelope
	submission
	receiptQuery
	logState
	progressTimer timer.Timer
	repeatTimer   timer.Timer
}

// sender drives queued messages to Stored and Delivered.
//
// A message normally travels once, to its custodian. The sender also delivers it itself when it is urgent,
// when no drone takes it, or when it has had no receipt for a while.
type sender struct {
	*port
	outbox          *outbox
	inbox           *inbox
	dispatcher      *dispatcher
	runs            runAnnouncer
	uplink          uplink
	directory       directoryQuery
	tails           map[streamKey]*link
	logTails        map[string]*outgoing // the latest open all-hands message of each lane
	buildNotice     NoticeBuilder
	notified        ordered.Map[noticeKey, bool] // by recordRevoked in this run
	buildLossNotice NoticeBuilder
	buildRepeatBody RepeatBuilder
	receiptFloodAt  time.Duration // before which queryCustodian does not flood
	directAt        time.Duration // of the next pass of deliverDirectly

	priorityContentType string // see EndpointConfig
}

func newSender(p *port, box *outbox, received *inbox) *sender {
	s := &sender{port: p, outbox: box, inbox: received, receiptFloodAt: p.Clock.Now(), tails: map[streamKey]*link{}, logTails: map[string]*outgoing{}, buildNotice: buildNoNotice, buildLossNotice: buildNoNotice}
	s.dispatcher = &dispatcher{port: p, isReachable: s.directory.isReachable, onProbe: s.queryCustodian, onProbeSkipped: s.queryDirectory, onRevoked: s.settleRevoked}
	s.uplink.timer.Fire, s.uplink.refusedUntil, s.directory.nextAt = s.submitWaiting, p.Clock.Now(), p.Clock.Now()
	s.uplink.senderCredit = senderCredit{credit: initialSenderCredit, waitedAt: p.Clock.Now() - time.Hour}
	s.uplink.ordinary.window, s.uplink.urgent.window = newWindow(p), newWindow(p)
	s.runs = runAnnouncer{port: p, store: box.store, answeredAt: mesh.Never}
	s.buildRepeatBody, s.directAt = getOriginalBody, p.Clock.Now()
	return s
}

// startRecovered transmits the messages of earlier runs.
func (s *sender) startRecovered() {
	box := s.outbox
	for _, m := range box.open.All() {
		if m.isRepeatable {
			m.BuildRepeatBody = func(ID) []byte { return s.buildRepeatBody(box.getStatus(m)) }
			box.recoverRepeatRecipients(m)
		}
		s.startMessage(m)
	}
	if len(box.byLostStream) > 0 {
		s.timers.ScheduleAfter(&timer.Timer{Fire: s.repeatBlocked}, 0)
	}
	for key := range box.backlogs.All() {
		s.resumeBacklog(key)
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
	s.outbox.notifyObservers(m)
	if s.keyring.IsRevoked(s.Self.ID) {
		s.handleOwnRevocation()
	}
}

// startMessage appends a durable message to its recipients' streams and begins to transmit it.
func (s *sender) startMessage(m *outgoing) {
	if s.isUnsendable(m) {
		m.progressTimer.Fire = func() { s.rejectUnsendable(m) }
		s.timers.ScheduleAfter(&m.progressTimer, 0) // the builder of the notice is set before the first tick
		return
	}
	m.isUrgent, m.queuedAt, m.isCustodyUnavailable = m.Urgent, s.Clock.Now(), len(m.recipients) == 0
	m.progressTimer.Fire, m.submitTimer.Fire = func() { s.reportProgress(m) }, func() { s.handleSubmitTimer(m) }
	if m.isAllHands() {
		s.publishMessage(m)
	}
	for index := range m.recipients {
		if !m.delivered.Has(index) && s.needsLink(m, index) {
			s.addLink(m, index)
		}
	}
	s.followPredecessors(m)
	s.startPriority(m)
	if m.countUndelivered() == 0 {
		s.timers.ScheduleAfter(&m.progressTimer, 0)
	}
	if m.state != Queued {
		s.resumeBackups(m)
		return
	}
	if m.BuildRepeatBody != nil {
		m.repeatTimer.Fire = func() { s.repeatIfRefused(m) }
		s.timers.ScheduleAfter(&m.repeatTimer, lateRepeatDelay)
	}
	if m.Urgent && !s.isHeldInBurst(m) {
		s.escalatePredecessors(m)
	}
	s.inheritBypass(m)
	s.advanceSubmission(m)
}

// findOpen returns the transmitted, unfinished message id, or nil.
func (s *sender) findOpen(id ID) *outgoing {
	if m := s.outbox.open.Get(id.Sequence); m != nil && m.id == id && m.state != Pending {
		return m
	}
	return nil
}

func (s *sender) handleProgress(drone mesh.NodeID, progress report) {
	m := s.findOpen(progress.id)
	if m == nil || !drone.IsDrone() {
		return
	}
	s.adoptFeedbackTimeout(drone, progress.feedbackTimeout)
	if s.takeGrant(drone, progress.grant); !m.isUrgent {
		s.resumeCustody()
	}
	if progress.partner.IsDrone() && progress.partner != drone && m.state == Queued && m.submissionState != submissionHeld {
		s.handleAcknowledgement(m, drone, progress.partner)
	}
	for _, l := range slices.Clone(m.links) {
		if progress.delivered.Has(l.index) {
			s.recordReceiptTime(m)
			l.finish(true)
		}
	}
	if m.allowsPostponement && drone == m.custodian && progress.partner == 0 && m.countUndelivered() == 0 {
		s.skipAcknowledgement(m)
	}
}

// skipAcknowledgement finishes m, whose drone has delivered it and makes no copy.
func (s *sender) skipAcknowledgement(m *outgoing) {
	if m.submissionState == submissionInFlight {
		s.RecordSuccess(false)
		m.queue.recordLatency(m.flight, m.queue.waiting.Len() > 0)
	}
	m.isCustodyUnavailable = true
	s.timers.ScheduleAfter(&m.progressTimer, 0)
}

// markStored makes m Stored. Two drones hold it, and its predecessors are stored or delivered.
func (s *sender) markStored(m *outgoing) {
	s.Counters["message_acknowledged"]++
	s.outbox.beginChange(m)
	m.state, m.drones, m.detail = Stored, m.heldBy, ""
	m.envelope = nil // a backlog would otherwise take twice the memory
	s.outbox.saveProgress(m)
	s.advanceSuccessors(m)
	s.advanceFollowers(m)
	s.scheduleReport(&m.progressTimer, m.countUndelivered())
}

// reportProgress saves new receipts, and finishes a delivered message unless its acknowledgement
// is still expected. One for this handheld alone waits for no drone.
func (s *sender) reportProgress(m *outgoing) {
	isLocal := !m.isAllHands() && len(m.deferred) == 0 && slices.Equal(m.recipients, []mesh.NodeID{s.Self.ID})
	switch {
	case m.countUndelivered() > 0:
		s.outbox.saveProgress(m)
	case m.state == Stored || isLocal || m.isCustodyUnavailable || s.Clock.Now()-m.queuedAt > max(time.Second, 4*s.getPath().timeout):
		// Custody for a backlog that is already delivered would only prolong the congestion.
		s.finishMessage(m)
	default:
		s.timers.ScheduleAfter(&m.progressTimer, progressInterval)
	}
}

func (s *sender) stopTransmission(m *outgoing) {
	for _, l := range m.links {
		l.cancel()
	}
	s.setSubmissionState(m, submissionBlocked)
	s.withdrawMessage(m)
	s.timers.Cancel(&m.progressTimer)
	m.transmission = transmission{logState: logState{earlierInLog: m.earlierInLog}}
}

func (s *sender) finishMessage(m *outgoing) {
	s.stopTransmission(m)
	s.outbox.beginChange(m)
	m.state, m.detail = Delivered, ""
	if m.isSenderRevoked || len(m.abandoned) > 0 || m.isMissedByAll(m.revokedCount) {
		m.state = Rejected
	}
	s.outbox.retireMessage(m)
}
