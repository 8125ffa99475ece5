package route

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// MaxFloodBytes is the largest payload that Flood accepts.
const MaxFloodBytes = 8 << 10

const (
	// A node originates one flood per originInterval, after a burst of originBurst.
	originInterval, originBurst = time.Second, 5
	// A node accepts one flood of a class per relayInterval from all origins together, after a burst of relayBurst.
	relayInterval, relayBurst = 50 * time.Millisecond, 100
	// maxSeenFloods bounds the duplicate filter, which at the relay rate remembers 20 s or more.
	maxSeenFloods = 1024
	// maxFloodHops ends a flood that has outlived the duplicate filter.
	maxFloodHops = int(mesh.MaxDroneID)
)

// floodAudience selects the receivers of a flood.
type floodAudience uint8

// The audiences, which may be combined with |.
const (
	audienceDrones floodAudience = 1 << iota
	audienceHandhelds
)

func (a floodAudience) includesNeighbor(n *neighbor) bool {
	if n.id.IsDrone() {
		return a&audienceDrones != 0
	}
	return a&audienceHandhelds != 0 && n.isServed()
}

type floodKey struct {
	origin   mesh.Peer
	sequence uint64
}

// flooder sends datagrams to every node. Its limits police new traffic, which each flood multiplies by the
// number of links; they are independent of the retry budget.
type flooder struct {
	self      mesh.Peer
	clock     mesh.Clock
	keyring   *identity.Keyring
	forwarder *forwarder

	sequence      uint64
	seen          ordered.Map[floodKey, struct{}]
	originLimiter *rate.Limiter
	relayLimiters [mesh.ClassCount]*rate.Limiter // by class, so that routine floods cannot crowd out urgent ones
}

func newFlooder(config Config, forwarder *forwarder) *flooder {
	f := &flooder{
		self: config.Environment.Self, clock: config.Environment.Clock, keyring: config.Keyring, forwarder: forwarder,
		originLimiter: rate.NewLimiter(rate.Every(originInterval), originBurst),
	}
	for class := range f.relayLimiters {
		f.relayLimiters[class] = rate.NewLimiter(rate.Every(relayInterval), relayBurst)
	}
	return f
}

func (f *flooder) takeToken(limiter *rate.Limiter) bool {
	return limiter.AllowN(time.Unix(0, int64(f.clock.Now())), 1)
}

// enqueueToAudience sends a datagram to the neighbors in audience other than excluded.
func (f *flooder) enqueueToAudience(audience floodAudience, excluded *link.Neighbor, class mesh.Class, header, payload []byte) (count int) {
	for _, up := range f.forwarder.neighbors.layer.GetNeighbors() {
		if n, ok := up.Context.(*neighbor); ok && up != excluded && audience.includesNeighbor(n) && f.forwarder.enqueueDatagram(n, class, header, payload, false) {
			count++
		}
	}
	return count
}

// Flood sends payload, best effort, once to every other reachable drone and handheld. It is encrypted
// and authenticated hop by hop, so receivers trust the drones on the path for its origin. Flood returns
// false if there is no link, payload exceeds MaxFloodBytes or the rate limit is reached.
func (f *flooder) Flood(protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	return f.startFlood(audienceDrones|audienceHandhelds, protocol, class, payload)
}

// FloodDrones is Flood to drones only. The two share one rate limit.
func (f *flooder) FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	return f.startFlood(audienceDrones, protocol, class, payload)
}

func (f *flooder) startFlood(audience floodAudience, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	if len(payload) > MaxFloodBytes || len(f.forwarder.neighbors.layer.GetNeighbors()) == 0 || !f.takeToken(f.originLimiter) {
		f.forwarder.countEvent("route_floods_refused")
		return false
	}
	f.sequence++
	header := wire.Buffer{kindFlood}.Size(maxFloodHops).Byte(byte(audience)).Peer(f.self).Uint(f.sequence).Byte(byte(protocol))
	return f.enqueueToAudience(audience, nil, class, header, payload) > 0
}

func (f *flooder) handleFlood(from *link.Neighbor, class mesh.Class, data []byte) {
	reader := wire.NewReader(data[1:])
	hopLimit, body := reader.Count(maxFloodHops), reader.Rest()
	reader = wire.NewReader(body) // empty after an error
	audience := floodAudience(reader.Byte())
	key, protocol, payload := floodKey{reader.Peer(), reader.Uint()}, mesh.Protocol(reader.Byte()), reader.Rest()
	if reader.Err() != nil || len(payload) > MaxFloodBytes || from.Peer.ID.IsHandheld() && key.origin != from.Peer {
		f.forwarder.countEvent("route_malformed")
		return
	}
	seen := &f.seen
	if key.origin.ID == f.self.ID || seen.Has(key) || !f.keyring.IsMember(key.origin.ID) {
		return
	}
	if !f.takeToken(f.relayLimiters[class]) {
		f.forwarder.countEvent("route_dropped_flood_rate")
		return
	}
	seen.Set(key, struct{}{})
	seen.Trim(maxSeenFloods, nil)
	if f.self.ID.IsDrone() && hopLimit > 0 {
		f.enqueueToAudience(audience, from, class, wire.Buffer{kindFlood}.Size(hopLimit-1), body)
	}
	f.forwarder.deliverPayload(key.origin, protocol, payload)
}
