package simulator

import (
	"encoding/json"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestRandomFaultTrials(t *testing.T) {
	counters := mesh.Counters{}
	RunTrials(t.Context(), 0, 80, runtime.GOMAXPROCS(0), RunTrial, func(result TrialResult) {
		if len(result.Violations) > 0 {
			t.Error(result.FormatFailure())
		}
		counters.Add(result.Counters)
	})
	// Trials that never reach the recovery paths would prove nothing.
	reached := []string{"job_takeovers", "job_results_fenced", "custody_repairs", "custody_handed_over", "message_duplicates", "store_torn_frames", "store_disk_full"}
	reached = append(reached, "trial_fault_two_holders", "trial_fault_region", "trial_third_copy_rescues")
	for _, name := range readFaultNames {
		reached = append(reached, "trial_fault_"+name)
	}
	for _, kind := range faultKinds {
		reached = append(reached, "trial_fault_"+kind.name)
	}
	for _, name := range reached {
		require.Positive(t, counters[name], name)
	}
}

// In this trial, an offer from a drone that has dropped its copy arrives 5 s late at a drone that has restarted.
func TestLateOfferReleasesNoCopyOfAConfirmedPair(t *testing.T) {
	RunTrials(t.Context(), 9506435, 1, 1, RunTrial, func(result TrialResult) {
		if len(result.Violations) > 0 {
			t.Error(result.FormatFailure())
		}
	})
}

// In this trial, an absence of 4.5 s from the fault phase begins while the mass loss keeps the same recipient offline.
func TestShortAbsenceDoesNotEndALongOne(t *testing.T) {
	RunTrials(t.Context(), 904679, 1, 1, RunTrial, func(result TrialResult) {
		require.Empty(t, result.Violations)
	})
	current := &trial{Swarm: newFixture(t, 2, "").Swarm}
	current.setOffline(mesh.HandheldID(0), time.Hour)
	current.setOffline(mesh.HandheldID(0), time.Second)
	require.Equal(t, current.Now()+time.Hour, current.network.offlineUntil[mesh.HandheldID(0)])
}

func TestTrialIsExactlyRepeatable(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		var firstLog, secondLog strings.Builder
		first, second := RunTrial(seed, &firstLog), RunTrial(seed, &secondLog)
		require.Equal(t, first, second, "seed %d", seed)
		require.True(t, firstLog.String() == secondLog.String(), "the logs of seed %d differ", seed)
		require.Equal(t, first, RunTrial(seed, nil), "logging changes seed %d", seed)
	}
}

const everyEventScenario = `
seed: 3
duration_s: 8
area: {width_m: 4500, height_m: 3000}
command_post: {at: [1000, 1000]}
drones: [{name: fleet, count: 20, pattern: patrol, speed_mps: [12, 22]}]
handhelds:
  - {name: teams, count: 20, placement: {kind: uniform}, walk_mps: 1}
  - {name: staff, count: 4, placement: {kind: point, at: [1000, 1000], radius_m: 80}}
jobs: {deadline_s: 3, size_kb: [{value: 100, share: 1}], phases: [{from_s: 0, per_s: 15}]}
messages: {phases: [{from_s: 0, per_s: 60}]}
radio: {drone: {correlation_time_s: 13}}
events:
  - {at_s: 0.5, kind: clock_skew, drone: {group: fleet, fraction: 0.2}, offset_s: -600, drift_ppm: 200}
  - {at_s: 1, kind: drain, drone: {random: 1}}
  - {at_s: 2, kind: kill, drone: {nearest_to: [1000, 1000]}, label: killed}
  - {at_s: 3, kind: restart, drone: killed, disk: stale, stale_by_s: 1}
  - {at_s: 3, kind: pause, drone: {random: 1}, for_s: 0.9}
  - {at_s: 4, kind: isolate, drone: {random: 1}, links: mesh, for_s: 0.9}
  - {at_s: 4, kind: kill_handhelds, group: staff, for_s: 1, disk: same}
  - {at_s: 5, kind: link_storm, fraction: 0.3, window_s: 1}
  - {at_s: 5, kind: jam, center: [4000, 2500], radius_m: 500, loss: 0.3, for_s: 1}
  - {at_s: 6, kind: handhelds_offline, group: staff, for_s: 1}
  - {at_s: 7, kind: partition, line: [[2200, 0], [2200, 3000]]}
`

func TestScenarioDoesNotDependOnWorkerCount(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Parse(everyEventScenario)
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "run")
	runScenario := func(workerCount int, outputDirectory string) (*report.Report, error) {
		return RunScenario(t.Context(), Config{Scenario: parsed, WorkerCount: workerCount}, outputDirectory, func(time.Duration) {})
	}
	var encoded []string
	for index, outputDirectory := range []string{"", directory} {
		result, err := runScenario(1+index, outputDirectory)
		require.NoError(t, err)
		require.Empty(t, result.Violations)
		require.Len(t, result.Faults, len(parsed.Events)+2) // and the handhelds' restart and the final heal
		result.Host.Cores = 0
		text, err := json.Marshal(result)
		require.NoError(t, err)
		encoded = append(encoded, string(text))
	}
	require.JSONEq(t, encoded[0], encoded[1])

	index := history.NewIndex()
	require.NoError(t, history.ReadDirectories([]string{directory}, history.HistoryDirectory, index.Add))
	require.NotEmpty(t, index.Jobs)
	_, err = runScenario(1, directory)
	require.ErrorContains(t, err, "already holds a run")
}

// The checker also requires that no drone works on more pieces at once than it has cores.
func TestDronesWithSeveralCoresKeepThePromisesThroughEveryEvent(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Parse(strings.Replace(everyEventScenario, "[{name: fleet, count: 20, pattern: patrol, speed_mps: [12, 22]}]",
		"[{name: fleet, count: 18, compute_factor: 0.1, cores: 3}, {name: trucks, count: 2, speed_mps: [0, 0], cores: 64}]", 1))
	require.NoError(t, err)
	result, err := RunScenario(t.Context(), Config{Scenario: parsed, WorkerCount: 1}, "", func(time.Duration) {})
	require.NoError(t, err)
	require.Empty(t, result.Violations)
}

// In this trial, both a sender and its recipient lose their disks. Early messages of the sender's new disk join the list
// while one of its old disk still waits for its predecessor.
func TestEarlyMessagesOfTwoDisksJoinTheListInOrder(t *testing.T) {
	RunTrials(t.Context(), 1104257, 1, 1, RunTrial, func(result TrialResult) {
		require.Empty(t, result.Violations)
	})
}
