package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// maxBatchBytes leaves room in one packet for the header of a relayed datagram.
const maxBatchBytes = mesh.PacketPayloadBytes - 128

// sender encodes and sends records. A link packs the datagrams of one tick, but each relayed datagram has a header and
// a tag, so the records toward a drone that is no neighbor share datagrams.
type sender struct {
	config  Config
	scratch wire.Buffer
	batches ordered.Map[batchKey, wire.Buffer]
}

type batchKey struct {
	destination mesh.NodeID
	class       mesh.Class
}

func (s *sender) getNow() time.Duration { return s.config.Environment.Clock.Now() }

func (s *sender) countEvent(name string) { s.config.Environment.Counters[name]++ }

// sendRecord sends record by the end of the next Tick. Records of one class and destination keep their order.
func (s *sender) sendRecord(destination mesh.NodeID, class mesh.Class, record wire.Buffer) {
	s.scratch = record
	key := batchKey{destination, class}
	batch := s.batches.Get(key)
	if len(batch) == 0 {
		if _, isLinked := s.config.Network.GetLink(destination); isLinked {
			s.config.Network.Send(destination, mesh.ProtocolCustody, class, record)
			return
		}
	} else if len(batch)+len(record) > maxBatchBytes {
		s.config.Network.Send(destination, mesh.ProtocolCustody, class, batch)
		batch = batch[:0]
	}
	s.batches.Set(key, append(batch, record...))
	s.config.Environment.WakeBy(s.getNow())
}

func (s *sender) flushBatches() {
	for key, batch := range s.batches.All() {
		s.config.Network.Send(key.destination, mesh.ProtocolCustody, key.class, batch)
		s.batches.Delete(key)
	}
}

// getRepairClass returns the class of the records about the second copy of c. Those about an acknowledged item do not
// queue behind new traffic, and keep a share of a link that urgent traffic fills.
func (c *Copy) getRepairClass() mesh.Class {
	if c.mayBeAcknowledged {
		return mesh.ClassRepair
	}
	return c.Class
}

// getDistantClass returns the class of the records about the third copy of c. Only a small urgent message precedes other messages.
func (c *Copy) getDistantClass() mesh.Class {
	if c.Class == mesh.ClassUrgent && (c.Protocol == mesh.ProtocolJob || len(c.Body) > smallItemBytes) {
		return mesh.ClassMessage
	}
	return c.Class
}

func (c *Copy) getClassToward(drone mesh.NodeID) mesh.Class {
	if c.assignment.distant == drone || c.assignment.distant == c.self {
		return c.getDistantClass()
	}
	return c.getRepairClass()
}

// getSignalClass returns ExecutionOwner.GetSignalClass if that applies to drone, and otherwise usualClass.
func (t *copyTable) getSignalClass(c *Copy, drone mesh.NodeID, usualClass mesh.Class) mesh.Class {
	if owner, ok := t.owners[c.Protocol].(ExecutionOwner); ok && drone == c.assignment.partner && usualClass == c.Class {
		return owner.GetSignalClass(c)
	}
	return usualClass
}

// sendOffer sends the current revision to h.
func (t *copyTable) sendOffer(c *Copy, h *holder, flags stateFlags) {
	h.outgoing.Close()
	if c.IsComplete() && c.isInline() {
		h.outgoing = nil
		t.sendOfferRecord(c, h, flags, bodyInline, 0, transfer.Audible{})
		return
	}
	dueAt, class := c.dueAt, mesh.ClassBulk
	if h.ID == c.assignment.distant {
		dueAt, class = mesh.Never, mesh.ClassBackground
	} else if c.mayBeAcknowledged {
		dueAt, class = min(dueAt, t.getNow()), mesh.ClassRepair // no later upload overtakes a repair, whatever the deadline of its job
	}
	h.outgoing = t.config.Transfers.Send(h.ID, c.getBlob(), dueAt)
	h.outgoing.Class = class
	t.sendOfferRecord(c, h, flags, bodyFromSender, h.outgoing.ID, transfer.Audible{})
}

// sendOverheardOffer is sendOffer for a body whose upload h can overhear.
func (t *copyTable) sendOverheardOffer(c *Copy, h *holder, audible transfer.Audible) {
	h.outgoing.Close()
	h.outgoing = t.config.Transfers.Send(h.ID, c.getBlob(), c.dueAt)
	h.outgoing.AwaitReport()
	t.sendOfferRecord(c, h, 0, bodyOverheard, h.outgoing.ID, audible)
}

func (t *copyTable) sendOfferRecord(c *Copy, h *holder, flags stateFlags, source bodySource, stream transfer.StreamID, audible transfer.Audible) {
	current := t.describeCopy(c, c.getClassToward(h.ID), flags)
	record := c.appendPredecessors(current.appendView(c.appendEnvelope(t.scratch[:0].Byte(typeOffer))).Byte(byte(source)).Bool(c.IsUrgent))
	if source == bodyInline {
		record = record.Bytes(c.Body)
	} else {
		record = record.Size(len(c.getBlob().GetData())).Uint(uint64(stream))
	}
	if source == bodyOverheard {
		record = audible.Seal.AppendTo(record.Uint(uint64(audible.Stream)))
	}
	t.sendRecord(h.ID, current.class, record)
	h.queryAt = t.getNow() + t.getConfirmationDelay(c, h)
}

func (t *copyTable) describeCopy(c *Copy, class mesh.Class, flags stateFlags) state {
	if t.isDraining {
		flags |= flagLeaving
	}
	return c.getState(class, flags)
}

// sendState describes c to destination. A query travels in the class of the offers so that it rarely overtakes one.
func (t *copyTable) sendState(destination mesh.NodeID, class mesh.Class, c *Copy, flags stateFlags) {
	t.sendRoundState(destination, class, c, flags, 0)
}

// sendRoundState is sendState with the nonce that flagAsk and flagHave need.
func (t *copyTable) sendRoundState(destination mesh.NodeID, class mesh.Class, c *Copy, flags stateFlags, nonce uint64) {
	current := t.describeCopy(c, class, flags)
	current.nonce = nonce
	t.sendRecord(destination, class, current.appendTo(t.scratch[:0]))
}

func (s *sender) sendAbsence(destination mesh.NodeID, class mesh.Class, absent absence) {
	s.sendRecord(destination, class, s.scratch[:0].Byte(typeAbsence).Text(absent.id).Uint(absent.generation).Byte(byte(absent.cause)))
}

func (s *sender) sendRelease(destination mesh.NodeID, class mesh.Class, id string, receipt []byte) {
	s.sendRecord(destination, class, s.scratch[:0].Byte(typeRelease).Text(id).Bytes(receipt))
}
