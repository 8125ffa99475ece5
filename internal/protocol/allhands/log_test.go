package allhands

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestRecipientsSurviveTheirEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var original Recipients
		isPresent, changeRate := random.IntN(2) == 0, []float64{0, 0.002, 0.05, 0.5}[random.IntN(4)]
		for index := range random.IntN(700) {
			if isPresent = isPresent != (random.Float64() < changeRate); isPresent {
				original.Add(h(index))
			}
		}
		encoded := appendRecipients(nil, original)
		reader := wire.NewReader(encoded)
		require.Equal(t, []byte(original), append([]byte(nil), readRecipients(reader)...))
		require.NoError(t, reader.Err())
		require.LessOrEqual(t, len(encoded), len(original)+2)
		require.True(t, changeRate > 0 || len(encoded) <= 5)
	}
}

func TestEntryReachesEveryHandheldAndIsThenDeleted(t *testing.T) {
	s := newLine(t, 6, 18, 0)
	sent := s.publishEntry(0, PriorityMayday, 200, false)
	s.waitUntil(100*time.Millisecond, "it is stored", sent.isStored)
	require.Equal(t, [2]mesh.NodeID{d(0), d(1)}, sent.drones)
	s.waitUntil(2*time.Second, "the sender has every receipt", func() bool { return len(sent.pending) == 0 })
	s.Run(3 * time.Second)
	require.EqualValues(t, 17, s.sumCounter("all_hands_deliveries"))
	s.Run(10 * time.Second)
	syncCount := s.sumCounter("all_hands_syncs")
	s.Connect(d(0), d(5))
	s.Run(10 * time.Second)
	require.Equal(t, syncCount, s.sumCounter("all_hands_syncs"), "two empty logs were compared")
	for index, drone := range s.drones {
		s.restartDrone(index, false)
		require.Zero(t, drone.GetEntryCount()+s.drones[index].GetEntryCount())
		require.True(t, s.drones[index].IsDelivered(sent.ID, h(1)))
	}
}

func TestEqualLogsExchangeNothing(t *testing.T) {
	s := newLine(t, 5, 10, 0)
	for index := range 30 {
		s.publishEntry(index%10, PriorityOrdinary, 200, true)
	}
	s.Run(20 * time.Second)
	for _, handheld := range s.handhelds {
		for id := range handheld.sent {
			handheld.Withdraw(id)
		}
	}
	require.Equal(t, 30, s.drones[4].GetEntryCount())
	s.Filter = func(datagram harness.Datagram) bool {
		require.Fail(t, "datagram between equal logs", "%+v", datagram)
		return true
	}
	s.Run(2 * time.Minute)
}

func TestStoredMeansSyncedOnTwoDrones(t *testing.T) {
	s := newLine(t, 2, 2, 0)
	s.Isolate(d(1))
	s.Connect(h(1), d(0))
	sent := s.publishEntry(0, PriorityUrgent, 200, true)
	s.Run(5 * time.Second)
	require.True(t, s.handhelds[1].hasReceived(sent.ID), "one drone delivers")
	require.False(t, sent.isStored())

	s.drones[1].Drain()
	s.Connect(d(0), d(1))
	s.Run(15 * time.Second)
	require.False(t, sent.isStored(), "a draining drone does not count")

	s.SyncLatency = 300 * time.Millisecond
	s.restartDrone(1, true)
	for _, current := range []*sentEntry{s.publishEntry(0, PriorityUrgent, 200, true), sent} {
		s.waitUntil(10*time.Second, "it is stored", current.isStored)
		require.Equal(t, 2, s.countCopies(current.ID))
	}
}

func TestEveryDepartingDroneIsAFerry(t *testing.T) {
	s := newLine(t, 4, 4, 0)
	s.Disconnect(d(2), d(3))
	sent := s.publishEntry(0, PriorityOrdinary, 200, false)
	s.waitUntil(time.Second, "it is stored", sent.isStored)
	s.Run(time.Minute)
	s.Isolate(d(1))
	s.Connect(d(1), d(3))
	s.waitUntil(time.Second, "the other partition has it", func() bool { return s.handhelds[3].hasReceived(sent.ID) })
	s.Run(3 * time.Second)
	s.Isolate(d(1))
	s.Connect(d(1), d(0))
	s.waitUntil(3*time.Second, "the receipt is back", func() bool { return len(sent.pending) == 0 })
}

func TestSenderSubmitsAgainWhenEveryDroneHasLostItsDisk(t *testing.T) {
	s := newLine(t, 2, 2, 0)
	s.Isolate(h(1))
	sent := s.publishEntry(0, PriorityOrdinary, 200, false)
	s.waitUntil(time.Second, "it is stored", sent.isStored)
	s.restartDrone(0, true)
	s.restartDrone(1, true)
	s.Connect(h(1), d(1))
	s.waitUntil(10*time.Second, "it is delivered", func() bool { return len(sent.pending) == 0 })
}

func TestFullLogKeepsStoredEntriesAndStillDeliversEveryMayday(t *testing.T) {
	const capacityBytes = 128 << 10
	s := newLine(t, 3, 9, capacityBytes)
	s.Isolate(h(8))
	var stored []ID
	for _, priority := range []Priority{PriorityOrdinary, PriorityUrgent, PriorityMayday} {
		previousCount := len(stored)
		var last *sentEntry
		for index := range 80 {
			last = s.publishEntry(max(index-32, 0)%8, priority, 1000, false)
			s.Run(200 * time.Millisecond)
			require.True(t, s.handhelds[(last.ID.Sender.ID.Index()+1)%8].hasReceived(last.ID), "priority %d, entry %d", priority, index)
			require.True(t, last.isStored() || index != 33, "one sender has filled the share of priority %d", priority)
			if last.isStored() {
				stored = append(stored, last.ID)
			}
		}
		require.False(t, last.isStored())
		require.Greater(t, len(stored), previousCount)
	}
	for index := range 3000 {
		s.publishEntry(index%8, PriorityOrdinary, 1000, false)
	}
	s.Run(10 * time.Second)
	require.Positive(t, s.sumCounter("all_hands_transients_evicted"))
	for _, drone := range s.drones {
		require.LessOrEqual(t, drone.usedBytes, capacityBytes)
		require.LessOrEqual(t, drone.transientBytes[PriorityOrdinary], maxTransientBytes)
		require.Contains(t, drone.Environment.Faults, "all_hands_log")
	}
	for _, sender := range s.handhelds[:8] {
		sender.Crash()
	}
	s.Connect(h(8), d(2))
	s.Run(10 * time.Second)
	require.Subset(t, s.handhelds[8].received, stored)
}

func TestEntryThatDidNotFitIsStoredWhenARevocationFreesTheLog(t *testing.T) {
	s := newLine(t, 2, 3, 32<<10)
	for s.publishEntry(0, PriorityOrdinary, 1000, true); s.sumCounter("all_hands_not_admitted") == 0; s.Run(time.Second) {
		s.publishEntry(0, PriorityOrdinary, 1000, true)
	}
	s.Isolate(h(1))
	s.Isolate(h(2))
	sent := s.publishEntry(0, PriorityOrdinary, 1000, true)
	s.Run(time.Minute)
	require.False(t, sent.isStored())
	for _, drone := range s.drones {
		_, err := drone.keyring.ApplyBulletin(s.mission.Authority.Revoke(h(3)))
		require.NoError(t, err)
	}
	s.waitUntil(2*maxPollInterval, "it is stored", sent.isStored)
	require.Equal(t, 1, s.drones[1].GetEntryCount())
}

func TestReturningHandheldGetsTheMaydayBeforeABacklog(t *testing.T) {
	s := newLine(t, 2, 2, 0)
	s.Isolate(h(1))
	for range 2000 {
		s.publishEntry(0, PriorityOrdinary, 100, false)
	}
	mayday := s.publishEntry(0, PriorityMayday, 100, false)
	s.Run(20 * time.Second)
	s.restartDrone(1, true)
	s.Connect(h(1), d(1))
	s.waitUntil(10*time.Second, "everything has arrived", func() bool { return len(s.handhelds[1].received) == 2001 })
	require.Equal(t, mayday.ID, s.handhelds[1].received[0])
	require.Less(t, s.drones[1].Environment.Counters["all_hands_deliveries"], uint64(2200))
}

func TestDrainEndsWhenNeighborsHaveEveryEntry(t *testing.T) {
	s := newLine(t, 3, 2, 0)
	s.Isolate(d(2))
	sent := s.publishEntry(0, PriorityOrdinary, 200, true)
	s.Run(5 * time.Second)
	s.Connect(d(0), d(2))
	s.drones[0].Drain()
	require.False(t, s.drones[0].IsDrained())
	s.waitUntil(3*time.Second, "the drone is drained", s.drones[0].IsDrained)
	require.Equal(t, 3, s.countCopies(sent.ID))
}

func TestHandheldSpeaksOnlyForItself(t *testing.T) {
	s := newLine(t, 2, 3, 0)
	sent := s.publishEntry(0, PriorityOrdinary, 200, true)
	s.Run(time.Second)
	foreign := Entry{ID: ID{sent.ID.Sender, 2}}
	for _, r := range []record{{kind: kindState, Entry: sent.Entry}, {kind: kindEntry, Entry: sent.Entry}, {kind: kindEntry, Entry: foreign, pending: sent.pending}} {
		s.handhelds[1].Network.Send(d(0), mesh.ProtocolAllHands, mesh.ClassMessage, appendRecord(nil, &r))
	}
	s.Run(time.Second)
	require.EqualValues(t, 3, s.sumCounter("all_hands_malformed"))
	require.Equal(t, []int{1, 2}, []int{s.drones[0].GetEntryCount(), s.countCopies(sent.ID)})
}

// runRandomFault applies one operation. Only drone lossIndex loses its disk, so a stored entry must survive.
func (s *swarm) runRandomFault(random *rand.Rand, lossIndex int) {
	droneIndex, handheld := random.IntN(len(s.drones)), s.handhelds[random.IntN(len(s.handhelds))]
	switch other := random.IntN(len(s.drones)); random.IntN(10) {
	case 0:
		s.Isolate(d(droneIndex))
	case 1:
		s.Isolate(handheld.Environment.Self.ID)
	case 2, 3:
		s.Connect(handheld.Environment.Self.ID, d(droneIndex))
	case 4, 5:
		if other != droneIndex {
			s.Connect(d(droneIndex), d(other))
		}
	case 6:
		s.restartDrone(droneIndex, droneIndex == lossIndex)
	case 7:
		s.Loss, s.Duplication, s.Jitter = random.Float64()/2, random.Float64()/4, time.Duration(random.IntN(500))*time.Millisecond
	case 8:
		handheld.isInboxOff = !handheld.isInboxOff
	case 9:
		s.Run(time.Duration(random.IntN(10_000)) * time.Millisecond)
	}
}

func TestRandomFaultsLoseNoStoredEntryAndLeaveEqualLogs(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newSwarm(t, seed, 2+random.IntN(4), 2+random.IntN(3), []int{0, 0, 64 << 10, 16 << 10}[random.IntN(4)])
		s.ConnectAll()
		var sent []*sentEntry
		for range 60 {
			s.runRandomFault(random, 0)
			if random.IntN(2) == 0 {
				sent = append(sent, s.publishEntry(random.IntN(len(s.handhelds)), Priority(random.IntN(3)), random.IntN(2000), random.IntN(4) == 0))
			}
			s.Run(time.Duration(random.IntN(200)) * time.Millisecond)
		}
		for _, current := range sent {
			s.handhelds[current.ID.Sender.ID.Index()].Withdraw(current.ID) // Delivery must not need the sender.
		}
		for _, handheld := range s.handhelds {
			handheld.isInboxOff = false
		}
		s.Loss = 0
		s.ConnectAll()
		s.Run(40 * time.Second)
		for _, current := range sent {
			for index, handheld := range s.handhelds {
				isInLog := slices.ContainsFunc(s.drones, func(drone *testDrone) bool { return drone.entries.Has(current.ID) })
				isDue := current.isStored() || !current.pending.Has(h(index)) || isInLog
				require.True(t, !isDue || handheld.hasReceived(current.ID) || h(index) == current.ID.Sender.ID, "seed %d: %s lacks %s", seed, h(index), current.ID)
			}
			if current.isStored() && current.pending.Has(h(len(s.handhelds))) {
				require.Equal(t, len(s.drones), s.countCopies(current.ID), "seed %d", seed)
			}
		}
		for _, drone := range s.drones {
			keyCount := 0
			for _, err := range drone.Store.Read(store.KeyRange{Prefix: entryPrefix}) {
				require.NoError(t, err)
				keyCount++
			}
			for _, e := range drone.entries.All() {
				require.True(t, slices.Equal(slices.Collect(e.pending.iterateIndexes()), []int{len(s.handhelds)}), "seed %d: %s is pending for %08b", seed, e.ID, e.pending)
				keyCount -= int(selectFlag(e.isDurable, 1))
			}
			require.Zero(t, keyCount, "seed %d", seed)
		}
	}
}

func FuzzHandleDatagram(f *testing.F) {
	recorded := newLine(f, 2, 2, 0)
	recorded.Filter = func(datagram harness.Datagram) bool {
		f.Add(datagram.Payload)
		return true
	}
	recorded.publishEntry(0, PriorityMayday, 10, true)
	recorded.Run(3 * time.Second)
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newLine(t, 2, 2, 0)
		s.publishEntry(0, PriorityMayday, 10, true)
		s.Run(50 * time.Millisecond)
		for _, origin := range []mesh.Peer{s.drones[1].Environment.Self, s.handhelds[0].Environment.Self} {
			s.drones[0].handleDatagram(origin, payload)
			s.handhelds[0].HandleDatagram(origin, payload)
		}
		s.Run(time.Second)
	})
}

// publishContinuously sends an ordinary entry from handheld 0 every 10 ms.
func (s *swarm) publishContinuously() {
	s.publishEntry(0, PriorityOrdinary, 100, true)
	s.After(10*time.Millisecond, s.publishContinuously)
}

func TestContinuousTrafficDoesNotDelayTheOffersToAReturningHandheld(t *testing.T) {
	s := newLine(t, 1, 40, 0)
	s.Isolate(h(1))
	mayday := s.publishEntry(0, PriorityMayday, 100, true)
	s.publishContinuously()
	s.Run(2 * time.Second)
	s.handhelds[1].isInboxOff = true // so that it misses the first offer
	s.Connect(h(1), d(0))
	s.Run(300 * time.Millisecond)
	s.handhelds[1].isInboxOff = false
	s.waitUntil(2*time.Second, "it has the mayday", func() bool { return s.handhelds[1].hasReceived(mayday.ID) })
}

func TestDrainNeedsTwoDronesThatStay(t *testing.T) {
	for drainingCount, isExpected := range map[int]bool{1: true, 2: true, 3: false, 4: false} {
		s := newSwarm(t, 1, 4, 1, 0)
		s.ConnectAll()
		sent := s.publishEntry(0, PriorityMayday, 100, true)
		s.waitUntil(3*time.Second, "every drone has the entry", func() bool { return s.countCopies(sent.ID) == 4 })
		for _, drone := range s.drones[:drainingCount] {
			drone.Drain()
		}
		s.Run(5 * time.Second)
		for _, drone := range s.drones[:drainingCount] {
			require.Equal(t, isExpected, drone.IsDrained(), "%d of 4 drones drain", drainingCount)
		}
	}
}

func TestDrainEndsDuringContinuousTraffic(t *testing.T) {
	s := newLine(t, 3, 2, 0)
	s.Delay = 30 * time.Millisecond // so that some entry is always on its way
	s.publishContinuously()
	s.Run(2 * time.Second)
	s.drones[1].Drain()
	s.waitUntil(3*time.Second, "the drone is drained", s.drones[1].IsDrained)
}

func TestRevocationEmptiesALargeLogWithoutAFlood(t *testing.T) {
	s := newLine(t, 2, 2, 0)
	for range 1000 {
		s.publishEntry(0, PriorityOrdinary, 10, true)
	}
	s.Run(30 * time.Second)
	s.handhelds[0].Crash()
	previousBytes := s.sumCounter("all_hands_bytes")
	for _, drone := range s.drones {
		require.Equal(t, 1000, drone.GetEntryCount())
		_, err := drone.keyring.ApplyBulletin(s.mission.Authority.Revoke(h(2)))
		require.NoError(t, err)
	}
	s.Run(10 * time.Second)
	require.Zero(t, s.drones[0].GetEntryCount()+s.drones[1].GetEntryCount())
	require.Less(t, s.sumCounter("all_hands_bytes")-previousBytes, uint64(5000), "a state for each entry takes 17,000 bytes")
}

func TestEntryThatFoundNoCapacityIsStoredSoonAfterTheLogEmpties(t *testing.T) {
	for absence := 2 * time.Minute; absence < 3*time.Minute; absence += 20 * time.Second {
		s := newLine(t, 2, 2, 16<<10)
		s.Isolate(h(1))
		var last *sentEntry
		for last == nil || last.isStored() {
			last = s.publishEntry(0, PriorityOrdinary, 1000, false)
			s.Run(time.Second)
		}
		s.Run(absence)
		s.Connect(h(1), d(1))
		s.waitUntil(maxPollInterval/2, "storage", last.isStored)
	}
}
