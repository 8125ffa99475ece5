package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestRuleAdmitsServiceTimeButNotTheSameWait(t *testing.T) {
	const delay = 2500 * time.Millisecond
	s := specification{remaining: 3 * time.Second}
	require.Negative(t, s.getPlacementExcess(delays{service: delay}))
	for _, waiting := range []delays{{radio: delay}, {disk: delay}, {execution: delay}, {lag: delay}} {
		require.Positive(t, s.getPlacementExcess(waiting), waiting)
	}
}

func TestOnlySustainedLagUnderLoadRefusesAJob(t *testing.T) {
	isRefused := func(lag time.Duration, tickCount int, advertised load) bool {
		s := newTestSwarm(t, 2)
		s.recordLag(lag, tickCount)
		standard := specification{sizeBytes: standardInputBytes, remaining: 3 * time.Second}
		drone := candidate{accessLink: accessLink{bytesPerSecond: 2e6}, load: advertised}
		return standard.getPlacementExcess(s.requester.predictDelays(&standard, &drone, 1)) > 0
	}
	require.True(t, isRefused(100*time.Millisecond, 20, load{uploadPressure: 1}))
	require.True(t, isRefused(100*time.Millisecond, 20, load{utilization: 0.9}), "small inputs leave the radios idle")
	require.True(t, isRefused(100*time.Millisecond, 20, load{access: radioLoad{utilization: 0.2}}), "the uploads need not overlap")
	require.False(t, isRefused(100*time.Millisecond, 20, load{utilization: 0.2}), "no refusal could reduce this lag")
	require.False(t, isRefused(time.Second, 3, load{uploadPressure: 1}), "a few stalls are no overload")
}

func TestLaggingHandheldBeginsADeadlineFailureEarly(t *testing.T) {
	const lag = 200 * time.Millisecond
	s, request := newTestSwarm(t, 2), newRequest()
	id := s.submitJob(request)
	s.waitUntilAccepted(id)
	s.Isolate(mesh.HandheldID(0))
	s.recordLag(lag, 50)
	status := s.waitForState(id, time.Minute, State.IsFinal)
	require.Equal(t, ReasonDeadline, status.Reason)
	require.Less(t, status.Timing.Committed, request.Deadline-lag)
	require.Greater(t, status.Timing.Committed, request.Deadline-2*lag)
}

func TestStarvedProcessorTakesOneJobAtATime(t *testing.T) {
	const work = 100 * time.Millisecond
	p := planner{specification: &specification{remaining: 3 * time.Second}, estimate: Estimate{Total: work}}
	getExcess := func(queued time.Duration, stretch float64) time.Duration {
		holder := load{schedule: schedule{queued, queued}, timedWork: queued, allWork: queued, stretch: stretch}
		return p.getPlacementExcess(p.predictDelays(&holder, &load{}, &transferPlan{}, queued+work, work))
	}
	require.Positive(t, getExcess(work, 5))
	require.Negative(t, getExcess(0, 5))
	require.Negative(t, getExcess(4*work, 2))
}

func TestPauseOfALargeInputIsForecastAsABoundedWait(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.Input, request.Deadline = make([]byte, 4*standardInputBytes), 15*time.Second
	id, tasks := s.submitJob(request), &s.drones[mesh.DroneID(0)].worker.tasks
	require.True(t, s.RunUntil(time.Second, func() bool { return tasks.Get(id) != nil }))
	paused := *tasks.Get(id)
	now := paused.createdAt + RefusalTimeout
	paused.sampleInflow(now - RefusalTimeout/2)
	paused.sampleInflow(now)
	ready, _ := paused.predictInput(now)
	require.Positive(t, ready)
	require.Less(t, ready, request.Deadline/4)
}

// recordLag makes the handheld's event loop report tickCount ticks that were each late by lag.
func (s *testSwarm) recordLag(lag time.Duration, tickCount int) {
	s.handheld.Environment.Processor = &mesh.ProcessorLoad{}
	for range tickCount {
		s.handheld.Environment.Processor.RecordTick(lag, lag)
	}
}

// The scans slow down only after the job is stored, so no estimate can know it at that time.
func TestJobOnAContendedProcessorStaysRefusableUntilItsScanShowsProgress(t *testing.T) {
	for speed, expected := range map[float64]State{1: Succeeded, 0.3: Succeeded, 0.02: Refused} {
		s := newTestSwarm(t, 2)
		s.recordLag(15*time.Millisecond, 50)
		id := s.submitJob(newRequest())
		require.True(t, s.RunUntil(time.Second, func() bool { return s.requester.open.Get(id).Timing.Uploaded != 0 }))
		for _, drone := range s.drones {
			drone.runner.speed = speed
		}
		require.Equal(t, expected, s.waitForState(id, time.Minute, State.IsFinal).State, speed)
	}
}

func TestShortBurstOfLagRefusesNoJob(t *testing.T) {
	const lag = 100 * time.Millisecond
	s := newTestSwarm(t, 2)
	for _, drone := range s.drones {
		drone.worker.utilization = 1
	}
	s.Run(idleLoadInterval)
	s.recordLag(25*time.Millisecond, 8)
	for range 5 {
		s.handheld.Environment.Processor.RecordTick(lag, lag/4)
	}
	require.Greater(t, s.handheld.Environment.GetSustainedLag(), lag/2)
	for range 20 {
		require.False(t, s.requester.IsShedByLag(newRequest()))
	}
	s.recordLag(lag, 20)
	require.True(t, s.requester.IsShedByLag(newRequest()))
}
