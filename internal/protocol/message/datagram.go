package message

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// The first byte of a datagram selects its kind. A holder is a node that has a message to deliver: its
// sender, a custodian or a ferry.
const (
	kindSubmit         byte = iota + 1 // sender to drone: the lag of its event loop, the age of the message, the submit flags, the predecessors that are not yet stored, and an envelope
	kindRefusal                        // drone to sender: ID, cause
	kindProgress                       // among sender and custodians: ID, partner (0 unless confirmed), bitmap of delivered recipients, credit, feedback timeout
	kindDeliver                        // holder to recipient: an offer, an envelope and the path load
	kindAnnouncement                   // holder to recipient or ferry: summaries
	kindReply                          // recipient or drone to a holder: summaries with a verdict
	kindMarkQuery                      // holder to drones: summaries, of which they answer only those that are delivered or held
	kindItineraryQuery                 // custodian to every drone: no fields
	kindItinerary                      // the reply: an itinerary
	kindFerries                        // custodian to every drone: the itineraries that lead away
	kindFerryCopy                      // custodian to ferry: a recipient, whether it is urgent or escalated, and a whole envelope
	kindRecall                         // custodian to ferry: a recipient whose copies are not needed
	kindDirectoryQuery                 // sender to drone: ranges of handhelds
	kindDirectoryReply                 // the reply: those that are reachable
	kindRun                            // handheld to drone: its run; drone to handheld: another run of that handheld
	kindProgressQuery                  // drone to its former partner: the ID of a message whose sender awaits a kindProgress
	kindThirdCopy                      // custodian to sender, which returns it: the ID of a message that is on three drones
	kindWait                           // drone to sender: the ID of a submission that waits for the flow window, the credit (0 ends the wait) and the feedback timeout
	kindReceipt                        // recipient to holder: a kindReply that has only receipts, with the credit and the path load
)

// The flags of a kindSubmit.
const (
	submitIsShared    = 1 << iota // it is ordinary, and from a shared channel
	submitExpectsWait             // see creditGrant.isBacklogged
	submitHasPriority             // see priority.go; an earlier release ignores it
)

// verdict is what a reply says of a message.
type verdict byte

const (
	verdictNoted               verdict = iota // it shows only that an announcement has arrived
	verdictDelivered                          // a receipt: the recipient has on disk each message of the stream after the predecessor, up to the ID
	verdictRequested                          // the holder should transmit it
	verdictBlocked                            // no holder has announced its predecessor, which only an inquiry at the sender names
	verdictBlockedAfterRestart                // the same, and the recipient may have lost that with its disk
	verdictHeld                               // to a holder's mark query: this drone has it in custody, undelivered; to the recipient's: or ferries it; to an inquiry: the sender has its predecessor
	verdictWithheld                           // the recipient has it, but gives no receipt, because another device runs its key
)

// maxSummaryCount summaries take about 4 KB, and go into one datagram.
const maxSummaryCount = 512

// summary describes a message to one recipient, without its content.
type summary struct {
	recipient       mesh.NodeID
	id, predecessor ID
	sizeBytes       int
	isUrgent        bool // urgent itself, or escalated by a later urgent message
	isMayday        bool // see envelope.isMayday
	verdict         verdict
	offer           offer // of an announcement
}

// The flags of an encoded summary. The verdict is in the bits above them.
const (
	summaryIsUrgent = 1 << iota
	summaryStartsStream
	summaryIsMayday
	summaryHasOffer
	summaryVerdictUnit
)

func (s *summary) hasSameStream(other *summary) bool {
	return s.recipient == other.recipient && s.id.Sender == other.id.Sender
}

func (s *summary) buildReply(answer verdict) summary {
	return summary{recipient: s.recipient, id: s.id, isUrgent: s.isUrgent, verdict: answer}
}

// buildReceipt returns the receipt that names the messages of stream in delivered.
func buildReceipt(stream streamID, delivered span) summary {
	receipt := summary{recipient: stream.recipient, id: ID{stream.sender, delivered.last}, verdict: verdictDelivered}
	if delivered.after > 0 {
		receipt.predecessor = ID{stream.sender, delivered.after}
	}
	return receipt
}

func (s *summary) getStream() streamID { return streamID{s.id.Sender, s.recipient} }

// getSpan returns the sequence numbers that a receipt names.
func (s *summary) getSpan() span { return span{s.predecessor.Sequence, s.id.Sequence} }

// appendSummaries omits the recipient and the sender of a summary in the stream of the previous one.
func appendSummaries(buffer wire.Buffer, summaries []summary) wire.Buffer {
	for index, s := range summaries {
		startsStream := index == 0 || !s.hasSameStream(&summaries[index-1])
		flags := encodeFlag(s.isUrgent, summaryIsUrgent) | encodeFlag(startsStream, summaryStartsStream) | encodeFlag(s.isMayday, summaryIsMayday) |
			encodeFlag(s.offer != offer{}, summaryHasOffer)
		buffer = buffer.Byte(flags | byte(s.verdict)*summaryVerdictUnit)
		if startsStream {
			buffer = buffer.Node(s.recipient).Peer(s.id.Sender)
		}
		buffer = appendPredecessor(buffer.Uint(s.id.Sequence), s.id, s.predecessor).Size(s.sizeBytes)
		if flags&summaryHasOffer != 0 {
			buffer = s.offer.appendTo(buffer)
		}
	}
	return buffer
}

// readSummaries reads to the end, and returns nil if any summary is malformed.
func readSummaries(reader *wire.Reader) (summaries []summary) {
	for s := (summary{}); reader.More(); summaries = append(summaries, s) {
		flags := reader.Byte()
		if flags&summaryStartsStream != 0 {
			s.recipient, s.id.Sender = reader.Node(), reader.Peer()
		}
		s.id = readSequence(reader, s.id.Sender)
		s.predecessor, s.sizeBytes = readPredecessor(reader, s.id), reader.Count(mesh.MaxPayloadBytes)
		s.isUrgent, s.isMayday, s.verdict = flags&summaryIsUrgent != 0, flags&summaryIsMayday != 0, verdict(flags/summaryVerdictUnit)
		if s.offer = (offer{}); flags&summaryHasOffer != 0 {
			s.offer = readOffer(reader)
		}
		if reader.Err() != nil {
			return nil
		}
	}
	return summaries
}

func (p *port) sendSummaries(destination mesh.NodeID, kind byte, summaries []summary) {
	for part := range slices.Chunk(summaries, maxSummaryCount) {
		isUrgent := hasUrgent(part)
		if datagram := appendSummaries(p.beginDatagram(kind), part); hasOnlyReceipts(part) {
			p.sendConfirmation(destination, isUrgent, datagram)
		} else {
			p.sendDatagram(destination, isUrgent, datagram)
		}
	}
}

func hasUrgent(summaries []summary) bool {
	return slices.ContainsFunc(summaries, func(s summary) bool { return s.isUrgent })
}

func hasOnlyReceipts(summaries []summary) bool {
	return !slices.ContainsFunc(summaries, func(s summary) bool { return s.verdict != verdictDelivered })
}

// report is the content of a kindProgress datagram.
type report struct {
	id        ID
	partner   mesh.NodeID
	delivered wire.Bitmap
	grant     creditGrant
	// feedbackTimeout is the reporting drone's; see feedbackDelay.
	feedbackTimeout time.Duration
}

func (p *port) sendReport(destination mesh.NodeID, isUrgent bool, r report) {
	datagram := r.grant.appendTo(appendID(p.beginDatagram(kindProgress), r.id).Node(r.partner).Bytes(r.delivered))
	p.sendConfirmation(destination, isUrgent, appendFeedbackTimeout(datagram, r.feedbackTimeout))
}

// readReport returns the zero report, whose ID no message has, if the datagram is malformed.
func readReport(reader *wire.Reader) report {
	r := report{readID(reader), reader.Node(), reader.Bytes(), readCreditGrant(reader), readFeedbackTimeout(reader)}
	if reader.Err() != nil {
		return report{}
	}
	return r
}

// compareIDs orders IDs by stream, and then by sequence number.
func compareIDs(a, b ID) int {
	if a.Sender == b.Sender {
		return cmp.Compare(a.Sequence, b.Sequence)
	}
	return cmp.Or(cmp.Compare(a.Sender.ID, b.Sender.ID), cmp.Compare(a.Sender.Incarnation, b.Sender.Incarnation))
}

func appendID(buffer wire.Buffer, id ID) wire.Buffer { return buffer.Peer(id.Sender).Uint(id.Sequence) }

func readID(reader *wire.Reader) ID { return readSequence(reader, reader.Peer()) }

func readSequence(reader *wire.Reader, sender mesh.Peer) ID {
	id := ID{sender, reader.Uint()}
	if !sender.ID.IsHandheld() || id.Sequence == 0 || id.Sequence > math.MaxInt64 {
		reader.Fail()
	}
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
