package launcher

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// runGrayFleet gives every drone the fault throughout the load.
func runGrayFleet(t *testing.T, fault, load string) *report.Report {
	result, err := Check([]string{runBench(t, executor.ModePaced, load+"\nevents: [{at_s: 0, kind: gray, drone: {group: fleet, fraction: 1}, for_s: 60, fault: "+fault+"}]")})
	require.NoError(t, err)
	assert.Equal(t, map[string]int{"gray": 1}, result.Faults)
	return result
}

func TestBlankScansExcludeTheirDroneAndGiveNoWrongResult(t *testing.T) {
	result, err := Check([]string{runBench(t, executor.ModePaced, `
jobs: {allow_late: true, deadline_s: 30, size_kb: [{value: 200}], phases: [{from_s: 0.2, per_s: 12}]}
events: [{at_s: 0, kind: gray, drone: {group: fleet, index: 1}, for_s: 60, fault: wrong_results}]`)})
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
	assert.Equal(t, result.Jobs.Offered, result.Jobs.Succeeded)
	assert.Contains(t, result.Jobs.ExcludedAtS, "d1")
}

func TestUncheckedFlippedActivationsAreWrongResults(t *testing.T) {
	image := filepath.Join(t.TempDir(), "person.jpg")
	require.NoError(t, os.WriteFile(image, sampledata.PersonImage, 0o600))
	result := runGrayFleet(t, "flipped_activations", "tuning: {job: {disable_repeats: true, disable_known_scans: true}}\n"+
		"jobs: {allow_late: true, images: ["+image+"], phases: [{from_s: 0.2, per_s: 4}]}")
	assert.Positive(t, result.Jobs.WrongResults)
	assert.Equal(t, map[string]int{checker.P2: result.Jobs.WrongResults}, result.ViolationsByPromise)
	assert.InDelta(t, 1-float64(result.Jobs.WrongResults)/float64(result.Jobs.Offered), float64(result.Jobs.OnTimeFraction), 0.001)
}

func TestSlowScanTakesTenTimesItsWork(t *testing.T) {
	result := runGrayFleet(t, "slow_scan", "jobs: {allow_late: true, deadline_s: 30, work_ms: 100, size_kb: [{value: 5}], phases: [{from_s: 0.2, per_s: 2}]}")
	assert.Empty(t, result.Violations)
	assert.GreaterOrEqual(t, result.Jobs.P50MS, report.Figure(1000))
}

func TestSlowDiskDelaysEachAcknowledgement(t *testing.T) {
	result := runGrayFleet(t, "slow_disk", "messages: {phases: [{from_s: 0.2, per_s: 10}]}\njobs: {allow_late: true, deadline_s: 30, size_kb: [{value: 5}], phases: [{from_s: 0.2, per_s: 2}]}")
	assert.Empty(t, result.Violations)
	assert.GreaterOrEqual(t, result.Jobs.P50MS, report.Figure(800))
}

func TestMaydaysReachAllHands(t *testing.T) {
	result, err := Check([]string{runBench(t, executor.ModePaced, "messages: {maydays: [{per_s: 3}]}")})
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
	assert.Positive(t, result.Maydays.Offered)
	assert.Zero(t, result.Maydays.MissingDeliveries)
}
