package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// Stage describes one stage of the succeeded jobs. The stages sum to the last one, "total".
type Stage struct {
	Name     string `json:"stage"`
	Activity string `json:"activity"`
	// These are the stage's mean time for the jobs near the median (percentiles 45 to 55), the fastest 90% and the slowest 1%.
	MedianMS  Figure `json:"median_ms"`
	FastestMS Figure `json:"fastest_ms"`
	SlowestMS Figure `json:"slowest_ms"`
	// EndedMS is the time from the submission to the end of the stage.
	EndedMS Quantiles `json:"ended_ms"`
}

// stageKinds is in the order of a job's path. Work that overlaps an earlier stage is in no later one.
var stageKinds = [...]struct{ name, activity string }{
	{"submit", "waiting for the handheld"},
	{"place", "preparing, and waiting for a drone"},
	{"upload", "sending"},
	{"queue", "waiting for a processor"},
	{"execute", "computing"},
	{"second_copy", "sending"},
	{"relay_and_return", "sending"},
	{"commit", "writing"},
}

// timedJob is a succeeded job with the time of each of stageKinds.
type timedJob struct {
	*history.Job
	stages [len(stageKinds)]history.Micros
}

// listTimedJobs returns the succeeded jobs that have stage times, by ascending latency.
func listTimedJobs(records []*history.Job) (timed []timedJob) {
	for _, record := range records {
		if record.GetLatency() != history.Never && record.GetOutcome().Details != nil && record.GetOutcome().Details.Committed != 0 {
			timed = append(timed, timedJob{record, getStageTimes(record)})
		}
	}
	slices.SortStableFunc(timed, func(a, b timedJob) int { return cmp.Compare(a.GetLatency(), b.GetLatency()) })
	return timed
}

// getStageTimes splits the latency of a succeeded job. second_copy is the time by which the second drone's sync outlasts
// the earlier stages. relay_and_return is the remainder: the input's way from the first drone to the holder, the result's
// way back, and any takeover or new attempt.
func getStageTimes(record *history.Job) [len(stageKinds)]history.Micros {
	details := record.GetOutcome().Details
	prepared, uploaded := record.GetLatency()-details.Committed, max(details.Uploaded, details.Placed)
	firstSync, secondSync := getSyncTimes(record)
	// The requester learns that its upload is complete only with a later packet.
	uploaded = max(details.Placed, min(uploaded, firstSync-prepared))
	executed := uploaded + details.Queued + details.Executed
	stored := max(executed, min(secondSync-prepared, details.ResultReceived))
	return [...]history.Micros{
		prepared, details.Placed, uploaded - details.Placed, details.Queued, details.Executed,
		stored - executed, details.ResultReceived - stored, details.Committed - details.ResultReceived,
	}
}

// getSyncTimes returns the times from the submission until the job was on one drone and on two, or history.Never.
func getSyncTimes(record *history.Job) (first, second history.Micros) {
	syncs := slices.DeleteFunc(slices.Clone(record.Audit), func(entry history.AuditRecord) bool { return entry.Kind != audit.Synced })
	slices.SortFunc(syncs, func(a, b history.AuditRecord) int { return cmp.Compare(a.Time, b.Time) })
	first, second = history.Never, history.Never
	for _, entry := range syncs {
		first = min(first, entry.Time-record.Submitted.Time)
		if entry.Drone != syncs[0].Drone {
			second = min(second, entry.Time-record.Submitted.Time)
		}
	}
	return first, second
}

func getMedianJobs(timed []timedJob) []timedJob {
	return timed[len(timed)*45/100 : len(timed)*55/100+1]
}

func getSlowestJobs(timed []timedJob) []timedJob { return timed[len(timed)*99/100:] }

func getMeanStageMS(timed []timedJob, stage int) Figure {
	var sum history.Micros
	for _, record := range timed {
		sum += record.stages[stage]
	}
	return toMS(sum) / Figure(len(timed))
}

func summarizeStages(timed []timedJob) []Stage {
	if len(timed) == 0 {
		return []Stage{}
	}
	var stages []Stage
	total, ended := Stage{Name: "total"}, make(distribution, len(timed))
	for index, kind := range stageKinds {
		for jobIndex, record := range timed {
			ended[jobIndex] += record.stages[index]
		}
		stage := Stage{
			kind.name, kind.activity, getMeanStageMS(getMedianJobs(timed), index), getMeanStageMS(timed[:len(timed)*90/100+1], index),
			getMeanStageMS(getSlowestJobs(timed), index), slices.Clone(ended).getQuantilesMS(),
		}
		total.MedianMS, total.FastestMS, total.SlowestMS, total.EndedMS = total.MedianMS+stage.MedianMS, total.FastestMS+stage.FastestMS, total.SlowestMS+stage.SlowestMS, stage.EndedMS
		stages = append(stages, stage)
	}
	return append(stages, total)
}

func (j *Jobs) getStageSections() []section {
	var means, ends []string
	for _, stage := range j.LatencyBreakdown {
		means = append(means, fmt.Sprintf("%s %.0f/%.0f/%.0f", stage.Name, stage.MedianMS, stage.FastestMS, stage.SlowestMS))
		ends = append(ends, fmt.Sprintf("%s %v", stage.Name, stage.EndedMS))
	}
	return []section{
		{"stages", "median/fastest 90%/slowest 1% in ms: " + strings.Join(means, ", ")},
		{"ended", "p50/p90/p99/last in ms: " + strings.Join(ends, ", ")},
		{"tail", j.Tail.String()},
	}
}
