package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func newLateRequest() Request {
	return Request{Kind: digestKind, Input: []byte{1}, Deadline: time.Minute, AllowLate: true}
}

// requireMessageRetries requires that node could repeat an ordinary message at every moment of the next 10 s.
func (s *testSwarm) requireMessageRetries(node *harness.Node) {
	s.t.Helper()
	isStarved := s.RunUntil(10*time.Second, func() bool { return node.Environment.GetRetryDelay(mesh.ClassMessage) > 0 })
	require.False(s.t, isStarved, "the jobs have used up the retry budget")
}

func TestWaitingJobsLeaveTheRetryBudgetToMessages(t *testing.T) {
	for _, isAccepted := range []bool{false, true} {
		s := newTestSwarm(t, 2)
		if isAccepted {
			s.acceptJobsWithOutput(60, []byte{1})
			s.Filter = func(d harness.Datagram) bool { return d.Destination.IsDrone() }
		} else {
			s.Isolate(mesh.DroneID(1))
			for range 60 {
				s.submitJob(newLateRequest())
			}
		}
		s.Run(10 * time.Second)
		s.requireMessageRetries(s.handheld)
	}
}

func TestResultsOfAnAbsentRequesterCostFewReports(t *testing.T) {
	s, reportCount := newTestSwarm(t, 2), 0
	s.acceptJobsWithOutput(100, []byte{1})
	s.handheld.OnTick = nil
	s.Filter = func(d harness.Datagram) bool {
		if isJobMessage(d, typeReport) {
			reportCount++
		}
		return d.Destination.IsDrone()
	}
	s.Run(time.Minute)
	reportCount = 0
	s.requireMessageRetries(s.drones[mesh.DroneID(0)].Node)
	require.InDelta(t, 6, reportCount, 4)
	s.Filter = nil
	s.startHandheld(s.AddNode(mesh.HandheldID(0))) // with an empty disk, so it asks about nothing
	s.Run(2 * maxReportDelay)
	s.requireEmptyStores()
}

func TestPairsOfAHealedPartitionDoNotTakeOverFromEachOther(t *testing.T) {
	s, request := newTestSwarm(t, 4), newLateRequest()
	request.Work.Rows = int(20 * time.Second / rowTime)
	id := s.submitJob(request)
	drones := s.waitUntilAccepted(id).Drones
	var others []mesh.NodeID
	for index := range 4 {
		if drone := mesh.DroneID(index); drone != drones[0] && drone != drones[1] {
			others = append(others, drone)
		}
	}
	for _, pair := range [][2]mesh.NodeID{drones, {drones[0], others[1]}, {drones[1], others[0]}, {others[0], others[1]}} {
		s.Disconnect(pair[0], pair[1])
	}
	s.Run(5 * time.Second)
	s.ConnectAll()
	require.Equal(t, Succeeded, s.waitForState(id, 25*time.Second, State.IsFinal).State)
	require.Equal(t, 1, s.countEvents(audit.Takeover))
	s.requireEmptyStores()
}

func TestJobFindsItsKindBeyondTheBestDrones(t *testing.T) {
	const droneCount = 12
	s, last := newTestSwarm(t, droneCount), mesh.DroneID(droneCount-1)
	s.Isolate(last)
	s.Connect(last, mesh.DroneID(droneCount-2))
	s.SetSurvival(mesh.HandheldID(0), mesh.DroneID(droneCount-2), 0.9)
	s.drones[last].runner.kinds = []string{"flood-map"}
	s.Run(time.Second)
	for _, allowLate := range []bool{false, true} {
		request := newRequest()
		request.Kind, request.AllowLate = "flood-map", allowLate
		s.requireSuccess(s.submitJob(request))
		request.Kind = "flood-mop"
		refused := s.waitForState(s.submitJob(request), 2*time.Second, State.IsFinal)
		require.Equal(t, []any{Refused, ReasonUnknownKind}, []any{refused.State, refused.Reason})
	}
}

func TestWaitingJobOutlastsTheAbsenceOfItsKindForAnHour(t *testing.T) {
	for absence, expected := range map[time.Duration]State{time.Minute: Succeeded, time.Hour + time.Minute: Failed} {
		s := newTestSwarm(t, 2)
		s.Isolate(mesh.HandheldID(0))
		id := s.submitJob(newLateRequest())
		for _, drone := range s.drones {
			drone.runner.kinds = []string{failingKind}
		}
		s.Run(time.Second)
		s.ConnectAll()
		s.Run(10 * time.Second)
		s.Advance(absence)
		s.Run(10 * time.Second)
		for _, drone := range s.drones {
			drone.runner.kinds = nil
		}
		require.Equal(t, expected, s.waitForState(id, 10*time.Second, State.IsFinal).State)
	}
}

func TestUrgentLateJobsWaitOnTheHandheldToo(t *testing.T) {
	s, request := newTestSwarm(t, 2), newLateRequest()
	request.Urgent = true
	for range MaxOpenJobs {
		s.submitJob(request)
		s.Run(10 * time.Millisecond)
	}
	for _, drone := range s.drones {
		require.Less(t, len(drone.worker.queue), 100)
	}
	require.True(t, s.RunUntil(time.Minute, func() bool { return s.requester.GetOpenCount() == 0 }))
}

func TestLateJobIsPlacedAgainIfTheOnlyNeighborOfItsDroneRefusesIt(t *testing.T) {
	s, handheld, ingress, partner, relay := newTestSwarm(t, 5), mesh.HandheldID(0), mesh.DroneID(0), mesh.DroneID(1), mesh.DroneID(2)
	for index := range 5 {
		s.Isolate(mesh.DroneID(index))
	}
	for _, peer := range []mesh.NodeID{handheld, partner, relay} {
		s.Connect(ingress, peer)
	}
	s.Connect(mesh.DroneID(3), mesh.DroneID(4))
	s.drones[relay].custody.Drain()
	s.Run(time.Second)
	s.Filter = func(d harness.Datagram) bool { return d.Destination != partner }
	id := s.submitJob(newLateRequest())
	s.Run(50 * time.Millisecond)
	s.Isolate(partner)
	s.Run(time.Minute)
	require.Equal(t, 1, s.drones[ingress].custody.GetCopyCount())
	require.LessOrEqual(t, s.requester.open.Get(id).Attempts, 2)
	s.Connect(handheld, mesh.DroneID(3))
	require.Equal(t, Succeeded, s.waitForState(id, 15*time.Second, State.IsFinal).State)
	s.requireEmptyStores()
}
