package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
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

func TestKnownIssueLostCursorRepeatsUnacknowledgedEntries(t *testing.T) {
	knownissue.Expect(t, "only an acknowledgement proves that the reader of a lost disk has had an entry of the backup")
	s, lostCursor := newRestoredSwarm(t, 0)
	require.Equal(t, 1, s.countEntriesAfter(lostCursor))
}

func TestKnownIssueLostCursorSkipsWhatAnotherProgramAcknowledged(t *testing.T) {
	knownissue.Expect(t, "the programs of one person share their acknowledgements, and a wrong clock misplaces the cursor")
	s, lostCursor := newRestoredSwarm(t, time.Hour)
	s.acknowledgeInbox(1)
	require.Equal(t, 1, s.countEntriesAfter(lostCursor))
}
