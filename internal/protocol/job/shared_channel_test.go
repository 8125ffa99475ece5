package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// sharedSwarm is a testSwarm on a shared channel. Its handheld hears only the first drone, and each further drone is 400 m further away.
type sharedSwarm struct {
	*testSwarm
	busyShare float64
	sent      []harness.Datagram
}

var anchor, nearestDrone, secondDrone = mesh.DroneID(0), mesh.DroneID(1), mesh.DroneID(2)

func newSharedSwarm(t *testing.T, droneCount int) *sharedSwarm {
	s, survey := &sharedSwarm{testSwarm: newTestSwarm(t, droneCount)}, mesh.Channel{ID: 1}
	s.Survey = func() mesh.Channel {
		survey.BusyTime += scaleDuration(s.Now()-survey.SampledAt, s.busyShare)
		survey.SampledAt = s.Now()
		return survey
	}
	for id, drone := range s.drones {
		drone.Position = geo.Point{X: 1 + 400*float64(id.Index())}
		if id != anchor {
			s.Disconnect(id, mesh.HandheldID(0))
		}
	}
	s.Run(time.Second)
	s.Filter = func(d harness.Datagram) bool { s.sent = append(s.sent, d); return true }
	return s
}

func (s *sharedSwarm) countSent(match func(harness.Datagram) bool) (count int) {
	for _, d := range s.sent {
		if match(d) {
			count++
		}
	}
	return count
}

func TestJobOnASharedChannelNeedsFewDatagramsAndTheNearestDrone(t *testing.T) {
	s := newSharedSwarm(t, 4)
	status := s.requireSuccess(s.submitJob(newImageRequest()))
	s.requireEmptyStores()
	require.ElementsMatch(t, []mesh.NodeID{anchor, nearestDrone}, status.Drones)
	require.Equal(t, anchor, status.Placement.Holder)
	var types []byte
	for _, d := range s.sent {
		if d.Protocol == mesh.ProtocolJob {
			types = append(types, d.Payload[0])
		}
	}
	require.Equal(t, []byte{typeStart, typePlacement, typeRenewal, typeLease, typeReport, typeReport, typeReceipt}, types)
	require.Equal(t, 1, s.countSent(func(d harness.Datagram) bool { return isJobMessage(d, typeReport) && d.Class == mesh.ClassUrgent }))
}

func TestJobWithoutATurnIsRefusedBeforeItsUpload(t *testing.T) {
	s := newSharedSwarm(t, 3)
	s.busyShare = 1
	status := s.waitForState(s.submitJob(newRequest()), RefusalTimeout, State.IsFinal)
	require.Equal(t, []any{Refused, ReasonOverloaded, 0}, []any{status.State, status.Reason, status.Attempts})
	require.Equal(t, 1, s.countSent(func(d harness.Datagram) bool { return isJobMessage(d, typeStart) }))
	require.Zero(t, s.countSent(func(d harness.Datagram) bool { return d.Protocol != mesh.ProtocolJob }))

	id := s.submitJob(newRequest())
	s.Run(RefusalTimeout / 2)
	s.busyShare = 0
	require.False(t, s.requireSuccess(id).Late)
}

func TestBlockedLinkBetweenAJobsDronesCostsNoJob(t *testing.T) {
	for delay := 10 * time.Millisecond; delay < 250*time.Millisecond; delay += 4 * time.Millisecond {
		s := newSharedSwarm(t, 3)
		id := s.submitJob(newImageRequest())
		s.Run(delay)
		s.Disconnect(anchor, nearestDrone)
		s.Disconnect(secondDrone, nearestDrone)
		require.Less(t, s.requireSuccess(id).Timing.Committed, 400*time.Millisecond, delay)
		s.ConnectAll()
		s.requireEmptyStores()
	}
}

func TestBusyAnchorPassesJobsOnAndRelaysTheirResults(t *testing.T) {
	s := newSharedSwarm(t, 4)
	s.Filter = func(d harness.Datagram) bool { return d.Origin.ID == anchor || d.Destination.IsDrone() } // the directory is out of date
	var ids []ID
	for range 24 {
		ids = append(ids, s.submitJob(newRequest()))
		s.Run(executionTime / 2)
	}
	for _, id := range ids {
		require.Less(t, s.requireSuccess(id).Timing.Committed, 4*executionTime)
	}
	require.Zero(t, s.countEvents(audit.Takeover))
}

func TestHolderThatCannotExecuteResignsOnASharedChannel(t *testing.T) {
	s := newSharedSwarm(t, 2)
	id := s.submitJob(newRequest())
	s.waitUntilAccepted(id)
	s.drones[anchor].runner.isStalled = true
	status := s.requireSuccess(id)
	require.Equal(t, nearestDrone, status.Placement.Holder)
	require.Less(t, status.Timing.Committed, 2*executionTime)
}

func TestCrashOnASharedChannelCostsOneLease(t *testing.T) {
	s := newSharedSwarm(t, 3)
	id := s.submitJob(newRequest())
	s.waitUntilAccepted(id)
	s.drones[anchor].Crash()
	s.Connect(secondDrone, mesh.HandheldID(0))
	require.Less(t, s.requireSuccess(id).Timing.Committed, sharedChannelProfile.startWindow+2*executionTime)
}

func TestLateCopiesThrottleADroneAndItsNeighborsUntilTheyAreIdle(t *testing.T) {
	s := newSharedSwarm(t, 3)
	s.busyShare = 0.5
	s.Run(utilizationWindow * 2)
	s.Filter = func(d harness.Datagram) bool { return !d.Origin.ID.IsDrone() || d.Class != mesh.ClassBulk }
	for range 20 {
		s.submitJob(newRequest())
		s.Run(200 * time.Millisecond)
	}
	require.Positive(t, s.drones[anchor].Environment.Counters["job_starts_without_turn"])
	require.Greater(t, s.drones[secondDrone].worker.bidder.throttle.level, 1.0)
	s.Filter = nil // the channel stays busy
	s.Run(15 * time.Second)
	require.Zero(t, s.drones[anchor].worker.bidder.throttle.level)
	s.requireSuccess(s.submitJob(newRequest()))
}

func TestLongRunQueueCostsMoreThanItsDelay(t *testing.T) {
	p := planner{estimate: Estimate{Total: time.Second}}
	require.Zero(t, p.getLateResultCost(p.estimate.Total+maxCheapQueueTime), "a long execution without a long queue")
	busyLinkCost := idleDistanceCost + busyDistanceCost/2 // of a copy over one kilometer
	require.Greater(t, time.Second+p.getLateResultCost(p.estimate.Total+time.Second), busyLinkCost)
}
