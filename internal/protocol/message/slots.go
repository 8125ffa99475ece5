package message

import "github.com/vuhara/swarmnet/internal/base/ordered"

// slotKind selects the slots beside the window that a submission may take. Without a free one, it shares the window.
type slotKind int

const (
	slotNone     slotKind = iota
	slotPriority          // see priority.go
	slotNear              // see near.go
	slotKindCount
)

// slotPool is a drone's state of one kind of slot.
type slotPool struct {
	waiting   ordered.Map[string, *pendingSubmission] // by item ID
	usedCount int
}

func (c *Custodian) hasFreeSlot(kind slotKind) bool {
	usedCount := float64(c.queue.slots[kind].usedCount)
	return kind == slotPriority && usedCount < c.flow.getIdleLimit() || kind == slotNear && usedCount+1 <= c.flow.getNearLimit(c.Clock.Now())
}

// canTakeSlot reports whether s may start outside the window.
func (c *Custodian) canTakeSlot(s *pendingSubmission) bool {
	return c.hasFreeSlot(s.slot) && c.hasRecipientCredit(s) && (s.slot == slotPriority || !c.lagging.hasSender(s.item.Origin))
}

// admitToSlots admits the waiting submissions for which there is a slot.
func (c *Custodian) admitToSlots() {
	for kind := slotPriority; kind < slotKindCount; kind++ {
		for _, s := range c.queue.slots[kind].waiting.All() {
			if !c.hasFreeSlot(kind) {
				break
			}
			if c.canTakeSlot(s) {
				c.admitSubmission(s)
			}
		}
	}
}
