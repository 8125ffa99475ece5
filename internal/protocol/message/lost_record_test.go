package message

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// restartWithoutRecords restarts handheld 0 with a damaged log that has lost both records of each of ids.
func (s *swarm) restartWithoutRecords(ids ...ID) {
	for _, id := range ids {
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, id.Sequence), Delete: true}, store.Operation{Key: formatKey(progressPrefix, id.Sequence), Delete: true})
	}
	s.Run(30 * time.Second)
	node := restartNode(s.handhelds[0].Node, nil)
	node.Store = truncatedStore{node.Store}
	s.handhelds[0] = s.startHandheld(node)
}

// restartWithoutContent restarts handheld 0 with a log that has only the progress record of each of ids.
func (s *swarm) restartWithoutContent(ids ...ID) {
	for _, id := range ids {
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, id.Sequence), Delete: true})
	}
	s.restartWithoutRecords()
}

// requireEachOnce requires that handheld 1 has an entry for each of bodies, and that those without a flag are in order.
func (s *swarm) requireEachOnce(bodies []string) {
	s.t.Helper()
	var shown []string
	listedIndex := -1
	for _, delivery := range s.handhelds[1].ReadInbox(0, 1000) {
		if !delivery.WasEarly {
			shown = append(shown, string(delivery.Body))
		}
		if index := slices.Index(bodies, string(delivery.Body)); delivery.Flag == "" {
			require.Greater(s.t, index, listedIndex, s.readBodies(1))
			listedIndex = index
		}
	}
	require.ElementsMatch(s.t, bodies, shown)
}

func TestStoredMessageSurvivesTheLossOfBothOutboxRecords(t *testing.T) {
	for lostMask := range uint64(16) {
		for _, isSenderFirst := range []bool{false, true} {
			s := newSwarm(t, lostMask, 3, 2)
			s.Isolate(mesh.HandheldID(1))
			bodies, last := s.sendNumbered(0, 1, 5)
			s.waitForState(last, Stored)
			var lostIDs []ID
			for index := range uint64(4) {
				if lostMask>>index&1 == 1 {
					lostIDs = append(lostIDs, ID{last.Sender, index + 1})
				}
			}
			s.restartWithoutRecords(lostIDs...)
			s.sendText(0, "after the restart", 1)
			bodies = append(bodies, "after the restart")
			if isSenderFirst {
				s.connectSenderFirst()
				s.requireEachOnce(bodies)
			} else {
				s.ConnectAll()
				s.waitUntilIdle()
				require.Equal(t, bodies, s.readBodies(1), "lostMask %b", lostMask)
			}
		}
	}
}

// connectSenderFirst lets handheld 0 reach the other handhelds for 30 s before the drones' deliveries do.
func (s *swarm) connectSenderFirst() {
	s.ConnectAll()
	s.Filter = func(d harness.Datagram) bool {
		return !d.Origin.ID.IsDrone() || d.Destination.IsDrone() || d.Destination == mesh.HandheldID(0)
	}
	s.Run(30 * time.Second)
	s.Filter = nil
	s.waitUntilIdle()
}

func TestReceiptOfAnotherRecipientDoesNotDeleteAMessageWithoutRecords(t *testing.T) {
	s := newSwarm(t, 1, 3, 3)
	s.Isolate(mesh.HandheldID(1))
	s.Isolate(mesh.HandheldID(2))
	lostID := s.sendText(0, "first", 1, 2)
	s.waitForState(s.sendText(0, "second", 2), Stored)
	s.restartWithoutRecords(lostID)
	s.Run(10 * time.Second)
	s.restartHandheld(0, nil)
	s.ConnectAll()
	s.Isolate(mesh.HandheldID(2))
	s.Run(time.Minute)
	require.Equal(t, []string{"first"}, s.readBodies(1))
	s.connectSenderFirst()
	require.Equal(t, []string{"second", "first (late)"}, s.readBodies(2))
}

func TestBacklogDoesNotDisplaceAMessageWithoutRecords(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.MaxOutboxMessages = 20 })
	s.Isolate(mesh.HandheldID(1))
	var bodies []string
	for number := range 30 {
		bodies = append(bodies, fmt.Sprint(number))
		s.sendText(0, bodies[number], 1, 2)
		s.Run(300 * time.Millisecond)
	}
	s.Run(5 * time.Second)
	var storedIDs []ID
	for _, m := range s.handhelds[0].outbox.open.All() {
		storedIDs = append(storedIDs, m.id)
	}
	require.Less(t, len(storedIDs), len(bodies))
	s.restartWithoutRecords(storedIDs...)
	s.connectSenderFirst()
	s.requireEachOnce(bodies)
}

func TestMaydayDoesNotWaitForAMessageWithoutRecords(t *testing.T) {
	s := newSwarm(t, 1, 3, 3)
	s.Isolate(mesh.HandheldID(1))
	_, last := s.sendNumbered(0, 1, 2)
	s.waitForState(last, Stored)
	s.restartWithoutRecords(ID{last.Sender, 1})
	request := buildRequest("mayday", 2)
	request.Urgent, request.BuildRepeatBody = true, func(ID) []byte { return []byte("mayday") }
	s.sendRequest(0, request)
	s.Run(500 * time.Millisecond)
	require.NotEmpty(t, s.handhelds[2].ReadInbox(0, 1))
}

// storeOutOfReach stores messageCount messages for the absent handheld 1, and then isolates their drones.
func (s *swarm) storeOutOfReach(messageCount int) (bodies []string, ids []ID) {
	s.Isolate(mesh.HandheldID(1))
	s.Isolate(mesh.DroneID(2))
	s.Isolate(mesh.DroneID(3))
	for number := range messageCount {
		bodies = append(bodies, fmt.Sprint(number))
		ids = append(ids, s.waitForState(s.sendText(0, bodies[number], 1), Stored).ID)
	}
	s.Isolate(mesh.HandheldID(0))
	return bodies, ids
}

func (s *swarm) connectThroughOtherDrones() {
	s.Connect(mesh.DroneID(2), mesh.DroneID(3))
	s.Connect(mesh.DroneID(2), mesh.HandheldID(0))
	s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
	s.Run(30 * time.Second)
}

func TestMaydayBehindAnUnreachableMessageWithoutContentIsRepeated(t *testing.T) {
	s := newSwarm(t, 1, 4, 2)
	_, ids := s.storeOutOfReach(2)
	s.restartWithoutContent(ids[0])
	s.Connect(mesh.DroneID(2), mesh.HandheldID(0))
	s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
	request := buildRequest("mayday", 1)
	request.Urgent, request.BuildRepeatBody = true, func(ID) []byte { return []byte("repeat") }
	s.sendRequest(0, request)
	s.Run(500 * time.Millisecond)
	require.Equal(t, []string{"repeat"}, s.readBodies(1))
}

// The record of the second message lies between the two records of the first, so this takes two separate losses.
func TestMessageWithoutRecordsIsLateBehindOneQueuedBeforeItWasStored(t *testing.T) {
	s := newSwarm(t, 1, 4, 2)
	s.storeOutOfReach(0)
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
	submissionCount := 0
	s.Filter = func(d harness.Datagram) bool {
		if getKind(d) == kindSubmit {
			submissionCount++
		}
		return getKind(d) != kindSubmit || submissionCount == 1
	}
	_, last := s.sendNumbered(0, 1, 2)
	first := s.waitForState(ID{last.Sender, 1}, Stored).ID
	s.Isolate(mesh.HandheldID(0))
	s.Filter = nil
	s.restartWithoutRecords(first)
	s.connectThroughOtherDrones()
	s.connectSenderFirst()
	require.Equal(t, []string{"message 1", "message 0 (late)"}, s.readBodies(1))
}

func TestLostQueuedMessageBlocksNothingWhileADroneIsMissing(t *testing.T) {
	s := newSwarm(t, 1, 4, 2)
	s.storeOutOfReach(0)
	bodies, last := s.sendNumbered(0, 1, 2)
	s.restartWithoutRecords(ID{last.Sender, 1})
	s.connectThroughOtherDrones()
	s.Run(15 * time.Minute)
	require.Equal(t, bodies[1:], s.readBodies(1))
}

func TestMaydayOfAnEarlierRunIsRepeatedBehindAMessageWithoutContent(t *testing.T) {
	for _, state := range []State{Queued, Stored} {
		s := newSwarm(t, 1, 4, 2)
		_, ids := s.storeOutOfReach(1)
		if state == Stored {
			s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
		}
		mayday := s.waitForState(s.sendRequest(0, buildRepeatedMayday(1)), state).ID
		s.Isolate(mesh.HandheldID(0))
		s.restartWithoutContent(ids[0])
		for range 2 {
			s.Connect(mesh.DroneID(2), mesh.HandheldID(0))
			s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
			s.Run(3 * time.Second)
			require.Equal(t, []string{"repeat of " + mayday.String()}, s.readBodies(1), "state %s", state)
			s.restartHandheld(0, nil)
		}
	}
}

func TestMessageWithoutRecordsIsNotReportedDeliveredWhileARecipientLacksIt(t *testing.T) {
	s := newSwarm(t, 1, 3, 3)
	s.Isolate(mesh.HandheldID(1))
	s.Isolate(mesh.HandheldID(2))
	lostID := s.sendText(0, "first", 1, 2)
	second := s.waitForState(s.sendText(0, "second", 1), Stored).ID
	s.restartWithoutRecords(lostID)
	s.Run(10 * time.Second)
	s.Connect(mesh.HandheldID(1), mesh.DroneID(0))
	s.waitForState(second, Delivered)
	s.Run(time.Second)
	require.NotContains(t, s.handhelds[0].states[lostID], Delivered)
	_, err := s.handhelds[0].ReadStatus(lostID.String())
	require.ErrorIs(t, err, store.ErrNotFound)
	s.connectSenderFirst()
	require.Equal(t, []string{"first"}, s.readBodies(2))
}

func TestLostLocalReceiptDoesNotBlockLocalMessagesWithoutCoverage(t *testing.T) {
	for isInInbox, timeout := range map[bool]time.Duration{true: time.Second, false: 11 * time.Second} {
		s := newSwarm(t, 1, 2, 2)
		s.Isolate(mesh.HandheldID(1))
		s.waitForState(s.sendText(0, "finished", 0), Delivered)
		s.Filter = func(d harness.Datagram) bool { return isInInbox || getEnvelopeID(d) == ID{} }
		team := s.waitForState(s.sendText(0, "team", 0, 1), Stored).ID
		s.Run(time.Second)
		s.Isolate(mesh.HandheldID(0))
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(progressPrefix, team.Sequence), Delete: true})
		s.restartWithoutRecords()
		s.Filter = nil
		s.sendMayday(0, 0)
		s.Run(timeout)
		require.Equal(t, []string{"finished", "team", "mayday"}, s.readBodies(0), "isInInbox %t", isInInbox)
		s.connectSenderFirst()
		require.Equal(t, []string{"team"}, s.readBodies(1))
	}
}
