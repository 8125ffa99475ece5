package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// Tail says which jobs were last, and why.
type Tail struct {
	// DroneMeanMS describes, over the drones, the mean latency of the succeeded jobs that each received from a handheld.
	DroneMeanMS Quantiles `json:"drone_mean_ms"`
	// ScanningFraction is the time of all paced scans, for each drone and second of the load.
	ScanningFraction Figure `json:"scanning_fraction"`
	// Causes counts the jobs that did not succeed by their outcome, and the slowest 1% of the others by getCause.
	Causes map[string]int `json:"causes"`
}

func (b *builder) summarizeTail(timed []timedJob) Tail {
	tail := Tail{Causes: map[string]int{}}
	var scanTime time.Duration
	for _, record := range b.jobs {
		scanTime += getScanTime(record)
		if outcome := record.GetOutcome(); outcome == nil {
			tail.Causes["no outcome"]++
		} else if record.GetLatency() == history.Never {
			tail.Causes[fmt.Sprintf("%s: %s", outcome.Status, getReason(outcome))]++
		}
	}
	tail.ScanningFraction = Figure(scanTime.Seconds()) / Figure(b.scenario.DurationS) / Figure(b.scenario.GetDroneCount())

	latenciesByDrone := map[mesh.NodeID]mean{}
	for _, record := range timed {
		ingress := record.GetOutcome().Details.Ingress
		latencies := latenciesByDrone[ingress]
		latencies.add(float64(record.GetLatency()))
		latenciesByDrone[ingress] = latencies
	}
	var droneMeans distribution
	for _, latencies := range latenciesByDrone {
		droneMeans = append(droneMeans, history.Micros(latencies.get()))
	}
	tail.DroneMeanMS = droneMeans.getQuantilesMS()

	if len(timed) > 0 {
		var medianMS [len(stageKinds)]Figure
		for stage := range medianMS {
			medianMS[stage] = getMeanStageMS(getMedianJobs(timed), stage)
		}
		for _, record := range getSlowestJobs(timed) {
			tail.Causes[b.getCause(record, medianMS)]++
		}
	}
	return tail
}

// getCause names a slow job's fault or repetition, or else the stage that most exceeds its medianMS.
func (b *builder) getCause(record timedJob, medianMS [len(stageKinds)]Figure) string {
	switch {
	case b.timeline.IsAffected(record.Job):
		return "fault"
	case slices.ContainsFunc(record.Audit, func(entry history.AuditRecord) bool { return entry.Kind == audit.Takeover }):
		return "takeover"
	case record.GetOutcome().Details.Attempts > 1:
		return "second attempt"
	}
	slowest := 0
	for stage, duration := range record.stages {
		if toMS(duration)-medianMS[stage] > toMS(record.stages[slowest])-medianMS[slowest] {
			slowest = stage
		}
	}
	return stageKinds[slowest].name
}

func getScanTime(record *history.Job) (total time.Duration) {
	for _, entry := range record.Audit {
		if entry.Work != nil {
			for _, piece := range entry.Work.Pieces {
				total += piece.EndedAt - piece.StartedAt
			}
		}
	}
	return total
}

// String formats the figures of t.
func (t Tail) String() string {
	return fmt.Sprintf("drones' mean latency p50/p90/p99/last %v ms, scanning %s of the time; the last jobs%s", t.DroneMeanMS, t.ScanningFraction.FormatPercent(), formatCounts(t.Causes))
}
