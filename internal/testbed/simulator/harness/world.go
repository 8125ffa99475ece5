// Package harness runs the layers above the network in unit tests: virtual time, real stores on
// in-memory disks, and a fake mesh.Network.
package harness

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// World is a set of nodes and links. Its exported fields may be changed at any time.
type World struct {
	virtual.Scheduler
	// A datagram takes Delay per hop, plus a random time of up to Jitter.
	Delay, Jitter time.Duration
	// Loss and Duplication are probabilities per datagram.
	Loss, Duplication float64
	// Hold, if positive, makes the links report a shared channel with that mesh.Link.Hold. Their QueueDelay is longer by
	// ChannelWait. Neither delays a datagram.
	Hold, ChannelWait time.Duration
	// ReachableDroneCount is what the links report as mesh.Link.ReachableDroneCount.
	ReachableDroneCount int
	// IsInBroadcastBurst is the result of mesh.Network.IsInBroadcastBurst on every node.
	IsInBroadcastBurst bool
	SyncLatency        time.Duration
	// CapacityBytes is the store capacity of nodes started from now on. Zero selects the default.
	CapacityBytes int64
	// Filter sees every datagram that is sent, and drops it by returning false.
	Filter func(Datagram) bool
	// Survey, unless nil, gives every node the survey of one shared channel.
	Survey func() mesh.Channel

	random *rand.Rand
	nodes  []*Node // the latest incarnation of each node, in ascending ID order
	links  map[[2]mesh.NodeID]*link
}

type link struct {
	survival float64
}

// Node is one incarnation of a node.
type Node struct {
	Environment *mesh.Environment
	Network     mesh.Network
	Store       store.Store
	Process     *virtual.Process
	// Disk is the disk that Restart uses.
	Disk *virtual.Disk
	// OnTick is called every mesh.TickInterval while the node runs.
	OnTick   func()
	Events   []audit.Event
	Position geo.Point
	Paused   bool

	world   *World
	network *network
}

// NewWorld returns an empty world whose randomness derives from seed.
func NewWorld(seed uint64) *World {
	return &World{
		Delay: 2 * time.Millisecond, SyncLatency: 5 * time.Millisecond,
		random: rand.New(rand.NewPCG(seed, 0)), links: map[[2]mesh.NodeID]*link{},
	}
}

// AddNode starts a node with an empty disk and no links.
func (w *World) AddNode(id mesh.NodeID) *Node { return w.startNode(id, virtual.NewDisk()) }

func (w *World) startNode(id mesh.NodeID, disk *virtual.Disk) *Node {
	node := &Node{world: w, Disk: disk, Process: virtual.NewProcess(&w.Scheduler, disk, w.random.Uint64())}
	node.Process.GetSyncLatency = func() time.Duration { return w.SyncLatency }
	node.Environment = node.Process.NewEnvironment(id, mesh.Counters{})
	node.Environment.Audit = func(event audit.Event) { node.Events = append(node.Events, event) }
	node.network = &network{node: node}
	log, err := node.Process.OpenStore(store.Config{
		Counters: node.Environment.Counters, CapacityBytes: w.CapacityBytes, SegmentBytes: 256 << 10, BlockBytes: 64, SyncInterval: time.Nanosecond,
	})
	if err != nil {
		panic(err)
	}
	node.Network, node.Store = node.network, log
	if index, exists := w.findNode(id); exists {
		w.nodes[index] = node
	} else {
		w.nodes = slices.Insert(w.nodes, index, node)
	}
	return node
}

func (w *World) findNode(id mesh.NodeID) (index int, exists bool) {
	return slices.BinarySearchFunc(w.nodes, id, func(node *Node, id mesh.NodeID) int { return int(node.getID()) - int(id) })
}

func (n *Node) getID() mesh.NodeID { return n.Environment.Self.ID }

// Crash cuts the node's power: unsynced writes are lost or torn, and no callback runs again.
func (n *Node) Crash() { n.Process.CutPower() }

// Restart crashes the node if it is running, and returns a new incarnation on n.Disk with the same
// links and position.
func (n *Node) Restart() *Node {
	n.Crash()
	restarted := n.world.startNode(n.getID(), n.Disk)
	restarted.Position = n.Position
	return restarted
}

func getLinkKey(a, b mesh.NodeID) [2]mesh.NodeID { return [2]mesh.NodeID{min(a, b), max(a, b)} }

// Connect adds the link between a and b, unless it exists.
func (w *World) Connect(a, b mesh.NodeID) {
	if key := getLinkKey(a, b); w.links[key] == nil && a != b {
		w.links[key] = &link{survival: 1}
	}
}

// Disconnect removes the link between a and b.
func (w *World) Disconnect(a, b mesh.NodeID) { delete(w.links, getLinkKey(a, b)) }

// ConnectAll links every drone to every other node.
func (w *World) ConnectAll() {
	for _, a := range w.nodes {
		for _, b := range w.nodes {
			if a.getID().IsDrone() {
				w.Connect(a.getID(), b.getID())
			}
		}
	}
}

// Isolate removes all links of id.
func (w *World) Isolate(id mesh.NodeID) {
	for _, other := range w.nodes {
		w.Disconnect(id, other.getID())
	}
}

// SetSurvival sets what both ends predict for the existing link between a and b.
func (w *World) SetSurvival(a, b mesh.NodeID, probability float64) {
	w.links[getLinkKey(a, b)].survival = probability
}

// Run advances time by duration.
func (w *World) Run(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// RunUntil advances time until condition holds after a tick, and reports whether it did within timeout.
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	for end := w.Now() + timeout; !condition(); {
		if w.Now() >= end {
			return false
		}
		for _, node := range w.nodes {
			node.Process.SetPaused(node.Paused)
		}
		w.Advance(mesh.TickInterval)
		for _, node := range w.nodes {
			if node.Process.IsRunning() && node.OnTick != nil {
				node.OnTick()
			}
		}
	}
	return true
}
