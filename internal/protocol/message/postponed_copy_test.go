package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

const testHold = 150 * time.Millisecond

func newContendedSwarm(t *testing.T, seed uint64, droneCount, handheldCount int) *swarm {
	s := newSwarm(t, seed, droneCount, handheldCount, func(s *swarm) { s.Hold = testHold })
	s.waitForRun(0)
	return s
}

func TestPromptReceiptAvoidsBothCopiesOnAContendedChannel(t *testing.T) {
	s := newContendedSwarm(t, 1, 2, 2)
	reportCount := 0
	s.Filter = func(d harness.Datagram) bool {
		require.NotEqual(t, mesh.ProtocolCustody, d.Protocol)
		if getKind(d) == kindProgress {
			reportCount++
		}
		return true
	}
	bodies, last := s.sendNumbered(0, 1, 5)
	s.Run(200 * time.Millisecond)
	require.Equal(t, []State{Queued, Delivered}, s.handhelds[0].states[last])
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
	require.Equal(t, len(bodies), reportCount)
}

func TestPostponedCopyIsMadeWithoutAReceipt(t *testing.T) {
	s := newContendedSwarm(t, 1, 3, 2)
	s.Isolate(mesh.HandheldID(1))
	bodies, last := s.sendNumbered(0, 1, 5)
	s.Run(500 * time.Millisecond)
	require.Empty(t, s.listHolders(last))
	require.Equal(t, Queued, s.getStatus(last).State)
	s.Run(time.Second)
	status := s.getStatus(last)
	require.Equal(t, Stored, status.State)
	require.Zero(t, s.handhelds[0].Environment.Counters["message_submission_timeouts"])
	s.handhelds[0].Crash()
	s.drones[status.Drones[0].Index()].Crash()
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
}

func TestMaydayEndsThePostponementOfItsPredecessors(t *testing.T) {
	s := newContendedSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	s.sendNumbered(0, 1, 3)
	s.Run(100 * time.Millisecond)
	mayday := s.sendMayday(0, 1)
	s.Run(300 * time.Millisecond)
	require.Equal(t, Stored, s.getStatus(mayday).State)
}

func TestPostponedCopyThatNoPartnerTakesIsRefused(t *testing.T) {
	s := newContendedSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	bodies, last := s.sendNumbered(0, 1, 3)
	s.Run(100 * time.Millisecond)
	s.Disconnect(mesh.DroneID(0), mesh.DroneID(1))
	s.Run(2 * time.Second)
	require.Equal(t, Queued, s.getStatus(last).State)
	require.Zero(t, s.drones[0].GetHeldCount()+s.drones[1].GetHeldCount())
	s.Connect(mesh.DroneID(0), mesh.HandheldID(1))
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
}

func TestDroneLostAtAnyStepOfAPostponementLosesNoMessage(t *testing.T) {
	for step := range 30 {
		s := newContendedSwarm(t, uint64(step), 3, 2)
		s.Loss = 0.2
		bodies, last := s.sendNumbered(0, 1, 5)
		s.Run(time.Duration(step*step) * mesh.TickInterval)
		s.drones[step%3].Crash()
		s.waitUntilIdle()
		require.Equal(t, bodies, s.readBodies(1), "step %d", step)
		require.Equal(t, Delivered, s.getStatus(last).State, "step %d", step)
	}
}
