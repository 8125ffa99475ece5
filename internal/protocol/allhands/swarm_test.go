package allhands

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

var d, h = mesh.DroneID, mesh.HandheldID

// swarm runs real logs and endpoints on a network without links.
type swarm struct {
	*harness.World
	t             testing.TB
	mission       *identity.Mission
	capacityBytes int
	drones        []*testDrone
	handhelds     []*testHandheld
	// isRepairStuck makes the links between drones report every ClassRepair datagram as unacknowledged, and isAccessRepairStuck the others.
	isRepairStuck, isAccessRepairStuck bool
}

type testDrone struct {
	*harness.Node
	*Log
}

// testHandheld has an inbox and an outbox in memory. The data of its entries begins with their ID.
type testHandheld struct {
	*harness.Node
	*Endpoint
	received   []ID
	isInboxOff bool
	sent       map[ID]*sentEntry
}

type sentEntry struct {
	Entry
	pending Recipients
	drones  [2]mesh.NodeID
}

// testNetwork makes the linked drone with the lowest ID the anchor of a handheld.
type testNetwork struct {
	mesh.Network
	self  mesh.NodeID
	swarm *swarm
}

func (n testNetwork) AppendAnchored(handhelds []mesh.Peer) []mesh.Peer {
	for _, handheld := range n.swarm.handhelds {
		if _, isLinked := n.GetLink(handheld.Environment.Self.ID); isLinked && handheld.Network.GetDroneLinks()[0].Peer.ID == n.self {
			handhelds = append(handhelds, handheld.Environment.Self)
		}
	}
	return handhelds
}

func (n testNetwork) IsReachable(id mesh.NodeID) bool {
	return id.IsDrone() || id.Index() < len(n.swarm.handhelds) && len(n.swarm.handhelds[id.Index()].Network.GetDroneLinks()) > 0
}

func (n testNetwork) HasUnacknowledged(peer mesh.NodeID, class mesh.Class, _ time.Duration) bool {
	return class == mesh.ClassRepair && (n.swarm.isRepairStuck && peer.IsDrone() || n.swarm.isAccessRepairStuck && peer.IsHandheld())
}

func (testNetwork) GetPartition(mesh.NodeID) mesh.NodeID { return 0 }

func (testNetwork) ListDirectPeers() []mesh.NodeID { return nil }

// newSwarm also enrolls one handheld that never starts.
func newSwarm(t testing.TB, seed uint64, droneCount, handheldCount, capacityBytes int) *swarm {
	mission, err := identity.GenerateMission(1, identity.ListDevices(droneCount, handheldCount+1))
	require.NoError(t, err)
	s := &swarm{World: harness.NewWorld(seed), t: t, mission: mission, capacityBytes: capacityBytes}
	for index := range droneCount {
		s.drones = append(s.drones, s.startDrone(s.AddNode(d(index))))
	}
	for index := range handheldCount {
		handheld := &testHandheld{Node: s.AddNode(h(index)), sent: map[ID]*sentEntry{}}
		handheld.Endpoint = NewEndpoint(EndpointConfig{handheld.Environment, testNetwork{handheld.Network, h(index), s}, handheld, handheld})
		handheld.Network.Handle(mesh.ProtocolAllHands, handheld.HandleDatagram)
		handheld.OnTick = handheld.Tick
		s.handhelds = append(s.handhelds, handheld)
	}
	return s
}

// newLine connects each drone to the next, and handheld i to drone i modulo droneCount.
func newLine(t testing.TB, droneCount, handheldCount, capacityBytes int) *swarm {
	s := newSwarm(t, 1, droneCount, handheldCount, capacityBytes)
	for index := range droneCount - 1 {
		s.Connect(d(index), d(index+1))
	}
	for index := range handheldCount {
		s.Connect(h(index), d(index%droneCount))
	}
	return s
}

func (s *swarm) startDrone(node *harness.Node) *testDrone {
	id := node.Environment.Self.ID
	keyring, err := s.mission.NewKeyring(id)
	require.NoError(s.t, err)
	log := NewLog(Config{Environment: node.Environment, Network: testNetwork{node.Network, id, s}, Keyring: keyring, Store: node.Store, CapacityBytes: s.capacityBytes})
	node.OnTick = log.Tick
	return &testDrone{node, log}
}

func (s *swarm) restartDrone(index int, losesDisk bool) {
	node := s.drones[index].Node
	node.Crash()
	if losesDisk {
		node.Disk = virtual.NewDisk()
	}
	s.drones[index] = s.startDrone(node.Restart())
}

// publishEntry addresses the other running handhelds, and with hasAbsentRecipient also the one that never starts.
func (s *swarm) publishEntry(senderIndex int, priority Priority, sizeBytes int, hasAbsentRecipient bool) *sentEntry {
	sender := s.handhelds[senderIndex]
	id := ID{sender.Environment.Self, uint64(len(sender.sent) + 1)}
	sent := &sentEntry{Entry: Entry{ID: id, Priority: priority, SentAt: sender.Environment.Clock.WallTime(), Data: append(appendID(nil, id), make([]byte, sizeBytes)...)}}
	for index := range len(s.handhelds) + 1 {
		if index != senderIndex && (hasAbsentRecipient || index < len(s.handhelds)) {
			sent.pending.Add(h(index))
		}
	}
	sender.sent[id] = sent
	sender.Publish(id, "", priority, false)
	return sent
}

func (e *sentEntry) isStored() bool { return e.drones[0] != 0 }

func (n *testHandheld) BuildEntry(id ID) (Entry, Age, Recipients) {
	return n.sent[id].Entry, Age{}, n.sent[id].pending
}

func (*testHandheld) HandleThirdCopy(ID) {}

func (*testHandheld) IsPending(ID, mesh.NodeID) bool { return false }

func (*testHandheld) HandleReceipt(ID, mesh.NodeID) {}

func (n *testHandheld) HandleState(id ID, pending Recipients, drones [2]mesh.NodeID) bool {
	sent := n.sent[id]
	if drones[0] != 0 {
		sent.drones = drones
	}
	isChanged := sent.pending.intersect(pending)
	if len(sent.pending) == 0 {
		n.Withdraw(id)
	}
	return isChanged
}

func (n *testHandheld) ChooseDrone(_ mesh.NodeID, failureCount int) mesh.NodeID {
	links := n.Network.GetDroneLinks()
	return links[failureCount%len(links)].Peer.ID
}

func (n *testHandheld) HandleDelivery(drone mesh.NodeID, delivery Delivery) {
	if id := readID(wire.NewReader(delivery.Data)); n.HandleOffer(drone, id, false) {
		n.received = append(n.received, id)
		n.Acknowledge(drone, id)
	}
}

func (n *testHandheld) HandleOffer(drone mesh.NodeID, id ID, _ bool) bool {
	if n.hasReceived(id) {
		n.Acknowledge(drone, id)
		return false
	}
	return !n.isInboxOff
}

func (n *testHandheld) Contains(id ID) bool { return n.hasReceived(id) }

func (n *testHandheld) hasReceived(id ID) bool { return slices.Contains(n.received, id) }

func (s *swarm) waitUntil(timeout time.Duration, description string, condition func() bool) {
	s.t.Helper()
	require.True(s.t, s.RunUntil(timeout, condition), "timeout while waiting until %s", description)
}

// countCopies returns the number of running drones that have id on their disk.
func (s *swarm) countCopies(id ID) (count int) {
	for _, drone := range s.drones {
		if e := drone.entries.Get(id); e != nil && e.isSynced && drone.Process.IsRunning() {
			count++
		}
	}
	return count
}

func (s *swarm) sumCounter(name string) (sum uint64) {
	for _, drone := range s.drones {
		sum += drone.Environment.Counters[name]
	}
	return sum
}
