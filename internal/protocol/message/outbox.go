package message

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// sentPrefix precedes a sequence number. The record is resident while the message is open, and then archived.
	sentPrefix = "m/s/"
	// progressPrefix precedes the sequence number of an open message.
	progressPrefix = "m/p/"
	// idempotencyPrefix precedes an idempotency key. The value is the sequence number of its message.
	idempotencyPrefix = "m/y/"
	// maxRejected bounds the statuses of messages that the disk refused. Their senders have had an error.
	maxRejected = 256
	// The oldest finished messages are deleted while the store has less than minFreeBytes, which is the
	// size of the largest job input. The newest minSentCount are kept.
	minFreeBytes = 16 << 20
	minSentCount = 64
)

// outbox stores this handheld's messages and their states.
//
// Sequence numbers continue across restarts, so within one disk they alone identify and order messages.
type outbox struct {
	*port
	quota
	store           store.Store
	tuning          Tuning
	observers       []func(Status)
	lastSequence    uint64
	writtenSequence uint64 // no message up to it is Pending
	syncedSequence  uint64 // of the newest record, which stays so that the next run continues the sequence
	trimSequence    uint64 // where deleteOldest continues
	open            messageTable
	finished        messageTable // until the archive has them
	rejected        messageTable
	unsaved         []uint64 // ascending sequence numbers of the Queued messages that may have unwritten progress
	backlogs        ordered.Map[streamKey, *backlog]
	audience        []mesh.NodeID // recipients of the latest all-hands message, shared with those that have the same
	// ownerLanePhones had undelivered messages in the owner's lane at start, which their new ones must follow.
	ownerLanePhones map[string]bool
	lineage         lineage
	streamEnds      streamEnds
}

// messageTable holds messages by sequence number.
type messageTable = ordered.Map[uint64, *outgoing]

func loadOutbox(p *port, disk store.Store, tuning Tuning) (*outbox, error) {
	b := &outbox{port: p, store: disk, tuning: tuning, quota: newQuota(), ownerLanePhones: map[string]bool{}, streamEnds: streamEnds{}}
	recovered := map[uint64]*outgoing{}
	for record := range readResident(disk, sentPrefix) {
		if m := decodeSent(record.Value); m != nil {
			recovered[m.id.Sequence] = m
		}
	}
	for record := range readResident(disk, progressPrefix) {
		sequence := parseKeyNumber(record.Key)
		if m := recovered[sequence]; m != nil {
			m.applyProgress(record.Value)
		} else if m := decodeLostMessage(record.Value); m != nil {
			recovered[sequence] = m
		}
	}
	for _, b.lastSequence = range slices.Sorted(maps.Keys(recovered)) {
		m := recovered[b.lastSequence]
		b.registerMessage(m)
		if m.state.IsFinal() {
			b.retireMessage(m)
		} else if m.lane == "" {
			b.ownerLanePhones[m.SenderPhone] = true
		}
	}
	for newest, err := range disk.Read(store.KeyRange{Prefix: sentPrefix, IsDescending: true}) {
		if errors.Is(err, store.ErrUnreadable) {
			return nil, fmt.Errorf("read the newest sent message: %w", err)
		}
		b.syncedSequence = parseKeyNumber(newest.Key)
		b.lastSequence = max(b.lastSequence, b.syncedSequence)
		break
	}
	b.loadBacklogs()
	b.loadOwnerLanePhones()
	b.writtenSequence = b.lastSequence
	return b, nil
}

// getLaneSender returns the ID.Sender of the messages that this run sends in lane.
func (b *outbox) getLaneSender(lane string) mesh.Peer { return deriveLaneSender(b.Self, lane) }

func deriveLaneSender(sender mesh.Peer, lane string) mesh.Peer {
	if lane != "" {
		digest := fnv.New64a()
		digest.Write([]byte(lane))
		sender.Incarnation ^= mesh.Incarnation(digest.Sum64())
	}
	return sender
}

// addMessage creates a Pending message, and its repeat in the same atomic write. done is called with each
// when it has become Queued or Rejected.
func (b *outbox) addMessage(request Request, recipients []mesh.NodeID, done func(*outgoing)) (*outgoing, error) {
	m := &outgoing{Request: request, sentAt: time.UnixMilli(b.Clock.WallTime().UnixMilli())}
	m.isRepeatable = request.BuildRepeatBody != nil
	if !b.ownerLanePhones[request.SenderPhone] {
		m.lane = request.SenderPhone
	}
	var eventOperations []store.Operation
	deferred, err := b.applyQuota(m, recipients)
	if err == nil {
		m.setRecipients(recipients, deferred)
		eventOperations, err = b.completeContent(m)
	}
	if err != nil {
		b.Counters["message_rejected"]++
		return nil, err
	}
	lagging := b.listLagging(m, recipients, deferred)
	added, operations := []*outgoing{m}, append(b.createMessage(m), eventOperations...)
	if len(lagging) > 0 {
		repeat, repeatOperations := b.createRepeat(m, lagging)
		m.repeatRecipients, added, operations = lagging, append(added, repeat), append(operations, repeatOperations...)
	}
	b.writeMessages(added, operations, done)
	return m, nil
}

// writeMessages applies the operations of the Pending messages added, and then calls done with each.
func (b *outbox) writeMessages(added []*outgoing, operations []store.Operation, done func(*outgoing)) {
	b.store.Write(func(err error) {
		for _, written := range added {
			written.state, b.writtenSequence = Queued, written.id.Sequence
			if err != nil {
				b.rejectMessage(written, err)
			} else {
				b.syncedSequence = written.id.Sequence
			}
			done(written)
		}
	}, operations...)
}

// getNextID returns the ID that createMessage would give m.
func (b *outbox) getNextID(m *outgoing) ID {
	lane := m.lane
	if m.isAllHands() {
		lane += allHandsStreamSuffix
	}
	return ID{b.getLaneSender(lane), b.lastSequence + 1}
}

// createMessage gives m, which has its recipients, the next ID, and returns the operations that store it.
func (b *outbox) createMessage(m *outgoing) []store.Operation {
	streamRecipients := m.listAllRecipients()
	if m.isAllHands() { // a stream of its own has the same span for every recipient
		streamRecipients = []mesh.NodeID{0}
	}
	m.id, m.state, m.run = b.getNextID(m), Queued, senderRun{b.Run, b.lineage}
	b.lastSequence++
	m.starts = b.streamEnds.appendMessage(m.id, streamRecipients)
	operations := slices.Concat(m.encodeCreation(), b.extendBacklogs(m), m.encodeOwnerLanePhone())
	m.state = Pending
	b.registerMessage(m)
	return operations
}

func (b *outbox) registerMessage(m *outgoing) {
	if m.isAllHands() {
		if !slices.Equal(b.audience, m.recipients) {
			b.audience = m.recipients
		}
		m.recipients = b.audience
	}
	b.open.Set(m.id.Sequence, m)
	b.chargeQuota(m, 1)
}

// recordDelivery adds the undelivered recipient at index to m.delivered.
func (b *outbox) recordDelivery(m *outgoing, index int) {
	b.beginChange(m)
	m.delivered.Add(index)
	b.chargeRecipient(m, index, -1)
}

func (b *outbox) rejectMessage(m *outgoing, cause error) {
	b.Counters["message_rejected"]++
	m.state, m.detail = Rejected, cause.Error()
	b.open.Delete(m.id.Sequence)
	b.chargeQuota(m, -1)
	b.rejected.Set(m.id.Sequence, m)
	b.rejected.Trim(maxRejected, nil)
}

// deleteOldest deletes finished messages if the store is nearly full or Tuning.SentRetentionMessages is
// exceeded. In the first case their idempotency keys stay, so that a late retry sends no duplicate.
func (b *outbox) deleteOldest() {
	missingBytes, retainedCount := minFreeBytes-int(b.store.GetUnusedBytes()), uint64(b.tuning.SentRetentionMessages)
	if missingBytes <= 0 && retainedCount == 0 {
		return
	}
	var budget scanBudget
	for record, err := range b.store.Read(store.KeyRange{Prefix: sentPrefix, Start: formatKey(sentPrefix, b.trimSequence), IsOnLoop: true}) {
		if errors.Is(err, store.ErrUnreadable) || !budget.chargeRecord(record) {
			return
		}
		b.trimSequence = parseKeyNumber(record.Key)
		isExpired := retainedCount > 0 && b.trimSequence+retainedCount <= b.syncedSequence
		if !isExpired && (missingBytes <= 0 || b.trimSequence+minSentCount > b.syncedSequence) {
			break
		}
		m := decodeSent(record.Value) // nil for a lost record
		if m != nil && !b.getStatus(m).State.IsFinal() || b.open.Has(b.trimSequence) {
			continue
		}
		deletions := []store.Operation{{Key: record.Key, Delete: true, Archive: true}}
		if isExpired && m != nil {
			deletions = append(deletions, store.Operation{Key: idempotencyPrefix + m.IdempotencyKey, Delete: true, Archive: true})
		}
		b.store.Write(nil, deletions...)
		missingBytes -= len(record.Value)
	}
	b.trimSequence = 0 // the skipped messages may finish
}

// findMessage returns the message with the sequence number, or an error of the store.
func (b *outbox) findMessage(sequence uint64) (*outgoing, error) {
	if m := cmp.Or(b.open.Get(sequence), b.finished.Get(sequence), b.rejected.Get(sequence)); m != nil {
		return m, nil
	}
	record, err := b.store.Get(formatKey(sentPrefix, sequence))
	if m := decodeSent(record); m != nil {
		return m, nil
	}
	return nil, cmp.Or(err, store.ErrCorrupt)
}

// findByKey returns the message with the idempotency key, or nil if the key is unused.
func (b *outbox) findByKey(key string) (m *outgoing, err error) {
	if key == "" {
		return nil, nil
	}
	record, err := b.store.Get(idempotencyPrefix + key)
	if errors.Is(err, store.ErrNotFound) {
		return nil, nil
	}
	if err == nil {
		m, err = b.findMessage(openRecord(record).Uint())
	}
	// After a loss of records, another message may have the sequence number.
	isReused := err == nil && m.IdempotencyKey != key && !m.isContentLost
	if isReused || errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
		return nil, fmt.Errorf("%w: its message was sent, and the record is deleted or damaged", ErrKeyConflict)
	}
	return m, err
}

// selectSent implements Endpoint.SelectSent.
func (b *outbox) selectSent(before uint64) iter.Seq2[Status, error] {
	records := b.store.Read(store.KeyRange{Prefix: sentPrefix, Start: formatKey(sentPrefix, max(before, 1)-1), IsDescending: true})
	synced := map[uint64]*unsyncedProgress{} // of the messages whose final record is not synced yet
	for sequence, m := range b.finished.All() {
		synced[sequence] = &unsyncedProgress{synced: m.getSyncedProgress().cloneProgress()}
	}
	return func(yield func(Status, error) bool) {
		for record, err := range records {
			if errors.Is(err, store.ErrUnreadable) {
				yield(Status{}, err)
				return
			}
			if m := decodeSent(record.Value); m != nil {
				m.unsynced = synced[m.id.Sequence]
				if !yield(m.getStatus(m.deferred, nil), nil) {
					return
				}
			}
		}
	}
}

// getStatus returns the status of m with the progress of its backlogs and its repeat.
func (b *outbox) getStatus(m *outgoing) Status {
	var waiting, revoked []mesh.NodeID
	for _, recipient := range m.deferred {
		switch queue := b.backlogs.Get(streamKey{m.lane, recipient}); {
		case queue != nil && queue.syncedSequence >= m.id.Sequence:
		case b.keyring.IsRevoked(recipient) && (queue == nil || queue.deliveredSequence < m.id.Sequence):
			revoked = append(revoked, recipient)
		default:
			waiting = append(waiting, recipient)
		}
	}
	status := m.getStatus(waiting, revoked)
	status.Revoked = append(status.Revoked, b.listUnnamedRevoked(m)...)
	status.RepeatState = b.getRepeatState(m)
	if status.State == Stored && b.hasUnstoredPairKeyRepeat(m) {
		status.State, status.Drones, status.CopyCount = Queued, [2]mesh.NodeID{}, 0
	}
	if len(waiting) > 0 && m.getSyncedProgress().state != Pending && b.keyring.IsRevoked(b.Self.ID) {
		status.State, status.Detail = Rejected, ErrRevoked.Error()
	}
	return status
}
