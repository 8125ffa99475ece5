package access

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newCrowdedCell(index int, channel uint8, eastM float64, clientCount uint8) Cell {
	cell := newTestCell(index, channel, eastM, 70)
	cell.ClientCount = clientCount
	return cell
}

func TestOneOfTwoDronesAboveACrowdLeavesTheirChannelUntilTheCrowdHasGone(t *testing.T) {
	const home = 2
	var allChannels []Cell
	for channel := range uint8(7) {
		allChannels = append(allChannels, newCrowdedCell(0, channel+1, 600, 60))
	}
	for name, c := range map[string]struct {
		cells       []Cell
		clientCount int
		busyShare   float64
		isLeaving   bool
	}{
		"crowd":                        {[]Cell{newCrowdedCell(0, home, 600, 60)}, 60, 0.7, true},
		"the other drone moves itself": {[]Cell{newCrowdedCell(2, home, 600, 60)}, 60, 0.7, false},
		"idle crowd":                   {[]Cell{newCrowdedCell(0, home, 600, 60)}, 60, 0.3, false},
		"ordinary cells":               {[]Cell{newCrowdedCell(0, home, 600, 30)}, 30, 0.7, false},
		"distant drone":                {[]Cell{newCrowdedCell(0, home, 3000, 60)}, 60, 0.7, false},
		"no quieter channel":           {allChannels, 60, 0.7, false},
	} {
		d := newTestDrone(t, 11)
		d.cells, d.clientCount, d.busyFraction = c.cells, c.clientCount, c.busyShare
		require.LessOrEqual(t, d.countChanges(nil), 1, name)
		require.Equal(t, c.isLeaving, d.channel.Number != home, name)
		require.False(t, d.channel.HasRadarDetection, name)
		d.clientCount = minCrowdedClientCount/2 - 1
		d.countChanges(nil)
		require.Equal(t, home, d.channel.Number, name)
	}
}

func TestDroneNeverReturnsFromACrowdToAChannelWithRadarDetection(t *testing.T) {
	d := newTestDrone(t, 11)
	d.channel = &d.radio.Channels[8]
	d.plan.home = d.channel
	d.cells, d.clientCount, d.busyFraction = []Cell{newCrowdedCell(0, uint8(d.channel.Number), 600, 60)}, 60, 0.7
	require.Equal(t, 1, d.countChanges(nil))
	d.clientCount = 0
	require.Zero(t, d.countChanges(nil))
	require.False(t, d.channel.HasRadarDetection)
}

func TestFullCellCostsMoreThanAnySignalGains(t *testing.T) {
	for clientCount := range 255 {
		require.Greater(t, getClientCostDB(float64(clientCount+1)), getClientCostDB(float64(clientCount)))
	}
	require.InDelta(t, 3, getClientCostDB(halfRateClientCount), 0.1)
	require.Greater(t, getClientCostDB(120), float64(maxUsefulSNRDB))
}
