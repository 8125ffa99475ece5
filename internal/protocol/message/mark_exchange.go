package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

const (
	// A mark query goes out within markQueryDelay if the recipient has restarted, because the marks are not
	// repaired and must be found before their drones are lost.
	// Otherwise a partition is the likelier cause, and every drone would be asking.
	markQueryDelay     = time.Second
	slowMarkQueryDelay = 20 * time.Second
	maxMarkQueries     = 256
	// markQueryAttempt is the delivery attempt from which a blocked message prompts a mark query.
	markQueryAttempt = 2
)

// markQuery asks whether recipient ever gave a receipt for predecessor.
type markQuery struct {
	recipient   mesh.NodeID
	predecessor ID
}

// sendMarksToPartner sends, for each recipient that lacks the message, the mark of its predecessor's stream.
// Even a mark below the predecessor is sent: an earlier message on other drones may depend on it.
func (c *Custodian) sendMarksToPartner(state *deliveryState) {
	datagram, markCount := c.beginDatagram(kindPartnerMarks), 0
	for index, recipient := range state.recipients.iterateIDs() {
		own, _ := state.findSlot(recipient)
		if markCount == maxSealedSlots || state.delivered.Has(index) || own.predecessor == (ID{}) {
			continue
		}
		if sequence := c.marks.getSequence(own.predecessor.Sender, recipient); sequence > 0 {
			datagram, markCount = appendID(datagram.Node(recipient), ID{own.predecessor.Sender, sequence}), markCount+1
		}
	}
	if markCount > 0 {
		c.sendDatagram(state.copy.GetPartner(), false, datagram)
	}
}

// IsPredecessorAwaited implements custody.SequenceOwner.
func (c *Custodian) IsPredecessorAwaited(successor *custody.Copy, id string) bool {
	e, err := decodeEnvelope(successor.Body)
	for _, recipient := range e.getRecipients().iterateIDs() {
		if own, _ := e.findSlot(recipient); err == nil && own.predecessor.String() == id && !c.marks.isDelivered(own.predecessor, recipient) {
			return true
		}
	}
	return false
}

// handleBlocked looks for the predecessor that a recipient lacks. It is normally on its way from another
// drone. If a mark shows that it was delivered, the recipient has lost its disk.
func (c *Custodian) handleBlocked(recipient mesh.NodeID, id, predecessor ID, hasRestarted bool) {
	blocked := c.dispatcher.findTask(recipient, id)
	if blocked == nil {
		return
	}
	if c.marks.isDelivered(predecessor, recipient) {
		c.sendMark(recipient, predecessor)
	} else if blocked.attemptCount >= markQueryAttempt && c.states[predecessor] == nil {
		c.queries.Set(markQuery{recipient, predecessor}, struct{}{})
		c.queries.Trim(maxMarkQueries, nil)
		if hasRestarted {
			c.timers.ScheduleWithin(&c.queryTimer, markQueryDelay)
		} else if !c.queryTimer.IsScheduled() {
			c.timers.ScheduleAfter(&c.queryTimer, slowMarkQueryDelay/2+c.drawDelay(slowMarkQueryDelay))
		}
	}
}

func (c *Custodian) floodMarkQueries() {
	datagram := c.beginDatagram(kindMarkQuery)
	for query := range c.queries.All() {
		datagram = appendID(datagram.Node(query.recipient), query.predecessor)
		c.queries.Delete(query)
	}
	c.Counters["message_mark_queries"]++
	c.network.FloodDrones(mesh.ProtocolMessage, mesh.ClassMessage, datagram)
}

func (c *Custodian) handleMarkQueries(reader *wire.Reader) {
	for reader.More() {
		recipient, id := reader.Node(), readID(reader)
		if reader.Err() == nil && c.marks.isDelivered(id, recipient) {
			c.sendMark(recipient, id)
		}
	}
}

func (c *Custodian) handlePartnerMarks(origin mesh.NodeID, reader *wire.Reader) {
	for reader.More() {
		recipient, id := reader.Node(), readID(reader)
		if reader.Err() == nil && origin.IsDrone() {
			c.marks.raiseMark(id, recipient)
		}
	}
}
