package message

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// maxSealedSlots is the number of keys that fit into a datagram beside the largest body.
	maxSealedSlots = 128
	// The body and the slots of an envelope with an audience take at most maxEnvelopeBytes.
	maxEnvelopeBytes     = mesh.MaxPayloadBytes - 4<<10
	maxUnsealedSlotBytes = 18
)

// The flags of an encoded envelope.
const (
	envelopeIsUrgent = 1 << iota
	envelopeIsUnicast
	envelopeIsMayday
	envelopeHasSpans
	envelopeHasShortSeal
	envelopeFlagLimit
)

// envelope is a message as drones see it: addressing and order in the clear, and the content sealed.
type envelope struct {
	id     ID
	urgent bool
	// isMayday lets a recipient request the message out of order, repeat it, and store it in the reserve for maydays.
	isMayday bool
	// audience holds, in the form of appendRanges, the recipients of a message to all hands or to more than maxSealedSlots, and is otherwise empty.
	audience  []byte
	isUnicast bool // it has an audience, but is not to all hands; only the signature depends on it
	// predecessor applies to the recipients in audience that have no slot.
	predecessor ID
	slots       []slot // ascending by recipient
	// starts is nil in the envelopes of formats 1 to 4.
	starts *spanStarts
	// hasShortSeal selects the nonce of sealSlot and the run of appendShortRun. It is false with an audience and in older envelopes.
	hasShortSeal bool
	// shared is the sealed content of a message with several recipients, stored once.
	shared []byte
}

// slot is the part of an envelope that is specific to one recipient.
type slot struct {
	recipient   mesh.NodeID
	predecessor ID // zero if the recipient is known to have every earlier message
	// sealed is the content, or the key of envelope.shared. It is empty in an envelope with an audience.
	sealed []byte
}

func (e *envelope) hasAudience() bool { return len(e.audience) > 0 }

// listRecipients returns them in ascending order.
func (e *envelope) listRecipients() (recipients []mesh.NodeID) {
	if e.hasAudience() {
		return readRanges(wire.NewReader(e.audience))
	}
	for _, own := range e.slots {
		recipients = append(recipients, own.recipient)
	}
	return recipients
}

func (e *envelope) isAddressedTo(recipient mesh.NodeID) (isAddressed bool) {
	if !e.hasAudience() {
		return slices.ContainsFunc(e.slots, func(own slot) bool { return own.recipient == recipient })
	}
	visitRanges(wire.NewReader(e.audience), func(start mesh.NodeID, length int) {
		isAddressed = isAddressed || start <= recipient && int(recipient-start) < length
	})
	return isAddressed
}

// getSlot returns the slot that applies to one of the recipients.
func (e *envelope) getSlot(recipient mesh.NodeID) slot {
	index, found := slices.BinarySearchFunc(e.slots, recipient, func(s slot, id mesh.NodeID) int { return cmp.Compare(s.recipient, id) })
	if found {
		return e.slots[index]
	}
	return slot{recipient: recipient, predecessor: e.predecessor}
}

// getSpan returns the span of e in its stream to recipient.
func (e *envelope) getSpan(recipient mesh.NodeID) span {
	if e.starts == nil {
		return span{e.id.Sequence - 1, e.id.Sequence}
	}
	return span{e.starts.getStart(recipient), e.id.Sequence}
}

func (e *envelope) newTask(recipient mesh.NodeID) task {
	return task{id: e.id, recipient: recipient, sizeBytes: len(e.getSlot(recipient).sealed) + len(e.shared), isUrgent: e.urgent, isMayday: e.isMayday}
}

func (e *envelope) appendTo(buffer wire.Buffer) wire.Buffer {
	return e.appendHeader(buffer).Bytes(e.shared)
}

func (e *envelope) encodeFlags() byte {
	return encodeFlag(e.urgent, envelopeIsUrgent) | encodeFlag(e.isUnicast, envelopeIsUnicast) | encodeFlag(e.isMayday, envelopeIsMayday) |
		encodeFlag(e.starts != nil, envelopeHasSpans) | encodeFlag(e.hasShortSeal, envelopeHasShortSeal)
}

// readEnvelopeFlags fails on an unknown flag, which may change the meaning of every later field.
func readEnvelopeFlags(reader *wire.Reader) byte {
	flags := reader.Byte()
	if int(flags) >= envelopeFlagLimit {
		reader.Fail()
	}
	return flags
}

func newEnvelope(id ID, flags byte) *envelope {
	return &envelope{
		id: id, urgent: flags&envelopeIsUrgent != 0, isUnicast: flags&envelopeIsUnicast != 0, isMayday: flags&envelopeIsMayday != 0,
		hasShortSeal: flags&envelopeHasShortSeal != 0,
	}
}

func (e *envelope) appendHeader(buffer wire.Buffer) wire.Buffer {
	buffer = appendID(buffer.Byte(formatVersion), e.id).Byte(e.encodeFlags())
	if e.starts != nil {
		buffer = e.starts.appendTo(buffer, e.id.Sequence)
	}
	if e.hasAudience() {
		buffer = appendPredecessor(append(buffer, e.audience...), e.id, e.predecessor)
	} else {
		buffer = appendRanges(buffer, nil)
	}
	buffer = buffer.Size(len(e.slots))
	for _, s := range e.slots {
		buffer = appendPredecessor(buffer.Node(s.recipient), e.id, s.predecessor).Bytes(s.sealed)
	}
	return buffer
}

// decodeEnvelope parses data. The envelope's byte slices alias data.
func decodeEnvelope(data []byte) (*envelope, error) {
	reader := openRecord(data)
	e := readEnvelope(reader)
	return e, reader.Err()
}

// readEnvelope reads the fields after the version byte.
func readEnvelope(reader *wire.Reader) *envelope {
	id, flags := readID(reader), readEnvelopeFlags(reader)
	e := newEnvelope(id, flags)
	if flags&envelopeHasSpans != 0 {
		e.starts = new(readSpanStarts(reader, id.Sequence))
	}
	if e.audience = readEncodedRanges(reader); e.hasAudience() {
		e.predecessor = readPredecessor(reader, e.id)
	}
	slotCount := reader.Size()
	if !e.hasAudience() && (slotCount == 0 || slotCount > maxSealedSlots) {
		reader.Fail()
	}
	for previous := mesh.MaxDroneID; len(e.slots) < slotCount && reader.Err() == nil; {
		s := slot{recipient: reader.Node(), predecessor: readPredecessor(reader, e.id), sealed: reader.Bytes()}
		if s.recipient <= previous {
			reader.Fail()
		}
		e.slots, previous = append(e.slots, s), s.recipient
	}
	e.shared = reader.Bytes()
	return e
}

// The flags of an encoded Content.
const (
	contentIsUrgent = 1 << iota
	contentHasPhones
	contentIsRepeat
	contentHasNamedPhones
	contentHasEvent
)

// appendContent appends the plaintext of a message, which is also its form on a handheld's disk.
func appendContent(buffer wire.Buffer, content Content, sentAt time.Time) wire.Buffer {
	flags := encodeFlag(content.Urgent, contentIsUrgent) | encodeFlag(content.SenderPhone != "" || len(content.RecipientPhones) > 0, contentHasPhones) |
		encodeFlag(content.IsRepeat, contentIsRepeat) | encodeFlag(len(content.NamedPhones) > 0, contentHasNamedPhones) | encodeFlag(len(content.Event) > 0, contentHasEvent)
	buffer = buffer.Int(sentAt.UnixMilli()).Byte(flags).Text(content.Channel).Text(content.ContentType).Bytes(content.Body)
	if flags&contentHasPhones != 0 {
		buffer = appendPhones(buffer.Text(content.SenderPhone), content.RecipientPhones)
	}
	if flags&contentHasNamedPhones != 0 {
		buffer = appendPhones(buffer, content.NamedPhones)
	}
	if flags&contentHasEvent != 0 {
		buffer = buffer.Bytes(content.Event)
	}
	return buffer
}

func appendPhones(buffer wire.Buffer, phones []Phone) wire.Buffer {
	buffer = buffer.Size(len(phones))
	for _, phone := range phones {
		buffer = buffer.Node(phone.Handheld).Text(phone.Callsign)
	}
	return buffer
}

func readPhones(reader *wire.Reader) (phones []Phone) {
	for count := reader.Size(); len(phones) < count && reader.Err() == nil; {
		phones = append(phones, Phone{reader.Node(), reader.Text()})
	}
	return phones
}

func readContent(reader *wire.Reader) (content Content, sentAt time.Time) {
	sentAt = time.UnixMilli(reader.Int())
	flags := reader.Byte()
	content = Content{Urgent: flags&contentIsUrgent != 0, IsRepeat: flags&contentIsRepeat != 0, Channel: reader.Text(), ContentType: reader.Text(), Body: reader.Bytes()}
	if flags&contentHasPhones != 0 {
		content.SenderPhone, content.RecipientPhones = reader.Text(), readPhones(reader)
	}
	if flags&contentHasNamedPhones != 0 {
		content.NamedPhones = readPhones(reader)
	}
	if flags&contentHasEvent != 0 {
		content.Event = reader.Bytes()
	}
	return content, sentAt
}

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}
