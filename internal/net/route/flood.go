package route

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// MaxFloodBytes is the largest payload that FloodDrones accepts.
const MaxFloodBytes = 8 << 10

const (
	// A node originates one flood per originInterval, after a burst of originBurst.
	originInterval, originBurst = time.Second, 5
	// A node accepts one flood of a class per relayInterval from all origins together, after a burst of relayBurst.
	relayInterval, relayBurst = 50 * time.Millisecond, 100
	// maxSeenFloods bounds the duplicate filter, which at the relay rate remembers 20 s or more.
	maxSeenFloods = 1024
)

type floodKey struct {
	origin   mesh.Peer
	sequence uint64
}

// flooder sends datagrams to every drone. Its limits police new traffic, which each flood multiplies by the
// number of links; they are independent of the retry budget.
type flooder struct {
	forwarder *forwarder

	sequence      uint64
	seen          ordered.Map[floodKey, struct{}]
	originLimiter *rate.Limiter
	relayLimiters [mesh.ClassCount]*rate.Limiter // by class, so that routine floods cannot crowd out urgent ones
}

func newFlooder(forwarder *forwarder) *flooder {
	f := &flooder{forwarder: forwarder, originLimiter: rate.NewLimiter(rate.Every(originInterval), originBurst)}
	for class := range f.relayLimiters {
		f.relayLimiters[class] = rate.NewLimiter(rate.Every(relayInterval), relayBurst)
	}
	return f
}

func toLimiterTime(now time.Duration) time.Time { return time.Unix(0, int64(now)) }

func takeToken(limiter *rate.Limiter, now time.Duration) bool {
	return limiter.AllowN(toLimiterTime(now), 1)
}

// enqueueFlood sends data to the neighboring drones but excluded. On a shared channel, it takes only the flood links, unless
// it is urgent or one of the links is blocked.
func (f *flooder) enqueueFlood(excluded *link.Neighbor, class mesh.Class, data []byte) (count int) {
	neighbors := f.forwarder.neighbors
	isSparse := neighbors.isShared && class != mesh.ClassUrgent && len(f.forwarder.directory.routes.held) == 0 &&
		!slices.ContainsFunc(neighbors.drones, func(n *neighbor) bool { return n.link.IsStalled() })
	for _, n := range neighbors.drones {
		if n.link != excluded && (n.isFloodLink || !isSparse) && f.forwarder.enqueueDatagram(n, class, nil, data, false) {
			count++
		}
	}
	return count
}

// FloodDrones sends payload, best effort, once to every other reachable drone. It is encrypted and authenticated
// hop by hop, so receivers trust the drones on the path for its origin. FloodDrones returns false if there is no
// link, payload exceeds MaxFloodBytes or the rate limit is reached.
func (f *flooder) FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	protocol, payload = f.forwarder.encodePayload(protocol, payload)
	_, isRelayed := f.forwarder.relayClient.describeLink()
	if len(payload) > MaxFloodBytes || len(f.forwarder.neighbors.layer.GetNeighbors()) == 0 && !isRelayed || !takeToken(f.originLimiter, f.forwarder.environment.Clock.Now()) {
		f.forwarder.countEvent("route_floods_refused")
		return false
	}
	f.sequence++
	header := wire.Buffer{kindFlood}.Peer(f.forwarder.environment.Self).Uint(f.sequence).Byte(byte(protocol))
	flood := append(header, payload...)
	return f.enqueueFlood(nil, class, flood) > 0 || f.forwarder.relayClient.requestFlood(class, flood)
}

func (f *flooder) handleFlood(from *link.Neighbor, class mesh.Class, data []byte) {
	reader := wire.NewReader(data[1:])
	key, protocol, payload := floodKey{reader.Peer(), reader.Uint()}, mesh.Protocol(reader.Byte()), reader.Rest()
	if reader.Err() != nil || len(payload) > MaxFloodBytes || from.Peer.ID.IsHandheld() && key.origin != from.Peer {
		f.forwarder.environment.CountUnreadable("route_malformed")
		return
	}
	self := f.forwarder.environment.Self.ID
	if key.origin.ID == self || f.seen.Has(key) || !f.forwarder.sealer.keyring.IsMember(key.origin.ID) {
		return
	}
	if !takeToken(f.relayLimiters[class], f.forwarder.environment.Clock.Now()) {
		f.forwarder.countEvent("route_dropped_flood_rate")
		return
	}
	f.seen.Set(key, struct{}{})
	f.seen.Trim(maxSeenFloods, nil)
	if self.IsDrone() {
		f.enqueueFlood(from, class, data)
	}
	f.forwarder.deliverPayload(key.origin, protocol, payload)
}
