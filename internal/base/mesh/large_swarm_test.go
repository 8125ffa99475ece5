package mesh

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeSwarmIsCongestedAtASmallerBusyShareOnEitherRadio(t *testing.T) {
	for droneCount, isCongested := range map[int]bool{LargeSwarmCount: false, LargeSwarmCount + 1: false, 400: true, 1000: true} {
		thirdRadioLink := Link{SwarmLoad: GetSwarmLoad(0.6, droneCount)}
		require.Equal(t, isCongested, thirdRadioLink.GetLoad() > 1, "%d drones", droneCount)
	}
	require.Zero(t, GetSwarmLoad(0.9, LargeSwarmCount))
	require.Zero(t, GetSwarmLoad(0.4, 1000))
}
