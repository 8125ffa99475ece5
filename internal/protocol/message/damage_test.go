package message

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// The restarted sender must neither let a successor overtake the message nor transmit it without content.
func TestStoredMessageSurvivesTheLossOfItsOutboxRecord(t *testing.T) {
	for seed := range uint64(20) {
		s := newSwarm(t, seed, 3, 2)
		s.Isolate(mesh.HandheldID(1))
		ids := []ID{s.sendText(0, "first", 1), s.sendText(0, "second", 1), s.sendText(0, "third", 1)}
		s.waitForState(ids[2], Stored)
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, ids[seed%3].Sequence), Delete: true})
		s.Run(30 * time.Second)
		s.restartHandheld(0, nil)
		s.sendText(0, "fourth", 1)
		s.Run(time.Duration(seed) * 300 * time.Millisecond)
		s.ConnectAll()
		s.waitUntilIdle()
		require.Equal(t, []string{"first", "second", "third", "fourth"}, s.readBodies(1))
	}
}

func TestReaderIsToldOfLostEntriesAndGetsAllOthers(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	_, last := s.sendNumbered(0, 1, 8)
	s.waitForState(last, Delivered)
	entries := s.handhelds[1].ReadInbox(0, 8)
	for index, isDeleted := range map[int]bool{0: true, 2: false, 4: true, 5: true, 7: true} {
		s.handhelds[1].Store.Write(nil, store.Operation{Key: formatKey(deliveryPrefix, entries[index].Cursor), Value: []byte("damaged"), Delete: isDeleted, Archive: true})
	}
	s.Run(2 * time.Second)
	s.restartHandheld(1, nil)
	listEntries := func() (lines []string) {
		for entry, err := range s.handhelds[1].SelectInbox(0, false) {
			if err != nil {
				require.ErrorIs(t, err, store.ErrCorrupt)
				entry.Body = []byte("lost")
			}
			lines = append(lines, string(entry.Body))
		}
		return lines
	}
	expected := []string{"lost", "message 1", "lost", "message 3", "lost", "message 6", "lost"}
	require.Equal(t, expected, listEntries())
	s.waitForState(s.sendMayday(0, 1), Delivered)
	require.Equal(t, append(expected, "mayday"), listEntries())
}

func TestReaderIsToldOfEntriesThatAnEmptiedLogHasLost(t *testing.T) {
	for _, emptiedSuffix := range []string{".segment", ""} {
		s := newSwarm(t, 1, 2, 2)
		_, last := s.sendNumbered(0, 1, 8)
		s.waitForState(last, Delivered)
		s.waitUntilIdle()
		disk := s.handhelds[1].Disk.Clone()
		names, err := disk.List()
		require.NoError(t, err)
		for _, name := range names {
			if strings.HasSuffix(name, emptiedSuffix) {
				require.NoError(t, disk.Remove(name))
				_, err = disk.Open(name)
				require.NoError(t, err)
			}
		}
		s.restartHandheld(1, disk)
		s.waitForState(s.sendMayday(0, 1), Delivered)
		s.Run(3 * time.Second) // the store removes the empty files, so the next run finds no damage
		s.restartHandheld(1, nil)
		require.False(t, s.handhelds[1].Store.HasLostWrites(), s.handhelds[1].Store.GetFault())
		var readErrors []error
		for _, err := range s.handhelds[1].SelectInbox(0, false) {
			readErrors = append(readErrors, err)
		}
		require.GreaterOrEqual(t, len(readErrors), 2, "suffix %q", emptiedSuffix)
		require.Equal(t, []error{store.ErrCorrupt, nil}, readErrors[len(readErrors)-2:], "suffix %q", emptiedSuffix)
	}
}

// unreadableStore fails every read.
type unreadableStore struct{ store.Store }

func (unreadableStore) Get(string) ([]byte, error) { return nil, store.ErrUnreadable }

func (unreadableStore) Read(store.KeyRange) iter.Seq2[store.Record, error] {
	return func(yield func(store.Record, error) bool) { yield(store.Record{}, store.ErrUnreadable) }
}

func TestFailedReadOfABacklogSkipsNoMessage(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.MaxOutboxMessages = 20 })
	s.Isolate(mesh.HandheldID(1))
	var bodies []string
	for number := range 30 {
		bodies = append(bodies, fmt.Sprint(number))
		s.sendText(0, bodies[number], 1, 2)
		s.Run(300 * time.Millisecond)
	}
	s.handhelds[0].outbox.store = unreadableStore{s.handhelds[0].Store}
	s.ConnectAll()
	s.Run(time.Minute)
	require.Less(t, len(s.readBodies(1)), len(bodies))
	s.handhelds[0].outbox.store = s.handhelds[0].Store
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
}

// The outbox record is the only copy of the first message. The inbox has deleted it by the time of the second
// damage, so only its stream cursor keeps a stale sender from delivering it again.
func TestDamagedOutboxRecordAndStreamCursorAreRewrittenFromMemory(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.InboxRetentionMessages = 1 })
	damageAndRestart := func(index int, pattern []byte) {
		require.Positive(t, s.handhelds[index].Disk.DamageBytes(pattern))
		s.Run(3 * time.Second)
		s.restartHandheld(index, nil)
	}
	s.Isolate(mesh.HandheldID(0))
	id := s.sendText(0, "only copy", 1)
	s.waitForState(id, Queued)
	staleDisk := s.handhelds[0].Disk.Clone()
	damageAndRestart(0, []byte("only copy"))
	s.ConnectAll()
	s.waitForState(id, Delivered)
	require.Equal(t, []string{"only copy"}, s.readBodies(1))

	_, newest := s.handhelds[1].GetInboxRange()
	s.handhelds[1].Acknowledge("", newest)
	s.waitForState(s.sendText(2, "other sender", 1), Delivered)
	damageAndRestart(1, appendID(beginRecord(), id))
	_, newest = s.handhelds[1].GetInboxRange()
	s.handhelds[1].Acknowledge("", newest)
	for index := range s.drones {
		s.restartDrone(index, virtual.NewDisk())
	}
	s.restartHandheld(0, staleDisk)
	s.waitForState(id, Delivered)
	require.Equal(t, []string{"other sender"}, s.readBodies(1))
}

func TestDamagedMarkPageIsRewrittenFromMemory(t *testing.T) {
	f := newMarkFixture()
	f.raiseMark(buildMark(0, 7))
	f.syncAndRestart()
	require.Positive(t, f.node.Disk.DamageBytes(f.encodePage(getPageNumber(0))))
	f.world.Run(3 * time.Second)
	f.syncAndRestart()
	f.requireSequence(t, 0, 7)
}

func TestFailedReadOfAnIdempotencyKeySendsNoDuplicate(t *testing.T) {
	s, request := newSwarm(t, 1, 2, 2), buildRequest("once", 1)
	request.IdempotencyKey = "key"
	s.waitForState(s.sendRequest(0, request), Delivered)
	s.handhelds[0].outbox.store = unreadableStore{s.handhelds[0].Store}
	_, err := s.handhelds[0].Send(request)
	require.ErrorIs(t, err, store.ErrUnreadable)
}

// damagedStore reports the record with key as lost.
type damagedStore struct {
	store.Store
	key string
}

func (d damagedStore) Read(keys store.KeyRange) iter.Seq2[store.Record, error] {
	return func(yield func(store.Record, error) bool) {
		d.Store.Read(keys)(func(record store.Record, err error) bool {
			if record.Key == d.key {
				return yield(store.Record{Key: d.key}, store.ErrCorrupt)
			}
			return yield(record, err)
		})
	}
}

// truncatedStore has lost records together with their keys.
type truncatedStore struct{ store.Store }

func (truncatedStore) HasLostWrites() bool { return true }

func TestDamagedCopyLeavesNoUndeliverableSuccessorAndLosesNothingAcknowledged(t *testing.T) {
	for variant := range 8 {
		isAcknowledged, isKeyLost, restartsAlone := variant&1 != 0, variant&2 != 0, variant&4 != 0
		s := newSwarm(t, 1, 3, 2)
		s.Isolate(mesh.HandheldID(1))
		s.Filter = func(d harness.Datagram) bool { return isAcknowledged || d.Protocol != mesh.ProtocolCustody }
		bodies, last := s.sendNumbered(0, 1, 12)
		s.waitUntil("a drone has synced all", func() bool {
			return slices.ContainsFunc(s.listHolders(last), func(index int) bool { return s.hasSynced(mesh.DroneID(index), last) })
		})
		if isAcknowledged {
			s.waitForState(last, Stored)
		} else {
			bodies = bodies[:2]
		}
		s.handhelds[0].Crash()
		index, key := s.listHolders(last)[0], "custody/"+ID{last.Sender, 3}.String()
		node := restartNode(s.drones[index].Node, nil)
		if isKeyLost {
			node.Store.Write(nil, store.Operation{Key: key, Delete: true})
			node.Store = truncatedStore{node.Store}
		} else {
			node.Store = damagedStore{node.Store, key}
		}
		s.drones[index] = s.startDrone(node)
		if restartsAlone {
			s.Filter = func(d harness.Datagram) bool { return d.Origin.ID != mesh.DroneID(index) }
			s.Run(2 * time.Second)
			s.restartDrone(index, nil)
		}
		s.Filter = nil
		s.Run(5 * time.Second)
		s.ConnectAll()
		s.waitUntilIdle()
		require.Equal(t, bodies, s.readBodies(1))
	}
}

// A message that left before its sender's sync would be delivered again under the ID of the retry.
func TestRetryAfterACrashAtAnyStepDeliversOneMessage(t *testing.T) {
	for step := range 20 {
		s, request := newSwarm(t, uint64(step), 2, 2), buildRequest("once", 1)
		request.IdempotencyKey = "key"
		s.sendRequest(0, request)
		s.Run(time.Duration(step) * mesh.TickInterval)
		s.restartHandheld(0, nil)
		id := s.sendRequest(0, request)
		s.waitUntilIdle()
		inbox := s.handhelds[1].ReadInbox(0, 10)
		require.Len(t, inbox, 1)
		require.Equal(t, id, inbox[0].ID)
	}
}

func TestFullInboxWhoseEntriesAreLostAcceptsMessagesAgain(t *testing.T) {
	s := newSwarm(t, 1, 2, 2, func(s *swarm) { s.tuning.InboxRetentionMessages = 4 })
	bodies, last := s.sendNumbered(0, 1, 8)
	s.Run(time.Second)
	for _, entry := range s.handhelds[1].ReadInbox(0, 8) {
		s.handhelds[1].Store.Write(nil, store.Operation{Key: formatKey(deliveryPrefix, entry.Cursor), Delete: true, Archive: true})
	}
	s.waitForState(last, Delivered)
	require.Equal(t, bodies[4:], s.readBodies(1))
}

// Every message keeps one intact copy.
func TestDamageToDifferentCopiesOnBothDronesLosesNothing(t *testing.T) {
	for _, droneCount := range []int{2, 4} {
		for _, sequences := range [][]uint64{{3, 7}, {3, 4}, {4, 3}} {
			s := newSwarm(t, 1, droneCount, 2)
			s.Isolate(mesh.HandheldID(1))
			bodies, last := s.sendNumbered(0, 1, 12)
			s.waitForState(last, Stored)
			s.handhelds[0].Crash()
			for rank, index := range s.listHolders(last) {
				node := restartNode(s.drones[index].Node, nil)
				node.Store = damagedStore{node.Store, "custody/" + ID{last.Sender, sequences[rank]}.String()}
				s.drones[index] = s.startDrone(node)
			}
			s.Run(10 * time.Second)
			s.ConnectAll()
			s.waitUntilIdle()
			require.Equal(t, bodies, s.readBodies(1))
		}
	}
}
