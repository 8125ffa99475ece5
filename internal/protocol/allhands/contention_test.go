package allhands

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestOnlyTheFirstTwoCopiesAreUrgentOnAContendedChannel(t *testing.T) {
	for _, test := range []struct {
		name                string
		hold                time.Duration
		expectedUrgentCount int
	}{
		{"contended", 200 * time.Millisecond, 4}, // the submission, the second copy and their confirmations
		{"idle", 0, 4 + 4 + 17},
		{"overloaded", 2 * maxFloodHopDelay, 4 + 4 + 17},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, urgentCount := newLine(t, 6, 18, 0), 0
			s.Hold = test.hold
			s.Filter = func(datagram harness.Datagram) bool {
				if datagram.Class == mesh.ClassUrgent {
					urgentCount++
				}
				return true
			}
			sent := s.publishEntry(0, PriorityMayday, 200, false)
			s.waitUntil(100*time.Millisecond, "it is stored", sent.isStored)
			s.waitUntil(20*time.Second, "the sender has every receipt", func() bool { return len(sent.pending) == 0 })
			require.Equal(t, test.expectedUrgentCount, urgentCount)
		})
	}
}

// A collection that ends early makes every drone report to the sender over the whole path, and leaves the logs different.
func TestCollectionOutlastsTheHoldsOfALongPath(t *testing.T) {
	s := newLine(t, 20, 40, 0)
	s.Hold, s.Delay = 400*time.Millisecond, 400*time.Millisecond
	sent := s.publishEntry(0, PriorityMayday, 200, true)
	s.waitUntil(time.Minute, "the sender has every receipt", func() bool { return sent.pending.countHandhelds() == 1 })
	require.True(t, s.drones[0].entries.Get(sent.ID).isCollecting())
}

func TestMaydayOvertakesBatchesThatDoNotArrive(t *testing.T) {
	s := newLine(t, 6, 6, 0)
	s.Hold, s.isRepairStuck = 200*time.Millisecond, true
	s.Filter = func(datagram harness.Datagram) bool {
		return datagram.Class == mesh.ClassUrgent || datagram.Destination.IsHandheld()
	}
	sent := s.publishEntry(0, PriorityMayday, 200, false)
	s.waitUntil(5*batchTimeout, "the last handheld has it", func() bool { return s.handhelds[5].hasReceived(sent.ID) })
}
