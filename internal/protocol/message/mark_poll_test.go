package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

const repairTimeout = 5 * time.Second

// newSplitStreamSwarm stores a first message on drones 0 and 1, and its successor on drones 2 and 3. The two pairs
// and drone 4 are not linked to each other, the sender is destroyed, and the recipient is absent.
func newSplitStreamSwarm(t *testing.T) *swarm {
	s, sender := newSwarm(t, 1, 5, 2), mesh.HandheldID(0)
	for index := range s.drones {
		s.Isolate(mesh.DroneID(index))
	}
	for index, body := range []string{"first", "second"} {
		s.Isolate(sender)
		s.Connect(sender, mesh.DroneID(2*index))
		s.Connect(mesh.DroneID(2*index), mesh.DroneID(2*index+1))
		s.waitForState(s.sendText(0, body, 1), Stored)
	}
	s.handhelds[0].Crash()
	return s
}

// deliverFirstAndLoseTheDisk lets the recipient get only the first message.
func (s *swarm) deliverFirstAndLoseTheDisk() {
	recipient := mesh.HandheldID(1)
	s.Filter = func(d harness.Datagram) bool { return d.Destination != recipient || d.Origin.ID.Index() < 2 }
	s.Connect(recipient, mesh.DroneID(0))
	s.waitUntil("the first message is released", func() bool { return s.drones[0].GetHeldCount()+s.drones[1].GetHeldCount() == 0 })
	s.Isolate(recipient)
	s.restartHandheld(1, virtual.NewDisk())
	s.Filter = nil
}

func (s *swarm) linkPairsThroughARelay() {
	s.Connect(mesh.DroneID(4), mesh.DroneID(1))
	s.Connect(mesh.DroneID(4), mesh.DroneID(2))
}

func (s *swarm) wipeInTurn(droneIndices ...int) {
	for _, index := range droneIndices {
		s.restartDrone(index, virtual.NewDisk())
		s.Run(repairTimeout)
	}
}

func (s *swarm) requireSecondMessage() {
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(s.t, []string{"second"}, s.readBodies(1))
}

func TestCopyOutlivesEveryDroneThatDeliveredItsPredecessor(t *testing.T) {
	for _, isLinkedEarly := range []bool{false, true} {
		s := newSplitStreamSwarm(t)
		if isLinkedEarly {
			s.linkPairsThroughARelay()
		}
		s.Run(time.Minute)
		s.deliverFirstAndLoseTheDisk()
		s.linkPairsThroughARelay()
		s.wipeInTurn(0, 1, 2, 3, 4)
		s.requireSecondMessage()
	}
}

func TestLocatedPredecessorCostsNoFurtherFloods(t *testing.T) {
	s := newSplitStreamSwarm(t)
	s.linkPairsThroughARelay()
	s.Run(repairTimeout)
	counters := s.drones[2].Environment.Counters
	floodCount := counters["message_mark_queries"]
	s.Run(time.Minute)
	require.Equal(t, floodCount, counters["message_mark_queries"])
}

// The running nodes end up in the same state as in TestKnownIssueMarksAreLostBehindAPartition, but here the second message must wait.
func TestCopyWaitsForAPredecessorThatOnlyItsAbsentSenderHas(t *testing.T) {
	s := newSplitStreamSwarm(t)
	s.restartHandheld(1, virtual.NewDisk())
	s.drones[1].Crash()
	s.wipeInTurn(0, 1)
	s.ConnectAll()
	s.Run(3 * time.Minute)
	require.Empty(t, s.readBodies(1))
	s.restartHandheld(0, nil)
	s.waitUntilIdle()
	require.Equal(t, []string{"first", "second"}, s.readBodies(1))
}

func TestKnownIssueMarksAreLostBehindAPartition(t *testing.T) {
	knownissue.Expect(t, "a copy stays undelivered if every drone with its predecessor's mark is wiped during a partition")
	s := newSplitStreamSwarm(t)
	s.deliverFirstAndLoseTheDisk()
	s.wipeInTurn(0, 1)
	s.requireSecondMessage()
}
