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

// selectClass returns the class of the datagrams about an item of itemClass. Those about an acknowledged item
// do not queue behind new traffic, and an urgent item keeps its higher priority.
func selectClass(itemClass mesh.Class, mayBeAcknowledged bool) mesh.Class {
	if mayBeAcknowledged && itemClass > mesh.ClassUrgent {
		return mesh.ClassRepair
	}
	return itemClass
}

func (c *Copy) getDatagramClass() mesh.Class {
	if c.usesRepairClass {
		return mesh.ClassRepair
	}
	return selectClass(c.Class, c.mayBeAcknowledged)
}

func (o *offer) getDatagramClass() mesh.Class { return selectClass(o.Class, o.isRepair) }

// sendOffer sends the current revision to the partner.
func (s *sender) sendOffer(c *Copy) {
	c.outgoing.Close()
	if c.IsComplete() && c.isInline() {
		s.sendOfferDatagram(c, bodyInline, 0)
		return
	}
	if c.mayBeAcknowledged {
		c.dueAt = min(c.dueAt, s.getNow()) // no later upload overtakes a repair, whatever the deadline of its job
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
	s.sendDatagram(c.partner.ID, c.getDatagramClass(), message)
}

// sendState describes c to destination. It travels in the class of the offers so that it rarely overtakes one.
func (s *sender) sendState(destination mesh.Peer, c *Copy, flags stateFlags) {
	s.sendStateInClass(destination, c, flags, c.getDatagramClass())
}

// sendStateInClass is sendState for a routine query, which is no part of a repair, and for an answer, which has the class of its query.
func (s *sender) sendStateInClass(destination mesh.Peer, c *Copy, flags stateFlags, class mesh.Class) {
	current := c.getState(destination, flags)
	current.class = class
	s.sendDatagram(destination.ID, class, current.appendTo(s.scratch[:0]))
}

func (s *sender) sendAbsence(destination mesh.NodeID, id string, class mesh.Class, echoed pairing, flags stateFlags) {
	s.sendDatagram(destination, class, state{id: id, class: class, flags: flagAbsent | flags, pairing: echoed}.appendTo(s.scratch[:0]))
}

func (s *sender) sendRelease(destination mesh.NodeID, class mesh.Class, id string, receipt []byte) {
	s.sendDatagram(destination, class, s.scratch[:0].Byte(typeRelease).Text(id).Bytes(receipt))
}
