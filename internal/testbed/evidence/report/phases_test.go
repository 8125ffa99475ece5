package report_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
)

func TestPhasesEndAtEveryChangeOfTheJobRate(t *testing.T) {
	input := newInput(t, "jobs.phases=[{from_s: 0, per_s: 1}, {from_s: 88, to_s: 90, per_s: 1}, {from_s: 200, per_s: 1}]")
	input.Index.Jobs[99].Outcomes[0].Details = &history.Details{Placed: millisecond}
	input.Index.Jobs[98].Outcomes[0].Reason = new("upload_timeout")
	result := report.Build(input)
	require.Len(t, result.Phases, 3)
	require.Nil(t, result.Phases[1].Settled)

	var summary strings.Builder
	require.NoError(t, result.WriteSummary(&summary))
	require.Contains(t, summary.String(), "90-100 s: 0.8 jobs/s on time (80.00%), message p99 n/a ms; 93-100 s: 0.714 jobs/s on time (71.43%)")
	require.Contains(t, summary.String(), "2 after an upload had begun: 100.00% of the refusals, 2.00% of the offered jobs")
	require.Zero(t, report.Build(newInput(t)).Jobs.RefusedAfterUpload)
}

func TestP5AppliesToThePhasesWithinThePeakLoad(t *testing.T) {
	// A burst of 20 large, refused jobs is exempt only if the scenario schedules a rate above the peak.
	buildWithBurst := func(overrides ...string) *report.Report {
		input := newInput(t, append(overrides, "duration_s=101")...)
		for index := range 20 {
			id, at := fmt.Sprint("burst", index), 100*history.Second+millisecond
			input.Index.Add(history.Event{Kind: history.JobSubmitted, Handheld: requester, Time: at, Job: id, SizeBytes: 400_000 + index/10*20_000_000, DeadlineMS: 3000})
			input.Index.Add(history.Event{Kind: history.JobFinished, Handheld: requester, Time: at, Job: id, Status: job.Refused})
		}
		return report.Build(input)
	}
	violations := buildWithBurst().Violations
	require.Len(t, violations, 1)
	require.Contains(t, violations[0].Detail, "98 of 110 standard jobs")
	violations = buildWithBurst("jobs.phases=[{from_s: 0, per_s: 1}, {from_s: 100, per_s: 20}]").Violations
	require.Len(t, violations, 1)
	require.Contains(t, violations[0].Detail, "98 of 100 standard jobs")
}
