package message

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/store"
)

// outgoing is a message of this handheld.
type outgoing struct {
	Request
	sentAt   time.Time
	deferred []mesh.NodeID // the recipients that get it from a backlog, ascending
	progress
	detail string
	run    senderRun
	starts spanStarts
	// isContentLost marks a stored message whose record was damaged. Only its custodians can deliver it.
	isContentLost      bool
	hasProgressRecord  bool
	unsynced           *unsyncedProgress // nil while the disk has the progress
	progressWriteCount int               // in flight

	repetition
	transmission
}

// progress is the state of a message with the recipients that are not deferred.
type progress struct {
	id           ID
	state        State
	drones       [2]mesh.NodeID
	hasThirdCopy bool
	recipients   []mesh.NodeID // ascending; unlike Request.Recipients, also set for AllHands
	// delivered also marks the recipients that were revoked or abandoned before they got the message.
	delivered       wire.Bitmap
	revoked         []mesh.NodeID
	revokedCount    int // the records of earlier releases have only the count
	isSenderRevoked bool
	// lane names the person in whose order the message is. Except in a repeat, it differs from SenderPhone
	// only after an upgrade from a release in which the phones shared the owner's order.
	lane         string
	abandoned    []mesh.NodeID // the recipients for which no copy is left, ascending
	isUnsendable bool          // see sender.rejectUnsendable
}

// The flags of an encoded progress.
const (
	progressIsPlaceholder = 1 << iota // format 4 wrote such records for the messages whose own were lost
	progressHasAbandoned
	progressHasThirdCopy
	progressIsUnsendable
)

// requestVersion marks a request that has a run and spanStarts.
const requestVersion = 2

// allHandsStreamSuffix follows the lane from which the ID.Sender of an all-hands message is derived.
const allHandsStreamSuffix = "\x00all"

// repeatLanePrefix precedes the callsign, once or more, in the lanes of a person's repeats.
const repeatLanePrefix = "\x00"

func (m *outgoing) isRepeat() bool { return strings.HasPrefix(m.lane, repeatLanePrefix) }

func (m *outgoing) isAllHands() bool { return m.Channel == AllHands }

// hasAudience reports whether the envelope of m is sealed once for all recipients.
func (m *outgoing) hasAudience() bool { return m.isAllHands() || len(m.recipients) > maxSealedSlots }

func (m *outgoing) isAddressedTo(recipient mesh.NodeID) bool {
	return containsID(m.recipients, recipient)
}

func containsID(ascending []mesh.NodeID, id mesh.NodeID) bool {
	_, found := slices.BinarySearch(ascending, id)
	return found
}

// subtractIDs returns a copy of ids without the elements of excluded, which is ascending.
func subtractIDs(ids, excluded []mesh.NodeID) []mesh.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id mesh.NodeID) bool { return containsID(excluded, id) })
}

func (m *outgoing) setRecipients(all, deferred []mesh.NodeID) {
	m.recipients, m.deferred = all, deferred
	if len(deferred) > 0 {
		m.recipients = subtractIDs(all, deferred)
	}
	m.delivered = wire.NewBitmap(len(m.recipients))
}

func (m *outgoing) listAllRecipients() []mesh.NodeID {
	if len(m.deferred) == 0 {
		return m.recipients
	}
	return slices.Sorted(slices.Values(slices.Concat(m.recipients, m.deferred)))
}

// isMissedByAll reports whether revokedCount covers every recipient other than the sender.
func (m *outgoing) isMissedByAll(revokedCount int) bool {
	otherCount := len(m.recipients) + len(m.deferred)
	if self := m.id.Sender.ID; m.isAddressedTo(self) || containsID(m.deferred, self) {
		otherCount--
	}
	return revokedCount > 0 && revokedCount >= otherCount
}

// getStatus takes the deferred recipients that still wait for m, and those that were revoked without it.
func (m *outgoing) getStatus(waiting, revoked []mesh.NodeID) Status {
	p := m.getSyncedProgress()
	all, revokedCount := m.listAllRecipients(), p.revokedCount+len(revoked)
	status := Status{
		ID: m.id, Request: m.Request, SentAt: m.sentAt, State: p.state, Drones: p.drones, Detail: m.detail, Audience: all, Abandoned: slices.Clone(p.abandoned),
		RecipientCount: len(all) - revokedCount, Undelivered: slices.Concat(waiting, p.abandoned), Revoked: slices.Concat(p.revoked, revoked),
	}
	switch {
	case p.state == Stored && len(m.deferred) > 0 || p.state == Delivered && len(waiting) > 0:
		status.State, status.Drones = Queued, [2]mesh.NodeID{} // no drone has it for the deferred recipients
	case p.state == Delivered && m.isMissedByAll(revokedCount):
		status.State = Rejected
	}
	status.CopyCount = custody.CountCopies(status.Drones, p.hasThirdCopy)
	if p.isSenderRevoked {
		status.Detail = ErrRevoked.Error()
	} else if status.IsUnsendable = p.isUnsendable; p.isUnsendable {
		status.Detail = "it cannot be sent: with its recipients and their teams it exceeds a datagram, or it needs the group key, which a camera lacks"
	} else if len(p.abandoned) > 0 {
		status.Detail = fmt.Sprintf("the handheld's disk and the drones lost the content, which may not have reached %d of %d recipients", len(p.abandoned), len(all))
	} else if revokedCount > 0 && m.detail == "" {
		status.Detail = fmt.Sprintf("%d of %d recipients were revoked before they confirmed delivery", revokedCount, len(all))
	}
	for index, recipient := range m.recipients {
		if p.state != Delivered && !p.delivered.Has(index) && !containsID(p.abandoned, recipient) {
			status.Undelivered = append(status.Undelivered, recipient)
		}
	}
	slices.Sort(status.Undelivered)
	return status
}

// encodeCreation returns the operations that store a new message.
func (m *outgoing) encodeCreation() []store.Operation {
	operations := []store.Operation{{
		Key: formatKey(sentPrefix, m.id.Sequence), Value: m.encode(), IsUrgent: m.Urgent, IsOwnText: !m.isMayday(), SyncNow: m.Urgent, UseReserve: m.isNotice,
	}}
	if m.IdempotencyKey != "" {
		operations = append(operations, store.Operation{Key: idempotencyPrefix + m.IdempotencyKey, Value: beginRecord().Uint(m.id.Sequence), Archive: true, IsUrgent: m.Urgent})
	}
	return operations
}

// encode returns the record under sentPrefix: the progress, and then the request.
func (m *outgoing) encode() []byte {
	record := slices.Grow(beginRecord(), len(m.Body)+len(m.IdempotencyKey)+summaryBytes).Bytes(m.encodeProgress())
	record = m.starts.appendTo(m.run.appendTo(appendID(record.Byte(requestVersion), m.id)), m.id.Sequence).Text(m.IdempotencyKey)
	record = appendContent(appendRanges(record, m.listAllRecipients()), m.Content, m.sentAt)
	record = appendRanges(record.Text(m.Address), m.deferred)
	if m.isRepeatable {
		record = record.Uint(m.lateRepeatSequence)
	}
	return record
}

func (p *progress) encodeProgress() []byte {
	record := appendID(beginRecord(), p.id).Text(string(p.state)).Node(p.drones[0]).Node(p.drones[1])
	record = appendRanges(record, p.recipients).Bytes(p.delivered).Size(p.revokedCount).Bool(p.isSenderRevoked)
	record = appendRanges(record, p.revoked).Text(p.lane)
	record = record.Byte(encodeFlag(len(p.abandoned) > 0, progressHasAbandoned) | encodeFlag(p.hasThirdCopy, progressHasThirdCopy) | encodeFlag(p.isUnsendable, progressIsUnsendable))
	if len(p.abandoned) > 0 {
		record = appendRanges(record, p.abandoned)
	}
	return record
}

// decodeSent returns the message of a record under sentPrefix, or nil if it is malformed.
func decodeSent(record []byte) *outgoing {
	reader := openRecord(record)
	saved, isValid := decodeProgress(reader.Bytes())
	m := decodeRequest(reader.Rest())
	if m == nil || !isValid {
		return nil
	}
	m.progress = saved
	m.IsRepeat = m.isRepeat() // format 3 has only the lane
	return m
}

// decodeRequest returns a Queued message, or nil if record is malformed.
func decodeRequest(record []byte) *outgoing {
	reader := wire.NewReader(record)
	version := reader.Byte()
	m := &outgoing{progress: progress{id: readID(reader), state: Queued}}
	switch version {
	case formatVersion:
		m.starts.common = m.id.Sequence - 1
	case requestVersion:
		m.run, m.starts = readSenderRun(reader), readSpanStarts(reader, m.id.Sequence)
	default:
		reader.Fail()
	}
	m.IdempotencyKey = reader.Text()
	all := readRanges(reader)
	m.Content, m.sentAt = readContent(reader)
	if reader.More() {
		m.Address, m.deferred = reader.Text(), readRanges(reader)
	}
	if reader.More() {
		m.isRepeatable, m.lateRepeatSequence = true, reader.Uint()
	}
	if reader.Err() != nil {
		return nil
	}
	if !m.isAllHands() {
		m.Recipients = all
	}
	m.setRecipients(all, m.deferred)
	return m
}

func decodeProgress(record []byte) (_ progress, isValid bool) {
	reader := openRecord(record)
	p := progress{id: readID(reader), state: State(reader.Text()), drones: [2]mesh.NodeID{reader.Node(), reader.Node()}, recipients: readRanges(reader)}
	p.delivered = wire.NewBitmap(len(p.recipients))
	copy(p.delivered, reader.Bytes())
	p.revokedCount = reader.Size()
	p.isSenderRevoked = reader.More() && reader.Bool()
	if reader.More() {
		p.revoked, p.lane = readRanges(reader), reader.Text()
	}
	if reader.More() {
		flags := reader.Byte()
		if flags&progressIsPlaceholder != 0 {
			reader.Fail()
		}
		p.hasThirdCopy, p.isUnsendable = flags&progressHasThirdCopy != 0, flags&progressIsUnsendable != 0
		if flags&progressHasAbandoned != 0 {
			p.abandoned = readRanges(reader)
		}
	}
	for _, recipient := range p.abandoned { // format 4 did this in a second write
		if index, isFound := slices.BinarySearch(p.recipients, recipient); isFound {
			p.delivered.Add(index)
		}
	}
	return p, reader.Err() == nil
}

// applyProgress takes the record under progressPrefix, which is newer than that of the message.
func (m *outgoing) applyProgress(record []byte) {
	m.hasProgressRecord = true
	if saved, isValid := decodeProgress(record); isValid && saved.id == m.id {
		m.progress = saved
	}
}

// decodeLostMessage returns a message without content, or nil unless its progress record shows that drones have had it.
func decodeLostMessage(record []byte) *outgoing {
	saved, isValid := decodeProgress(record)
	if !isValid || saved.state == Queued {
		return nil
	}
	return &outgoing{
		Request: Request{Content: Content{SenderPhone: saved.lane}, Recipients: saved.recipients}, progress: saved, isContentLost: true,
		starts: spanStarts{common: saved.id.Sequence - 1}, hasProgressRecord: true,
		detail: "the handheld's disk lost the content; the drones have it",
	}
}
