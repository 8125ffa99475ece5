package overload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// floodScenario offers 20 times the reference rate of messages for 6 s.
const floodScenario = `
seed: 1
duration_s: 8
area: {width_m: 1200, height_m: 1200}
drones: [{name: fleet, count: 4, pattern: orbit}]
handhelds: [{name: searchers, count: 60}]
jobs: {phases: [{from_s: 0, per_s: 4}]}
messages: {urgent_fraction: 0.002, phases: [{from_s: 0, to_s: 2, per_s: 133}, {from_s: 2, per_s: 2660}]}
`

func TestMessageFloodDelaysNeitherMaydaysNorJobs(t *testing.T) {
	for name, bottleneck := range map[string]string{
		"channel":   "radio: {drone: {correlation_time_s: 13}, handheld: {rate_mbit: 10}}",
		"processor": "radio: {drone: {correlation_time_s: 13}}\nhost: {cores: 0.7}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flood, err := scenario.Parse(floodScenario + bottleneck)
			require.NoError(t, err)
			outcome, err := runScenario(t.Context(), flood)
			require.NoError(t, err)
			require.Less(t, float64(outcome.Messages.UrgentP99MS), 1000.0)
			require.GreaterOrEqual(t, float64(outcome.Jobs.OnTimeFraction), requiredGoodputShare)
			require.Equal(t, outcome.Messages.Offered, outcome.Messages.Delivered)
		})
	}
}
