package parallel

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPoolVisitsEachIndexOnceWhetherItsWorkersSpinOrSleep(t *testing.T) {
	for _, workerCount := range []int{1, 2, 7} {
		pool := NewPool(workerCount)
		for round := range 300 {
			visitCounts := make([]int, round%23)
			pool.Run(len(visitCounts), func(index int) {
				if round%50 == index {
					time.Sleep(2 * spinDuration)
				}
				visitCounts[index]++
			})
			require.Equal(t, slices.Repeat([]int{1}, len(visitCounts)), visitCounts)
		}
		pool.Close()
	}
}
