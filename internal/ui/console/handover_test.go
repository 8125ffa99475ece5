package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLostCoverageStartsAComparison(t *testing.T) {
	const gapCount = 20
	runMission(t, func(m *mission) {
		for _, isHandingOver := range []bool{false, true} {
			rescuer := m.nodes[2]
			m.isHandingOver.Store(isHandingOver)
			m.connect(m.listNodes())
			waitUntilIdle()
			previousCount := rescuer.getCounter("mission_repairs")
			for range gapCount {
				m.connect()
				time.Sleep(time.Second)
				m.connect(m.listNodes())
				waitUntilIdle()
			}
			repairCount := rescuer.getCounter("mission_repairs") - previousCount
			require.Equal(m.t, isHandingOver, repairCount < gapCount/2, "%d comparisons", repairCount)
		}
	})
}
