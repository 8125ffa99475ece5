package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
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
