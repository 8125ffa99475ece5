package job

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func getJobID(d harness.Datagram) ID { return readID(wire.NewReader(d.Payload[1:])) }

func isJobMessage(d harness.Datagram, messageType byte) bool {
	return d.Protocol == mesh.ProtocolJob && d.Payload[0] == messageType
}

func (d *testDrone) hasStarted(id ID) bool {
	return slices.ContainsFunc(d.Events, func(event audit.Event) bool { return event.Kind == audit.Started && event.Item == id.String() })
}

// The holder is cut off while the job waits in its queue. Its turn comes after the lease has expired.
func TestLeaseThatExpiresInTheQueueStartsNothing(t *testing.T) {
	s := newTestSwarm(t, 3)
	s.setTuning(Tuning{Placement: PlacementNearest})
	blocker := newImageRequest()
	blocker.Work.Rows, blocker.Work.MaxPartCount, blocker.Urgent = 500, 1, true
	s.waitUntilAccepted(s.submitJob(blocker))
	id := s.submitJob(newRequest())
	holder := s.drones[s.waitUntilAccepted(id).Placement.Holder]
	queued := holder.worker.tasks.Get(id)
	require.Greater(t, queued.leaseUntil, holder.Environment.Clock.Now())
	require.False(t, holder.hasStarted(id))
	s.Isolate(holder.Environment.Self.ID)
	s.requireSuccess(id)
	s.Run(time.Second)
	require.Empty(t, holder.runner.executions)
	require.Equal(t, roleHolder, queued.role)
	require.False(t, holder.hasStarted(id))
}

func TestGrantLeavesOnlyAfterItsTokenIsSynced(t *testing.T) {
	s, request := newTestSwarm(t, 2), newImageRequest()
	request.Work.Rows, request.Work.MaxPartCount, request.Deadline = 6000, 1, time.Minute
	id := s.submitJob(request)
	placement := s.waitUntilAccepted(id).Placement
	s.SyncLatency = 300 * time.Millisecond
	grantCount := 0
	s.Filter = func(d harness.Datagram) bool {
		if isJobMessage(d, typeGrant) {
			grantCount++
			require.Equal(t, mesh.ClassControl, d.Class)
			reader := wire.NewReader(d.Payload[1:])
			readID(reader)
			require.False(t, s.requester.open.Get(id).syncedToken.isBelow(readToken(reader)))
		}
		return true
	}
	s.drones[placement.Standby].Crash()
	s.requireSuccess(id)
	require.Positive(t, grantCount)
}

func TestDuplicateBidDoesNotEndTheRound(t *testing.T) {
	s, refusing := newTestSwarm(t, 3), mesh.DroneID(0)
	s.requester.tuning.AlwaysOffer = true
	s.drones[refusing].custody.Drain()
	s.Filter = func(d harness.Datagram) bool {
		switch {
		case !isJobMessage(d, typeBid):
			return true
		case d.Origin.ID == refusing:
			for range 3 {
				s.Deliver(d, 0)
			}
		default:
			s.Deliver(d, 20*time.Millisecond)
		}
		return false
	}
	id := s.submitJob(newRequest())
	s.Run(15 * time.Millisecond)
	require.Equal(t, phaseOffering, s.requester.open.Get(id).phase)
	s.requireSuccess(id)
}

func TestStandbyWaitsForAHolderThatItsLinkStillHears(t *testing.T) {
	s, request := newTestSwarm(t, 2), newImageRequest()
	request.Work.Rows, request.Work.MaxPartCount = 2000, 1
	id := s.submitJob(request)
	s.waitUntilAccepted(id)
	s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeRenewal) }
	s.Run(350 * time.Millisecond)
	s.Filter = nil
	s.requireSuccess(id)
	require.Zero(t, s.countEvents(audit.Takeover))
	require.Equal(t, 1, s.countEvents(audit.Started))
}

// Without a bound on the queues, the renewals and predictions of a backlog grow with its square.
func TestBacklogCausesNoTakeoverAndLinearLeaseTraffic(t *testing.T) {
	measureRenewalBytes := func(jobCount int, allowLate bool) (sizeBytes int) {
		s := newTestSwarm(t, 2)
		s.Jitter = 10 * time.Millisecond // a first renewal may overtake its job
		s.Filter = func(d harness.Datagram) bool {
			if isJobMessage(d, typeRenewal) || isJobMessage(d, typeLease) || isJobMessage(d, typeGrant) {
				require.Equal(t, mesh.ClassControl, d.Class)
				sizeBytes += len(d.Payload)
			}
			return true
		}
		for range jobCount {
			s.submitJob(Request{Kind: digestKind, Input: []byte{1}, Deadline: time.Hour, AllowLate: allowLate})
			s.Run(10 * time.Millisecond)
		}
		if allowLate {
			require.Less(t, len(s.drones[mesh.DroneID(0)].worker.queue), 80)
		}
		workTime := time.Duration(jobCount) * executionTime / 2
		require.True(t, s.RunUntil(workTime*11/10, func() bool { return s.requester.GetOpenCount() == 0 }))
		require.Zero(t, s.countEvents(audit.Takeover))
		return sizeBytes
	}
	require.Less(t, measureRenewalBytes(MaxOpenJobs, false)/MaxOpenJobs, 1300, "bytes for each job that cannot wait on its handheld")
	require.Less(t, measureRenewalBytes(MaxOpenJobs, true), measureRenewalBytes(MaxOpenJobs/2, true)*23/10)
}

// An exhausted control budget delays all renewals, and takeovers would add to its load.
func TestLiveHolderKeepsABackgroundJobWhoseResultIsFarAway(t *testing.T) {
	s, request := newTestSwarm(t, 2), newImageRequest()
	request.Work.Rows, request.Work.MaxPartCount, request.Deadline = 40_000, 1, time.Hour
	id := s.submitJob(request)
	s.waitUntilAccepted(id)
	s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeRenewal) }
	s.Run(5 * time.Second)
	require.Zero(t, s.countEvents(audit.Takeover)+int(s.handheld.Environment.Counters["job_leases_granted"]))
	s.Filter = nil
	s.requireSuccess(id)
}

func TestExecutionOutlastsAPauseOfBothDrones(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.Work.Rows = int(1500 * time.Millisecond / rowTime)
	id := s.submitJob(request)
	s.Run(1200 * time.Millisecond)
	for _, isPaused := range []bool{true, false} {
		for _, drone := range s.drones {
			drone.Paused = isPaused
		}
		s.Run(900 * time.Millisecond)
	}
	s.requireSuccess(id)
	require.Equal(t, 1, s.countEvents(audit.Started))
}

// The nodes of a stalled host resume one after another. The standby handles the requester's query before its first tick.
func TestQueryAfterAPauseOfAllNodesDoesNotFenceTheHolder(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.Work.Rows = int(time.Second / rowTime)
	id := s.submitJob(request)
	s.Run(800 * time.Millisecond)
	s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeRenewal) } // none is in flight during the pause
	s.Run(10 * time.Millisecond)
	s.Filter = nil
	placement := s.getStatus(id).Placement
	nodes := []*harness.Node{s.handheld, s.drones[placement.Standby].Node, s.drones[placement.Holder].Node}
	for _, node := range nodes {
		node.Paused = true
	}
	s.Run(1500 * time.Millisecond)
	for _, node := range nodes {
		node.Paused = false
		node.Process.SetPaused(false)
		if standby := s.drones[placement.Standby]; node == standby.Node {
			standby.worker.handleDatagram(id.Requester, id.appendTo(wire.Buffer{typeQuery}))
		}
		s.Run(30 * time.Millisecond)
	}
	s.requireSuccess(id)
	require.Equal(t, 1, s.countEvents(audit.Started))
}
