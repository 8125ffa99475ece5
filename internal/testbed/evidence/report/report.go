// Package report computes the figures of a run from its evidence and writes report.json, report.html
// and a text summary.
package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// Input is the evidence of a run.
type Input struct {
	Index *history.Index
	// Model holds the scenario, the trace and every link fault of the run.
	Model *channel.Model
	// LoadStart is the time of the trace at which the load started.
	LoadStart time.Duration
	Samples   []Sample
	Hosts     []HostRecord
	// Datagrams and LoadCounters cover the load, without warm-up and drain. Only the simulator has them.
	Datagrams    DatagramCounts
	LoadCounters mesh.Counters
	// Checker selects the rules. Build sets DroneCount, Jobs and IsStable.
	Checker checker.Config
}

// Report is the content of report.json.
type Report struct {
	Violations []checker.Violation `json:"violations"`
	// ViolationCount and ViolationsByPromise include the violations that are not listed.
	ViolationCount      int            `json:"violation_count"`
	ViolationsByPromise map[string]int `json:"violations_by_promise"`
	Warnings            []string       `json:"warnings"`
	Run                 Run            `json:"run"`
	Jobs                Jobs           `json:"jobs"`
	Phases              []Phase        `json:"phases"`
	Messages            Messages       `json:"messages"`
	Maydays             Maydays        `json:"maydays"`
	Findings            Findings       `json:"findings"`
	Links               Links          `json:"links"`
	Air                 Air            `json:"air"`
	Traffic             Traffic        `json:"traffic"`
	Host                Host           `json:"host"`
	Resources           Resources      `json:"resources"`
	Faults              map[string]int `json:"faults"`   // occurrences by kind
	Counters            mesh.Counters  `json:"counters"` // summed over all processes
	Charts              []Chart        `json:"charts"`
}

// Run identifies the workload.
type Run struct {
	Seed      uint64           `json:"seed"`
	DurationS scenario.Seconds `json:"duration_s"`
	Drones    int              `json:"drones"`
	Handhelds int              `json:"handhelds"`
	WidthM    Figure           `json:"width_m"`
	HeightM   Figure           `json:"height_m"`
	// LoadStartS is the time from the launch to the load, which is mostly the warm-up.
	LoadStartS Figure `json:"load_start_s"`
}

// builder holds what the sections of a report share.
type builder struct {
	Input
	scenario *scenario.Scenario
	timeline *history.Timeline
	jobs     []*history.Job     // the submitted ones
	messages []*history.Message // the offered ones
	isStable map[*history.Job]bool
}

// Build checks the promises and computes the figures.
func Build(input Input) *Report {
	b := &builder{Input: input, scenario: input.Model.Scenario, timeline: input.Index.NewTimeline(), isStable: map[*history.Job]bool{}}
	for _, record := range input.Index.Jobs {
		if record.Submitted != nil {
			b.jobs = append(b.jobs, record)
			b.isStable[record] = b.hasStableLinks(record.Submitted.Handheld, record.Submitted.Time)
		}
	}
	b.messages = b.listOfferedMessages()
	config := input.Checker
	config.DroneCount = b.scenario.GetDroneCount()
	config.Jobs = b.scenario.Jobs
	config.IsStable = func(record *history.Job) bool { return b.isStable[record] }
	report := &Report{
		Violations: checker.Check(input.Index, config), Warnings: []string{}, Faults: map[string]int{},
		Run:  Run{b.scenario.Seed, b.scenario.DurationS, config.DroneCount, b.scenario.GetHandheldCount(), Figure(b.scenario.Area.WidthM), Figure(b.scenario.Area.HeightM), Figure(input.LoadStart.Seconds())},
		Jobs: b.summarizeJobs(), Phases: b.summarizePhases(), Messages: b.summarizeMessages(), Links: b.summarizeLinks(),
		Maydays: b.summarizeMaydays(), Findings: b.summarizeFindings(), Resources: b.summarizeResources(), Charts: b.buildCharts(),
	}
	for _, fault := range input.Index.Faults {
		report.Faults[fault.FaultKind]++
	}
	b.summarizeHosts(report)
	b.summarizeAir(report)
	report.ViolationsByPromise, report.ViolationCount = checker.CountViolations(report.Violations)
	return report
}

// WriteFiles writes report.json and report.html to directory.
func (r *Report) WriteFiles(directory string) error {
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, "report.json"), append(content, '\n'), 0o644); err != nil {
		return err
	}
	return r.writeHTML(filepath.Join(directory, "report.html"))
}

func getReason(event *history.Event) string {
	if event.Reason == nil || *event.Reason == "" {
		return "unspecified"
	}
	return *event.Reason
}
