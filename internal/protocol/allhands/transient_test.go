package allhands

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fillLog publishes maydays for the handheld that never starts, until the drone of senderIndex admits no more.
func (s *swarm) fillLog(senderIndex int) {
	for previousCount := s.sumCounter("all_hands_not_admitted"); s.sumCounter("all_hands_not_admitted") == previousCount; s.Run(time.Second) {
		s.publishEntry(senderIndex, PriorityMayday, 1000, true)
	}
}

func TestTransientEntryThatMissedItsFloodIsRepairedWithoutItsSender(t *testing.T) {
	s := newLine(t, 4, 4, 16<<10)
	s.fillLog(0)
	s.Disconnect(d(1), d(2))
	sent := s.publishEntry(0, PriorityMayday, 1000, false)
	s.Run(20 * time.Second)
	s.handhelds[0].Crash()
	s.Connect(d(1), d(2))
	s.waitUntil(2*syncInterval, "the last handheld has it", func() bool { return s.handhelds[3].hasReceived(sent.ID) })
	require.False(t, sent.isStored())
	s.Run(3 * syncInterval)
	for _, drone := range s.drones {
		require.False(t, drone.entries.Has(sent.ID), "%s has missed a receipt", drone.Environment.Self.ID)
	}
}

func TestDroneWithAFullLogDeliversAStoredEntryThatMissedItsFlood(t *testing.T) {
	s := newLine(t, 3, 3, 0)
	s.drones[2].capacityBytes = 1
	s.publishEntry(0, PriorityOrdinary, 100, true)
	s.Run(time.Second)
	s.Disconnect(d(1), d(2))
	sent := s.publishEntry(0, PriorityMayday, 100, false)
	s.Run(20 * time.Second)
	s.handhelds[0].Crash()
	s.Connect(d(1), d(2))
	s.waitUntil(syncInterval, "the last handheld has it", func() bool { return s.handhelds[2].hasReceived(sent.ID) })
}

func TestRepairOfMoreTransientEntriesThanFitEnds(t *testing.T) {
	const entryCount = 800
	s := newLine(t, 2, 4, 1)
	s.Disconnect(d(0), d(1))
	for index := range entryCount {
		s.publishEntry(index%2, PriorityOrdinary, 4000, true)
	}
	s.Run(20 * time.Second)
	require.Zero(t, s.sumCounter("all_hands_transients_evicted"))
	s.handhelds[0].Crash()
	s.handhelds[1].Crash()
	s.Connect(d(0), d(1))
	s.Run(time.Minute)
	require.Positive(t, s.sumCounter("all_hands_transients_evicted"))
	requestCount := s.sumCounter("all_hands_requests")
	s.Run(time.Minute)
	require.Equal(t, requestCount, s.sumCounter("all_hands_requests"))
	require.LessOrEqual(t, s.sumCounter("all_hands_entries"), uint64(2*entryCount))
}

func TestTransientCopyDoesNotEndADrain(t *testing.T) {
	s := newLine(t, 3, 2, 0)
	s.drones[2].capacityBytes = 0
	sent := s.publishEntry(0, PriorityMayday, 100, true)
	s.Run(5 * time.Second)
	require.True(t, s.drones[2].entries.Has(sent.ID))
	s.drones[1].Drain()
	s.Run(10 * time.Second)
	require.False(t, s.drones[1].IsDrained())
}
