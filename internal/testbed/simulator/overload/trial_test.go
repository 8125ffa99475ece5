package overload

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestRandomOverloadTrials(t *testing.T) {
	// The first seeds, and seven that once failed: three on goodput with shared cores, one on admitted jobs, one on recovery, two on narrow radios.
	for _, seed := range []uint64{1, 2, 3, 13, 17, 21, 25, 18011, 18075, 18083} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var log strings.Builder
			result := RunTrial(t.Context(), seed, &log)
			require.Empty(t, result.Violations, result.FormatFailure("--overload"))
			require.Greater(t, result.Counters["trial_jobs_refused"], result.Counters["trial_jobs_succeeded"]/4, "the load did not exceed the capacity")
			_, err := scenario.Parse(log.String())
			require.NoError(t, err)
		})
	}
}

func TestLowGoodputAndLateRefusalsAreViolations(t *testing.T) {
	outcome := &report.Report{
		Phases:     []report.Phase{{}, {Settled: &report.Window{OnTimePerS: 84}}},
		Violations: []checker.Violation{{Promise: checker.P4, Detail: "late"}, {Promise: checker.P5}},
	}
	violations := (&trial{bestGoodput: 100}).checkOverload(outcome)
	require.Len(t, violations, 2)
	require.Contains(t, violations[0], "goodput: 84 jobs/s")
	require.Equal(t, "P4: late", violations[1])
}

func TestMissesThatOnlyFollowTheOverloadAreAViolation(t *testing.T) {
	t.Parallel()
	demo, err := scenario.Load("demo")
	require.NoError(t, err)
	err = (&trial{ctx: t.Context()}).checkRecovery(report.Window{Offered: 20}, addLoad(replaceLoad(demo, Load{JobsPerS: 3}, 12), Load{}, 1, 2))
	require.ErrorContains(t, err, "recovery: 0 of 20 jobs")
}
