package message

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// newBlockedSwarm returns a swarm in which "later" is Stored behind lostIDs, whose content the sender has lost and whose drones are unreachable.
func newBlockedSwarm(t *testing.T, lostCount int) (s *swarm, lostIDs []ID) {
	s = newSwarm(t, 1, 4, 2)
	_, lostIDs = s.storeOutOfReach(lostCount)
	later := s.sendText(0, "later", 1)
	s.restartWithoutContent(lostIDs...)
	s.Connect(mesh.DroneID(2), mesh.DroneID(3))
	s.Connect(mesh.DroneID(2), mesh.HandheldID(0))
	s.waitForState(later, Stored)
	return s, lostIDs
}

func formatLossNotice(id ID, recipient mesh.NodeID) string {
	return fmt.Sprintf("%s may not have reached %s.", id, recipient)
}

// requireAbandoned requires that the status of id, and one notice, tell handheld 0 that handheld 1 may lack it.
func (s *swarm) requireAbandoned(id ID) {
	s.t.Helper()
	status := s.getStatus(id)
	require.Equal(s.t, []any{Rejected, []mesh.NodeID{mesh.HandheldID(1)}}, []any{status.State, status.Undelivered})
	require.Contains(s.t, status.Detail, "may not have reached 1 of 1")
	require.Equal(s.t, 1, strings.Count(fmt.Sprint(s.readBodies(0)), formatLossNotice(id, mesh.HandheldID(1))))
}

func TestStreamBehindALostMessageIsEarlyWithoutItsSender(t *testing.T) {
	s, _ := newBlockedSwarm(t, 1)
	s.handhelds[0].Crash()
	s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
	s.Run(2 * blockedTimeout)
	require.Equal(t, []string{"later (early)"}, s.readBodies(1))
}

func TestStreamBehindLostMessagesWaitsForNoMissingDrone(t *testing.T) {
	for restartDelay := time.Duration(0); restartDelay < 50*time.Second; restartDelay += 2 * time.Second {
		s, lostIDs := newBlockedSwarm(t, 3)
		s.drones[0].Crash()
		s.drones[1].Crash()
		s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
		s.Run(restartDelay)
		s.restartHandheld(0, nil)
		s.Run(2 * blockedTimeout)
		require.Equal(t, []string{"later"}, s.readBodies(1), "restartDelay %v", restartDelay)
		for _, id := range lostIDs {
			s.requireAbandoned(id)
		}
	}
}

func TestAbandonedMessagesOutlastALongPartition(t *testing.T) {
	s, lostIDs := newBlockedSwarm(t, 2)
	s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
	s.Run(15 * time.Minute)
	s.requireAbandoned(lostIDs[1])
	s.connectSenderFirst()
	require.ElementsMatch(t, []string{"later", "0 (late)", "1 (late)"}, s.readBodies(1))
}

func TestMessageWithoutContentIsNotAbandonedWhileItsRecipientIsAbsent(t *testing.T) {
	s, lostIDs := newBlockedSwarm(t, 1)
	s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
	s.Run(blockedTimeout / 2)
	s.Isolate(mesh.HandheldID(1))
	s.Run(3 * time.Minute)
	s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
	s.Run(blockedTimeout / 2)
	s.ConnectAll()
	s.waitForState(lostIDs[0], Delivered)
	s.waitUntilIdle()
	require.Equal(t, []string{"0", "later"}, s.readBodies(1))
}

func TestDeliveredMessageGetsNoOtherStateAfterTheLossOfItsRecords(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	request := buildRequest("first", 1)
	request.IdempotencyKey = "key"
	first := s.waitForState(s.sendRequest(0, request), Delivered).ID
	s.Isolate(mesh.HandheldID(1))
	s.waitForState(s.sendText(0, "second", 1), Stored)
	s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, first.Sequence), Delete: true, Archive: true})
	s.restartWithoutRecords()
	_, err := s.handhelds[0].ReadStatus(first.String())
	require.ErrorIs(t, err, store.ErrNotFound)
	_, err = s.handhelds[0].Send(request)
	require.ErrorIs(t, err, ErrKeyConflict)
	s.connectSenderFirst()
	require.Equal(t, []string{"first", "second"}, s.readBodies(1))
}

// The sender restarts before, during and after the abandonment, and each drone that had the lost message has an empty disk.
func TestWaitForALostMessageEndsAcrossARestart(t *testing.T) {
	for restartDelay := 20 * time.Second; restartDelay < 56*time.Second; restartDelay += 2 * time.Second {
		s, lostIDs := newBlockedSwarm(t, 1)
		s.sendMayday(0, 1)
		s.restartDrone(0, virtual.NewDisk())
		s.restartDrone(1, virtual.NewDisk())
		s.ConnectAll()
		s.Run(restartDelay)
		s.restartHandheld(0, nil)
		s.Run(90 * time.Second)
		require.Equal(t, []string{"later", "mayday"}, s.readBodies(1), "restartDelay %v", restartDelay)
		require.False(t, s.handhelds[0].outbox.open.Has(lostIDs[0].Sequence))
		s.requireAbandoned(lostIDs[0])
	}
}

func TestSuccessorPassesALostMessageOnlyAfterTheAbandonmentIsSynced(t *testing.T) {
	s, lostIDs := newBlockedSwarm(t, 1)
	s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
	s.Run(blockedTimeout / 2)
	s.handhelds[0].Disk.IsFailing = true
	s.waitUntil("the message is abandoned", func() bool { return s.handhelds[0].Environment.Counters["message_abandoned"] > 0 })
	s.Run(10 * time.Second)
	require.Equal(t, Stored, s.getStatus(lostIDs[0]).State)
	require.Empty(t, s.readBodies(1))

	s.handhelds[0].Disk.IsFailing = false
	s.waitUntil("the successor arrives", func() bool { return len(s.readBodies(1)) > 0 })
	s.restartHandheld(0, nil)
	require.Contains(t, s.getStatus(lostIDs[0]).Detail, "may not have reached 1 of 1")
	s.Run(time.Second)
	s.requireAbandoned(lostIDs[0])
}
