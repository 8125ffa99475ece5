package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Only drones can deliver a message of which the sender has lost both records, and they may be lost too. So the sender abandons it
// for a recipient that has answered for a timeout while later messages wait, unless a drone in reach has it.
// See journal/bug-new-blocked-stream.md.
const (
	// recoveredTimeout applies to a message from a copySearch, and urgentRecoveredTimeout if an urgent one without a repeat follows it.
	recoveredTimeout, urgentRecoveredTimeout = 10 * time.Minute, time.Minute
	// After the timeout, holderQueryCount floods, one per round, must have no answer.
	holderQueryCount         = 3
	lostContentRoundInterval = 2 * time.Second

	detailAbandoned = "the handheld's disk lost the content, and no drone in reach has it; it may not have arrived, so send it again"
)

// contentWait is the state of a stream whose first message has no content. A restart of the sender resets it.
type contentWait struct {
	head            ID
	contactDuration time.Duration // for which the recipient has answered
	isExpired       bool          // contactDuration has reached a timeout, and now carries over to the next head
	queryCount      int           // of the unanswered queries about head
}

func (s *sender) scheduleLostContentRound() {
	if len(s.outbox.byLostStream) > 0 {
		s.timers.ScheduleWithin(&s.lostContentTimer, max(lostContentRoundInterval, 2*s.getPath().timeout))
	}
}

func (s *sender) runLostContentRound() {
	var queried []*contentWait
	var queries []summary
	for _, head := range s.listLostHeads() {
		m := head.message
		switch wait := s.updateContentWait(head); {
		case containsID(m.getSyncedProgress().abandoned, head.recipient):
			// Before that sync, a restart would take the successor's receipt for the delivery of m.
			s.removeHead(head)
		case wait == nil || containsID(m.abandoned, head.recipient):
		case wait.queryCount == holderQueryCount:
			s.Counters["message_abandoned"]++
			s.outbox.beginChange(m)
			m.abandoned = slices.Sorted(slices.Values(slices.Concat(m.abandoned, []mesh.NodeID{head.recipient})))
			s.outbox.saveProgress(m)
		case len(queries) < maxFloodedQueries:
			queried, queries = append(queried, wait), append(queries, summary{recipient: head.recipient, id: head.id})
		}
	}
	if len(queries) > 0 && s.floodSummaries(kindMarkQuery, queries) {
		for _, wait := range queried {
			wait.queryCount++
		}
	}
	for key := range s.contentWaits {
		if s.outbox.byLostStream[key].messageCount == 0 {
			delete(s.contentWaits, key)
		}
	}
	s.scheduleLostContentRound()
}

// listLostHeads returns the links without records that are first in their streams.
func (s *sender) listLostHeads() (heads []*link) {
	for _, m := range s.outbox.open.All() {
		for index := 0; m.hasUnknownRecipients && index < len(m.links); index++ {
			if m.links[index].previous == nil {
				heads = append(heads, m.links[index])
			}
		}
	}
	return heads
}

// updateContentWait counts one round. It returns nil unless head has timed out and blocks a message to a recipient that answers.
func (s *sender) updateContentWait(head *link) *contentWait {
	key := head.getStreamKey()
	wait := s.contentWaits[key]
	if wait == nil || wait.head != head.id && !wait.isExpired {
		wait = &contentWait{}
		s.contentWaits[key] = wait
	}
	isBlocking := s.hasCoverage() && s.Clock.Now() < head.destination.answerExpiresAt && (head.next != nil || s.outbox.backlogs.Get(key).isActive())
	if wait.head != head.id || !isBlocking {
		wait.head, wait.queryCount = head.id, 0
	}
	if !isBlocking {
		return nil
	}
	if wait.contactDuration += lostContentRoundInterval; wait.contactDuration < head.getContentTimeout() {
		return nil
	}
	wait.isExpired = true
	return wait
}

func (l *link) getContentTimeout() time.Duration {
	for later := l.next; later != nil; later = later.next {
		if later.message.Urgent && !later.message.isRepeatable {
			return urgentRecoveredTimeout
		}
	}
	return recoveredTimeout
}

// extendContentWait is called when a drone reports that it holds m for recipient.
func (s *sender) extendContentWait(m *outgoing, recipient mesh.NodeID) {
	if wait := s.contentWaits[streamKey{m.lane, recipient}]; wait != nil && wait.head == m.id && wait.queryCount > 0 {
		wait.contactDuration, wait.queryCount = wait.contactDuration-urgentRecoveredTimeout, 0
	}
}

func (s *sender) isContentWaitExpired(key streamKey) bool {
	wait := s.contentWaits[key]
	return wait != nil && wait.isExpired
}
