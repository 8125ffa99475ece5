package allhands

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func newRateLimitedLine(t *testing.T, rate *waveRate) *swarm {
	s := newLine(t, 6, 18, 0)
	s.Hold = 200 * time.Millisecond
	for _, drone := range s.drones {
		drone.broadcaster = lineBroadcaster{swarm: s, self: drone.environment.Self, isReached: func(mesh.NodeID) bool { return true }, rate: rate}
	}
	return s
}

func TestEntriesBeyondTheWaveRateAreStoredAndThenBroadcastInsteadOfFlooded(t *testing.T) {
	const entryCount, interval = 100, 80 * time.Millisecond
	s, random := newRateLimitedLine(t, &waveRate{interval: interval, burstDuration: time.Second, nextAt: -time.Hour}), rand.New(rand.NewPCG(1, 0))
	var sent []*sentEntry
	for range entryCount {
		sent = append(sent, s.publishEntry(random.IntN(len(s.handhelds)), PriorityMayday, 600, false))
		s.Run(20 * time.Millisecond)
	}
	s.waitUntil(time.Second, "two drones have each entry", func() bool { return !slices.ContainsFunc(sent, func(e *sentEntry) bool { return !e.isStored() }) })
	require.Less(t, s.sumCounter("all_hands_broadcasts"), uint64(entryCount/2))
	s.waitUntil(2*entryCount*interval+maxWaveBackoff, "no entry waits", func() bool {
		return !slices.ContainsFunc(s.drones, func(n *testDrone) bool { return n.deferredWaves[PriorityMayday].Len() > 0 })
	})
	require.GreaterOrEqual(t, s.sumCounter("all_hands_broadcasts"), uint64(entryCount*9/10), "repair may deliver a few first")
	require.LessOrEqual(t, s.sumCounter("all_hands_forwards"), uint64(3*entryCount), "a flood takes five forwards")
	s.waitUntil(2*time.Minute, "the senders have every receipt", func() bool {
		return !slices.ContainsFunc(sent, func(e *sentEntry) bool { return len(e.pending) > 0 })
	})
}

func TestDeferredMaydayIsBroadcastBeforeAnOlderUrgentEntry(t *testing.T) {
	rate := &waveRate{interval: time.Hour}
	s := newRateLimitedLine(t, rate)
	rate.nextAt = s.Now() + 300*time.Millisecond
	urgent, mayday := s.publishEntry(0, PriorityUrgent, 200, false), s.publishEntry(len(s.drones), PriorityMayday, 200, false)
	s.waitUntil(time.Second, "an entry is broadcast", func() bool { return s.sumCounter("all_hands_broadcasts") == 1 })
	require.False(t, s.drones[0].isWaveDeferred(s.drones[0].entries.Get(mayday.ID)))
	require.True(t, s.drones[0].isWaveDeferred(s.drones[0].entries.Get(urgent.ID)))
}

func TestDeferredEntryReachesEveryRecipientAfterItsRootAndSenderAreLost(t *testing.T) {
	s := newRateLimitedLine(t, &waveRate{nextAt: mesh.Never / 2})
	sent := s.publishEntry(0, PriorityMayday, 200, false)
	s.waitUntil(time.Second, "two drones have it", sent.isStored)
	s.drones[0].Crash()
	s.handhelds[0].Crash()
	s.waitUntil(30*time.Second, "the other drones' clients have it", func() bool {
		for index, handheld := range s.handhelds {
			if index%len(s.drones) != 0 && !handheld.hasReceived(sent.ID) {
				return false
			}
		}
		return true
	})
}
