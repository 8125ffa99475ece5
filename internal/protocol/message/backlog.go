package message

import (
	"cmp"
	"errors"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// backlogPrefix precedes a streamKey. The value holds the two sequence numbers of its backlog.
const backlogPrefix = "m/w/"

// The pages of all backlogs share maxDeferredTasks, of about 200 bytes each, but each page may have minPageTasks.
const maxDeferredTasks, minPageTasks = 1 << 16, 16

// backlog is the part of a stream that exceeds its share of the outbox. Its messages go to their other
// recipients as if this one were not addressed, and leave memory. Once the recipient has everything before
// them, the sender announces them, a page at a time, and reads each from its disk when it is requested.
type backlog struct {
	streamKey
	deliveredSequence      uint64          // the recipient has every deferred message up to it
	syncedSequence         uint64          // the deliveredSequence that the disk has
	lastSequence           uint64          // of the newest deferred message
	page                   []*deferredTask // ascending; the first is undelivered
	unsynced               []uint64        // the sequence numbers of the delivered messages above syncedSequence
	isWriting, isAbandoned bool
	timer                  timer.Timer
}

// contains reports whether m, which may be nil, was deferred to q.
func (q *backlog) contains(m *outgoing) bool {
	return m != nil && m.lane == q.lane && containsID(m.deferred, q.recipient)
}

func (q *backlog) dropPage() {
	for _, deferred := range q.page {
		if !deferred.isDelivered() {
			deferred.cancel()
		}
	}
	q.page = nil
}

// isActive reports whether new messages of the stream must be deferred too. q may be nil.
func (q *backlog) isActive() bool { return q != nil && q.deliveredSequence < q.lastSequence }

func (q *backlog) encode() store.Operation {
	key := wire.Buffer(backlogPrefix).Text(q.lane).Node(q.recipient)
	return store.Operation{Key: string(key), Value: beginRecord().Uint(q.deliveredSequence).Uint(q.lastSequence)}
}

func (b *outbox) loadBacklogs() {
	for record, err := range b.store.Read(store.KeyRange{Prefix: backlogPrefix, IsResidentOnly: true}) {
		key, value := wire.NewReader([]byte(record.Key[len(backlogPrefix):])), openRecord(record.Value)
		queue := &backlog{streamKey: streamKey{key.Text(), key.Node()}, deliveredSequence: value.Uint(), lastSequence: value.Uint()}
		if err != nil {
			queue.lastSequence = b.lastSequence // everything is offered again, and the recipient drops what it has
		}
		queue.syncedSequence = queue.deliveredSequence
		b.backlogs.Set(queue.streamKey, queue)
		b.lastSequence = max(b.lastSequence, queue.lastSequence)
	}
}

// extendBacklogs adds a new message to the backlogs of its deferred recipients, and returns their records.
func (b *outbox) extendBacklogs(m *outgoing) (operations []store.Operation) {
	for _, recipient := range m.deferred {
		key := streamKey{m.lane, recipient}
		queue := cmp.Or(b.backlogs.Get(key), &backlog{streamKey: key})
		if !queue.isActive() {
			queue.deliveredSequence = m.id.Sequence - 1
		}
		queue.lastSequence = m.id.Sequence
		b.backlogs.Set(key, queue)
		operation := queue.encode()
		operation.IsUrgent = m.Urgent
		operations = append(operations, operation)
	}
	return operations
}

// deferredTask is the payload of a message that is delivered from a backlog. Its content stays on the disk.
type deferredTask struct {
	task
	sender   *sender
	backlog  *backlog
	previous ID // in its page
	provenance
}

func (d *deferredTask) getPredecessor() ID {
	if d.previous.Sequence > d.backlog.deliveredSequence {
		return d.previous
	}
	return ID{}
}

func (d *deferredTask) getEnvelope() *envelope {
	m, err := d.sender.outbox.findMessage(d.id.Sequence)
	if err != nil {
		if !errors.Is(err, store.ErrUnreadable) {
			d.sender.schedulePage(d.backlog) // which omits the lost record
		}
		return nil
	}
	e := &envelope{id: d.id, urgent: m.Urgent, isMayday: m.isMayday(), slots: []slot{{recipient: d.recipient, predecessor: d.getPredecessor()}}}
	d.sender.sealEnvelope(e, m)
	return e
}

// getOffer is not stale, because no drone has the message for this recipient.
func (d *deferredTask) getOffer() offer { return d.buildOffer(d.sender.Clock, false) }

func (d *deferredTask) isDelivered() bool { return d.destination == nil }

// finish applies the receipt of d. The backlog advances only over messages that all have one.
func (d *deferredTask) finish(isDelivered bool) {
	queue := d.backlog
	if !isDelivered {
		queue.dropPage()
		return
	}
	d.cancel()
	var sequence uint64
	for len(queue.page) > 0 && queue.page[0].isDelivered() {
		sequence = queue.page[0].id.Sequence
		queue.page, queue.unsynced = deleteElement(queue.page, 0, queue.page[0]), append(queue.unsynced, sequence)
	}
	d.sender.advanceBacklog(queue, sequence)
}

// resumeBacklog loads the next page of the backlog of a stream that has nothing else to deliver.
func (s *sender) resumeBacklog(key streamKey) {
	if queue := s.outbox.backlogs.Get(key); queue.isActive() && len(queue.page) == 0 && s.outbox.getStreamUsage(key).messageCount == 0 && !s.keyring.IsRevoked(key.recipient) {
		s.schedulePage(queue)
	}
}

func (s *sender) schedulePage(queue *backlog) {
	queue.timer.Fire = func() { s.loadPage(queue) }
	s.timers.ScheduleWithin(&queue.timer, mesh.TickInterval)
}

// loadPage replaces the page of queue.
func (s *sender) loadPage(queue *backlog) {
	queue.dropPage()
	var previous ID
	var budget scanBudget
	end, maxTaskCount := min(queue.lastSequence, s.outbox.writtenSequence), max(minPageTasks, maxDeferredTasks/s.outbox.backlogs.Len())
	for record, err := range s.outbox.store.Read(store.KeyRange{Prefix: sentPrefix, Start: formatKey(sentPrefix, queue.deliveredSequence+1), IsOnLoop: true}) {
		if errors.Is(err, store.ErrUnreadable) {
			if len(queue.page) == 0 {
				s.timers.ScheduleAfter(&queue.timer, storeRetryDelay)
			}
			return
		}
		sequence := parseKeyNumber(record.Key)
		if sequence > end || len(queue.page) == maxTaskCount || !budget.chargeRecord(record) {
			end = min(end, sequence-1)
			break
		}
		m := cmp.Or(s.outbox.open.Get(sequence), s.outbox.finished.Get(sequence), decodeSent(record.Value))
		if isOversized := queue.contains(m) && m.isOversizedForBacklog(); isOversized && !containsID(m.getSyncedProgress().abandoned, queue.recipient) {
			if len(queue.page) == 0 {
				s.rejectInBacklog(m, queue)
				return
			}
			end = sequence - 1
			break
		} else if queue.contains(m) && !isOversized {
			origin := provenance{createdBy: s.Clock.Now(), isAgeExact: m.run.Nonce == s.Run.Nonce} // no other run has sent anything since
			if !origin.isAgeExact {
				origin = s.getRecoveredProvenance()
			}
			added := &deferredTask{task{id: m.id, recipient: queue.recipient, sizeBytes: len(m.Body), isUrgent: m.Urgent, isMayday: m.isMayday()}, s, queue, previous, origin}
			s.dispatcher.addTask(&added.task, added, s.Clock.Now())
			previous, queue.page = m.id, append(queue.page, added)
		}
	}
	if len(queue.page) == 0 && end > queue.deliveredSequence {
		s.advanceBacklog(queue, end)
	}
}

func (s *sender) advanceBacklog(queue *backlog, sequence uint64) {
	queue.deliveredSequence = max(queue.deliveredSequence, sequence)
	s.outbox.saveBacklog(queue)
	s.resumeBacklog(queue.streamKey)
}

// saveBacklog syncs the deliveredSequence of queue, and then reports the messages that it finishes.
func (b *outbox) saveBacklog(queue *backlog) {
	if queue.isWriting || queue.syncedSequence == queue.deliveredSequence {
		return
	}
	written, operation := queue.deliveredSequence, queue.encode()
	queue.isWriting, operation.UseReserve = true, true
	b.store.Write(func(err error) {
		queue.isWriting = false
		if err != nil {
			b.scheduleRetry(func() { b.saveBacklog(queue) })
			return
		}
		for queue.syncedSequence = written; len(queue.unsynced) > 0 && queue.unsynced[0] <= written; queue.unsynced = queue.unsynced[1:] {
			if m, _ := b.findMessage(queue.unsynced[0]); m != nil && m.getSyncedProgress().state.IsFinal() {
				b.notifyObservers(m)
			}
		}
		b.saveBacklog(queue)
	}, operation)
}
