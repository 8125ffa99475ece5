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
	// From droneInquiryDelay on, when the sender has had time to answer, one flood in each inquiryInterval asks the drones.
	droneInquiryDelay = firstInquiryDelay + inquiryInterval
	// lostDiskInquiryDelay replaces it if a lost disk may have had the predecessor; see skipLostPredecessors.
	lostDiskInquiryDelay = 2 * time.Second
	// A handheld catches up with the all-hands log until catchUpTimeout after it has taken an entry of at least minCatchUpAge.
	minCatchUpAge, catchUpTimeout = 10 * time.Second, 10 * time.Second
)

// backlogProgress is what the inbox has lately taken in order.
type backlogProgress struct {
	lowestTaken   map[mesh.NodeID]uint64 // by sender: the lowest sequence number since the last advanceBlockedTimes
	catchUpEndsAt time.Duration
	// gapEndedAt has, by sender, when the wait for a missing message last timed out.
	gapEndedAt map[mesh.NodeID]time.Duration
	// droneInquiryAt is the earliest time of the next call of inquireAtDrones that floods.
	droneInquiryAt time.Duration
}

func newBacklogProgress(now time.Duration) backlogProgress {
	return backlogProgress{map[mesh.NodeID]uint64{}, now, map[mesh.NodeID]time.Duration{}, now}
}

func (a *arrival) isFromLog() bool {
	return slices.ContainsFunc(a.replyTargets, func(target replyTarget) bool { return target.isLog })
}

// recordProgress notes that the inbox has taken current.
func (r *receiver) recordProgress(current *arrival, isEarly bool) {
	sender, now := current.id.Sender.ID, r.Clock.Now()
	if isEarly {
		r.gapEndedAt[sender] = now
		return
	}
	if lowest, isKnown := r.lowestTaken[sender]; !isKnown || current.id.Sequence < lowest {
		r.lowestTaken[sender] = current.id.Sequence
	}
	if now-current.createdBy >= minCatchUpAge && current.isFromLog() {
		r.catchUpEndsAt = now + catchUpTimeout
	}
}

// countBlockedTime adds elapsed to the arrivals of one stream whose predecessor no holder offers, or cannot be opened. It returns
// the mark queries for the predecessors about which the drones should be asked.
func (r *receiver) countBlockedTime(arrivals []*arrival, elapsed time.Duration) (queries []summary) {
	hasInquired := false
	for _, current := range arrivals {
		if !r.hasCoverage() || r.isNext(current) {
			continue
		}
		if offered := r.arrivals.findArrival(current.predecessor); offered != nil && !offered.lacksGroupKey {
			continue
		}
		lowest, hasProgress := r.lowestTaken[current.id.Sender.ID]
		gapEndedAt, hadGap := r.gapEndedAt[current.id.Sender.ID]
		isInSameStream, isFromLog := current.predecessor.Sender == current.id.Sender, current.isFromLog()
		switch {
		case hasProgress && lowest < current.predecessor.Sequence:
			// What an earlier gap has held back shows nothing about this one. The waits would otherwise add up.
			if !hadGap || gapEndedAt < current.firstHeardAt {
				current.blockedTime = 0
			}
		case (!isInSameStream || isFromLog) && r.Clock.Now() < r.catchUpEndsAt: // the log delivers the entries of all senders by age
		case (!isInSameStream || isFromLog) && current.deferredTime < r.Deferral: // no drone answers for the log, which a congestion slows too
			current.deferredTime += elapsed
		default:
			current.blockedTime += elapsed
			if !hasInquired && current.blockedTime >= firstInquiryDelay && current.blockedTime%inquiryInterval < elapsed {
				hasInquired = true
				r.inquireAtSender(current)
			}
			// All recipients would ask about the same entry of the log.
			if current.blockedTime >= r.getDroneInquiryDelay(current) && (!isInSameStream || !isFromLog) {
				queries = append(queries, summary{recipient: r.Self.ID, id: current.predecessor, isUrgent: current.isUrgent})
			}
		}
	}
	return queries
}

func (r *receiver) getDroneInquiryDelay(current *arrival) time.Duration {
	if r.hasLostDisk() && !r.isYoungerThanRun(current.provenance) {
		return lostDiskInquiryDelay
	}
	return droneInquiryDelay
}

// inquireAtDrones floods queries. A drone that has one of those messages for this handheld answers with verdictHeld, unless it runs
// an earlier release. See inquireAtSender for the group key.
func (r *receiver) inquireAtDrones(queries []summary) {
	if now := r.Clock.Now(); len(queries) > 0 && now >= r.droneInquiryAt && !r.keyring.IsGroupKeyOutdated() {
		r.droneInquiryAt = now + inquiryInterval
		r.Counters["message_drone_inquiries"]++
		r.floodSummaries(kindMarkQuery, queries[:min(len(queries), maxFloodedQueries)])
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

// handleInquiryAnswers restarts the blocked time of each stream for which its sender, origin, has the missing message. If origin is
// a drone, it does so for the successors of the messages that the drone has.
func (r *receiver) handleInquiryAnswers(origin mesh.NodeID, replies []summary) {
	var confirmedStreams []mesh.Peer
	heldByDrone := map[ID]bool{}
	for _, reply := range replies {
		switch {
		case reply.verdict != verdictHeld || reply.recipient != r.Self.ID:
		case origin.IsDrone():
			heldByDrone[reply.id] = true
		case reply.id.Sender.ID == origin:
			confirmedStreams = append(confirmedStreams, reply.id.Sender)
		}
	}
	if len(confirmedStreams)+len(heldByDrone) == 0 {
		return
	}
	for sender, arrivals := range r.arrivals.bySender.All() {
		isConfirmed := slices.Contains(confirmedStreams, sender)
		for _, current := range arrivals {
			if current.blockedTime < blockedTimeout && (isConfirmed || heldByDrone[current.predecessor]) {
				current.blockedTime = 0
			}
		}
	}
}
