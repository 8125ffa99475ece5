package custody

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

const (
	itemID        = "item"
	repairTimeout = 5 * time.Second
)

var firstAssignment = assignment{generation: 1, primary: mesh.DroneID(0), partner: mesh.DroneID(1)}

type testDrone struct {
	*harness.Node
	*Manager
	receipts                  []string
	copyCalls, thirdCopyCalls int
}

func (d *testDrone) HandleCopy(*Copy)      { d.copyCalls++ }
func (d *testDrone) HandleThirdCopy(*Copy) { d.thirdCopyCalls++ }
func (*testDrone) HandleConfirmed(*Copy)   {}
func (d *testDrone) HandleRemoved(_ *Copy, receipt []byte) {
	d.receipts = append(d.receipts, string(receipt))
}

type testSwarm struct {
	*harness.World
	t      *testing.T
	tuning Tuning
	drones []*testDrone
	body   []byte
}

// newTestSwarm returns a swarm that keeps each item on two drones.
func newTestSwarm(t *testing.T, droneCount int, tuning Tuning) *testSwarm {
	tuning.DisableDistantHolder = true
	return newSeededSwarm(t, 1, droneCount, tuning)
}

func newSeededSwarm(t *testing.T, seed uint64, droneCount int, tuning Tuning) *testSwarm {
	s := &testSwarm{World: harness.NewWorld(seed), t: t, tuning: tuning, drones: make([]*testDrone, droneCount), body: []byte("body")}
	for index := range droneCount {
		s.startDrone(s.AddNode(mesh.DroneID(index)))
	}
	s.ConnectAll()
	return s
}

func (s *testSwarm) startDrone(node *harness.Node) {
	transfers := transfer.NewManager(node.Environment, node.Network)
	drone := &testDrone{Node: node, Manager: NewManager(Config{node.Environment, node.Network, transfers, node.Store, s.tuning, node, node})}
	drone.Register(mesh.ProtocolMessage, drone)
	node.OnTick = func() { drone.Tick(); transfers.Tick() }
	s.drones[node.Environment.Self.ID.Index()] = drone
}

func (s *testSwarm) newItem(id string, destinationIndex int) Item {
	return Item{ID: id, Protocol: mesh.ProtocolMessage, Origin: mesh.HandheldID(destinationIndex), Destination: mesh.HandheldID(destinationIndex), Class: mesh.ClassMessage, Body: s.body}
}

func (s *testSwarm) addItem() []*testDrone {
	_, err := s.drones[0].Add(s.newItem(itemID, 0))
	require.NoError(s.t, err)
	return s.waitForPair(repairTimeout)
}

// waitForPair waits until exactly two running drones have the item and confirm each other.
func (s *testSwarm) waitForPair(timeout time.Duration) (holders []*testDrone) {
	s.t.Helper()
	require.True(s.t, s.RunUntil(timeout, func() bool {
		holders = nil
		for _, drone := range s.drones {
			if drone.Process.IsRunning() && drone.Get(itemID) != nil {
				holders = append(holders, drone)
			}
		}
		return len(holders) == 2 && isPairedWith(holders[0], holders[1]) && isPairedWith(holders[1], holders[0])
	}), "%d drones have the item", len(holders))
	for _, holder := range holders {
		require.Equal(s.t, s.body, holder.Get(itemID).Body)
	}
	return holders
}

func isPairedWith(drone, other *testDrone) bool {
	c := drone.Get(itemID)
	return c.IsConfirmed() && c.findHolder(c.partnerID).Peer == other.Environment.Self
}

func TestReceiptReleasesBothCopies(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	pair := s.addItem()
	pair[0].Release(itemID, []byte("receipt"))
	s.Run(2 * time.Second)
	require.Equal(t, []string{"receipt"}, pair[1].receipts)
	s.startDrone(pair[1].Restart())
	s.Run(time.Second)
	for _, drone := range s.drones {
		require.Zero(t, drone.GetCopyCount())
		require.Zero(t, drone.GetStoredBytes())
	}
}

func TestConfirmationWaitsForBothSyncs(t *testing.T) {
	s := newTestSwarm(t, 2, Tuning{})
	s.drones[1].Process.GetSyncLatency = func() time.Duration { return 500 * time.Millisecond }
	c, err := s.drones[0].Add(s.newItem(itemID, 0))
	require.NoError(t, err)
	require.False(t, s.RunUntil(490*time.Millisecond, c.IsConfirmed))
	s.waitForPair(repairTimeout)
}

func TestSurvivorRepairsAfterEachLoss(t *testing.T) {
	for _, sizeBytes := range []int{100, 300_000} {
		s := newTestSwarm(t, 6, Tuning{})
		s.body = bytes.Repeat([]byte("0123456"), sizeBytes/7)
		pair := s.addItem()
		for round := range 4 {
			pair[round%2].Crash()
			pair = s.waitForPair(repairTimeout)
		}
	}
}

func TestRepairDoesNotWaitBehindOtherRetries(t *testing.T) {
	for survivorIndex := range 2 {
		s := newTestSwarm(t, 3, Tuning{})
		pair := s.addItem()
		survivor := pair[survivorIndex]
		tick := survivor.OnTick
		survivor.OnTick = func() {
			for survivor.Environment.GetRetryDelay(mesh.ClassControl) == 0 {
				survivor.Environment.TryRetry(mesh.ClassControl)
			}
			tick()
		}
		pair[1-survivorIndex].Crash()
		s.waitForPair(repairTimeout)
	}
}

func TestQuickRestartWithEmptyDiskIsRepaired(t *testing.T) {
	s := newTestSwarm(t, 2, Tuning{})
	wiped := s.addItem()[1]
	wiped.Crash()
	wiped.Disk = virtual.NewDisk()
	s.startDrone(wiped.Restart())
	s.waitForPair(repairTimeout)
}

func TestSupersededCopyIsDropped(t *testing.T) {
	s := newTestSwarm(t, 4, Tuning{})
	absent := s.addItem()[0]
	absent.Crash()
	s.waitForPair(repairTimeout)
	s.startDrone(absent.Restart())
	s.waitForPair(repairTimeout)
}

func TestRevisionReplacesBodyOnStaleDisk(t *testing.T) {
	s := newTestSwarm(t, 2, Tuning{})
	pair := s.addItem()
	staleDisk := pair[1].Disk.Clone()
	s.body = []byte("result")
	pair[0].Revise(itemID, nil, s.body)
	s.Run(time.Second)
	s.waitForPair(0)
	pair[1].Crash()
	pair[1].Disk = staleDisk
	s.startDrone(pair[1].Restart())
	s.waitForPair(repairTimeout)
}

func TestDrainKeepsTwoCopiesThroughout(t *testing.T) {
	s := newTestSwarm(t, 4, Tuning{})
	pair := s.addItem()
	pair[0].Drain()
	pair[1].Drain()
	_, err := pair[0].Add(s.newItem("another", 0))
	require.ErrorIs(t, err, ErrDraining)
	require.True(t, s.RunUntil(repairTimeout, func() bool {
		syncedCount := 0
		for _, drone := range s.drones {
			if c := drone.Get(itemID); c != nil && c.isSynced() {
				syncedCount++
			}
		}
		require.GreaterOrEqual(t, syncedCount, 2)
		return pair[0].GetCopyCount()+pair[1].GetCopyCount() == 0
	}))
	s.waitForPair(repairTimeout)
}

func TestQuotaAndCapacityRefuseThenRecover(t *testing.T) {
	s := newTestSwarm(t, 2, Tuning{CapacityBytes: 64 << 10})
	drone, count := s.drones[0], 0
	addUntilError := func(getDestination func() int) error {
		for ; ; count++ {
			if _, err := drone.Add(s.newItem(fmt.Sprint(count), getDestination())); err != nil {
				return err
			}
		}
	}
	require.ErrorIs(t, addUntilError(func() int { return 0 }), ErrQuota)
	require.ErrorIs(t, addUntilError(func() int { return count }), ErrFull)
	s.Run(time.Second)
	for index := range count {
		drone.Release(fmt.Sprint(index), nil)
	}
	s.Run(time.Second)
	s.addItem()
}

func TestHeavyUsersLeaveRoomForALightOneAndForAnUrgentItem(t *testing.T) {
	s := newTestSwarm(t, 2, Tuning{CapacityBytes: 4 << 20})
	drone, count := s.drones[0], 0
	addItem := func(originIndex, bodyBytes int, isUrgent bool) error {
		item := s.newItem(fmt.Sprint(count), originIndex)
		item.Destination, item.Body, item.IsUrgent = 0, make([]byte, bodyBytes), isUrgent
		count++
		_, err := drone.Add(item)
		return err
	}
	for originIndex := range 20 {
		for addItem(originIndex, 5000, false) == nil {
		}
	}
	require.ErrorIs(t, addItem(0, 100, false), ErrQuota)
	require.NoError(t, addItem(20, 5000, false))
	for addItem(0, 40_000, true) == nil {
	}
	require.NoError(t, addItem(0, 500, true))
	s.Run(repairTimeout)
	require.True(t, drone.Get(fmt.Sprint(count-1)).IsConfirmed())
}

func TestPartnerTakesNoItemBeforeItsPredecessor(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	var delayed []harness.Datagram
	s.Filter = func(datagram harness.Datagram) bool {
		delayed = append(delayed, datagram)
		return len(delayed) > 1
	}
	successor := s.newItem("successor", 0)
	successor.Predecessors = []string{itemID}
	for _, item := range []Item{s.newItem(itemID, 0), successor} {
		_, err := s.drones[0].Add(item)
		require.NoError(t, err)
	}
	s.Run(50 * time.Millisecond)
	require.Zero(t, s.drones[1].GetCopyCount()+s.drones[2].GetCopyCount())
	s.Deliver(delayed[0], 0)
	require.True(t, s.RunUntil(30*time.Millisecond, s.drones[0].Get(successor.ID).IsConfirmed))
}

// busyNetwork reports every link as saturated.
type busyNetwork struct{ mesh.Network }

func (n busyNetwork) GetLink(id mesh.NodeID) (mesh.Link, bool) {
	link, isLinked := n.Network.GetLink(id)
	link.IsBusy = true
	return link, isLinked
}

func TestBusyPartnerIsNotReplaced(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	for _, drone := range s.drones {
		drone.config.Network = busyNetwork{drone.Network}
	}
	s.Delay = 2 * time.Second
	_, err := s.drones[0].Add(s.newItem(itemID, 0))
	require.NoError(t, err)
	s.waitForPair(repairTimeout)
	s.Run(20 * time.Second)
	for _, drone := range s.drones {
		require.Zero(t, drone.Environment.Counters["custody_repairs"]+drone.Environment.Counters["custody_pings"])
	}
}

func TestParkedOfferConfirmsNoCopyThatItsSenderHasDropped(t *testing.T) {
	s := newTestSwarm(t, 2, Tuning{})
	sender, receiver := s.drones[0], s.drones[1]
	parked := &offer{Item: s.newItem("successor", 0), state: state{class: mesh.ClassMessage, assignment: firstAssignment, flags: flagSynced}, sizeBytes: len(s.body)}
	parked.Predecessors = []string{itemID}
	receiver.handleOffer(sender.Environment.Self, parked)
	_, err := sender.Add(s.newItem(itemID, 0))
	require.NoError(t, err)
	require.True(t, s.RunUntil(repairTimeout, func() bool { return receiver.Get(parked.ID) != nil && receiver.Get(parked.ID).IsConfirmed() }))
	require.NotNil(t, sender.Get(parked.ID))
}

func TestReplacedPartnerOfAnOldCopyDropsItAtOnce(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	primary := s.addItem()[0]
	s.Run(2 * verifyMaxInterval)
	primary.ReplacePartner(itemID, mesh.DroneID(3-primary.Get(itemID).GetPartner().Index()))
	s.Run(100 * time.Millisecond)
	s.waitForPair(0)
}

// A recovered copy is offered as a repair although it may never have been on two drones.
func TestSuccessorFollowsAPredecessorThatArrivedAsARepair(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	s.drones[1].handleOffer(s.drones[0].Environment.Self, &offer{Item: s.newItem(itemID, 0), state: state{class: mesh.ClassRepair, assignment: firstAssignment, flags: flagAcknowledged}, sizeBytes: len(s.body)})
	s.drones[0].Crash()
	successor := s.newItem("successor", 0)
	successor.Predecessors = []string{itemID}
	_, err := s.drones[1].Add(successor)
	require.NoError(t, err)
	require.True(t, s.RunUntil(repairTimeout, func() bool { return s.drones[2].Get(successor.ID) != nil }))
	require.NotNil(t, s.drones[2].Get(itemID))
}

func TestRefusedWriteEndsAllWaitingSuccessorsAtOnce(t *testing.T) {
	s := newTestSwarm(t, 2, Tuning{})
	s.Filter = func(harness.Datagram) bool { return false }
	drone := s.drones[0]
	refusing := &refusingStore{Store: drone.Store}
	drone.config.Store = refusing
	for index := range 5 {
		item := s.newItem(fmt.Sprint(index), 0)
		if index > 0 {
			item.Predecessors = []string{fmt.Sprint(index - 1)}
		}
		_, err := drone.Add(item)
		require.NoError(t, err)
		s.Run(10 * time.Millisecond)
	}
	require.Equal(t, 5, drone.GetCopyCount())
	refusing.callbacks[0](store.ErrFull)
	require.Zero(t, drone.GetCopyCount(), "a successor could be offered without its predecessor")
}

// refusingStore applies no awaited write, and leaves its callback to the test.
type refusingStore struct {
	store.Store
	callbacks []func(error)
}

func (s *refusingStore) Write(done func(error), _ ...store.Operation) {
	if done != nil {
		s.callbacks = append(s.callbacks, done)
	}
}

// recoverSequence restarts the first drone with the only copies of a sequence of itemCount items. A restart restores
// them in the order of their IDs, so "10" and its successors are scanned before "5", which they all follow.
func (s *testSwarm) recoverSequence(itemCount int, class mesh.Class) (isRepaired func() bool) {
	var predecessors []string
	s.Filter = func(harness.Datagram) bool { return false }
	for index := range itemCount {
		item := s.newItem(fmt.Sprint(index+5), 0)
		item.Class, item.Predecessors, predecessors = class, predecessors, []string{item.ID}
		_, err := s.drones[0].Add(item)
		require.NoError(s.t, err)
	}
	s.Run(time.Second)
	s.startDrone(s.drones[0].Restart())
	s.Filter = nil
	return func() bool { return s.drones[1].GetCopyCount()+s.drones[2].GetCopyCount() >= itemCount }
}

func TestRecoveredSuccessorsLeaveTheLanesToTheirPredecessor(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	require.True(t, s.RunUntil(repairTimeout, s.recoverSequence(200, mesh.ClassMessage)))
}

func TestRecoveredSequenceIsRepairedInTimeAfterAShortOutage(t *testing.T) {
	for start := time.Duration(0); start < 500*time.Millisecond; start += 50 * time.Millisecond {
		s := newTestSwarm(t, 3, Tuning{})
		isRepaired := s.recoverSequence(200, mesh.ClassMessage)
		s.Run(start)
		s.Filter = func(harness.Datagram) bool { return false }
		s.Run(100 * time.Millisecond)
		s.Filter = nil
		require.True(t, s.RunUntil(repairTimeout-start, isRepaired), "outage from %v", start)
	}
}

func TestLateSyncOfAWipedPartnerConfirmsNothing(t *testing.T) {
	s := newTestSwarm(t, 2, Tuning{})
	var late harness.Datagram
	s.Filter = func(datagram harness.Datagram) bool {
		if datagram.Destination == mesh.DroneID(0) && datagram.Payload[0] == typeState {
			late = datagram
		}
		return datagram.Payload[0] != typeState
	}
	c, err := s.drones[0].Add(s.newItem(itemID, 0))
	require.NoError(t, err)
	require.True(t, s.RunUntil(time.Second, func() bool { return late.Payload != nil }))
	s.drones[1].Crash()
	s.drones[1].Disk = virtual.NewDisk()
	s.startDrone(s.drones[1].Restart())
	s.Deliver(late, 10*time.Millisecond)
	require.False(t, s.RunUntil(100*time.Millisecond, c.IsConfirmed))
	s.Filter = nil
	s.waitForPair(repairTimeout)
}

func TestOfferThatAnEmptyReceiptHasOvertakenLeavesNoCopy(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	var offers []harness.Datagram
	s.Filter = func(d harness.Datagram) bool {
		if d.Protocol == mesh.ProtocolCustody && d.Payload[0] == typeOffer {
			d.Payload = append([]byte{}, d.Payload...)
			offers = append(offers, d)
		}
		return true
	}
	s.addItem()
	s.Filter = nil
	s.drones[0].Release(itemID, nil)
	s.Deliver(offers[0], time.Second)
	s.Run(time.Minute)
	for _, drone := range s.drones {
		require.Zero(t, drone.GetCopyCount())
	}
}
