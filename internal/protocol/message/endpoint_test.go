package message

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestMessagePassesThroughEveryStateWithFewDatagrams(t *testing.T) {
	s := newSwarm(t, 1, 3, 2)
	var kinds []byte
	s.Filter = func(datagram harness.Datagram) bool {
		require.NotContains(t, string(datagram.Payload), "bridge")
		if kind := getKind(datagram); kind != 0 && kind != kindRun {
			kinds = append(kinds, kind)
		}
		return true
	}
	request := buildRequest("the bridge is out", 1)
	request.ContentType = "text/markdown"
	id := s.sendRequest(0, request)
	require.Equal(t, Pending, s.getStatus(id).State)
	status := s.waitForState(id, Delivered)
	s.waitUntilIdle()
	s.Run(10 * time.Second)

	require.Equal(t, []State{Queued, Stored, Delivered}, s.handhelds[0].states[id])
	require.NotEqual(t, status.Drones[0], status.Drones[1])
	require.True(t, s.hasSynced(status.Drones[0], id) && s.hasSynced(status.Drones[1], id))
	inbox := s.handhelds[1].ReadInbox(0, 10)
	require.Len(t, inbox, 1)
	require.Equal(t, id, inbox[0].ID)
	require.Equal(t, request.Content, inbox[0].Content)
	require.Equal(t, []byte{kindSubmit, kindDeliver, kindReply, kindProgress}, slices.Compact(kinds))
}

func TestLargestMessageReachesItsOwnSender(t *testing.T) {
	s := newSwarm(t, 1, 2, 1)
	body := strings.Repeat("x", MaxBodyBytes)
	s.waitForState(s.sendText(0, body, 0), Delivered)
	require.Equal(t, []string{body}, s.readBodies(0))
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	for expected, request := range map[string]Request{
		"0 recipients":        {},
		"h9":                  buildRequest("", 9),
		"d0":                  {Recipients: []mesh.NodeID{mesh.DroneID(0)}},
		"body has 49153":      buildRequest(strings.Repeat("x", MaxBodyBytes+1), 1),
		"body has 4097":       buildRequest(strings.Repeat("x", MaxAllHandsBodyBytes+1)),
		"takes no recipients": {Content: Content{Channel: AllHands}, Recipients: []mesh.NodeID{mesh.HandheldID(1)}},
		"idempotency key has": {IdempotencyKey: strings.Repeat("k", MaxIdempotencyKeyBytes+1)},
	} {
		_, err := s.handhelds[0].Send(request)
		require.ErrorIs(t, err, ErrInvalidRequest)
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, s.listSent(0))
}

func TestIdempotencyKeySurvivesRestartAndDelivery(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	request := buildRequest("once", 1)
	request.IdempotencyKey = "key"
	id := s.sendRequest(0, request)
	require.Equal(t, id, s.sendRequest(0, request))
	s.waitForState(id, Queued)
	s.restartHandheld(0, nil)
	require.Equal(t, id, s.sendRequest(0, request))
	s.waitForState(id, Delivered)
	require.Equal(t, id, s.sendRequest(0, request))
	request.Body = []byte("different")
	_, err := s.handhelds[0].Send(request)
	require.ErrorIs(t, err, ErrKeyConflict)
	require.Equal(t, []string{"once"}, s.readBodies(1))
}

func TestRepeatedRequestIsFoundAfterARecipientIsRevoked(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	direct, team := buildRequest("direct", 1), buildRequest("team", 1, 2)
	direct.IdempotencyKey, team.IdempotencyKey, team.Channel = "direct", "team", "Alpha"
	directID, teamID := s.sendRequest(0, direct), s.sendRequest(0, team)
	s.waitUntilIdle()
	s.applyRevocation(1, s.handhelds[0].port)
	team.Recipients = team.Recipients[1:]
	require.Equal(t, []ID{directID, teamID}, []ID{s.sendRequest(0, direct), s.sendRequest(0, team)})
	direct.Recipients = team.Recipients
	_, err := s.handhelds[0].Send(direct)
	require.ErrorIs(t, err, ErrKeyConflict)
}

func TestAbsentRecipientCannotFillTheOutbox(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.MaxOutboxMessages = 20 })
	s.Isolate(mesh.HandheldID(1))
	bodies, _ := s.sendNumbered(0, 1, 9)
	_, err := s.handhelds[0].Send(buildRequest("one too many", 1))
	require.ErrorIs(t, err, ErrOutboxFull)
	s.waitForState(s.sendText(0, "to another recipient", 2), Delivered)
	s.ConnectAll()
	s.waitUntilIdle()
	s.waitForState(s.sendText(0, "accepted again", 1), Delivered)
	require.Equal(t, append(bodies, "accepted again"), s.readBodies(1))
}

func TestOrderHoldsAcrossDirectTeamAndAllHandsMessages(t *testing.T) {
	s := newSwarm(t, 1, 3, 4)
	first := s.sendText(0, "direct", 1)
	s.sendText(0, "all hands")
	s.sendText(0, "team", 1, 2)
	last := s.sendText(0, "all hands again")
	s.Filter = func(datagram harness.Datagram) bool {
		return getKind(datagram) == 0 || getEnvelopeID(datagram) != first
	}
	s.Run(4 * time.Second)

	require.Empty(t, s.readBodies(1))
	require.Equal(t, []string{"all hands", "team", "all hands again"}, s.readBodies(2))
	require.Equal(t, []string{"all hands", "all hands again"}, s.readBodies(3))
	require.Equal(t, []mesh.NodeID{mesh.HandheldID(1)}, s.getStatus(last).Undelivered)
	s.Filter = nil
	s.waitUntilIdle()
	require.Equal(t, []string{"direct", "all hands", "team", "all hands again"}, s.readBodies(1))
	require.Empty(t, s.readBodies(0))
}

func TestChannelMessageIsStoredOnceAndOutlivesItsSender(t *testing.T) {
	for name, recipients := range map[string][]int{"team": {1, 2, 3, 4, 5}, "all hands": nil} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 4, 6)
			s.Isolate(mesh.HandheldID(5))
			body := strings.Repeat("x", 4000)
			id := s.sendText(0, body, recipients...)
			s.Run(3 * time.Second)
			progress := s.getStatus(id)
			require.Equal(t, Stored, progress.State)
			require.Equal(t, []mesh.NodeID{mesh.HandheldID(5)}, progress.Undelivered)
			if holders := s.listHolders(id); recipients != nil {
				require.Len(t, holders, 2)
				require.Less(t, len(s.drones[holders[0]].copies.Get(id.String()).Body), len(body)+500)
			} else {
				require.Empty(t, holders)
				entry, err := s.drones[3].Store.Get(allhands.GetStoreKey(allhands.ID(id)))
				require.NoError(t, err)
				require.Less(t, len(entry), len(body)+500)
			}

			s.handhelds[0].Crash()
			s.drones[progress.Drones[0].Index()].Crash()
			s.ConnectAll()
			s.waitUntilIdle()
			for index := 1; index < 6; index++ {
				require.Equal(t, []string{body}, s.readBodies(index))
			}
		})
	}
}

func TestUrgentMessageEscalatesItsStreamPastCongestion(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Filter = func(datagram harness.Datagram) bool { return datagram.Class <= mesh.ClassUrgent }
	s.sendText(0, "other stream", 2)
	s.sendText(0, "routine", 1)
	s.Run(50 * time.Millisecond)
	s.sendMayday(0, 1)
	s.Run(time.Second)
	require.Equal(t, []string{"routine", "mayday"}, s.readBodies(1))
	require.Empty(t, s.readBodies(2))
}

func TestSingleDroneRelaysWithoutAcknowledging(t *testing.T) {
	s := newSwarm(t, 1, 1, 3)
	s.Isolate(mesh.HandheldID(2))
	waiting := s.sendText(0, "absent recipient", 2)
	bodies, last := s.sendNumbered(0, 1, 3)
	s.waitForState(last, Delivered)
	require.Equal(t, bodies, s.readBodies(1))
	require.Equal(t, []State{Queued, Delivered}, s.handhelds[0].states[last])
	require.Equal(t, Queued, s.getStatus(waiting).State)
	require.Contains(t, s.getStatus(waiting).Detail, "second copy")
}

func TestTamperedEnvelopeIsNotDelivered(t *testing.T) {
	for _, recipients := range [][]int{{1}, {1, 2}} {
		s := newSwarm(t, 1, 2, 3)
		var original harness.Datagram
		s.Filter = func(datagram harness.Datagram) bool {
			if getEnvelopeID(datagram) != (ID{}) && datagram.Destination == mesh.HandheldID(1) {
				original = datagram
				return false
			}
			return true
		}
		s.waitForState(s.sendText(0, "original", recipients...), Stored)
		reader := wire.NewReader(original.Payload[1:])
		readOffer(reader) // it is the holder's
		startIndex := len(original.Payload) - reader.GetRemainingBytes()
		urgentFlagIndex := startIndex + 14*(len(recipients)-1)              // a transport hint; the authentic flag is in the content
		for index := startIndex; index < len(original.Payload)-1; index++ { // the last byte is the network's
			tampered := original
			tampered.Payload = bytes.Clone(original.Payload)
			tampered.Payload[index] ^= 2
			if index != urgentFlagIndex {
				s.Deliver(tampered, 0)
			}
		}
		s.Run(50 * time.Millisecond)
		require.Empty(t, s.readBodies(1))
		s.Deliver(original, 0)
		s.Run(50 * time.Millisecond)
		require.Equal(t, []string{"original"}, s.readBodies(1))
	}
}

func TestParseIDInvertsString(t *testing.T) {
	id := ID{mesh.Peer{ID: mesh.HandheldID(12), Incarnation: 0x9f}, 3}
	parsed, err := ParseID(id.String())
	require.NoError(t, err)
	require.Equal(t, id, parsed)
	_, err = ParseID("m-h12-zz-3")
	require.ErrorContains(t, err, "invalid message ID")
}

// FuzzDatagram checks that no datagram panics a node or stops later deliveries between other handhelds.
func FuzzDatagram(f *testing.F) {
	start := func(t testing.TB) *swarm {
		s := newSwarm(t, 1, 2, 3)
		s.sendText(0, "direct", 1)
		s.sendText(0, "team", 1, 2)
		s.sendText(0, "all hands")
		return s
	}
	seeding := start(f)
	seeding.Filter = func(datagram harness.Datagram) bool {
		if getKind(datagram) != 0 {
			f.Add(datagram.Payload)
		}
		return true
	}
	seeding.waitUntilIdle()
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := start(t)
		s.Run(12 * time.Millisecond)
		for _, origin := range []*harness.Node{s.drones[1].Node, s.handhelds[0].Node} {
			for _, destination := range []mesh.NodeID{mesh.DroneID(0), mesh.HandheldID(0), mesh.HandheldID(1)} {
				for _, protocol := range []mesh.Protocol{mesh.ProtocolMessage, mesh.ProtocolDelivery} {
					s.Deliver(harness.Datagram{Origin: origin.Environment.Self, Destination: destination, Protocol: protocol, Payload: payload}, 0)
				}
			}
		}
		s.waitForState(s.sendText(2, "unaffected", 1), Delivered)
	})
}
