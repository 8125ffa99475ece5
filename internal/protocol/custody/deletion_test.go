package custody

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// No assignment may cost a copy. So drones get arbitrary ones, lower ones included, as a restart can cause, while datagrams
// are lost, repeated and late. An item that has waited must keep three copies.
func TestArbitraryAssignmentsNeverDeleteANeededCopy(t *testing.T) {
	const droneCount = 5
	var deletionCount uint64
	for seed := range uint64(60) {
		requiredCount, random := 2+int(seed%2), rand.New(rand.NewPCG(seed, 0))
		s := newSeededSwarm(t, seed, droneCount, Tuning{DisableDistantHolder: requiredCount == 2})
		if requiredCount == 2 {
			s.addItem()
		} else {
			s.addWaitingItem()
		}
		s.Loss, s.Duplication, s.Jitter = 0.1*random.Float64(), 0.2, time.Duration(random.Int64N(int64(20*time.Millisecond)))
		s.Filter = func(datagram harness.Datagram) bool {
			if random.IntN(5) == 0 {
				s.Deliver(datagram, time.Duration(random.Int64N(int64(time.Second))))
			}
			return true
		}
		requireCopies := func() bool {
			require.GreaterOrEqual(t, len(s.listHolders(itemID)), requiredCount, "seed %d at %v", seed, s.Now())
			return false
		}
		for range 150 {
			holders := s.listHolders(itemID)
			drone := holders[random.IntN(len(holders))]
			if other := mesh.DroneID(random.IntN(droneCount)); s.drones[other.Index()].Get(itemID) == nil {
				drone.ReplacePartner(itemID, other)
			} else {
				setArbitraryAssignment(random, drone, holders, requiredCount)
			}
			s.RunUntil(time.Duration(random.Int64N(int64(time.Millisecond)<<random.IntN(11))), requireCopies)
		}
		s.Loss, s.Filter = 0, nil
		s.RunUntil(2*time.Second, requireCopies)
		require.True(t, s.RunUntil(maxSearchInterval, func() bool { return requireCopies() || len(s.listHolders(itemID)) == requiredCount }), "seed %d", seed)
		for _, drone := range s.drones {
			deletionCount += drone.Environment.Counters["custody_handed_over"]
		}
	}
	require.Greater(t, deletionCount, uint64(500))
}

// setArbitraryAssignment gives drone an assignment of droneCount of holders, which may be lower than its present one.
func setArbitraryAssignment(random *rand.Rand, drone *testDrone, holders []*testDrone, droneCount int) {
	var ids [3]mesh.NodeID
	for slot, index := range random.Perm(len(holders))[:droneCount] {
		ids[slot] = holders[index].Environment.Self.ID
	}
	c := drone.Get(itemID)
	for c.mayHaveOtherSet = true; len(c.holders) > 0; {
		drone.dropHolder(c, c.holders[0])
	}
	drone.setAssignment(c, assignment{1 + random.Uint64N(c.assignment.generation+4), ids[0], ids[1], ids[2]})
}

// askerFixture has three synced copies, of which that of asker is surplus. No datagram arrives unless the test passes it on.
type askerFixture struct {
	*testSwarm
	asker *testDrone
	asks  []state
}

func newAskerFixture(t *testing.T) *askerFixture {
	f := &askerFixture{testSwarm: newTestSwarm(t, 3, Tuning{})}
	f.addItem()
	f.asker = f.drones[1]
	f.Filter = func(datagram harness.Datagram) bool {
		if reader := wire.NewReader(datagram.Payload); reader.Byte() == typeState {
			if sent := readState(reader); sent.flags&flagAsk != 0 {
				f.asks = append(f.asks, sent)
				return false
			}
		}
		return true
	}
	f.drones[0].ReplacePartner(itemID, mesh.DroneID(2))
	require.True(t, f.RunUntil(time.Second, func() bool { return len(f.asks) > 0 }))
	return f
}

// deliverHaves answers ask from both other drones.
func (f *askerFixture) deliverHaves(ask state) {
	ask.flags = flagAnswer | flagHave | flagSynced
	for _, index := range []int{0, 2} {
		f.asker.handleDatagram(f.drones[index].Environment.Self, ask.appendTo(nil))
	}
}

func TestDeletionNeedsHavesOfTwoDronesInThePresentRound(t *testing.T) {
	f := newAskerFixture(t)
	earlier := f.asks[0]
	require.True(t, f.RunUntil(2*roundTimeout, func() bool { return f.asks[len(f.asks)-1].nonce != earlier.nonce }))
	f.deliverHaves(earlier)
	present := f.asks[len(f.asks)-1]
	present.flags = flagAnswer | flagHave | flagSynced
	for range 2 {
		f.asker.handleDatagram(f.drones[0].Environment.Self, present.appendTo(nil))
	}
	require.NotNil(t, f.asker.Get(itemID))
	f.deliverHaves(present)
	require.Nil(t, f.asker.Get(itemID))
}

func TestHaveOfAnEarlierRevisionDeletesNothing(t *testing.T) {
	f := newAskerFixture(t)
	f.asker.Revise(itemID, nil, []byte("result"))
	require.True(t, f.RunUntil(time.Second, func() bool { return f.asks[len(f.asks)-1].revision == 1 }))
	outdated := f.asks[len(f.asks)-1]
	outdated.revision = 0
	f.deliverHaves(outdated)
	require.NotNil(t, f.asker.Get(itemID))
}

func TestRevisionVoidsTheHavesThatWereCounted(t *testing.T) {
	f := newAskerFixture(t)
	have := f.asks[0]
	have.flags = flagAnswer | flagHave | flagSynced
	f.asker.handleDatagram(f.drones[0].Environment.Self, have.appendTo(nil))
	f.asker.Revise(itemID, nil, []byte("result"))
	have.revision++
	f.asker.handleDatagram(f.drones[2].Environment.Self, have.appendTo(nil))
	require.NotNil(t, f.asker.Get(itemID))
}

func TestAnsweringAnAskVoidsTheOwnRound(t *testing.T) {
	f := newAskerFixture(t)
	other := mesh.Peer{ID: mesh.DroneID(3), Incarnation: 1}
	ask := state{id: itemID, assignment: assignment{generation: 1, primary: mesh.DroneID(1), partner: mesh.DroneID(0)}, flags: flagQuery | flagAsk, nonce: 1}
	f.asker.handleDatagram(other, ask.appendTo(nil))
	f.deliverHaves(f.asks[0])
	require.NotNil(t, f.asker.Get(itemID))
}

func TestUnsyncedDroneAnswersNoHave(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	s.addItem()
	s.drones[2].Process.GetSyncLatency = func() time.Duration { return time.Hour }
	s.drones[0].ReplacePartner(itemID, mesh.DroneID(2))
	s.Run(100 * time.Millisecond)
	require.False(t, s.drones[2].answerAsk(s.drones[2].Get(itemID), mesh.DroneID(1), &state{}))
}

func FuzzDatagram(f *testing.F) {
	f.Add([]byte((&state{id: itemID, assignment: assignment{9, 3, 2, 1}, flags: flagAsk | flagQuery | flagWaiting}).appendTo(nil)))
	f.Add([]byte(wire.Buffer{typeAbsence}.Text(itemID).Uint(1).Byte(byte(causeRefused)).Byte(typePong).Duration(0).Bool(true)))
	f.Add([]byte(wire.Buffer{typeSearch}.Size(1).Text(itemID).Byte(typeFound)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newSeededSwarm(t, 1, 3, Tuning{})
		s.addItem()
		s.drones[0].handleDatagram(s.drones[1].Environment.Self, payload)
		s.Run(time.Second)
	})
}
