package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

// maxThirdCopyInterval bounds the backoff of the notices to a sender that does not answer.
const maxThirdCopyInterval = time.Minute

// thirdCopyNotice repeats a kindThirdCopy until the sender returns it, so that Status.CopyCount reaches 3 after any outage.
type thirdCopyNotice struct {
	timer     timer.Timer
	sentCount int
}

// HasAbsentDestination implements custody.GroupOwner.
func (c *Custodian) HasAbsentDestination(stored *custody.Copy) bool {
	h := c.findHeld(stored)
	return h != nil && slices.ContainsFunc(h.tasks, func(t *heldTask) bool { return !c.dispatcher.isReachable(t.recipient) })
}

// HandleThirdCopy implements custody.ThirdCopyOwner.
func (c *Custodian) HandleThirdCopy(copied *custody.Copy) {
	if h := c.findHeld(copied); h != nil && h.notice == nil {
		h.notice = &thirdCopyNotice{timer: timer.Timer{Fire: h.sendThirdCopyNotice}}
		h.sendThirdCopyNotice()
	}
}

func (h *heldMessage) sendThirdCopyNotice() {
	c, sender := h.custodian, h.id.Sender.ID
	if c.dispatcher.isReachable(sender) {
		c.sendConfirmation(sender, h.isMayday, appendID(c.beginDatagram(kindThirdCopy), h.id))
		h.notice.sentCount++
	}
	c.timers.ScheduleAfter(&h.notice.timer, c.ComputeBackoff(max(maxPathTimeout, c.getTimeout()), h.notice.sentCount-1, maxThirdCopyInterval))
}

// cancelThirdCopyNotice may be called on nil.
func (h *heldMessage) cancelThirdCopyNotice() {
	if h != nil && h.notice != nil {
		h.custodian.timers.Cancel(&h.notice.timer)
	}
}

// handleThirdCopy records that three drones have had the message id.
func (s *sender) handleThirdCopy(drone mesh.NodeID, id ID) {
	if !drone.IsDrone() {
		return
	}
	s.sendConfirmation(drone, false, appendID(s.beginDatagram(kindThirdCopy), id))
	s.HandleThirdCopy(allhands.ID(id))
}

// HandleThirdCopy implements allhands.Outbox.
func (s *sender) HandleThirdCopy(id allhands.ID) {
	if m := s.findOpen(ID(id)); m != nil && !m.hasThirdCopy {
		s.outbox.beginChange(m)
		m.hasThirdCopy = true
		s.outbox.saveProgress(m)
	}
}
