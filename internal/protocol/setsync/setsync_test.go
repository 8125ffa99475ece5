package setsync

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

type testClock struct{ now time.Duration }

func (c *testClock) Now() time.Duration  { return c.now }
func (c *testClock) WallTime() time.Time { return time.Time{} }

type testPacket struct {
	destination int
	encoded     []byte
}

// testPair connects an initiator (index 0) and a responder (index 1) through a channel that loses, repeats and reorders packets.
type testPair struct {
	t                      testing.TB
	clock                  testClock
	random                 *rand.Rand
	sets                   [2]*Set
	syncers                [2]*Syncer
	inFlight               []testPacket
	lossRate               float64
	isBusy                 bool
	missing, surplus       []Item
	results                []error
	packetCount, sizeBytes int
}

func newTestPair(t testing.TB, seed uint64, initiator, responder *Set) *testPair {
	p := &testPair{t: t, random: rand.New(rand.NewPCG(seed, 1)), sets: [2]*Set{initiator, responder}}
	p.restart(0)
	p.restart(1)
	return p
}

func (p *testPair) restart(index int) {
	p.syncers[index] = NewSyncer(Config{
		Environment: &mesh.Environment{Clock: &p.clock, Random: p.random, Counters: mesh.Counters{}},
		Timeout:     time.Second,
		GetSet:      func(mesh.NodeID, string) *Set { return p.sets[index] },
		IsBusy:      func(mesh.NodeID) bool { return p.isBusy },
		OnDone:      func(_ mesh.NodeID, _ string, err error) { p.results = append(p.results, err) },
		OnDifference: func(_ mesh.NodeID, _ string, missing, surplus []Item) {
			require.LessOrEqual(p.t, len(surplus), 2*maxBatchItems)
			p.missing, p.surplus = append(p.missing, missing...), append(p.surplus, surplus...)
		},
		Send: func(_ mesh.NodeID, encoded []byte) {
			require.LessOrEqual(p.t, len(encoded), MaxPacketBytes)
			p.packetCount, p.sizeBytes = p.packetCount+1, p.sizeBytes+len(encoded)
			if p.random.Float64() >= p.lossRate {
				p.inFlight = append(p.inFlight, testPacket{1 - index, encoded})
			}
		},
	})
}

func (p *testPair) step() {
	p.clock.now += 100 * time.Millisecond
	p.syncers[0].Tick()
	p.syncers[1].Tick()
	if len(p.inFlight) > 0 {
		index := p.random.IntN(len(p.inFlight))
		next := p.inFlight[index]
		if p.random.Float64() >= p.lossRate {
			p.inFlight = slices.Delete(p.inFlight, index, index+1)
		}
		p.syncers[next.destination].Handle(mesh.NodeID(2-next.destination), next.encoded)
	}
}

// runSession returns the result of one session, and calls onStep, if it is not nil, after each step.
func (p *testPair) runSession(onStep func()) error {
	p.missing, p.surplus, p.results = nil, nil, nil
	p.syncers[0].Start(2, "all")
	for stepCount := 0; len(p.results) == 0; stepCount++ {
		require.Less(p.t, stepCount, 1_000_000, "the session does not end")
		p.step()
		if onStep != nil {
			onStep()
		}
	}
	slices.SortFunc(p.missing, Item.Compare)
	slices.SortFunc(p.surplus, Item.Compare)
	return p.results[0]
}

func drawItem(random *rand.Rand, timeCount uint64) Item {
	id := make([]byte, []int{1, 3, 12, MaxIDBytes}[random.IntN(4)])
	for index := range id {
		if index >= len(id)-3 { // Long common prefixes make long bounds.
			id[index] = byte(random.IntN(256))
		}
	}
	return Item{random.Uint64N(timeCount), string(id)}
}

func listDifference(a, b *MemorySet, horizon uint64) (items []Item) {
	for _, item := range a.items.Items() {
		if item.Time >= horizon && !b.Has(item) {
			items = append(items, item)
		}
	}
	return items
}

func TestRandomSetsGiveTheExactDifference(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		timeCount := []uint64{1, 5, 1000, infinity.Time}[random.IntN(4)]
		sets := [2]*MemorySet{NewMemorySet(), NewMemorySet()}
		pair := newTestPair(t, seed, sets[0].Set, sets[1].Set)
		pair.lossRate = []float64{0, 0.2}[random.IntN(2)]
		for round := range 3 {
			var horizon uint64
			for _, set := range sets {
				set.SetHorizon(random.Uint64N(timeCount) * random.Uint64N(2) / 2)
				horizon = max(horizon, set.horizon)
				removalRate := []float64{0, 0, 0.01, 1}[random.IntN(4)]
				for _, item := range set.items.Items() {
					if random.Float64() < removalRate {
						set.Remove(item)
					}
				}
			}
			shares := []float64{0, 0.5, 0.99, 1}
			share := [2]float64{shares[random.IntN(4)], shares[random.IntN(4)]}
			for range []int{0, 10, 300, 2000}[random.IntN(4)] {
				item := drawItem(random, timeCount)
				for index, set := range sets {
					if random.Float64() < share[index] {
						set.Add(item)
					}
				}
			}
			restartResponder := func() {
				if random.IntN(50) == 0 {
					pair.restart(1)
				}
			}
			for err := pair.runSession(restartResponder); err != nil; err = pair.runSession(restartResponder) {
				require.ErrorIs(t, err, ErrTimeout, "seed %d", seed)
				pair.lossRate /= 2
			}
			require.Equal(t, listDifference(sets[1], sets[0], horizon), pair.missing, "seed %d, round %d", seed, round)
			require.Equal(t, listDifference(sets[0], sets[1], horizon), pair.surplus, "seed %d, round %d", seed, round)
		}
	}
}

func TestChangesDuringASessionHideNoLastingDifference(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		sets := [2]*MemorySet{NewMemorySet(), NewMemorySet()}
		for range 3000 {
			item := drawItem(random, 1000)
			sets[0].Add(item)
			sets[1].Add(item)
			sets[random.IntN(2)].Add(Item{item.Time, "x"})
		}
		missing, surplus := listDifference(sets[1], sets[0], 500), listDifference(sets[0], sets[1], 500)
		pair := newTestPair(t, seed, sets[0].Set, sets[1].Set)
		require.NoError(t, pair.runSession(func() {
			set := sets[random.IntN(2)]
			set.Add(Item{random.Uint64N(1000), fmt.Sprint("new", random.Uint32())})
			set.SetHorizon(min(500, set.horizon+random.Uint64N(100)))
		}))
		require.Empty(t, appendAbsent(nil, missing, pair.missing), "seed %d", seed)
		require.Empty(t, appendAbsent(nil, surplus, pair.surplus), "seed %d", seed)
	}
}

// newSequenceSource computes its items, as a disk would read them, and counts them in readCount. It omits the multiples of gap.
func newSequenceSource(itemCount, gap uint64, readCount *int) Source {
	return func(lower Item) iter.Seq2[Item, error] {
		return func(yield func(Item, error) bool) {
			for index := max(lower.Time, 1); index <= itemCount; index++ {
				item := Item{index, string(binary.BigEndian.AppendUint64([]byte("abcd"), index))}
				*readCount++
				if index%gap != 0 && !item.isBefore(lower) && !yield(item, nil) {
					return
				}
			}
		}
	}
}

func TestLargeSetNeedsFewReadsAndPackets(t *testing.T) {
	const itemCount = 1_000_000
	var readCount int
	responder := NewSet(newSequenceSource(itemCount, itemCount+1, &readCount))
	pair := newTestPair(t, 1, NewSet(newSequenceSource(itemCount, 300_000, &readCount)), responder)
	previousCount := 0
	require.NoError(t, pair.runSession(func() {
		require.Less(t, readCount-previousCount, 5*maxRefreshItems, "loading blocks the event loop")
		previousCount = readCount
	}))
	require.Less(t, len(responder.buckets), itemCount/100)
	readCount, pair.packetCount, pair.sizeBytes = 0, 0, 0
	require.NoError(t, pair.runSession(nil))
	t.Logf("3 differences: %d packets, %d bytes, %d items read", pair.packetCount, pair.sizeBytes, readCount)
	require.Len(t, pair.missing, 3)
	require.LessOrEqual(t, pair.packetCount, 16)
	require.Less(t, readCount, itemCount/20)

	pair.sets[0], readCount, pair.packetCount, pair.sizeBytes = responder, 0, 0, 0
	require.NoError(t, pair.runSession(nil))
	t.Logf("equal sets: %d packets, %d bytes", pair.packetCount, pair.sizeBytes)
	require.Equal(t, 2, pair.packetCount)
	require.Less(t, pair.sizeBytes, 50)
	require.Zero(t, readCount)
}

func TestSessionErrors(t *testing.T) {
	require.ErrorIs(t, newTestPair(t, 1, NewMemorySet().Set, nil).runSession(nil), ErrRefused)

	pair := newTestPair(t, 1, NewMemorySet().Set, NewMemorySet().Set)
	pair.lossRate = 1
	require.ErrorIs(t, pair.runSession(nil), ErrTimeout)
	require.Equal(t, maxAttemptCount, pair.packetCount)

	errDisk := errors.New("read error")
	unreadable := NewSet(func(Item) iter.Seq2[Item, error] {
		return func(yield func(Item, error) bool) { yield(Item{}, errDisk) }
	})
	require.ErrorIs(t, newTestPair(t, 1, unreadable, NewMemorySet().Set).runSession(nil), errDisk)
	require.ErrorIs(t, newTestPair(t, 1, NewMemorySet().Set, unreadable).runSession(nil), ErrTimeout, "an unreadable set is not an empty one")
}

func TestBusyCallerGetsNoRequests(t *testing.T) {
	pair := newTestPair(t, 1, NewMemorySet().Set, NewMemorySet().Set)
	pair.isBusy = true
	require.NoError(t, pair.runSession(func() {
		if pair.isBusy {
			require.Zero(t, pair.packetCount)
		}
		pair.isBusy = pair.clock.now < time.Minute
	}))
}

func FuzzHandle(f *testing.F) {
	sets := [2]*MemorySet{NewMemorySet(), NewMemorySet()}
	random := rand.New(rand.NewPCG(1, 0))
	for range 600 {
		sets[random.IntN(2)].Add(drawItem(random, 50))
	}
	recorded := newTestPair(f, 1, sets[0].Set, sets[1].Set)
	require.NoError(f, recorded.runSession(func() {
		for _, sent := range recorded.inFlight {
			f.Add(sent.encoded)
		}
	}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		pair := newTestPair(t, 1, sets[0].Set, sets[1].Set)
		pair.syncers[0].Start(2, "all")
		pair.syncers[0].Tick()
		if decoded, err := decodePacket(encoded); err == nil {
			pair.syncers[0].sessions.Get(sessionKey{2, "all"}).nonce = decoded.nonce
		}
		pair.syncers[0].Handle(2, encoded)
		_ = pair.runSession(nil) // It must end, with any result.
	})
}
