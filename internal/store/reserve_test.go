package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

func TestEachReserveKeepsItsSizeInAnyOrderOfWrites(t *testing.T) {
	const reserveKiB = 64
	value := make([]byte, 1000)
	outcome := store.Operation{Key: "outcome/", Value: value, UseReserve: true}
	urgent := []store.Operation{
		{Key: "text/", Value: value, IsUrgent: true, IsIncoming: true, LeavesMaydayReserve: true},
		{Key: "incoming/", Value: value, IsUrgent: true, IsIncoming: true},
		{Key: "outgoing/", Value: value, IsUrgent: true},
	}
	for _, isDiskFull := range []bool{false, true} {
		for outcomeIndex := range len(urgent) + 1 {
			config := store.Config{SegmentBytes: 256 << 10, CapacityBytes: 2 << 20}
			if isDiskFull {
				config.CapacityBytes = 0
			}
			f := newFixtureWith(t, config)
			if isDiskFull {
				f.disk.LimitBytes = 3 << 20
				f.Advance(2 * time.Second)
			}
			f.fillStore(store.Operation{Key: "inbox/", Value: make([]byte, 5500)})
			f.fillStore(store.Operation{Key: "rest/", Value: value})
			for index, expectedKiB := range []int{reserveKiB / 2, reserveKiB / 4, reserveKiB / 4, 0} {
				if index == outcomeIndex {
					require.InDelta(t, reserveKiB, f.fillStore(outcome), 4, "isDiskFull %t, outcomeIndex %d", isDiskFull, outcomeIndex)
				}
				if index < len(urgent) {
					require.InDelta(t, expectedKiB, f.fillStore(urgent[index]), 3, "%s, isDiskFull %t, outcomeIndex %d", urgent[index].Key, isDiskFull, outcomeIndex)
				}
			}
		}
	}
}

func newFixtureWith(t *testing.T, config store.Config) *fixture {
	f := &fixture{t: t, disk: virtual.NewDisk(), config: config}
	require.NoError(t, f.open())
	return f
}

func TestRestartOfAFullStoreLeavesMaydaysTheirReserve(t *testing.T) {
	for seed := range uint64(8) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, seed, 64<<10)
		f.fillStore(store.Operation{Key: "filler/", Value: make([]byte, 100)})
		for index := range 6 {
			isText := random.IntN(2) == 0
			f.fillStore(store.Operation{Key: fmt.Sprint(index, "/"), Value: make([]byte, 100), UseReserve: !isText, IsUrgent: isText, LeavesMaydayReserve: isText})
			f.cutPowerAndReopen()
		}
		require.NoError(t, f.commit(store.Operation{Key: "mayday", Value: make([]byte, 700), IsUrgent: true}), "seed %d", seed)
	}
}

func TestWriteThatStartsASyncIsDurableAtOnceAndRepeatedAfterARefusal(t *testing.T) {
	f := newFixture(t, 1, 10_000)
	f.Write(nil, store.Operation{Key: "first", Value: []byte("value"), StartsSync: true})
	_, err := f.GetSynced("first")
	require.ErrorIs(t, err, store.ErrNotFound)
	f.Advance(100 * time.Millisecond)
	_, err = f.GetSynced("first")
	require.NoError(t, err)

	fillerCount := f.fillStore(store.Operation{Key: "filler/", Value: make([]byte, 10), UseReserve: true})
	f.Write(nil, store.Operation{Key: "second", Value: make([]byte, 100), UseReserve: true, StartsSync: true})
	for index := range fillerCount {
		f.Write(nil, newDelete(fmt.Sprintf("filler/%06d", index)))
	}
	f.Advance(2 * time.Second)
	f.cutPowerAndReopen()
	require.Contains(t, scanAll(f), "second")
}
