package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// Either end of a stream may have lost its disk, and neither can tell. So before a run of the recipient takes its first message
// of a stream, it asks every drone about that message if it is old. The marks show whether a lost disk had it. The query also
// makes the drones announce what else they hold, which shows the earlier messages that a sender with a lost disk cannot name.
// Urgent messages never wait for this. See journal/bug-220-lost-disks.md.
const (
	// checkInterval leaves a handheld's flood rate to its maydays.
	checkInterval = 1500 * time.Millisecond
	// A message is old if it was sent before the recipient's start, or if it is announced and was sent minCheckedAge ago.
	minCheckedAge = 10 * time.Second
	// A message that was sent over maxClockLead in the future has an unknown age, so it counts as old too.
	maxClockLead = 2 * time.Second
	// earlierStreamTimeout ends the wait for an earlier stream that makes no progress.
	earlierStreamTimeout = 3 * time.Second
	recheckInterval      = 50 * time.Millisecond
)

// streamChecks holds the streams whose first message in this run is delayed.
type streamChecks struct {
	isStarted              map[mesh.Peer]bool // the streams that need no check
	pending                ordered.Map[mesh.Peer, *streamCheck]
	queryAt                time.Duration // before which no query is sent
	queryTimer, retryTimer timer.Timer
}

type streamCheck struct {
	first       ID
	answeredAt  time.Duration // when the answers are due; mesh.Never before the query
	senderPhone string        // of first
	progressAt  time.Duration // when the inbox last took a message of the same person
}

// streamProgress describes the latest message that the inbox took from a stream.
type streamProgress struct {
	delivery   Delivery // without its body
	acceptedAt time.Duration
}

// isCheckPending reports whether current, which is received and next in its stream, must wait.
func (r *receiver) isCheckPending(current *arrival) bool {
	c, sender, now := &r.checks, current.id.Sender, r.Clock.Now()
	if c.isStarted[sender] {
		return false
	}
	switch check := c.pending.Get(sender); {
	case current.isUrgent || sender.ID == r.Self.ID:
	// A holder that missed a receipt offers an earlier message, about which the query for a later one shows nothing.
	case (check == nil || current.id.Sequence < check.first.Sequence) && r.isOld(current):
		r.startCheck(current)
		return true
	case check == nil && r.hasEarlierStream(current, &streamCheck{answeredAt: now}):
		c.pending.Set(sender, &streamCheck{first: current.id, answeredAt: now, senderPhone: current.delivery.SenderPhone})
		r.timers.ScheduleWithin(&c.retryTimer, recheckInterval)
		return true
	case check != nil && (now < check.answeredAt || r.hasEarlierStream(current, check)):
		return true
	}
	c.pending.Delete(sender)
	c.isStarted[sender] = true
	return false
}

func (r *receiver) startCheck(first *arrival) {
	r.checks.pending.Set(first.id.Sender, &streamCheck{first: first.id, answeredAt: mesh.Never, senderPhone: first.delivery.SenderPhone})
	r.timers.ScheduleWithin(&r.checks.queryTimer, max(r.checks.queryAt-r.Clock.Now(), recheckInterval))
}

// startSuccessorChecks starts the checks of the streams that wait for one with a pending check. Each restart of a sender
// begins such a stream, and they share one query.
func (r *receiver) startSuccessorChecks() {
	c := &r.checks
	for previousCount := 0; previousCount != c.pending.Len(); {
		previousCount = c.pending.Len()
		for sender, arrivals := range r.arrivals.bySender.All() {
			if first := arrivals[0]; c.pending.Has(first.predecessor.Sender) && !c.pending.Has(sender) && !c.isStarted[sender] && first.isReceived {
				r.startCheck(first)
			}
		}
	}
}

// recordProgress restarts the earlierStreamTimeout of the other streams of the person who sent accepted.
func (r *receiver) recordProgress(accepted *Delivery) {
	for sender, check := range r.checks.pending.All() {
		if sender.ID == accepted.ID.Sender.ID && check.senderPhone == accepted.SenderPhone {
			check.progressAt = r.Clock.Now()
		}
	}
}

func (r *receiver) isOld(current *arrival) bool {
	age, uptime := r.Clock.WallTime().Sub(current.delivery.SentAt), r.Clock.Now()-r.startedAt
	// Only a message that is not yet stored is flooded, and all its recipients would query at once.
	hasUnknownAge := age < -maxClockLead && !current.wasFlooded
	return age > uptime+time.Millisecond || hasUnknownAge || current.wasAnnounced && age > minCheckedAge // SentAt is rounded down
}

// hasEarlierStream reports whether another stream is arriving that the author of current may have sent before it. Only the
// sender's clock orders two streams that do not name each other. If that is wrong, they arrive in the wrong order.
func (r *receiver) hasEarlierStream(current *arrival, check *streamCheck) bool {
	for sender, arrivals := range r.arrivals.bySender.All() {
		if sender.ID != current.id.Sender.ID || sender == current.id.Sender || !r.inbox.contains(arrivals[0].predecessor) {
			continue
		}
		other, progressAt := &arrivals[0].delivery, max(check.answeredAt, check.progressAt)
		if latest := arrivals[0].streamProgress; latest != nil {
			other, progressAt = &latest.delivery, max(progressAt, latest.acceptedAt)
		}
		isEarlier := other.SenderPhone == current.delivery.SenderPhone && other.SentAt.Before(current.delivery.SentAt)
		isAwaitingCheck := isEarlier && arrivals[0].isReceived && r.checks.pending.Has(sender)
		if isAwaitingCheck || (isEarlier || other.ID == ID{}) && r.Clock.Now() < progressAt+earlierStreamTimeout {
			return true
		}
	}
	return false
}

// sendChecks asks about the streams that have had no query. A flood that the network refuses does not count as one.
func (r *receiver) sendChecks() {
	var queries []summary
	now := r.Clock.Now()
	r.startSuccessorChecks()
	r.timers.Cancel(&r.checks.queryTimer)
	for _, check := range r.checks.pending.All() {
		if check.answeredAt == mesh.Never {
			queries = append(queries, summary{recipient: r.Self.ID, id: check.first})
		}
	}
	for part := range slices.Chunk(queries, maxFloodedQueries) {
		r.Counters["message_mark_queries"]++
		if !r.floodSummaries(kindMarkQuery, part) {
			r.timers.ScheduleAfter(&r.checks.queryTimer, checkInterval)
			break
		}
		for _, query := range part {
			r.checks.pending.Get(query.id.Sender).answeredAt = now + 2*r.getPath().timeout
		}
	}
	r.checks.queryAt = now + checkInterval
	r.timers.ScheduleWithin(&r.checks.retryTimer, recheckInterval)
}

// retryChecked considers the delayed messages again. It ends the check of a stream that has none left. A stream whose
// predecessor is missing for another cause than a check is checked again when that arrives.
func (r *receiver) retryChecked() {
	for sender, check := range r.checks.pending.All() {
		if r.Clock.Now() >= check.answeredAt {
			r.acceptBuffered(sender.ID)
			if arrivals := r.arrivals.bySender.Get(sender); len(arrivals) == 0 {
				r.checks.pending.Delete(sender)
				r.checks.isStarted[sender] = true
			} else if awaited := arrivals[0].predecessor; !r.inbox.contains(awaited) && !r.checks.pending.Has(awaited.Sender) {
				r.checks.pending.Delete(sender)
			}
		}
		r.timers.ScheduleWithin(&r.checks.retryTimer, recheckInterval)
	}
}

// handleMarks takes the answer to a check. What a lost disk had counts as delivered.
func (r *receiver) handleMarks(origin mesh.NodeID, replies []summary) {
	for _, reply := range replies {
		if origin.IsDrone() && reply.verdict == verdictDelivered && reply.recipient == r.Self.ID && r.checks.pending.Has(reply.id.Sender) {
			r.Counters["message_marks_adopted"]++
			r.inbox.raiseDurable(reply.id)
			r.acceptBuffered(reply.id.Sender.ID)
		}
	}
}
