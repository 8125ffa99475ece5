package job

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestJobPassesThroughEachStateOnce(t *testing.T) {
	s := newTestSwarm(t, 3)
	status := s.requireSuccess(s.submitJob(newRequest()))
	s.requireEmptyStores()
	var states []State
	for _, observed := range s.observed {
		states = append(states, observed.State)
	}
	require.Equal(t, []State{Pending, Accepted, Succeeded}, states)
	require.ElementsMatch(t, []mesh.NodeID{status.Placement.Holder, status.Placement.Standby}, status.Drones[:])
	require.Equal(t, 1, s.countEvents(audit.Started))
	require.Equal(t, 2, s.countEvents(audit.Synced))
}

func TestJobsSurviveLossDuplicationAndReordering(t *testing.T) {
	s := newTestSwarm(t, 4)
	s.Loss, s.Duplication, s.Jitter = 0.1, 0.1, 10*time.Millisecond
	for range 20 {
		s.requireSuccess(s.submitJob(newRequest()))
	}
	s.requireEmptyStores()
}

func TestIdempotencyKeyReturnsTheSameJobAcrossRestart(t *testing.T) {
	s := newTestSwarm(t, 2)
	request := newRequest()
	request.IdempotencyKey = "scan-1"
	id := s.submitJob(request)
	require.Equal(t, id, s.submitJob(request))
	s.requireSuccess(id)
	s.startHandheld(s.handheld.Restart())
	require.Equal(t, id, s.submitJob(request))
	s.requireSuccess(id)
	request.Input = []byte("another image")
	_, err := s.requester.Submit(request)
	require.ErrorIs(t, err, ErrKeyConflict)
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	s := newTestSwarm(t, 2)
	for _, request := range []Request{
		{Input: []byte{1}, Deadline: time.Second},
		{Kind: digestKind, Deadline: time.Second},
		{Kind: digestKind, Input: make([]byte, MaxInputBytes+1), Deadline: time.Second},
		{Kind: digestKind, Input: []byte{1}},
	} {
		_, err := s.requester.Submit(request)
		require.ErrorIs(t, err, ErrInvalidRequest)
	}
}

func TestRefusalNamesItsReasonWithinTwoSeconds(t *testing.T) {
	for reason, prepare := range map[Reason]func(*testSwarm, *Request){
		ReasonNoCoverage:  func(s *testSwarm, _ *Request) { s.Isolate(mesh.HandheldID(0)) },
		ReasonNoStandby:   func(s *testSwarm, _ *Request) { s.Disconnect(mesh.DroneID(0), mesh.DroneID(1)) },
		ReasonUnknownKind: func(_ *testSwarm, request *Request) { request.Kind = "translate" },
		ReasonOverloaded:  func(_ *testSwarm, request *Request) { request.Deadline = 250 * time.Millisecond },
		ReasonUnstablePath: func(s *testSwarm, _ *Request) {
			s.SetSurvival(mesh.HandheldID(0), mesh.DroneID(0), 0.01)
			s.SetSurvival(mesh.HandheldID(0), mesh.DroneID(1), 0.01)
		},
	} {
		t.Run(string(reason), func(t *testing.T) {
			s, request := newTestSwarm(t, 2), newRequest()
			prepare(s, &request)
			status := s.waitForState(s.submitJob(request), 2*time.Second, State.IsFinal)
			require.Equal(t, Refused, status.State)
			require.Equal(t, reason, status.Reason)
			require.Positive(t, status.RetryAfter)
			require.Zero(t, s.countEvents(audit.Synced))
		})
	}
}

func TestOverloadIsRefusedAndNeverFails(t *testing.T) {
	s := newTestSwarm(t, 2)
	var ids []ID
	for range 100 {
		ids = append(ids, s.submitJob(newRequest()))
		s.Run(30 * time.Millisecond)
	}
	counts := map[State]int{}
	for _, id := range ids {
		counts[s.waitForState(id, 4*time.Second, State.IsFinal).State]++
	}
	require.Zero(t, counts[Failed])
	require.Greater(t, counts[Succeeded], 35)
	require.Greater(t, counts[Refused], 35)
}

func TestQueuesShrinkWhenExecutionsOutlastTheirEstimates(t *testing.T) {
	s := newTestSwarm(t, 2)
	for _, drone := range s.drones {
		drone.runner.speed = 0.4
	}
	var ids []ID
	for range 150 {
		ids = append(ids, s.submitJob(newImageRequest()))
		s.Run(100 * time.Millisecond)
	}
	counts := map[State]int{}
	for _, id := range ids {
		counts[s.waitForState(id, 4*time.Second, State.IsFinal).State]++
	}
	require.Zero(t, counts[Failed])
	require.Greater(t, counts[Succeeded], 55)
}

// The standby's forecast dates from a stall in the upload, and its report arrives first.
func TestOutdatedForecastOfTheStandbyRefusesNothing(t *testing.T) {
	s := newTestSwarm(t, 2)
	ingress, holder := s.drones[mesh.DroneID(0)], mesh.DroneID(1)
	s.Disconnect(mesh.HandheldID(0), holder)
	ingress.worker.utilization = 1
	s.Run(idleLoadInterval)
	id := s.submitJob(newRequest())
	s.Filter = func(d harness.Datagram) bool {
		if standby := ingress.worker.tasks.Get(id); standby != nil {
			standby.holderFinishAt = ingress.worker.getNow() + time.Minute
		}
		if d.Origin.ID == holder && isJobMessage(d, typeReport) {
			s.Deliver(d, 50*time.Millisecond)
			return false
		}
		return true
	}
	require.Equal(t, holder, s.requireSuccess(id).Placement.Holder)
}

func TestUrgentJobOvertakesTheQueue(t *testing.T) {
	s, urgent := newTestSwarm(t, 2), newRequest()
	for range 12 {
		s.submitJob(newRequest())
		s.Run(10 * time.Millisecond)
	}
	urgent.Urgent = true
	s.requireSuccess(s.submitJob(urgent))
	require.GreaterOrEqual(t, s.requester.GetOpenCount(), 8)
}

func TestPlacementPrefersDurableLinks(t *testing.T) {
	s := newTestSwarm(t, 3)
	s.SetSurvival(mesh.HandheldID(0), mesh.DroneID(0), 0.6)
	s.SetSurvival(mesh.DroneID(0), mesh.DroneID(1), 0.6)
	s.SetSurvival(mesh.DroneID(0), mesh.DroneID(2), 0.6)
	status := s.requireSuccess(s.submitJob(newRequest()))
	require.ElementsMatch(t, []mesh.NodeID{mesh.DroneID(1), mesh.DroneID(2)}, status.Drones[:])
	require.InDelta(t, 1, status.Placement.PathSurvival, 0.001)
}

func TestDirectCopyStartsAlthoughTheUploadOvertookThePlacement(t *testing.T) {
	s := newTestSwarm(t, 2)
	for _, drone := range s.drones {
		drone.worker.config.Tuning.SecondCopy = SecondCopyDirect
	}
	s.Filter = func(datagram harness.Datagram) bool {
		isPlacement := datagram.Protocol == mesh.ProtocolJob && datagram.Payload[0] == typePlacement
		if isPlacement {
			s.Deliver(datagram, 100*time.Millisecond)
		}
		return !isPlacement
	}
	request := newRequest()
	request.Input = request.Input[:2000]
	require.Equal(t, Succeeded, s.waitForState(s.submitJob(request), time.Second, State.IsFinal).State)
	require.Positive(t, s.handheld.Environment.Counters["job_direct_copies"])
}

func TestExecutionErrorFailsTheJob(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.Kind = failingKind
	status := s.waitForState(s.submitJob(request), time.Second, State.IsFinal)
	require.Equal(t, Failed, status.State)
	require.Equal(t, "unreadable image", status.Detail)
	s.requireEmptyStores()
}

func TestStandbyTakesOverFromDeadHolder(t *testing.T) {
	for _, droneCount := range []int{2, 3} {
		s := newTestSwarm(t, droneCount)
		id := s.submitJob(newRequest())
		placement := s.waitUntilAccepted(id).Placement
		s.drones[placement.Holder].Crash()
		status := s.requireSuccess(id)
		require.Equal(t, placement.Standby, status.Placement.Holder)
		require.Equal(t, 1, status.Attempts)
	}
}

func TestRequesterConfirmsHolderWhoseStandbyDied(t *testing.T) {
	s := newTestSwarm(t, 3)
	id := s.submitJob(newRequest())
	s.drones[s.waitUntilAccepted(id).Placement.Standby].Crash()
	s.requireSuccess(id)
	require.Equal(t, 1, s.countEvents(audit.Started))
}

func TestJobIsPlacedAgainWhenBothDronesDie(t *testing.T) {
	s := newTestSwarm(t, 4)
	id := s.submitJob(newRequest())
	for _, drone := range s.waitUntilAccepted(id).Drones {
		s.drones[drone].Crash()
	}
	require.Equal(t, 2, s.requireSuccess(id).Attempts)
}

func TestJobIsPlacedAgainWhenItsIngressLosesTheMesh(t *testing.T) {
	s := newTestSwarm(t, 3)
	id := s.submitJob(newRequest())
	var ingress mesh.NodeID
	s.Filter = func(d harness.Datagram) bool {
		if ingress == 0 && d.Protocol == mesh.ProtocolJob && d.Payload[0] == typePlacement {
			ingress = d.Origin.ID
			s.Isolate(ingress)
			s.Connect(ingress, mesh.HandheldID(0))
		}
		return true
	}
	status := s.requireSuccess(id)
	require.Equal(t, 2, status.Attempts)
	require.NotContains(t, status.Drones[:], ingress)
	s.requireEmptyStores()
}

func TestIngressTakesOverFromHolderThatLosesTheMeshBeforeItHasTheInput(t *testing.T) {
	ingress, holder := mesh.DroneID(0), mesh.DroneID(1)
	for delay := 20 * time.Millisecond; delay <= 200*time.Millisecond; delay += 20 * time.Millisecond {
		s, request := newTestSwarm(t, 3), newRequest()
		s.SetSurvival(mesh.HandheldID(0), holder, 0.5)
		s.Disconnect(mesh.HandheldID(0), mesh.DroneID(2))
		s.SetSurvival(ingress, mesh.DroneID(2), 0.9)
		s.drones[ingress].worker.utilization = 1
		s.drones[holder].worker.config.Tuning.DisableHandOver = true
		isCutOff := false
		s.Filter = func(d harness.Datagram) bool {
			isHolderMeshLink := d.Origin.ID == holder && d.Destination.IsDrone() || d.Destination == holder && d.Origin.ID.IsDrone()
			return !isHolderMeshLink || !isCutOff && d.Protocol != mesh.ProtocolTransfer
		}
		request.Deadline = 1400 * time.Millisecond // ends before the holder's reservation expires
		id := s.submitJob(request)
		s.Run(delay)
		require.Equal(t, holder, s.drones[holder].worker.tasks.Get(id).token.drone)
		isCutOff = true
		require.Equal(t, ingress, s.requireSuccess(id).Placement.Holder)
	}
}

func TestReservationExpiresWhenItsRequesterFallsSilent(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.Filter = func(d harness.Datagram) bool { return d.Protocol != mesh.ProtocolTransfer }
	s.submitJob(newRequest())
	require.True(t, s.RunUntil(time.Second, func() bool { return s.drones[mesh.DroneID(1)].custody.GetCopyCount() == 1 }))
	s.handheld.Crash()
	s.requireEmptyStores()
}

func TestJobOfRevokedRequesterIsReleased(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.waitUntilAccepted(s.submitJob(newRequest()))
	s.handheld.Crash()
	s.Run(time.Minute)
	for _, drone := range s.drones {
		require.Equal(t, 1, drone.custody.GetCopyCount())
	}
	s.revoked = mesh.HandheldID(0)
	s.requireEmptyStores()
}

func TestStaleTokenIsFenced(t *testing.T) {
	s := newTestSwarm(t, 3)
	id := s.submitJob(newRequest())
	placement := s.waitUntilAccepted(id).Placement
	// The holder's result is delayed until the standby has taken over.
	var delayed []harness.Datagram
	s.Filter = func(d harness.Datagram) bool {
		if d.Origin.ID == placement.Holder && d.Destination.IsHandheld() {
			delayed = append(delayed, d)
		}
		return d.Origin.ID != placement.Holder && d.Destination != placement.Holder
	}
	require.True(t, s.RunUntil(time.Second, func() bool { return s.countEvents(audit.Takeover) == 1 }))
	s.Run(20 * time.Millisecond)
	for _, datagram := range delayed {
		s.Deliver(datagram, 0)
	}
	s.Run(20 * time.Millisecond)
	status, _ := s.requester.Find(id.String())
	require.Equal(t, Accepted, status.State)
	require.Equal(t, 1, status.FencedResults)
	s.requireSuccess(id)
	s.Filter = nil
	s.requireEmptyStores()
}

func TestLateJobWaitsForCoverageAcrossRestart(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.AllowLate = true
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(request)
	s.Run(5 * time.Second)
	s.startHandheld(s.handheld.Restart())
	s.Run(5 * time.Second)
	s.ConnectAll()
	require.True(t, s.requireSuccess(id).Late)
	s.requireEmptyStores()
}

func TestStaleLedgerAdoptsTheCommittedOutcome(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	s.waitUntilAccepted(id)
	staleDisk := s.handheld.Disk.Clone()
	s.requireSuccess(id)
	s.requireEmptyStores()
	s.rollBack(staleDisk)
	s.requireSuccess(id)
	require.Equal(t, 1, s.countEvents(audit.Started))
}

// FuzzDatagrams sends arbitrary bytes under each protocol while a job is in progress.
func FuzzDatagrams(f *testing.F) {
	recorder := newTestSwarm(f, 2)
	recorder.Filter = func(d harness.Datagram) bool {
		if len(d.Payload) < 300 {
			f.Add(byte(d.Protocol-mesh.ProtocolCustody), d.Payload)
		}
		return true
	}
	recorder.requireSuccess(recorder.submitJob(newRequest()))
	f.Fuzz(func(t *testing.T, protocolIndex byte, payload []byte) {
		s := newTestSwarm(t, 2)
		id := s.submitJob(newRequest())
		s.Run(12 * time.Millisecond)
		nodes := []*harness.Node{s.handheld, s.drones[1].Node, s.drones[2].Node}
		for _, origin := range nodes {
			for _, destination := range nodes {
				if origin != destination {
					origin.Network.Send(destination.Environment.Self.ID, mesh.ProtocolCustody+mesh.Protocol(protocolIndex%3), mesh.ClassUrgent, payload)
				}
			}
		}
		s.waitForState(id, 4*time.Second, State.IsFinal)
	})
}

// The processor slows down after the admissions, so no estimate can have shown it.
func TestUrgentJobsLeaveAnAcceptedJobTimeForASlowerProcessor(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.drones[mesh.DroneID(1)].runner.kinds = []string{failingKind}
	s.Run(idleLoadInterval)
	var ids []ID
	for index := range 20 {
		request := newImageRequest()
		if index >= 2 {
			request.Urgent, request.Deadline = true, 20*time.Second
		}
		ids = append(ids, s.submitJob(request))
		s.Run(5 * time.Millisecond)
	}
	s.Run(100 * time.Millisecond)
	s.drones[mesh.DroneID(0)].runner.speed = 0.6
	s.requireSuccess(ids[0])
	s.requireSuccess(ids[1])
}

func TestDetailKeepsTheEndOfAQuotedStandardError(t *testing.T) {
	text := strings.Repeat(`\x1b`, 392) + "no model"
	require.Equal(t, text, getExecutionOutcome(nil, errors.New(text)).detail)
}
