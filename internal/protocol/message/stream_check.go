package message

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// Either end of a stream may have lost its disk, and neither can be sure. So before a run of the recipient takes its first message
// of a stream, it asks every drone about that message if it is old. The answers show whether a lost disk had it. The query also
// makes the drones announce what else they hold, which shows the earlier messages that a sender with a lost disk cannot name.
// A check only selects flags. A mayday never waits for one. See journal/exact-receipts.md.
const (
	// checkInterval leaves a handheld's flood rate to its maydays.
	checkInterval = 1500 * time.Millisecond
	// A message is old if a holder had it before the recipient's start, or announces it with an age above minCheckedAge.
	minCheckedAge = 10 * time.Second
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
	first      ID
	answeredAt time.Duration // when the answers are due; mesh.Never before the query
}

// isCheckPending reports whether current, which is received and next in its stream, must wait.
func (r *receiver) isCheckPending(current *arrival) bool {
	c, sender, now := &r.checks, current.id.Sender, r.Clock.Now()
	if c.isStarted[sender] {
		return false
	}
	switch check := c.pending.Get(sender); {
	case current.isMayday || current.isUrgent && !r.isLikelyRepeat(current) || sender.ID == r.Self.ID:
	// A holder that missed a receipt offers an earlier message, about which the query for a later one shows nothing.
	case (check == nil || current.id.Sequence < check.first.Sequence) && r.isOld(current):
		r.startCheck(current)
		return true
	case check == nil && r.hasEarlierStream(current, &streamCheck{answeredAt: now}):
		c.pending.Set(sender, &streamCheck{first: current.id, answeredAt: now})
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
	r.checks.pending.Set(first.id.Sender, &streamCheck{first: first.id, answeredAt: mesh.Never})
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

// isOld also holds after a lost disk if the age is only that of a repaired copy, which may be far below that of the message.
func (r *receiver) isOld(current *arrival) bool {
	return current.createdBy < r.startedAt || r.hasLostDisk() && !current.isAgeExact && current.isStale() || current.wasAnnounced && r.Clock.Now()-current.createdBy > minCheckedAge
}

// hasEarlierStream reports whether another run's stream is arriving that the author of current may have sent before it.
func (r *receiver) hasEarlierStream(current *arrival, check *streamCheck) bool {
	progressAt := check.answeredAt
	if latest := r.inbox.positions[current.delivery.getAuthor()]; latest.run.Nonce != current.delivery.senderRun.Nonce {
		progressAt = max(progressAt, latest.takenAt)
	}
	for sender, arrivals := range r.arrivals.bySender.All() {
		if sender.ID != current.id.Sender.ID || sender == current.id.Sender || !r.isNext(arrivals[0]) {
			continue
		}
		other := arrivals[0]
		isEarlier := other.delivery.ID != ID{} && other.precedes(current)
		otherCheck := r.checks.pending.Get(sender)
		isAwaitingCheck := isEarlier && other.isReceived && otherCheck != nil && r.Clock.Now() < otherCheck.answeredAt
		if isAwaitingCheck || (isEarlier || other.delivery.ID == ID{} && other.createdBy <= current.createdBy) && r.Clock.Now() < progressAt+earlierStreamTimeout {
			return true
		}
	}
	return false
}

// precedes reports whether one person seems to have sent a and later in that order, in different runs. Both must have been received.
func (a *arrival) precedes(later *arrival) bool {
	run, laterRun := a.delivery.senderRun, later.delivery.senderRun
	order := cmp.Compare(a.createdBy, later.createdBy)
	if !a.isAgeExact || !later.isAgeExact {
		order = cmp.Or(cmp.Compare(run.Counter, laterRun.Counter), order)
	}
	return a.delivery.SenderPhone == later.delivery.SenderPhone && run.Nonce != laterRun.Nonce && order < 0
}

// sendChecks asks about the streams that have had no query. A flood that the network refuses does not count as one,
// except among handhelds that have no drone to ask.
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
		if !r.floodSummaries(kindMarkQuery, part) && !r.isDirectOnly() {
			r.timers.ScheduleAfter(&r.checks.queryTimer, checkInterval)
			break
		}
		for _, query := range part {
			r.checks.pending.Get(query.id.Sender).answeredAt = now + max(2*r.getPath().timeout, r.getFeedbackTimeout(false))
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
			} else if awaited := arrivals[0].predecessor; !r.isNext(arrivals[0]) && !r.checks.pending.Has(awaited.Sender) {
				r.checks.pending.Delete(sender)
			}
		}
		r.timers.ScheduleWithin(&r.checks.retryTimer, recheckInterval)
	}
}

// handleMarks takes the answer to a check.
func (r *receiver) handleMarks(origin mesh.NodeID, replies []summary) {
	for _, reply := range replies {
		check := r.checks.pending.Get(reply.id.Sender)
		if !origin.IsDrone() || reply.verdict != verdictDelivered || reply.recipient != r.Self.ID || check == nil {
			continue
		}
		named := reply.getSpan()
		if named.contains(check.first.Sequence) && !r.inbox.contains(check.first) ||
			named.last > check.first.Sequence && !r.inbox.contains(ID{reply.id.Sender, named.last}) {
			r.hasLostEntries, r.lostSpans[reply.id.Sender] = true, r.lostSpans[reply.id.Sender].addSpan(named)
		}
	}
}
