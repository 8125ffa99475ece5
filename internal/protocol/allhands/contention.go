package allhands

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// On a contended channel each ClassUrgent datagram costs two frames, and a flood has one for every link and every handheld.
// Only the first two copies of an entry are worth that. The other records share the links' batches, which wait on
// each hop, so every timeout of the log grows with that wait. See journal/maydays-on-a-shared-channel.md.

// maxFloodHopDelay is the longest wait for a batch that an urgent entry accepts, so that it overtakes an overload.
const maxFloodHopDelay = 500 * time.Millisecond

// selectFloodClass returns the class in which link carries the urgent entries that no confirmation depends on.
func (l *Log) selectFloodClass(link *mesh.Link) mesh.Class {
	if link.Hold > 0 && link.QueueDelay <= maxFloodHopDelay && l.network.GetBacklog(link.Peer.ID, mesh.ClassRepair) < maxBacklogBytes {
		return mesh.ClassRepair // no backlog of messages excludes it
	}
	return mesh.ClassUrgent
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
