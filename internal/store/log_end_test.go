package store_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/store"
)

// commitAfterIdleTime leaves a seal at the end of one segment, and writes "revoked" as the first commit of the next.
func (f *fixture) commitAfterIdleTime() {
	require.NoError(f.t, f.commit(newPut("token", "valid"), newPut("filler", strings.Repeat("v", segmentBytes*3/4))))
	f.Advance(3 * time.Second)
	require.NoError(f.t, f.commit(newPut("token", "revoked"), newPut("second filler", strings.Repeat("v", segmentBytes/2))))
}

func TestDamagedFirstCommitAfterASealIsRecovered(t *testing.T) {
	for _, laterBytes := range []int{1, segmentBytes * 3 / 4} { // the next commit is in the same segment, or in a third
		f := newFixture(t, 1, 0)
		f.commitAfterIdleTime()
		name, offset := findText(t, f.disk, ".segment", "second filler")
		require.NoError(t, f.commit(newPut("later", strings.Repeat("v", laterBytes))))
		clearBytes(f.disk, name, offset, 1)
		f.cutPowerAndReopen()
		require.Equal(t, "revoked", scanAll(f)["token"])
		require.Empty(t, f.GetFault())
	}
}

func TestLossOfTheNewestCommitIsReportedOnce(t *testing.T) {
	for _, damage := range []string{"revoked", "second filler", "removal"} {
		f := newFixture(t, 1, 0)
		f.commitAfterIdleTime()
		f.process.Kill()
		if damage == "removal" {
			name, _ := findText(t, f.disk, ".segment", "revoked")
			require.NoError(t, f.disk.Remove(name))
		} else {
			f.corruptText(damage)
		}
		require.NoError(t, f.open())
		require.True(t, f.HasLostWrites(), damage)
		require.Equal(t, damage == "revoked", scanAll(f)["token"] == lostValue)
		f.Advance(3 * time.Second)
		f.cutPowerAndReopen()
		require.Empty(t, f.GetFault(), damage)
	}
}

func TestLossIsReportedAgainAfterAStartWhoseEventLoopNeverRan(t *testing.T) {
	for _, isClosed := range []bool{true, false} {
		f := newFixture(t, 1, 0)
		f.commitAfterIdleTime()
		f.process.Kill()
		f.corruptText("second filler")
		require.NoError(t, f.open())
		expectedFault := f.GetFault()
		for range 2 {
			require.NoError(t, f.WriteBlocking(newPut("converted", "value")))
			if isClosed {
				require.NoError(t, f.Close())
			}
			f.cutPowerAndReopen()
			require.True(t, f.HasLostWrites(), "isClosed %t", isClosed)
			require.Equal(t, expectedFault, f.GetFault())
		}
		f.Advance(3 * time.Second)
		f.cutPowerAndReopen()
		require.Empty(t, f.GetFault())
	}
}

func TestPowerCutDuringTheFirstCommitOfASegmentReportsNoLoss(t *testing.T) {
	var tornCount uint64
	for seed := range uint64(300) {
		f := newFixture(t, seed, 0)
		require.NoError(t, f.commit(newArchivePut("outcome", strings.Repeat("v", segmentBytes/2))))
		f.Advance(time.Minute)
		f.Write(func(error) {}, store.Operation{Key: "input", Value: fmt.Appendf(nil, "%5000d", 1)})
		f.Advance(time.Millisecond)
		f.cutPowerAndReopen()
		require.Empty(t, f.GetFault(), "seed %d", seed)
		tornCount += f.config.Counters["store_torn_frames"]
	}
	require.Positive(t, tornCount)
}

// The histories have seals, restarts and values of up to three segments, and end with a kill.
func TestNoDamageToOneFileChangesARecordWithoutAFault(t *testing.T) {
	for seed := range uint64(*seedCount) {
		f, random := newFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1))
		for index := range 1 + random.IntN(40) {
			value := fmt.Sprint(index, strings.Repeat("v", random.IntN([]int{100, segmentBytes, 3 * segmentBytes}[random.IntN(3)])))
			require.NoError(t, f.commit(store.Operation{Key: fmt.Sprint(random.IntN(8)), Value: []byte(value), Delete: random.IntN(4) == 0}))
			f.Advance(time.Duration(random.IntN(2)) * 3 * time.Second)
			if random.IntN(8) == 0 {
				f.cutPowerAndReopen()
			}
		}
		f.process.Kill()
		expected, original := scanAll(f), f.disk
		for _, name := range listNames(original) {
			for attempt := range 8 {
				f.process.Kill()
				f.disk = original.Clone()
				if data := readFile(f.disk, name); attempt == 0 {
					require.NoError(t, f.disk.Remove(name))
				} else if attempt < 4 {
					clearBytes(f.disk, name, 576, int64(attempt*attempt*20)) // the first frame
				} else {
					offset := random.Int64N(int64(len(data)))
					clearBytes(f.disk, name, offset, min(random.Int64N(segmentBytes), int64(len(data))-offset))
				}
				require.NoError(t, f.open())
				if !f.HasLostWrites() {
					require.Equal(t, expected, scanAll(f), "seed %d, %s, attempt %d", seed, name, attempt)
				}
			}
		}
	}
}

func TestDamageToTheLastCommitRaisesAFaultIfThePowerLastedASecond(t *testing.T) {
	for seed := range uint64(50) {
		f := newFixture(t, seed, 0)
		require.NoError(t, f.commit(newPut("token", "valid")))
		f.Advance(time.Duration(seed) * 70 * time.Millisecond)
		require.NoError(t, f.commit(newPut("token", "revoked")))
		f.Advance(1050 * time.Millisecond)
		f.process.CutPower()
		f.corruptText("revoked")
		require.NoError(t, f.open())
		require.True(t, f.HasLostWrites(), "seed %d", seed)
		require.Equal(t, lostValue, scanAll(f)["token"])
	}
}
