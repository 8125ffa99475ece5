package overload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestRandomRecoveryTrials(t *testing.T) {
	// An outage and a jam on europe, from which the former rule for the paths did not recover.
	for _, seed := range []uint64{13016, 13019} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var log strings.Builder
			result := RunRecoveryTrial(t.Context(), seed, &log)
			require.Empty(t, result.Violations, result.FormatFailure("--recovery"))
			require.Positive(t, result.Counters["message_throttled"], "the disturbance left no backlog")
			_, err := scenario.Parse(log.String())
			require.NoError(t, err)
		})
	}
}

func TestRecoveryTrialsCoverEachProfileAndDisturbance(t *testing.T) {
	names, profiles := map[string]bool{}, map[string]bool{}
	for seed := range uint64(200) {
		drawn := &recoveryTrial{trial: trial{random: rand.New(rand.NewPCG(seed, recoverySeedStream))}}
		_, disturbed, _, err := drawn.drawScenarios(seed)
		require.NoError(t, err)
		require.Equal(t, drawn.profile.name, disturbed.Radio.WiFi.Profile)
		require.LessOrEqual(t, drawn.getDrainS(), maxDrainS)
		require.GreaterOrEqual(t, drawn.durationS, minDisturbanceS)
		names[drawn.name], profiles[drawn.profile.name] = true, true
	}
	require.Len(t, names, 11)
	require.Len(t, profiles, len(corridorProfiles))
}

func TestServiceLevelDetectsAStarvedMinorityAndMissedJobs(t *testing.T) {
	expected := serviceLevel{latenciesMS: [3]float64{400, 800, 1600}, jobCount: 60}
	require.False(t, serviceLevel{latenciesMS: [3]float64{500, 1100, 2800}, jobCount: 60, missCount: 2}.exceeds(expected))
	require.True(t, serviceLevel{latenciesMS: [3]float64{400, 800, math.Inf(1)}, jobCount: 60}.exceeds(expected))
	require.True(t, serviceLevel{latenciesMS: [3]float64{900, 1000, 1600}, jobCount: 60}.exceeds(expected))
	require.True(t, serviceLevel{latenciesMS: expected.latenciesMS, jobCount: 60, missCount: 6}.exceeds(expected))
}
