package message

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// newBlockedSwarm returns a swarm in which "later" is Stored behind lostID, whose records are lost and whose drones are unreachable.
func newBlockedSwarm(t *testing.T) (s *swarm, lostID ID) {
	s = newSwarm(t, 1, 4, 2)
	_, ids := s.storeOutOfReach(1)
	later := s.sendText(0, "later", 1)
	s.restartWithoutRecords(ids[0])
	s.connectThroughOtherDrones()
	require.Equal(t, Stored, s.getStatus(later).State)
	return s, ids[0]
}

// wipeHolders gives the unreachable drones of storeOutOfReach empty disks, and connects all nodes.
func (s *swarm) wipeHolders() {
	for index := range 2 {
		s.restartDrone(index, virtual.NewDisk())
	}
	s.ConnectAll()
}

func (s *swarm) requireNoStatus(id ID) {
	s.t.Helper()
	_, err := s.handhelds[0].ReadStatus(id.String())
	require.ErrorIs(s.t, err, store.ErrCorrupt)
	require.Empty(s.t, s.handhelds[0].states[id])
}

func formatLossNotice(id ID, recipient mesh.NodeID) string {
	return fmt.Sprintf("%s may not have reached %s.", id, recipient)
}

// requireLossNotice requires that handheld 0 was told once that handheld 1 may lack id.
func (s *swarm) requireLossNotice(id ID) {
	s.t.Helper()
	require.Equal(s.t, 1, strings.Count(fmt.Sprint(s.readBodies(0)), formatLossNotice(id, mesh.HandheldID(1))))
}

func (s *swarm) requireAbandoned(id ID) {
	s.t.Helper()
	require.False(s.t, s.handhelds[0].outbox.open.Has(id.Sequence))
	s.requireNoStatus(id)
	s.requireLossNotice(id)
}

func TestMessageWithoutRecordsOutlastsALongPartition(t *testing.T) {
	s, _ := newBlockedSwarm(t)
	s.sendMayday(0, 1)
	s.Run(15 * time.Minute)
	s.connectSenderFirst()
	require.Equal(t, []string{"0", "later", "mayday"}, s.readBodies(1))
}

func TestRevocationOfTheLastMissingDroneEndsTheWaitForALostMessage(t *testing.T) {
	s, lostID := newBlockedSwarm(t)
	for index := range 2 {
		require.Empty(t, s.readBodies(1))
		_, err := s.handhelds[0].port.keyring.ApplyBulletin(s.mission.Authority.Revoke(mesh.DroneID(index)))
		require.NoError(t, err)
		s.Run(90 * time.Second)
	}
	require.Equal(t, []string{"later"}, s.readBodies(1))
	s.requireAbandoned(lostID)
}

func TestDeliveredMessageGetsNoOtherStateAfterTheLossOfItsRecord(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	request := buildRequest("first", 1)
	request.IdempotencyKey = "key"
	first := s.waitForState(s.sendRequest(0, request), Stored).ID
	second := s.waitForState(s.sendText(0, "second", 1), Stored).ID
	s.Filter = func(d harness.Datagram) bool { return getEnvelopeID(d) != second }
	s.ConnectAll()
	s.waitForState(first, Delivered)
	s.Filter = func(d harness.Datagram) bool { return getKind(d) == 0 }
	s.restartWithoutRecords(first)
	for range 2 {
		s.Run(30 * time.Second)
		s.requireNoStatus(first)
		_, hasStatus := s.handhelds[0].GetByKey("key")
		require.False(t, hasStatus)
		_, err := s.handhelds[0].Send(request)
		require.ErrorIs(t, err, ErrKeyConflict)
		s.restartHandheld(0, nil)
	}
	s.connectSenderFirst()
	s.requireNoStatus(first)
	require.Equal(t, []string{"first", "second"}, s.readBodies(1))
}

func TestMessageWithoutRecordsOrDronesIsAbandonedOnceEveryDroneDeniesIt(t *testing.T) {
	s, lostID := newBlockedSwarm(t)
	s.Run(9 * time.Minute)
	require.Empty(t, s.readBodies(1))
	s.wipeHolders()
	s.Run(90 * time.Second)
	require.Equal(t, []string{"later"}, s.readBodies(1))
	s.requireAbandoned(lostID)
	s.restartWithoutRecords()
	s.requireAbandoned(lostID)
	s.connectSenderFirst()
	s.requireAbandoned(lostID)
}

func TestWaitForALostMessageEndsAcrossARestart(t *testing.T) {
	for restartDelay := 30 * time.Second; restartDelay < 56*time.Second; restartDelay += 2 * time.Second {
		s, lostID := newBlockedSwarm(t)
		s.sendMayday(0, 1)
		s.wipeHolders()
		s.Run(restartDelay)
		s.restartHandheld(0, nil)
		s.Run(90 * time.Second)
		require.Equal(t, []string{"later", "mayday"}, s.readBodies(1), "restartDelay %v", restartDelay)
		s.requireAbandoned(lostID)
	}
}

func TestMessageWithoutRecordsIsKeptWhileItsRecipientIsAbsent(t *testing.T) {
	s, _ := newBlockedSwarm(t)
	s.Isolate(mesh.HandheldID(1))
	s.sendMayday(0, 1)
	s.Run(3 * time.Minute)
	s.connectSenderFirst()
	require.Equal(t, []string{"0", "later", "mayday"}, s.readBodies(1))
}

func TestMessageWithoutRecordsIsKeptWhileADroneReportsIt(t *testing.T) {
	s, lostID := newBlockedSwarm(t)
	s.sendMayday(0, 1)
	s.Filter = func(d harness.Datagram) bool { return getEnvelopeID(d) != lostID }
	s.ConnectAll()
	s.Run(3 * time.Minute)
	s.connectSenderFirst()
	require.Equal(t, []string{"0", "later", "mayday"}, s.readBodies(1))
}

func TestRecoveredMessageBehindAnAbandonedOneIsDelivered(t *testing.T) {
	s, lostID := newBlockedSwarm(t)
	held := s.sendText(0, "held", 1)
	s.waitForState(s.sendMayday(0, 1), Stored)
	s.restartWithoutRecords(held)
	s.wipeHolders()
	s.Run(2 * time.Minute)
	require.Equal(t, []string{"later", "held", "mayday"}, s.readBodies(1))
	s.requireAbandoned(lostID)
}

func TestMessagesWithoutRecordsOrDronesShareOneTimeout(t *testing.T) {
	s := newSwarm(t, 1, 4, 2)
	_, ids := s.storeOutOfReach(3)
	s.sendText(0, "later", 1)
	s.restartWithoutRecords(ids...)
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0)) // the record of "later" names only the last of ids
	s.Run(10 * time.Second)
	s.wipeHolders()
	s.Run(110 * time.Second)
	require.Equal(t, []string{"later"}, s.readBodies(1))
	require.EqualValues(t, len(ids), s.handhelds[0].Environment.Counters["message_abandoned"])
	for _, id := range ids {
		s.requireAbandoned(id)
	}
}

func TestMessagesWithOneRecordOutlastALongPartition(t *testing.T) {
	s := newSwarm(t, 1, 4, 2)
	bodies, ids := s.storeOutOfReach(4)
	for _, id := range ids[:3] {
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, id.Sequence), Delete: true})
	}
	s.restartWithoutRecords()
	s.connectThroughOtherDrones()
	s.Run(2 * time.Hour)
	require.Empty(t, s.readBodies(1))
	s.connectSenderFirst()
	require.Equal(t, bodies, s.readBodies(1))
}

func TestMessageWithOneRecordAndNoCopyIsRejectedAndNeverReadsDelivered(t *testing.T) {
	for laterCount := range 2 {
		s := newSwarm(t, 1, 4, 2)
		_, ids := s.storeOutOfReach(1)
		bodies, _ := s.sendNumbered(0, 1, laterCount)
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, ids[0].Sequence), Delete: true})
		s.restartWithoutRecords()
		s.wipeHolders()
		s.waitUntil("the stream is released", func() bool { return s.handhelds[0].Environment.Counters["message_abandoned"] > 0 })
		require.Contains(t, s.getStatus(ids[0]).Detail, "may not have reached 1 of 1", "the decision is synced before the release")
		for range 2 {
			s.restartHandheld(0, nil)
			s.Run(20 * time.Second)
			status := s.getStatus(ids[0])
			require.Equal(t, Rejected, status.State)
			require.Equal(t, []mesh.NodeID{mesh.HandheldID(1)}, status.Undelivered)
			require.Equal(t, bodies, s.readBodies(1))
			s.requireLossNotice(ids[0])
		}
	}
}

func TestKnownIssueStreamBehindALostMessageWaitsForItsSender(t *testing.T) {
	knownissue.Expect(t, "only the sender can abandon a message whose records and drones are all lost, and it must reach the recipient")
	s, _ := newBlockedSwarm(t)
	s.handhelds[0].Crash()
	s.Run(15 * time.Minute)
	require.Equal(t, []string{"later"}, s.readBodies(1))
}

func TestKnownIssueStreamBehindALostMessageWaitsForMissingDrones(t *testing.T) {
	knownissue.Expect(t, "the sender cannot tell destroyed drones from distant ones until they are revoked")
	s, _ := newBlockedSwarm(t)
	s.drones[0].Crash()
	s.drones[1].Crash()
	s.Run(15 * time.Minute)
	require.Equal(t, []string{"later"}, s.readBodies(1))
}
