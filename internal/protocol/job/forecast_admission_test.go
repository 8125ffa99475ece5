package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestJobThatGetsNoSecondCopyIsRefusedWhateverItsDeadline(t *testing.T) {
	for name, obstruct := range map[string]func(*testSwarm){
		"stalled disk": func(s *testSwarm) {
			s.drones[mesh.DroneID(1)].Process.GetSyncLatency = func() time.Duration { return time.Hour }
		},
		"one-way mesh link": func(s *testSwarm) {
			s.Disconnect(mesh.HandheldID(0), mesh.DroneID(1))
			s.Filter = func(d harness.Datagram) bool { return d.Destination != mesh.DroneID(1) }
		},
		"lost confirmations": func(s *testSwarm) {
			s.Filter = func(d harness.Datagram) bool { return d.Protocol != mesh.ProtocolCustody || len(d.Payload) > 60 }
		},
	} {
		for _, deadline := range []time.Duration{3 * time.Second, 15 * time.Second, time.Hour} {
			s, request := newTestSwarm(t, 2), newRequest()
			obstruct(s)
			request.Deadline = deadline
			id := s.submitJob(request)
			s.Run(2 * time.Second)
			require.Equal(t, Refused, s.getStatus(id).State, "%s, deadline %v", name, deadline)
		}
	}
}

func TestLargeLateJobLeavesRoomForOtherJobsOfItsHandheld(t *testing.T) {
	s, large := newTestSwarm(t, 2), newLateRequest()
	large.Input, large.Work.Rows = make([]byte, 14<<20), int(time.Minute/rowTime)
	s.waitForState(s.submitJob(large), 20*time.Second, func(state State) bool { return state == Accepted })
	s.requireSuccess(s.submitJob(newImageRequest()))
}

// The second drone's usual sync ends after the last forecast.
func TestJobWithALongDeadlineWaitsForAnExpectedSync(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	for _, drone := range s.drones {
		drone.Process.GetSyncLatency = func() time.Duration { return 1700 * time.Millisecond }
	}
	for range 5 {
		s.waitForState(s.submitJob(newLateRequest()), time.Minute, State.IsFinal)
	}
	request.Deadline = time.Minute
	s.requireSuccess(s.submitJob(request))
}

func TestJobsOfAHandheldLeaveItsMessagesTheirQuota(t *testing.T) {
	s, large, handheld := newTestSwarm(t, 2), newLateRequest(), mesh.HandheldID(0)
	large.Input, large.Work.Rows, large.Urgent = make([]byte, 14<<20), 1, true
	for _, drone := range s.drones {
		drone.runner.speed = 1e-6
	}
	for range 3 {
		s.waitForState(s.submitJob(large), time.Minute, func(state State) bool { return state == Accepted })
	}
	for _, route := range [][2]mesh.NodeID{{handheld, mesh.HandheldID(1)}, {mesh.HandheldID(1), handheld}} {
		message := &custody.Item{Protocol: mesh.ProtocolMessage, Origin: route[0], Destination: route[1]}
		require.NoError(t, s.drones[mesh.DroneID(0)].custody.CheckAdmission(message, 100))
	}
}

func TestJobSubmittedDuringADiskStallIsRefused(t *testing.T) {
	for _, sizeBytes := range []int{1 << 10, 100 << 10, 1 << 20, 4 << 20} {
		for stallAge := time.Duration(0); stallAge < 12*time.Second; stallAge += 100*time.Millisecond + stallAge/2 {
			s, request := newTestSwarm(t, 2), newRequest()
			stalled := s.drones[mesh.DroneID(1)]
			stalled.Process.GetSyncLatency = func() time.Duration { return time.Hour }
			stalled.Store.Write(func(error) {}, store.Operation{Key: "unrelated", Value: []byte{1}, SyncNow: true})
			s.Run(stallAge)
			request.Input, request.Deadline = make([]byte, sizeBytes), time.Minute
			id := s.submitJob(request)
			s.Run(2 * time.Second)
			assert.Equal(t, Refused, s.getStatus(id).State, "%d bytes, %v into the stall", sizeBytes, stallAge)
		}
	}
}

func TestJobSubmittedAtTheStartOfASecondDiskStallIsRefused(t *testing.T) {
	for _, latencies := range [][]time.Duration{{8 * time.Second}, {5 * time.Second, 5 * time.Second, time.Millisecond}} {
		s, request := newTestSwarm(t, 2), newRequest()
		stalled := s.drones[mesh.DroneID(1)]
		for _, latency := range latencies {
			isSynced := false
			stalled.Process.GetSyncLatency = func() time.Duration { return latency }
			stalled.Store.Write(func(error) { isSynced = true }, store.Operation{Key: "unrelated", Value: []byte{1}, SyncNow: true})
			require.True(t, s.RunUntil(time.Minute, func() bool { return isSynced }))
		}
		s.Run(500 * time.Millisecond)
		stalled.Process.GetSyncLatency = func() time.Duration { return time.Hour }
		request.Deadline = time.Minute
		id := s.submitJob(request)
		s.Run(2 * time.Second)
		assert.Equal(t, Refused, s.getStatus(id).State, "after syncs of %v", latencies)
	}
}

// The second copy gets a tenth of its bytes, and then pauses, as between the retransmissions of a slow link.
func TestJobWhoseSecondCopyIsTooSlowIsRefusedWithinTwoSeconds(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	s.Disconnect(mesh.HandheldID(0), mesh.DroneID(1))
	passedBytes := 0
	s.Filter = func(d harness.Datagram) bool {
		if d.Destination != mesh.DroneID(1) || len(d.Payload) < 600 {
			return true
		}
		passedBytes += len(d.Payload)
		return passedBytes <= len(request.Input)/10+len(d.Payload)
	}
	request.Input, request.Deadline = make([]byte, 400_000), 10*time.Second
	id := s.submitJob(request)
	s.Run(2 * time.Second)
	require.Equal(t, Refused, s.getStatus(id).State)
}

func TestLongUploadWithTooSlowASecondCopyIsRefusedWithinTwoSeconds(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	s.Disconnect(mesh.HandheldID(0), mesh.DroneID(1))
	request.Input, request.Deadline = make([]byte, 400_000), 10*time.Second
	startedAt, passedBytes := s.Now(), map[mesh.NodeID]int{}
	s.Filter = func(d harness.Datagram) bool {
		if !d.Destination.IsDrone() || len(d.Payload) < 600 {
			return true
		}
		passedBytes[d.Destination] += len(d.Payload)
		if d.Destination == mesh.DroneID(1) {
			return passedBytes[d.Destination] <= len(request.Input)/10
		}
		return passedBytes[d.Destination] <= len(request.Input)*9/10 || s.Now()-startedAt > 2500*time.Millisecond
	}
	id := s.submitJob(request)
	s.Run(2 * time.Second)
	require.Equal(t, Refused, s.getStatus(id).State, "state after 2 s, with a tenth of the second copy")
}

func TestStoredJobThatTheLastForecastAdmitsIsAccepted(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	s.Filter = func(d harness.Datagram) bool { return d.Protocol != mesh.ProtocolJob || d.Payload[0] != typeReport }
	request.Deadline = time.Minute
	id := s.submitJob(request)
	s.Run(200 * time.Millisecond)
	job, pair := s.requester.open.Get(id), [2]mesh.NodeID{mesh.DroneID(0), mesh.DroneID(1)}
	s.requester.acceptJob(job, pair[0], &report{storedOn: pair, finish: time.Hour}, s.requester.getNow()) // too late a forecast for an early acceptance
	job.timerAt = mesh.Never
	s.Run(1800 * time.Millisecond)
	require.Equal(t, []any{Accepted, pair}, []any{s.getStatus(id).State, s.getStatus(id).Drones})
}
