package link

import (
	"fmt"
	"testing"
)

// journal/bugs/bug-310-link-seeds.md has the fault that each seed showed.
func TestRegressionSeeds(t *testing.T) {
	for _, entry := range []struct {
		runTest func(*testing.T)
		seeds   []uint64
	}{
		{TestLinkCostsOnlyItsPhysicsThreeSecondsAfterAChange, []uint64{103, 114, 278}},
		{TestGoodputOfASharedChannelStaysFlatAsFlowsAreAdded, []uint64{108}},
		{TestBreakReturnsUnacknowledgedDatagramsAndLinkResumesWithoutHandshake, []uint64{110, 118}},
		{TestUrgentDatagramsPassAFloodIntoOneRadioWithinASecond, []uint64{278, 348}},
		{TestSmallRiseOfDelayCostsARadioNoCapacity, []uint64{178}},
	} {
		for _, entrySeed := range entry.seeds {
			t.Run(fmt.Sprint(entrySeed), func(t *testing.T) {
				flagSeed := *seed
				t.Cleanup(func() { *seed = flagSeed })
				*seed = entrySeed
				entry.runTest(t)
			})
		}
	}
}
