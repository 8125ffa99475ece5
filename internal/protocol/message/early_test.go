package message

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/duplicate"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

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

func TestMessageWhosePredecessorOnlyALostDiskHadIsEarly(t *testing.T) {
	for _, isLossKnown := range []bool{false, true} {
		s := newSplitStreamSwarm(t)
		expected := []string{"second (early)"}
		if isLossKnown {
			s.Connect(mesh.HandheldID(1), mesh.DroneID(4)) // it witnesses the run
			s.Run(time.Second)
			expected = append(expected, "second")
		}
		s.deliverFirstAndLoseTheDisk()
		s.restartDrone(0, virtual.NewDisk())
		s.restartDrone(1, virtual.NewDisk())
		s.ConnectAll()
		s.waitUntilIdle()
		s.Run(time.Second)
		require.Equal(t, expected, s.readBodies(1))
	}
}

func TestMarkOfThePredecessorKeepsAMessageInOrder(t *testing.T) {
	s := newSplitStreamSwarm(t)
	s.deliverFirstAndLoseTheDisk()
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []string{"second"}, s.readBodies(1))
}

func TestOnlyTimeWithCoverageMakesAMessageEarly(t *testing.T) {
	s, recipient := newSplitStreamSwarm(t), mesh.HandheldID(1)
	s.Connect(recipient, mesh.DroneID(2))
	s.Run(blockedTimeout - 5*time.Second)
	s.Isolate(recipient)
	s.Run(arrivalTimeout / 2)
	require.Empty(t, s.readBodies(1))
	s.Connect(recipient, mesh.DroneID(2))
	s.Run(15 * time.Second)
	require.Equal(t, []string{"second (early)"}, s.readBodies(1))
}

// The receipts of the early messages reach every holder of the first before the recipient does.
func TestEarlyMessagesJoinTheListAfterTheirPredecessor(t *testing.T) {
	for seed := range uint64(12) {
		s := newSwarm(t, seed, 4, 2)
		_, ids := s.storeOutOfReach(1)
		s.Connect(mesh.DroneID(2), mesh.DroneID(3))
		s.Connect(mesh.DroneID(2), mesh.HandheldID(0))
		s.Filter = func(d harness.Datagram) bool {
			return d.Origin.ID != mesh.HandheldID(0) || d.Destination != mesh.HandheldID(1)
		}
		if seed%2 == 1 {
			s.restartHandheld(0, nil)
		}
		bodies, last := s.sendNumbered(0, 1, 3)
		s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
		s.waitForState(last, Delivered)
		s.waitForState(s.sendText(0, "last", 1), Delivered)
		expected := []string{"message 0 (early)", "message 1 (early)", "message 2 (early)", "last (early)"}
		require.Equal(t, expected, s.readBodies(1))
		s.Filter = func(d harness.Datagram) bool { return d.Destination != mesh.HandheldID(1) }
		s.ConnectAll()
		for _, holder := range []mesh.NodeID{mesh.DroneID(0), mesh.DroneID(1), mesh.HandheldID(0)} {
			taken, _ := s.handhelds[1].inbox.streams[last.Sender].taken.findSpan(last.Sequence)
			s.handhelds[1].receiver.queueReply(holder, buildReceipt(streamID{last.Sender, mesh.HandheldID(1)}, taken))
		}
		s.Run(time.Second)
		require.Equal(t, Stored, s.getStatus(ids[0]).State)
		require.Len(t, s.listHolders(ids[0]), 2)

		s.Filter = nil
		s.Run(time.Duration(seed) * 500 * time.Millisecond)
		s.restartHandheld(1, nil)
		s.waitForState(s.sendText(0, "new", 1), Delivered)
		s.waitUntilIdle()
		require.Equal(t, slices.Concat(expected, []string{"0"}, bodies, []string{"last", "new"}), s.readBodies(1), "seed %d", seed)
		entries := s.handhelds[1].ReadInbox(0, 100)
		require.Equal(t, []any{entries[0].ID, true, false}, []any{entries[5].ID, entries[5].WasEarly, entries[9].WasEarly})
		require.Zero(t, s.handhelds[1].inbox.early.Len())
	}
}

// The drones have the receipt of the second message, so they announce the third without a predecessor.
func TestMessageBehindAnEarlyOneIsEarly(t *testing.T) {
	s, sender, recipient := newSwarm(t, 1, 4, 2), mesh.HandheldID(0), mesh.HandheldID(1)
	s.storeOutOfReach(1)
	s.Connect(mesh.DroneID(2), mesh.DroneID(3))
	s.Connect(mesh.DroneID(2), sender)
	second, third := s.sendText(0, "second", 1), s.sendText(0, "third", 1)
	s.waitForState(third, Stored)
	s.handhelds[0].Crash()
	s.Filter = func(d harness.Datagram) bool { return getEnvelopeID(d) != third }
	s.Connect(mesh.DroneID(2), recipient)
	s.waitUntil("the second message is released", func() bool { return len(s.listHolders(second)) == 0 })
	s.Filter = nil
	s.restartHandheld(1, nil)
	s.Run(blockedTimeout / 2)
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []string{"second (early)", "third (early)", "0", "second", "third"}, s.readBodies(1))
}

func TestEarlyMessageOutlastsARefusedWriteOfItsPlaceInTheList(t *testing.T) {
	s := newSplitStreamSwarm(t)
	s.Connect(mesh.HandheldID(1), mesh.DroneID(2))
	s.Run(2 * blockedTimeout)
	recipient := s.handhelds[1]
	recipient.inbox.store = fullStore{recipient.Store}
	s.ConnectAll()
	s.Run(20 * time.Second)
	require.Equal(t, []string{"second (early)"}, s.readBodies(1))
	recipient.inbox.store = recipient.Store
	s.waitUntilIdle()
	require.Equal(t, []string{"second (early)", "first", "second"}, s.readBodies(1))
}

func TestHandheldWithADuplicateKeyGivesNoReceipt(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.handhelds[1].Environment.SetFault(duplicate.FaultName, "two devices")
	bodies, last := s.sendNumbered(0, 1, 3)
	s.Run(time.Minute)
	require.Equal(t, bodies, s.readBodies(1))
	require.Equal(t, Stored, s.getStatus(last).State)
	require.Contains(t, s.getStatus(last).Detail, "two devices run the key of h1")
	s.restartHandheld(1, virtual.NewDisk()) // the other device
	s.waitForState(last, Delivered)
	require.Equal(t, bodies, s.readBodies(1))
}

// The sender gets no report about the first message, whose only recipient also has the second.
func TestMessageIsStoredOnceTheRecipientOfItsPredecessorHasIt(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Isolate(mesh.HandheldID(2))
	first, second := s.sendText(0, "first", 1), s.sendText(0, "second", 1, 2)
	s.Filter = func(d harness.Datagram) bool {
		isLostReport := getKind(d) == kindProgress && readReport(wire.NewReader(d.Payload[1:])).id == first
		return d.Destination != mesh.HandheldID(0) || !isLostReport && getKind(d) != kindReply
	}
	require.Equal(t, []mesh.NodeID{mesh.HandheldID(2)}, s.waitForState(second, Stored).Undelivered)
	require.Equal(t, Queued, s.getStatus(first).State)
}

func TestEarlyMessageJoinsTheListAfterTheInboxHasDeletedIt(t *testing.T) {
	s := newSplitStreamSwarm(t)
	s.tuning.InboxRetentionMessages = 4
	s.restartHandheld(1, nil)
	s.Connect(mesh.HandheldID(1), mesh.DroneID(2))
	s.Run(2 * blockedTimeout)
	require.Equal(t, []string{"second (early)"}, s.readBodies(1))
	for range 2 * s.tuning.InboxRetentionMessages {
		s.handhelds[1].Acknowledge("", s.handhelds[1].inbox.lastCursor)
		s.waitForState(s.sendText(1, "own", 1), Delivered)
	}
	require.NotContains(t, s.readBodies(1), "second (early)")
	s.handhelds[1].Acknowledge("", s.handhelds[1].inbox.lastCursor)
	s.Run(time.Second)
	s.restartHandheld(1, nil)
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []string{"own", "own", "first", "second"}, s.readBodies(1))
	for record, err := range s.handhelds[1].Store.Read(store.KeyRange{Prefix: evictedEarlyPrefix}) {
		require.Fail(t, "a copy outlasts its early entry", "key %q, error %v", record.Key, err)
	}
}

func TestPredecessorOnOtherDronesCostsNoFloods(t *testing.T) {
	s := newSplitStreamSwarm(t)
	s.Connect(mesh.DroneID(4), mesh.DroneID(1))
	s.Connect(mesh.DroneID(4), mesh.DroneID(2))
	s.Run(time.Minute + 5*time.Second)
	for _, drone := range s.drones {
		require.Zero(t, drone.Environment.Counters["message_mark_queries"])
	}
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []string{"first", "second"}, s.readBodies(1))
}

// The lost disk's list may have had the second message: a later one from a new disk of the sender makes it join.
func TestMessageIsLateIfALostDiskHadItsSuccessor(t *testing.T) {
	s := newSplitStreamSwarm(t)
	s.Connect(mesh.HandheldID(1), mesh.DroneID(2))
	s.Run(2 * blockedTimeout)
	require.Equal(t, []string{"second (early)"}, s.readBodies(1))
	s.restartHandheld(1, virtual.NewDisk())
	s.ConnectAll()
	s.waitUntilIdle()
	require.Len(t, s.readBodies(1), 1)
	require.Contains(t, []string{"first (late)", "first (maybe_repeat)"}, s.readBodies(1)[0])
}

// slowStore leaves it to the test to report the end of each write.
type slowStore struct {
	store.Store
	unfinished []func()
}

func (s *slowStore) Write(done func(error), operations ...store.Operation) {
	s.Store.Write(func(err error) {
		if done != nil {
			s.unfinished = append(s.unfinished, func() { done(err) })
		}
	}, operations...)
}

// An early entry joins the list only once it is synced. A message that arrives meanwhile has no missing predecessor.
func TestMessageIsNotEarlyWhileItsPredecessorsOnlyWaitForTheDisk(t *testing.T) {
	s, sender, recipient := newSwarm(t, 1, 4, 2), mesh.HandheldID(0), mesh.HandheldID(1)
	s.storeOutOfReach(1)
	s.Connect(mesh.DroneID(2), mesh.DroneID(3))
	s.Connect(mesh.DroneID(2), sender)
	s.Filter = func(d harness.Datagram) bool { return d.Origin.ID != sender || d.Destination != recipient }
	s.Connect(mesh.DroneID(2), recipient)
	s.waitForState(s.sendText(0, "second", 1), Delivered)
	slow := &slowStore{Store: s.handhelds[1].Store}
	s.handhelds[1].inbox.store = slow
	s.sendText(0, "third", 1)
	s.waitUntil("the third message waits for its sync", func() bool { return len(slow.unfinished) > 0 })
	s.Filter = nil
	s.ConnectAll()
	s.Run(8 * time.Second)
	s.sendText(0, "fourth", 1)
	s.Run(time.Second)
	s.handhelds[1].inbox.store = slow.Store
	for _, finishWrite := range slow.unfinished {
		finishWrite()
	}
	s.waitUntilIdle()
	require.Equal(t, []string{"second (early)", "third (early)", "0", "second", "third", "fourth"}, s.readBodies(1))
}
