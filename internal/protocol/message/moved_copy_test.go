package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// Drone 2 gets its copy after the recipient has lost its disk, and is cut off before it has the receipt.
func TestRepairedCopyThatALostDiskHadIsFlagged(t *testing.T) {
	forEachLostDisk(t, func(t *testing.T, captureDisk func(*testHandheld) *virtual.Disk) {
		s, lateHolder := newSwarm(t, 1, 3, 3), mesh.DroneID(2)
		disk := captureDisk(s.handhelds[1])
		s.restartHandheld(1, nil)
		s.waitForRun(1)
		s.Isolate(lateHolder)
		s.handhelds[2].Crash()
		id := s.waitForState(s.sendText(0, "order", 1, 2), Stored).ID
		s.Run(5 * time.Second)
		require.Equal(t, []string{"order"}, s.readBodies(1))
		s.handhelds[0].Crash()
		s.isReachable = func(id mesh.NodeID) bool { return id != mesh.HandheldID(0) }
		s.restartHandheld(1, disk)
		s.Run(5 * time.Second)

		s.Filter = func(d harness.Datagram) bool {
			return d.Destination != lateHolder || getKind(d) == 0 || d.Origin.ID.IsHandheld()
		}
		s.drones[1].Crash()
		s.Connect(mesh.DroneID(0), lateHolder)
		s.waitUntil("the copy is repaired", func() bool { return s.hasSynced(lateHolder, id) })
		s.Disconnect(mesh.DroneID(0), lateHolder)
		s.Connect(lateHolder, mesh.HandheldID(1))
		s.waitUntil("the message has arrived again", func() bool { return len(s.readBodies(1)) > 0 })
		require.Equal(t, []string{"order (maybe_repeat)"}, s.readBodies(1))
	})
}

// Custody announces a distant copy only at the takeover.
func TestOfferHasTheAgeOfItsCopy(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	id := s.waitForState(s.sendText(0, "order", 1), Stored).ID
	s.Run(time.Minute)
	held := s.drones[0].held[id]
	held.dropMessage()
	require.InDelta(t, time.Minute, s.drones[0].holdMessage(held.copy, held.envelope).tasks[0].getOffer().age, float64(time.Second))
}
