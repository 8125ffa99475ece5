package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

// On a contended mesh, most receipts arrive before a second copy would be confirmed. The drone therefore first delivers an ordinary
// message from memory, and takes it into custody only if its receipt is overdue; see reviewAdmitted. Until then it confirms
// nothing but deliveries, so the message stays Queued and its sender remains responsible. See journal/postponed-copies.md.
const maxCopyDelay = 3 * time.Second

// canPostponeCopy reports whether the first submission of an ordinary message is likely to get a prompt receipt.
func (c *Custodian) canPostponeCopy(e *envelope, item *custody.Item) bool {
	target := c.dispatcher.destinations.Get(item.Destination)
	if e.urgent || c.getPath().heldDelay == 0 || c.held[e.id] != nil || item.Destination == 0 || len(item.Body) > maxPushBytes ||
		target != nil && target.isSilent() || !c.dispatcher.isReachable(item.Destination) {
		return false
	}
	return c.custody.CanPostpone(item, func(id string) bool { return c.findPostponed(id) != nil })
}

func (c *Custodian) findPostponed(itemID string) *heldMessage {
	id, _ := ParseID(itemID) // no heldMessage has the zero ID
	if h := c.held[id]; h != nil && h.postponed != nil {
		return h
	}
	return nil
}

// postponeCopy starts the delivery of a submission, which its sender had queued at the Clock time queuedAt.
func (c *Custodian) postponeCopy(e *envelope, item *custody.Item, queuedAt time.Duration) {
	c.Counters["message_copies_postponed"]++
	h := c.holdMessage(nil, e)
	h.provenance, h.postponed = provenance{queuedAt, true}, item
}

// getCopyDelay returns the least time for which a receipt is awaited.
func (c *Custodian) getCopyDelay() time.Duration {
	if c.getPath().heldDelay == 0 {
		return maxCopyDelay
	}
	return min(c.getTimeout(), maxCopyDelay)
}

// createCopy takes a postponed message into custody.
func (h *heldMessage) createCopy() {
	h.custodian.takeCustody(h.envelope, h.postponed, h.createdBy)
}
