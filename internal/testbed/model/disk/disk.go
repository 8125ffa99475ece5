// Package disk models the timing of the serial disk that a scenario's `disk` key describes.
package disk

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/gray"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// fixedSyncShare of sync_ms is constant. The rest is the mean of an exponential time.
const fixedSyncShare = 0.75

// Model computes when the syncs of one disk end. It is not safe for concurrent use.
type Model struct {
	parameters scenario.DiskTiming
	// stallRandom is separate, so that the stalls depend on the seed alone and not on the number of syncs.
	syncRandom, stallRandom *rand.Rand
	idleAt                  time.Duration
	stallStart, stallEnd    time.Duration // of the earliest stall that no sync has passed
}

// NewModel returns the disk of node id in the scenario with seed.
func NewModel(parameters scenario.DiskTiming, seed uint64, id mesh.NodeID) *Model {
	m := &Model{
		parameters:  parameters,
		syncRandom:  rand.New(rand.NewPCG(seed, 0xd15c<<32|uint64(id))),
		stallRandom: rand.New(rand.NewPCG(seed, 0x57a1<<32|uint64(id))),
	}
	m.drawNextStall()
	return m
}

// SyncScheduler is a function like Model.ScheduleSync.
type SyncScheduler func(now time.Duration, sizeBytes int64) (end time.Duration)

// NewDroneScheduler returns the timing of a drone's disk: that of the scenario's `disk` key, if it has one, but
// no faster than the drone's gray faults allow.
func NewDroneScheduler(s *scenario.Scenario, id mesh.NodeID, faults *gray.Drone) SyncScheduler {
	if s.Disk == nil {
		return func(now time.Duration, _ int64) time.Duration { return now + faults.GetMinSyncDuration() }
	}
	model := NewModel(*s.Disk, s.Seed, id)
	return func(now time.Duration, sizeBytes int64) time.Duration {
		return max(model.ScheduleSync(now, sizeBytes), now+faults.GetMinSyncDuration())
	}
}

func convertMilliseconds(count float64) time.Duration {
	return scenario.Seconds(count / 1000).Duration()
}

func (m *Model) drawNextStall() {
	if m.parameters.StallsPerMinute == 0 {
		m.stallStart = math.MaxInt64
		return
	}
	minMS, maxMS := m.parameters.StallMS[0], m.parameters.StallMS[1]
	m.stallStart += convertMilliseconds(m.stallRandom.ExpFloat64() * 60_000 / m.parameters.StallsPerMinute)
	m.stallEnd = m.stallStart + convertMilliseconds(minMS+m.stallRandom.Float64()*(maxMS-minMS))
}

// ScheduleSync queues a sync of sizeBytes that is requested at now, and returns the time at which it ends.
func (m *Model) ScheduleSync(now time.Duration, sizeBytes int64) time.Duration {
	syncMS := m.parameters.SyncMS * (fixedSyncShare + (1-fixedSyncShare)*m.syncRandom.ExpFloat64())
	remaining := convertMilliseconds(syncMS + float64(sizeBytes)/1000/m.parameters.WriteMBPerS)
	for m.idleAt = max(m.idleAt, now); m.stallStart < m.idleAt+remaining; m.drawNextStall() {
		remaining -= max(0, m.stallStart-m.idleAt)
		m.idleAt = max(m.idleAt, m.stallEnd)
	}
	m.idleAt += remaining
	return m.idleAt
}
