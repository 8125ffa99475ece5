package message

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
)

func TestTransientWriteErrorDeletesNoHistory(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	bodies, last := s.sendNumbered(0, 1, 2*minSentCount)
	s.waitForState(last, Delivered)
	_, newest := s.handhelds[1].GetInboxRange()
	s.handhelds[1].Acknowledge("", newest)
	for _, isFailing := range []bool{false, true, false} {
		for _, handheld := range s.handhelds {
			handheld.Disk.IsFailing = isFailing
			handheld.Store.Write(nil, store.Operation{Key: "other"})
		}
		s.Run(3 * time.Second)
	}
	require.Equal(t, []int{len(bodies), len(bodies)}, []int{len(s.listSent(0)), len(s.readBodies(1))})
}

func TestRefusedMarksAreWrittenOnceTheDiskHasSpace(t *testing.T) {
	f := newMarkFixture()
	f.node.Disk.LimitBytes = f.node.Disk.GetSizeBytes()
	f.world.Run(2 * time.Second)
	var deletions []store.Operation
	for _, valueBytes := range []int{100_000, 1000, 0} {
		isFull := false
		for ; !isFull; f.world.Run(100 * time.Millisecond) {
			require.Less(t, len(deletions), 1000, "the store takes every value of %d bytes", valueBytes)
			key := fmt.Sprint("filler/", len(deletions))
			deletions = append(deletions, store.Operation{Key: key, Delete: true})
			f.store.Write(func(err error) { isFull = err != nil }, store.Operation{Key: key, Value: make([]byte, valueBytes), UseReserve: true})
		}
	}
	f.raiseMark(buildMark(0, 7))
	f.writeDirtyPages()
	f.world.Run(2 * time.Second)
	_, err := f.store.Get(formatKey(markPagePrefix, getPageNumber(0)))
	require.ErrorIs(t, err, store.ErrNotFound)
	f.store.Write(nil, deletions...)
	f.syncAndRestart()
	f.requireSequence(t, 0, 7)
}

// flappingStore shows a fault that changes with each call, and counts the written bytes of marks.
type flappingStore struct {
	store.Store
	faultCount, writtenBytes int
}

func (f *flappingStore) GetFault() string {
	f.faultCount++
	return fmt.Sprint("fault ", f.faultCount)
}

func (f *flappingStore) Write(done func(error), operations ...store.Operation) {
	for _, operation := range operations {
		if strings.HasPrefix(operation.Key, markPagePrefix) {
			f.writtenBytes += len(operation.Value)
		}
	}
	f.Store.Write(done, operations...)
}

func TestFaultOfADiskCausesNoWriteOfMarks(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	marks := s.drones[0].marks
	for streamNumber := range 1000 {
		marks.raiseMark(buildMark(streamNumber, 7))
	}
	marks.writeDirtyPages()
	disk := &flappingStore{Store: marks.store}
	marks.store = disk
	s.Run(3 * time.Second)
	require.Zero(t, disk.writtenBytes)
}

// fullStore reports free space, and then refuses every write.
type fullStore struct{ store.Store }

func (f fullStore) Write(done func(error), _ ...store.Operation) {
	f.Store.Write(func(error) { done(store.ErrFull) })
}

func TestMessagesOfARefusedInboxWriteAreDeliveredLater(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	recipient := s.handhelds[1]
	recipient.inbox.store = fullStore{recipient.Store}
	bodies, _ := s.sendNumbered(0, 1, 3)
	s.waitUntil("a write is refused", func() bool { return recipient.Environment.Counters["message_inbox_write_failures"] > 0 })
	recipient.inbox.store = recipient.Store
	s.sendText(0, "later", 1)
	s.waitUntilIdle()
	require.Equal(t, append(bodies, "later"), s.readBodies(1))
}

// refuseNextInboxWrite runs take, whose inbox write the store of recipient refuses.
func (s *swarm) refuseNextInboxWrite(recipient *testHandheld, take func()) {
	recipient.inbox.store = fullStore{recipient.Store}
	take()
	s.Run(100 * time.Millisecond)
	recipient.inbox.store = recipient.Store
}

func TestRepeatOfARefusedInboxWriteIsTakenAgain(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	recipient, id := s.handhelds[1], ID{s.handhelds[0].port.Self, 1}
	takeRepeat := func() {
		recipient.receiver.appendArrival(&arrival{
			summary: summary{id: id, isUrgent: true, isMayday: true}, delivery: Delivery{ID: id, Content: Content{Body: []byte("repeat"), IsRepeat: true}},
		})
	}
	s.refuseNextInboxWrite(recipient, takeRepeat)
	require.Empty(t, s.readBodies(1))
	takeRepeat()
	s.Run(time.Second)
	require.Equal(t, []string{"repeat"}, s.readBodies(1))
}

func TestRefusedInboxWriteUsesNoAllowance(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.waitForState(s.sendText(0, strings.Repeat("x", 1000), 1), Delivered)
	recipient, delivery := s.handhelds[1], Delivery{ID: ID{s.handhelds[0].port.Self, 2}}
	recipient.SetReaders(func(Delivery) []string { return []string{"", "Anna"} })
	s.refuseNextInboxWrite(recipient, func() {
		require.True(t, recipient.inbox.chargeAllowances(&delivery, 1000))
		recipient.inbox.appendDelivery(delivery, false, nil)
	})
	require.True(t, recipient.inbox.hasAllowances(&delivery, 1000))
}
