package message

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// writeLegacyRequest stores an open message of handheld 0 as formats 1 and 2 did.
func (s *swarm) writeLegacyRequest(sequence uint64, request Request) ID {
	id := ID{mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 7}, sequence}
	record := appendRanges(appendID(beginRecord(), id).Text(request.IdempotencyKey), request.Recipients)
	s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(legacyRequestPrefix, sequence), Value: appendContent(record, request.Content, time.UnixMilli(1))})
	return id
}

func TestPhoneKeepsTheOwnersOrderWhileABacklogHasItsMessage(t *testing.T) {
	s := newSwarm(t, 1, 2, 4, func(s *swarm) { s.tuning.MaxOutboxMessages = 20 })
	old := s.writeLegacyRequest(1, buildPhoneRequest("Anna", "old", 2))
	s.Run(2 * time.Second)
	s.restartHandheld(0, nil)
	s.Isolate(mesh.HandheldID(1))
	for range 30 {
		s.sendText(0, "team", 1, 3)
		s.Run(100 * time.Millisecond)
	}
	first := s.sendRequest(0, buildPhoneRequest("Anna", "first", 1))
	s.waitForState(old, Delivered)
	s.Run(2 * time.Second)
	s.restartHandheld(0, nil)
	s.sendRequest(0, buildPhoneRequest("Anna", "second", 1))
	s.Filter = func(d harness.Datagram) bool { return getEnvelopeID(d) != first }
	s.ConnectAll()
	s.Run(time.Minute)
	s.Filter = nil
	s.waitUntilIdle()
	require.Equal(t, []string{"first", "second"}, s.readBodies(1)[30:])

	s.Run(2 * time.Second)
	s.restartHandheld(0, nil)
	require.NotEqual(t, s.sendText(0, "owner", 1).Sender, s.sendRequest(0, buildPhoneRequest("Anna", "third", 1)).Sender)
}

func TestRepeatedRequestMatchesARecordWithoutChannel(t *testing.T) {
	s, request := newSwarm(t, 1, 2, 3), buildRequest("text", 1, 2)
	request.IdempotencyKey = "key"
	id := s.writeLegacyRequest(1, request)
	s.Run(2 * time.Second)
	s.restartHandheld(0, nil)
	request.Channel, request.Address = "team:red", "team,command-post"
	require.Equal(t, id, s.sendRequest(0, request))
	request.Recipients = request.Recipients[:1]
	_, err := s.handhelds[0].Send(request)
	require.ErrorIs(t, err, ErrKeyConflict)
}

func TestRecordWithOnlyACountNamesItsRevokedRecipients(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	m := &outgoing{Request: buildRequest("text", 1, 2), progress: progress{id: ID{s.handhelds[0].Environment.Self, 1}, state: Delivered, revokedCount: 1}}
	m.setRecipients(m.Recipients, nil)
	s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, 1), Value: m.encode(), Archive: true})
	s.applyRevocation(2, s.handhelds[0].port)
	require.Equal(t, []mesh.NodeID{mesh.HandheldID(2)}, s.getStatus(m.id).Revoked)
}

func TestMigrationKeepsMoreInboxEntriesThanTheStoreQueues(t *testing.T) {
	const entryCount = 38_000
	s, body := newSwarm(t, 1, 2, 2), make([]byte, 1750)
	for number := range uint64(entryCount) {
		id := ID{mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 7}, number + 1}
		record := encodeDelivery(Delivery{Cursor: 500 + number, ID: id, Content: Content{Body: body}}, false).Value
		s.handhelds[1].Store.Write(nil, store.Operation{Key: formatKey(legacyDeliveryPrefix, 500+number), Value: record})
		if number%1000 == 999 {
			s.Run(time.Second)
		}
	}
	s.restartHandheld(1, nil)
	require.Equal(t, entryCount, len(s.readBodies(1)))
}

func TestMigrationOnAFullDiskFailsAndLaterKeepsEveryKey(t *testing.T) {
	const messageCount = 3000
	s := newSwarm(t, 1, 2, 2)
	buildNumbered := func(sequence uint64) Request { return buildKeyedRequest(fmt.Sprintf("%0100d", sequence)) }
	var ids []ID
	for sequence := range uint64(messageCount) {
		ids = append(ids, s.writeLegacyRequest(sequence+1, buildNumbered(sequence+1)))
	}
	s.fillDisk(0)
	node := s.handhelds[0].Restart()
	require.ErrorIs(t, migrateEndpoint(node.Store), store.ErrFull)
	node.Disk.LimitBytes = 0
	s.handhelds[0] = s.startHandheld(node.Restart())
	for _, id := range ids {
		require.Equal(t, id, s.sendRequest(0, buildNumbered(id.Sequence)))
	}
}

func TestMigrationAddsTheKeyOfAMessageThatWasArchivedWithoutIt(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	m := &outgoing{Request: buildKeyedRequest("key"), progress: progress{state: Delivered}}
	m.id = s.writeLegacyRequest(1, m.Request)
	m.setRecipients(m.Recipients, nil)
	s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, 1), Value: m.encode(), Archive: true})
	s.Run(2 * time.Second)
	s.restartHandheld(0, nil)
	require.Equal(t, m.id, s.sendRequest(0, m.Request))
	require.Equal(t, Delivered, s.getStatus(m.id).State)
}
