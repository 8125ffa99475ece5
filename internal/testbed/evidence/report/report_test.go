package report_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

const millisecond = history.Second / 1000

var holder, standby, requester = mesh.DroneID(0), mesh.DroneID(1), mesh.HandheldID(0)

// newInput returns 100 jobs, one a second, over links that never fade. Job i takes i + 1 ms, and the
// last two are refused.
func newInput(t *testing.T, overrides ...string) report.Input {
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	require.NoError(t, os.WriteFile(path, []byte(`
duration_s: 100
area: {width_m: 100, height_m: 100}
drones: [{name: fleet, count: 2, speed_mps: [0, 0]}]
handhelds: [{name: "<script>", count: 1}]`), 0o644))
	s, err := scenario.LoadWithOverrides(path, overrides)
	require.NoError(t, err)
	flightTrace, err := trace.Generate(s)
	require.NoError(t, err)
	input := report.Input{Index: history.NewIndex(), Model: channel.NewModel(s, flightTrace)}
	for index := range history.Micros(100) {
		id, at, latency := fmt.Sprint("j", index), index*history.Second, (index+1)*millisecond
		input.Index.Add(history.Event{Kind: history.JobSubmitted, Handheld: requester, Time: at, Job: id, Group: "<script>", DeadlineMS: 3000})
		outcome := history.Event{Kind: history.JobFinished, Handheld: requester, Time: at + latency, Job: id, Status: job.Refused, Reason: new("overloaded")}
		if index < 98 {
			addRecord(input, holder, at, audit.Synced, id)
			addRecord(input, standby, at, audit.Synced, id)
			input.Index.Add(history.Event{Kind: history.JobAccepted, Handheld: requester, Time: at, Job: id, Drones: []mesh.NodeID{holder, standby}})
			outcome.Status, outcome.Correct, outcome.Details = job.Succeeded, new(true), &history.Details{Ingress: standby, Holder: holder, Standby: standby}
		}
		input.Index.Add(outcome)
	}
	return input
}

func addRecord(input report.Input, drone mesh.NodeID, at history.Micros, kind audit.Kind, id string) {
	input.Index.AddAudit(history.AuditRecord{Drone: drone, Time: at, Event: audit.Event{Kind: kind, Item: id, LeaseRemaining: time.Second, Completed: true}})
}

func TestFilesHaveEveryContractField(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, report.Build(newInput(t)).WriteFiles(directory))
	content, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, err)
	var document map[string]any
	require.NoError(t, json.Unmarshal(content, &document))
	for section, fields := range map[string]string{
		"jobs": `offered succeeded failed refused on_time_fraction stable_on_time_fraction p50_ms p99_ms max_refusal_ms
			takeovers fenced_results affected affected_succeeded executed_twice groups wrong_results wrong_results_corrected mean_upload_kb`,
		"messages": "offered rejected acknowledged delivered p50_ms p99_ms urgent_p99_ms acknowledged_p99_ms lost_young",
		"maydays":  "offered post_p99_ms all_hands_p99_ms",
		"links":    "mean_lifetime_s median_lifetime_s mean_degree uncovered_fraction max_control_fraction stale_placement_fraction",
		"host":     "cores cpu_seconds max_drone_rss_mb emulator_lag_p99_ms compute_mode",
	} {
		for field := range strings.FieldsSeq(fields) {
			assert.Contains(t, document[section], field)
		}
	}
	expected := map[string]any{"offered": 100.0, "on_time_fraction": 0.98, "p50_ms": 50.0, "p99_ms": nil}
	jobs := document["jobs"].(map[string]any)
	assert.Subset(t, jobs, expected)
	assert.Subset(t, jobs["groups"].(map[string]any)["<script>"], expected)
	assert.Subset(t, jobs, map[string]any{"refused": 2.0, "max_refusal_ms": 100.0, "stable_on_time_fraction": 0.98})
	assert.Equal(t, "P5", document["violations"].([]any)[0].(map[string]any)["promise"])

	page, err := os.ReadFile(filepath.Join(directory, "report.html"))
	require.NoError(t, err)
	assert.Contains(t, string(page), "<svg")
	assert.NotContains(t, string(page), "<script>")
}

func TestFaultsDetermineAffectedJobsAndStableLinks(t *testing.T) {
	input := newInput(t)
	at := 90*history.Second + 10*millisecond
	isolate := scenario.Event{Kind: scenario.EventIsolate, Links: scenario.LinksMesh, ForS: 1}
	input.Model.Inject(channel.Fault{Event: isolate, Start: at.Duration(), Nodes: []mesh.NodeID{holder}})
	input.Index.Add(history.Event{Kind: history.Fault, FaultKind: string(isolate.Kind), Time: at, Drones: []mesh.NodeID{holder}})
	addRecord(input, holder, at-millisecond, audit.Started, "j90")
	addRecord(input, standby, at+10*millisecond, audit.Takeover, "j90")
	addRecord(input, standby, at+10*millisecond, audit.Started, "j90")
	addRecord(input, holder, at+20*millisecond, audit.Stopped, "j90")
	addRecord(input, standby, at+30*millisecond, audit.Stopped, "j90")

	result := report.Build(input)
	jobs := result.Jobs
	assert.Equal(t, []int{1, 1, 1, 1, 1}, []int{jobs.Affected, jobs.AffectedSucceeded, jobs.Takeovers, jobs.ExecutedTwice, jobs.AffectedExecutedConcurrently})
	assert.EqualValues(t, 91, jobs.AffectedJobs.P99MS)
	assert.EqualValues(t, 1, jobs.StableOnTimeFraction, "the refusals came within 10 s of the only mesh link's break")
	assert.Equal(t, 1, result.Links.MidJobPathBreaks)
	assert.EqualValues(t, 2.0/98, result.Links.BrokenPlacementFraction, "j91 was placed before the isolation ended")
	assert.Zero(t, result.Links.StalePlacementFraction, "the trace itself had no break")
	assert.Empty(t, result.Violations)
}

func TestRejectedAndUndeliveredMessagesAreInfinitelyLate(t *testing.T) {
	input := newInput(t)
	for _, event := range []history.Event{
		{Kind: history.MessageSubmitted, Message: "delivered", Recipients: []mesh.NodeID{requester}, Urgent: new(true)},
		{Kind: history.MessageDelivered, Message: "delivered", Sender: requester, Time: 7 * millisecond},
		{Kind: history.MessageSubmitted, Message: "undelivered", Recipients: []mesh.NodeID{requester}},
		{Kind: history.MessageRejected},
	} {
		event.Handheld = requester
		input.Index.Add(event)
	}
	messages := report.Build(input).Messages
	assert.Equal(t, []int{3, 1, 1}, []int{messages.Offered, messages.Rejected, messages.Delivered})
	assert.Equal(t, "infinite", messages.P50MS.String())
	assert.EqualValues(t, 7, messages.UrgentP99MS)
}

func TestResourcesShowGrowthOfDronesAndHandheldsSeparately(t *testing.T) {
	input := newInput(t)
	for second := range int64(110) { // the last 10 s are in the drain
		at := history.Micros(second) * history.Second
		input.Samples = append(input.Samples,
			report.Sample{Node: holder, Time: at, RSSBytes: min(second, 20) * 1e6, DiskBytes: 8e6},
			report.Sample{Node: requester, Time: at, RSSBytes: 50e6, DiskBytes: second * 1e6})
	}
	result := report.Build(input)
	assert.Equal(t, report.Trend{QuarterMeansMB: [4]report.Figure{11.6, 20, 20, 20}, MaxMB: 20}, result.Resources.Drones["rss"])
	assert.Equal(t, report.Trend{QuarterMeansMB: [4]report.Figure{12, 37, 62, 87}, MaxMB: 99, GrowthMBPerMinute: 60}, result.Resources.HandheldProcesses["disk"])
	index := slices.IndexFunc(result.Charts, func(chart report.Chart) bool { return chart.Title == "Store files per handheld process (MB)" })
	assert.EqualValues(t, 42, result.Charts[index].Series[0].Values[42])
}

func TestPlacementOverALinkThatAStormRaisedIsNotBroken(t *testing.T) {
	input := newInput(t, "area.width_m=2000", "radio.drone.range_m=900", "radio.drone.shadowing_sigma_db=0", "radio.handheld.range_m=90000")
	input.Model.Inject(channel.Fault{Event: scenario.Event{Kind: scenario.EventLinkStorm, Fraction: 1, ForS: 49}})
	links := report.Build(input).Links
	assert.EqualValues(t, 1, links.StalePlacementFraction, "the drones are 1,000 m apart")
	assert.EqualValues(t, 0.5, links.BrokenPlacementFraction)
}

func TestIdleDrainDoesNotDiluteTheEmulatorLag(t *testing.T) {
	input := newInput(t)
	addSample := func(at history.Micros, promptCount int) {
		var statistics emulator.Statistics
		statistics.Lag.Add(50 * time.Millisecond)
		for range promptCount {
			statistics.Lag.Add(time.Millisecond)
		}
		input.Samples = append(input.Samples, report.Sample{Node: holder, Time: at, Emulator: &statistics})
	}
	addSample(101*history.Second, 50)
	addSample(160*history.Second, 500)
	result := report.Build(input)
	assert.InEpsilon(t, 50, float64(result.Host.EmulatorLagP99MS), 0.03)
	assert.Contains(t, strings.Join(result.Warnings, ""), "the host was too slow")
}

func TestMessageThatIsRejectedAfterItsSubmissionIsOfferedOnce(t *testing.T) {
	input := newInput(t)
	input.Index.Add(history.Event{Kind: history.MessageSubmitted, Handheld: requester, Message: "m1", Recipients: []mesh.NodeID{requester}})
	input.Index.Add(history.Event{Kind: history.MessageRejected, Handheld: requester, Message: "m1", Reason: new("store is full")})
	messages := report.Build(input).Messages
	assert.Equal(t, []int{1, 1}, []int{messages.Offered, messages.Rejected})
	assert.Equal(t, map[string]int{"store is full": 1}, messages.RejectedByReason)
}
