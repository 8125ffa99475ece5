package message

import (
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

const (
	// scoreJitter spreads messages over the drones whose links are about equally good.
	scoreJitter = 0.02
	// linkedTimeoutFactor lengthens the timeout while the link that took a submission is up. The link layer
	// then retransmits it, so a second copy would only add load.
	linkedTimeoutFactor = 6
	// Congestion explains the first contendedTimeoutCount timeouts on a contended channel.
	contendedTimeoutCount = 3
)

// uplink is the sender's state of the submissions to drones.
type uplink struct {
	ordinary, urgent submissionQueue
	timer            timer.Timer
	senderCredit
	near               nearRecipients
	hasBypassedCustody bool          // see resumeCustody
	refusedUntil       time.Duration // refusalLifetime after a drone last had no capacity for an urgent submission
}

type submissionQueue struct {
	waiting list.List // of *outgoing
	window
}

// submissionState is the step of a queued message on its way into custody:
//
//	blocked  → waiting   every predecessor is stored, delivered, or in flight to one drone
//	waiting  → inFlight  the window has capacity, and that still holds; else → blocked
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
	failureCount         int
	timeoutCount         int // the failures that were not refusals
	isCustodyUnavailable bool
	failedHead           *outgoing // whose failed submission has set isCustodyUnavailable: this message or an earlier one
	allowsPostponement   bool      // the latest submission let the drone postpone it and its copy
	isWaitReported       bool      // by the drone at which it waits
}

func (m *outgoing) getChargeBytes() int { return len(m.Body) + summaryBytes*(1+len(m.Recipients)) }

// setSubmissionState leaves the present state. Only the caller's new state may need more.
func (s *sender) setSubmissionState(m *outgoing, state submissionState) {
	switch m.submissionState {
	case submissionWaiting:
		m.queue.waiting.Remove(m.element)
	case submissionInFlight:
		m.queue.endFlight(m.flight)
		if m.queue == &s.uplink.ordinary {
			s.uplink.inFlightCount, m.isWaitReported = s.uplink.inFlightCount-1, false
			s.uplink.near.flights = slices.DeleteFunc(s.uplink.near.flights, func(other *outgoing) bool { return other == m })
		}
		if m.queue.waiting.Len() > 0 {
			s.timers.ScheduleWithin(&s.uplink.timer, 0)
		}
	}
	s.timers.Cancel(&m.submitTimer)
	m.submissionState, m.element = state, nil
}

// advanceSubmission is called for a new message, and when one of its predecessors is sent, stored or delivered.
// Only the next message of a stream waits in the queue, so the streams take turns.
func (s *sender) advanceSubmission(m *outgoing) {
	switch {
	case m.state != Queued || len(m.recipients) == 0:
	case m.submissionState == submissionInFlight:
		s.startSubmitTimer(m)
	case m.submissionState == submissionHeld && len(m.listPredecessors()) == 0:
		s.markStored(m)
	case m.submissionState != submissionBlocked || m.isAllHands():
	case s.canPipeline(m.listPredecessors()):
		m.submissionState, m.queue = submissionWaiting, &s.uplink.ordinary
		if m.isUrgent {
			m.queue = &s.uplink.urgent
		}
		s.enqueueSubmission(m)
		if m.isRepeat() && m.isSmallAndUrgent() {
			m.queue.waiting.MoveToFront(m.element) // the predecessors of its original may fill the window
		}
		s.timers.ScheduleWithin(&s.uplink.timer, 0)
	default:
		// The recipients that are not the cause of the wait get the message from the sender.
		for _, l := range m.links {
			if l.previous == nil {
				l.takeResponsibility(0)
			}
		}
	}
}

func (s *sender) advanceSuccessors(m *outgoing) {
	for _, later := range m.listSuccessors() {
		s.advanceSubmission(later)
	}
}

// restartSubmission takes m out of its present state, and lets it be considered again.
func (s *sender) restartSubmission(m *outgoing) {
	s.setSubmissionState(m, submissionBlocked)
	s.advanceSubmission(m)
}

func (m *outgoing) isSmallAndUrgent() bool { return m.Urgent && fitsUrgentClass(len(m.Body)) }

// submitWaiting sends the waiting messages that the window has capacity for.
func (s *sender) submitWaiting() {
	if !s.hasCoverage() {
		s.uplink.credit = min(s.uplink.credit, initialSenderCredit)
		s.timers.ScheduleAfter(&s.uplink.timer, mesh.IdleTickInterval)
		return
	}
	for _, queue := range []*submissionQueue{&s.uplink.urgent, &s.uplink.ordinary} {
		for queue.waiting.Len() > 0 {
			m := queue.waiting.Front().Value.(*outgoing)
			if (!m.isSmallAndUrgent() && (!m.hasPriority || m.isUrgent) || queue.load >= queue.maxLoad+1) && !queue.isOpen(&s.uplink.timer) {
				break
			}
			if !m.isUrgent && !s.runs.isRunSettled() {
				s.timers.ScheduleWithin(&s.uplink.timer, mesh.TickInterval)
				break
			}
			isNear := !m.isUrgent && !s.hasCredit(m)
			if isNear {
				m = s.findNearSubmission(&queue.waiting)
			}
			if m == nil || !m.isUrgent && s.isAccessCollapsed() {
				break
			}
			if !s.submitMessage(m) {
				s.timers.ScheduleWithin(&s.uplink.timer, maxBurstAirtime)
				break
			}
			if isNear && m.submissionState == submissionInFlight {
				s.uplink.near.flights = append(s.uplink.near.flights, m)
			}
		}
	}
}

// canPipeline reports whether one drone has just been sent all of predecessors. It is then the only one that
// would take their successor.
func (s *sender) canPipeline(predecessors []*outgoing) bool {
	for _, earlier := range predecessors {
		isSent := earlier.submissionState == submissionInFlight || earlier.submissionState == submissionHeld
		_, isLinked := s.network.GetLink(earlier.custodian)
		if !isSent || !isLinked || earlier.custodian != predecessors[0].custodian {
			return false
		}
	}
	return len(predecessors) <= custody.MaxPredecessors
}

// submitMessage sends a waiting message, or blocks it. It reports false if the link's queue is full.
func (s *sender) submitMessage(m *outgoing) bool {
	predecessors := m.listPredecessors()
	switch {
	case !s.canPipeline(predecessors):
		s.restartSubmission(m)
		return true
	case len(predecessors) > 0:
		m.custodian = predecessors[0].custodian
	default:
		m.custodian = s.chooseDrone(m.custodian, m.failureCount)
	}
	m.allowsPostponement = !m.isUrgent && s.network.GetChannel(m.custodian).ID != 0
	expectsWait := s.expectsWait(m)
	flags := encodeFlag(m.allowsPostponement, submitIsShared) | encodeFlag(expectsWait, submitExpectsWait) | encodeFlag(m.hasPriority, submitHasPriority)
	datagram := s.beginDatagram(kindSubmit).Duration(s.GetSustainedLag()).Duration(s.Clock.Now() - m.queuedAt).Byte(flags).Size(len(predecessors))
	for _, earlier := range predecessors {
		datagram = appendID(datagram, earlier.id)
	}
	// A priority message must not overtake a predecessor in the link's ordinary queue, which the drone would not know to admit.
	isUrgent := m.isUrgent && fitsUrgentClass(len(m.Body)) || m.hasPriority && len(predecessors) == 0 && s.takePriorityBudget(m.custodian, m.getChargeBytes())
	if !s.sendDatagram(m.custodian, isUrgent, s.getEnvelope(m).appendTo(datagram)) && s.hasQueue(m.custodian, isUrgent) {
		return false
	}
	s.Counters["message_submissions"]++
	s.deliverLogPredecessors(m)
	s.setSubmissionState(m, submissionInFlight)
	if m.queue == &s.uplink.ordinary {
		s.uplink.inFlightCount++
	}
	m.queue.beginFlight(&m.flight, m.custodian, m.getChargeBytes(), m.isUrgent)
	s.startSubmitTimer(m)
	if s.resumeBackups(m); expectsWait {
		s.beginWait(m)
	}
	s.advanceSuccessors(m)
	return true
}

// startSubmitTimer starts the timeout of a message in flight, unless it waits for a predecessor's. A held one has none.
func (s *sender) startSubmitTimer(m *outgoing) {
	m.timedFrom = s.Clock.Now()
	if !slices.ContainsFunc(m.listPredecessors(), func(earlier *outgoing) bool { return earlier.submissionState != submissionHeld }) {
		s.timers.ScheduleAfter(&m.submitTimer, s.getPath().timeout/2)
	}
}

// handleAcknowledgement records that drone and partner have m. The submission may have been that of an earlier run.
func (s *sender) handleAcknowledgement(m *outgoing, drone, partner mesh.NodeID) {
	s.RecordSuccess(m.failureCount > 0)
	if m.submissionState == submissionInFlight && m.failureCount == 0 {
		m.queue.recordLatency(m.flight, m.queue.waiting.Len() > 0)
	}
	s.setSubmissionState(m, submissionHeld)
	m.custodian, m.heldBy = drone, [2]mesh.NodeID{drone, partner}
	s.resumeBackups(m)
	if s.advanceSubmission(m); m.state == Queued {
		s.advanceSuccessors(m)
	}
}

func (s *sender) handleSubmitTimer(m *outgoing) {
	if class := selectClass(m.isUrgent); m.submissionState == submissionFailed {
		if m.isSmallAndUrgent() || s.TryRetry(class) {
			s.restartSubmission(m)
		} else {
			s.timers.ScheduleAfter(&m.submitTimer, s.ComputeBackoff(s.GetRetryDelay(class), m.failureCount, maxRetryInterval))
		}
		return
	}
	// A datagram whose link broke has been rerouted, and may still arrive.
	timeout, isInOnlyLink := s.getPath().timeout, false
	link, isLinked := s.network.GetLink(m.custodian)
	isSameLink := isLinked && link.UpTime <= m.flight.startedAt
	if isSameLink {
		timeout = max(timeout, 2*link.Timeout)
		if !m.isUrgent || link.IsBusy {
			timeout *= linkedTimeoutFactor
		}
		timeout += 2*link.QueueDelay + 3*link.GetAirtime(m.getChargeBytes())
		// A second copy would queue behind the first.
		isInOnlyLink = !m.isUrgent && len(s.network.GetDroneLinks()) == 1 && s.network.HasUnacknowledged(m.custodian, mesh.ClassMessage, m.flight.startedAt)
	}
	if !m.isUrgent {
		timeout = max(timeout, min(s.getFeedbackTimeout(false), maxPathTimeout)) // the drone is at most a few hops away
	}
	if m.allowsPostponement {
		timeout += slowCopyDelay
	}
	if m.isWaitReported {
		s.reviewWait(m, isSameLink)
		return
	}
	if isInOnlyLink || s.Clock.Now()-m.timedFrom < min(timeout<<min(m.failureCount/2, 4), max(timeout, maxRetryInterval)) {
		s.timers.ScheduleAfter(&m.submitTimer, s.getPath().timeout/2)
		return
	}
	s.Counters["message_submission_timeouts"]++
	m.timeoutCount++
	s.resumeBackups(m)
	s.failSubmission(m, 0)
}

func (s *sender) handleRefusal(drone mesh.NodeID, id ID, cause string) {
	m := s.findOpen(id)
	if m == nil || m.submissionState != submissionInFlight || drone != m.custodian {
		return
	}
	m.detail = drone.String() + ": " + cause
	if m.queue == &s.uplink.urgent && (cause == custody.ErrFull.Error() || cause == causeOpenDeliveries || cause == causeCopyDropped) {
		s.uplink.refusedUntil = s.Clock.Now() + refusalLifetime
	}
	// Another drone is tried at once. So is the same one, if the message has been escalated since it was sent.
	if m.failureCount == 0 && len(s.network.GetDroneLinks()) > 1 || m.isUrgent && m.queue != &s.uplink.urgent {
		s.failSubmission(m, 0)
	} else {
		s.failSubmission(m, s.ComputeBackoff(progressInterval, m.failureCount-1, maxRetryInterval))
	}
}

// failSubmission submits m again after delay.
func (s *sender) failSubmission(m *outgoing, delay time.Duration) {
	m.queue.reduceLimit(m.queue.maxLoad / 2)
	m.failureCount++
	s.setSubmissionState(m, submissionFailed)
	s.timers.ScheduleAfter(&m.submitTimer, delay)
	s.blockSuccessors(m)
	// Failures for lack of coverage say nothing about the drones, and congestion is no reason to add traffic.
	waitAge := s.Clock.Now() - s.uplink.waitedAt
	isCongested := waitAge < congestionMemory || m.failureCount == m.timeoutCount &&
		(s.Deferral > 0 || m.allowsPostponement && waitAge < 2*maxReportedWait || s.getPath().heldDelay > 0 && m.timeoutCount <= contendedTimeoutCount)
	if linkCount := len(s.network.GetDroneLinks()); linkCount > 0 && m.failureCount >= min(2, linkCount) && !isCongested {
		s.deliverWithoutCustody(m, m)
	}
}

func (s *sender) blockSuccessors(m *outgoing) {
	for _, later := range m.listSuccessors() {
		if later.submissionState == submissionInFlight {
			s.setSubmissionState(later, submissionBlocked)
			s.blockSuccessors(later)
		}
	}
}

// deliverWithoutCustody makes the sender responsible for m and its successors, while their submission goes on. That of head has failed.
func (s *sender) deliverWithoutCustody(m, head *outgoing) {
	if m.isCustodyUnavailable {
		return
	}
	m.isCustodyUnavailable, m.failedHead, s.uplink.hasBypassedCustody = true, head, true
	delay := s.getBypassDelay(head)
	for _, l := range m.links {
		l.takeResponsibility(delay)
	}
	if m.countUndelivered() == 0 {
		s.timers.ScheduleAfter(&m.progressTimer, 0)
	}
	for _, later := range m.listSuccessors() {
		s.deliverWithoutCustody(later, head)
	}
}

// inheritBypass treats the new message m like its predecessors, while the drones do not take the first of those. Each
// message would otherwise wait for the receipt of the previous one.
func (s *sender) inheritBypass(m *outgoing) {
	for _, l := range m.links {
		if l.previous == nil || m.isAllHands() {
			continue
		}
		earlier := l.previous.message
		if head := earlier.failedHead; earlier.isCustodyUnavailable && head != nil && head.state == Queued && head.submissionState != submissionHeld {
			s.deliverWithoutCustody(m, head)
			return
		}
	}
}

// escalatePredecessors gives the urgent reserves to every message that must be stored before m can be.
func (s *sender) escalatePredecessors(m *outgoing) {
	for _, earlier := range m.listPredecessors() {
		if earlier.isUrgent {
			continue
		}
		earlier.isUrgent, earlier.envelope = true, nil
		s.escalatePredecessors(earlier)
		s.log.Escalate(allhands.ID(earlier.id))
		// After a failure, its custodian may keep it as an ordinary copy that no partner takes.
		isRetried := earlier.submissionState == submissionInFlight && earlier.failureCount > 0
		if isRetried {
			s.blockSuccessors(earlier)
		}
		if isRetried || earlier.submissionState == submissionWaiting || earlier.submissionState == submissionFailed {
			earlier.failureCount = 0
			s.restartSubmission(earlier)
		}
	}
}

// chooseDrone returns the drone with the best link. There must be coverage. After a failure it avoids
// previous, and chooses more at random with each further one, so that every drone is tried.
func (s *sender) chooseDrone(previous mesh.NodeID, failureCount int) mesh.NodeID {
	best, bestScore, jitter := mesh.NodeID(0), math.Inf(-1), scoreJitter+float64(max(failureCount-1, 0))
	links := s.network.GetDroneLinks()
	for index := range links {
		candidate := &links[index]
		id := candidate.Peer.ID
		score := jitter*s.Random.Float64() - candidate.Loss/4 - candidate.QueueDelay.Seconds()
		if candidate.IsSuspect || id == previous && failureCount > 0 {
			score -= 1 + jitter
		}
		if score+1 <= bestScore {
			continue // even a certain survival would not win
		}
		score += s.network.PredictSurvival(id, time.Second) // until the receipt returns
		if score > bestScore {
			best, bestScore = id, score
		}
	}
	return best
}
