package message

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/store"
)

// A damaged log may have lost both records of a Stored message. A successor that does not name it would move the recipient's
// cursor past it. So the sender first asks every drone for its copies in the gaps of each stream, and takes them back
// without content, like those that a surviving record names. Meanwhile it transmits nothing to other handhelds in those lanes, and a mayday gets a repeat.
// See journal/bug-new-displaced-message.md.
const (
	// copySearchKey exists until the search has ended, because only the first start after the damage reports it.
	copySearchKey = "m/l"
	// Each round floods one datagram. Each query is sent copyQueryCount times, within maxCopySearchRounds.
	copyQueryCount, maxCopySearchRounds = 3, 24
	copyQueriesPerFlood                 = 256 // fit into 8 KiB
	maxCopyReplyCount                   = 16 * maxSummaryCount
	// localGapTimeout ends the wait of local deliveries for a search that has no coverage, unless a record names the missing message.
	localGapTimeout = 10 * time.Second
)

// copySearch is the state of that search. The zero value means that there is none.
type copySearch struct {
	streamLanes map[mark]string // by stream, with the sequence number 0
	// queryBatches name the messages between the predecessor and the ID of each summary.
	queryBatches   [][]summary
	localGapLanes  []string // whose stream to this handheld has a gap
	localLossLanes []string // those in which a record names a lost message that the inbox lacks
	roundCount     int
	found          messageTable
}

// listGapQueries returns a query for each undelivered message that may follow an unknown one in its stream.
func (s *sender) listGapQueries() (queries []summary) {
	previous := map[mark]ID{}
	addQuery := func(m *outgoing, recipient mesh.NodeID, unknownSequence uint64) {
		stream := mark{ID{Sender: m.id.Sender}, recipient}
		isLocal := recipient == s.Self.ID
		isGapDelivered := isLocal && s.inbox.contains(ID{m.id.Sender, unknownSequence})
		if previous[stream].Sequence < unknownSequence && !m.isRepeat() && !isGapDelivered {
			queries = append(queries, summary{recipient: recipient, id: m.id, predecessor: previous[stream]})
			s.outbox.blockedLanes[m.lane], s.search.streamLanes[stream] = true, m.lane
			if isLocal {
				s.search.localGapLanes = append(s.search.localGapLanes, m.lane)
			}
			if id := m.findStoredPredecessor(recipient); id != (ID{}) && s.recoverMessage(id, m.lane, recipient) != nil && isLocal && !s.inbox.contains(id) {
				s.search.localLossLanes = append(s.search.localLossLanes, m.lane)
			}
		}
		previous[stream] = m.id
	}
	var openSequence, unknownSequence uint64
	for sequence, m := range s.outbox.open.All() {
		if sequence > openSequence+1 {
			unknownSequence = sequence - 1
		}
		openSequence = sequence
		for index, recipient := range m.recipients {
			if !m.delivered.Has(index) {
				addQuery(m, recipient, unknownSequence)
			}
		}
	}
	for _, queue := range s.outbox.backlogs.All() {
		if !queue.isActive() {
			continue
		}
		if first, _ := s.outbox.findMessage(queue.deliveredSequence + 1); queue.contains(first) { // nil after an error
			addQuery(first, queue.recipient, queue.deliveredSequence)
		}
	}
	return queries
}

// startCopySearch precedes the first startMessage of a run.
func (s *sender) startCopySearch() {
	isNeeded := s.outbox.store.HasLostWrites()
	for range readResident(s.outbox.store, copySearchKey) {
		isNeeded = true
	}
	if !isNeeded {
		return
	}
	s.search.streamLanes, s.outbox.blockedLanes = map[mark]string{}, map[string]bool{}
	s.search.queryBatches = slices.Collect(slices.Chunk(s.listGapQueries(), copyQueriesPerFlood))
	hasQueries := len(s.search.queryBatches) > 0
	s.outbox.store.Write(nil, store.Operation{Key: copySearchKey, Delete: !hasQueries, UseReserve: true, SyncNow: hasQueries})
	if hasQueries {
		s.timers.ScheduleAfter(&timer.Timer{Fire: s.runCopySearchRound}, 0)
		s.timers.ScheduleAfter(&timer.Timer{Fire: s.skipLocalGaps}, localGapTimeout)
	}
}

// skipLocalGaps starts the local deliveries that still wait for the search, except in localLossLanes.
func (s *sender) skipLocalGaps() {
	gapLanes := s.search.localGapLanes
	s.search.localGapLanes = s.search.localLossLanes
	for _, m := range s.outbox.open.All() {
		if m.state != Pending && slices.Contains(gapLanes, m.lane) && !s.keyring.IsRevoked(s.Self.ID) {
			s.startLocalDelivery(m)
		}
	}
}

// startLocalDelivery delivers a message of a blocked lane to the persons of this handheld, who need no coverage.
func (s *sender) startLocalDelivery(m *outgoing) {
	index, isLocal := slices.BinarySearch(m.recipients, s.Self.ID)
	if !isLocal || m.delivered.Has(index) || slices.Contains(s.search.localGapLanes, m.lane) {
		return
	}
	m.isUrgent = m.Urgent
	m.progressTimer.Fire = func() {
		if len(m.recipients) == 1 {
			s.finishMessage(m)
		} else {
			s.outbox.saveProgress(m)
		}
	}
	s.addLink(m, index)
}

func (s *sender) runCopySearchRound() {
	delay := max(checkInterval, 2*s.getPath().timeout)
	switch search := &s.search; {
	case !s.hasCoverage():
		delay = mesh.IdleTickInterval
	case search.roundCount == min(copyQueryCount*len(search.queryBatches), maxCopySearchRounds):
		s.finishCopySearch()
		return
	case s.floodSummaries(kindCopyQuery, search.queryBatches[search.roundCount%len(search.queryBatches)]):
		search.roundCount++
	}
	s.timers.ScheduleAfter(&timer.Timer{Fire: s.runCopySearchRound}, delay)
}

// handleCopyQuery names the undelivered copies that queries select, to their sender only.
func (c *Custodian) handleCopyQuery(origin mesh.NodeID, queries []summary) {
	var replies []summary
	for _, query := range queries {
		target := c.dispatcher.destinations.Get(query.recipient)
		if target == nil || query.id.Sender.ID != origin {
			continue
		}
		start, end := target.findIndex(ID{query.id.Sender, query.predecessor.Sequence + 1}), target.findIndex(query.id)
		for index := start; index < end && len(replies) < maxCopyReplyCount; index++ {
			replies = append(replies, summary{recipient: query.recipient, id: target.tasks[index].id, verdict: verdictHeld})
		}
	}
	c.sendSummaries(origin, kindReply, replies)
}

// recordCopies takes the replies of origin to a copy query.
func (s *sender) recordCopies(origin mesh.NodeID, replies []summary) {
	for _, reply := range replies {
		lane, isQueried := s.search.streamLanes[mark{ID{Sender: reply.id.Sender}, reply.recipient}]
		if !isQueried || reply.verdict != verdictHeld || !origin.IsDrone() || reply.id.Sequence > s.outbox.writtenSequence {
			continue
		}
		if m := s.recoverMessage(reply.id, lane, reply.recipient); m != nil && origin != m.drones[0] {
			m.drones = [2]mesh.NodeID{cmp.Or(m.drones[0], origin), origin}
		}
	}
}

// recoverMessage notes that recipient may lack the Stored message id. It returns nil unless that has lost its records.
func (s *sender) recoverMessage(id ID, lane string, recipient mesh.NodeID) *outgoing {
	if _, err := s.outbox.findMessage(id.Sequence); !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrCorrupt) {
		return nil
	}
	m := s.search.found.Get(id.Sequence)
	if m == nil {
		m = newLostMessage(progress{id: id, state: Stored, lane: lane, hasUnknownRecipients: true})
		s.search.found.Set(id.Sequence, m)
	}
	if index, isKnown := slices.BinarySearch(m.Recipients, recipient); !isKnown {
		m.Recipients = slices.Insert(m.Recipients, index, recipient)
	}
	return m
}

func (s *sender) finishCopySearch() {
	for _, m := range s.search.found.All() {
		m.setRecipients(m.Recipients, nil)
		s.outbox.registerMessage(m)
		s.outbox.beginChange(m)
		s.outbox.saveProgress(m)
	}
	blockedLanes := s.outbox.blockedLanes
	s.search, s.outbox.blockedLanes = copySearch{}, nil
	s.outbox.store.Write(nil, store.Operation{Key: copySearchKey, Delete: true})
	if s.keyring.IsRevoked(s.Self.ID) {
		return
	}
	s.scheduleLostContentRound()
	for lane := range blockedLanes {
		delete(s.tails, streamKey{lane, s.Self.ID})
	}
	for _, sequence := range slices.Sorted(maps.Keys(maps.Collect(s.outbox.open.All()))) {
		if m := s.outbox.open.Get(sequence); blockedLanes[m.lane] && m.state != Pending {
			s.stopTransmission(m) // of startLocalDelivery
			s.outbox.saveProgress(m)
			s.startMessage(m)
		}
	}
	for key := range s.outbox.backlogs.All() {
		s.resumeBacklog(key)
	}
}
