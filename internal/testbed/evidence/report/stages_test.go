package report_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
)

func TestStagesSumToTheLatencyAndNameTheCauseOfTheTail(t *testing.T) {
	input := newInput(t)
	for index, record := range input.Index.Jobs[:98] {
		secondSync := 200 * millisecond
		if index == 50 {
			secondSync = 900 * millisecond
		}
		at, resultReceived := record.Submitted.Time, max(secondSync, 300*millisecond)
		record.Audit[0].Time, record.Audit[1].Time = at+100*millisecond, at+secondSync
		record.Audit[0].Work = &audit.Work{Pieces: []audit.Piece{{StartedAt: -150 * time.Millisecond, EndedAt: -50 * time.Millisecond}}}
		record.Outcomes[0].Time = at + resultReceived + 15*millisecond
		*record.Outcomes[0].Details = history.Details{
			Ingress: holder, Placed: 20 * millisecond, Uploaded: 250 * millisecond, Queued: 30 * millisecond, Executed: 150 * millisecond,
			ResultReceived: resultReceived, Committed: resultReceived + 5*millisecond,
		}
	}
	jobs := report.Build(input).Jobs
	means := map[string][2]report.Figure{}
	for _, stage := range jobs.LatencyBreakdown {
		means[stage.Name] = [2]report.Figure{stage.FastestMS, stage.SlowestMS}
	}
	require.Equal(t, map[string][2]report.Figure{
		"submit": {10, 10}, "place": {20, 20}, "upload": {70, 70}, "queue": {30, 30}, "execute": {150, 150},
		"second_copy": {0, 620}, "relay_and_return": {30, 10}, "commit": {5, 5}, "total": {315, 915},
	}, means)
	require.Equal(t, report.Quantiles{P50: 280, P90: 280, P99: 900, Max: 900}, jobs.LatencyBreakdown[5].EndedMS)
	require.Equal(t, map[string]int{"second_copy": 1, "refused: overloaded": 2}, jobs.Tail.Causes)
	require.InDelta(t, 0.049, float64(jobs.Tail.ScanningFraction), 1e-9)
	require.InDelta(t, 315+600.0/98, float64(jobs.Tail.DroneMeanMS.Max), 0.01)
}
