package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A credit is a number of ordinary messages that may be unanswered. A recipient whose deliveries meet queues states one in its
// receipts, for each drone. A drone states one in its reports, for each sender. See journal/flow-control.md.
const (
	// A sender starts with initialSenderCredit after each lack of coverage, when all its neighbors have backlogs too.
	minSenderCredit, initialSenderCredit = 2, 16
	// maxReportedWait is how long a congested shared channel explains the lack of an answer.
	maxReportedWait = 20 * time.Second
)

// creditGrant is what a drone tells a sender of its window.
type creditGrant struct {
	credit int
	// isBacklogged announces that further submissions will wait, which saves a kindWait for each.
	isBacklogged bool
}

func (g creditGrant) appendTo(buffer wire.Buffer) wire.Buffer {
	return buffer.Size(g.credit<<1 | int(encodeFlag(g.isBacklogged, 1)))
}

func readCreditGrant(reader *wire.Reader) creditGrant {
	value := reader.Size()
	return creditGrant{value >> 1, value&1 != 0}
}

// getGrant divides two windows among the senders that wait, so that one is ready while the other is on its way.
func (c *Custodian) getGrant(sender mesh.NodeID) creditGrant {
	limit := c.flow.getLimit(c.Clock.Now())
	if c.lagging.hasSender(sender) {
		limit = min(limit, c.lagging.window.limit)
	}
	return creditGrant{max(int(2*limit/float64(max(c.queue.senders.Len(), 1))), minSenderCredit), c.queue.isBacklogged}
}

// senderCredit is the sender's knowledge of its drone's window.
type senderCredit struct {
	credit, inFlightCount int // of the ordinary submissions
	// backloggedDrone has stated that at waitedAt, and not revoked it since.
	backloggedDrone mesh.NodeID
	waitedAt        time.Duration
}

// takeGrant raises the credit only gradually, because the sender's drones may disagree.
func (s *sender) takeGrant(drone mesh.NodeID, grant creditGrant) {
	c := &s.uplink.senderCredit
	c.credit = max(min(grant.credit, c.credit+2), minSenderCredit)
	if grant.isBacklogged {
		c.backloggedDrone, c.waitedAt = drone, s.Clock.Now()
	} else if c.backloggedDrone == drone {
		c.backloggedDrone = 0
	}
}

// expectsWait reports whether m, which is being submitted, will wait at its drone.
func (s *sender) expectsWait(m *outgoing) bool {
	return m.queue == &s.uplink.ordinary && !m.hasPriority && m.custodian == s.uplink.backloggedDrone && s.Clock.Now()-s.uplink.waitedAt < congestionMemory
}

// handleWait takes a drone's report that the submission of the message id waits there, or with a credit of 0 that it no longer does.
func (s *sender) handleWait(drone mesh.NodeID, id ID, grant creditGrant) {
	switch m := s.findOpen(id); {
	case m == nil || m.submissionState != submissionInFlight || drone != m.custodian || m.queue != &s.uplink.ordinary:
	case grant.credit == 0:
		m.isWaitReported = false
	default:
		s.takeGrant(drone, grant)
		s.resumeCustody()
		s.uplink.waitedAt = s.Clock.Now()
		s.beginWait(m)
	}
}

func (s *sender) beginWait(m *outgoing) {
	m.isWaitReported, m.timedFrom = true, s.Clock.Now()
	for _, l := range m.links {
		if l.isBackup && l.attemptCount == 0 && !l.isUrgent {
			l.dueAt = mesh.Never // its own delivery would bypass the window; resumeBackups follows the drone's next answer
		}
	}
}

// hasCredit reports whether m, which is not urgent, may be submitted now.
func (s *sender) hasCredit(m *outgoing) bool {
	credit := s.uplink.credit
	if m.hasPriority {
		credit += priorityCredit
	}
	if s.uplink.inFlightCount-len(s.uplink.near.flights) >= credit {
		s.Counters["message_throttled"]++
		return false // the end of a flight resumes the submissions
	}
	return true
}

// isAccessCollapsed reports that the only link, on a contended channel, has long had no acknowledgement. It then carries no report either.
func (s *sender) isAccessCollapsed() bool {
	links := s.network.GetDroneLinks()
	isCollapsed := len(links) == 1 && links[0].Hold > 0 && s.network.HasUnacknowledged(links[0].Peer.ID, mesh.ClassMessage, s.Clock.Now()-maxPathTimeout/2)
	if isCollapsed {
		s.timers.ScheduleWithin(&s.uplink.timer, progressInterval)
	}
	return isCollapsed
}

// recipientCredit is a drone's knowledge of one recipient.
type recipientCredit struct {
	admittedCount int
	isOverdue     bool // see recordOverdue
	credit        int  // 0 is no limit
	expiresAt     time.Duration
}

func (q *admissionQueue) countAdmitted(recipient mesh.NodeID, delta int) {
	known := q.recipients.Get(recipient)
	if known == nil {
		known = &recipientCredit{}
		q.recipients.Set(recipient, known)
	}
	known.admittedCount += delta
}

func (q *admissionQueue) expireCredits(now time.Duration) {
	for recipient, known := range q.recipients.All() {
		if now >= known.expiresAt {
			known.credit = 0
		}
		if known.credit == 0 && known.admittedCount == 0 {
			q.recipients.Delete(recipient)
		}
	}
}

func (c *Custodian) hasRecipientCredit(s *pendingSubmission) bool {
	known := c.queue.recipients.Get(s.item.Destination)
	return known == nil || known.credit == 0 || known.admittedCount < known.credit || s.slot == slotPriority && known.admittedCount < known.credit+priorityRecipientCredit
}

// handleFeedback takes that of a receipt. A credit lapses with the receipts, so that the messages to a recipient that has left get stored.
func (c *Custodian) handleFeedback(recipient mesh.NodeID, received deliveryFeedback) {
	c.flow.recordPathLoad(c.Clock.Now(), received.pathLoad, c.classifyPath(recipient))
	if known := c.queue.recipients.Get(recipient); known != nil {
		known.isOverdue = false
		known.credit, known.expiresAt = received.credit, c.Clock.Now()+max(c.getTimeout(), time.Second)
	}
}

// reviewWait submits m again if its wait has lasted too long, or the link has ended. The drone has then dropped it, or has left with it.
func (s *sender) reviewWait(m *outgoing, isSameLink bool) {
	timeout := slowCopyDelay
	if m.allowsPostponement {
		timeout += maxReportedWait
	}
	if isSameLink && s.Clock.Now()-m.timedFrom < timeout {
		s.timers.ScheduleAfter(&m.submitTimer, s.getPath().timeout)
		return
	}
	s.uplink.backloggedDrone, s.uplink.waitedAt = 0, s.Clock.Now()
	s.resumeBackups(m)
	s.restartSubmission(m)
	s.blockSuccessors(m)
}
