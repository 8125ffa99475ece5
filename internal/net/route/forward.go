package route

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/formats"
	"github.com/vuhara/swarmnet/internal/net/link"
)

const (
	// maxLoopbackCount bounds the datagrams that a node has sent to itself and not yet received.
	maxLoopbackCount = 4096
	// A datagram that a broken link hands back may also have arrived, so a reroute is a retry. reroutesPerRetry
	// of them cost one token of the node's retry budget, because most of such a queue has never been transmitted.
	reroutesPerRetry = 4
	// On a path that is longer than maxHeldDistance, a message waits for only a share of each link's hold, because its waits
	// for the channel and for blocked links grow with the path. See journal/narrow-mesh.md and journal/two-channels.md.
	maxHeldDistance = 19 * hopDistance
	// detourHoldShare multiplies that share once the message has met a blocked link, whose detection may have taken a second.
	detourHoldShare = 0.25
)

// query describes the datagram for which a next hop is selected.
type query struct {
	destination mesh.NodeID
	class       mesh.Class
	progress
}

// hop is a neighbor, and the distance that is expected to remain from there. The zero value is no route.
type hop struct {
	next      *neighbor
	remaining int
	blocked   blockedLinks // that the datagram carries to next
}

// forwarder sends, relays and delivers unicast datagrams.
type forwarder struct {
	environment *mesh.Environment
	formats     *formats.Table
	neighbors   *neighborTable
	role        role
	directory   *directory // nil on a handheld
	sealer      sealer
	parking     parkingQueue
	hedger      hedger
	relayClient *relayClient // nil on a drone
	relayServer *relayServer // nil on a handheld

	handlers      [mesh.ProtocolCount]mesh.Handler
	loopback      []loopbackDatagram
	rerouteCredit [mesh.ClassCount]int
	frugalTime    time.Duration // until which the waves that this node has seen are paid for, at one a second

	// Scratch space, which spares each datagram an allocation.
	header wire.Buffer
	trace  [maxTraceLength + 1]mesh.NodeID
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

// encodePayload returns the code and the bytes of payload in the format of the mission's version. Below Router.Send and
// FloodDrones, every mesh.Protocol is such a code.
func (f *forwarder) encodePayload(protocol mesh.Protocol, payload []byte) (code mesh.Protocol, encoded []byte) {
	return f.formats.EncodeDatagram(f.sealer.keyring.GetMissionVersion(), protocol, payload)
}

func (f *forwarder) deliverPayload(origin mesh.Peer, code mesh.Protocol, encoded []byte) {
	switch protocol, payload, isReadable := f.formats.DecodeDatagram(code, encoded); {
	case !isReadable:
		f.environment.CountUnreadable("route_unknown_formats")
	case f.handlers[protocol] == nil:
		f.countEvent("route_dropped_no_handler")
	default:
		f.handlers[protocol](origin, payload)
	}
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
	case destination != f.environment.Self.ID && f.parking.shouldPark(destination, class):
		f.parkDatagram(destination, class, []byte{byte(protocol)}, payload)
		return true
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
	if next := f.findNextLink(destination, class); next != nil {
		return next.GetBacklog(class)
	}
	return 0
}

// HasUnacknowledged implements mesh.Network.
func (f *forwarder) HasUnacknowledged(destination mesh.NodeID, class mesh.Class, sentBy time.Duration) bool {
	// The backlog that contains the datagram can make a relay the next hop.
	if direct := f.neighbors.getNeighbor(destination); direct != nil && direct.link.HasUnacknowledged(class, sentBy) {
		return true
	}
	next := f.findNextLink(destination, class)
	return next != nil && next.HasUnacknowledged(class, sentBy)
}

// findNextLink returns the link that a datagram of class would take toward destination, or nil.
func (f *forwarder) findNextLink(destination mesh.NodeID, class mesh.Class) *link.Neighbor {
	if destination == 0 || destination == f.environment.Self.ID {
		return nil
	}
	if selected := f.selectNextHop(query{destination: destination, class: class}, f.environment.Clock.Now()); selected.next != nil {
		return selected.next.link
	}
	return nil
}

// selectNextHop returns the hop that a datagram takes next.
func (f *forwarder) selectNextHop(q query, now time.Duration) hop {
	f.query = q
	if _, gateway := f.relayServer.findHandheld(q.destination); gateway != nil {
		return hop{next: gateway}
	}
	direct, directCost := f.neighbors.getNeighbor(q.destination), math.Inf(1)
	if direct != nil {
		// Bulk data stays on a direct link until it breaks. A relay would split each chunk into two packets,
		// and a link that only seems stalled is usually saturated, like those around it.
		if q.class != mesh.ClassBulk {
			// Up to one hop of the link's weakness is disregarded, since a relay doubles the packets.
			directCost = f.neighbors.getSendingCost(direct, &f.query, now) - min(f.neighbors.getLinkCost(direct, now)-1, 1)
		}
		// A frame of its own costs more than a place in those of the selected links, and often fails on a long link.
		const maxUnselectedCost = 6
		if !direct.isSelected && q.destination.IsDrone() && (q.class != mesh.ClassUrgent || directCost > maxUnselectedCost) {
			directCost = math.Inf(1)
		}
		if q.class == mesh.ClassBulk || directCost <= 2 { // no relay costs less
			return hop{next: direct}
		}
	}
	return cmp.Or(f.role.findRelay(&f.query, directCost, now), hop{next: direct})
}

func (f *forwarder) originateDatagram(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte, detourCount int) bool {
	now := f.environment.Clock.Now()
	selected := f.selectNextHop(query{destination, class, progress{detourCount: detourCount}}, now)
	if selected.next == nil {
		f.countEvent("route_dropped_no_route")
		if f.directory != nil {
			f.directory.recordFailure(destination)
		}
		return false
	}
	if selected.next.id == destination {
		f.header = f.header[:0].Byte(byte(protocol))
		if protocol == mesh.ProtocolDelivery {
			f.sealer.body = append(f.sealer.body[:0], payload...)
			payload = f.sealer.body
			f.raisePathLoad(payload, selected.next, now)
		}
		isQueued := f.enqueueDatagram(selected.next, class, f.header, payload, isRedundant(selected.next, protocol, class, payload, 0, now))
		if isQueued && class == mesh.ClassUrgent && (protocol == mesh.ProtocolJob || protocol == mesh.ProtocolCustody || protocol == mesh.ProtocolTransfer) {
			selected.next.link.DeferAcknowledgement() // each job has several of these signals
		}
		return isQueued
	}
	e, err := f.sealer.sealEnvelope(destination, protocol, payload)
	if err != nil {
		f.countEvent("route_dropped_unknown_device")
		return false
	}
	e.progress = progress{trace: f.trace[:0], remaining: selected.remaining, detourCount: detourCount, blocked: selected.blocked}
	if f.directory != nil {
		f.directory.exchangeLocations(&e)
		e.trace = append(e.trace, f.environment.Self.ID)
	}
	isQueued := f.sendEnvelope(selected.next, &e, class, now)
	for _, further := range f.role.listFurtherRelays(&f.query, selected.next, now) {
		f.countEvent("route_partition_copies")
		isQueued = f.sendEnvelope(further.next, &e, class, now) || isQueued
	}
	return isQueued
}

func (f *forwarder) sendEnvelope(next *neighbor, e *envelope, class mesh.Class, now time.Duration) bool {
	if !e.isSealed() && next.id.IsHandheld() && next.id != e.destination && f.wrapEnvelope(e) != nil {
		return false
	}
	isHedgeable := f.neighbors.isShared && isUrgentMessage(e.protocol, class)
	if isHedgeable && f.isOnLink(next, e) {
		f.countEvent("route_copies_merged")
		return true
	}
	f.header = e.appendHeader(f.header[:0], now)
	if !e.isSealed() {
		f.raisePathLoad(e.getPayload(), next, now)
	}
	pathDistance := 0
	if len(e.trace) > 0 { // a handheld does not know it
		pathDistance = len(e.trace)*hopDistance + e.remaining
	}
	isQueued := f.enqueueDatagram(next, class, f.header, e.body, isRedundant(next, e.protocol, class, e.body, pathDistance, now))
	if f.neighbors.isShared && next.id.IsDrone() && class == mesh.ClassMessage {
		pathLength := f.directory.routes.getDistance(e.getFirstDrone()) + next.linkDistance + e.remaining
		next.link.ShortenHold(getHoldShare(pathLength, e.detourCount))
	}
	if isHedgeable && isQueued {
		f.watchEnvelope(next, e, now)
	}
	return isQueued
}

// getHoldShare returns the part of a link's hold for which a message waits on a path of pathDistance.
func getHoldShare(pathDistance, detourCount int) float64 {
	ratio := maxHeldDistance / float64(pathDistance)
	if detourCount > 0 {
		return ratio * ratio * detourHoldShare
	}
	return ratio * ratio
}

// raisePathLoad enters the load of the link to next into a payload of mesh.ProtocolDelivery.
func (f *forwarder) raisePathLoad(payload []byte, next *neighbor, now time.Duration) {
	if last := len(payload) - 1; last >= 0 {
		described := next.link.Describe(now)
		described.SwarmLoad = f.neighbors.getSwarmLoad(next)
		if f.directory != nil && next.id.IsDrone() && f.IsInBroadcastBurst() {
			described.BusyShare += burstReserveShare
		}
		payload[last] = max(payload[last], mesh.EncodePathLoad(described.GetLoad()))
	}
}

// isRedundant selects the datagrams that are transmitted twice, because each lost packet costs about 20 ms.
// An urgent message always is. Where a second copy is cheap, so are the signals for which a job waits, and messages
// on a weak link of a long path, which make up the slowest percent. See journal/job-tail.md and distance-vector.md.
func isRedundant(next *neighbor, protocol mesh.Protocol, class mesh.Class, payload []byte, pathDistance int, now time.Duration) bool {
	const maxBytes, minBytesPerSecond, maxStrongCost = 4 * mesh.PacketPayloadBytes, 1e6, 1.35
	if isUrgentMessage(protocol, class) {
		return true
	}
	isJobSignal := class == mesh.ClassUrgent && (protocol == mesh.ProtocolJob || protocol == mesh.ProtocolCustody) && next.link.GetBytesPerSecond() >= minBytesPerSecond
	isInTail := class == mesh.ClassMessage && pathDistance >= maxTraceLength*hopDistance && next.cost > maxStrongCost &&
		!next.link.Describe(now).IsBusy // the loss may be that of a full queue
	return (isJobSignal || isInTail) && len(payload) <= maxBytes && next.getBacklog(class) < mesh.PacketPayloadBytes && next.link.GetChannel().ID == 0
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

func (f *forwarder) handleEnvelope(from mesh.NodeID, class mesh.Class, data []byte) {
	now, self := f.environment.Clock.Now(), f.environment.Self.ID
	e, err := readEnvelope(data, f.trace[:0], now)
	if err != nil || e.destination == 0 || e.destination != self && f.directory == nil {
		f.environment.CountUnreadable("route_malformed")
		return
	}
	if !e.isSealed() && !from.IsDrone() && from != e.origin.ID { // only a drone speaks for another node
		f.countEvent("route_dropped_unauthenticated")
		return
	}
	if f.directory != nil {
		f.directory.exchangeLocations(&e)
	}
	if e.destination != self {
		switch e.protocol { // the first two are the relayed traffic of an idle swarm
		case mesh.ProtocolDuplicate:
			f.countEvent("route_forwarded_duplicate_checks")
		case protocolDirectory:
			f.countEvent("route_forwarded_directory")
		default:
			f.countEvent("route_forwarded")
		}
		e.trace = append(e.trace, self)[max(len(e.trace)+1-maxTraceLength, 0):]
		f.forwardEnvelope(&e, class, now)
		return
	}
	payload, err := f.sealer.openEnvelope(&e)
	if err != nil {
		f.countEvent("route_dropped_unauthenticated")
		return
	}
	f.deliverPayload(e.origin, e.protocol, payload)
}

func (f *forwarder) forwardEnvelope(e *envelope, class mesh.Class, now time.Duration) {
	if f.parking.shouldPark(e.destination, class) {
		f.parkDatagram(e.destination, class, e.appendHeader(nil, now), e.body)
		return
	}
	selected := f.selectNextHop(query{e.destination, class, e.progress}, now)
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
	e.remaining, e.blocked = selected.remaining, selected.blocked
	f.sendEnvelope(selected.next, e, class, now)
}

// rerouteDatagram sends a datagram that a broken link to lost did not deliver over another link.
func (f *forwarder) rerouteDatagram(lost *link.Neighbor, class mesh.Class, data []byte) {
	if len(data) == 0 || data[0] > kindRelayed || len(f.neighbors.drones) == 0 {
		return
	}
	now := f.environment.Clock.Now()
	e, isRelayed := envelope{}, data[0] == kindRelayed
	if isRelayed {
		e, _ = readEnvelope(data[1:], f.trace[:0], now) // this node encoded it
	}
	if e.detourCount >= maxDetourCount || !f.takeRerouteCredit(class) {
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
