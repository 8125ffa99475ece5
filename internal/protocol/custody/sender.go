package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// sender encodes and sends datagrams.
type sender struct {
	config  Config
	scratch wire.Buffer
}

func (s *sender) getNow() time.Duration { return s.config.Environment.Clock.Now() }

func (s *sender) countEvent(name string) { s.config.Environment.Counters[name]++ }

func (s *sender) sendDatagram(destination mesh.NodeID, class mesh.Class, message wire.Buffer) {
	s.scratch = message
	s.config.Network.Send(destination, mesh.ProtocolCustody, class, message)
}

// sendOffer sends the current revision to the partner.
func (s *sender) sendOffer(c *Copy) {
	c.outgoing.Close()
	if c.IsComplete() && (len(c.Body) == 0 || len(c.Header)+len(c.Body) <= maxInlineBytes) {
		s.sendOfferDatagram(c, bodyInline, 0)
		return
	}
	c.outgoing = s.config.Transfers.Send(c.partner.ID, c.getBlob(), c.dueAt)
	s.sendOfferDatagram(c, bodyFromSender, c.outgoing.ID)
}

func (s *sender) sendOfferDatagram(c *Copy, source bodySource, stream transfer.StreamID) {
	message := c.appendEnvelope(s.scratch[:0].Byte(typeOffer)).Uint(uint64(c.pairing)).Byte(c.getOfferFlags()).Bool(c.isSynced()).Byte(byte(source)).Bool(c.IsUrgent)
	message = c.appendPredecessors(message)
	if source == bodyInline {
		message = append(message, c.Body...)
	} else {
		message = message.Size(len(c.getBlob().GetData())).Uint(uint64(stream))
	}
	s.sendDatagram(c.partner.ID, c.Class, message)
}

// sendState describes c to destination. It travels in the item's class so that it rarely overtakes an offer.
func (s *sender) sendState(destination mesh.Peer, c *Copy, flags stateFlags) {
	s.sendDatagram(destination.ID, c.Class, c.getState(destination, flags).appendTo(s.scratch[:0]))
}

func (s *sender) sendAbsence(destination mesh.NodeID, id string, class mesh.Class, echoed pairing, flags stateFlags) {
	s.sendDatagram(destination, class, state{id: id, class: class, flags: flagAbsent | flags, pairing: echoed}.appendTo(s.scratch[:0]))
}

func (s *sender) sendRelease(destination mesh.NodeID, class mesh.Class, id string, receipt []byte) {
	s.sendDatagram(destination, class, s.scratch[:0].Byte(typeRelease).Text(id).Bytes(receipt))
}
