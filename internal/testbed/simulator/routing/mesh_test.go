package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

func TestMovingMeshDeliversAroundBlockagesAndADeadDrone(t *testing.T) {
	parsed, err := scenario.Parse(`
seed: 1
duration_s: 15
area: {width_m: 4500, height_m: 4500}
drones: [{name: fleet, count: 20, pattern: patrol, speed_mps: [12, 22]}]
handhelds: [{name: team, count: 1}]
radio: {wifi: {profile: two_radio}, drone: {blockages_per_minute: 1.5}}
events: [{at_s: 2, kind: kill, drone: {random: 1}}]`)
	require.NoError(t, err)
	result, err := MeasureMesh(simulator.Config{Scenario: parsed, WorkerCount: 1}, MeshLoad{DatagramsPerS: 300, CopiesPerS: 2})
	require.NoError(t, err)
	require.Less(t, result.LossPercent, 1.0)
	require.Positive(t, result.P50MS)
	require.Positive(t, result.CopyP50MS)
	require.Greater(t, result.Channels[0].GoodputMbit, 1.0)
	require.Zero(t, result.UnreachablePPM)
	require.InDelta(t, 5, result.MeanNoticeS, 3)
	require.InDelta(t, 4.5, result.MeanDegree, 2)
	require.Positive(t, result.CountersPerS["route_holds"])
}
