package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

// On a contended mesh, most receipts arrive before a second copy would be confirmed. The drone therefore first delivers an ordinary
// message from memory, and takes it into custody only if no receipt has come after maxCopyDelay. Until then it confirms
// nothing but deliveries, so the message stays Queued and its sender remains responsible. See journal/postponed-copies.md.
const maxCopyDelay = 3 * time.Second

// postponedCopy is the submission of a heldMessage that has no copy yet.
type postponedCopy struct {
	item  *custody.Item
	timer timer.Timer
}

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
	h.provenance, h.postponed = provenance{queuedAt, true}, &postponedCopy{item: item}
	h.postponed.timer.Fire = h.createCopy
	c.timers.ScheduleAfter(&h.postponed.timer, min(c.getTimeout(), maxCopyDelay))
}

// createCopy takes a postponed message into custody.
func (h *heldMessage) createCopy() {
	h.custodian.takeCustody(h.envelope, h.postponed.item, h.createdBy)
}

// endPostponement is called when h gets a copy or is dropped.
func (h *heldMessage) endPostponement() {
	if h.postponed != nil {
		h.custodian.timers.Cancel(&h.postponed.timer)
		h.postponed = nil
	}
}
