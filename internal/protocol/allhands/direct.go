package allhands

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// A sender without a drone delivers its entries itself to the handhelds that it reaches, and takes their receipts.
const (
	// directInterval is how often it looks for such handhelds.
	directInterval = 100 * time.Millisecond
	// It sends each of them a page of maxIntakeCount entries, and every mayday. A page without a receipt is repeated after
	// directTimeout, which doubles up to maxOfferInterval.
	directTimeout = 500 * time.Millisecond
)

// directRecipient is a handheld that the sender reaches without a drone.
type directRecipient struct {
	dueAt        time.Duration // of the next page; mesh.Never if it lacks no entry
	failureCount int
	awaitedCount int // of the receipts of the latest page
}

type directSender struct {
	recipients  ordered.Map[mesh.NodeID, *directRecipient]
	directTimer timer.Timer
}

// restartDirect is called for each new publication.
func (e *Endpoint) restartDirect() {
	e.recipients = ordered.Map[mesh.NodeID, *directRecipient]{}
	e.timers.ScheduleWithin(&e.directTimer, 0)
}

func (e *Endpoint) deliverDirectly() {
	if e.publications.Len() == 0 {
		return
	}
	e.timers.ScheduleAfter(&e.directTimer, directInterval)
	now, peers := e.config.Environment.Clock.Now(), e.config.Network.ListDirectPeers()
	if len(peers) == 0 || len(e.config.Network.GetDroneLinks()) > 0 {
		peers = nil
	}
	for id := range e.recipients.All() {
		if _, isReached := slices.BinarySearch(peers, id); !isReached {
			e.recipients.Delete(id)
		}
	}
	for _, id := range peers {
		if !e.recipients.Has(id) {
			e.recipients.Set(id, &directRecipient{dueAt: now})
		}
		if recipient := e.recipients.Get(id); now >= recipient.dueAt {
			recipient.dueAt, recipient.awaitedCount = mesh.Never, e.sendPage(id)
			if recipient.awaitedCount > 0 {
				recipient.dueAt = now + e.config.Environment.ComputeBackoff(directTimeout, recipient.failureCount, maxOfferInterval)
				recipient.failureCount++
			}
		}
	}
}

// sendPage returns the number of receipts to await. That omits the maydays beyond the page, which may wait for later pages.
func (e *Endpoint) sendPage(recipient mesh.NodeID) (count int) {
	for id, p := range e.publications.All() {
		if (count < maxIntakeCount || p.priority == PriorityMayday) && e.config.Outbox.IsPending(id, recipient) {
			count++
			e.sendDelivery(recipient, id, true)
		}
	}
	return min(count, maxIntakeCount)
}

// sendDelivery sends the published entry id in mesh.ClassMessage, unless both the entry and isUrgent allow mesh.ClassUrgent.
func (e *Endpoint) sendDelivery(recipient mesh.NodeID, id ID, isUrgent bool) {
	e.config.Environment.Counters["all_hands_direct_deliveries"]++
	entry, age, _ := e.config.Outbox.BuildEntry(id)
	class := mesh.ClassMessage
	if isUrgent {
		class = selectClass(&entry)
	}
	e.sendRecord(recipient, class, &record{kind: kindDelivery, flags: selectFlag(entry.isUrgent(), flagUrgent), Entry: entry, age: age}, 0)
}

// DeliverIfDeferred takes a published entry that recipient lacks, and for which a new message to it waits. In a burst, the entry's wave
// may be half a minute away, so this handheld sends it once itself. isUrgent is that of the new message.
func (e *Endpoint) DeliverIfDeferred(id ID, recipient mesh.NodeID, isUrgent bool) {
	if p := e.publications.Get(id); p != nil && p.priority != PriorityOrdinary && !p.isBroadcast && !p.sentTo.Has(recipient) && e.config.Network.IsInBroadcastBurst() {
		p.sentTo.Add(recipient)
		e.sendDelivery(recipient, id, isUrgent)
	}
}

func (e *Endpoint) handleDirectReceipt(origin mesh.NodeID, id ID) {
	if !e.publications.Has(id) || !e.config.Outbox.IsPending(id, origin) {
		return
	}
	e.config.Outbox.HandleReceipt(id, origin)
	if recipient := e.recipients.Get(origin); recipient != nil {
		recipient.failureCount = 0
		if recipient.awaitedCount--; recipient.awaitedCount == 0 {
			recipient.dueAt = e.config.Environment.Clock.Now()
		}
	}
}
