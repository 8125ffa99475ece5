package job

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// A pause is no evidence that the drones have no tombstone.
func TestStaleLedgerAdoptsItsOutcomeAfterAPauseInTheRecovery(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(newRequest())
	require.True(t, s.RunUntil(time.Second, func() bool { return s.requester.IsDurable(id) }))
	staleDisk := s.handheld.Disk.Clone()
	s.ConnectAll()
	s.requireSuccess(id)
	s.requireEmptyStores()
	s.rollBack(staleDisk)
	s.Filter = func(harness.Datagram) bool { return false }
	s.Run(10 * time.Millisecond)
	s.Filter = nil
	s.handheld.Paused = true
	s.Run(3 * time.Second)
	s.handheld.Paused = false
	s.requireSuccess(id)
}

// Other open jobs use up the retry budget, and the drones with the tombstone come into range after the first round.
func TestStaleLedgerAsksALateDroneWithoutARetryBudget(t *testing.T) {
	s := newTestSwarm(t, 2)
	first, staleDisk := s.finishJobAfterSnapshot()
	s.startDrone(s.AddNode(mesh.DroneID(2)))
	s.Isolate(mesh.HandheldID(0))
	s.Connect(mesh.HandheldID(0), mesh.DroneID(2))
	s.rollBack(staleDisk)
	runTick := s.handheld.OnTick
	s.handheld.OnTick = func() {
		for s.handheld.Environment.TryRetry(mesh.ClassUrgent) {
		}
		runTick()
	}
	s.Run(500 * time.Millisecond)
	require.True(t, s.getStatus(first.ID).IsRecovering)
	s.ConnectAll()
	s.requireSuccess(first.ID)
}

func TestStaleLedgerWithManyOpenJobsAdoptsTheirOutcomesAfterALostQuery(t *testing.T) {
	s, request, ids := newTestSwarm(t, 2), newRequest(), make([]ID, 100)
	request.Deadline = time.Minute
	s.Isolate(mesh.HandheldID(0))
	for index := range ids {
		ids[index] = s.submitJob(request)
	}
	require.True(t, s.RunUntil(time.Second, func() bool { return s.requester.IsDurable(ids[len(ids)-1]) }))
	staleDisk := s.handheld.Disk.Clone()
	s.ConnectAll()
	succeededIDs := slices.DeleteFunc(ids, func(id ID) bool { return s.waitForState(id, time.Minute, State.IsFinal).State != Succeeded })
	require.Greater(t, len(succeededIDs), 50, "too few jobs to use up the retry budget")
	s.requireEmptyStores()
	s.rollBack(staleDisk)
	s.Filter = func(harness.Datagram) bool { return false }
	s.Run(50 * time.Millisecond)
	s.Filter = nil
	for _, id := range succeededIDs {
		s.requireSuccess(id)
	}
}

func TestAdoptedResultIsNotMarkedLate(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	s.waitUntilAccepted(id)
	staleDisk := s.handheld.Disk.Clone()
	require.False(t, s.requireSuccess(id).Late)
	s.Run(5 * time.Second)
	s.rollBack(staleDisk)
	require.False(t, s.requireSuccess(id).Late)
}

func TestAdoptedRefusalHasARetryHint(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.Filter = func(d harness.Datagram) bool { return !d.Origin.ID.IsDrone() || !d.Destination.IsDrone() }
	id := s.submitJob(newRequest())
	require.True(t, s.RunUntil(time.Second, func() bool { return s.requester.IsDurable(id) }))
	staleDisk := s.handheld.Disk.Clone()
	refused := s.waitForState(id, 3*time.Second, State.IsFinal)
	require.Equal(t, Refused, refused.State)
	s.Run(time.Second)
	s.rollBack(staleDisk)
	adopted := s.waitForState(id, 3*time.Second, State.IsFinal)
	require.Equal(t, refused.Reason, adopted.Reason)
	require.Positive(t, adopted.RetryAfter)
}

// rollBack restarts the handheld with staleDisk.
func (s *testSwarm) rollBack(staleDisk *virtual.Disk) {
	s.handheld.Crash()
	s.handheld.Disk = staleDisk
	s.startHandheld(s.handheld.Restart())
}

// finishJobAfterSnapshot returns a job that has succeeded, and an image of the disk on which it is pending.
func (s *testSwarm) finishJobAfterSnapshot() (Status, *virtual.Disk) {
	id := s.submitJob(newRequest())
	require.True(s.t, s.RunUntil(time.Second, func() bool { return s.requester.IsDurable(id) }))
	require.Equal(s.t, Pending, s.getStatus(id).State)
	staleDisk := s.handheld.Disk.Clone()
	status := s.requireSuccess(id)
	s.requireEmptyStores()
	return status, staleDisk
}

func TestStaleLedgerAdoptsItsOutcomeAfterALongAbsence(t *testing.T) {
	s := newTestSwarm(t, 2)
	first, staleDisk := s.finishJobAfterSnapshot()
	s.handheld.Crash()
	s.Run(10 * time.Minute)
	for _, drone := range []mesh.NodeID{mesh.DroneID(0), mesh.DroneID(1)} {
		s.startDrone(s.drones[drone].Restart())
	}
	s.rollBack(staleDisk)
	require.True(t, s.getStatus(first.ID).IsRecovering)
	require.False(t, s.requireSuccess(first.ID).IsRecovering)
}

// The caller refuses at every moment, and the handheld loses power before the ledger learns of it.
func TestRefusalThatAClientSawSurvivesACrash(t *testing.T) {
	for name, obstruct := range map[string]func(*testSwarm){
		"no coverage": func(s *testSwarm) { s.Isolate(mesh.HandheldID(0)) },
		"no standby":  func(s *testSwarm) { s.Isolate(mesh.DroneID(1)) },
		"no second copy": func(s *testSwarm) {
			s.Filter = func(d harness.Datagram) bool { return !d.Origin.ID.IsDrone() || !d.Destination.IsDrone() }
		},
	} {
		for delay := 700 * time.Millisecond; delay < RefusalTimeout; delay += 150 * time.Millisecond {
			s, request := newTestSwarm(t, 2), newRequest()
			obstruct(s)
			request.Ticket, request.IdempotencyKey = &Ticket{}, "scan-1"
			id := s.submitJob(request)
			s.Run(delay)
			_, isRefused := request.Ticket.Refuse(s.getStatus(id))
			require.True(t, isRefused)
			s.startHandheld(s.handheld.Restart())
			s.Filter = nil
			s.ConnectAll()
			recorded := s.waitForState(s.submitJob(request), 2*time.Second, State.IsFinal)
			require.Equal(t, []any{id, Refused, ReasonRestarted}, []any{recorded.ID, recorded.State, recorded.Reason}, "%s, delay %v", name, delay)
			s.requireEmptyStores()
		}
	}
}

func TestAcceptedJobSucceedsAfterRestartsWithIntactDisks(t *testing.T) {
	for _, test := range []struct {
		deadline, downtime, clockOffset time.Duration
		restartedDroneCount             int
	}{
		{deadline: 3 * time.Second, downtime: 4 * time.Second},
		{deadline: 10 * time.Minute, restartedDroneCount: 1},
		{deadline: 10 * time.Minute, restartedDroneCount: 2},
		{deadline: 10 * time.Minute, restartedDroneCount: 2, clockOffset: -time.Hour},
		{deadline: 3 * time.Second, downtime: time.Minute, restartedDroneCount: 2, clockOffset: time.Hour},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s, request := newTestSwarm(t, 2), newRequest()
			request.Deadline = test.deadline
			id := s.submitJob(request)
			placement := s.waitUntilAccepted(id).Placement
			s.handheld.Crash()
			for _, drone := range []mesh.NodeID{placement.Holder, placement.Standby}[:test.restartedDroneCount] {
				s.startDrone(s.drones[drone].Restart())
			}
			s.Run(test.downtime)
			restarted := s.handheld.Restart()
			restarted.Process.SetSkew(test.clockOffset, 0)
			s.startHandheld(restarted)
			require.Equal(t, test.downtime > test.deadline, s.requireSuccess(id).Late)
			s.requireEmptyStores()
		})
	}
}

func TestOverdueJobTakesTheResultOfItsOnlyRemainingDrone(t *testing.T) {
	for lostIndex := range 2 {
		s := newTestSwarm(t, 2)
		id := s.submitJob(newRequest())
		s.drones[s.waitUntilAccepted(id).Drones[lostIndex]].Crash()
		s.startDrone(s.AddNode(mesh.DroneID(2)))
		s.ConnectAll()
		s.handheld.Crash()
		s.Run(4 * time.Second)
		s.startHandheld(s.handheld.Restart())
		require.Equal(t, Succeeded, s.waitForState(id, 2*time.Second, State.IsFinal).State)
	}
}

func TestJobIsOverdueWithinTwoSecondsOfARestartWithoutCoverage(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	s.waitUntilAccepted(id)
	s.handheld.Crash()
	s.Run(4 * time.Second)
	s.startHandheld(s.handheld.Restart())
	s.Isolate(mesh.HandheldID(0))
	require.True(t, s.RunUntil(2*time.Second, func() bool { return s.getStatus(id).IsOverdue }))
	s.Run(5 * time.Minute)
	s.ConnectAll()
	require.True(t, s.requireSuccess(id).Late)
	s.requireEmptyStores()
}

func TestEventLoopLagDoesNotLengthenTheRecovery(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(newRequest())
	s.Run(200 * time.Millisecond)
	s.restartInIsolation()
	for range 15 { // 1.05 s in which the event loop runs every 70 ms
		s.handheld.Paused = true
		s.Run(66 * time.Millisecond)
		s.handheld.Paused = false
		s.Run(4 * time.Millisecond)
	}
	require.Equal(t, Refused, s.getStatus(id).State)
}

// The drones have a result when they learn of the failure.
func TestRollbackAdoptsAFailureWhateverTheWallClockSays(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour} {
		s := newTestSwarm(t, 2)
		id := s.submitJob(newRequest())
		s.waitUntilAccepted(id)
		staleDisk := s.handheld.Disk.Clone()
		s.Isolate(mesh.HandheldID(0))
		require.Equal(t, Failed, s.waitForState(id, 4*time.Second, State.IsFinal).State)
		s.ConnectAll()
		s.requireEmptyStores()
		s.handheld.Crash()
		s.handheld.Disk = staleDisk
		restarted := s.handheld.Restart()
		restarted.Process.SetSkew(clockOffset, 0)
		s.startHandheld(restarted)
		require.Equal(t, Failed, s.waitForState(id, time.Second, State.IsFinal).State)
	}
}

func TestRestartedHandheldCollectsItsResultWhenItsDronesReturn(t *testing.T) {
	s := newTestSwarm(t, 3)
	request := newRequest()
	request.Deadline = time.Minute
	id := s.submitJob(request)
	drones := s.waitUntilAccepted(id).Drones
	s.startHandheld(s.handheld.Restart())
	s.Filter = func(d harness.Datagram) bool {
		return !d.Destination.IsHandheld() || d.Origin.ID != drones[0] && d.Origin.ID != drones[1]
	}
	s.Run(20 * time.Second)
	require.Equal(t, Accepted, s.getStatus(id).State)
	s.Filter = nil
	s.requireSuccess(id)
}

func TestRestartedHandheldCollectsItsResultAsSoonAsBothDronesAnswer(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	s.waitUntilAccepted(id)
	s.handheld.Crash()
	s.Run(time.Second)
	s.startHandheld(s.handheld.Restart())
	require.Equal(t, Succeeded, s.waitForState(id, 100*time.Millisecond, State.IsFinal).State)
}

// No query reaches the first pair, and the job is placed again with one of its drones as the standby.
func TestStandbyOfANewAttemptShowsItsTombstone(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.AllowLate = true
	id := s.submitJob(request)
	s.waitUntilAccepted(id)
	staleDisk := s.handheld.Disk.Clone()
	s.requireSuccess(id)
	s.requireEmptyStores()
	s.startDrone(s.AddNode(mesh.DroneID(2)))
	s.ConnectAll()
	for index := range 2 {
		s.startDrone(s.drones[mesh.DroneID(index)].Restart())
		s.Disconnect(mesh.DroneID(index), mesh.HandheldID(0))
	}
	s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeQuery) }
	s.rollBack(staleDisk)
	require.Zero(t, s.requireSuccess(id).Timing.ResultReceived, "the outcome comes from a second execution")
}

// withholdReports drops every report, and keeps the latest one of drone in the result.
func (s *testSwarm) withholdReports(drone mesh.NodeID) *harness.Datagram {
	var delayed harness.Datagram
	s.Filter = func(d harness.Datagram) bool {
		if isJobMessage(d, typeReport) && d.Origin.ID == drone {
			delayed = d
		}
		return !isJobMessage(d, typeReport)
	}
	return &delayed
}

// The holder's report with the result is delayed until after the failure and the rollback. The standby is gone by then.
func TestDelayedReportDoesNotHideItsDronesTombstone(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	placement := s.waitUntilAccepted(id).Placement
	staleDisk := s.handheld.Disk.Clone()
	delayed := s.withholdReports(placement.Holder)
	require.Equal(t, Failed, s.waitForState(id, 4*time.Second, State.IsFinal).State)
	s.Filter = nil
	s.requireEmptyStores()
	s.drones[placement.Standby].Crash()
	s.rollBack(staleDisk)
	s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeQuery) }
	s.Deliver(*delayed, 0)
	s.Run(recoveryInterval / 2)
	s.Filter = nil
	require.Equal(t, Failed, s.waitForState(id, 5*recoveryInterval, State.IsFinal).State)
}

// Both drones' reports are delayed until after the failure and the rollback, and arrive before any query is answered.
func TestDelayedReportsOfBothDronesDoNotEndTheRecovery(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	drones := s.waitUntilAccepted(id).Drones
	staleDisk := s.handheld.Disk.Clone()
	delayed := map[mesh.NodeID]harness.Datagram{}
	s.Filter = func(d harness.Datagram) bool {
		if isJobMessage(d, typeReport) {
			delayed[d.Origin.ID] = d
		}
		return !isJobMessage(d, typeReport) && d.Origin.ID.IsDrone() // no new attempt starts
	}
	require.Equal(t, Failed, s.waitForState(id, 4*time.Second, State.IsFinal).State)
	require.Len(t, delayed, 2)
	s.Filter = nil
	s.requireEmptyStores()
	s.rollBack(staleDisk)
	s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeQuery) }
	for _, drone := range drones {
		s.Deliver(delayed[drone], 0)
	}
	s.Run(recoveryInterval / 2)
	s.Filter = nil
	require.Equal(t, Failed, s.waitForState(id, 5*recoveryInterval, State.IsFinal).State)
}

// The requester is down, so a tombstone that is only sent to it is lost.
func TestTombstoneReleasesACopyThatARepairBringsBack(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	standby := s.drones[s.waitUntilAccepted(id).Placement.Standby]
	staleDisk := standby.Disk.Clone()
	s.requireSuccess(id)
	s.requireEmptyStores()
	s.handheld.Crash()
	standby.Crash()
	standby.Disk = staleDisk
	for index := range 2 {
		s.startDrone(s.drones[mesh.DroneID(index)].Restart())
	}
	s.requireEmptyStores()
	for _, drone := range s.drones {
		receipt, err := drone.worker.tombstones.findReceipt(id)
		require.NoError(t, err)
		require.NotNil(t, receipt)
	}
}

func TestDroneThatCannotReadItsTombstoneStoresNoCopyOfTheJob(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	placement := s.waitUntilAccepted(id).Placement
	standby := s.drones[placement.Standby]
	staleDisk := standby.Disk.Clone()
	s.requireSuccess(id)
	s.requireEmptyStores()
	s.handheld.Crash()
	standby.Crash()
	standby.Disk = staleDisk
	s.startDrone(standby.Restart())
	holder := s.drones[placement.Holder].Restart()
	disk := &failingStore{holder.Store, tombstonePrefix, store.ErrUnreadable}
	holder.Store = disk
	s.startDrone(holder)
	require.False(t, s.RunUntil(5*time.Second, func() bool { return s.drones[placement.Holder].custody.GetCopyCount() > 0 }))
	require.NotZero(t, holder.Environment.Counters["custody_offers_refused"])
	disk.err = nil
	s.requireEmptyStores()
}

func TestRollbackOfAPendingLateJobWaitsForPausedDrones(t *testing.T) {
	requireRecoveryOutlastsPause(t, 4*time.Second, (*testSwarm).rollBack)
}

func TestRestoredJobIsNotDecidedAgainDuringALongPause(t *testing.T) {
	requireRecoveryOutlastsPause(t, 45*time.Second, (*testSwarm).restoreBackup)
}

// requireRecoveryOutlastsPause puts back a disk on which a finished allow_late job is pending, and pauses its drones for duration.
func requireRecoveryOutlastsPause(t *testing.T, duration time.Duration, putBack func(*testSwarm, *virtual.Disk)) {
	s, request := newTestSwarm(t, 4), newRequest()
	request.AllowLate = true
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(request)
	require.True(t, s.RunUntil(time.Second, func() bool { return s.requester.IsDurable(id) }))
	staleDisk := s.handheld.Disk.Clone()
	s.ConnectAll()
	first := s.requireSuccess(id)
	s.requireEmptyStores()
	putBack(s, staleDisk)
	for _, isPaused := range []bool{true, false} {
		for _, drone := range first.Drones {
			s.drones[drone].Paused = isPaused
		}
		s.Run(duration)
		require.Equal(t, isPaused, s.getStatus(id).IsRecovering)
	}
	require.Equal(t, Succeeded, s.getStatus(id).State)
}
