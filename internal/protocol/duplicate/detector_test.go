package duplicate_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/protocol/duplicate"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

const columnCount = 6

// testSwarm is a ladder with two drones per column. The simulator cannot run two nodes with one ID.
type testSwarm struct {
	t       *testing.T
	world   *harness.World
	mission *identity.Mission
	devices []*testDevice // the index is the radio address
}

// testDevice is a node with its radio, which loses 5% of the packets, and a navigator without a fix.
type testDevice struct {
	*harness.Node
	swarm     *testSwarm
	stack     *assembly.Stack
	column    int
	isPaused  bool
	isIndoors bool // it hears only handhelds
	packets   []radio.Packet
}

func (*testDevice) GetFix() geo.Fix { return geo.Fix{} }

func (*testDevice) AppendPlan(plan []geo.Waypoint, _ time.Duration) []geo.Waypoint { return plan }

func (d *testDevice) Send(destination radio.Address, data []byte, _ radio.Marking) {
	for index, receiver := range d.swarm.devices {
		maxDistance, broadcast := 0, radio.BroadcastAccess
		if d.Environment.Self.ID.IsDrone() && receiver.Environment.Self.ID.IsDrone() {
			maxDistance, broadcast = 1, radio.BroadcastMesh
		}
		isInRange := receiver != d && receiver.Process.IsRunning() && max(receiver.column-d.column, d.column-receiver.column) <= maxDistance
		isBlocked := d.isIndoors && receiver.Environment.Self.ID.IsDrone() || receiver.isIndoors && d.Environment.Self.ID.IsDrone()
		if isInRange && !isBlocked && (destination == broadcast || destination == radio.Address(index)) && d.Environment.Random.Float64() >= 0.05 {
			receiver.packets = append(receiver.packets, radio.Packet{Source: radio.Address(slices.Index(d.swarm.devices, d)), Data: bytes.Clone(data)})
		}
	}
}

func (d *testDevice) Poll(receive func(radio.Packet)) {
	for _, packet := range d.packets {
		receive(packet)
	}
	d.packets = nil
}

func (d *testDevice) hasFault() bool { return d.Environment.Faults[duplicate.FaultName] != "" }

func newTestSwarm(t *testing.T, seed uint64) *testSwarm {
	mission, err := identity.GenerateMission(seed, identity.ListDevices(2*columnCount, 2))
	require.NoError(t, err)
	s := &testSwarm{t: t, world: harness.NewWorld(seed), mission: mission}
	for index := range 2 * columnCount {
		s.startDevice(mesh.DroneID(index), index/2)
	}
	s.startDevice(mesh.HandheldID(0), 1)
	s.runFor(25 * time.Second)
	return s
}

func (s *testSwarm) startDevice(id mesh.NodeID, column int) *testDevice {
	keyring, err := s.mission.NewKeyring(id)
	require.NoError(s.t, err)
	d := &testDevice{Node: s.world.AddNode(id), swarm: s, column: column}
	d.stack, err = assembly.NewStack(assembly.Config{Environment: d.Environment, Keyring: keyring, Radio: d, Navigator: d, Store: d.Store})
	require.NoError(s.t, err)
	s.devices = append(s.devices, d)
	return d
}

func (s *testSwarm) findDevice(id mesh.NodeID) *testDevice {
	return s.devices[slices.IndexFunc(s.devices, func(d *testDevice) bool { return d.Environment.Self.ID == id && d.Process.IsRunning() })]
}

func (s *testSwarm) runUntil(timeout time.Duration, condition func() bool) bool {
	return s.world.RunUntil(timeout, func() bool {
		for _, d := range s.devices {
			if d.Process.IsRunning() && !d.isPaused {
				d.stack.BeginTick()
				d.stack.EndTick()
			}
		}
		return condition()
	})
}

func (s *testSwarm) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *testSwarm) countFaults() (faultCount int) {
	for _, d := range s.devices {
		faultCount += int(d.Environment.Counters[duplicate.FaultName+"_faults"])
	}
	return faultCount
}

func TestBothDevicesOfOneKeyHaveTheFaultUntilOneStops(t *testing.T) {
	for name, second := range map[string]struct {
		id     mesh.NodeID
		column int
	}{
		"handhelds under the same drones": {mesh.HandheldID(0), 1},
		"distant handhelds":               {mesh.HandheldID(0), 5},
		"adjacent drones":                 {mesh.DroneID(2), 1},
		"distant drones":                  {mesh.DroneID(2), 5},
		"distant copies of the witness":   {mesh.DroneID(0), 5},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				s := newTestSwarm(t, seed)
				original, startTime := s.findDevice(second.id), s.world.Now()
				copied := s.startDevice(second.id, second.column)
				require.True(t, s.runUntil(30*time.Second, func() bool { return original.hasFault() && copied.hasFault() }))
				t.Log("detected after", s.world.Now()-startTime)
				require.False(t, s.runUntil(time.Minute, func() bool { return !original.hasFault() || !copied.hasFault() }))
				copied.Crash()
				require.True(t, s.runUntil(31*time.Second, func() bool { return !original.hasFault() }))
				require.Equal(t, 2, s.countFaults())
			})
		}
	}
}

func TestDeviceBehindARelayHasTheFaultToo(t *testing.T) {
	for _, column := range []int{1, 5} {
		s := newTestSwarm(t, 1)
		original := s.findDevice(mesh.HandheldID(0))
		original.isIndoors = column == 1 // both then join through one relay
		s.startDevice(mesh.HandheldID(1), column)
		copied := s.startDevice(mesh.HandheldID(0), column)
		copied.isIndoors = true
		require.True(t, s.runUntil(time.Minute, func() bool { return original.hasFault() && copied.hasFault() }), "column %d", column)
	}
}

func TestRestartsAndPausedObserversCauseNoFault(t *testing.T) {
	s := newTestSwarm(t, 1)
	random := s.devices[0].Environment.Random
	for range 40 {
		// A paused drone later reads the packets of an incarnation that has ended.
		paused := s.findDevice(mesh.DroneID(random.IntN(2 * columnCount)))
		paused.isPaused = true
		s.runFor(time.Duration(random.IntN(1500)) * time.Millisecond)
		id := []mesh.NodeID{mesh.HandheldID(0), mesh.DroneID(0), mesh.DroneID(4)}[random.IntN(3)]
		s.findDevice(id).Crash()
		s.startDevice(id, random.IntN(columnCount))
		s.runFor(time.Duration(random.IntN(15)) * time.Second)
		paused.isPaused = false
	}
	require.Zero(t, s.countFaults())
}

func TestOldEvidenceDoesNotRaiseTheFaultAgain(t *testing.T) {
	s := newTestSwarm(t, 1)
	original := s.findDevice(mesh.HandheldID(0))
	copied := s.startDevice(mesh.HandheldID(0), original.column)
	original.column = 5
	s.runFor(5 * time.Second)
	copied.Crash()
	s.runFor(time.Minute)
	original.column = copied.column
	require.False(t, s.runUntil(30*time.Second, original.hasFault))
}
