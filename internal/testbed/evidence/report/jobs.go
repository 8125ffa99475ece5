package report

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// stormTail is how long after a storm's last link change a submission still counts as in the storm.
const stormTail = 2 * history.Second

// JobSet holds the figures of a subset of the offered jobs.
type JobSet struct {
	Offered        int    `json:"offered"`
	OnTimeFraction Figure `json:"on_time_fraction"`
	P50MS          Figure `json:"p50_ms"`
	P99MS          Figure `json:"p99_ms"`
	P999MS         Figure `json:"p999_ms"`
}

// Jobs holds the figures of all offered jobs.
type Jobs struct {
	JobSet
	Succeeded int `json:"succeeded"`
	Failed    int `json:"failed"`
	Refused   int `json:"refused"`
	Missing   int `json:"missing"` // no outcome
	// WrongResults counts the succeeded jobs whose result does not match their image, and WrongResultsCorrected those
	// of them whose right result reached the command post in a survivor report.
	WrongResults          int    `json:"wrong_results"`
	WrongResultsCorrected int    `json:"wrong_results_corrected"`
	StableOnTimeFraction  Figure `json:"stable_on_time_fraction"`
	MaxRefusalMS          Figure `json:"max_refusal_ms"`
	// ExcludedAtS holds, by drone, when it first found itself faulty and stopped taking jobs.
	ExcludedAtS map[string]Figure `json:"excluded_at_s,omitempty"`
	// MeanUploadKB is the size of the input as it is uploaded, over the jobs that reached the ledger.
	MeanUploadKB Figure `json:"mean_upload_kb"`
	// RefusedAfterUpload counts the refused jobs whose upload timed out or had been admitted by a drone.
	RefusedAfterUpload int `json:"refused_after_upload"`
	Takeovers          int `json:"takeovers"`
	FencedResults      int `json:"fenced_results"`
	Affected           int `json:"affected"`
	AffectedSucceeded  int `json:"affected_succeeded"`
	ExecutedTwice      int `json:"executed_twice"`
	// ExecutedConcurrently counts the jobs that ran on two drones at the same moment.
	ExecutedConcurrently         int `json:"executed_concurrently"`
	AffectedExecutedConcurrently int `json:"affected_executed_concurrently"`

	Groups           map[string]JobSet `json:"groups"`
	AffectedJobs     JobSet            `json:"affected_jobs"`
	DuringStorms     JobSet            `json:"during_storms"`
	RefusedByReason  map[string]int    `json:"refused_by_reason"`
	FailedByReason   map[string]int    `json:"failed_by_reason"`
	LatencyBreakdown []Stage           `json:"latency_breakdown"`
	Tail             Tail              `json:"tail"`
}

func isOnTime(record *history.Job) bool { return record.GetLatency() <= record.GetDeadline() }

func summarizeJobSet(records []*history.Job) JobSet {
	var latencies distribution
	onTimeCount := 0
	for _, record := range records {
		latencies = append(latencies, record.GetLatency())
		if isOnTime(record) {
			onTimeCount++
		}
	}
	return JobSet{len(records), getFraction(onTimeCount, len(records)),
		latencies.getPercentileMS(0.5), latencies.getPercentileMS(0.99), latencies.getPercentileMS(0.999)}
}

func (b *builder) summarizeJobs() Jobs {
	jobs := Jobs{JobSet: summarizeJobSet(b.jobs), Groups: map[string]JobSet{}, RefusedByReason: map[string]int{}, FailedByReason: map[string]int{}}
	storms := slices.DeleteFunc(slices.Clone(b.Index.Faults), func(fault history.Event) bool { return fault.FaultKind != history.FaultLinkStorm })
	var stable, affected, duringStorms []*history.Job
	byGroup, findings := map[string][]*history.Job{}, b.indexFindings()
	var uploadKB mean
	jobs.ExcludedAtS = map[string]Figure{}
	for _, exclusion := range slices.Backward(b.Index.Exclusions) {
		jobs.ExcludedAtS[exclusion.Drone.String()] = Figure(exclusion.Time.Duration().Seconds())
	}
	for _, record := range b.jobs {
		if record.Submitted.UploadBytes > 0 {
			uploadKB.add(float64(record.Submitted.UploadBytes) / 1000)
		}
		if outcome := record.GetOutcome(); outcome != nil && outcome.IsWrongResult() {
			jobs.WrongResults++
			if findings[record.ID] != nil {
				jobs.WrongResultsCorrected++
			}
		}
		submitted := record.Submitted
		byGroup[submitted.Group] = append(byGroup[submitted.Group], record)
		isAffected := b.timeline.IsAffected(record)
		jobs.addOutcome(record, isAffected)
		jobs.addExecutions(record, b.timeline.GetExecutions(record), isAffected)
		if isAffected {
			affected = append(affected, record)
		}
		if b.isStable[record] {
			stable = append(stable, record)
		}
		// A job that was submitted up to a second before a storm can still be in flight.
		if slices.ContainsFunc(storms, func(storm history.Event) bool {
			return submitted.Time >= storm.Time-history.Second && submitted.Time <= storm.Time+storm.For+stormTail
		}) {
			duringStorms = append(duringStorms, record)
		}
	}
	for _, group := range b.scenario.Handhelds {
		jobs.Groups[group.Name] = summarizeJobSet(byGroup[group.Name])
	}
	jobs.StableOnTimeFraction = summarizeJobSet(stable).OnTimeFraction
	jobs.Affected, jobs.AffectedJobs, jobs.DuringStorms = len(affected), summarizeJobSet(affected), summarizeJobSet(duringStorms)
	timed := listTimedJobs(b.jobs)
	jobs.MeanUploadKB, jobs.LatencyBreakdown, jobs.Tail = uploadKB.get(), summarizeStages(timed), b.summarizeTail(timed)
	return jobs
}

func (j *Jobs) addOutcome(record *history.Job, isAffected bool) {
	outcome := record.GetOutcome()
	if outcome == nil {
		j.Missing++
		return
	}
	if outcome.Details != nil {
		j.FencedResults += outcome.Details.FencedResults
	}
	switch outcome.Status {
	case job.Succeeded:
		j.Succeeded++
		if isAffected {
			j.AffectedSucceeded++
		}
	case job.Refused:
		j.Refused++
		j.RefusedByReason[getReason(outcome)]++
		if getReason(outcome) == string(job.ReasonUploadTimeout) || outcome.Details != nil && outcome.Details.Placed != 0 {
			j.RefusedAfterUpload++
		}
		j.MaxRefusalMS = max(j.MaxRefusalMS, toMS(outcome.Time-record.Submitted.Time))
	default:
		j.Failed++
		j.FailedByReason[getReason(outcome)]++
	}
}

func (j *Jobs) addExecutions(record *history.Job, executions []history.Execution, isAffected bool) {
	for _, entry := range record.Audit {
		if entry.Kind == audit.Takeover {
			j.Takeovers++
		}
	}
	isRepeated, isConcurrent := false, false
	for index, execution := range executions {
		for _, other := range executions[:index] {
			if execution.Repeats(other) {
				isRepeated = isRepeated || execution.Completed && other.Completed
				isConcurrent = isConcurrent || other.Drone != execution.Drone && other.Overlaps(execution)
			}
		}
	}
	if isRepeated {
		j.ExecutedTwice++
	}
	if isConcurrent {
		j.ExecutedConcurrently++
		if isAffected {
			j.AffectedExecutedConcurrently++
		}
	}
}
