package simulator

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
)

// writeImages returns the paths of two different images of sizeBytes, each followed by paddingBytes, as a YAML list.
func writeImages(t *testing.T, sizeBytes, paddingBytes int) string {
	var paths []any
	for seed := range uint64(2) {
		path := filepath.Join(t.TempDir(), "image.tiff")
		require.NoError(t, os.WriteFile(path, append(synthetic.Generate(seed, sizeBytes), make([]byte, paddingBytes)...), 0o600))
		paths = append(paths, path)
	}
	return fmt.Sprintf("[%q, %q]", paths...)
}

func getStageMS(result *report.Report, name string) float64 {
	for _, stage := range result.Jobs.LatencyBreakdown {
		if stage.Name == name {
			return float64(stage.MedianMS)
		}
	}
	return 0
}

func TestRealFilesCostTheirUploadAndPreparationEveryTime(t *testing.T) {
	t.Parallel()
	run := func(sizeBytes, paddingBytes int, isCompressed bool) *report.Report {
		result := runSmallScenario(t, fmt.Sprintf("jobs: {kind: hotspot, images: %s, compress: %v, work_ms: 20, report_fraction: 1, phases: [{per_s: 2}]}",
			writeImages(t, sizeBytes, paddingBytes), isCompressed))
		require.Empty(t, result.Violations)
		require.Greater(t, result.Jobs.Succeeded, 4)
		require.Equal(t, result.Jobs.Offered, result.Findings.Delivered)
		return result
	}
	small, large, compressed := run(40_000, 0, false), run(800_000, 0, false), run(800_000, 0, true)
	assert.InDelta(t, 800, float64(large.Jobs.MeanUploadKB), 2)
	assert.Less(t, compressed.Jobs.MeanUploadKB, report.Figure(400))
	assert.Less(t, getStageMS(small, "upload"), 50.0)
	assert.Greater(t, getStageMS(large, "upload"), 320.0, "800 KB at 20 Mbit/s")
	assert.Less(t, getStageMS(compressed, "upload"), getStageMS(large, "upload"))
	padded := run(800_000, 6_000_000, true)
	assert.Greater(t, getStageMS(padded, "place"), 57.0, "400,000 pixels and 6.8 MB are prepared before the placement")
	assert.Less(t, getStageMS(compressed, "place"), 57.0)
}

func TestBlankScanOfARealFileCommitsNoResult(t *testing.T) {
	result := runSmallScenario(t, "jobs: {kind: hotspot, images: "+writeImages(t, 40_000, 0)+`, phases: [{per_s: 4}]}
events: [{at_s: 2.5, kind: gray, drone: {group: fleet, fraction: 1}, for_s: 20, fault: wrong_results}]`)
	assert.Zero(t, result.Jobs.WrongResults)
	assert.InDelta(t, 0.5, float64(result.Jobs.Succeeded)/float64(result.Jobs.Offered), 0.3, "the scans of the first half")
}

func TestEachCopyOfAJobRecordsTheDigestOfItsUpload(t *testing.T) {
	f := newFixture(t, 3, "")
	record := f.SubmitJob(sender, 20_000, time.Minute, false)
	f.finish()
	require.NotEmpty(t, record.Submitted.InputDigest)
	var digests []string
	for _, entry := range record.Audit {
		if entry.Kind == audit.Synced {
			digests = append(digests, entry.InputDigest)
		}
	}
	require.Equal(t, slices.Repeat([]string{record.Submitted.InputDigest}, 2), digests)
}
