// Package direct connects handhelds that have no link to a drone, through other handhelds. See docs/direct-links.md.
//
// Such a handheld broadcasts calls (call.go), and opens a few links to the handhelds that it hears (selection.go). The ends of
// a link exchange their distances to other handhelds and to a drone (table.go). Datagrams are opaque to this package.
//
// The invariant is that a link exists only on need: one of its ends has no path to a drone, or has its path over this link.
package direct

import (
	"math/rand/v2"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// MaxRelayCount is the number of handhelds that may lie between a handheld and its drone.
	MaxRelayCount = 4
	// maxHopCount bounds a path between two handhelds. Selection may replace a link by two, so this covers four radio hops.
	maxHopCount = 2 * MaxRelayCount
)

// AnyDrone is the destination of a datagram that the gateway passes to its drone.
const AnyDrone mesh.NodeID = 0

// The first byte of a link datagram.
const (
	kindData   = iota + 1 // the number of links that it has taken, its destination, and its content
	kindUpdate            // see table.go
	kindMove              // a channel and the time until the change
)

// Host is the layer above, which has the links to drones.
type Host interface {
	// GetDrone returns the linked drone through which this handheld would relay, or 0 if it has no link to one.
	GetDrone() mesh.NodeID
	// ProbeDrones tests the links to drones that have been silent, and reports whether any other is left.
	ProbeDrones() (isAnyHeard bool)
	// GetContact reports whether a handheld without a drone may call now, and whether it stays on its channel. One that only
	// scans it takes no link but toward a drone.
	GetContact() (mayCall, isStaying bool)
	// FollowMove takes another handheld's change of channel, and reports whether this one follows it.
	FollowMove(channel uint8, delay time.Duration) bool
	// HandleDatagram receives a datagram for this handheld, or for AnyDrone while it has a drone. It may modify data.
	HandleDatagram(class mesh.Class, data []byte)
}

// Uplink is a handheld's path to a drone. The zero value is no path.
type Uplink struct {
	Drone    mesh.NodeID
	Gateway  mesh.NodeID // the handheld that has the link to Drone
	HopCount int         // of links, which is 1 on the gateway
	cost     int         // see getLinkCost
}

// Network is one handheld's part of the links between handhelds.
type Network struct {
	environment *mesh.Environment
	keyring     *identity.Keyring
	host        Host
	radio       *sharedRadio
	linkConfig  link.Config
	// layer is nil until the handheld needs it, which most never do.
	layer *link.Layer
	// random is separate, so that calls that nobody hears change no other decision of the node.
	random *rand.Rand
	now    time.Duration

	table
	caller
	candidates ordered.Map[mesh.NodeID, *candidate]
	reviewTime time.Duration
	broken     []mesh.NodeID // whose sessions the next Receive closes
	header     wire.Buffer
}

// New returns the Network of the handheld whose links to drones are access, which was built from config.
func New(config link.Config, access *link.Layer) *Network {
	environment := config.Environment
	n := &Network{
		environment: environment, keyring: config.Keyring, radio: &sharedRadio{Radio: config.Radio}, linkConfig: config,
		random: rand.New(rand.NewPCG(uint64(environment.Self.Incarnation), uint64(environment.Self.ID))), now: environment.Clock.Now(),
	}
	n.linkConfig.Radio, n.linkConfig.IsDirect = n.radio, true
	n.routes, n.reviewTime = map[mesh.NodeID]route{}, n.now
	n.caller = caller{callTime: n.now + startDelay, answerTime: mesh.Never, sentTime: n.now, offerEndTime: n.now, offeredUntil: n.now}
	access.SetDirectReceiver(n.receivePacket)
	return n
}

// SetHost registers the layer above. It must precede Receive.
func (n *Network) SetHost(host Host) { n.host = host }

func (n *Network) countEvent(name string) { n.environment.Counters[name]++ }

func (n *Network) receivePacket(packet radio.Packet) {
	switch {
	case packet.Overheard != 0:
	case packet.Data[0] == packetCall:
		n.receiveCall(&packet)
	case n.startLayer():
		n.radio.queuePacket(packet)
	}
}

// startLayer reports whether the link layer runs.
func (n *Network) startLayer() bool {
	if n.layer == nil {
		layer, err := link.New(n.linkConfig)
		if err != nil {
			n.environment.Logger.Error("cannot start the links between handhelds", "error", err)
			return false
		}
		n.layer = layer
		layer.SetHandler((*linkHandler)(n))
		layer.SetSelector((*linkHandler)(n))
	}
	return true
}

// Receive processes the packets of other handhelds, and opens and closes links. It follows the Receive of the links to drones.
func (n *Network) Receive() {
	n.now = n.environment.Clock.Now()
	n.selectUplink()
	if n.layer != nil {
		n.layer.Receive()
		// A session does not outlive its link, so each link starts with empty tables.
		for _, id := range n.broken {
			if n.layer.GetNeighbor(id) == nil {
				n.layer.CloseLink(id)
			}
		}
		n.broken = n.broken[:0]
	}
	if len(n.peers) > 0 || n.candidates.Len() > 0 {
		n.reviewLinks()
	}
	n.sendDueCall()
}

// Transmit sends what is due. It ends a tick.
func (n *Network) Transmit() {
	if n.layer != nil {
		for _, p := range n.peers {
			n.sendUpdate(p)
		}
		n.layer.Transmit()
	}
}

// GetUplink returns the handheld's path to a drone.
func (n *Network) GetUplink() Uplink { return n.uplink }

// GetNeighbors returns the linked handhelds, as link.Layer.GetNeighbors does.
func (n *Network) GetNeighbors() []*link.Neighbor {
	if n.layer == nil {
		return nil
	}
	return n.layer.GetNeighbors()
}

// FindNextLink returns the first link toward a handheld or AnyDrone, or nil.
func (n *Network) FindNextLink(destination mesh.NodeID) *link.Neighbor {
	next := n.uplinkPeer
	if destination != AnyDrone {
		next = n.routes[destination].next
	}
	if next == nil {
		return nil
	}
	return next.link
}

// Send queues header and payload as one datagram for a handheld or AnyDrone. It returns false if there is no route or the queue is full.
func (n *Network) Send(destination mesh.NodeID, class mesh.Class, header, payload []byte) bool {
	return n.forwardDatagram(destination, 0, class, header, payload)
}

func (n *Network) forwardDatagram(destination mesh.NodeID, hopCount int, class mesh.Class, header, payload []byte) bool {
	next := n.FindNextLink(destination)
	if next == nil || hopCount >= 2*maxHopCount { // only a loop, while the tables change, takes that many
		n.countEvent("direct_dropped_no_route")
		return false
	}
	n.header = append(n.header[:0].Byte(kindData).Size(hopCount+1).Node(destination), header...)
	// The small budget of ClassControl is left to the updates. Behind the datagrams of a loop, they could never end it.
	isQueued := n.layer.Send(next, max(class, mesh.ClassUrgent), n.header, payload)
	if !isQueued {
		n.countEvent("direct_dropped_queue_full")
	}
	return isQueued
}

func (n *Network) handleData(class mesh.Class, data []byte) {
	reader := wire.NewReader(data)
	switch hopCount, destination, content := reader.Size(), reader.Node(), reader.Rest(); {
	case reader.Err() != nil:
		n.environment.CountUnreadable("direct_malformed")
	case destination == n.environment.Self.ID || destination == AnyDrone && n.uplink.HopCount == 1:
		n.host.HandleDatagram(class, content)
	default:
		n.countEvent("direct_forwarded")
		n.forwardDatagram(destination, hopCount, class, nil, content)
	}
}

// linkHandler is the Network as its link layer sees it.
type linkHandler Network

func (*linkHandler) AppendBeacon(buffer []byte, _ link.Interface) []byte   { return buffer }
func (*linkHandler) HandleBeacon(*link.Neighbor, []byte)                   {}
func (*linkHandler) ObserveBeacon(mesh.NodeID, radio.Address, float64)     {}
func (*linkHandler) HandleStalled(*link.Neighbor, mesh.Class, []byte) bool { return false }

func (h *linkHandler) IsSelected(id mesh.NodeID) bool { return (*Network)(h).isLinkAllowed(id) }

func (h *linkHandler) HandleLinkUp(up *link.Neighbor) {
	(*Network)(h).countEvent("direct_links_opened")
	(*Network)(h).addPeer(up)
}

func (h *linkHandler) HandleLinkDown(down *link.Neighbor) {
	h.broken = append(h.broken, down.Peer.ID)
	(*Network)(h).removePeer(down.Context.(*peer))
}

func (h *linkHandler) HandleDatagram(from *link.Neighbor, class mesh.Class, data []byte) {
	switch n := (*Network)(h); {
	case len(data) > 0 && data[0] == kindData:
		n.handleData(class, data[1:])
	case len(data) > 0 && data[0] == kindUpdate:
		n.handleUpdate(from.Context.(*peer), data[1:])
	case len(data) > 0 && data[0] == kindMove:
		n.handleMove(from.Context.(*peer), data[1:])
	default:
		n.environment.CountUnreadable("direct_malformed")
	}
}

func (h *linkHandler) HandleUndelivered(_ *link.Neighbor, class mesh.Class, data []byte, _ time.Duration) {
	if data[0] == kindData {
		(*Network)(h).handleData(class, data[1:])
	}
}
