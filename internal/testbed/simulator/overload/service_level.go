package overload

import (
	"fmt"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
)

const (
	// latencyWindowS is the time over which a serviceLevel is measured.
	latencyWindowS = 6
	// A latency counts as undisturbed up to latencyFactor times the expected one, plus latencySlackMS. A blocked link alone adds over 1 s to the tail.
	latencyFactor = 1.5
	// allowedMissCount jobs of a window may miss their deadline beyond allowedMissGrowth of all.
	allowedMissCount, allowedMissGrowth = 2, 0.05
)

var latencySlackMS = [...]float64{200, 500, 1500}

// serviceLevel describes the messages and jobs that were offered in latencyWindowS.
type serviceLevel struct {
	latenciesMS         [len(latencySlackMS)]float64 // the medians of each second's p50, p90 and p99
	jobCount, missCount float64
}

func (l serviceLevel) String() string {
	return fmt.Sprintf("a message p50/p90/p99 of %.0f/%.0f/%.0f ms, and %.0f of %.0f jobs missed", l.latenciesMS[0], l.latenciesMS[1], l.latenciesMS[2], l.missCount, l.jobCount)
}

// exceeds reports whether l is worse than expected by more than chance explains.
func (l serviceLevel) exceeds(expected serviceLevel) bool {
	for index, latencyMS := range l.latenciesMS {
		if latencyMS > latencyFactor*expected.latenciesMS[index]+latencySlackMS[index] {
			return true
		}
	}
	return l.missCount > expected.missCount+allowedMissCount+allowedMissGrowth*l.jobCount
}

func (l serviceLevel) combineWorst(other serviceLevel) serviceLevel {
	for index := range l.latenciesMS {
		l.latenciesMS[index] = max(l.latenciesMS[index], other.latenciesMS[index])
	}
	l.missCount = max(l.missCount, other.missCount)
	return l
}

// serviceSeries holds a report's figures for each second of the load.
type serviceSeries struct{ latencies, jobs []report.Series }

func newServiceSeries(outcome *report.Report) serviceSeries {
	findSeries := func(title string) []report.Series {
		return outcome.Charts[slices.IndexFunc(outcome.Charts, func(chart report.Chart) bool { return chart.Title == title })].Series
	}
	return serviceSeries{findSeries(report.MessageLatencyTitle), findSeries(report.JobRateTitle)}
}

func (s serviceSeries) measureWindow(fromS int) (level serviceLevel) {
	for index, series := range s.latencies {
		values := slices.DeleteFunc(slices.Clone(series.Values[fromS:fromS+latencyWindowS]), func(value report.Figure) bool { return math.IsNaN(float64(value)) })
		if slices.Sort(values); len(values) > 0 {
			level.latenciesMS[index] = float64(values[len(values)/2])
		}
	}
	for index, series := range s.jobs { // the first is that of the jobs on time
		for _, count := range series.Values[fromS : fromS+latencyWindowS] {
			if level.jobCount += float64(count); index > 0 {
				level.missCount += float64(count)
			}
		}
	}
	return level
}
