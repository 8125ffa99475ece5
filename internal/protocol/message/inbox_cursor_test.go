package message

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// acknowledgeInbox acknowledges every entry of a handheld, and waits for the sync.
func (s *swarm) acknowledgeInbox(index int) {
	_, lastCursor := s.handhelds[index].GetInboxRange()
	s.handhelds[index].Acknowledge("", lastCursor)
	s.Run(2 * time.Second)
}

// newRestoredSwarm gives handheld 1 one entry before a backup, one in a lost run whose clock is wrong by lostOffset, and one after
// the restore. It then restarts that handheld, and returns the cursor of the lost entry.
func newRestoredSwarm(t *testing.T, lostOffset time.Duration) (s *swarm, lostCursor uint64) {
	s = newSwarm(t, 1, 2, 2)
	deliverText := func() {
		s.waitForState(s.sendText(0, "text", 1), Delivered)
		s.Run(time.Minute)
	}
	deliverText()
	backup, node := s.handhelds[1].Disk.Clone(), restartNode(s.handhelds[1].Node, nil)
	node.Process.SetSkew(lostOffset, 0)
	s.handhelds[1] = s.startHandheld(node)
	deliverText()
	_, lostCursor = s.handhelds[1].GetInboxRange()
	s.restartHandheld(1, backup)
	deliverText()
	s.restartHandheld(1, nil)
	return s, lostCursor
}

func (s *swarm) countEntriesAfter(savedCursor uint64) int {
	cursor, hasGap := s.handhelds[1].ResolveCursor("", savedCursor)
	require.True(s.t, hasGap)
	return len(s.handhelds[1].ReadInbox(cursor, 100))
}

func TestLostCursorHidesNoUnacknowledgedEntryWhateverTheClock(t *testing.T) {
	for _, lostOffset := range []time.Duration{-time.Hour, 0, 90 * time.Second, time.Hour} {
		s, lostCursor := newRestoredSwarm(t, lostOffset)
		require.Positive(t, s.countEntriesAfter(lostCursor), "lostOffset %v", lostOffset)
	}
}

func TestLostCursorSkipsNothingThatAnotherProgramAcknowledged(t *testing.T) {
	s, lostCursor := newRestoredSwarm(t, time.Hour)
	s.acknowledgeInbox(1)
	s.restartHandheld(1, nil)
	require.Equal(t, 1, s.countEntriesAfter(lostCursor))
}

// Each history has runs on a disk that is then lost, and runs on a backup or an empty disk. Two named programs read in both.
func TestNamedReaderGetsEachEntryOnceWhateverDisksAreLost(t *testing.T) {
	for seed := range uint64(30) {
		s := newSwarm(t, seed, 2, 2)
		random := s.handhelds[0].Environment.Random
		cursors, read := map[string]uint64{}, map[string]map[ID]bool{}
		readers := []string{NameReader("", "a"), NameReader("", "b")}
		readInbox := func(reader string) {
			cursor, hasGap := s.handhelds[1].ResolveCursor(reader, cursors[reader])
			for _, delivery := range s.handhelds[1].ReadInbox(cursor, 1000) {
				require.True(t, hasGap || !read[reader][delivery.ID], "seed %d: an entry is repeated without a gap", seed)
				require.Greater(t, delivery.Cursor, s.handhelds[1].GetReadCursor(reader), "seed %d: an acknowledged entry is repeated", seed)
				require.Less(t, delivery.Cursor, uint64(1<<53))
				read[reader][delivery.ID], cursor = true, delivery.Cursor
			}
			cursors[reader] = cursor
			for _, delivery := range s.handhelds[1].ReadInbox(0, 1000) {
				require.True(t, read[reader][delivery.ID], "seed %d: %q has skipped %s", seed, reader, delivery.ID)
			}
			s.handhelds[1].Acknowledge(reader, cursor)
		}
		for _, reader := range readers {
			read[reader] = map[ID]bool{}
		}
		backups := []*virtual.Disk{virtual.NewDisk()}
		for range 40 {
			switch random.IntN(7) {
			case 0:
				backups = append(backups, s.handhelds[1].Disk.Clone())
			case 1:
				backups = backups[:1+random.IntN(len(backups))]
				s.restartHandheld(1, backups[len(backups)-1].Clone())
			case 2:
				s.restartHandheld(1, nil)
			case 3, 4:
				readInbox(readers[random.IntN(2)])
			default:
				s.sendText(0, "text", 1)
				s.waitUntilIdle()
			}
			s.Run(2 * time.Second)
		}
	}
}

func TestNamedReaderThatIsFarthestBehindIsForgottenBeyondTheLimit(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	_, last := s.sendNumbered(0, 1, 2)
	s.waitForState(last, Delivered)
	recipient := s.handhelds[1]
	_, cursor := recipient.GetInboxRange()
	recipient.Acknowledge(NameReader("", "slow"), cursor-1)
	recipient.Acknowledge(NameReader("Anna", "slow"), cursor-1)
	for number := range maxNamedReaders {
		require.Equal(t, cursor-1, recipient.GetReadCursor(NameReader("", "slow")))
		recipient.Acknowledge(NameReader("", fmt.Sprint(number)), cursor)
	}
	s.Run(2 * time.Second)
	s.restartHandheld(1, nil)
	for reader, expected := range map[string]uint64{"": cursor, NameReader("", "0"): cursor, NameReader("", "slow"): 0, NameReader("Anna", "slow"): cursor - 1} {
		require.Equal(t, expected, s.handhelds[1].GetReadCursor(reader), "reader %q", reader)
	}
}
