package checker_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

func TestEachPositiveScanHasOneReport(t *testing.T) {
	for _, test := range []struct {
		isDue    bool
		reports  []string
		expected string
	}{
		{true, []string{"m0"}, ""},
		{true, nil, "no survivor report"},
		{true, []string{"m0", "m1"}, "caused 2 survivor reports"},
		{false, []string{"m0"}, "caused 1 survivor reports"},
	} {
		r := newCorrectRun()
		r.getEvent(history.JobFinished, "j0").Report = test.isDue
		for _, id := range test.reports {
			r.getEvent(history.MessageSubmitted, id).Job = "j0"
		}
		violations := r.checkHistory()
		if test.expected == "" {
			require.Empty(t, violations)
		} else {
			require.Len(t, violations, 1)
			require.Contains(t, violations[0].Detail, test.expected)
		}
	}
}
