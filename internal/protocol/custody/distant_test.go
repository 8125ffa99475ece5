package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

const lineDroneCount, lineSpacingMetres = 24, 500

// newLineSwarm returns drones on a line, each linked to the next three. The destination of its items is absent.
func newLineSwarm(t *testing.T, seed uint64, tuning Tuning) *testSwarm {
	s := newSeededSwarm(t, seed, lineDroneCount, tuning)
	for index, drone := range s.drones {
		drone.Position = geo.Point{X: float64(index * lineSpacingMetres), Y: 1}
		for other := index + 4; other < lineDroneCount; other++ {
			s.Disconnect(mesh.DroneID(index), mesh.DroneID(other))
		}
	}
	return s
}

// listHolders returns the running drones that have synced the item id.
func (s *testSwarm) listHolders(id string) []*testDrone {
	return slices.DeleteFunc(slices.Clone(s.drones), func(drone *testDrone) bool {
		return !drone.Process.IsRunning() || drone.Get(id) == nil || !drone.Get(id).isOnDisk
	})
}

// waitForThreeHolders waits until exactly three drones have the item and agree, and returns the primary, the partner and the distant one.
func (s *testSwarm) waitForThreeHolders(timeout time.Duration) (holders []*testDrone) {
	s.t.Helper()
	require.True(s.t, s.RunUntil(timeout, func() bool {
		holders = s.listHolders(itemID)
		return len(holders) == 3 && !slices.ContainsFunc(holders, func(drone *testDrone) bool {
			return drone.GetUnconfirmedCount() > 0 || drone.Get(itemID).assignment != holders[0].Get(itemID).assignment
		}) && slices.ContainsFunc(holders, func(drone *testDrone) bool { return drone.Get(itemID).GetHolderCount() == 3 })
	}), "%d drones have the item", len(holders))
	assigned := holders[0].Get(itemID).assignment
	holders = nil
	for id := range assigned.visitDrones {
		holders = append(holders, s.drones[id.Index()])
	}
	require.Len(s.t, holders, 3)
	return holders
}

func (s *testSwarm) addWaitingItem() []*testDrone {
	s.t.Helper()
	_, err := s.drones[0].Add(s.newItem(itemID, 0))
	require.NoError(s.t, err)
	return s.waitForThreeHolders(2 * time.Second)
}

func TestItemOfAnAbsentDestinationGetsADormantCopyFarAway(t *testing.T) {
	s := newLineSwarm(t, 1, Tuning{})
	holders := s.addWaitingItem()
	require.GreaterOrEqual(t, holders[0].Position.Distance(holders[2].Position), float64(distantMetres))
	require.Equal(t, 1, holders[0].thirdCopyCalls)
	holders[1].Release(itemID, []byte("receipt"))
	s.requireSettled(time.Second, 0, s.drones...)
	require.Zero(t, holders[2].copyCalls+len(holders[2].receipts))
}

func TestDistantHolderIsChosenByHopsWithoutGPS(t *testing.T) {
	s := newLineSwarm(t, 1, Tuning{})
	for _, drone := range s.drones {
		drone.Position = geo.Point{}
	}
	holders := s.addWaitingItem()
	require.Equal(t, 8.0, holders[0].GetPathCost(holders[2].Environment.Self.ID), "no drone is far enough, so the farthest is chosen")
}

func TestAnyOneOfThreeHoldersRestoresTheOtherTwo(t *testing.T) {
	for survivorIndex := range 3 {
		for _, isWiped := range []bool{false, true} {
			t.Run(fmt.Sprint(survivorIndex, isWiped), func(t *testing.T) {
				s := newLineSwarm(t, 1, Tuning{})
				holders := s.addWaitingItem()
				for _, lost := range slices.Delete(slices.Clone(holders), survivorIndex, survivorIndex+1) {
					if lost.Crash(); isWiped {
						lost.Disk = virtual.NewDisk()
						s.startDrone(lost.Restart())
					}
				}
				require.True(t, s.RunUntil(repairTimeout, func() bool { return len(s.listHolders(itemID)) >= 2 }))
				restored := s.waitForThreeHolders(repairTimeout)
				require.Equal(t, 1, restored[0].copyCalls, "the owner on the primary knows of the item")
				require.GreaterOrEqual(t, restored[0].Position.Distance(restored[2].Position), float64(minDistantMetres))
			})
		}
	}
}

func TestDistantHolderThatComesNearIsReplacedWithoutAGap(t *testing.T) {
	s := newLineSwarm(t, 1, Tuning{})
	holders := s.addWaitingItem()
	holders[2].Position = geo.Point{X: minDistantMetres - 100, Y: 1}
	require.True(t, s.RunUntil(repairTimeout, func() bool {
		require.GreaterOrEqual(t, len(s.listHolders(itemID)), 3)
		return holders[2].Get(itemID) == nil
	}))
	require.GreaterOrEqual(t, s.waitForThreeHolders(time.Second)[2].Position.X, float64(distantMetres))
}

func TestDrainOfEachHolderKeepsThreeCopiesFarApart(t *testing.T) {
	for leavingIndex := range 3 {
		s := newLineSwarm(t, 1, Tuning{})
		leaving := s.addWaitingItem()[leavingIndex]
		leaving.Drain()
		require.True(t, s.RunUntil(repairTimeout, func() bool {
			holders := s.listHolders(itemID)
			require.GreaterOrEqual(t, len(holders), 3)
			require.GreaterOrEqual(t, holders[0].Position.Distance(holders[len(holders)-1].Position), float64(minDistantMetres))
			return leaving.GetCopyCount() == 0
		}))
		s.waitForThreeHolders(time.Second)
	}
}

func TestDrainEndsAndKeepsTheThirdCopyIfNoOtherDroneTakesIt(t *testing.T) {
	for leavingIndex := range 3 {
		s := newSeededSwarm(t, 1, 3, Tuning{})
		leaving := s.addWaitingItem()[leavingIndex]
		leaving.Drain()
		require.True(t, s.RunUntil(repairTimeout, leaving.IsDrained))
		require.Len(t, s.listHolders(itemID), 3)
		leaving.Crash()
		s.waitForPair(0)
		s.startDrone(leaving.Restart())
		s.waitForThreeHolders(repairTimeout)
	}
}

func TestPartitionedDistantHolderBuildsASetThatMergesLater(t *testing.T) {
	s := newLineSwarm(t, 1, Tuning{})
	holders := s.addWaitingItem()
	setMiddleLinks := func(set func(a, b mesh.NodeID)) {
		for west := 3; west < 6; west++ {
			for east := 6; east <= west+3; east++ {
				set(mesh.DroneID(west), mesh.DroneID(east))
			}
		}
	}
	setMiddleLinks(s.Disconnect)
	s.Run(2 * repairTimeout)
	require.Len(t, s.listHolders(itemID), 6)
	setMiddleLinks(s.Connect)
	merged := s.waitForThreeHolders(2 * repairTimeout)
	require.Equal(t, holders[:2], merged[:2], "the pair keeps its roles")
	require.GreaterOrEqual(t, merged[2].Position.X, float64(distantMetres))
}

func TestOnlyAnOverdueOrRequestedItemOfAPresentDestinationGetsAThirdCopy(t *testing.T) {
	s := newLineSwarm(t, 1, Tuning{})
	primary := s.drones[0]
	s.Connect(s.AddNode(mesh.HandheldID(0)).Environment.Self.ID, mesh.DroneID(1))
	const deliveryTime = 2 * time.Second // as on a busy channel
	runDeliveries := func(count int) {
		for range count {
			id := fmt.Sprint(s.Now())
			_, err := primary.Add(s.newItem(id, 0))
			require.NoError(t, err)
			s.After(deliveryTime, func() { primary.Release(id, []byte("receipt")) })
			s.Run(50 * time.Millisecond)
		}
	}
	runDeliveries(100)
	require.Positive(t, primary.thirdCopyCalls, "before any measurement, these items are overdue")
	primary.thirdCopyCalls = 0
	runDeliveries(100)
	s.Run(deliveryTime)
	require.Zero(t, primary.thirdCopyCalls)

	c, err := primary.Add(s.newItem(itemID, 0))
	require.NoError(t, err)
	mayday, err := primary.Add(s.newItem("mayday", 0))
	require.NoError(t, err)
	primary.RequestDistantHolder(mayday.ID)
	require.True(t, s.RunUntil(300*time.Millisecond, func() bool { return mayday.GetHolderCount() == 3 }))
	require.Equal(t, 2, c.GetHolderCount())
	s.waitForThreeHolders(3 * deliveryTime)
}

func TestThirdCopiesLeaveHalfOfADroneFreeAndRefusalsCostLittle(t *testing.T) {
	const capacityBytes = 1 << 20
	s := newSeededSwarm(t, 1, 3, Tuning{CapacityBytes: capacityBytes})
	s.body = make([]byte, 4000)
	for index := range 150 {
		_, err := s.drones[0].Add(s.newItem(fmt.Sprint(index), index))
		require.NoError(t, err)
	}
	s.Run(10 * time.Second)
	require.InDelta(t, capacityBytes/2, s.drones[2].GetStoredBytes(), 5000)
	refusedCount := s.drones[2].Environment.Counters["custody_offers_refused"]
	s.Run(time.Minute)
	require.Less(t, s.drones[2].Environment.Counters["custody_offers_refused"]-refusedCount, uint64(20))
}

func TestWaitingItemsShareTheirControlTraffic(t *testing.T) {
	const itemCount = 1000
	s := newLineSwarm(t, 1, Tuning{})
	for index := range itemCount {
		_, err := s.drones[0].Add(s.newItem(fmt.Sprint(index), index))
		require.NoError(t, err)
	}
	s.requireSettled(time.Second, 2*itemCount, s.drones...)
	s.requireSettled(3*time.Second, 3*itemCount, s.drones...)
	s.Run(verifyMaxInterval)
	relayedCount := 0
	s.Filter = func(datagram harness.Datagram) bool {
		if _, isLinked := s.drones[datagram.Origin.ID.Index()].Network.GetLink(datagram.Destination); !isLinked {
			relayedCount++
		}
		return true
	}
	s.Run(verifyMaxInterval)
	t.Logf("%d relayed datagrams in %v", relayedCount, verifyMaxInterval)
	require.Less(t, relayedCount, itemCount/5)
}

func TestCongestionThatReleasesNothingCausesFewThirdCopies(t *testing.T) {
	const itemCount = 300
	s := newLineSwarm(t, 1, Tuning{})
	s.Connect(s.AddNode(mesh.HandheldID(0)).Environment.Self.ID, mesh.DroneID(1))
	for index := range itemCount {
		_, err := s.drones[0].Add(s.newItem(fmt.Sprint(index), 0))
		require.NoError(t, err)
		s.Run(50 * time.Millisecond)
	}
	require.Less(t, s.drones[0].thirdCopyCalls, itemCount/10)
	s.Run(maxWaitTime + time.Second)
	require.Equal(t, itemCount, s.drones[0].thirdCopyCalls)
}

// No record says that the item waits, because its distant holder first got it as a partner.
func TestRestartOfAllHoldersDeletesNoThirdCopy(t *testing.T) {
	s := newSeededSwarm(t, 1, 3, Tuning{})
	s.Connect(s.AddNode(mesh.HandheldID(0)).Environment.Self.ID, mesh.DroneID(0))
	s.addItem()
	s.Isolate(mesh.DroneID(1))
	s.drones[0].ReplacePartner(itemID, mesh.DroneID(2))
	s.Run(100 * time.Millisecond)
	s.drones[0].RequestDistantHolder(itemID)
	s.ConnectAll()
	s.waitForThreeHolders(repairTimeout)
	for _, drone := range s.drones {
		s.startDrone(drone.Restart())
	}
	s.RunUntil(repairTimeout, func() bool {
		s.Run(mesh.TickInterval) // the first tick reads the records
		require.Len(t, s.listHolders(itemID), 3)
		return false
	})
}

// A drone that restarts with the record of a distant holder can learn of a later role, and be confirmed in it, between two scans.
func TestDormantCopyThatSettlesAsThePrimaryBetweenTwoScansIsActivated(t *testing.T) {
	s := newLineSwarm(t, 1, Tuning{})
	holders := s.addWaitingItem()
	promoted, previous := holders[2], holders[2].Get(itemID).assignment
	next := assignment{generation: previous.generation + 1, primary: previous.distant, partner: previous.partner, distant: previous.primary}
	promoted.config.Tuning.DisableDistantHolder, promoted.Get(itemID).isWaiting = true, false // or a survey of distances keeps it unsettled
	for _, other := range holders[:2] {
		reported := state{id: itemID, class: mesh.ClassRepair, assignment: next, flags: flagSynced | flagAnswer}
		pong := reported.appendTo(nil).Byte(typePong).Duration(promoted.Environment.Clock.Now()).Byte(0)
		promoted.handleDatagram(other.Environment.Self, reported.appendTo(pong)) // a report counts only after a proof of life
	}
	s.Filter = func(harness.Datagram) bool { return false }
	s.Run(100 * time.Millisecond)
	require.True(t, promoted.Get(itemID).IsPrimary() && promoted.Get(itemID).IsConfirmed())
	require.Equal(t, 1, promoted.copyCalls)
	require.Zero(t, promoted.GetUnconfirmedCount())
}
