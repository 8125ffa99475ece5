package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Only drones can deliver a message whose content the sender has lost, and they may be lost too. A successor's receipt
// would delete its copies, so the sender abandons it only if every drone of the mission has denied having one.
// See journal/bug-new-blocked-stream.md.
const (
	// absenceQueryInterval counts only while the recipient answers.
	absenceQueryInterval = time.Minute
	// A poll ends when every drone has answered. One could miss a copy that moves between two drones.
	absencePollCount         = 3
	lostContentRoundInterval = 2 * time.Second
)

// contentWait is the state of a stream whose first message has no content. A restart of the sender resets it.
type contentWait struct {
	head       ID
	queryDelay time.Duration
	pollCount  int                  // of the complete polls
	answered   map[mesh.NodeID]bool // the drones that have answered in the present poll
	isHeld     bool                 // a drone has reported a copy of head in these polls
	isFirst    bool                 // no drone has an earlier message with the ID.Sender of head
}

func (s *sender) scheduleLostContentRound() {
	if len(s.outbox.byLostStream) > 0 {
		s.timers.ScheduleWithin(&s.lostContentTimer, max(lostContentRoundInterval, 2*s.getPath().timeout))
	}
}

func (s *sender) runLostContentRound() {
	var queried []*contentWait
	var queries []summary
	heads := s.listLostHeads()
	for _, head := range heads {
		switch wait := s.updateContentWait(head); {
		case containsID(head.message.getSyncedProgress().abandoned, head.recipient):
			s.Counters["message_abandoned"]++
			s.removeHead(head)
		case wait == nil || containsID(head.message.abandoned, head.recipient):
		case wait.pollCount >= absencePollCount && wait.isHeld:
			*wait = contentWait{head: head.id, queryDelay: absenceQueryInterval, isFirst: true}
		case wait.pollCount >= absencePollCount:
			s.recordAbandonment(head)
		case len(queries) < maxFloodedQueries:
			queried, queries = append(queried, wait), append(queries, summary{recipient: head.recipient, id: head.id})
		}
	}
	for _, head := range heads {
		s.outbox.saveProgress(head.message) // one write for all its recipients
	}
	if len(queries) > 0 && s.floodSummaries(kindAbsenceQuery, queries) {
		for _, wait := range queried {
			wait.queryDelay = absenceQueryInterval
		}
	}
	for key := range s.contentWaits {
		if s.outbox.byLostStream[key].messageCount == 0 {
			delete(s.contentWaits, key)
		}
	}
	s.scheduleLostContentRound()
}

// recordAbandonment tells the author of head, and then changes its progress. head stays in its stream until that is synced,
// or a restarted sender would take the receipt of a successor for the delivery of head.
func (s *sender) recordAbandonment(head *link) {
	m := head.message
	if notice, isNeeded := s.buildLossNotice(s.outbox.getStatus(m), head.recipient); isNeeded && !m.isRepeat() {
		s.sendNotice(notice)
	}
	s.outbox.beginChange(m)
	m.abandoned = slices.Sorted(slices.Values(append(m.abandoned, head.recipient)))
}

// listLostHeads returns the links without content that are first in their streams.
func (s *sender) listLostHeads() (heads []*link) {
	for _, m := range s.outbox.open.All() {
		for index := 0; m.isContentLost && index < len(m.links); index++ {
			if m.links[index].previous == nil {
				heads = append(heads, m.links[index])
			}
		}
	}
	return heads
}

// updateContentWait counts one round. It returns nil unless queryDelay is over and the recipient of head answers.
func (s *sender) updateContentWait(head *link) *contentWait {
	key := head.getStreamKey()
	wait := s.contentWaits[key]
	if wait == nil {
		wait = &contentWait{queryDelay: absenceQueryInterval}
		s.contentWaits[key] = wait
	}
	if wait.head != head.id {
		*wait = contentWait{head: head.id, queryDelay: wait.queryDelay}
	}
	if !s.hasCoverage() || s.Clock.Now() >= head.destination.answerExpiresAt {
		return nil
	}
	if wait.queryDelay -= lostContentRoundInterval; wait.queryDelay > 0 {
		return nil
	}
	return wait
}

// handleAbsenceQuery answers each query of a sender about its own message, with a receipt if this drone has one.
func (c *Custodian) handleAbsenceQuery(origin mesh.NodeID, queries []summary) {
	replies := c.marks.listMarks(queries)
	for _, query := range queries {
		switch stream := c.dispatcher.destinations.Get(query.recipient).listStream(query.id.Sender); {
		case query.id.Sender.ID != origin:
		case len(stream) > 0 && stream[0].id.Sequence < query.id.Sequence:
			replies = append(replies, query.buildReply(verdictHeldEarlier))
		case len(stream) > 0 && stream[0].id == query.id, c.held[query.id] == nil && c.custody.Get(query.id.String()) != nil:
			replies = append(replies, query.buildReply(verdictHeldFirst))
		default:
			replies = append(replies, query.buildReply(verdictAbsent))
		}
	}
	c.sendSummaries(origin, kindReply, replies)
}

// recordAbsences takes the replies of origin to an absence query.
func (s *sender) recordAbsences(origin mesh.NodeID, replies []summary) {
	for _, reply := range replies {
		if reply.verdict < verdictAbsent || !origin.IsDrone() {
			continue
		}
		switch wait := s.findContentWait(reply.id, reply.recipient); {
		case wait == nil:
		case reply.verdict == verdictHeldEarlier:
			*wait = contentWait{head: wait.head, queryDelay: absenceQueryInterval}
		default:
			wait.isHeld = wait.isHeld || reply.verdict != verdictAbsent
			s.advancePoll(wait, origin)
		}
	}
}

// advancePoll records the answer of drone. If that completes the poll, the next round continues without a delay.
func (s *sender) advancePoll(wait *contentWait, drone mesh.NodeID) {
	if wait.answered == nil {
		wait.answered = map[mesh.NodeID]bool{}
	}
	wait.answered[drone] = true
	for member := range s.keyring.All() {
		if member.ID.IsDrone() && !wait.answered[member.ID] {
			return
		}
	}
	wait.pollCount, wait.queryDelay, wait.answered = wait.pollCount+1, 0, nil
}

// findContentWait returns nil unless the stream to recipient waits for id.
func (s *sender) findContentWait(id ID, recipient mesh.NodeID) *contentWait {
	if m := s.findOpen(id); m != nil {
		if wait := s.contentWaits[streamKey{m.lane, recipient}]; wait != nil && wait.head == id {
			return wait
		}
	}
	return nil
}

// isKnownFirst reports whether nothing precedes l, whose message has no records.
func (l *link) isKnownFirst() bool {
	wait := l.sender.findContentWait(l.id, l.recipient)
	return wait != nil && wait.isFirst
}
