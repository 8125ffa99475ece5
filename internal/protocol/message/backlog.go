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

// backlog is the part of a stream that exceeds its share of the outbox. Its messages go to their other
// recipients as if this one were not addressed, and leave memory. Once the recipient has everything before
// them, the sender reads them back from its disk, a page at a time, and delivers them itself.
type backlog struct {
	streamKey
	deliveredSequence uint64 // the recipient has every deferred message up to it
	lastSequence      uint64 // of the newest deferred message
	taskCount         int    // of the page that is being delivered
	timer             timer.Timer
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

// deferredTask is the payload of a message that is delivered from a backlog.
type deferredTask struct {
	task
	sender   *sender
	message  *outgoing
	backlog  *backlog
	previous ID // in its page
}

func (d *deferredTask) getPredecessor() ID {
	if d.previous.Sequence > d.backlog.deliveredSequence {
		return d.previous
	}
	return ID{}
}

func (d *deferredTask) getEnvelope() *envelope {
	e := &envelope{id: d.id, urgent: d.message.Urgent, slots: []slot{{recipient: d.recipient, predecessor: d.getPredecessor()}}}
	d.sender.sealEnvelope(e, d.message)
	return e
}

func (d *deferredTask) finish(isDelivered bool) {
	d.cancel()
	d.backlog.taskCount--
	if isDelivered {
		d.sender.advanceBacklog(d.backlog, d.id.Sequence)
	} else {
		d.sender.onAbandoned(d.sender.outbox.getStatus(d.message), d.recipient)
	}
	if d.message.state.IsFinal() {
		d.sender.notifyObservers(d.message)
	}
}

// resumeBacklog loads the next page of the backlog of a stream that has nothing else to deliver.
func (s *sender) resumeBacklog(key streamKey) {
	if queue := s.outbox.backlogs.Get(key); queue.isActive() && queue.taskCount == 0 && s.outbox.getStreamUsage(key).messageCount == 0 && !s.keyring.IsRevoked(key.recipient) {
		queue.timer.Fire = func() { s.loadPage(queue) }
		s.timers.ScheduleAfter(&queue.timer, mesh.TickInterval)
	}
}

func (s *sender) loadPage(queue *backlog) {
	var previous ID
	var budget scanBudget
	end := min(queue.lastSequence, s.outbox.writtenSequence)
	for record, err := range s.outbox.store.Read(store.KeyRange{Prefix: sentPrefix, Start: formatKey(sentPrefix, queue.deliveredSequence+1)}) {
		if errors.Is(err, store.ErrUnreadable) {
			if queue.taskCount == 0 {
				s.timers.ScheduleAfter(&queue.timer, storeRetryDelay)
			}
			return
		}
		sequence := parseKeyNumber(record.Key)
		if sequence > end || !budget.chargeRecord(record) {
			end = min(end, sequence-1)
			break
		}
		m := cmp.Or(s.outbox.open.Get(sequence), s.outbox.finished.Get(sequence), decodeSent(record.Value))
		if m != nil && m.lane == queue.lane && containsID(m.deferred, queue.recipient) {
			added := &deferredTask{task{id: m.id, recipient: queue.recipient, sizeBytes: len(m.Body), isUrgent: m.Urgent}, s, m, queue, previous}
			s.dispatcher.addTask(&added.task, added, s.Clock.Now())
			previous, queue.taskCount = m.id, queue.taskCount+1
		}
	}
	if queue.taskCount == 0 && end > queue.deliveredSequence {
		s.advanceBacklog(queue, end)
	}
}

func (s *sender) advanceBacklog(queue *backlog, sequence uint64) {
	queue.deliveredSequence = max(queue.deliveredSequence, sequence)
	if queue.taskCount == 0 {
		s.outbox.store.Write(nil, queue.encode())
		s.resumeBacklog(queue.streamKey)
	}
}
