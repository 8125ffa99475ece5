package allhands

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// exhaustExpediting puts every drone in the state after a burst of urgent entries.
func (s *swarm) exhaustExpediting() {
	for _, drone := range s.drones {
		drone.paidUntil = drone.environment.Clock.Now() + time.Hour
	}
}

func TestExpeditedEntriesHaveALimitedRate(t *testing.T) {
	s, urgentCount := newLine(t, 4, 4, 0), 0
	s.Hold = 200 * time.Millisecond
	s.Filter = func(datagram harness.Datagram) bool {
		if datagram.Class == mesh.ClassUrgent && datagram.Destination == d(3) {
			urgentCount++
		}
		return true
	}
	const entryCount, spacing = 20, expediteInterval / 8
	for range entryCount {
		s.publishEntry(0, PriorityMayday, 200, false)
		s.Run(spacing)
	}
	require.Len(t, s.handhelds[3].received, entryCount)
	require.Equal(t, expediteBurst+int(entryCount*spacing/expediteInterval), urgentCount)
}

func TestClientThatArrivesAfterAHandoverGetsAnExpeditedEntryUnasked(t *testing.T) {
	s := newLine(t, 3, 3, 0)
	s.Hold = 200 * time.Millisecond
	s.Filter = func(datagram harness.Datagram) bool { return datagram.Class == mesh.ClassUrgent }
	s.Disconnect(h(2), d(2))
	sent := s.publishEntry(0, PriorityMayday, 200, false)
	s.Run(260 * time.Millisecond)
	s.Connect(h(2), d(1))
	s.waitUntil(2*arrivalCheckInterval, "the client has it", func() bool { return s.handhelds[2].hasReceived(sent.ID) })
}

func TestOnlyTheFirstTwoCopiesOfABurstAreUrgentOnAContendedChannel(t *testing.T) {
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
			s.exhaustExpediting()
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
	s.exhaustExpediting()
	s.Filter = func(datagram harness.Datagram) bool {
		return datagram.Class == mesh.ClassUrgent || datagram.Destination.IsHandheld()
	}
	sent := s.publishEntry(0, PriorityMayday, 200, false)
	s.waitUntil(5*batchTimeout, "the last handheld has it", func() bool { return s.handhelds[5].hasReceived(sent.ID) })
}

func TestClientThatMissedAMaydayGetsItAlthoughItsDronesBatchesDoNotArrive(t *testing.T) {
	s := newLine(t, 3, 3, 0)
	s.Hold, s.isAccessRepairStuck = 200*time.Millisecond, true
	s.Filter = func(datagram harness.Datagram) bool {
		return datagram.Class == mesh.ClassUrgent || datagram.Destination != h(2)
	}
	s.Disconnect(h(2), d(2))
	sent := s.publishEntry(0, PriorityMayday, 200, false)
	s.Run(3 * time.Second)
	s.Connect(h(2), d(1))
	s.waitUntil(2*batchTimeout, "the client has it", func() bool { return s.handhelds[2].hasReceived(sent.ID) })
}

func TestLoadedMeshLinkCarriesAnExpeditedEntryInItsBatch(t *testing.T) {
	s, classes := newLine(t, 4, 4, 0), map[mesh.NodeID]mesh.Class{}
	s.Hold = maxExpeditedHold
	s.Filter = func(datagram harness.Datagram) bool {
		if _, isKnown := classes[datagram.Destination]; !isKnown && len(datagram.Payload) > 200 {
			classes[datagram.Destination] = datagram.Class
		}
		return true
	}
	sent := s.publishEntry(0, PriorityMayday, 200, false)
	s.waitUntil(time.Second, "the last handheld has it", func() bool { return s.handhelds[3].hasReceived(sent.ID) })
	require.Equal(t, mesh.ClassRepair, classes[d(3)])
	require.Equal(t, mesh.ClassUrgent, classes[h(3)])
}
