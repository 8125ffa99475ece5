package message

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// swarm is a fully connected test network of real custodians and endpoints.
type swarm struct {
	*harness.World
	t             testing.TB
	mission       *identity.Mission
	tuning        Tuning
	custodyTuning custody.Tuning
	drones        []*testDrone
	handhelds     []*testHandheld
	nearHandhelds []mesh.NodeID          // to which the routers report a short path
	isReachable   func(mesh.NodeID) bool // what the drones' routers report; nil means true
}

type testDrone struct {
	*harness.Node
	*Custodian
	copies   *custody.Manager
	allHands *allhands.Log
}

type testHandheld struct {
	*harness.Node
	*Endpoint
	states map[ID][]State // what Observe reported to this incarnation
}

// floodingNetwork adds floods to the fake network, as one unicast per node.
type floodingNetwork struct {
	mesh.Network
	self  mesh.NodeID
	swarm *swarm
}

// AppendAnchored makes the linked drone with the lowest ID the anchor of a handheld.
func (n floodingNetwork) AppendAnchored(handhelds []mesh.Peer) []mesh.Peer {
	for _, handheld := range n.swarm.handhelds {
		if links := handheld.Network.GetDroneLinks(); handheld.Process.IsRunning() && len(links) > 0 && links[0].Peer.ID == n.self {
			handhelds = append(handhelds, handheld.Environment.Self)
		}
	}
	return handhelds
}

func (n floodingNetwork) IsReachable(id mesh.NodeID) bool {
	return unknownTopology{n.swarm}.IsReachable(id)
}

func (floodingNetwork) GetPartition(mesh.NodeID) mesh.NodeID { return 0 }

func (floodingNetwork) ListDirectPeers() []mesh.NodeID { return nil }

func (floodingNetwork) HasUplink() bool { return false }

func (n floodingNetwork) FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	for index := range n.swarm.drones {
		if id := mesh.DroneID(index); id != n.self {
			n.Send(id, protocol, class, payload)
		}
	}
	return len(n.GetDroneLinks()) > 0
}

func (floodingNetwork) ObserveReachable(func(mesh.NodeID)) {}

// unknownTopology is the router's and the navigator's knowledge on a drone without positions.
type unknownTopology struct{ swarm *swarm }

func (t unknownTopology) IsReachable(id mesh.NodeID) bool {
	return t.swarm.isReachable == nil || t.swarm.isReachable(id)
}

func (t unknownTopology) GetAnchorPathCost(id mesh.NodeID) (float64, bool) {
	return 0, slices.Contains(t.swarm.nearHandhelds, id)
}

func (unknownTopology) IsCutOff(mesh.NodeID) bool                     { return false }
func (unknownTopology) GetLastPosition(mesh.NodeID) (geo.Point, bool) { return geo.Point{}, false }
func (unknownTopology) GetDirectorySize() (int, int)                  { return 0, 0 }
func (unknownTopology) GetFix() geo.Fix                               { return geo.Fix{} }

func (unknownTopology) AppendPlan(waypoints []geo.Waypoint, _ time.Duration) []geo.Waypoint {
	return waypoints
}

func newSwarm(t testing.TB, seed uint64, droneCount, handheldCount int, options ...func(*swarm)) *swarm {
	mission, err := identity.GenerateMission(1, identity.ListDevices(droneCount, handheldCount))
	require.NoError(t, err)
	s := &swarm{World: harness.NewWorld(seed), t: t, mission: mission}
	for _, option := range options {
		option(s)
	}
	for index := range droneCount {
		s.drones = append(s.drones, s.startDrone(s.AddNode(mesh.DroneID(index))))
	}
	for index := range handheldCount {
		s.handhelds = append(s.handhelds, s.startHandheld(s.AddNode(mesh.HandheldID(index))))
	}
	s.ConnectAll()
	return s
}

func (s *swarm) startDrone(node *harness.Node) *testDrone {
	environment := node.Environment
	transfers := transfer.NewManager(environment, node.Network)
	copies := custody.NewManager(custody.Config{Environment: environment, Network: node.Network, Transfers: transfers, Store: node.Store, Tuning: s.custodyTuning})
	keyring, err := s.mission.NewKeyring(environment.Self.ID)
	require.NoError(s.t, err)
	log := allhands.NewLog(allhands.Config{
		Environment: environment, Network: floodingNetwork{node.Network, environment.Self.ID, s}, Keyring: keyring, Store: node.Store, CapacityBytes: s.tuning.AllHandsLogBytes,
	})
	custodian := NewCustodian(CustodianConfig{Log: log, Environment: environment, Keyring: keyring, Network: floodingNetwork{node.Network, environment.Self.ID, s},
		Topology: unknownTopology{s}, Navigator: unknownTopology{}, Custody: copies, Store: node.Store})
	node.OnTick = func() {
		transfers.Tick()
		copies.Tick()
		custodian.Tick()
		log.Tick()
	}
	return &testDrone{node, custodian, copies, log}
}

func (s *swarm) startHandheld(node *harness.Node) *testHandheld {
	id := node.Environment.Self.ID
	keyring, err := s.mission.NewKeyring(id)
	require.NoError(s.t, err)
	store.StartRun(node.Environment, node.Store)
	endpoint, err := NewEndpoint(EndpointConfig{Environment: node.Environment, Network: floodingNetwork{node.Network, id, s}, Keyring: keyring, Store: node.Store, Tuning: s.tuning,
		PriorityContentType: priorityContentType, FindOriginal: findRepeatedID})
	require.NoError(s.t, err)
	endpoint.SetRepeatBuilder(func(original Status) []byte { return buildRepeatedMayday().BuildRepeatBody(original.ID) })
	endpoint.SetLossNoticeBuilder(func(lost Status, recipient mesh.NodeID) (Request, bool) {
		notice := buildRequest(formatLossNotice(lost.ID, recipient), id.Index())
		notice.IdempotencyKey = string(notice.Body)
		return notice, true
	})
	node.OnTick = endpoint.Tick
	handheld := &testHandheld{node, endpoint, map[ID][]State{}}
	endpoint.Observe(func(status Status) {
		handheld.states[status.ID] = append(handheld.states[status.ID], status.State)
	})
	return handheld
}

// restartDrone cuts the power and restarts the drone on disk, or on its own disk if disk is nil.
func (s *swarm) restartDrone(index int, disk *virtual.Disk) {
	s.drones[index] = s.startDrone(restartNode(s.drones[index].Node, disk))
}

func (s *swarm) restartHandheld(index int, disk *virtual.Disk) {
	s.handhelds[index] = s.startHandheld(restartNode(s.handhelds[index].Node, disk))
}

func restartNode(node *harness.Node, disk *virtual.Disk) *harness.Node {
	node.Crash()
	if disk != nil {
		node.Disk = disk
	}
	return node.Restart()
}

func buildRequest(body string, recipientIndices ...int) Request {
	request := Request{Content: Content{Body: []byte(body)}}
	for _, index := range recipientIndices {
		request.Recipients = append(request.Recipients, mesh.HandheldID(index))
	}
	if len(recipientIndices) == 0 {
		request.Channel = AllHands
	}
	return request
}

func (s *swarm) sendRequest(senderIndex int, request Request) ID {
	s.t.Helper()
	status, err := s.handhelds[senderIndex].Send(request)
	require.NoError(s.t, err)
	return status.ID
}

// sendText sends body to the recipients, or to all hands if there are none.
func (s *swarm) sendText(senderIndex int, body string, recipientIndices ...int) ID {
	s.t.Helper()
	return s.sendRequest(senderIndex, buildRequest(body, recipientIndices...))
}

func (s *swarm) sendMayday(senderIndex int, recipientIndices ...int) ID {
	s.t.Helper()
	request := buildRequest("mayday", recipientIndices...)
	request.Urgent = true
	return s.sendRequest(senderIndex, request)
}

// fillOutbox repeats request until the outbox refuses it, and returns how many it took.
func (s *swarm) fillOutbox(senderIndex int, request Request) (count int) {
	for ; ; count++ {
		if _, err := s.handhelds[senderIndex].Send(request); err != nil {
			require.ErrorIs(s.t, err, ErrOutboxFull)
			return count
		}
	}
}

func (s *swarm) applyRevocation(revokedIndex int, nodes ...*port) {
	for _, node := range nodes {
		_, err := node.keyring.ApplyBulletin(s.mission.Authority.Revoke(mesh.HandheldID(revokedIndex)))
		require.NoError(s.t, err)
	}
}

func (s *swarm) sendNumbered(senderIndex, recipientIndex, count int) (bodies []string, last ID) {
	for number := range count {
		bodies = append(bodies, fmt.Sprint("message ", number))
		last = s.sendText(senderIndex, bodies[number], recipientIndex)
	}
	return bodies, last
}

func (s *swarm) getStatus(id ID) Status {
	status, _ := s.handhelds[id.Sender.ID.Index()].ReadStatus(id.String())
	return status
}

func (s *swarm) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	require.True(s.t, s.RunUntil(90*time.Second, condition), "timeout while waiting until %s", description)
}

// waitForRun waits until a handheld that has just started submits ordinary messages without delay.
func (s *swarm) waitForRun(index int) {
	s.t.Helper()
	s.waitUntil("the run is settled", s.handhelds[index].sender.runs.isRunSettled)
}

func (s *swarm) waitForState(id ID, state State) Status {
	s.t.Helper()
	s.waitUntil(fmt.Sprintf("%s is %s", id, state), func() bool { return s.getStatus(id).State == state })
	return s.getStatus(id)
}

// waitUntilIdle waits until no running node has a copy or an open message.
func (s *swarm) waitUntilIdle() {
	s.t.Helper()
	s.Run(10 * time.Millisecond)
	s.waitUntil("all stores are empty", func() bool {
		return !slices.ContainsFunc(s.drones, func(d *testDrone) bool {
			return d.Process.IsRunning() && d.copies.GetCopyCount()+d.GetHeldCount()+d.allHands.GetEntryCount() > 0
		}) && !slices.ContainsFunc(s.handhelds, func(h *testHandheld) bool { return h.Process.IsRunning() && h.GetOpenCount() > 0 })
	})
	for _, drone := range s.drones {
		require.False(s.t, drone.Process.IsRunning() && drone.deliveryCount != 0, "a drone without copies has a deliveryCount")
	}
	for _, handheld := range s.handhelds {
		require.False(s.t, handheld.Process.IsRunning() && handheld.outbox.deliveryCount != 0, "an empty outbox has a deliveryCount")
	}
}

// readBodies returns the body of each inbox entry, followed by its flag in parentheses if it has one.
func (s *swarm) readBodies(index int) (bodies []string) {
	for _, delivery := range s.handhelds[index].ReadInbox(0, 1<<20) {
		body := string(delivery.Body)
		if delivery.Flag != "" {
			body += " (" + string(delivery.Flag) + ")"
		}
		bodies = append(bodies, body)
	}
	return bodies
}

func (s *swarm) listHolders(id ID) (indices []int) {
	for index, drone := range s.drones {
		if drone.Process.IsRunning() && drone.copies.Get(id.String()) != nil {
			indices = append(indices, index)
		}
	}
	return indices
}

func (s *swarm) hasSynced(drone mesh.NodeID, id ID) bool {
	return slices.Contains(s.drones[drone.Index()].Events, audit.Event{Kind: audit.Synced, Item: id.String()})
}

// getKind returns the kind of a message datagram, or 0 for another protocol. A kindReceipt counts as a kindReply.
func getKind(datagram harness.Datagram) byte {
	if datagram.Protocol != mesh.ProtocolMessage && datagram.Protocol != mesh.ProtocolDelivery {
		return 0
	}
	if datagram.Payload[0] == kindReceipt {
		return kindReply
	}
	return datagram.Payload[0]
}

// getEnvelopeID returns the ID of the message that datagram carries to a recipient, or the zero ID.
func getEnvelopeID(datagram harness.Datagram) ID {
	if kind := getKind(datagram); kind != kindDeliver {
		return ID{}
	}
	reader := wire.NewReader(datagram.Payload[1 : len(datagram.Payload)-1])
	readOffer(reader)
	return readDelivery(reader, datagram.Destination).id
}

// listSent returns the present status of each message of a handheld, newest first.
func (s *swarm) listSent(index int) (statuses []Status) {
	for status, err := range s.handhelds[index].SelectSent(math.MaxUint64) {
		require.NoError(s.t, err)
		statuses = append(statuses, s.getStatus(status.ID))
	}
	return statuses
}
