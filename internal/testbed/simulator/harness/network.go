package harness

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// linkBytesPerSecond is the rate that every link reports. The fake network does not enforce it.
const linkBytesPerSecond = 2.3e6

// Datagram is what World.Filter sees.
type Datagram struct {
	Origin      mesh.Peer
	Destination mesh.NodeID
	Protocol    mesh.Protocol
	Class       mesh.Class
	Payload     []byte
}

// network implements mesh.Network. It routes over any path of linked, running drones.
type network struct {
	node     *Node
	handlers [mesh.ProtocolCount]mesh.Handler
	status   []byte
}

func (n *network) Handle(protocol mesh.Protocol, handler mesh.Handler) {
	n.handlers[protocol] = handler
}

func (n *network) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	world := n.node.world
	hopCount := n.countHops(destination)
	if len(payload) > mesh.MaxPayloadBytes || hopCount < 0 && len(n.GetDroneLinks()) == 0 {
		return false
	}
	datagram := Datagram{n.node.Environment.Self, destination, protocol, class, slices.Clone(payload)}
	if hopCount < 0 || world.Filter != nil && !world.Filter(datagram) || world.random.Float64() < world.Loss {
		return true
	}
	delay := world.Delay * time.Duration(hopCount)
	world.Deliver(datagram, delay+time.Duration(world.random.Float64()*float64(world.Jitter)))
	if world.random.Float64() < world.Duplication {
		world.Deliver(datagram, delay+time.Duration(world.random.Float64()*float64(world.Delay+world.Jitter)))
	}
	return true
}

// Deliver hands datagram to its destination after delay, whatever the links. Tests use it to replay
// or delay what Filter has captured.
func (w *World) Deliver(datagram Datagram, delay time.Duration) {
	w.After(delay, func() {
		if index, exists := w.findNode(datagram.Destination); exists {
			receiver := w.nodes[index]
			receiver.Process.After(0, func() {
				if handler := receiver.network.handlers[datagram.Protocol]; handler != nil {
					handler(datagram.Origin, slices.Clone(datagram.Payload))
				}
			})
		}
	})
}

// countHops returns the length of the shortest path to destination, or -1.
func (n *network) countHops(destination mesh.NodeID) int {
	if destination == n.node.getID() {
		return 0
	}
	visited := []*Node{n.node}
	for start, hopCount := 0, 1; start < len(visited); hopCount++ {
		frontier := visited[start:]
		start = len(visited)
		for _, relay := range frontier {
			if _, isLinked := relay.network.GetLink(destination); isLinked {
				return hopCount
			}
			for _, next := range n.node.world.nodes {
				if next.getID().IsDrone() && !slices.Contains(visited, next) && relay.network.findLink(next) != nil {
					visited = append(visited, next)
				}
			}
		}
	}
	return -1
}

// findLink returns the link to peer if it works. A crashed or paused peer has no working link.
func (n *network) findLink(peer *Node) *link {
	if !peer.Process.IsRunning() {
		return nil
	}
	return n.node.world.links[getLinkKey(n.node.getID(), peer.getID())]
}

func (n *network) GetBacklog(mesh.NodeID, mesh.Class) int { return 0 }

func (n *network) HasUnacknowledged(mesh.NodeID, mesh.Class, time.Duration) bool { return false }

func (*network) CancelDatagrams(mesh.NodeID, mesh.Protocol, mesh.Class, func([]byte) bool) {}

func (n *network) GetDroneLinks() (links []mesh.Link) {
	for _, peer := range n.node.world.nodes {
		if !peer.getID().IsDrone() {
			break
		}
		if found, isLinked := n.GetLink(peer.getID()); isLinked {
			links = append(links, found)
		}
	}
	return links
}

func (n *network) ListLinkedDrones() (drones []mesh.NodeID) {
	for _, link := range n.GetDroneLinks() {
		drones = append(drones, link.Peer.ID)
	}
	return drones
}

func (n *network) GetHeldDelay() time.Duration { return mesh.GetHeldDelay(n.GetDroneLinks()) }

func (n *network) GetLink(neighbor mesh.NodeID) (mesh.Link, bool) {
	world := n.node.world
	index, exists := world.findNode(neighbor)
	if !exists {
		return mesh.Link{}, false
	}
	peer := world.nodes[index]
	found := n.findLink(peer)
	if found == nil {
		return mesh.Link{}, false
	}
	return mesh.Link{
		Peer: peer.Environment.Self, Position: peer.Position,
		BytesPerSecond: linkBytesPerSecond, Status: peer.network.status,
		GrantedBytesPerSecond: linkBytesPerSecond, RadioBytesPerSecond: 3 * linkBytesPerSecond, RoundTrip: 10 * time.Millisecond, Timeout: 60 * time.Millisecond, UpTime: -mesh.Never,
		AnsweredTime: n.node.Environment.Clock.Now(), Hold: world.Hold, QueueDelay: world.Hold + world.ChannelWait, ReachableDroneCount: world.ReachableDroneCount,
	}, true
}

func (n *network) PredictSurvival(neighbor mesh.NodeID, _ time.Duration) float64 {
	if _, isLinked := n.GetLink(neighbor); !isLinked {
		return 0
	}
	return n.node.world.links[getLinkKey(n.node.getID(), neighbor)].survival
}

func (n *network) SetStatus(status []byte) { n.status = slices.Clone(status) }

func (*network) PostponeHandover(time.Duration) {}

func (*network) IsHandingOver() bool { return false }

func (n *network) IsInBroadcastBurst() bool { return n.node.world.IsInBroadcastBurst }

func (n *network) MonitorNeighbor(peer mesh.Peer, _ time.Duration) mesh.Liveness {
	link, isLinked := n.GetLink(peer.ID)
	if !isLinked || peer.Incarnation != 0 && link.Peer != peer {
		return mesh.LivenessFailed
	}
	return mesh.LivenessAlive
}

func (n *network) GetChannel(mesh.NodeID) mesh.Channel {
	if n.node.world.Survey != nil {
		return n.node.world.Survey()
	}
	if n.node.world.Hold > 0 {
		return mesh.Channel{ID: 1}
	}
	return mesh.Channel{}
}
