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

func TestRescuerPostponesItsComparisonsUntilABurstOfBroadcastsHasEnded(t *testing.T) {
	runMission(t, func(m *mission) {
		rescuer := m.nodes[2]
		m.connect(m.listNodes())
		waitUntilIdle()
		for _, isInBurst := range []bool{true, false} {
			m.isInBurst.Store(isInBurst)
			previousCount := rescuer.getCounter("mission_repairs")
			time.Sleep(2 * time.Minute)
			waitUntilIdle()
			repairCount := rescuer.getCounter("mission_repairs") - previousCount
			require.Equal(m.t, isInBurst, repairCount <= 1, "%d comparisons", repairCount)
		}
	})
}
