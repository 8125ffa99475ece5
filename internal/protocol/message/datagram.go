package message

import (
	"cmp"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// The first byte of a datagram selects its kind. A holder is a node that has a message to deliver: its
// sender, a custodian or a ferry.
const (
	kindSubmit         byte = iota + 1 // sender to drone: the lag of its event loop, the predecessors that are not yet stored, and an envelope
	kindRefusal                        // drone to sender: ID, cause
	kindProgress                       // among sender and custodians: ID, partner (0 unless confirmed), bitmap of delivered recipients, throttle interval
	kindDeliver                        // holder to recipient: an envelope
	kindFlood                          // sender to every handheld: an all-hands envelope
	kindAnnouncement                   // holder to recipient or drone: the recipient, and summaries of messages for it
	kindRequest                        // reply to a holder: whether a retry named a message that it did not know, and any number of pairs of ID and urgency
	kindReceipt                        // reply to a holder: the recipient, and IDs that it has on disk, with all earlier ones of their streams
	kindBlocked                        // recipient's reply: ID, the predecessor that it lacks, whether it restarted since
	kindMarkQuery                      // drone to every drone: pairs of recipient and missing predecessor
	kindMark                           // to a recipient: ID that one of its incarnations has given a receipt for
	kindPartnerMarks                   // drone to its partner: pairs of recipient and an ID that it gave a receipt for
	kindItineraryQuery                 // custodian to every drone: no fields
	kindItinerary                      // the reply: an itinerary
	kindFerries                        // custodian to every drone: the itineraries that lead away
	kindFerryRequest                   // ferry's reply to an announcement: the recipient, and any number of IDs
	kindFerryCopy                      // custodian to ferry: a recipient, and a whole envelope
	kindRecall                         // custodian to ferry: a recipient whose copies are not needed
)

// summary describes a message to a recipient that has not been sent its content.
type summary struct {
	id, predecessor ID
	sizeBytes       int
	isUrgent        bool // urgent itself, or escalated by a later urgent message
	isRetry         bool
}

func (s *summary) appendTo(buffer wire.Buffer, ids *idList) wire.Buffer {
	return appendPredecessor(ids.appendID(buffer, s.id), s.id, s.predecessor).Size(s.sizeBytes).Bool(s.isUrgent).Bool(s.isRetry)
}

func readSummary(reader *wire.Reader, ids *idList) summary {
	id := ids.readID(reader)
	return summary{id, readPredecessor(reader, id), reader.Count(mesh.MaxPayloadBytes), reader.Bool(), reader.Bool()}
}

func (p *port) sendMark(recipient mesh.NodeID, delivered ID) {
	p.sendDatagram(recipient, false, appendID(p.beginDatagram(kindMark), delivered))
}

func (p *port) sendProgress(destination mesh.NodeID, isUrgent bool, id ID, partner mesh.NodeID, delivered wire.Bitmap, interval time.Duration) {
	p.sendDatagram(destination, isUrgent, appendID(p.beginDatagram(kindProgress), id).Node(partner).Bytes(delivered).Duration(interval))
}

// compareIDs orders IDs by stream, and then by sequence number.
func compareIDs(a, b ID) int {
	if a.Sender == b.Sender {
		return cmp.Compare(a.Sequence, b.Sequence)
	}
	return cmp.Or(cmp.Compare(a.Sender.ID, b.Sender.ID), cmp.Compare(a.Sender.Incarnation, b.Sender.Incarnation))
}

func appendID(buffer wire.Buffer, id ID) wire.Buffer { return buffer.Peer(id.Sender).Uint(id.Sequence) }

func readID(reader *wire.Reader) ID {
	id := ID{Sender: reader.Peer(), Sequence: reader.Uint()}
	if !id.Sender.ID.IsHandheld() || id.Sequence == 0 {
		reader.Fail()
	}
	return id
}

// idList encodes the IDs of one datagram, and omits a sender that equals the previous one.
type idList struct{ sender mesh.Peer }

func (l *idList) appendID(buffer wire.Buffer, id ID) wire.Buffer {
	if id.Sender == l.sender {
		return buffer.Uint(id.Sequence)
	}
	l.sender = id.Sender
	return appendID(buffer.Uint(0), id)
}

func (l *idList) readID(reader *wire.Reader) ID {
	sequence := reader.Uint()
	if sequence != 0 && l.sender.ID != 0 {
		return ID{l.sender, sequence}
	}
	id := readID(reader)
	l.sender = id.Sender
	return id
}

// appendPredecessor omits the incarnation when it is that of id, as it nearly always is.
func appendPredecessor(buffer wire.Buffer, id, predecessor ID) wire.Buffer {
	if predecessor.Sequence == 0 || predecessor.Sender == id.Sender {
		return buffer.Uint(predecessor.Sequence << 1)
	}
	return buffer.Uint(predecessor.Sequence<<1 | 1).Fixed64(uint64(predecessor.Sender.Incarnation))
}

func readPredecessor(reader *wire.Reader, id ID) ID {
	tagged := reader.Uint()
	predecessor := ID{Sender: id.Sender, Sequence: tagged >> 1}
	if tagged&1 != 0 {
		predecessor.Sender.Incarnation = mesh.Incarnation(reader.Fixed64())
	}
	if predecessor.Sequence >= id.Sequence {
		reader.Fail()
	}
	if predecessor.Sequence == 0 {
		return ID{}
	}
	return predecessor
}
