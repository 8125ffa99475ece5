package route

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

const (
	// maxLoopbackCount bounds the datagrams that a node has sent to itself and not yet received.
	maxLoopbackCount = 4096

	// A datagram that a broken link hands back may also have arrived, so each reroute can duplicate it.
	// After minRerouteLifetime on one link, or twice a slow link's timeout, the origin has probably sent a new copy.
	minRerouteLifetime = 500 * time.Millisecond
	// reroutesPerRetry datagrams cost one token of the node's retry budget, because most of a queue that
	// is handed back has never been transmitted.
	reroutesPerRetry = 4
)

// forwarder sends, relays and delivers unicast datagrams.
type forwarder struct {
	environment *mesh.Environment
	neighbors   *neighborTable
	role        role
	directory   *directory // nil on a handheld
	sealer      sealer

	handlers      [mesh.ProtocolCount]mesh.Handler
	loopback      []loopbackDatagram
	cache         [cacheSize]cachedHop
	rerouteCredit [mesh.ClassCount]int

	// Scratch space, which spares each datagram an allocation.
	header wire.Buffer
	trace  [maxTraceLength]mesh.NodeID
	query  query
}

type loopbackDatagram struct {
	protocol mesh.Protocol
	payload  []byte
}

func (f *forwarder) countEvent(name string) { f.environment.Counters[name]++ }

// Handle implements mesh.Network.
func (f *forwarder) Handle(protocol mesh.Protocol, handler mesh.Handler) {
	f.handlers[protocol] = handler
}

// GetHandler returns the handler of protocol, or nil, so that a caller can wrap it.
func (f *forwarder) GetHandler(protocol mesh.Protocol) mesh.Handler { return f.handlers[protocol] }

func (f *forwarder) deliverPayload(origin mesh.Peer, protocol mesh.Protocol, payload []byte) {
	if protocol >= mesh.ProtocolCount || f.handlers[protocol] == nil {
		f.countEvent("route_dropped_no_handler")
		return
	}
	f.handlers[protocol](origin, payload)
}

func (f *forwarder) deliverLoopback() {
	datagrams := f.loopback
	f.loopback = nil
	for _, datagram := range datagrams {
		f.deliverPayload(f.environment.Self, datagram.protocol, datagram.payload)
	}
}

// Send implements mesh.Network. A datagram to this node itself is delivered by the next Tick.
func (f *forwarder) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	switch {
	case destination == 0 || len(payload) > mesh.MaxPayloadBytes:
		f.countEvent("route_dropped_invalid")
		return false
	case destination != f.environment.Self.ID:
		return f.originateDatagram(destination, protocol, class, payload, 0)
	case len(f.loopback) >= maxLoopbackCount:
		f.countEvent("route_dropped_queue_full")
		return false
	}
	f.loopback = append(f.loopback, loopbackDatagram{protocol, slices.Clone(payload)})
	f.environment.WakeBy(f.environment.Clock.Now())
	return true
}

// GetBacklog implements mesh.Network.
func (f *forwarder) GetBacklog(destination mesh.NodeID, class mesh.Class) int {
	if destination == 0 || destination == f.environment.Self.ID {
		return 0
	}
	if selected := f.selectNextHop(&query{destination, class, progress{remaining: maxDistance}}, f.environment.Clock.Now()); selected.next != nil {
		return selected.next.link.GetBacklog(class)
	}
	return 0
}

func (f *forwarder) originateDatagram(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte, detourCount int) bool {
	now, q := f.environment.Clock.Now(), query{destination, class, progress{remaining: maxDistance, detourCount: detourCount}}
	selected := f.selectNextHop(&q, now)
	if selected.next == nil {
		f.countEvent("route_dropped_no_route")
		return false
	}
	if selected.next.id == destination {
		f.header = f.header[:0].Byte(byte(protocol))
		return f.enqueueDatagram(selected.next, class, f.header, payload, isUrgentMessage(protocol, class) || isJobSignal(selected.next, protocol, class, payload))
	}
	e, err := f.sealer.sealEnvelope(destination, protocol, payload)
	if err != nil {
		f.countEvent("route_dropped_unknown_device")
		return false
	}
	e.progress = progress{f.trace[:0], selected.remaining, detourCount}
	if f.directory != nil {
		f.exchangeLocations(&e)
		e.addToTrace(f.environment.Self.ID)
	}
	return f.sendEnvelope(selected.next, &e, class, now)
}

func (f *forwarder) sendEnvelope(next *neighbor, e *envelope, class mesh.Class, now time.Duration) bool {
	f.header = e.appendHeader(f.header[:0], now)
	return f.enqueueDatagram(next, class, f.header, e.body, isUrgentMessage(e.protocol, class) || isJobSignal(next, e.protocol, class, e.body) || isAtRiskOfTail(next, e, class))
}

// isUrgentMessage selects the datagrams that are transmitted twice on each hop. They cross up to a dozen
// hops, and each lost packet costs about 20 ms. See journal/state-growth.md.
func isUrgentMessage(protocol mesh.Protocol, class mesh.Class) bool {
	return protocol == mesh.ProtocolMessage && class == mesh.ClassUrgent
}

// isJobSignal selects the short datagrams for which a job waits, such as its start and its result. They are also
// transmitted twice, except on a narrow or shared link, where airtime is scarce. See journal/job-tail.md.
func isJobSignal(next *neighbor, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	const minBytesPerSecond = 1e6
	return class == mesh.ClassUrgent && (protocol == mesh.ProtocolJob || protocol == mesh.ProtocolCustody) && len(payload) <= mesh.PacketPayloadBytes &&
		next.getBacklog(class) < mesh.PacketPayloadBytes && next.link.GetBytesPerSecond() >= minBytesPerSecond && next.link.GetChannel().ID == 0
}

// isAtRiskOfTail selects the other datagrams that are transmitted twice: messages on a weak mesh link of a
// long path. They make up the slowest percent, and each loss adds to it. See journal/distance-vector.md.
func isAtRiskOfTail(next *neighbor, e *envelope, class mesh.Class) bool {
	const minPathDistance, maxStrongCost = maxTraceLength * hopDistance, 1.3 * hopCost
	const maxBytes = 4 * mesh.PacketPayloadBytes // a second copy of more, or behind a queue, costs more time than it saves
	isOnLongPath := len(e.trace) > 0 && len(e.trace)*hopDistance+e.remaining >= minPathDistance
	return class == mesh.ClassMessage && isOnLongPath && next.quality.getCost() > maxStrongCost && len(e.body) <= maxBytes && next.getBacklog(class) == 0
}

func (f *forwarder) enqueueDatagram(next *neighbor, class mesh.Class, header, payload []byte, isRedundant bool) (isQueued bool) {
	if isRedundant {
		isQueued = f.neighbors.layer.SendRedundantly(next.link, class, header, payload)
	} else {
		isQueued = f.neighbors.layer.Send(next.link, class, header, payload)
	}
	if !isQueued {
		f.countEvent("route_dropped_queue_full")
	}
	return isQueued
}

func (f *forwarder) handleEnvelope(class mesh.Class, data []byte) {
	now, self := f.environment.Clock.Now(), f.environment.Self.ID
	e, err := readEnvelope(data, f.trace[:0], now)
	if err != nil || e.destination == 0 || e.destination != self && f.directory == nil {
		f.countEvent("route_malformed")
		return
	}
	if f.directory != nil {
		f.exchangeLocations(&e)
	}
	if e.destination != self {
		if e.protocol == mesh.ProtocolDuplicate { // the only relayed traffic of an idle swarm
			f.countEvent("route_forwarded_duplicate_checks")
		} else {
			f.countEvent("route_forwarded")
		}
		e.addToTrace(self)
		f.forwardEnvelope(&e, class, now)
	} else if payload, err := f.sealer.openEnvelope(&e); err != nil {
		f.countEvent("route_dropped_unauthenticated")
	} else {
		f.deliverPayload(e.origin, e.protocol, payload)
	}
}

// exchangeLocations leaves the newer location of each end in both the envelope and the directory.
func (f *forwarder) exchangeLocations(e *envelope) {
	f.directory.observeLocation(e.origin.ID, e.originLocation, 0)
	f.directory.observeLocation(e.destination, e.destinationLocation, 0)
	previousAnchor := e.destinationLocation.anchor
	e.originLocation, _ = f.directory.getLocation(e.origin.ID)
	e.destinationLocation, _ = f.directory.getLocation(e.destination)
	if e.destinationLocation.anchor != previousAnchor {
		e.trace = e.trace[:0] // the way back may now be the best
	}
}

func (f *forwarder) forwardEnvelope(e *envelope, class mesh.Class, now time.Duration) {
	selected := f.selectNextHop(&query{e.destination, class, e.progress}, now)
	if selected.next == nil {
		f.countEvent("route_dropped_no_route")
		return
	}
	if selected.next.id != e.destination && selected.remaining >= e.remaining {
		f.countEvent("route_detours")
		e.detourCount++
		if e.detourCount > maxDetourCount {
			f.countEvent("route_dropped_no_progress")
			return
		}
	}
	e.remaining = selected.remaining
	f.sendEnvelope(selected.next, e, class, now)
}

// rerouteDatagram sends a datagram that a broken link to lost did not deliver over another link.
func (f *forwarder) rerouteDatagram(lost *link.Neighbor, class mesh.Class, data []byte, age time.Duration) {
	if len(data) == 0 || data[0] == kindFlood || len(f.neighbors.drones) == 0 {
		return
	}
	now := f.environment.Clock.Now()
	e, isRelayed := envelope{}, data[0] == kindRelayed
	if isRelayed {
		e, _ = readEnvelope(data[1:], f.trace[:0], now) // this node encoded it
	}
	isOutdated := age > minRerouteLifetime && age > 2*lost.Describe(now).Timeout
	if isOutdated || e.detourCount >= maxDetourCount || !f.takeRerouteCredit(class) {
		f.countEvent("route_dropped_reroute_limit")
		return
	}
	f.countEvent("route_rerouted")
	e.detourCount++
	if isRelayed {
		e.remaining = maxDistance + 1 // this detour is counted
		f.forwardEnvelope(&e, class, now)
	} else {
		f.originateDatagram(lost.Peer.ID, mesh.Protocol(data[0]), class, data[1:], e.detourCount)
	}
}

func (f *forwarder) takeRerouteCredit(class mesh.Class) bool {
	if f.rerouteCredit[class] == 0 {
		if !f.environment.TryRetry(class) {
			return false
		}
		f.rerouteCredit[class] = reroutesPerRetry
	}
	f.rerouteCredit[class]--
	return true
}
