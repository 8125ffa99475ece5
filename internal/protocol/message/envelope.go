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
)

// envelope is a message as drones see it: addressing and order in the clear, and the content sealed.
type envelope struct {
	id     ID
	urgent bool
	// audience holds the recipients of a message to all hands or to more than maxSealedSlots, and is otherwise empty.
	audience  idRanges
	isUnicast bool // it has an audience, but its sender does not flood it
	// predecessor applies to the recipients in audience that have no slot.
	predecessor ID
	slots       []slot // ascending by recipient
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

func (e *envelope) isAllHands() bool { return e.hasAudience() && !e.isUnicast }

func (e *envelope) getRecipients() idRanges {
	if e.hasAudience() {
		return e.audience
	}
	recipients := make([]mesh.NodeID, len(e.slots))
	for index := range e.slots {
		recipients[index] = e.slots[index].recipient
	}
	return compressIDs(recipients)
}

// findSlot returns the slot that applies to recipient, or false if it is not addressed.
func (e *envelope) findSlot(recipient mesh.NodeID) (slot, bool) {
	index, found := slices.BinarySearchFunc(e.slots, recipient, func(s slot, id mesh.NodeID) int { return cmp.Compare(s.recipient, id) })
	if found {
		return e.slots[index], true
	}
	_, found = e.audience.findIndex(recipient)
	return slot{recipient: recipient, predecessor: e.predecessor}, found
}

// getEnvelope implements payload.
func (e *envelope) getEnvelope(*port) *envelope { return e }

// getSummary implements payload.
func (e *envelope) getSummary(_ int, recipient mesh.NodeID) (predecessor ID, sizeBytes int) {
	own, _ := e.findSlot(recipient)
	return own.predecessor, len(own.sealed) + len(e.shared)
}

// appendForRecipient appends the envelope with only what the recipient at index needs.
func (e *envelope) appendForRecipient(buffer wire.Buffer, index int) wire.Buffer {
	reduced := *e
	if !e.hasAudience() {
		reduced.slots = e.slots[index : index+1]
	}
	return reduced.appendTo(buffer)
}

func (e *envelope) appendTo(buffer wire.Buffer) wire.Buffer {
	return e.appendHeader(buffer).Bytes(e.shared)
}

func (e *envelope) appendHeader(buffer wire.Buffer) wire.Buffer {
	flags := encodeFlag(e.urgent, envelopeIsUrgent) | encodeFlag(e.isUnicast, envelopeIsUnicast)
	buffer = e.audience.appendTo(appendID(buffer.Byte(formatVersion), e.id).Byte(flags))
	if e.hasAudience() {
		buffer = appendPredecessor(buffer, e.id, e.predecessor)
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
	id, flags := readID(reader), reader.Byte()
	e := &envelope{id: id, urgent: flags&envelopeIsUrgent != 0, isUnicast: flags&envelopeIsUnicast != 0, audience: readRanges(reader)}
	if e.hasAudience() {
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
	return e, reader.Err()
}

// The flags of an encoded Content.
const (
	contentIsUrgent = 1 << iota
	contentHasPhones
)

// appendContent appends the plaintext of a message, which is also its form on a handheld's disk.
func appendContent(buffer wire.Buffer, content Content, sentAt time.Time) wire.Buffer {
	flags := encodeFlag(content.Urgent, contentIsUrgent) | encodeFlag(content.SenderPhone != "" || len(content.RecipientPhones) > 0, contentHasPhones)
	buffer = buffer.Int(sentAt.UnixMilli()).Byte(flags).Text(content.Channel).Text(content.ContentType).Bytes(content.Body)
	if flags&contentHasPhones != 0 {
		buffer = buffer.Text(content.SenderPhone).Size(len(content.RecipientPhones))
		for _, phone := range content.RecipientPhones {
			buffer = buffer.Node(phone.Handheld).Text(phone.Callsign)
		}
	}
	return buffer
}

func readContent(reader *wire.Reader) (content Content, sentAt time.Time) {
	sentAt = time.UnixMilli(reader.Int())
	flags := reader.Byte()
	content = Content{Urgent: flags&contentIsUrgent != 0, Channel: reader.Text(), ContentType: reader.Text(), Body: reader.Bytes()}
	if flags&contentHasPhones != 0 {
		content.SenderPhone = reader.Text()
		for count := reader.Size(); len(content.RecipientPhones) < count && reader.Err() == nil; {
			content.RecipientPhones = append(content.RecipientPhones, Phone{reader.Node(), reader.Text()})
		}
	}
	return content, sentAt
}

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}
