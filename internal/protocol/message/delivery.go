package message

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A drone's delivery and its receipt cross the whole mesh, so their bytes bound the swarm's message rate. Both use mesh.ProtocolDelivery,
// whose origin any drone can forge. That gives a drone no new power: it may deliver any envelope, and speak for any recipient.
// See journal/lean-deliveries.md.

// selectProtocol returns the protocol of a datagram of kind from this node to destination.
func (p *port) selectProtocol(destination mesh.NodeID, kind byte) mesh.Protocol {
	if kind == kindDeliver && p.Self.ID.IsDrone() || kind == kindReceipt && destination.IsDrone() {
		return mesh.ProtocolDelivery
	}
	return mesh.ProtocolMessage
}

// acceptOnly returns a handler for mesh.ProtocolDelivery that passes only the datagrams of kind to handler.
func (p *port) acceptOnly(kind byte, handler mesh.Handler) mesh.Handler {
	return func(origin mesh.Peer, payload []byte) {
		if len(payload) > 0 && payload[0] == kind && origin.ID.IsDrone() != p.Self.ID.IsDrone() {
			handler(origin, payload)
		} else {
			p.CountUnreadable("message_malformed")
		}
	}
}

// appendDelivery appends the envelope with only what recipient needs. A message to one handheld takes its flags, its ID, the
// start of its span, its predecessor and its content. Any other takes a zero byte and the form of appendTo.
func (e *envelope) appendDelivery(buffer wire.Buffer, recipient mesh.NodeID) wire.Buffer {
	if e.hasAudience() {
		return e.appendTo(buffer.Byte(0))
	}
	reduced := *e
	reduced.slots = []slot{e.getSlot(recipient)}
	if e.starts != nil {
		reduced.starts = &spanStarts{common: e.starts.getStart(recipient)}
	}
	if e.starts == nil || len(e.shared) > 0 {
		return reduced.appendTo(buffer.Byte(0))
	}
	buffer = appendID(buffer.Byte(e.encodeFlags()), e.id).Uint(e.id.Sequence - reduced.starts.common)
	return append(appendPredecessor(buffer, e.id, reduced.slots[0].predecessor), reduced.slots[0].sealed...)
}

// readDelivery reads to the end. The envelope's byte slices alias the reader's data.
func readDelivery(reader *wire.Reader, recipient mesh.NodeID) *envelope {
	flags := readEnvelopeFlags(reader)
	if flags == 0 {
		e, err := decodeEnvelope(reader.Rest())
		if err != nil {
			reader.Fail()
		}
		return e
	}
	e := newEnvelope(readID(reader), flags)
	e.starts = &spanStarts{common: readSpanStart(reader, e.id.Sequence)}
	e.slots = []slot{{recipient, readPredecessor(reader, e.id), reader.Rest()}}
	return e
}

// deliveryFeedback is what a kindReceipt says of the path and the recipient.
type deliveryFeedback struct {
	pathLoad float64 // the highest, of the latest delivery and of the receipt; see mesh.EncodePathLoad
	credit   int     // 0 is no limit
}

// cutPathLoad returns a reader of all but the last byte of reader, and the path load in that byte.
func cutPathLoad(reader *wire.Reader) (*wire.Reader, float64) {
	fields := wire.NewReader(reader.Raw(max(reader.GetRemainingBytes()-1, 0)))
	return fields, mesh.DecodePathLoad(reader.Byte())
}

// appendReceipts appends receipts whose recipient is the origin of the datagram.
func appendReceipts(buffer wire.Buffer, receipts []summary, feedback deliveryFeedback) wire.Buffer {
	buffer = buffer.Size(feedback.credit)
	for _, receipt := range receipts {
		buffer = appendID(buffer, receipt.id).Uint(receipt.id.Sequence - receipt.predecessor.Sequence)
	}
	return buffer.Byte(mesh.EncodePathLoad(feedback.pathLoad))
}

// readReceipts reads to the end, and returns no receipt if any is malformed.
func readReceipts(reader *wire.Reader, recipient mesh.NodeID) (receipts []summary, _ deliveryFeedback) {
	fields, pathLoad := cutPathLoad(reader)
	feedback := deliveryFeedback{pathLoad, fields.Size()}
	for fields.More() {
		id := readID(fields)
		receipts = append(receipts, buildReceipt(streamID{id.Sender, recipient}, span{readSpanStart(fields, id.Sequence), id.Sequence}))
	}
	if fields.Err() != nil {
		reader.Fail()
		return nil, deliveryFeedback{}
	}
	return receipts, feedback
}
