package custody

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// pacedNetwork queues the datagrams toward each drone, and transmits them at bytesPerSecond.
type pacedNetwork struct {
	mesh.Network
	world     *harness.World
	idleAt    map[mesh.NodeID]time.Duration
	sendTimes map[mesh.NodeID][]time.Duration // of the datagrams that have not arrived
}

const bytesPerSecond = 2_500_000

func getAirtime(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * time.Second / bytesPerSecond
}

func (n pacedNetwork) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	if class == mesh.ClassControl {
		return n.Network.Send(destination, protocol, class, payload)
	}
	queued := append([]byte{}, payload...)
	n.idleAt[destination] = max(n.idleAt[destination], n.world.Now()) + getAirtime(len(payload))
	n.sendTimes[destination] = append(n.sendTimes[destination], n.world.Now())
	n.world.After(n.idleAt[destination]-n.world.Now(), func() {
		n.sendTimes[destination] = n.sendTimes[destination][1:]
		n.Network.Send(destination, protocol, class, queued)
	})
	return true
}

func (n pacedNetwork) HasUnacknowledged(destination mesh.NodeID, _ mesh.Class, sentBy time.Duration) bool {
	return len(n.sendTimes[destination]) > 0 && n.sendTimes[destination][0] <= sentBy
}

func (n pacedNetwork) GetBacklog(destination mesh.NodeID, _ mesh.Class) int {
	return int(max(n.idleAt[destination]-n.world.Now(), 0).Seconds() * bytesPerSecond)
}

// storeOnFirstPair gives the first two drones itemCount confirmed items, and then connects all drones by paced links.
func (s *testSwarm) storeOnFirstPair(itemCount, sizeBytes int) {
	for _, drone := range s.drones[2:] {
		s.Isolate(drone.Environment.Self.ID)
	}
	s.body = make([]byte, sizeBytes)
	for index := range itemCount {
		_, err := s.drones[0].Add(s.newItem(fmt.Sprint(index), index%64))
		require.NoError(s.t, err)
	}
	s.Run(2 * time.Second)
	require.Equal(s.t, itemCount, s.drones[1].GetCopyCount())
	s.ConnectAll()
	for _, drone := range s.drones {
		drone.config.Network = pacedNetwork{drone.Network, s.World, map[mesh.NodeID]time.Duration{}, map[mesh.NodeID][]time.Duration{}}
	}
}

// addSequence adds itemCount items to the first drone, each the predecessor of the next.
func (s *testSwarm) addSequence(itemCount int) {
	var predecessors []string
	for index := range itemCount {
		item := s.newItem(fmt.Sprint(index), 0)
		item.Predecessors, predecessors = predecessors, []string{item.ID}
		_, err := s.drones[0].Add(item)
		require.NoError(s.t, err)
	}
}

// requireSettled requires that drones have copyCount copies within timeout, all of them confirmed.
func (s *testSwarm) requireSettled(timeout time.Duration, copyCount int, drones ...*testDrone) {
	s.t.Helper()
	var foundCount, unconfirmedCount int
	isSettled := s.RunUntil(timeout, func() bool {
		foundCount, unconfirmedCount = 0, 0
		for _, drone := range drones {
			foundCount, unconfirmedCount = foundCount+drone.GetCopyCount(), unconfirmedCount+drone.GetUnconfirmedCount()
		}
		return foundCount == copyCount && unconfirmedCount == 0
	})
	require.True(s.t, isSettled, "%d of %d copies, %d unconfirmed", foundCount, copyCount, unconfirmedCount)
}

var backlogShapes = []struct{ itemCount, sizeBytes int }{{30_000, 12}, {600, 1000}, {150, 8000}, {100, 48_000}}

func TestRepairProceedsAtTheRateOfTheLink(t *testing.T) {
	for _, shape := range backlogShapes {
		for _, isWiped := range []bool{false, true} {
			t.Run(fmt.Sprint(shape, isWiped), func(t *testing.T) {
				s := newTestSwarm(t, 3, Tuning{})
				s.storeOnFirstPair(shape.itemCount, shape.sizeBytes)
				s.drones[1].Crash()
				if isWiped {
					s.drones[1].Disk = virtual.NewDisk()
					s.startDrone(s.drones[1].Restart())
					s.requireSettled(repairTimeout, 2*shape.itemCount, s.drones...)
				} else {
					s.requireSettled(repairTimeout, 2*shape.itemCount, s.drones[0], s.drones[2])
				}
			})
		}
	}
}

func TestDrainProceedsAtTheRateOfTheLink(t *testing.T) {
	for _, shape := range backlogShapes {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			s := newTestSwarm(t, 3, Tuning{})
			s.storeOnFirstPair(shape.itemCount, shape.sizeBytes)
			s.drones[1].Drain()
			require.True(t, s.RunUntil(3*time.Second, func() bool { return s.drones[1].GetCopyCount() == 0 }), "%d copies are left", s.drones[1].GetCopyCount())
			s.requireSettled(time.Second, 2*shape.itemCount, s.drones...)
		})
	}
}

func TestDrainPassesAPartnerWithoutAnotherNeighbor(t *testing.T) {
	s := newTestSwarm(t, 5, Tuning{})
	s.storeOnFirstPair(5, 100)
	leaving := s.drones[1]
	s.isolateLeaves(leaving.Environment.Self.ID, 0, 2)
	leaving.Drain()
	s.requireSettled(repairTimeout, 10, s.drones[3:]...)
	s.requireSettled(time.Second, 0, s.drones[:3]...)
}

// isolateLeaves leaves each of the drones at leafIndices a link only to hub.
func (s *testSwarm) isolateLeaves(hub mesh.NodeID, leafIndices ...int) {
	for _, index := range leafIndices {
		s.Isolate(mesh.DroneID(index))
		s.Connect(mesh.DroneID(index), hub)
	}
}

func TestDrainEndsIfEveryNeighborIsALeaf(t *testing.T) {
	s := newTestSwarm(t, 5, Tuning{})
	s.storeOnFirstPair(5, 100)
	s.isolateLeaves(mesh.DroneID(1), 0, 2, 3, 4)
	s.drones[1].Drain()
	s.requireSettled(repairTimeout, 0, s.drones[1])
	s.requireSettled(time.Second, 10, s.drones...)
}

func TestSequenceIsOfferedAgainWithItsFirstCopy(t *testing.T) {
	const itemCount = 120
	s := newTestSwarm(t, 3, Tuning{})
	primary, survivor := s.drones[0], s.drones[1]
	s.Filter = func(datagram harness.Datagram) bool { // the survivor never hears of the primary's sync
		return datagram.Origin != primary.Environment.Self || datagram.Payload[0] != typeState
	}
	s.addSequence(itemCount)
	s.requireSettled(time.Second, itemCount, primary)
	primary.Crash()
	s.Filter = func(datagram harness.Datagram) bool { return datagram.Payload[0] != typeOffer }
	require.True(t, s.RunUntil(repairTimeout, func() bool { return survivor.Environment.Counters["custody_repairs"] >= itemCount }))
	s.Filter = nil
	s.requireSettled(time.Second, 2*itemCount, s.drones[1:]...)
}

func TestSequenceWhoseStatesWereLostIsConfirmedAtOnce(t *testing.T) {
	const itemCount = 120
	s := newTestSwarm(t, 2, Tuning{})
	s.Filter = func(datagram harness.Datagram) bool { return datagram.Payload[0] != typeState }
	s.addSequence(itemCount)
	s.Run(200 * time.Millisecond)
	s.Filter = nil
	s.requireSettled(time.Second, 2*itemCount, s.drones...)
}

func TestSecondaryThatMissedTheConfirmationRepairsBeyondTheQuota(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{CapacityBytes: 64 << 10})
	primary, other := s.drones[0], s.drones[2]
	other.usage.setCharge(&Copy{Item: s.newItem("another", 0)}, 16<<10)
	s.Filter = func(datagram harness.Datagram) bool {
		return datagram.Origin != primary.Environment.Self || datagram.Payload[0] != typeState
	}
	s.addSequence(1)
	s.requireSettled(time.Second, 1, primary)
	primary.Crash()
	s.requireSettled(repairTimeout, 2, s.drones[1:]...)
}

func TestCopyThatEveryNeighborRefusesBacksOff(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	for _, drone := range s.drones[1:] {
		drone.Drain()
	}
	s.addSequence(1)
	s.Run(10 * time.Second)
	require.Less(t, s.drones[0].Environment.Counters["custody_repairs"], uint64(50))
	s.drones[2].isDraining = false
	s.requireSettled(2*time.Second, 2, s.drones...)
}

func TestNeighborThatRefusesRepairsGetsOnlyTrialOffers(t *testing.T) {
	const itemCount = 200
	s := newTestSwarm(t, 3, Tuning{})
	s.storeOnFirstPair(itemCount, 4000)
	s.drones[2].Drain()
	s.drones[1].Crash()
	s.Run(10 * time.Second)
	sentBytes := 0
	s.Filter = func(d harness.Datagram) bool {
		sentBytes += len(d.Payload)
		return true
	}
	s.Run(10 * time.Second)
	require.Less(t, sentBytes, 200_000)
	s.drones[2].isDraining = false
	s.requireSettled(repairTimeout, 2*itemCount, s.drones[0], s.drones[2])
}

func TestPairsThatAPartitionHasMadeMergeAfterIt(t *testing.T) {
	const droneCount, itemCount = 8, 300
	s := newTestSwarm(t, droneCount, Tuning{})
	s.storeOnFirstPair(itemCount, 1000)
	for round := range 6 {
		for first := range droneCount {
			for second := range droneCount {
				if (first^second)>>(round%3)&1 == 1 {
					s.Disconnect(mesh.DroneID(first), mesh.DroneID(second))
				}
			}
		}
		s.Run(2 * repairTimeout)
		s.ConnectAll()
		s.RunUntil(2*repairTimeout, func() bool {
			syncedCount := 0
			for _, drone := range s.drones {
				if c := drone.Get("0"); c != nil && c.isSynced() {
					syncedCount++
				}
			}
			require.GreaterOrEqual(t, syncedCount, 2)
			return false
		})
		s.requireSettled(0, 2*itemCount, s.drones...)
	}
}

func TestRepairPassesANeighborWithAStalledDiskInTime(t *testing.T) {
	for step := range 10 {
		s := newTestSwarm(t, 4, Tuning{})
		s.storeOnFirstPair(1, 100)
		stalled, intact := s.drones[2+step%2], s.drones[3-step%2]
		stalled.Process.GetSyncLatency = func() time.Duration { return time.Hour }
		s.Run(time.Duration(step) * idlePingDelay / 10)
		s.drones[1].Crash()
		s.requireSettled(repairTimeout, 2, s.drones[0], intact)
	}
}

func TestNeighborThatRefusesRepairsDoesNotSlowTheRepairToAnother(t *testing.T) {
	const itemCount = 16_000
	for refusingIndex := range 2 {
		s := newTestSwarm(t, 4, Tuning{})
		s.storeOnFirstPair(itemCount, 250)
		refusing, intact := s.drones[2+refusingIndex], s.drones[3-refusingIndex]
		refusing.Drain()
		intact.Process.GetSyncLatency = func() time.Duration { return 50 * time.Millisecond }
		s.drones[1].Crash()
		s.requireSettled(repairTimeout, 2*itemCount, s.drones[0], intact)
	}
}

func TestRepairPassesSeveralNeighborsWithStalledDisks(t *testing.T) {
	s := newTestSwarm(t, 5, Tuning{})
	s.storeOnFirstPair(1, 100)
	for _, stalled := range s.drones[2:4] {
		stalled.Process.GetSyncLatency = func() time.Duration { return time.Hour }
	}
	s.drones[1].Crash()
	s.requireSettled(repairTimeout, 2, s.drones[0], s.drones[4])
}

func TestRepairFindsTheOnlyIntactDiskWheneverTheOthersStall(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		for stallDelay := time.Duration(0); stallDelay < 3*time.Second; stallDelay += 100 * time.Millisecond {
			s := newTestSwarm(t, 9, Tuning{})
			s.storeOnFirstPair(20, 100)
			stallAt := s.Now() + stallDelay
			s.drones[1].Crash()
			if isWiped {
				s.drones[1].Disk = virtual.NewDisk()
				s.startDrone(s.drones[1].Restart())
			}
			for _, stalled := range s.drones[1:8] {
				stalled.Process.GetSyncLatency = func() time.Duration {
					if s.Now() < stallAt {
						return s.SyncLatency
					}
					return time.Hour
				}
			}
			s.Run(repairTimeout)
			require.Positive(t, s.drones[0].Environment.Counters["custody_repairs"])
			require.Zero(t, s.drones[0].GetUnconfirmedCount(), "isWiped %v, stallDelay %v", isWiped, stallDelay)
		}
	}
}

func TestSurplusPairMergesAfterADrainDuringAPartition(t *testing.T) {
	s := newTestSwarm(t, 5, Tuning{})
	s.storeOnFirstPair(1, 100)
	for _, evenIndex := range []int{0, 2, 4} {
		s.Disconnect(mesh.DroneID(evenIndex), mesh.DroneID(1))
		s.Disconnect(mesh.DroneID(evenIndex), mesh.DroneID(3))
	}
	s.Run(2 * repairTimeout)
	s.drones[0].Drain()
	s.Run(2 * repairTimeout)
	s.ConnectAll()
	s.requireSettled(2*verifyMaxInterval, 2, s.drones...)
}

func TestPairsMergeAfterAllTheirDronesHaveChanged(t *testing.T) {
	const droneCount, itemCount = 8, 300
	for _, isRestarted := range []bool{false, true} {
		s := newTestSwarm(t, droneCount, Tuning{})
		s.storeOnFirstPair(itemCount, 100)
		for evenIndex := 0; evenIndex < droneCount; evenIndex += 2 {
			for oddIndex := 1; oddIndex < droneCount; oddIndex += 2 {
				s.Disconnect(mesh.DroneID(evenIndex), mesh.DroneID(oddIndex))
			}
		}
		for _, leaving := range s.drones[:4] {
			s.Run(2 * repairTimeout)
			leaving.Drain()
		}
		s.Run(2 * minSearchInterval)
		s.requireSettled(0, 4*itemCount, s.drones[4:]...)
		for _, drone := range s.drones {
			if isRestarted {
				s.startDrone(drone.Restart())
			}
		}
		s.Run(2 * repairTimeout)
		s.ConnectAll()
		s.requireSettled(2*verifyMaxInterval, 2*itemCount, s.drones...)
	}
}

func TestLateStatesOfAnEndedDrainDelayNoRepair(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	s.storeOnFirstPair(1, 100)
	previous := s.drones[2].Environment.Self
	s.startDrone(s.drones[2].Restart())
	s.drones[1].Crash()
	late := state{id: "0", assignment: firstAssignment, flags: flagLeaving}
	for delay := time.Duration(0); delay < repairTimeout; delay += time.Second {
		s.Deliver(harness.Datagram{Origin: previous, Destination: mesh.DroneID(0), Protocol: mesh.ProtocolCustody, Payload: late.appendTo(nil)}, delay)
	}
	s.requireSettled(repairTimeout, 2, s.drones[0], s.drones[2])
}
