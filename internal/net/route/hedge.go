package route

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A loaded link needs up to a second to tell a blockage from congestion, which is too long for an urgent message. A drone
// therefore *hedges* one that its next hop has not acknowledged: it sends a copy on a detour. See journal/detours.md.
const (
	// hedgeDelay exceeds the longest acknowledgement delay of ClassUrgent on the mesh, with the usual round trip.
	hedgeDelay = 130 * time.Millisecond
	// A drone hedges one datagram per hedgeInterval, after a burst of hedgeBurst, so that the copies sustain no overload.
	hedgeInterval, hedgeBurst = time.Second, 4
	// maxHedgeableCount bounds hedger.watched.
	maxHedgeableCount = 32
)

// watchedDatagram is an urgent message that was queued for next at sentTime.
type watchedDatagram struct {
	next     mesh.NodeID
	sentTime time.Duration
	data     []byte // after kindRelayed
}

type hedger struct {
	watched []watchedDatagram // in the order of their times
	limiter *rate.Limiter
}

// watchEnvelope takes an envelope that has just been queued for next, with its encoded header in f.header.
func (f *forwarder) watchEnvelope(next *neighbor, e *envelope, class mesh.Class, now time.Duration) {
	if class == mesh.ClassUrgent && e.protocol == mesh.ProtocolMessage && f.directory != nil && f.neighbors.isShared && next.id.IsDrone() &&
		len(e.blocked.getLinks()) < maxBlockedCount && len(f.hedger.watched) < maxHedgeableCount {
		f.hedger.watched = append(f.hedger.watched, watchedDatagram{next.id, now, slices.Concat(f.header[1:], e.body)})
		f.environment.WakeBy(now + hedgeDelay)
	}
}

// hedgeOverdue sends a copy of each watched datagram that is unacknowledged after hedgeDelay. A stalled link reroutes its own.
func (f *forwarder) hedgeOverdue(now time.Duration) {
	h := &f.hedger
	for len(h.watched) > 0 {
		oldest := h.watched[0]
		if now < oldest.sentTime+hedgeDelay {
			f.environment.WakeBy(oldest.sentTime + hedgeDelay)
			return
		}
		h.watched = h.watched[1:]
		next := f.neighbors.getNeighbor(oldest.next)
		if next == nil || next.link.IsStalled() || !next.link.HasUnacknowledged(mesh.ClassUrgent, oldest.sentTime) {
			continue
		}
		e, _ := readEnvelope(oldest.data, f.trace[:0], now) // this node encoded it
		e.blocked[len(e.blocked.getLinks())] = newBlockedLink(uint16(f.environment.Self.ID), uint16(oldest.next))
		if h.limiter == nil {
			h.limiter = rate.NewLimiter(rate.Every(hedgeInterval), hedgeBurst)
		}
		other := f.selectNextHop(query{e.destination, mesh.ClassUrgent, e.progress}, now).next
		if other != nil && other != next && h.limiter.AllowN(time.Unix(0, int64(now)), 1) {
			f.countEvent("route_hedged")
			e.remaining = maxDistance + 1
			f.forwardEnvelope(&e, mesh.ClassUrgent, now)
		}
	}
}
