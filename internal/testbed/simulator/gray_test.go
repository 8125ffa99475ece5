package simulator

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// runSmallScenario runs three drones and two handhelds that all hear each other, with further keys.
func runSmallScenario(t *testing.T, keys string) *report.Report {
	parsed, err := scenario.Parse(`
duration_s: 5
area: {width_m: 300, height_m: 300}
drones: [{name: fleet, count: 3, speed_mps: [0, 0]}]
handhelds: [{name: team, count: 2}]
radio: {drone: {correlation_time_s: 13}}
` + keys)
	require.NoError(t, err)
	result, err := RunScenario(t.Context(), Config{Scenario: parsed}, "", func(time.Duration) {})
	require.NoError(t, err)
	return result
}

const uncheckedFleet = "tuning: {job: {disable_repeats: true, disable_known_scans: true}}\n"

func TestGrayFaultsShowInTheReport(t *testing.T) {
	const load = "jobs: {allow_late: true, deadline_s: 60, report_fraction: 1, size_kb: [{value: 20}], work_ms: 100, phases: [{per_s: 1}]}\n"
	run := func(fault string) *report.Report {
		return runSmallScenario(t, load+"events: [{at_s: 0, kind: gray, drone: {group: fleet, fraction: 1}, for_s: 20, fault: "+fault+"}]")
	}
	healthy := runSmallScenario(t, load)
	require.Empty(t, healthy.Violations)
	require.Positive(t, healthy.Findings.Delivered)
	require.InDelta(t, 100, float64(healthy.Jobs.P50MS), 50, "work_ms, on one or two drones")

	wrong := runSmallScenario(t, load+uncheckedFleet+"events: [{at_s: 0, kind: gray, drone: {group: fleet, fraction: 1}, for_s: 20, fault: flipped_activations}]")
	assert.Equal(t, map[string]int{checker.P2: healthy.Jobs.Offered}, wrong.ViolationsByPromise)
	assert.Equal(t, []int{healthy.Jobs.Offered, healthy.Findings.Offered, 0}, []int{wrong.Jobs.WrongResults, wrong.Findings.Offered, wrong.Findings.Delivered})
	for fault, minLatencyMS := range map[string]report.Figure{"slow_scan": 500, "slow_disk": 800} {
		result := run(fault)
		assert.Empty(t, result.Violations, fault)
		assert.GreaterOrEqual(t, result.Jobs.P50MS, minLatencyMS, fault)
	}

	// A link splits its large packets once it has lost some, so the fault delays the first jobs on each link most.
	lossy := run("large_packet_loss")
	assert.Empty(t, lossy.Violations)
	assert.Greater(t, lossy.Jobs.P50MS, healthy.Jobs.P99MS)
	assert.GreaterOrEqual(t, lossy.Jobs.P99MS, 2*healthy.Jobs.P99MS)
	assert.Positive(t, lossy.Counters["link_split_packets"])
	assert.Zero(t, healthy.Counters["link_split_packets"])
}

func TestMaydaysReachTheCommandPost(t *testing.T) {
	result := runSmallScenario(t, "messages: {maydays: [{per_s: 2}]}")
	assert.Empty(t, result.Violations)
	assert.Positive(t, result.Maydays.Offered)
	assert.Zero(t, result.Maydays.MissingDeliveries)
	assert.Positive(t, result.Maydays.PostP50MS)
}

func TestDrainEndsAtItsLimit(t *testing.T) {
	const outage = "messages: {phases: [{per_s: 2}]}\nevents: [{at_s: 0, kind: handhelds_offline, group: team, for_s: 70}]\n"
	assert.Zero(t, runSmallScenario(t, outage).Messages.Delivered)
	messages := runSmallScenario(t, outage+"drain_s: 120").Messages
	assert.Equal(t, messages.Offered, messages.Delivered)
}

// The drones 1 and 4 are faulty from 2 s on, the second in one scan of ten.
func TestFaultyDronesStopScanningAndTheirResultsAreCorrected(t *testing.T) {
	t.Parallel()
	image := filepath.Join(t.TempDir(), "person.jpg")
	require.NoError(t, os.WriteFile(image, sampledata.PersonImage, 0o600))
	for _, inputs := range []string{"size_kb: [{value: 40}]", "images: [" + image + "]"} {
		for _, fault := range []scenario.GrayFault{scenario.GrayWrongResults, scenario.GrayFlippedWeights, scenario.GrayFlippedActivations} {
			parsed, err := scenario.Parse(fmt.Sprintf(`
duration_s: 32
area: {width_m: 1500, height_m: 1500}
drones: [{name: fleet, count: 6, speed_mps: [0, 0]}]
handhelds: [{name: team, count: 12}]
radio: {drone: {correlation_time_s: 13}}
jobs: {%s, work_ms: 200, report_fraction: 1, phases: [{per_s: 10}]}
events:
  - {at_s: 2, kind: gray, drone: {group: fleet, index: 1}, fault: %s, for_s: 60}
  - {at_s: 2, kind: gray, drone: {group: fleet, index: 4}, fault: %[2]s, share: 0.1, for_s: 60}`, inputs, fault))
			require.NoError(t, err)
			result, err := RunScenario(t.Context(), Config{Scenario: parsed}, "", func(time.Duration) {})
			require.NoError(t, err)
			jobs, name := result.Jobs, inputs+", "+string(fault)
			require.Equal(t, []string{"d1", "d4"}, slices.Sorted(maps.Keys(jobs.ExcludedAtS)), name)
			assert.Less(t, jobs.ExcludedAtS["d1"], report.Figure(12), name)
			assert.Less(t, jobs.ExcludedAtS["d4"], report.Figure(32), name)
			assert.LessOrEqual(t, jobs.WrongResults, 25, name)
			assert.GreaterOrEqual(t, 10*jobs.WrongResultsCorrected, 9*jobs.WrongResults, name)
			assert.Equal(t, jobs.WrongResults > 0, fault == scenario.GrayFlippedActivations || fault == scenario.GrayFlippedWeights && len(parsed.Jobs.Images) == 0, name)
			assert.Equal(t, jobs.WrongResults, result.ViolationsByPromise[checker.P2], name)
		}
	}
}

func TestJobsAvoidADroneThatScansSlowly(t *testing.T) {
	t.Parallel()
	f := newReferenceFixture(t, 1)
	slow := mesh.DroneID(0)
	f.Apply(scenario.Event{Kind: scenario.EventGray, Fault: scenario.GraySlowScan, ForS: 30}, slow)
	runJobs := func(count int) (slowCount, sharedCount int) {
		for range count {
			record := f.SubmitJob(sender, standardJobBytes, standardDeadline, false)
			f.Run(time.Second)
			if record.GetLatency().Duration() > 500*time.Millisecond {
				slowCount++
			}
			if slices.ContainsFunc(findRecords(record, audit.Stopped), func(entry history.AuditRecord) bool { return entry.Drone == slow && entry.Completed }) {
				sharedCount++
			}
		}
		return slowCount, sharedCount
	}
	slowCount, _ := runJobs(30)
	t.Log(slowCount, "of 30 jobs took over 0.5 s")
	assert.LessOrEqual(t, slowCount, 3)
	runJobs(30)
	_, sharedCount := runJobs(30)
	assert.Positive(t, sharedCount, "the drone gets no work after its fault")
}
