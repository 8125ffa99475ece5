package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// newSwarmWithEarlyReceipt stores "first" on drones 0 and 1, and gives handheld 1 "second" through drones 2 and 3, which are in another
// partition. Both go to recipients, or to all hands. The absent handheld 2 keeps an all-hands message open.
func newSwarmWithEarlyReceipt(t *testing.T, recipients ...int) (s *swarm, second ID) {
	s, sender := newSwarm(t, 1, 4, 3), mesh.HandheldID(0)
	for _, id := range []mesh.NodeID{mesh.DroneID(2), mesh.DroneID(3), mesh.HandheldID(1), mesh.HandheldID(2)} {
		s.Isolate(id)
	}
	first := s.waitForState(s.sendText(0, "first", recipients...), Stored).ID
	s.handhelds[0].sender.log.Withdraw(allhands.ID(first)) // the sender would submit it to the other partition
	s.Isolate(sender)
	s.Filter = func(d harness.Datagram) bool { return d.Origin.ID != sender || d.Destination != mesh.HandheldID(1) }
	for _, id := range []mesh.NodeID{mesh.DroneID(3), sender, mesh.HandheldID(1)} {
		s.Connect(mesh.DroneID(2), id)
	}
	return s, s.waitForState(s.sendText(0, "second", recipients...), Stored).ID
}

func (s *swarm) waitForReceipt(id ID, recipientIndex int) {
	s.t.Helper()
	s.waitUntil("the sender has the receipt", func() bool { return !containsID(s.getStatus(id).Undelivered, mesh.HandheldID(recipientIndex)) })
}

func (s *swarm) requireThirdMessageInOrder() {
	s.t.Helper()
	s.Run(5 * time.Second)
	s.Filter = nil
	s.ConnectAll()
	s.waitUntil("the list has three messages", func() bool {
		listedCount := 0
		for _, delivery := range s.handhelds[1].ReadInbox(0, 100) {
			listedCount += int(encodeFlag(delivery.Flag != FlagEarly, 1))
		}
		return listedCount == 3
	})
	bodies := s.readBodies(1)
	require.Equal(s.t, "second (early)", bodies[0])
	require.Equal(s.t, []string{"first", "second", "third"}, bodies[len(bodies)-3:])
}

func TestReceiptOfAnEarlyAllHandsMessageLetsNoLaterMessageOvertake(t *testing.T) {
	for name, recipients := range map[string][]int{"direct": {1}, "team": {1, 2}, "all hands": nil} {
		t.Run(name, func(t *testing.T) {
			s, second := newSwarmWithEarlyReceipt(t)
			s.waitForReceipt(second, 1)
			s.waitForState(s.sendText(0, "third", recipients...), Stored)
			s.requireThirdMessageInOrder()
		})
	}
}

func TestReceiptOfAnEarlyDirectMessageLetsNoAllHandsMessageOvertake(t *testing.T) {
	s, second := newSwarmWithEarlyReceipt(t, 1)
	previousFilter := s.Filter
	s.Filter = func(d harness.Datagram) bool { return previousFilter(d) && d.Protocol != mesh.ProtocolAllHands }
	third := s.sendText(0, "third")
	s.waitForReceipt(second, 1)
	s.handhelds[0].sender.findOpen(third).envelope = nil // as any other receipt of third does
	s.Filter = previousFilter
	s.waitForState(third, Stored)
	s.requireThirdMessageInOrder()
}

// newUnansweredSwarm returns a swarm in which no drone hears of the all-hands messages of handheld 0.
func newUnansweredSwarm(t *testing.T, handheldCount int) *swarm {
	s := newSwarm(t, 1, 2, handheldCount)
	s.Filter = func(d harness.Datagram) bool { return d.Protocol != mesh.ProtocolAllHands }
	return s
}

// reportPending gives handheld 0 a drone's report that only the recipient at pendingIndex lacks id.
func (s *swarm) reportPending(id ID, pendingIndex int) {
	var pending allhands.Recipients
	pending.Add(mesh.HandheldID(pendingIndex))
	s.handhelds[0].sender.HandleState(allhands.ID(id), pending, [2]mesh.NodeID{})
}

func TestLostReportOfAnAllHandsMessageAddsNoSlots(t *testing.T) {
	s := newUnansweredSwarm(t, 8)
	s.sendText(0, "first")
	second := s.sendText(0, "second")
	s.Run(time.Second)
	s.reportPending(second, 1)
	third := s.sendText(0, "third")
	s.Run(time.Second)
	entry, _, _ := s.handhelds[0].sender.BuildEntry(allhands.ID(third))
	e, err := decodeEnvelope(entry.Data)
	require.NoError(t, err)
	require.Equal(t, second, e.predecessor)
	require.Empty(t, e.slots)
}

func TestDirectMessageIsStoredOnceTheAllHandsMessageBeforeAnEarlyOneIs(t *testing.T) {
	s := newUnansweredSwarm(t, 3)
	s.Isolate(mesh.HandheldID(1))
	first, second, direct := s.sendText(0, "first"), s.sendText(0, "second"), s.sendText(0, "direct", 1)
	s.Run(time.Second)
	s.reportPending(second, 2)
	s.Run(5 * time.Second)
	require.Equal(t, Queued, s.getStatus(direct).State, "its recipient lacks a message that is on no drone")
	s.handhelds[0].sender.log.Withdraw(allhands.ID(second))
	s.Filter = nil
	s.waitForState(first, Stored)
	s.waitForState(direct, Stored)
}
