package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestGrantIntervalGrowsWithAirtimeBusyShareAndLevelUpToItsLimit(t *testing.T) {
	getInterval := func(airtime time.Duration, busyShare, level float64) float64 {
		return (&throttle{copyAirtime: airtime, level: level, neighborMean: level}).getInterval(&mesh.Link{BytesPerSecond: 1e6, GrantedBytesPerSecond: 1e6 * (1 - busyShare)}).Seconds()
	}
	const airtime = 10 * time.Millisecond
	require.InEpsilon(t, 0.01, getInterval(airtime, 0, 0), 0.01)
	require.InEpsilon(t, 0.08, getInterval(airtime, 0.7, 0), 0.01)
	require.InEpsilon(t, 0.59, getInterval(airtime, 0.7, 2), 0.01)
	require.Less(t, getInterval(airtime/100, 0.9, 0), 0.03, "a small input")
	require.Equal(t, maxGrantInterval.Seconds(), getInterval(airtime, 1, maxThrottle))
}

func TestThrottleBesideAThirdRadioFollowsTheNeighborsLevelUpToALimit(t *testing.T) {
	const airtime = 10 * time.Millisecond
	getInterval := func(busyShare, neighborMean float64) time.Duration {
		return (&throttle{copyAirtime: airtime, level: maxThrottle, neighborMean: neighborMean}).getInterval(&mesh.Link{BytesPerSecond: 1e6, GrantedBytesPerSecond: 1e6 * (1 - busyShare), HasThirdRadio: true})
	}
	require.InEpsilon(t, airtime, getInterval(0.6, 0), 0.01)
	require.InEpsilon(t, 8*airtime, getInterval(0.8, 0), 0.01)
	require.InEpsilon(t, 74*time.Millisecond, getInterval(0.6, 2), 0.01)
	require.InEpsilon(t, 8*airtime, getInterval(0.9, maxThrottle), 0.01)
}

func TestLevelThatNoNeighborSharesLengthensTheIntervalLittle(t *testing.T) {
	isolated := throttle{copyAirtime: 10 * time.Millisecond, level: maxThrottle}
	require.Less(t, isolated.getInterval(&mesh.Link{BytesPerSecond: 1e6, GrantedBytesPerSecond: 1e6}), 3*isolated.copyAirtime)
}

func TestThrottleSpacesTheGrants(t *testing.T) {
	s := newSharedSwarm(t, 2)
	first := s.requireSuccess(s.submitJob(newRequest()))
	require.Less(t, first.Timing.Placed, 50*time.Millisecond)
	spacing := &s.drones[anchor].worker.bidder.throttle
	spacing.grantedAt, spacing.copyAirtime = s.Now(), 400*time.Millisecond
	require.InDelta(t, 425*time.Millisecond, s.requireSuccess(s.submitJob(newRequest())).Timing.Placed, float64(25*time.Millisecond))
}

func TestSlowUploadYieldsOnlyToStartsThatFollowSoon(t *testing.T) {
	getDueTime := func(receivedAt, airtime time.Duration) time.Duration {
		return (&start{specification: specification{uploadWithin: RefusalTimeout}, receivedAt: receivedAt, airtime: airtime}).getDueTime()
	}
	require.Less(t, getDueTime(100*time.Millisecond, 15*time.Millisecond), getDueTime(0, 40*time.Millisecond))
	require.Less(t, getDueTime(0, time.Minute), getDueTime(RefusalTimeout/3, 0))
}

func TestLateUploadRaisesTheThrottleOnce(t *testing.T) {
	s := newSharedSwarm(t, 2)
	s.Filter = func(d harness.Datagram) bool { return d.Class != mesh.ClassBulk }
	s.submitJob(newRequest())
	maxLevel := 0.0
	for range 150 {
		s.Run(10 * time.Millisecond)
		maxLevel = max(maxLevel, s.drones[anchor].worker.bidder.throttle.level)
	}
	require.InDelta(t, lateStep, maxLevel, 0.1)
}

func TestDroneAboveACrowdRaisesItsThrottleLess(t *testing.T) {
	s := newSharedSwarm(t, 2)
	worker := s.drones[anchor].worker
	worker.environment.CrowdExcess = 3
	s.Filter = func(d harness.Datagram) bool { return d.Class != mesh.ClassBulk }
	s.submitJob(newRequest())
	maxLevel := 0.0
	for range 150 {
		s.Run(10 * time.Millisecond)
		maxLevel = max(maxLevel, worker.bidder.throttle.level)
	}
	require.InDelta(t, lateStep/4, maxLevel, 0.05)
}
