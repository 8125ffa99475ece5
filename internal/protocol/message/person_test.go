package message

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func buildPhoneRequest(phone, body string, recipientIndices ...int) Request {
	request := buildRequest(body, recipientIndices...)
	request.SenderPhone = phone
	return request
}

func TestEachPersonHasTheirOwnOrderAcrossARestart(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	delayed := s.sendRequest(0, buildPhoneRequest("Anna", "Anna 1", 1))
	s.Filter = func(d harness.Datagram) bool { return getEnvelopeID(d) != delayed }
	s.sendRequest(0, buildPhoneRequest("Ben", "Ben 1", 1))
	s.waitForState(s.sendText(0, "owner", 1), Delivered)
	s.restartHandheld(0, nil)
	s.sendRequest(0, buildPhoneRequest("Anna", "Anna 2"))
	s.sendRequest(0, buildPhoneRequest("Ben", "Ben 2"))
	s.Run(time.Second)
	require.ElementsMatch(t, []string{"Ben 1", "owner", "Ben 2"}, s.readBodies(1))
	s.Filter = nil
	s.waitUntilIdle()
	require.Equal(t, []string{"Anna 1", "Anna 2"}, s.readBodies(1)[3:])
}

func TestOnePhoneCannotTakeTheOutboxOfTheOthers(t *testing.T) {
	const handheldCount = 40
	s := newSwarm(t, 1, 2, handheldCount, func(s *swarm) { s.tuning.MaxOutboxMessages = 128 })
	for recipient := 1; recipient < handheldCount; recipient++ {
		s.fillOutbox(0, buildPhoneRequest("Anna", "flood", recipient))
	}
	s.sendRequest(0, buildPhoneRequest("Ben", "Ben", 1))
	s.sendText(0, "owner", 1)
	urgent := buildPhoneRequest("Anna", "urgent flood", 1)
	urgent.Urgent = true
	s.fillOutbox(0, urgent)
	s.sendMayday(0, 1)
}

func TestOpenMessagesOfAnEarlierReleaseKeepTheirSharedOrder(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	var ids []ID
	for index, phone := range []string{"Anna", "", "Ben"} {
		ids = append(ids, ID{mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 7}, uint64(index + 1)})
		record := appendRanges(appendID(beginRecord(), ids[index]).Text("key "+phone), []mesh.NodeID{mesh.HandheldID(1)})
		record = appendContent(record, Content{SenderPhone: phone, Body: []byte("old " + phone)}, time.UnixMilli(1))
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(legacyRequestPrefix, ids[index].Sequence), Value: record})
	}
	s.Run(2 * time.Second)
	s.Filter = func(d harness.Datagram) bool { return getEnvelopeID(d) != ids[0] }
	s.restartHandheld(0, nil)
	s.restartHandheld(0, nil) // before the migration is synced
	repeated := buildPhoneRequest("Anna", "old Anna", 1)
	repeated.IdempotencyKey = "key Anna"
	require.Equal(t, ids[0], s.sendRequest(0, repeated))
	s.sendRequest(0, buildPhoneRequest("Anna", "new Anna", 1))
	s.Run(5 * time.Second)
	s.restartHandheld(0, nil)
	s.Filter = nil
	s.waitUntilIdle()
	require.Equal(t, []string{"old Anna", "old ", "old Ben", "new Anna"}, s.readBodies(1))
	require.Empty(t, slices.Collect(readResident(s.handhelds[0].Store, legacyRequestPrefix)))
}

func TestAbsentTeamMateNeverStopsTheOthersAndGetsEverythingLater(t *testing.T) {
	for _, recipients := range [][]int{{1, 2}, {0, 1, 2}, nil} {
		s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.MaxOutboxMessages = 20 })
		s.Isolate(mesh.HandheldID(1))
		s.waitForRun(0)
		var bodies []string
		var last ID
		for number := range 1500 {
			bodies = append(bodies, fmt.Sprint(number))
			last = s.sendText(0, bodies[number], recipients...)
			s.Run(30 * time.Millisecond)
			require.EqualValues(t, number+1, s.handhelds[2].Environment.Counters["message_delivered"])
			s.waitUntil("the receipt has arrived", func() bool { return len(s.getStatus(last).Undelivered) == 1 })
			if number == 700 {
				s.restartHandheld(0, nil)
				s.waitForRun(0)
			}
		}
		s.Run(3 * time.Second)
		require.Less(t, s.handhelds[0].outbox.open.Len()+s.handhelds[0].outbox.finished.Len(), 20)
		require.Equal(t, []any{Queued, []mesh.NodeID{mesh.HandheldID(1)}}, []any{s.getStatus(last).State, s.getStatus(last).Undelivered})
		s.sendMayday(0, 1)
		s.ConnectAll()
		s.waitUntilIdle()
		require.Equal(t, append(bodies, "mayday"), s.readBodies(1))
		require.Equal(t, []State{Queued, Delivered}, s.handhelds[0].states[last])
		s.waitForState(s.sendText(0, "accepted again", 1), Delivered)
	}
}

func TestRevocationEndsABacklog(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.MaxOutboxMessages = 20 })
	s.Isolate(mesh.HandheldID(1))
	var last ID
	for range 30 {
		last = s.sendText(0, "team", 1, 2)
		s.Run(300 * time.Millisecond)
	}
	s.applyRevocation(1, s.handhelds[0].port, s.drones[0].port, s.drones[1].port)
	s.waitUntilIdle()
	require.Equal(t, []any{Delivered, []mesh.NodeID{mesh.HandheldID(1)}}, []any{s.getStatus(last).State, s.getStatus(last).Revoked})
}

func TestLargeTeamGetsItsMessagesInOrderWithoutTheSender(t *testing.T) {
	for _, teamSize := range []int{70, maxSealedSlots, 300} {
		s := newSwarm(t, 1, 2, teamSize+2)
		var team []int
		for index := range teamSize {
			team = append(team, index+1)
		}
		large := strings.Repeat("x", MaxBodyBytes)
		s.sendText(0, large, team...)
		second := s.sendText(0, "second", team...)
		s.waitUntil("both are stored", func() bool { return slices.Contains(s.handhelds[0].states[second], Stored) })
		s.handhelds[0].Crash()
		s.Run(500 * time.Millisecond)
		for _, index := range team {
			require.Equal(t, []string{large, "second"}, s.readBodies(index))
		}
		require.Empty(t, s.readBodies(teamSize+1))
	}
}

func TestUnreadMessagesOfOnePersonLeaveTheInboxOpenToTheOthers(t *testing.T) {
	const limitBytes = 2 << 20
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.InboxRetentionBytes = limitBytes })
	restartRecipient := func() {
		s.restartHandheld(1, nil)
		s.handhelds[1].SetReaders(func(entry Delivery) []string {
			if len(entry.RecipientPhones) == 0 {
				return []string{"Anna", "Ben"}
			}
			return []string{entry.RecipientPhones[0].Callsign}
		})
	}
	sendTo := func(senderIndex int, callsign string, sizeBytes int) ID {
		request := buildRequest(strings.Repeat("x", sizeBytes), 1)
		request.RecipientPhones = []Phone{{mesh.HandheldID(1), callsign}}
		return s.sendRequest(senderIndex, request)
	}
	restartRecipient()
	for range 400 {
		sendTo(0, "Anna", 30_000)
	}
	s.Run(30 * time.Second)
	retained := s.handhelds[1].inbox.retained
	require.InDelta(t, limitBytes, retained.sizeBytes, limitBytes/32)
	restartRecipient()
	s.Run(30 * time.Second)
	s.Filter = func(d harness.Datagram) bool {
		require.NotEqual(t, kindDeliver, getKind(d), "a message that does not fit is requested again")
		return true
	}
	s.Run(time.Minute)
	s.Filter = nil
	require.Equal(t, retained, s.handhelds[1].inbox.retained)

	acknowledgeAll := func(reader string) {
		_, newest := s.handhelds[1].GetInboxRange()
		s.handhelds[1].Acknowledge(reader, newest)
	}
	for number := range 200 {
		id := sendTo(2, "Ben", 100+number%2*30_000)
		require.True(t, s.RunUntil(time.Second, func() bool { return s.getStatus(id).State == Delivered }), "message %d", number)
		acknowledgeAll("Ben")
	}
	require.Contains(t, s.handhelds[1].Environment.Faults[inboxFault], "Anna")
	s.waitUntil("Anna has all her messages", func() bool {
		acknowledgeAll("Anna")
		return s.handhelds[0].GetOpenCount() == 0
	})
}
