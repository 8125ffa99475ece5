package allhands

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// On a contended channel each ClassUrgent datagram costs two frames, and a flood has one for every link and every handheld.
// The first two copies of an urgent entry are worth that, and so is its whole flood while such entries are rare.
// The other records share the links' batches, which wait on each hop, so every timeout of the log grows with that wait.
// See journal/maydays-on-a-shared-channel.md.

// A drone *expedites* an urgent entry: it floods and delivers it in ClassUrgent unless it is broadcast, and pushes it to the clients that arrive soon after it.
const (
	// It expedites one entry per expediteInterval, after a burst of expediteBurst. That bounds the frames of a mass mayday.
	expediteInterval, expediteBurst = time.Second, 4
	// expediteDuration covers a handover that is in progress when the entry arrives.
	expediteDuration = time.Second
	// maxExpeditedHold is the Link.Hold from which a mesh link is too loaded for it. All drones would transmit within 100 ms,
	// and the collisions lower the radios' rates for long enough to overload the mesh.
	maxExpeditedHold = 250 * time.Millisecond
	// arrivalCheckInterval is the period in which a drone with an expedited entry looks for new clients.
	arrivalCheckInterval = 20 * time.Millisecond
)

// expediter holds the entries that a drone has expedited within expediteDuration.
type expediter struct {
	expedited    []*entry
	paidUntil    time.Duration // of expediteInterval
	arrivalTimer timer.Timer
}

// expediteEntry expedites the new entry e, if it is urgent and the rate allows it.
func (l *Log) expediteEntry(e *entry) {
	paidUntil := max(l.paidUntil, e.arrivedAt) + expediteInterval
	if selectClass(&e.Entry) == mesh.ClassUrgent && paidUntil-e.arrivedAt <= expediteBurst*expediteInterval && l.isCalm() {
		l.paidUntil, l.expedited = paidUntil, append(l.expedited, e)
		l.timers.ScheduleWithin(&l.arrivalTimer, arrivalCheckInterval)
	}
}

func (l *Log) isExpeditedEntry(e *entry) bool { return slices.Contains(l.expedited, e) }

// isExpedited reports whether e goes to peer without waiting for a batch.
func (l *Log) isExpedited(e *entry, peer mesh.NodeID) bool {
	if !l.isExpeditedEntry(e) || peer.IsDrone() && e.broadcastRoot != 0 {
		return false
	}
	link, _ := l.network.GetLink(peer)
	return peer.IsHandheld() || link.Hold < maxExpeditedHold
}

func (l *Log) checkArrivals() {
	l.updateClients()
	l.expedited = slices.DeleteFunc(l.expedited, func(e *entry) bool { return l.environment.Clock.Now()-e.arrivedAt >= expediteDuration })
	if len(l.expedited) > 0 {
		l.timers.ScheduleAfter(&l.arrivalTimer, arrivalCheckInterval)
	}
}

// pushExpedited spares a new client the offer and the request, although its previous drone may have delivered the entries.
func (l *Log) pushExpedited(handheld mesh.NodeID) {
	for _, e := range l.expedited {
		l.queueEntry(handheld, e, 0)
	}
}

// An urgent entry must overtake an overload, in which batches take seconds for each hop.
const (
	// maxFloodHopDelay is the longest expected wait for a batch that it accepts.
	maxFloodHopDelay = 600 * time.Millisecond
	// batchTimeout exceeds a mesh link's longest hold and acknowledgement delay. A batch that is unacknowledged for longer shows an
	// overload or a blockage before Link.QueueDelay does, which needs the acknowledgement for its sample.
	batchTimeout = 1200 * time.Millisecond
)

// selectFloodClass returns the class in which link carries the urgent entries that no confirmation depends on.
func (l *Log) selectFloodClass(link *mesh.Link) mesh.Class {
	peer := link.Peer.ID
	if !l.isCalm() {
		return mesh.ClassRepair
	}
	if link.Hold == 0 || link.QueueDelay > maxFloodHopDelay || l.network.GetBacklog(peer, mesh.ClassRepair) >= maxBacklogBytes ||
		peer.IsDrone() && l.network.HasUnacknowledged(peer, mesh.ClassMessage, l.environment.Clock.Now()-batchTimeout) {
		return mesh.ClassUrgent
	}
	return mesh.ClassRepair // no backlog of messages excludes it
}

// selectRepairClass returns the class of the offers of count urgent entries to peer, or of the deliveries that it has requested. Above a
// crowd, a drone's batches can wait for ten seconds, so a few such records pass a late one.
func (l *Log) selectRepairClass(peer mesh.NodeID, count int) mesh.Class {
	const maxCount = 16
	if 0 < count && count <= maxCount && peer.IsHandheld() && l.isCalm() &&
		l.network.HasUnacknowledged(peer, mesh.ClassRepair, l.environment.Clock.Now()-batchTimeout) {
		l.environment.Counters["all_hands_repair_escalations"]++
		return mesh.ClassUrgent
	}
	return mesh.ClassRepair
}

// escalateIfLate sends entries, which a batch takes to drone now, again as urgent ones if that is unacknowledged after batchTimeout.
func (l *Log) escalateIfLate(drone mesh.NodeID, entries []*entry) {
	sentAt := l.environment.Clock.Now()
	l.timers.ScheduleAfter(&timer.Timer{Fire: func() {
		if _, isLinked := l.network.GetLink(drone); !isLinked || !l.isCalm() || !l.network.HasUnacknowledged(drone, mesh.ClassRepair, sentAt) {
			return
		}
		for _, e := range entries {
			l.environment.Counters["all_hands_escalations"]++
			l.queueEntry(drone, e, 0).isAwaited = true
		}
	}}, batchTimeout)
}

// getHopDelay returns the wait for a batch on this drone's links to drones, or 0 if they are not contended.
func (l *Log) getHopDelay() time.Duration {
	return min(l.network.GetHeldDelay(), 2*maxFloodHopDelay)
}
