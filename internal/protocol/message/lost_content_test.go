package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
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

func (s *swarm) requireAbandoned(id ID) {
	s.t.Helper()
	status := s.getStatus(id)
	require.Equal(s.t, Rejected, status.State)
	require.Equal(s.t, []mesh.NodeID{mesh.HandheldID(1)}, status.Undelivered)
	require.Contains(s.t, status.Detail, "may not have arrived")
}

func TestMessageWithoutRecordsOrDronesIsAbandonedAfterATimeout(t *testing.T) {
	s, lostID := newBlockedSwarm(t)
	s.Run(9 * time.Minute)
	require.Empty(t, s.readBodies(1))
	s.Run(90 * time.Second)
	require.Equal(t, []string{"later"}, s.readBodies(1))
	s.requireAbandoned(lostID)
	s.restartWithoutRecords()
	s.requireAbandoned(lostID)
	s.connectSenderFirst()
	s.requireAbandoned(lostID)
}

func TestUrgentMessageShortensTheWaitForALostOneAcrossARestart(t *testing.T) {
	for restartDelay := 30 * time.Second; restartDelay < 56*time.Second; restartDelay += 2 * time.Second {
		s, lostID := newBlockedSwarm(t)
		s.sendMayday(0, 1)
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
	s.Run(2 * time.Minute)
	require.Equal(t, []string{"later", "held", "mayday"}, s.readBodies(1))
	s.requireAbandoned(lostID)
}

func TestMessagesWithoutRecordsOrDronesShareOneTimeout(t *testing.T) {
	s := newSwarm(t, 1, 4, 2)
	_, ids := s.storeOutOfReach(3)
	s.sendText(0, "later", 1)
	s.restartWithoutRecords(ids...)
	s.connectThroughOtherDrones()
	s.Run(12 * time.Minute)
	require.Equal(t, []string{"later"}, s.readBodies(1))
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

func TestKnownIssueStreamBehindALostMessageWaitsForItsSender(t *testing.T) {
	knownissue.Expect(t, "only the sender can abandon a message whose records and drones are all lost, and it must reach the recipient")
	s, _ := newBlockedSwarm(t)
	s.handhelds[0].Crash()
	s.Run(15 * time.Minute)
	require.Equal(t, []string{"later"}, s.readBodies(1))
}
