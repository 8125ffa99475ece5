package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// newLargeDirectory returns the directory of a drone that reaches droneCount drones, of which a lower ID is nearer.
func newLargeDirectory(t *testing.T, droneCount int, isShared bool) *directory {
	r := newOfflineRouter(t, mesh.DroneID(0))
	r.addLink(t, mesh.DroneID(1))
	d := r.directory
	d.neighbors.isShared, d.news.startTime, d.routes.isMember = isShared, 0, func(mesh.NodeID) bool { return true }
	d.routes.routes, d.routes.reachableCount = make([]route, droneCount+1), droneCount
	for index := 1; index < droneCount; index++ {
		d.routes.routes[mesh.DroneID(index)] = route{via: d.neighbors.getNeighbor(mesh.DroneID(1)), distance: uint16(index)}
	}
	d.updateRing(0)
	return d
}

func TestVicinityShrinksOnlyInALargeSwarmOnASharedChannel(t *testing.T) {
	for _, c := range []struct {
		droneCount    int
		isShared      bool
		expectedCount int
	}{{160, true, 160}, {400, true, 64}, {1000, true, 40}, {1000, false, 160}} {
		d := newLargeDirectory(t, c.droneCount, c.isShared)
		require.True(t, d.ring.isInVicinity(mesh.DroneID(c.expectedCount-1)), c)
		require.Equal(t, c.droneCount == c.expectedCount, d.ring.isInVicinity(mesh.DroneID(c.expectedCount)), c)
	}
}

func TestFirstRepetitionOfARegistrationWaitsForTheLongPathsOfASharedChannel(t *testing.T) {
	for isShared, expected := range map[bool]time.Duration{false: minRepeatInterval, true: 15 * time.Second} {
		d, id := newLargeDirectory(t, 150, isShared), mesh.HandheldID(0)
		d.observeLocation(id, location{anchor: uint16(d.routes.self)})
		countRegistrations := func(now time.Duration) uint64 {
			d.advanceRegistration(id, toLocationTime(time.Minute), now)
			return d.environment.Counters["route_registrations"]
		}
		require.EqualValues(t, replicaCount, countRegistrations(0))
		require.EqualValues(t, replicaCount, countRegistrations(expected-locationTimeUnit))
		require.EqualValues(t, 2*replicaCount, countRegistrations(expected))
	}
}

func TestCongestionDefersALookupUntilADatagramHasFailed(t *testing.T) {
	for _, deferral := range []time.Duration{0, time.Minute} {
		d, id := newLargeDirectory(t, 400, true), mesh.HandheldID(0)
		d.environment.Deferral = deferral
		d.locate(id)
		open := d.lookups.open.Get(id)
		open.needTime += 2 * sharedReplyTime
		d.sendLookups(open.needTime)
		require.Equal(t, deferral == 0, d.environment.Counters["route_lookups"] > 0)
		open.hasFailed = true
		d.sendLookups(open.needTime)
		require.NotZero(t, d.environment.Counters["route_lookups"])
	}
}
