package allhands

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// On a contended channel each ClassUrgent datagram costs two frames, and a flood has one for every link and every handheld.
// Only the first two copies of an entry are worth that. The other records share the links' batches, which wait on
// each hop, so every timeout of the log grows with that wait. See journal/maydays-on-a-shared-channel.md.

// An urgent entry must overtake an overload, in which batches take seconds for each hop.
const (
	// maxFloodHopDelay is the longest expected wait for a batch that it accepts.
	maxFloodHopDelay = 500 * time.Millisecond
	// batchTimeout exceeds a mesh link's longest hold and acknowledgement delay. A batch that is unacknowledged for longer shows an
	// overload or a blockage before Link.QueueDelay does, which needs the acknowledgement for its sample.
	batchTimeout = 800 * time.Millisecond
)

// selectFloodClass returns the class in which link carries the urgent entries that no confirmation depends on.
func (l *Log) selectFloodClass(link *mesh.Link) mesh.Class {
	peer := link.Peer.ID
	if link.Hold == 0 || link.QueueDelay > maxFloodHopDelay || l.network.GetBacklog(peer, mesh.ClassRepair) >= maxBacklogBytes ||
		peer.IsDrone() && l.network.HasUnacknowledged(peer, mesh.ClassMessage, l.environment.Clock.Now()-batchTimeout) {
		return mesh.ClassUrgent
	}
	return mesh.ClassRepair // no backlog of messages excludes it
}

// escalateIfLate sends entries, which a batch takes to drone now, again as urgent ones if that is unacknowledged after batchTimeout.
func (l *Log) escalateIfLate(drone mesh.NodeID, entries []*entry) {
	sentAt := l.environment.Clock.Now()
	l.timers.ScheduleAfter(&timer.Timer{Fire: func() {
		if _, isLinked := l.network.GetLink(drone); !isLinked || !l.network.HasUnacknowledged(drone, mesh.ClassRepair, sentAt) {
			return
		}
		for _, e := range entries {
			l.environment.Counters["all_hands_escalations"]++
			l.queueEntry(drone, e, 0)
		}
		l.feeds.Get(drone).isAwaited = true
	}}, batchTimeout)
}

// getHopDelay returns the mean wait for a batch on this drone's contended links to drones, or 0 without such links.
func (l *Log) getHopDelay() (delay time.Duration) {
	links := l.network.GetDroneLinks()
	for index := range links {
		if link := &links[index]; link.Hold > 0 {
			delay += min(link.QueueDelay, 2*maxFloodHopDelay) / time.Duration(len(links))
		}
	}
	return delay
}
