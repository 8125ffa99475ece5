package message

import (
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

func TestRefusedMarksAreWrittenAgainWhileALossIsStillShown(t *testing.T) {
	const loss = "stored records were lost"
	f := newMarkFixture()
	f.raiseMark(buildMark(0, 7))
	f.store = refusingStore{f.node.Store}
	f.rewriteAfterFault("the disk is full; " + loss)
	f.writeDirtyPages()
	f.store = f.node.Store
	f.rewriteAfterFault(loss)
	f.syncAndRestart()
	f.requireSequence(t, 0, 7)
}

// refusingStore discards every write.
type refusingStore struct{ store.Store }

func (refusingStore) Write(func(error), ...store.Operation) {}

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
