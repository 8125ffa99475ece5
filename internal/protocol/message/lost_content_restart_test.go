package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// The drones still have the message, because they have missed its receipt.
func TestDeliveredMessageWithoutRecordsHasNoStatusThroughFurtherRestarts(t *testing.T) {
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
	s.Run(time.Second)
	s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, first.Sequence), Delete: true, Archive: true})
	s.restartWithoutRecords(first)
	requireNoStatus := func() {
		_, err := s.handhelds[0].ReadStatus(first.String())
		require.ErrorIs(t, err, store.ErrNotFound)
		require.Empty(t, s.handhelds[0].states[first])
		_, hasStatus := s.handhelds[0].GetByKey("key")
		require.False(t, hasStatus)
		_, err = s.handhelds[0].Send(request)
		require.ErrorIs(t, err, ErrKeyConflict)
	}
	for range 2 {
		s.Run(30 * time.Second)
		requireNoStatus()
		s.restartHandheld(0, nil)
	}
	s.connectSenderFirst()
	requireNoStatus()
	require.Equal(t, []string{"first", "second"}, s.readBodies(1))
}

func TestAbandonedMessageStaysRejectedWithOneNoticeThroughFurtherRestarts(t *testing.T) {
	for laterCount := range 2 {
		s := newSwarm(t, 1, 4, 2)
		_, ids := s.storeOutOfReach(1)
		bodies, _ := s.sendNumbered(0, 1, laterCount)
		s.restartWithoutContent(ids...)
		s.restartDrone(0, virtual.NewDisk())
		s.restartDrone(1, virtual.NewDisk())
		s.ConnectAll()
		s.waitForState(ids[0], Rejected)
		for range 2 {
			require.NotContains(t, s.handhelds[0].states[ids[0]], Delivered)
			s.restartHandheld(0, nil)
			s.Run(20 * time.Second)
			s.requireAbandoned(ids[0])
			require.Equal(t, bodies, s.readBodies(1))
		}
	}
}

func TestStoredMessageSurvivesTheLossOfItsRecordsAndASecondRestart(t *testing.T) {
	for lostMask := range uint64(16) {
		for _, restartDelay := range []time.Duration{time.Second, 10 * time.Second} {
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
			s.Run(restartDelay)
			s.restartHandheld(0, nil)
			s.connectSenderFirst()
			s.requireEachOnce(append(bodies, "after the restart"))
		}
	}
}

func TestLocalMessagesDoNotWaitForALostPredecessor(t *testing.T) {
	for name, restart := range map[string]func(*swarm, ...ID){"records": (*swarm).restartWithoutRecords, "content": (*swarm).restartWithoutContent} {
		for _, isLocalPathBroken := range []bool{false, true} {
			s := newSwarm(t, 1, 4, 2)
			bodies, ids := s.storeOutOfReach(2)
			restart(s, ids[0])
			s.Filter = func(d harness.Datagram) bool { return !isLocalPathBroken || d.Origin.ID != d.Destination }
			s.sendText(0, "team", 0, 1)
			local := s.sendMayday(0, 0)
			s.Run(100 * time.Millisecond)
			require.Equal(t, !isLocalPathBroken, len(s.readBodies(0)) == 2, "lost %s", name)
			s.Run(900 * time.Millisecond)
			require.Equal(t, !isLocalPathBroken, s.getStatus(local).State == Delivered, "lost %s", name)
			s.Filter = nil
			s.ConnectAll()
			s.waitUntilIdle()
			require.Equal(t, []string{"team", "mayday"}, s.readBodies(0), "lost %s", name)
			s.requireEachOnce(append(bodies, "team"))
		}
	}
}
