package job

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// slowNetwork reports roundTrip for every link.
type slowNetwork struct {
	mesh.Network
	roundTrip time.Duration
}

func (n slowNetwork) GetLink(peer mesh.NodeID) (mesh.Link, bool) {
	link, isLinked := n.Network.GetLink(peer)
	if isLinked {
		link.RoundTrip = n.roundTrip
	}
	return link, isLinked
}

// acceptLongJob returns the holder and the standby of a running job, on links with roundTrip.
func acceptLongJob(t *testing.T, roundTrip time.Duration) (s *testSwarm, id ID, holder, standby *Worker) {
	s, request := newTestSwarm(t, 2), newImageRequest()
	for _, drone := range s.drones {
		drone.worker.network = slowNetwork{drone.worker.network, roundTrip}
	}
	request.Work.Rows, request.Work.MaxPartCount = 1000, 1
	id = s.submitJob(request)
	placement := s.waitUntilAccepted(id).Placement
	return s, id, s.drones[placement.Holder].worker, s.drones[placement.Standby].worker
}

// renewLease passes the standby a renewal whose holder would finish after finish, and reports whether it claims the job.
func renewLease(holder, standby *Worker, id ID, finish time.Duration) (isClaimed bool) {
	renewed := standby.tasks.Get(id)
	entry := leaseEntry{id: id, token: renewed.token, duration: time.Second, finish: finish, finishes: []time.Duration{finish}, mayHandOver: true}
	standby.leases.handleRenewal(holder.self, 0, wire.NewReader(entry.appendTo(nil)))
	return renewed.takesBoth
}

func TestClaimReservesTheStandbysTimeUntilItIsWithdrawn(t *testing.T) {
	_, id, holder, standby := acceptLongJob(t, 100*time.Millisecond)
	claimed := standby.tasks.Get(id)
	for range 2 { // the second renewal has crossed the claim
		require.True(t, renewLease(holder, standby, id, time.Minute))
		require.Equal(t, claimed.whole, claimed.getAssignedWork())
	}
	require.False(t, renewLease(holder, standby, id, time.Millisecond))
	require.Zero(t, claimed.getAssignedWork())
}

func TestSlowLinkNeedsAGreaterGainForAHandOver(t *testing.T) {
	for roundTrip, isClaimed := range map[time.Duration]bool{10 * time.Millisecond: true, 100 * time.Millisecond: false} {
		_, id, holder, standby := acceptLongJob(t, roundTrip)
		require.Equal(t, isClaimed, renewLease(holder, standby, id, 750*time.Millisecond))
	}
}

func TestDronesLeaveTimeForTheResultToReturn(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	_, id, holder, standby := acceptLongJob(t, roundTrip)
	for _, worker := range []*Worker{holder, standby} {
		require.LessOrEqual(t, worker.tasks.Get(id).remaining, newRequest().Deadline-roundTrip+minTimeout)
	}
}

// startSlowCommand returns the holder's task of a running command that takes ten times its estimate.
func startSlowCommand(t *testing.T) (s *testSwarm, holder *testDrone, held *task) {
	s = newTestSwarm(t, 2)
	for _, drone := range s.drones {
		drone.runner.speed = 0.1
	}
	status := s.waitUntilAccepted(s.submitJob(newRequest()))
	holder = s.drones[status.Placement.Holder]
	held = holder.worker.tasks.Get(status.ID)
	require.True(t, s.RunUntil(time.Second, held.runsFirst))
	return s, holder, held
}

func TestCommandThatExceedsItsEstimateRunsOnce(t *testing.T) {
	s, holder, held := startSlowCommand(t)
	holder.runner.minRemaining = 4 * time.Second
	s.Run(time.Second)
	require.Zero(t, s.drones[held.copy.GetPartner()].worker.tasks.Get(held.id).getAssignedWork())
	s.requireSuccess(held.id)
	require.Equal(t, 1, s.countEvents(audit.Started))
}

func TestClaimThatArrivesAfterTheStartOfACommandIsIgnored(t *testing.T) {
	s, holder, held := startSlowCommand(t)
	claim := leaseEntry{id: held.id, token: held.token, duration: time.Second, division: division{takesBoth: true}}
	holder.worker.leases.handleLease(held.copy.GetPartner(), holder.worker.getNow(), wire.NewReader(claim.appendTo(nil)))
	s.requireSuccess(held.id)
	require.Equal(t, 1, s.countEvents(audit.Started))
}

func TestCommandThatWaitsBehindARunningCommandMovesToItsStandby(t *testing.T) {
	s, long, short := newTestSwarm(t, 2), newRequest(), newRequest()
	long.AllowLate, long.Deadline = true, time.Minute
	for _, drone := range s.drones {
		drone.runner.speed = 0.01
	}
	status := s.waitUntilAccepted(s.submitJob(long))
	busy := s.drones[status.Placement.Holder]
	require.True(t, s.RunUntil(time.Second, busy.worker.tasks.Get(status.ID).runsFirst))
	s.drones[status.Placement.Standby].runner.speed = 1
	var ids []ID
	for range 4 {
		ids = append(ids, s.submitJob(short))
	}
	isWaiting := func(queued *task) bool {
		return queued.id != status.ID && queued.role == roleHolder && queued.isAnswered && queued.copy.IsComplete()
	}
	require.True(t, s.RunUntil(time.Second, func() bool { return slices.ContainsFunc(busy.worker.queue, isWaiting) }))
	s.Run(50 * time.Millisecond)
	busy.runner.minRemaining = 20 * time.Second
	for _, id := range ids {
		s.requireSuccess(id)
	}
	s.requireSuccess(status.ID)
	require.Equal(t, 1+len(ids), s.countEvents(audit.Started))
}

// blockBothDrones returns an accepted job whose holder and standby both run a command that exceeds its estimate.
// The swarm's third drone is isolated.
func blockBothDrones(t *testing.T, deadline time.Duration) (*testSwarm, ID) {
	s, long, short := newTestSwarm(t, 3), newRequest(), newRequest()
	long.AllowLate, long.Deadline, short.Deadline = true, time.Minute, deadline
	s.Isolate(mesh.DroneID(2))
	s.Run(time.Second)
	busyDrones := []*testDrone{s.drones[mesh.DroneID(0)], s.drones[mesh.DroneID(1)]}
	for _, drone := range busyDrones {
		drone.runner.speed = 0.7
	}
	for _, drone := range busyDrones {
		for len(drone.worker.open) == 0 {
			s.waitUntilAccepted(s.submitJob(long))
			s.Run(30 * time.Millisecond)
		}
	}
	id := s.submitJob(short)
	s.waitUntilAccepted(id)
	for _, drone := range busyDrones {
		require.Nil(t, drone.worker.tasks.Get(id).execution)
		drone.runner.speed, drone.runner.minRemaining = 0.001, 20*time.Second
	}
	return s, id
}

func TestJobMovesToAThirdDroneIfCommandsBlockBothOfItsDrones(t *testing.T) {
	for _, deadline := range []time.Duration{3 * time.Second, 10 * time.Second} {
		t.Run(deadline.String(), func(t *testing.T) {
			s, id := blockBothDrones(t, deadline)
			s.ConnectAll()
			require.False(t, s.requireSuccess(id).Late)
		})
	}
}

func TestBlockedJobSucceedsOnItsOwnDronesIfTheirCommandsEndInTime(t *testing.T) {
	s, id := blockBothDrones(t, 10*time.Second)
	s.Run(6 * time.Second)
	for _, drone := range s.drones {
		drone.runner.speed, drone.runner.minRemaining = 1, 0
	}
	require.LessOrEqual(t, s.requireSuccess(id).Attempts, 2, "blocked drones must not receive the input again and again")
}
