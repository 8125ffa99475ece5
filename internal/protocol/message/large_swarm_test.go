package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func newSwarmOfReportedSize(t *testing.T, droneCount int) *swarm {
	s := newSwarm(t, 1, 2, 2, func(s *swarm) { s.Hold, s.ReachableDroneCount = testHold, droneCount })
	s.waitForRun(0)
	s.Run(pathLifetime)
	return s
}

func TestPriorityMessageToATeamMateLeavesTheUrgentClassInALargeSwarm(t *testing.T) {
	for droneCount, expectedClass := range map[int]mesh.Class{mesh.LargeSwarmCount: mesh.ClassUrgent, 1000: mesh.ClassMessage} {
		s, classes := newSwarmOfReportedSize(t, droneCount), []mesh.Class(nil)
		s.Filter = func(d harness.Datagram) bool {
			if getKind(d) == kindDeliver {
				classes = append(classes, d.Class)
			}
			return true
		}
		s.sendFinding(0, "finding", 1)
		s.Run(priorityBackupDelay / 2)
		require.Equal(t, []string{"finding"}, s.readBodies(1))
		require.Equal(t, []mesh.Class{expectedClass}, classes, "%d drones", droneCount)
	}
}

func TestCongestedLargeSwarmRepeatsUrgentMessagesLaterButNotMaydays(t *testing.T) {
	getTimeout := func(droneCount int, deferral time.Duration, isMayday bool) time.Duration {
		drone := newSwarmOfReportedSize(t, droneCount).drones[0]
		drone.Deferral = deferral
		return (&task{destination: &destination{dispatcher: drone.dispatcher}, isUrgent: true, isMayday: isMayday}).getTimeout()
	}
	usual := getTimeout(mesh.LargeSwarmCount, 0, false)
	require.Equal(t, usual, getTimeout(mesh.LargeSwarmCount, time.Minute, false))
	require.Equal(t, usual, getTimeout(1000, 0, false))
	require.Equal(t, usual, getTimeout(1000, time.Minute, true))
	require.Greater(t, getTimeout(1000, time.Minute, false), 3*usual)
}

func TestWindowOfALargeSwarmIsSmallerBeforeTheFirstReceipt(t *testing.T) {
	getLimits := func(droneCount int) (limit, nearLimit float64) {
		s := newSwarmOfReportedSize(t, droneCount)
		s.Disconnect(mesh.HandheldID(0), mesh.DroneID(1))
		s.Filter = func(d harness.Datagram) bool { return getKind(d) != kindReply }
		s.sendNumbered(0, 1, 16)
		s.Run(2 * reviewInterval)
		drone := s.drones[0]
		return drone.flow.getLimit(drone.Clock.Now()), drone.flow.getNearLimit(drone.Clock.Now())
	}
	smallLimit, smallNearLimit := getLimits(mesh.LargeSwarmCount)
	largeLimit, largeNearLimit := getLimits(1000)
	require.Less(t, largeLimit, smallLimit/4)
	require.GreaterOrEqual(t, largeLimit, float64(minLargeSwarmWindow))
	require.Greater(t, largeNearLimit, 0.9*smallNearLimit, "a near message costs the same in any swarm")
}
