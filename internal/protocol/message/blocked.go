package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Invariant: arrival.blockedTime counts only while nothing shows that the predecessor is on its way. So FlagEarly needs a loss or a
// partition, however long a backlog takes. See journal/bugs/bug-628-early-without-a-loss.md.
const (
	// From firstInquiryDelay on, a blocked stream asks its sender every inquiryInterval. An earlier release ignores that.
	firstInquiryDelay, inquiryInterval = 10 * time.Second, 5 * time.Second
	// A handheld catches up with the all-hands log until catchUpTimeout after it has taken an entry of at least minCatchUpAge.
	minCatchUpAge, catchUpTimeout = 10 * time.Second, 10 * time.Second
)

// backlogProgress is what the inbox has lately taken in order.
type backlogProgress struct {
	lowestTaken   map[mesh.NodeID]uint64 // by sender: the lowest sequence number since the last advanceBlockedTimes
	catchUpEndsAt time.Duration
}

func (a *arrival) isFromLog() bool {
	return slices.ContainsFunc(a.replyTargets, func(target replyTarget) bool { return target.isLog })
}

// recordProgress notes that the inbox has taken current, which is not early.
func (r *receiver) recordProgress(current *arrival) {
	sender, now := current.id.Sender.ID, r.Clock.Now()
	if lowest, isKnown := r.lowestTaken[sender]; !isKnown || current.id.Sequence < lowest {
		r.lowestTaken[sender] = current.id.Sequence
	}
	if now-current.createdBy >= minCatchUpAge && current.isFromLog() {
		r.catchUpEndsAt = now + catchUpTimeout
	}
}

// countBlockedTime adds elapsed to the arrivals of one stream whose predecessor no holder offers, or cannot be opened.
func (r *receiver) countBlockedTime(arrivals []*arrival, elapsed time.Duration) {
	hasInquired := false
	for _, current := range arrivals {
		if !r.hasCoverage() || r.isNext(current) {
			continue
		}
		if offered := r.arrivals.findArrival(current.predecessor); offered != nil && !offered.lacksGroupKey {
			continue
		}
		lowest, hasProgress := r.lowestTaken[current.id.Sender.ID]
		mayAwaitLog := current.predecessor.Sender != current.id.Sender || current.isFromLog()
		switch {
		case hasProgress && lowest < current.predecessor.Sequence:
			current.blockedTime = 0
		case mayAwaitLog && r.Clock.Now() < r.catchUpEndsAt: // the log delivers the entries of all senders by age
		default:
			current.blockedTime += elapsed
			if !hasInquired && current.blockedTime >= firstInquiryDelay && current.blockedTime%inquiryInterval < elapsed {
				hasInquired = true
				r.inquireAtSender(current)
			}
		}
	}
}

// inquireAtSender sends nothing while this handheld lacks the latest group key. The sender would confirm a predecessor that
// this handheld cannot open, for as long as the key is missing.
func (r *receiver) inquireAtSender(blocked *arrival) {
	if sender := blocked.id.Sender.ID; sender != r.Self.ID && !r.keyring.IsGroupKeyOutdated() {
		r.Counters["message_inquiries"]++
		inquiry := blocked.buildReply(verdictBlocked)
		inquiry.predecessor = blocked.predecessor
		r.queueReply(sender, inquiry)
	}
}

// answerInquiries tells recipient which of its blocked messages wait for one that this handheld will still deliver.
func (s *sender) answerInquiries(recipient mesh.NodeID, replies []summary) {
	var answers []summary
	for _, reply := range replies {
		if reply.verdict != verdictBlocked || reply.recipient != recipient {
			continue
		}
		if m := s.findOpen(reply.predecessor); m != nil && !m.isContentLost && m.isPendingFor(recipient) {
			answers = append(answers, reply.buildReply(verdictHeld))
		}
	}
	s.sendSummaries(recipient, kindReply, answers)
}

// handleInquiryAnswers restarts the blocked time of each stream for which its sender, origin, has the missing message.
func (r *receiver) handleInquiryAnswers(origin mesh.NodeID, replies []summary) {
	for _, reply := range replies {
		if reply.verdict == verdictHeld && reply.recipient == r.Self.ID && reply.id.Sender.ID == origin {
			for _, current := range r.arrivals.bySender.Get(reply.id.Sender) {
				if current.blockedTime < blockedTimeout {
					current.blockedTime = 0
				}
			}
		}
	}
}
