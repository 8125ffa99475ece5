package job

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// newImageRequest returns newRequest as an image that streams, can be split and takes executionTime.
func newImageRequest() Request {
	request := newRequest()
	request.Work = Work{Columns: 500, Rows: 400, IsStreamed: true, MaxPartCount: 2}
	return request
}

func (s *testSwarm) setTuning(tuning Tuning) {
	s.tuning, s.requester.tuning = tuning, tuning
	for _, drone := range s.drones {
		drone.worker.config.Tuning = tuning
	}
}

func TestIdleDronesShareAScan(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newImageRequest())
	require.Less(t, s.requireSuccess(id).Timing.Committed, executionTime*9/10)
	for _, drone := range s.drones {
		require.True(t, drone.hasStarted(id))
	}
	s.requireEmptyStores()
}

func TestDroneWithTheShorterQueueScansMore(t *testing.T) {
	s, blocker := newTestSwarm(t, 2), newImageRequest()
	s.setTuning(Tuning{DisableHandOver: true})
	blocker.Work.Rows, blocker.Work.MaxPartCount = 240, 1
	s.waitUntilAccepted(s.submitJob(blocker))
	id := s.submitJob(newImageRequest())
	placement := s.waitUntilAccepted(id).Placement
	holder, standby := s.drones[placement.Holder].worker.tasks.Get(id), s.drones[placement.Standby].worker.tasks.Get(id)
	require.Equal(t, holder.standbyStrips, standby.standbyStrips)
	require.Positive(t, holder.standbyStrips)
	require.Less(t, holder.standbyStrips, StripCount/2)
	s.requireSuccess(id)
}

func TestPartOfAnotherDivisionIsIgnored(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.setTuning(Tuning{Split: SplitAlways})
	id := s.submitJob(newImageRequest())
	placement := s.waitUntilAccepted(id).Placement
	standby := s.drones[placement.Standby].worker
	standby.sendMessage(placement.Holder, append(standby.beginMessage(typePart, id).Size(1), "one strip"...))
	s.Run(10 * time.Millisecond)
	require.Nil(t, s.drones[placement.Holder].worker.tasks.Get(id).outputs[standbyPart])
	s.requireSuccess(id)
}

func TestSplitJobSucceedsWhateverHappensToThePart(t *testing.T) {
	for name, prepare := range map[string]func(*testSwarm){
		"lost": func(s *testSwarm) {
			s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typePart) }
		},
		"duplicated and late": func(s *testSwarm) { s.Duplication, s.Jitter = 0.5, 20*time.Millisecond },
		"from another version": func(s *testSwarm) {
			for _, drone := range s.drones {
				drone.worker.config.Merge = func(string, [][]byte) ([]byte, error) { return nil, errors.New("the weights differ") }
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSwarm(t, 2)
			s.setTuning(Tuning{Split: SplitAlways})
			prepare(s)
			s.requireSuccess(s.submitJob(newImageRequest()))
			require.Greater(t, s.countEvents(audit.Started), 1)
			s.requireEmptyStores()
		})
	}
}

// Chunks arrive out of order, and the runner keeps each byte as it was when it was declared final.
func TestExecutionSeesOnlyBytesThatHaveArrived(t *testing.T) {
	s := newTestSwarm(t, 3)
	s.Loss, s.Jitter = 0.05, 30*time.Millisecond
	for range 10 {
		s.requireSuccess(s.submitJob(newImageRequest()))
	}
}

func TestStalledUploadLeavesTheProcessorToOtherJobs(t *testing.T) {
	s, slow := newTestSwarm(t, 2), newImageRequest()
	s.setTuning(Tuning{Placement: PlacementNearest, Split: SplitNever})
	slow.Urgent = true
	var stalledStream []byte
	chunkCount := 0
	s.Filter = func(d harness.Datagram) bool {
		if d.Protocol != mesh.ProtocolTransfer || d.Class != mesh.ClassBulk {
			return true
		}
		chunkCount++
		if chunkCount == 1 {
			stalledStream = d.Payload[1:5]
		}
		return chunkCount < 10 || string(d.Payload[1:5]) != string(stalledStream)
	}
	slowID := s.submitJob(slow)
	s.Run(100 * time.Millisecond)
	holder := s.drones[s.getStatus(slowID).Placement.Holder]
	require.True(t, holder.hasStarted(slowID))
	status := s.requireSuccess(s.submitJob(newImageRequest()))
	require.Equal(t, holder.Environment.Self.ID, status.Placement.Holder)
	require.Less(t, status.Timing.Committed, 2*executionTime)
	require.Equal(t, Pending, s.getStatus(slowID).State)
	s.Filter = nil
	s.requireSuccess(slowID)
}

// submitSplitJob returns a job of 1 s once both of its drones execute their parts.
func (s *testSwarm) submitSplitJob() (id ID, holder, standby *testDrone) {
	request := newImageRequest()
	request.Work.Rows = int(time.Second / rowTime)
	id = s.submitJob(request)
	placement := s.waitUntilAccepted(id).Placement
	holder, standby = s.drones[placement.Holder], s.drones[placement.Standby]
	require.True(s.t, s.RunUntil(time.Second, func() bool { return holder.hasStarted(id) && standby.hasStarted(id) }))
	return id, holder, standby
}

func TestDivisionConvergesAfterTheEstimateRises(t *testing.T) {
	for slowIndex := range 2 {
		s, request := newTestSwarm(t, 2), newImageRequest()
		request.Work.Rows = int(time.Second / rowTime)
		id, slow := s.submitJob(request), s.drones[mesh.DroneID(slowIndex)]
		slow.runner.onPrepare = func() { slow.runner.estimateFactor = 2 }
		s.requireSuccess(id)
		require.LessOrEqual(t, s.countEvents(audit.Started), 2*partCount)
	}
}

func TestAlternatingEstimatesCannotRestartAScanForEver(t *testing.T) {
	s, request := newTestSwarm(t, 2), newImageRequest()
	request.Work.Rows, request.Deadline = int(time.Second/rowTime), 9*time.Second
	for _, drone := range s.drones {
		drone.runner.onPrepare = func() { drone.runner.estimateFactor = 3 }
		drone.runner.onStart = func() { drone.runner.estimateFactor = 1 }
	}
	s.requireSuccess(s.submitJob(request))
}

func TestForecastIncludesThePartOfTheStandby(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.setTuning(Tuning{Split: SplitAlways})
	id, holder, standby := s.submitSplitJob()
	standby.runner.speed = 0.3
	held := holder.worker.tasks.Get(id)
	require.True(t, s.RunUntil(time.Second, func() bool { return held.outputs[holderPart] != nil }))
	require.Greater(t, holder.worker.reporter.predictResult(held, holder.worker.getNow()), standby.runner.executions[0].GetRemaining()*3/4)
}
