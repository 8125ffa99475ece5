package custody

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// newContendedPair returns a swarm whose hops take 400 ms by the links' reports, and the two holders of its item.
func newContendedPair(t *testing.T) (*testSwarm, []*testDrone) {
	s := newTestSwarm(t, 4, Tuning{})
	s.Hold, s.ChannelWait = 250*time.Millisecond, 150*time.Millisecond
	return s, s.addItem()
}

func TestWorkingLinkOfAContendedMeshNeedsNoPings(t *testing.T) {
	s, pair := newContendedPair(t)
	s.Run(20 * time.Second)
	require.Zero(t, pair[0].Environment.Counters["custody_pings"]+pair[1].Environment.Counters["custody_pings"])
}

func TestBlockedLinkOfAContendedMeshCausesNoRepair(t *testing.T) {
	s, pair := newContendedPair(t)
	s.Disconnect(pair[0].Environment.Self.ID, pair[1].Environment.Self.ID)
	s.Filter = func(d harness.Datagram) bool {
		s.Deliver(d, 900*time.Millisecond)
		return false
	}
	s.Run(10 * time.Second)
	require.Zero(t, pair[0].Environment.Counters["custody_repairs"]+pair[1].Environment.Counters["custody_repairs"])
}

func TestCrashOnAContendedMeshIsRepairedInTime(t *testing.T) {
	for index := range 2 {
		s, pair := newContendedPair(t)
		pair[index].Crash()
		s.waitForPair(repairTimeout)
	}
}

// newSlowLineSwarm returns a newLineSwarm in which each hop takes 700 ms, so that a distant holder is 5.6 s away and back.
func newSlowLineSwarm(t *testing.T) (*testSwarm, []*testDrone) {
	s := newLineSwarm(t, 1, Tuning{})
	s.Hold, s.Delay = 700*time.Millisecond, 700*time.Millisecond
	_, err := s.drones[0].Add(s.newItem(itemID, 0))
	require.NoError(t, err)
	return s, s.waitForThreeHolders(20 * time.Second)
}

func TestDistantHolderOfASlowMeshIsFarAndStays(t *testing.T) {
	s, holders := newSlowLineSwarm(t)
	require.GreaterOrEqual(t, holders[0].Position.Distance(holders[2].Position), float64(distantMetres))
	s.Run(time.Minute)
	require.Equal(t, holders, s.waitForThreeHolders(time.Second))
	require.Equal(t, 1, holders[0].thirdCopyCalls)
}

// listedTopology has the positions that the routes of a shared channel carry.
type listedTopology struct {
	Topology
	swarm *testSwarm
}

func (l listedTopology) GetListedPosition(drone mesh.NodeID) (geo.Point, bool) {
	if drone == 0 {
		return geo.Point{}, false
	}
	return l.swarm.drones[drone.Index()].Position, true
}

func TestListedPositionsReplaceTheSurvey(t *testing.T) {
	s := newLineSwarm(t, 1, Tuning{})
	s.drones[0].config.Topology = listedTopology{s.drones[0].Node, s}
	holders := s.addWaitingItem()
	require.Equal(t, float64(distantMetres), holders[0].Position.Distance(holders[2].Position))
	require.Zero(t, holders[0].Environment.Counters["custody_surveys"])
}

func TestCongestionDefersTheThirdCopyOfAnOverdueItemAndItsQueries(t *testing.T) {
	const deferral = 20 * time.Second
	s := newLineSwarm(t, 1, Tuning{})
	s.Connect(s.AddNode(mesh.HandheldID(0)).Environment.Self.ID, mesh.DroneID(1))
	for _, drone := range s.drones {
		drone.Environment.Deferral = deferral
	}
	overdue, err := s.drones[0].Add(s.newItem(itemID, 0))
	require.NoError(t, err)
	s.Run(time.Second)
	stateCount := 0
	s.Filter = func(d harness.Datagram) bool {
		if d.Protocol == mesh.ProtocolCustody && d.Payload[0] == typeState {
			stateCount++
		}
		return true
	}
	s.Run(deferral - time.Second)
	require.Equal(t, 2, overdue.GetHolderCount())
	require.Zero(t, stateCount)
	s.waitForThreeHolders(3 * time.Second)
}

func TestCongestionDefersNoRepairAndNoThirdCopyForAnAbsentDestination(t *testing.T) {
	s := newLineSwarm(t, 1, Tuning{})
	for _, drone := range s.drones {
		drone.Environment.Deferral = time.Minute
	}
	holders := s.addWaitingItem()
	holders[0].Crash()
	holders[1].Crash()
	s.waitForThreeHolders(2 * repairTimeout)
}

// countingTopology counts the positions that a drone looks up.
type countingTopology struct {
	listedTopology
	lookupCounts map[mesh.NodeID]int
}

func (c countingTopology) GetListedPosition(drone mesh.NodeID) (geo.Point, bool) {
	c.lookupCounts[drone]++
	return c.listedTopology.GetListedPosition(drone)
}

func TestWaitingItemsShareOneSearchForADistantDrone(t *testing.T) {
	s := newLineSwarm(t, 1, Tuning{})
	for index, drone := range s.drones {
		drone.Position.X = float64(index) // none is far enough
	}
	s.Run(time.Second)
	topology, farthest := countingTopology{listedTopology{s.drones[0].Node, s}, map[mesh.NodeID]int{}}, mesh.DroneID(lineDroneCount-1)
	s.drones[0].config.Topology = topology
	for range 100 {
		require.Equal(t, farthest, s.drones[0].FindDistantDrone(mesh.DroneID(1)))
	}
	require.Equal(t, 1, topology.lookupCounts[farthest])
}
