package route

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// HandleStalled reroutes a datagram only if another link leads to its destination, because the stalled one may return.
func (h *linkHandler) HandleStalled(stalled *link.Neighbor, class mesh.Class, data []byte) bool {
	if len(data) == 0 || data[0] > kindRelayed || isNewsDatagram(data) {
		return false
	}
	now := h.forwarder.environment.Clock.Now()
	if class == mesh.ClassUrgent && stalled.Peer.ID.IsDrone() {
		// An obstacle often blocks several links, which the datagram would otherwise find one after another.
		const maxSilence = 200 * time.Millisecond
		for _, n := range h.drones {
			n.link.Monitor(maxSilence)
		}
	}
	q := query{destination: stalled.Peer.ID, class: class}
	if data[0] == kindRelayed {
		e, _ := readEnvelope(data[1:], h.trace[:0], now) // this node encoded it
		q.destination, q.progress = e.destination, e.progress
		q.remaining = maxDistance + 1
	}
	q.detourCount++
	next := h.selectNextHop(q, now).next
	if next == nil || next.link.IsStalled() || q.detourCount > maxDetourCount || !h.takeRerouteCredit(class) {
		return false
	}
	h.rerouteCredit[class]++ // rerouteDatagram takes it again
	h.rerouteDatagram(stalled, class, data)
	return true
}
