package route

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A loaded link on a shared mesh needs 0.3 to 0.8 s to tell a blockage from congestion, which is too long for an urgent message.
// The next hop acknowledges such a message at once. If it does not, the drone *hedges* it: it sends a copy on a detour.
// See journal/urgent-tail.md.
const (
	// The copy leaves after minHedgeDelay and hedgeRoundTripCount round trips of the link.
	minHedgeDelay, hedgeRoundTripCount = 60 * time.Millisecond, 3
	// A drone hedges one of envelopesPerHedge urgent messages, after a burst of maxHedgeBurst. On a congested channel, where
	// every acknowledgement is late, the copies thus stay a bounded share of the urgent messages.
	envelopesPerHedge, maxHedgeBurst = 16, 6
	// A narrow mesh gets no hedge from this busy share on, because the bursts of all drones would keep it full.
	maxNarrowBusyShare = 0.36
	// A larger envelope is acknowledged late because of its own airtime.
	maxHedgeableBytes = 4 * mesh.PacketPayloadBytes
	// A drone remembers up to maxHedgeableCount envelopes for mergeDuration, and ends a copy where that rejoins their path.
	maxHedgeableCount, mergeDuration = 128, time.Second
)

// watchedEnvelope is an urgent message that was queued for next at sentTime.
type watchedEnvelope struct {
	next         *neighbor
	sentTime     time.Duration
	dueTime      time.Duration // of its hedge, or mesh.Never
	header, body []byte        // the header is that after kindRelayed
}

type hedger struct {
	watched []watchedEnvelope
	debt    int // in envelopes; each hedge adds envelopesPerHedge
}

func isUrgentMessage(protocol mesh.Protocol, class mesh.Class) bool {
	return class == mesh.ClassUrgent && (protocol == mesh.ProtocolMessage || protocol == mesh.ProtocolDelivery)
}

// isOnLink reports whether e is a copy of an envelope that this drone has lately given to the present link to next. That link, and
// the drones after it, are responsible for it. An envelope that still avoids blocked links may be the only one that does.
func (f *forwarder) isOnLink(next *neighbor, e *envelope) bool {
	return e.blocked == blockedLinks{} && slices.ContainsFunc(f.hedger.watched, func(w watchedEnvelope) bool {
		last := len(e.body) - 1 // the path load may differ
		return w.next == next && len(w.body) == len(e.body) && bytes.Equal(w.body[:last], e.body[:last])
	})
}

// watchEnvelope takes an urgent message that has just been queued for next, with its encoded header in f.header.
func (f *forwarder) watchEnvelope(next *neighbor, e *envelope, now time.Duration) {
	h := &f.hedger
	if h.debt = max(h.debt-1, 0); len(h.watched) == maxHedgeableCount || len(e.body) > maxHedgeableBytes {
		return
	}
	described := next.link.Describe(now)
	dueTime, isChannelFull := mesh.Never, f.IsInBroadcastBurst() && f.isLargeAndNarrow() || described.NarrowBusyShare >= maxNarrowBusyShare
	if next.id.IsDrone() && !isChannelFull && len(e.blocked.getLinks()) < maxBlockedCount && e.detourCount < maxDetourCount {
		dueTime = now + minHedgeDelay + hedgeRoundTripCount*described.RoundTrip
		f.environment.WakeBy(dueTime)
	}
	h.watched = append(h.watched, watchedEnvelope{next, now, dueTime, slices.Clone(f.header[1:]), slices.Clone(e.body)})
}

// hedgeOverdue hedges the watched envelopes that are due and unacknowledged. A stalled or broken link has rerouted its own.
func (f *forwarder) hedgeOverdue(now time.Duration) {
	h := &f.hedger
	if len(h.watched) == 0 {
		return
	}
	h.watched = slices.DeleteFunc(h.watched, func(w watchedEnvelope) bool { return now-w.sentTime >= mergeDuration })
	for index := range len(h.watched) { // hedgeEnvelope appends
		w := h.watched[index]
		if now < w.dueTime {
			f.environment.WakeBy(w.dueTime)
			continue
		}
		h.watched[index].dueTime = mesh.Never
		if f.neighbors.getNeighbor(w.next.id) == w.next && !w.next.link.IsStalled() && w.next.link.HasUnacknowledged(mesh.ClassUrgent, w.sentTime) &&
			h.debt <= (maxHedgeBurst-1)*envelopesPerHedge {
			f.hedgeEnvelope(w, now)
		}
	}
}

func (f *forwarder) hedgeEnvelope(w watchedEnvelope, now time.Duration) {
	e, _ := readEnvelope(slices.Concat(w.header, w.body), f.trace[:0], now) // this node encoded it
	e.blocked[len(e.blocked.getLinks())] = newBlockedLink(uint16(f.environment.Self.ID), uint16(w.next.id))
	e.detourCount, e.remaining = e.detourCount+1, maxDistance+1
	if detour := f.selectNextHop(query{e.destination, mesh.ClassUrgent, e.progress}, now).next; detour != nil && detour != w.next {
		f.countEvent("route_hedged")
		f.hedger.debt += envelopesPerHedge
		f.forwardEnvelope(&e, mesh.ClassUrgent, now)
	}
}
