package message

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// Drones may have delivered a message while its sender was away. So the sender asks for their marks revocationQueryCount
// times, revocationQueryInterval and a timeout apart, before it gives up the messages to a revoked recipient.
const (
	revocationQueryCount    = 3
	revocationQueryInterval = 300 * time.Millisecond
	maxQueriedCustodians    = 32
)

// NoticeBuilder returns the notice that tells the author of abandoned that recipient will not get it.
// isNeeded is false for a message that no person wrote. Of the notices with one idempotency key, only the first is sent.
type NoticeBuilder func(abandoned Status, recipient mesh.NodeID) (notice Request, isNeeded bool)

func buildNoNotice(Status, mesh.NodeID) (Request, bool) { return Request{}, false }

// revocationQueries is a sender's progress in asking about a revoked destination.
type revocationQueries struct {
	queryCount  int
	nextQueryAt time.Duration
}

// abandonTasks gives up the tasks of a revoked destination.
func (t *destination) abandonTasks() {
	for len(t.tasks) > 0 {
		t.tasks[0].payload.finish(false)
	}
}

// settleRevoked takes the place of the deliveries to a revoked destination.
func (s *sender) settleRevoked(t *destination) {
	switch now := s.Clock.Now(); {
	case now < t.nextQueryAt && t.queryCount > 0:
		s.timers.ScheduleWithin(&t.timer, t.nextQueryAt-now)
	case !s.hasCoverage():
		t.queryCount = 0
		s.timers.ScheduleWithin(&t.timer, revocationQueryInterval)
	case t.queryCount == revocationQueryCount:
		t.abandonTasks()
	default:
		s.queryMarks(t)
		t.queryCount, t.nextQueryAt = t.queryCount+1, now+revocationQueryInterval+s.getTimeout()
		s.timers.ScheduleWithin(&t.timer, t.nextQueryAt-now)
	}
}

// queryMarks asks the known custodians of the tasks of t. A repair may have moved a copy, so one query goes to every drone.
func (s *sender) queryMarks(t *destination) {
	var queries []summary
	var custodians []mesh.NodeID
	for index, current := range t.tasks {
		if index == 0 || current.id.Sender != t.tasks[index-1].id.Sender {
			queries = append(queries, summary{recipient: t.id, id: current.id})
		}
		if m := s.findOpen(current.id); m != nil {
			for _, drone := range [...]mesh.NodeID{m.drones[0], m.drones[1], m.custodian} {
				if drone != 0 && len(custodians) < maxQueriedCustodians && !slices.Contains(custodians, drone) {
					custodians = append(custodians, drone)
				}
			}
		}
	}
	for _, drone := range custodians {
		s.sendSummaries(drone, kindMarkQuery, queries)
	}
	if t.queryCount == 1 { // the first query has told the drones where this handheld is
		s.floodMarkQuery(queries)
	}
}

// abandonStream gives up every message in the stream of tail. The notices are written first, so no crash loses them.
func (s *sender) abandonStream(tail *link) {
	head := tail
	var notifiedPhones []string // several persons share a lane only after an upgrade
	for l := tail; l != nil; head, l = l, l.previous {
		if !slices.Contains(notifiedPhones, l.message.SenderPhone) && s.notifyAuthor(l.message, l.recipient) {
			notifiedPhones = append(notifiedPhones, l.message.SenderPhone)
		}
	}
	for l := head; l != nil; l = l.next {
		m := l.message
		s.outbox.beginChange(m)
		m.revoked, m.revokedCount = slices.Sorted(slices.Values(append(m.revoked, l.recipient))), m.revokedCount+1
		m.isCustodyUnavailable = m.isCustodyUnavailable || m.countUndelivered() == 1
		s.removeLink(l)
	}
}

// noticeKey identifies the one notice that a person gets about a revoked recipient.
type noticeKey struct {
	phone     string
	recipient mesh.NodeID
}

// recordRevoked takes the revoked recipients of a message to all hands at once, because each step costs time for all of its
// recipients. It leaves those with a link to abandonStream.
func (s *sender) recordRevoked(m *outgoing, indexes []int) {
	var revoked []mesh.NodeID
	getStatus := sync.OnceValue(func() Status { return s.outbox.getStatus(m) })
	needsNotice := true
	for _, index := range indexes {
		if slices.ContainsFunc(m.links, func(l *link) bool { return l.index == index }) {
			continue
		}
		key := noticeKey{m.SenderPhone, m.recipients[index]}
		if revoked = append(revoked, key.recipient); needsNotice && !s.notified.Has(key) {
			var notice Request
			if notice, needsNotice = s.buildNotice(getStatus(), key.recipient); needsNotice {
				s.notified.Set(key, true)
				s.sendNotice(notice)
			}
		}
	}
	if revoked != nil {
		s.outbox.beginChange(m)
		m.revoked, m.revokedCount = slices.Sorted(slices.Values(slices.Concat(m.revoked, revoked))), m.revokedCount+len(revoked)
	}
}

// abandonBacklogs ends the backlogs of revoked recipients. They stay on the disk, because the statuses of their messages depend on them.
func (s *sender) abandonBacklogs() {
	for _, queue := range s.outbox.backlogs.All() {
		if queue.isActive() && !queue.isAbandoned && s.keyring.IsRevoked(queue.recipient) {
			queue.isAbandoned = true
			s.timers.Cancel(&queue.timer)
			queue.dropPage()
			s.notifyBacklogAuthor(queue)
		}
	}
}

func (s *sender) notifyBacklogAuthor(queue *backlog) {
	for record, err := range s.outbox.store.Read(store.KeyRange{Prefix: sentPrefix, Start: formatKey(sentPrefix, queue.lastSequence), IsDescending: true, IsOnLoop: true}) {
		if errors.Is(err, store.ErrUnreadable) {
			s.outbox.scheduleRetry(func() { s.notifyBacklogAuthor(queue) })
			return
		}
		if m := decodeSent(record.Value); parseKeyNumber(record.Key) <= queue.deliveredSequence || queue.contains(m) && s.notifyAuthor(m, queue.recipient) {
			return
		}
	}
}

// notifyAuthor sends the notice about m, and reports whether m needs one.
func (s *sender) notifyAuthor(m *outgoing, recipient mesh.NodeID) bool {
	notice, isNeeded := s.buildNotice(s.outbox.getStatus(m), recipient)
	if isNeeded {
		s.sendNotice(notice)
	}
	return isNeeded
}

// sendNotice tries until the disk has notice, or an earlier one with its key.
func (s *sender) sendNotice(notice Request) {
	notice.isNotice = true
	retry := func() { s.outbox.scheduleRetry(func() { s.sendNotice(notice) }) }
	existing, err := s.outbox.findByKey(notice.IdempotencyKey)
	if existing == nil && err == nil {
		_, err = s.outbox.addMessage(notice, notice.Recipients, func(m *outgoing) {
			s.handleWritten(m)
			if m.state == Rejected && !m.isSenderRevoked {
				retry()
			}
		})
	}
	if err != nil && !errors.Is(err, ErrKeyConflict) {
		retry()
	}
}

// handleOwnRevocation rejects the messages that can no longer leave this handheld. Stored ones stay open,
// because the drones still deliver them.
func (s *sender) handleOwnRevocation() {
	for _, m := range s.outbox.open.All() {
		s.stopTransmission(m)
		if m.state == Queued {
			s.outbox.beginChange(m)
			m.isSenderRevoked = true
			s.finishMessage(m)
		}
	}
	clear(s.tails)
}
