package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

const topBitsPerS = bulkFrameBits / (bulkFrameBits/65e6 + frameOverheadS)

func TestLinksShareAChannelOnlyIfTheyInterfere(t *testing.T) {
	for crossGain, expectedBitsPerS := range map[float32]float64{1e-9: topBitsPerS, 1: topBitsPerS / 2} {
		model := &airModel{powers: []float64{1e4, 1e4, 1e4, 1e4}, rates: hardware.Rates[:hardware.MCSCount], gains: [][]float32{
			{1, 1, crossGain, crossGain}, {1, 1, crossGain, crossGain}, {crossGain, crossGain, 1, 1}, {crossGain, crossGain, 1, 1},
		}}
		share := model.computeServedShare([]airFlow{{0, []int{1}, 1e6, bulkFrameBits}, {2, []int{3}, 1e6, bulkFrameBits}})
		assert.InEpsilon(t, expectedBitsPerS/1e6, share, 0.01, "cross gain %v", crossGain)
	}
}

func TestRooflineOfOneCellIsThatOfItsChannels(t *testing.T) {
	s, err := scenario.Parse(`
area: {width_m: 10, height_m: 10}
drones: [{name: fleet, count: 2, speed_mps: [0, 0]}]
handhelds: [{name: team, count: 1}]
jobs: {phases: [{per_s: 5}]}
radio: {wifi: {profile: europe}}`)
	require.NoError(t, err)
	links, err := trace.Generate(s)
	require.NoError(t, err)
	rooflines := computeRooflines(newLayout(s, links, 0), 100_000)
	const jobsPerChannel = topBitsPerS / (8 * 100_000 * bulkOverhead)
	forwarded, overheard := rooflines[0], rooflines[len(rooflines)-1]
	assert.InEpsilon(t, jobsPerChannel, forwarded.getJobsPerS(), 0.01)
	assert.InEpsilon(t, 3*jobsPerChannel, overheard.getJobsPerS(), 0.01)
}
