package job

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func (s *verifiedSwarm) setHostsBusy(isBusy bool) {
	for id := range s.drones {
		s.getRunner(id).isHostBusy = isBusy
	}
}

// submitSteadily submits two jobs a second for duration, which leaves each drone's own queue empty for most of the time.
func (s *verifiedSwarm) submitSteadily(duration time.Duration) (jobCount int) {
	for endAt := s.Now() + duration; s.Now() < endAt; s.Run(500 * time.Millisecond) {
		s.submitJob(newImageRequest())
		jobCount++
	}
	return jobCount
}

func TestIdleRepeatsYieldToOtherProgramsAndResumeAfterThem(t *testing.T) {
	const duration = 20 * time.Second
	for name, setBusy := range map[string]func(*verifiedSwarm, bool){
		"no idle processor": (*verifiedSwarm).setHostsBusy,
		"late event loop": func(s *verifiedSwarm, isBusy bool) {
			for _, drone := range s.drones {
				if drone.Environment.Processor = (&mesh.ProcessorLoad{}); isBusy {
					drone.Environment.Processor.RecordTick(maxIdleLag+time.Millisecond, time.Second)
				}
			}
		},
	} {
		s := newVerifiedSwarm(t, 2, Tuning{Split: SplitNever})
		setBusy(s, true)
		jobCount := s.submitSteadily(duration)
		assert.LessOrEqual(t, s.sumCounter("job_repeats"), len(s.drones)*int(duration/busyRepeatInterval+busyRepeatBurst), name)
		assert.GreaterOrEqual(t, s.sumCounter("job_repeats"), int(duration/busyRepeatInterval), name)
		setBusy(s, false)
		s.Run(duration)
		assert.Equal(t, jobCount, s.sumCounter("job_repeats")+s.sumCounter("job_repeats_dropped"), name)
	}
}

func TestLongRepeatStopsWhenItsHostBecomesBusyAndStillEnds(t *testing.T) {
	s := newVerifiedSwarm(t, 2, Tuning{Split: SplitNever})
	var standby mesh.NodeID
	s.runJob(func(_, id mesh.NodeID) { standby = id })
	runner, v := s.getRunner(standby), s.drones[standby].worker.scheduler.verifier
	require.True(t, s.RunUntil(time.Second, func() bool { return v.repeated != nil }))
	runner.isHostBusy, runner.minRemaining, v.busyRepeatAt = true, time.Second, v.getNow()+busyRepeatInterval
	s.Run(busyRepeatInterval / 2)
	assert.Empty(t, runner.executions)
	assert.Zero(t, s.sumCounter("job_repeats"))
	s.Run(busyRepeatInterval)
	assert.Equal(t, 1, s.sumCounter("job_repeats"))
}

func TestSingleWrongEmptyResultIsCorrectedOnBusyHosts(t *testing.T) {
	s := newEmptyResultSwarm(t)
	s.setHostsBusy(true)
	s.submitSteadily(10 * time.Second)
	s.Run(time.Second)
	var faulty mesh.NodeID
	status := s.runJob(func(holder, _ mesh.NodeID) {
		faulty = holder
		s.corruptScans(holder, isAnyTask)
	})
	require.NotEqual(t, rightOutput, status.Output)
	s.Run(busyRepeatInterval + 3*time.Second)
	assert.Equal(t, Corrected, s.corrections[status.ID].State)
	assert.Equal(t, []mesh.NodeID{faulty}, s.listExcluded())
}

func TestFaultIsFoundOnSaturatedDronesOfBusyHosts(t *testing.T) {
	s, faulty := newEmptyResultSwarm(t), mesh.DroneID(1)
	s.setHostsBusy(true)
	s.saturateDrones(20*time.Second, func() bool { return false })
	s.corruptScans(faulty, isAnyTask)
	require.True(t, s.saturateDrones(30*time.Second, func() bool { return len(s.listExcluded()) > 0 }))
	s.saturateDrones(20*time.Second, func() bool { return false })
	s.Run(10 * time.Second)
	assert.Equal(t, []mesh.NodeID{faulty}, s.listExcluded())
	wrongCount := 0
	for _, status := range s.observed {
		if status.State == Succeeded && string(status.Output) != string(rightOutput) {
			wrongCount++
			assert.Contains(t, s.corrections, status.ID)
		}
	}
	assert.Positive(t, wrongCount)
}

func TestBusyHostSharesItsRepeatsBetweenEmptyAndOtherResults(t *testing.T) {
	s := newVerifiedSwarm(t, 1, Tuning{})
	s.setHostsBusy(true)
	v := s.drones[mesh.DroneID(0)].worker.scheduler.verifier
	random, countsByEmptiness := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	var previous *recentScan
	for range 1000 {
		isEmpty := random.IntN(2) == 0
		v.compareOutputs(&recentScan{input: make([]byte, maxRepeatBytes/8), committed: Summary{IsEmpty: isEmpty}})
		v.droppedCount = 0
		for range 10 {
			if s.Run(10 * time.Millisecond); v.repeated != nil && v.repeated != previous {
				previous = v.repeated
				countsByEmptiness[previous.committed.IsEmpty]++
				v.repeat.Stop()
				v.repeated, v.repeat = nil, nil
			}
		}
	}
	assert.GreaterOrEqual(t, countsByEmptiness[true], countsByEmptiness[false])
	assert.GreaterOrEqual(t, 4*countsByEmptiness[false], countsByEmptiness[true])
	assert.Positive(t, countsByEmptiness[false])
}

// The fault strikes one scan in four, so many wrong results precede the exclusion, and the busy hosts drop most of their repeats.
func TestEveryWrongResultOfABusyPeriodIsCorrectedOrDoubtedAfterIt(t *testing.T) {
	for seed := range uint64(3) {
		s, faulty, random := newEmptyResultSwarm(t), mesh.DroneID(1), rand.New(rand.NewPCG(seed, 634))
		s.setHostsBusy(true)
		s.saturateDrones(10*time.Second, func() bool { return false })
		s.corruptScans(faulty, func(Task) bool { return random.IntN(4) == 0 })
		s.saturateDrones(10*time.Second, func() bool { return len(s.listExcluded()) > 0 })
		require.Positive(t, s.sumCounter("job_repeats_dropped"))
		s.Run(2 * recentDuration) // the hosts stay busy
		require.Equal(t, []mesh.NodeID{faulty}, s.listExcluded(), "seed %d", seed)
		correctedCount := 0
		for _, status := range s.observed {
			if status.State == Succeeded && string(status.Output) != string(rightOutput) {
				require.Contains(t, s.corrections, status.ID, "seed %d", seed)
				if s.corrections[status.ID].State == Corrected {
					correctedCount++
				}
			}
		}
		require.Positive(t, correctedCount, "seed %d", seed)
		for _, drone := range s.drones {
			require.Empty(t, drone.worker.scheduler.verifier.waiting, "seed %d", seed)
		}
	}
}
