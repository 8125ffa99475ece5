package direct

import (
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// The tables are a distance vector in hops, with poisoned reverse. maxHopCount ends the count after a break.
//
// An update says whether it is the first of its link, and holds the sender's Uplink and the distances that have changed, of which 0
// is no route. The next one waits until the link has delivered it, so updates arrive in order, and no faster than the link carries them.

const (
	// maxTableSize bounds the routes that one peer may advertise.
	maxTableSize = 4096
	// maxUpdateBytes keeps an update within one packet.
	maxUpdateBytes = mesh.PacketPayloadBytes - 16
	// updateInterval lets the changes that one event causes share an update.
	updateInterval = 10 * time.Millisecond
)

type route struct {
	next     *peer
	hopCount int
}

// peer is the state of one link.
type peer struct {
	link       *link.Neighbor
	neededTime time.Duration
	cost       int // of the link

	// What the peer has advertised.
	uplink     Uplink
	hopCounts  map[mesh.NodeID]int
	hasUpdated bool

	// What this handheld has advertised, and the destinations for which that may be outdated.
	sentUplink    Uplink
	sentHopCounts map[mesh.NodeID]int
	outdated      ordered.Map[mesh.NodeID, struct{}]
	isUpdated     bool
	isUpdateDue   bool // whatever has changed
	updateTime    time.Duration
}

type table struct {
	peers      []*peer
	routes     map[mesh.NodeID]route
	reachable  []mesh.NodeID // the ascending keys of routes, or nil after a change
	uplink     Uplink
	uplinkPeer *peer // nil without an uplink, and on a gateway
}

// ListReachable returns the handhelds to which there is a route, in ascending order. The slice must not be modified.
func (t *table) ListReachable() []mesh.NodeID {
	if t.reachable == nil && len(t.routes) > 0 {
		t.reachable = slices.Sorted(maps.Keys(t.routes))
	}
	return t.reachable
}

func (n *Network) addPeer(up *link.Neighbor) {
	p := &peer{link: up, cost: getLinkCost(up.GetMeanSignal()), neededTime: n.now, updateTime: n.now, isUpdateDue: true, hopCounts: map[mesh.NodeID]int{}, sentHopCounts: map[mesh.NodeID]int{}}
	if c := n.candidates.Get(up.Peer.ID); c != nil && up.GetMeanSignal() == 0 {
		p.cost = c.linkCost
	}
	up.Context, n.peers = p, append(n.peers, p)
	n.outdateAll(p)
	n.selectRoute(up.Peer.ID)
}

func (n *Network) outdateAll(p *peer) {
	for _, id := range n.ListReachable() {
		p.outdated.Set(id, struct{}{})
	}
}

func (n *Network) removePeer(p *peer) {
	n.peers = slices.DeleteFunc(n.peers, func(other *peer) bool { return other == p })
	n.forgetRoutes(p)
	n.selectRoute(p.link.Peer.ID)
	n.selectUplink()
}

func (n *Network) forgetRoutes(p *peer) {
	ids := slices.Sorted(maps.Keys(p.hopCounts))
	clear(p.hopCounts)
	for _, id := range ids {
		n.selectRoute(id)
	}
}

// selectRoute keeps the present next hop among equal ones.
func (n *Network) selectRoute(id mesh.NodeID) {
	previous, best := n.routes[id], route{}
	for _, p := range n.peers {
		hopCount := p.hopCounts[id] + 1
		if (hopCount > 1 || p.link.Peer.ID == id) && (best.next == nil || hopCount < best.hopCount || hopCount == best.hopCount && p == previous.next) {
			best = route{p, hopCount}
		}
	}
	if best == previous {
		return
	}
	if n.routes[id] = best; best.next == nil {
		delete(n.routes, id)
	}
	if best.next == nil || previous.next == nil {
		n.reachable = nil
	}
	for _, p := range n.peers {
		p.outdated.Set(id, struct{}{})
	}
}

func (n *Network) sendUpdate(p *peer) {
	uplink := n.uplink
	if p == n.uplinkPeer {
		uplink = Uplink{}
	}
	isDue := p.isUpdateDue || uplink != p.sentUplink
	if !isDue && p.outdated.Len() == 0 || p.link.HasUnacknowledged(mesh.ClassControl, mesh.Never) {
		return
	}
	if n.now < p.updateTime {
		n.environment.WakeBy(p.updateTime)
		return
	}
	update := n.header[:0].Byte(kindUpdate).Bool(!p.isUpdated).Node(uplink.Drone).Node(uplink.Gateway).Size(uplink.HopCount).Size(uplink.cost)
	for id := range p.outdated.All() {
		if len(update) >= maxUpdateBytes {
			break
		}
		p.outdated.Delete(id)
		advertised := n.routes[id]
		if advertised.next == p || advertised.hopCount >= maxHopCount || id == p.link.Peer.ID {
			advertised.hopCount = 0
		}
		if advertised.hopCount != p.sentHopCounts[id] {
			update, isDue = update.Node(id).Size(advertised.hopCount), true
			setHopCount(p.sentHopCounts, id, advertised.hopCount)
		}
	}
	if n.header = update; isDue {
		n.countEvent("direct_updates")
		n.layer.Send(p.link, mesh.ClassControl, update, nil) // the queue is empty
		p.sentUplink, p.isUpdated, p.isUpdateDue, p.updateTime = uplink, true, false, n.now+updateInterval
	}
}

func setHopCount(hopCounts map[mesh.NodeID]int, id mesh.NodeID, hopCount int) {
	if hopCounts[id] = hopCount; hopCount == 0 {
		delete(hopCounts, id)
	}
}

func (n *Network) handleUpdate(p *peer, data []byte) {
	reader := wire.NewReader(data)
	isFirst, uplink := reader.Bool(), Uplink{reader.Node(), reader.Node(), reader.Count(MaxRelayCount + 1), reader.Count(maxCost)}
	if reader.Err() != nil || uplink != (Uplink{}) && (!uplink.Drone.IsDrone() || !uplink.Gateway.IsHandheld() || uplink.HopCount == 0 || uplink.cost == 0) {
		n.environment.CountUnreadable("direct_malformed")
		return
	}
	if isFirst && p.hasUpdated { // the link has ended and returned at the other end only
		n.forgetRoutes(p)
		for id := range p.sentHopCounts {
			p.sentHopCounts[id] = maxHopCount // differs from every advertised value
		}
		n.outdateAll(p)
		p.isUpdateDue = true
	}
	p.uplink, p.hasUpdated = uplink, true
	if c := n.candidates.Get(p.link.Peer.ID); c != nil && uplink.HopCount > 0 {
		c.cost = uplink.cost // a handheld that has a drone again sends no further call
	}
	for reader.More() {
		id, hopCount := reader.Node(), reader.Count(maxHopCount-1)
		if reader.Err() != nil {
			n.environment.CountUnreadable("direct_malformed")
			break
		}
		if hopCount == 0 || id.IsHandheld() && id != n.environment.Self.ID && id != p.link.Peer.ID && len(p.hopCounts) < maxTableSize {
			setHopCount(p.hopCounts, id, hopCount)
			n.selectRoute(id)
		}
	}
	n.selectUplink()
}
