package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

const (
	// maxWaitingBytes bounds the waiting submissions. One that is dropped is submitted again.
	maxWaitingBytes = 4 << 20
	// slowCopyDelay precedes the timeout of a sender whose drone may postpone the copy.
	slowCopyDelay = maxCopyDelay + time.Second
)

// pendingSubmission is a submission that a drone has neither forwarded nor copied.
type pendingSubmission struct {
	envelope *envelope
	item     *custody.Item
	// queuedAt is the Clock time at which its sender queued it.
	queuedAt, arrivedAt time.Duration
	isFromSharedChannel bool
	isReported          bool     // its sender knows that it waits
	slot                slotKind // that it may take; the predecessor of a priority message has that one's
}

// admissionQueue holds a drone's ordinary submissions until its flowWindow and their recipient's credit admit them.
type admissionQueue struct {
	waiting      map[string]*pendingSubmission                  // by item ID
	senders      ordered.Map[mesh.NodeID, []*pendingSubmission] // the same, in turn
	slots        [slotKindCount]slotPool
	waitingBytes int
	isBacklogged bool // a submission of a sender without a lag had waited for its getReportDelay at the latest review
	admitted     ordered.Map[ID, *admission]
	recipients   ordered.Map[mesh.NodeID, *recipientCredit]
	reviewTimer  timer.Timer
	admitTimer   timer.Timer
}

// admission lasts until the receipt or its timeout.
type admission struct {
	recipient             mesh.NodeID // 0 if there are several
	arrivedAt, admittedAt time.Duration
	isInWindow            bool
	slot                  slotKind // that it has in place of isInWindow
	isFromLaggingSender   bool     // it counts in the window of laggingSenders too
	isOverdue             bool
	roundTripCount        int  // that its delivery takes
	isReported            bool // see reportSlowCopy
}

// queueSubmission admits an ordinary submission, or lets it wait.
func (c *Custodian) queueSubmission(s *pendingSubmission) {
	q, sender := &c.queue, s.item.Origin
	switch earlier := q.waiting[s.item.ID]; {
	case earlier != nil:
		c.reportWait(earlier)
	case c.findPostponed(s.item.ID) != nil && c.arePathsCongested():
		c.sendWait(s.envelope.id)
	case c.held[s.envelope.id] != nil:
		c.acceptSubmission(s)
		c.reportSlowCopy(s.envelope.id)
	case c.custody.CheckAdmission(s.item, len(s.item.Body)) != nil: // it gets a refusal
		c.acceptSubmission(s)
	case c.canTakeSlot(s) || len(q.waiting) == 0 && c.flow.getDelay(s.arrivedAt) == 0 && c.lagging.getDelay(sender, s.arrivedAt) == 0 && c.hasRecipientCredit(s):
		c.admitSubmission(s)
	case q.waitingBytes+len(s.item.Body) <= maxWaitingBytes:
		c.Counters["message_submissions_waiting"]++
		q.senders.Set(sender, append(q.senders.Get(sender), s))
		q.waiting[s.item.ID], q.waitingBytes = s, q.waitingBytes+len(s.item.Body)
		q.slots[s.slot].waiting.Set(s.item.ID, s)
		c.timers.ScheduleWithin(&q.admitTimer, 0)
	default:
		c.cancelWait(s)
	}
	c.timers.ScheduleWithin(&q.reviewTimer, reviewInterval)
}

func (c *Custodian) reportWait(s *pendingSubmission) {
	s.isReported = true
	c.sendWait(s.envelope.id)
}

// reportSlowCopy tells the sender of the message id if that has no second copy yet, and a repeated submission could not help.
func (c *Custodian) reportSlowCopy(id ID) (isSent bool) {
	h := c.held[id]
	if isSent = h != nil && (h.isSenderWaiting || h.postponed != nil) && !h.isConfirmed() && c.getPath().heldDelay > 0; isSent {
		c.sendWait(id)
	}
	return isSent
}

func (c *Custodian) sendWait(id ID) { c.sendGrant(id, c.getGrant(id.Sender.ID)) }

// cancelWait tells the sender of s, if it knows of the wait, that this drone no longer has s.
func (c *Custodian) cancelWait(s *pendingSubmission) {
	if s.isReported {
		c.sendGrant(s.envelope.id, creditGrant{})
	}
}

func (c *Custodian) sendGrant(id ID, grant creditGrant) {
	c.sendConfirmation(id.Sender.ID, false, appendFeedbackTimeout(grant.appendTo(appendID(c.beginDatagram(kindWait), id)), c.getFeedbackTimeout(false)))
}

func (q *admissionQueue) removeWaiting(itemID string) {
	s := q.waiting[itemID]
	if s == nil {
		return
	}
	delete(q.waiting, itemID)
	q.slots[s.slot].waiting.Delete(itemID)
	q.waitingBytes -= len(s.item.Body)
	if rest := deleteElement(q.senders.Get(s.item.Origin), 0, s); len(rest) > 0 {
		q.senders.Set(s.item.Origin, rest)
	} else {
		q.senders.Delete(s.item.Origin)
	}
}

// admitSubmission starts s whatever the window, after its waiting predecessors.
func (c *Custodian) admitSubmission(s *pendingSubmission) {
	c.admitPredecessors(s)
	if s.isFromSharedChannel && c.canPostponeCopy(s.envelope, s.item) {
		c.postponeCopy(s.envelope, s.item, s.queuedAt)
	} else {
		c.takeCustody(s.envelope, s.item, s.queuedAt)
	}
	if id, now := s.envelope.id, c.Clock.Now(); c.held[id] == nil { // it is refused, or lacks a predecessor
		c.cancelWait(s)
	} else if !c.queue.admitted.Has(id) {
		admitted := &admission{recipient: s.item.Destination, arrivedAt: s.arrivedAt, admittedAt: now, roundTripCount: countRoundTrips(s.item)}
		c.queue.admitted.Set(id, admitted)
		c.enterWindow(admitted, s)
		c.queue.countAdmitted(s.item.Destination, 1)
		for _, t := range c.held[id].tasks {
			t.hasPriority = s.slot == slotPriority
		}
	}
}

// enterWindow charges admitted, which is the admission of s, to a slot or else to the window.
func (c *Custodian) enterWindow(admitted *admission, s *pendingSubmission) {
	if c.canTakeSlot(s) {
		admitted.slot = s.slot
		c.queue.slots[s.slot].usedCount++
		return
	}
	admitted.isInWindow, admitted.isFromLaggingSender = true, c.lagging.hasSender(s.item.Origin)
	if c.flow.beginMessage(admitted.admittedAt); admitted.isFromLaggingSender {
		c.lagging.window.beginMessage(admitted.admittedAt)
	}
}

// countRoundTrips returns 2 for an item that is announced and requested before it is sent. Only pushes measure the feedback delay.
func countRoundTrips(item *custody.Item) int {
	if len(item.Body) > maxPushBytes {
		return 2
	}
	return 1
}

// acceptSubmission takes s into custody outside the window, after its waiting predecessors.
func (c *Custodian) acceptSubmission(s *pendingSubmission) {
	c.admitPredecessors(s)
	c.takeCustody(s.envelope, s.item, s.queuedAt)
}

func (c *Custodian) admitPredecessors(s *pendingSubmission) {
	c.queue.removeWaiting(s.item.ID) // s may be an escalated form of it
	for _, id := range s.item.Predecessors {
		if earlier := c.queue.waiting[id]; earlier != nil {
			if c.queue.removeWaiting(id); s.slot == slotPriority {
				earlier.slot = slotPriority
			}
			c.admitSubmission(earlier)
		}
	}
}

// admitWaiting fills the window with one submission of each sender in turn.
func (c *Custodian) admitWaiting() {
	c.admitToSlots()
	q := &c.queue
	for blockedCount := 0; blockedCount < q.senders.Len(); {
		if delay := c.flow.getDelay(c.Clock.Now()); delay > 0 {
			c.timers.ScheduleWithin(&q.admitTimer, min(delay, reviewInterval))
			return
		}
		queued := q.takeTurn()
		if delay := c.lagging.getDelay(queued[0].item.Origin, c.Clock.Now()); delay > 0 {
			c.timers.ScheduleWithin(&q.admitTimer, min(delay, reviewInterval))
			blockedCount++
		} else if index := slices.IndexFunc(queued, c.hasRecipientCredit); index >= 0 {
			c.admitSubmission(queued[index])
			blockedCount = 0
		} else {
			blockedCount++
		}
	}
}

// takeTurn moves the first sender to the end, and returns its submissions.
func (q *admissionQueue) takeTurn() []*pendingSubmission {
	for sender, queued := range q.senders.All() {
		q.senders.Delete(sender)
		q.senders.Set(sender, queued)
		return queued
	}
	return nil
}

// leaveWindow takes the message of admitted out of the window, if it still counts there.
func (c *Custodian) leaveWindow(admitted *admission, isAnswered bool) {
	if admitted != nil && admitted.slot != slotNone {
		c.queue.slots[admitted.slot].usedCount--
		admitted.slot = slotNone
	}
	if now := c.Clock.Now(); admitted != nil && admitted.isInWindow {
		admitted.isInWindow = false
		endMessage := func(w *flowWindow) {
			if isAnswered {
				w.endMessage(now, now-admitted.admittedAt)
			} else {
				w.dropMessage()
			}
		}
		if endMessage(&c.flow); admitted.isFromLaggingSender {
			endMessage(&c.lagging.window)
		}
	}
	if len(c.queue.waiting) > 0 {
		c.timers.ScheduleWithin(&c.queue.admitTimer, 0)
	}
}

// endAdmission ends that of the message id, if it has one.
func (c *Custodian) endAdmission(id ID, isAnswered bool) {
	if admitted := c.queue.admitted.Get(id); admitted != nil {
		c.queue.admitted.Delete(id)
		c.queue.countAdmitted(admitted.recipient, -1)
		c.leaveWindow(admitted, isAnswered)
	}
}

// reviewFlow adapts the window, and looks after the admitted and the waiting submissions.
func (c *Custodian) reviewFlow() {
	q, now := &c.queue, c.Clock.Now()
	c.reviewAdmitted(now)
	if hasLaggingSender := c.lagging.adaptLimit(now, len(q.waiting) > 0); c.flow.adaptLimit(now, len(q.waiting) > 0) || hasLaggingSender {
		c.Counters["message_flow_decreases"]++
	}
	q.expireCredits(now)
	c.admitWaiting()
	c.reviewWaiting(now)
	if q.admitted.Len()+len(q.waiting)+q.recipients.Len()+len(c.lagging.laggedAt) > 0 || c.flow.limit != c.flow.getIdleLimit() || c.flow.getOpenShare() < 1 {
		c.timers.ScheduleAfter(&q.reviewTimer, reviewInterval)
	}
}

// reviewAdmitted ends the admissions for which no receipt is expected. Congestion explains an overdue one for up to maxReportedWait.
// Its message stays in the window meanwhile, and gets no copy, because it probably still is in a queue.
func (c *Custodian) reviewAdmitted(now time.Duration) {
	overdueAge := max(c.getCopyDelay(), c.feedback.selectEstimate(false, now).GetTimeout())
	for id, admitted := range c.queue.admitted.All() {
		h, age := c.held[id], now-admitted.admittedAt
		if now-admitted.arrivedAt > maxCopyDelay && !admitted.isReported {
			admitted.isReported = c.reportSlowCopy(id)
		}
		if age > time.Duration(admitted.roundTripCount)*overdueAge && !admitted.isOverdue {
			c.recordOverdue(admitted)
		}
		isAbsent := !h.hasReachableRecipient() && (h.isConfirmed() || h.postponed != nil)
		if isAbsent || age > maxReportedWait || admitted.isOverdue && !c.arePathsCongested() {
			if c.endAdmission(id, false); h.postponed != nil {
				h.createCopy()
			}
		}
	}
}

// recordOverdue counts one overdue receipt of each recipient as a sign of congestion, since a collapsed path returns none.
func (c *Custodian) recordOverdue(admitted *admission) {
	admitted.isOverdue = true
	if known := c.queue.recipients.Get(admitted.recipient); admitted.isInWindow && !known.isOverdue {
		known.isOverdue = true
		c.Counters["message_flow_timeouts"]++
		c.flow.recordPathLoad(c.Clock.Now(), maxSampledLoad, pathFar)
	}
}

// reviewWaiting reports the long waits. A reported wait ends with the link, because its sender then submits the message again.
func (c *Custodian) reviewWaiting(now time.Duration) {
	q := &c.queue
	q.isBacklogged = false
	for sender, queued := range q.senders.All() {
		_, isLinked := c.network.GetLink(sender)
		for _, s := range slices.Clone(queued) {
			isLong := now-s.arrivedAt >= s.getReportDelay()
			if q.isBacklogged = q.isBacklogged || isLong && !c.lagging.hasSender(sender); s.isReported && !isLinked {
				q.removeWaiting(s.item.ID)
				c.cancelWait(s)
			} else if !s.isReported && isLong {
				c.reportWait(s)
			}
		}
	}
}

// getReportDelay returns the wait that its sender must be told of before its timeout.
func (s *pendingSubmission) getReportDelay() time.Duration {
	if s.isFromSharedChannel {
		return maxCopyDelay / 2
	}
	return reviewInterval
}

func (h *heldMessage) hasReachableRecipient() bool {
	return slices.ContainsFunc(h.tasks, func(t *heldTask) bool { return h.custodian.dispatcher.isReachable(t.recipient) })
}
