package message

import (
	"bytes"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// newBacklogSwarm has sent team messages until the absent handheld 1 has a backlog.
func newBacklogSwarm(t *testing.T) *swarm {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.MaxOutboxMessages = 20 })
	s.Isolate(mesh.HandheldID(1))
	for number := range 30 {
		s.sendText(0, fmt.Sprint("team ", number), 1, 2)
		s.Run(300 * time.Millisecond)
	}
	return s
}

// enableNotices makes handheld 0 send itself a notice with the body of the latest abandoned message that is not "internal".
func (s *swarm) enableNotices() {
	s.handhelds[0].SetNoticeBuilder(func(abandoned Status, recipient mesh.NodeID) (Request, bool) {
		notice := buildRequest("missed "+string(abandoned.Body), 0)
		notice.IdempotencyKey = "notice " + recipient.String()
		return notice, string(abandoned.Body) != "internal"
	})
}

func TestBacklogMessageThatOnlyRevokedRecipientsMissedIsRejected(t *testing.T) {
	s := newBacklogSwarm(t)
	ids := []ID{s.sendText(0, "direct", 1), s.sendMayday(0, 1), s.sendMayday(0, 0, 1)}
	s.Run(2 * time.Second)
	s.applyRevocation(1, s.handhelds[0].port)
	s.Run(3 * time.Second)
	for _, id := range ids {
		require.Equal(t, Rejected, s.getStatus(id).State)
	}
}

func TestBacklogOfARevokedSenderIsRejected(t *testing.T) {
	s := newBacklogSwarm(t)
	id := s.sendMayday(0, 1)
	s.Run(2 * time.Second)
	s.applyRevocation(0, s.handhelds[0].port)
	require.Equal(t, ErrRevoked.Error(), s.waitForState(id, Rejected).Detail)
}

func TestMessageThatWasDeliveredBeforeTheRevocationReadsDelivered(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	id := s.sendText(0, "text", 1)
	s.waitForState(id, Stored)
	s.Run(time.Second)
	s.Isolate(mesh.HandheldID(0))
	s.Connect(mesh.HandheldID(1), mesh.DroneID(0))
	s.waitUntil("the copies are released", func() bool { return len(s.listHolders(id)) == 0 })
	s.applyRevocation(1, s.handhelds[0].port)
	s.Run(10 * time.Second)
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []any{Delivered, 1}, []any{s.getStatus(id).State, s.getStatus(id).RecipientCount})
}

func TestNoticeNamesTheLatestMessageOfABacklogOnce(t *testing.T) {
	for crashStep := range 8 {
		s := newBacklogSwarm(t)
		s.sendText(0, "internal", 1)
		s.Run(time.Second)
		for range 2 {
			s.restartHandheld(0, nil)
			s.enableNotices()
			s.applyRevocation(1, s.handhelds[0].port)
			s.Run(time.Duration(crashStep) * mesh.TickInterval)
		}
		s.Run(5 * time.Second)
		require.Equal(t, []string{"missed team 29"}, s.readBodies(0))
	}
}

func TestNoticeIsSentAlthoughTheOutboxAndTheDiskRefuseMessages(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.MaxOutboxMessages = 20 })
	s.Isolate(mesh.HandheldID(1))
	s.Isolate(mesh.HandheldID(2))
	s.enableNotices()
	s.sendText(0, "order", 1)
	s.sendText(0, "internal", 1)
	urgent := buildRequest("urgent", 2)
	urgent.Urgent = true
	s.fillOutbox(0, urgent)
	s.Run(time.Second)
	sender := s.handhelds[0]
	sender.outbox.store = fullStore{sender.Store}
	s.applyRevocation(1, sender.port)
	s.Run(3 * time.Second)
	sender.outbox.store = sender.Store
	s.Run(3 * time.Second)
	require.Equal(t, []string{"missed order"}, s.readBodies(0))
}

func TestPowerCutTakesBackNoStateThatWasShown(t *testing.T) {
	for name, start := range map[string]func() (*swarm, ID, State){
		"stored": func() (*swarm, ID, State) {
			s := newSwarm(t, 1, 2, 2)
			s.Isolate(mesh.HandheldID(1))
			return s, s.sendText(0, "text", 1), Stored
		},
		"delivered": func() (*swarm, ID, State) {
			s := newSwarm(t, 1, 2, 2)
			return s, s.sendText(0, "text", 1), Delivered
		},
		"from a backlog": func() (*swarm, ID, State) {
			s := newBacklogSwarm(t)
			id := s.sendText(0, "text", 1)
			s.sendText(0, strings.Repeat("x", MaxBodyBytes), 1)
			s.ConnectAll()
			return s, id, Delivered
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, id, state := start()
			s.waitForState(id, state)
			s.Isolate(mesh.HandheldID(0))
			s.restartHandheld(0, nil)
			require.Equal(t, state, s.getStatus(id).State)
		})
	}
}

// copyingStore returns each record in memory of its own, as a read from the archive's files does.
type copyingStore struct{ store.Store }

func (c copyingStore) Read(keys store.KeyRange) iter.Seq2[store.Record, error] {
	return func(yield func(store.Record, error) bool) {
		for record, err := range c.Store.Read(keys) {
			if !yield(store.Record{Key: record.Key, Value: bytes.Clone(record.Value)}, err) {
				return
			}
		}
	}
}

func TestBacklogsOfAbsentRecipientsKeepNoContentInMemory(t *testing.T) {
	const memberCount, messageCount = 12, 60
	s := newSwarm(t, 1, 2, memberCount+2, func(s *swarm) { s.tuning.MaxOutboxMessages = 20 })
	team := []int{1}
	for index := 2; index < memberCount+2; index++ {
		team = append(team, index)
		s.Isolate(mesh.HandheldID(index))
	}
	for range messageCount {
		s.sendText(0, strings.Repeat("x", 40_000), team...)
		s.Run(300 * time.Millisecond)
	}
	s.Run(10 * time.Second)
	box := s.handhelds[0].outbox
	box.store = copyingStore{box.store}
	var lastOpen ID
	for _, m := range box.open.All() {
		lastOpen = m.id
	}
	initialBytes := measureHeapBytes()
	for _, index := range team[1:] { // each has returned briefly, and got the messages before its backlog
		s.handhelds[0].sender.dispatcher.applyReceipt(streamID{lastOpen.Sender, mesh.HandheldID(index)}, span{0, lastOpen.Sequence})
	}
	s.Run(time.Second)
	require.Less(t, measureHeapBytes()-initialBytes, 3<<20)
	require.Equal(t, memberCount, s.handhelds[0].GetOpenCount())
}

func TestBacklogSkipsAnAnnouncedMessageWhoseRecordIsLost(t *testing.T) {
	s := newBacklogSwarm(t)
	lost, last := s.sendText(0, strings.Repeat("x", MaxBodyBytes), 1), s.sendText(0, "last", 1)
	s.ConnectAll()
	sender := s.handhelds[0]
	s.waitUntil("the message is announced", func() bool { return sender.sender.dispatcher.findTask(mesh.HandheldID(1), lost) != nil })
	sender.Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, lost.Sequence), Value: []byte("damaged"), Archive: true})
	s.waitForState(last, Delivered)
}

func TestRevokedRecipientsOfManyMessagesToAllHandsCostOneNoticeEach(t *testing.T) {
	const enrolledCount, presentCount, messageCount = 23, 3, 30
	s := newLargeMissionSwarm(t, enrolledCount, presentCount)
	builtCount := 0
	s.handhelds[0].SetNoticeBuilder(func(_ Status, recipient mesh.NodeID) (Request, bool) {
		builtCount++
		notice := buildRequest("missed", 0)
		notice.IdempotencyKey = "notice " + recipient.String()
		return notice, true
	})
	var ids []ID
	for range messageCount {
		ids = append(ids, s.sendMayday(0))
	}
	s.Run(2 * time.Second)
	for index := presentCount; index < enrolledCount; index++ {
		s.applyRevocation(index, s.handhelds[0].port)
	}
	for _, id := range ids {
		require.Len(t, s.waitForState(id, Delivered).Revoked, enrolledCount-presentCount)
	}
	require.Equal(t, enrolledCount-presentCount, builtCount)
	s.Run(2 * time.Second)
	require.Len(t, s.readBodies(0), enrolledCount-presentCount)
}
