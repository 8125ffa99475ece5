package job

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// newNarrowLinks returns ten links, of which waitingCount lead to a drone with waiting jobs.
func newNarrowLinks(busyShare float64, droneCount, waitingCount int) (links []mesh.Link) {
	for index := range 10 {
		advertised := load{uploadCount: 3}
		if index < waitingCount {
			advertised.flags = mesh.StatusHasWaitingJobs
		}
		links = append(links, mesh.Link{NarrowBusyShare: busyShare, ReachableDroneCount: droneCount, Status: advertised.encode()})
	}
	return links
}

func TestNarrowMeshLimitsGrantsOnlyWhenItIsFullOrManyDronesHaveWaitingJobs(t *testing.T) {
	for name, test := range map[string]struct {
		busyShare                float64
		droneCount, waitingCount int
		expectedDroneCount       int // whose jobs fit into the interval
	}{
		"wide mesh":        {0, 150, 10, 0},
		"ordinary load":    {0.3, 150, 0, 0},
		"one busy drone":   {0.3, 150, 1, 0},
		"full":             {0.6, 150, 0, 150},
		"jobs wait":        {0.2, 150, 8, 150},
		"small swarm":      {0.6, 8, 0, 8},
		"very large swarm": {0.6, 1000, 0, maxNarrowDroneCount},
	} {
		interval := getNarrowInterval(newNarrowLinks(test.busyShare, test.droneCount, test.waitingCount))
		require.Equal(t, time.Duration(test.expectedDroneCount)*narrowJobInterval, interval, name)
	}
}

func TestNarrowLimitSpreadsGrantsAroundItsInterval(t *testing.T) {
	const grantCount = 1000
	environment, limit := &mesh.Environment{Random: rand.New(rand.NewPCG(1, 0))}, narrowLimit{interval: time.Second}
	grantedAt, earlyCount := time.Duration(0), 0
	for range grantCount {
		limit.drawFactor(environment)
		previous := grantedAt
		if grantedAt = limit.getGrantTime(previous); grantedAt-previous < limit.interval/2 {
			earlyCount++
		}
	}
	require.InEpsilon(t, grantCount*limit.interval, grantedAt, 0.05)
	require.InEpsilon(t, grantCount/4, earlyCount, 0.2)
}
