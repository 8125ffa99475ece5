package message

import (
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

const (
	// custodianHorizon is how long the link to a custodian should last: until the receipt returns.
	custodianHorizon = time.Second
	// scoreJitter spreads messages over the drones whose links are about equally good.
	scoreJitter     = 0.02
	refusalInterval = 250 * time.Millisecond
	// unavailableAttempts is the number of failed submissions after which the sender delivers by itself.
	unavailableAttempts = 2
	// linkedTimeoutFactor lengthens the timeout while the link that took a submission is up. The link layer
	// then retransmits it, so a second copy would only add load.
	linkedTimeoutFactor = 6
)

// uplink is the sender's state of the submissions to drones.
type uplink struct {
	ordinary, urgent submissionQueue
	timer            timer.Timer
	pacer            pacer
}

type submissionQueue struct {
	waiting list.List // of *outgoing
	window
}

// submissionState is the step of a queued message on its way into custody:
//
//	blocked  → waiting   a predecessor is sent, stored or delivered
//	waiting  → inFlight  every predecessor is stored, delivered, or in flight to one drone; else → blocked
//	inFlight → held      two drones have it, but a predecessor is not yet stored
//	inFlight → failed    it is refused or times out, and its successors in flight → blocked
//	failed   → waiting   after a backoff
type submissionState uint8

const (
	submissionBlocked submissionState = iota
	submissionWaiting
	submissionInFlight
	submissionHeld
	submissionFailed
)

// submission is one message's progress toward custody.
type submission struct {
	submissionState      submissionState
	queue                *submissionQueue // that it waits in or is charged to
	element              *list.Element
	custodian            mesh.NodeID // that it was last sent to
	heldBy               [2]mesh.NodeID
	flight               flight // of the latest submission
	timedFrom            time.Duration
	submitTimer          timer.Timer
	triedDrones          []mesh.NodeID
	failureCount         int
	isCustodyUnavailable bool
}

func (m *outgoing) getChargeBytes() int { return len(m.Body) + summaryBytes*(1+len(m.Recipients)) }

// setSubmissionState leaves the present state. Only the caller's new state may need more.
func (s *sender) setSubmissionState(m *outgoing, state submissionState) {
	switch m.submissionState {
	case submissionWaiting:
		m.queue.waiting.Remove(m.element)
	case submissionInFlight:
		m.queue.endFlight(m.flight)
		if m.queue.waiting.Len() > 0 {
			s.timers.ScheduleWithin(&s.uplink.timer, 0)
		}
	}
	s.timers.Cancel(&m.submitTimer)
	m.submissionState, m.element = state, nil
	if state == submissionInFlight || state == submissionHeld { // the submission may have been that of an earlier run
		for l := range m.links.iterateValues() {
			l.task.resumeBackup(s.getBackupDelay())
		}
	}
}

// queueSubmission lets a blocked message be considered again.
func (s *sender) queueSubmission(m *outgoing) {
	if m.state != Queued || m.submissionState != submissionBlocked || len(m.recipients) == 0 {
		return
	}
	m.submissionState, m.queue = submissionWaiting, &s.uplink.ordinary
	if m.isUrgent {
		m.queue = &s.uplink.urgent
	}
	m.element = m.queue.waiting.PushBack(m)
	s.timers.ScheduleWithin(&s.uplink.timer, 0)
}

func (m *outgoing) isSmallAndUrgent() bool { return m.Urgent && fitsUrgentClass(len(m.Body)) }

// submitWaiting sends the waiting messages that the window has capacity for.
func (s *sender) submitWaiting() {
	if !s.hasCoverage() {
		s.timers.ScheduleAfter(&s.uplink.timer, coveragePollInterval)
		return
	}
	for _, queue := range []*submissionQueue{&s.uplink.urgent, &s.uplink.ordinary} {
		for queue.waiting.Len() > 0 {
			m := queue.waiting.Front().Value.(*outgoing)
			if (!m.isSmallAndUrgent() || queue.load >= queue.maxLoad+1) && !queue.isOpen(&s.uplink.timer) {
				break
			}
			if !m.isUrgent && !s.acquireToken() {
				break
			}
			if !s.submitMessage(m) {
				s.timers.ScheduleWithin(&s.uplink.timer, maxBurstAirtime)
				break
			}
		}
	}
}

// acquireToken reports whether the drones' throttle lets an ordinary message be submitted now.
func (s *sender) acquireToken() bool {
	delay := s.uplink.pacer.acquireToken(s.Clock.Now())
	if delay > 0 {
		s.Counters["message_throttled"]++
		s.timers.ScheduleWithin(&s.uplink.timer, delay)
	}
	return delay == 0
}

// listPipeline returns the predecessors of m that are not stored. It reports false unless one drone has
// just been sent all of them, which is then the only drone that would take m.
func (s *sender) listPipeline(m *outgoing) (predecessors []*outgoing, isOpen bool) {
	if m.blockedCount == 0 {
		return nil, true
	}
	for l := range m.links.iterateValues() {
		if l.previous == nil || l.previous.message.state != Queued || slices.Contains(predecessors, l.previous.message) {
			continue
		}
		earlier := l.previous.message
		predecessors = append(predecessors, earlier)
		isSent := earlier.submissionState == submissionInFlight && earlier.failureCount == 0 || earlier.submissionState == submissionHeld
		if !isSent || earlier.custodian != predecessors[0].custodian || len(predecessors) > custody.MaxPredecessors {
			return nil, false
		}
	}
	_, isLinked := s.network.GetLink(predecessors[0].custodian)
	return predecessors, isLinked
}

// submitMessage sends a waiting message, or blocks it. It reports false if the link's queue is full.
func (s *sender) submitMessage(m *outgoing) bool {
	predecessors, isOpen := s.listPipeline(m)
	if !isOpen {
		s.setSubmissionState(m, submissionBlocked)
		s.deliverAheadOfCustody(m)
		return true
	}
	if len(predecessors) > 0 {
		m.custodian = predecessors[0].custodian
	} else {
		m.custodian = s.chooseDrone(m.triedDrones)
	}
	e := m.getEnvelope(s.port)
	datagram := s.beginDatagram(kindSubmit).Duration(s.GetSustainedLag()).Size(len(predecessors))
	for _, earlier := range predecessors {
		datagram = appendID(datagram, earlier.id)
	}
	isUrgent := m.isUrgent && fitsUrgentClass(len(m.Body))
	if !s.sendDatagram(m.custodian, isUrgent, e.appendTo(datagram)) && s.hasQueue(m.custodian, isUrgent) {
		return false
	}
	s.Counters["message_submissions"]++
	s.setSubmissionState(m, submissionInFlight)
	m.queue.beginFlight(&m.flight, m.custodian, m.getChargeBytes())
	s.startSubmitTimer(m)
	for l := range m.links.iterateValues() {
		if l.next != nil {
			s.queueSubmission(l.next.message)
		}
	}
	return true
}

// startSubmitTimer starts the timeout of a message in flight, unless it waits for a predecessor's.
func (s *sender) startSubmitTimer(m *outgoing) {
	m.timedFrom = s.Clock.Now()
	if m.blockedCount == 0 {
		s.timers.ScheduleAfter(&m.submitTimer, s.getPath().timeout/2)
	}
}

func (s *sender) handleSubmitTimer(m *outgoing) {
	if m.submissionState == submissionFailed {
		s.retrySubmission(m)
		return
	}
	// A datagram whose link broke has been rerouted, and may still arrive.
	timeout := s.getPath().timeout
	if link, isLinked := s.network.GetLink(m.custodian); isLinked && link.UpTime <= m.flight.startedAt {
		timeout = max(timeout, 2*link.Timeout)
		if !m.isUrgent || link.IsBusy {
			timeout *= linkedTimeoutFactor
		}
		timeout += 2*link.QueueDelay + 3*link.GetAirtime(m.getChargeBytes())
	}
	if s.Clock.Now()-m.timedFrom < min(timeout<<min(m.failureCount/unavailableAttempts, 4), max(timeout, maxRetryInterval)) {
		s.timers.ScheduleAfter(&m.submitTimer, s.getPath().timeout/2)
		return
	}
	s.Counters["message_submission_timeouts"]++
	s.failSubmission(m, 0)
}

func (s *sender) handleRefusal(drone mesh.NodeID, id ID, cause string) {
	m := s.findOpen(id)
	if m == nil || m.submissionState != submissionInFlight || drone != m.custodian {
		return
	}
	m.detail = drone.String() + ": " + cause
	// Another drone is tried at once. So is the same one, if the message has been escalated since it was sent.
	if m.failureCount == 0 && len(s.network.GetDroneLinks()) > 1 || m.isUrgent && m.queue != &s.uplink.urgent {
		s.failSubmission(m, 0)
	} else {
		s.failSubmission(m, s.ComputeBackoff(refusalInterval, m.failureCount-1, maxRetryInterval))
	}
}

// failSubmission submits m again after delay.
func (s *sender) failSubmission(m *outgoing, delay time.Duration) {
	now := s.Clock.Now()
	if slices.Contains(m.triedDrones, m.custodian) {
		m.triedDrones = m.triedDrones[:0]
	}
	m.queue.reduceLimit(m.queue.maxLoad / 2)
	m.triedDrones, m.failureCount = append(m.triedDrones, m.custodian), m.failureCount+1
	s.setSubmissionState(m, submissionFailed)
	s.timers.ScheduleAfter(&m.submitTimer, delay)
	m.visitSuccessors(func(later *outgoing) bool {
		wasInFlight := later.submissionState == submissionInFlight
		if wasInFlight {
			s.setSubmissionState(later, submissionBlocked)
		}
		return wasInFlight
	})
	// Failures for lack of coverage say nothing about the drones, and congestion is no reason to add traffic.
	if linkCount := len(s.network.GetDroneLinks()); linkCount > 0 && s.uplink.pacer.getInterval(now) == 0 && m.failureCount >= min(unavailableAttempts, linkCount) && s.deliverWithoutCustody(m) {
		m.visitSuccessors(s.deliverWithoutCustody)
	}
}

func (s *sender) retrySubmission(m *outgoing) {
	if class := selectClass(m.isUrgent); !m.isSmallAndUrgent() && !s.TryRetry(class) {
		s.timers.ScheduleAfter(&m.submitTimer, s.ComputeBackoff(s.GetRetryDelay(class), m.failureCount, maxRetryInterval))
		return
	}
	s.setSubmissionState(m, submissionBlocked)
	s.queueSubmission(m)
}

// visitSuccessors calls visit with each direct successor of m, and goes on from those for which it returns true.
func (m *outgoing) visitSuccessors(visit func(*outgoing) bool) {
	for pending := []*outgoing{m}; len(pending) > 0; pending = pending[1:] {
		for l := range pending[0].links.iterateValues() {
			if l.next != nil && visit(l.next.message) {
				pending = append(pending, l.next.message)
			}
		}
	}
}

// deliverWithoutCustody makes the sender responsible for m while its submission goes on. It reports
// whether that is new.
func (s *sender) deliverWithoutCustody(m *outgoing) bool {
	if m.isCustodyUnavailable || m.state != Queued {
		return false
	}
	m.isCustodyUnavailable = true
	for l := range m.links.iterateValues() {
		if !m.isAllHands() {
			l.task.takeResponsibility(0)
		}
	}
	if m.links.valueCount == 0 {
		s.timers.ScheduleAfter(&m.progressTimer, 0)
	}
	return true
}

// deliverAheadOfCustody serves the recipients of a blocked message that are not the cause of its wait.
func (s *sender) deliverAheadOfCustody(m *outgoing) {
	for l := range m.links.iterateValues() {
		if l.previous == nil && !m.isAllHands() {
			l.task.takeResponsibility(0)
		}
	}
}

// escalateSubmissions gives the urgent reserves to every message that must be stored before m can be.
func (s *sender) escalateSubmissions(m *outgoing) {
	for pending := []*outgoing{m}; len(pending) > 0; pending = pending[1:] {
		for l := range pending[0].links.iterateValues() {
			if l.previous == nil || l.previous.message.state != Queued || l.previous.message.isUrgent {
				continue
			}
			earlier := l.previous.message
			earlier.isUrgent, earlier.envelope, pending = true, nil, append(pending, earlier)
			if earlier.submissionState == submissionWaiting || earlier.submissionState == submissionFailed {
				earlier.failureCount = 0
				s.setSubmissionState(earlier, submissionBlocked)
				s.queueSubmission(earlier)
			}
		}
	}
}

// chooseDrone returns the drone with the best link, preferring those not in tried. There must be coverage.
func (s *sender) chooseDrone(tried []mesh.NodeID) mesh.NodeID {
	best, bestScore := mesh.NodeID(0), math.Inf(-1)
	links := s.network.GetDroneLinks()
	for index := range links {
		candidate := &links[index]
		id := candidate.Peer.ID
		score := scoreJitter*s.Random.Float64() - candidate.Loss/4 - candidate.QueueDelay.Seconds()
		switch {
		case slices.Contains(tried, id):
			score -= 4
		case candidate.IsSuspect:
			score -= 0.75
		}
		if score+1 <= bestScore {
			continue // even a certain survival would not win
		}
		score += s.network.PredictSurvival(id, custodianHorizon)
		if score > bestScore {
			best, bestScore = id, score
		}
	}
	return best
}
