package message

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

func TestFullInboxDeletesNothingUnreadAndTakesUrgentMessages(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.InboxRetentionMessages = 4 })
	recipient := s.handhelds[1]
	s.waitForState(s.sendMayday(2, 1), Delivered)
	bodies, last := s.sendNumbered(0, 1, 10)
	s.Run(20 * time.Second)
	require.Equal(t, append([]string{"mayday"}, bodies[:3]...), s.readBodies(1))
	require.Equal(t, Stored, s.getStatus(last).State)
	require.Contains(t, recipient.Environment.Faults[inboxFault], "4 messages")

	s.sendMayday(2, 1)
	s.Run(100 * time.Millisecond)
	require.Len(t, s.readBodies(1), 5)

	recipient.Acknowledge("", recipient.ReadInbox(0, 3)[2].Cursor)
	s.Run(20 * time.Second)
	require.Equal(t, []string{bodies[2], "mayday", bodies[3], bodies[4]}, s.readBodies(1))

	// The sender's own mayday must not overtake its earlier messages, so it takes them along.
	s.sendMayday(0, 1)
	s.Run(300 * time.Millisecond)
	require.Equal(t, slices.Concat(bodies[2:3], []string{"mayday"}, bodies[3:], []string{"mayday"}), s.readBodies(1))
}

func TestInboxLeavesPartOfTheStoreToOthers(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.CapacityBytes = 1 << 20
	s.restartHandheld(1, virtual.NewDisk())
	for range 40 {
		s.sendText(0, strings.Repeat("x", 40_000), 1)
	}
	s.Run(20 * time.Second)
	require.InDelta(t, 17, len(s.readBodies(1)), 4)
	s.waitForState(s.sendText(1, "reply", 0), Delivered)
}

func TestReadEntriesAreDeletedOnceAndReportedAsAGap(t *testing.T) {
	s := newSwarm(t, 1, 2, 2, func(s *swarm) { s.tuning = Tuning{InboxRetentionMessages: 4, SentRetentionMessages: 3} })
	var replay harness.Datagram
	s.Filter = func(datagram harness.Datagram) bool {
		if getEnvelopeID(datagram).Sequence == 1 {
			replay = datagram
		}
		return true
	}
	s.handhelds[1].ObserveInbox(func(delivery Delivery) { s.handhelds[1].Acknowledge("", delivery.Cursor) })
	bodies, _ := s.sendNumbered(0, 1, 10)
	s.waitUntilIdle()
	s.Run(2 * time.Second)
	s.restartHandheld(0, nil)
	s.restartHandheld(1, nil)
	s.Deliver(replay, 0) // long after its inbox entry was deleted
	s.Run(time.Second)

	require.Equal(t, bodies[6:], s.readBodies(1))
	recipient := s.handhelds[1]
	inbox := recipient.ReadInbox(0, 10)
	evicted, newest := recipient.GetInboxRange()
	require.Equal(t, []uint64{inbox[0].Cursor - 1, inbox[3].Cursor, inbox[3].Cursor}, []uint64{evicted, newest, recipient.GetReadCursor("")})
	cursor, hasGap := recipient.ResolveCursor("", evicted-1)
	require.Equal(t, []any{evicted - 1, true}, []any{cursor, hasGap})
	history := s.listSent(0)
	require.Len(t, history, 3)
	require.Greater(t, history[0].ID.Sequence, history[1].ID.Sequence)
	require.Equal(t, Delivered, history[0].State)
}

func TestKeysAndStatusesLastAndLeaveMemory(t *testing.T) {
	const messageCount = 1500
	s := newSwarm(t, 1, 2, 2)
	var requests []Request
	var ids []ID
	for number := range messageCount {
		request := buildRequest(fmt.Sprint(number), 1)
		request.IdempotencyKey = fmt.Sprint("key ", number)
		requests, ids = append(requests, request), append(ids, s.sendRequest(0, request))
	}
	s.waitUntilIdle()
	s.Run(10 * time.Second)
	box := s.handhelds[0].outbox
	require.Zero(t, box.finished.Len()+len(box.byLane)+len(box.byStream))
	require.Len(t, slices.Collect(readResident(box.store, "")), 3, "only the records of the run are resident")
	s.restartHandheld(0, nil)

	require.Equal(t, ids[0], s.sendRequest(0, requests[0]))
	require.Equal(t, Delivered, s.getStatus(ids[0]).State)
	requests[0].Body = []byte("different")
	_, err := s.handhelds[0].Send(requests[0])
	require.ErrorIs(t, err, ErrKeyConflict)
	newest := s.sendText(0, "new", 1)
	require.EqualValues(t, messageCount+1, newest.Sequence)
	page := s.listSent(0)
	require.Len(t, page, messageCount+1)
	require.Equal(t, []ID{newest, ids[messageCount-1], ids[0]}, []ID{page[0].ID, page[1].ID, page[messageCount].ID})
}

func TestCursorAheadOfARolledBackInboxRepeatsAndHidesNothing(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour} {
		s := newSwarm(t, 1, 2, 2)
		s.waitForState(s.sendText(0, "kept", 1), Delivered)
		staleDisk := s.handhelds[1].Disk.Clone()
		s.waitForState(s.sendText(0, "lost", 1), Delivered)
		s.waitUntilIdle()
		_, saved := s.handhelds[1].GetInboxRange()
		node := restartNode(s.handhelds[1].Node, staleDisk)
		node.Process.SetSkew(clockOffset, 0)
		s.handhelds[1] = s.startHandheld(node)
		readNew := func() []Delivery {
			cursor, hasGap := s.handhelds[1].ResolveCursor("", saved)
			require.True(t, hasGap)
			return s.handhelds[1].ReadInbox(cursor, 10)
		}
		require.Empty(t, readNew())
		bodies, last := s.sendNumbered(0, 1, 3)
		s.waitForState(last, Delivered)
		require.Len(t, readNew(), len(bodies))
	}
}

// readAfterDiskChange reads a message on a disk that is then lost, with a clock that is wrong by lostOffset. It then delivers three
// messages in each run on a backup or an empty disk, and returns how many entries follow the reader's cursor.
func readAfterDiskChange(t *testing.T, isWiped bool, lostOffset time.Duration, runOffsets ...time.Duration) int {
	s := newSwarm(t, 1, 2, 2)
	runRecipient := func(disk *virtual.Disk, clockOffset time.Duration, messageCount int) {
		node := restartNode(s.handhelds[1].Node, disk)
		node.Process.SetSkew(clockOffset, 0)
		s.handhelds[1] = s.startHandheld(node)
		_, last := s.sendNumbered(0, 1, messageCount)
		s.waitForState(last, Delivered)
		s.waitUntilIdle()
		s.Run(5 * time.Second)
	}
	runRecipient(s.handhelds[1].Disk, 0, 1)
	s.acknowledgeInbox(1)
	s.Run(5 * time.Minute)
	disk := s.handhelds[1].Disk.Clone()
	if isWiped {
		disk = virtual.NewDisk()
	}
	runRecipient(s.handhelds[1].Disk, lostOffset, 2)
	_, saved := s.handhelds[1].GetInboxRange()
	for _, offset := range runOffsets {
		runRecipient(disk, offset, 3)
	}
	cursor, hasGap := s.handhelds[1].ResolveCursor("", saved)
	require.True(t, hasGap)
	return len(s.handhelds[1].ReadInbox(cursor, 100))
}

func TestSlowClockHidesNoEntryFromTheCursorOfALostDisk(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		for _, offset := range []time.Duration{-time.Hour, -3 * time.Minute} { // before and after the backup's newest cursor
			t.Run(fmt.Sprint("isWiped=", isWiped, ",offset=", offset), func(t *testing.T) {
				require.Equal(t, 3, readAfterDiskChange(t, isWiped, offset, offset))
				require.Equal(t, 6, readAfterDiskChange(t, isWiped, 0, offset, 0))
				require.Equal(t, 6, readAfterDiskChange(t, isWiped, 0, offset, offset))
				require.Equal(t, 6, readAfterDiskChange(t, isWiped, 0, 0, 0))
			})
		}
	}
}

func TestOwnMessagesAndFastSendersMisplaceNoCursorOfALostDisk(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	restartRecipient := func(disk *virtual.Disk, clockOffset time.Duration, senders ...int) (lastCursor uint64) {
		s.Run(5 * time.Minute)
		node := restartNode(s.handhelds[1].Node, disk)
		node.Process.SetSkew(clockOffset, 0)
		s.handhelds[1] = s.startHandheld(node)
		for _, sender := range senders {
			s.waitForState(s.sendText(sender, "text", 1), Delivered)
		}
		s.waitUntilIdle()
		_, lastCursor = s.handhelds[1].GetInboxRange()
		return lastCursor
	}
	countAfter := func(saved uint64) int {
		cursor, _ := s.handhelds[1].ResolveCursor("", saved)
		return len(s.handhelds[1].ReadInbox(cursor, 100))
	}
	s.handhelds[0].Process.SetSkew(90*time.Second, 0)
	restartRecipient(nil, 0, 0, 0)
	s.acknowledgeInbox(1)
	backup := s.handhelds[1].Disk.Clone()
	saved := restartRecipient(nil, 0, 0)
	restartRecipient(backup, 0, 0)
	assert.Equal(t, 1, countAfter(saved), "the only sender's clock is fast")

	restartRecipient(virtual.NewDisk(), -time.Hour, 0, 1, 1)
	restartRecipient(nil, 0, 0)
	assert.Equal(t, 4, countAfter(saved), "most messages of the slow run are the handheld's own")
}

func TestSlowRunWithOnlyADelayedMessageHidesNothingFromALostCursor(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	restartRecipient := func(disk *virtual.Disk, clockOffset time.Duration) {
		s.Run(5 * time.Minute)
		node := restartNode(s.handhelds[1].Node, disk)
		node.Process.SetSkew(clockOffset, 0)
		s.handhelds[1] = s.startHandheld(node)
	}
	s.Isolate(mesh.HandheldID(0))
	delayed := s.sendText(0, "delayed", 1)
	restartRecipient(nil, 0)
	s.waitForState(s.sendText(2, "read", 1), Delivered)
	_, saved := s.handhelds[1].GetInboxRange()
	restartRecipient(virtual.NewDisk(), -time.Hour)
	s.ConnectAll()
	s.waitForState(delayed, Delivered)
	restartRecipient(nil, 0)
	cursor, _ := s.handhelds[1].ResolveCursor("", saved)
	require.Len(t, s.handhelds[1].ReadInbox(cursor, 100), 1)
}

func TestCursorOfAFastClockHidesNoEntryAfterARestore(t *testing.T) {
	require.Equal(t, 6, readAfterDiskChange(t, false, time.Hour, 0, 0))
}

func TestInboxOfAnEarlierReleaseMovesToTheArchiveWholeDespiteACrash(t *testing.T) {
	const entryCount = 100
	for crashStep := range 8 {
		s := newSwarm(t, uint64(crashStep), 2, 2)
		var bodies []string
		for number := range uint64(entryCount) {
			bodies = append(bodies, fmt.Sprint(number, strings.Repeat("x", 40_000)))
			id := ID{mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 7}, number + 1}
			record := encodeDelivery(Delivery{Cursor: 500 + number, ID: id, Content: Content{Body: []byte(bodies[number])}}, false).Value
			record = record[:len(record)-2] // the distance to the previous cursor is new
			s.handhelds[1].Store.Write(nil, store.Operation{Key: formatKey(legacyDeliveryPrefix, 500+number), Value: record})
		}
		s.Run(2 * time.Second)
		s.restartHandheld(1, nil)
		s.Run(time.Duration(crashStep) * 3 * mesh.TickInterval)
		require.Equal(t, bodies, s.readBodies(1))
		s.restartHandheld(1, nil)
		s.waitForState(s.sendText(0, "new", 1), Delivered)
		s.Run(time.Second)
		require.Equal(t, append(bodies, "new"), s.readBodies(1))
		require.Empty(t, slices.Collect(readResident(s.handhelds[1].Store, legacyDeliveryPrefix)))
		require.Equal(t, entryCount+1, s.handhelds[1].inbox.retained.messageCount)
	}
}

func TestEntryIsDeletedOnlyAfterAllItsReadersAcknowledgeIt(t *testing.T) {
	s := newSwarm(t, 1, 2, 2, func(s *swarm) { s.tuning.InboxRetentionMessages = 3 })
	recipient := s.handhelds[1]
	recipient.SetReaders(func(entry Delivery) []string { return strings.Fields(string(entry.Body)) })
	for _, readers := range []string{"Anna Ben", "Ben", "Anna", "fourth", "fifth", "sixth"} {
		s.sendText(0, readers, 1)
	}
	s.Run(time.Second)
	_, third := recipient.GetInboxRange()
	recipient.Acknowledge("Anna", third)
	s.Run(time.Second)
	require.Equal(t, []string{"Anna Ben", "Ben", "fourth"}, s.readBodies(1))
	_, hasGap := recipient.ResolveCursor("Ben", third-2)
	require.False(t, hasGap)
	recipient.Acknowledge("Ben", third)
	s.Run(time.Second)
	require.Equal(t, []string{"fourth", "fifth", "sixth"}, s.readBodies(1))
}

func TestBacklogBeforeAMaydayLeavesSpaceForOtherMaydaysAndDrainsOnceRead(t *testing.T) {
	const messageCount = 160
	s := newSwarm(t, 1, 2, 3)
	s.CapacityBytes = 4 << 20
	s.restartHandheld(1, virtual.NewDisk())
	for range messageCount {
		s.sendText(0, strings.Repeat("x", 44_000), 1)
	}
	first := s.sendMayday(0, 1)
	s.Run(20 * time.Second)
	fillStore(s, s.handhelds[1].Store)
	s.sendText(2, "before the mayday", 1)
	others := []ID{s.sendMayday(2, 1), s.sendMayday(1, 2)}
	s.Run(300 * time.Millisecond)
	require.Equal(t, []State{Delivered, Delivered}, []State{s.getStatus(others[0]).State, s.getStatus(others[1]).State})
	s.waitUntil("the first mayday is delivered", func() bool {
		_, newest := s.handhelds[1].GetInboxRange()
		s.handhelds[1].Acknowledge("", newest)
		return s.getStatus(first).State == Delivered
	})
	require.EqualValues(t, messageCount+3, s.handhelds[1].Environment.Counters["message_delivered"])
}

func TestSentMessagesNeverFillTheStoreAndTheirKeysStayUsed(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.CapacityBytes = 24 << 20
	s.restartHandheld(0, virtual.NewDisk())
	request := buildRequest(strings.Repeat("x", 45_000), 1)
	for number := range 800 {
		request.IdempotencyKey = fmt.Sprint(number)
		s.waitForState(s.sendRequest(0, request), Delivered)
	}
	request.IdempotencyKey = "0"
	_, err := s.handhelds[0].Send(request)
	require.ErrorIs(t, err, ErrKeyConflict)
}

func TestFullInboxCompactsEntriesUntilAnOptionalReaderAcknowledges(t *testing.T) {
	const entryCount = 3 * maxScanBytes / scanOverheadBytes
	s := newSwarm(t, 1, 2, 2, func(s *swarm) { s.tuning.InboxRetentionMessages = 1 })
	setReaders := func() {
		s.handhelds[1].SetOptionalReaders(func(Delivery) []string { return []string{"idle"} }, func(entry Delivery) bool { return string(entry.Body) == "copied" })
	}
	deliverText := func(text string) (cursor uint64) {
		s.waitForState(s.sendText(0, text, 1), Delivered)
		_, cursor = s.handhelds[1].GetInboxRange()
		s.handhelds[1].Acknowledge("", cursor)
		return cursor
	}
	listEntries := func() (entries []Delivery) {
		for entry, err := range s.handhelds[1].SelectInbox(1, false) {
			require.NoError(t, err)
			entries = append(entries, entry)
		}
		return entries
	}
	setReaders()
	firstCursor := deliverText("only here")
	for range entryCount {
		deliverText("copied")
	}
	s.restartHandheld(1, nil)
	setReaders()
	entries := listEntries()
	require.Len(t, entries, entryCount+1)
	require.True(t, entries[0].IsCompacted && entries[1].IsCompacted)
	require.Equal(t, []string{"only here", ""}, []string{string(entries[0].Body), string(entries[1].Body)})
	s.handhelds[1].Acknowledge("", entries[entryCount].Cursor)
	s.handhelds[1].Acknowledge("idle", firstCursor)
	require.True(t, s.handhelds[1].inbox.evictAcknowledged(usage{1, 1}), "one scan makes room, whatever the number of compacted entries")

	s.handhelds[1].Acknowledge("idle", deliverText("copied"))
	for range 8 { // each continues the scan
		deliverText("copied")
	}
	require.Len(t, listEntries(), 8)
	require.Equal(t, 1, s.handhelds[1].inbox.retained.messageCount)
}
