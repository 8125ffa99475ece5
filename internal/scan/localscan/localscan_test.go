package localscan

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/scan/batch"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
)

func TestScanFilesReportsEveryFile(t *testing.T) {
	t.Chdir(t.TempDir())
	input := synthetic.Generate(1, 40_000)
	require.NoError(t, os.WriteFile("a.tiff", input, 0o600))
	require.NoError(t, os.WriteFile("large.tiff", make([]byte, job.MaxInputBytes+1), 0o600))
	require.NoError(t, os.MkdirAll("card", 0o700))
	require.NoError(t, os.WriteFile("card/notes.txt", nil, 0o600))
	detector, err := executor.GetDetector(executor.KindHotspot)
	require.NoError(t, err)
	swarmOutput, err := executor.Execute(t.Context(), executor.KindHotspot, input)
	require.NoError(t, err)
	swarmResult, err := executor.ParseResult(executor.KindHotspot, swarmOutput)
	require.NoError(t, err)

	var output bytes.Buffer
	options := Options{Detector: detector, Format: FormatJSON, Annotate: true, OutputDirectory: "out"}
	err = ScanFiles(t.Context(), []string{"missing.tiff", "a.tiff", "large.tiff", "a.tiff", "card"}, options, &output)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.ErrorContains(t, err, "large.tiff: file too large")

	var reports []fileReport
	for line := range strings.Lines(output.String()) {
		var report fileReport
		require.NoError(t, json.Unmarshal([]byte(line), &report))
		reports = append(reports, report)
	}
	require.Equal(t, []fileReport{
		{File: "missing.tiff", Error: "open missing.tiff: no such file or directory"},
		{File: "a.tiff", Result: &swarmResult, AnnotatedFile: filepath.Join("out", "a.annotated.png")},
		{File: "large.tiff", Error: "file too large: the limit is 16777216 bytes"},
		{File: "a.tiff", Result: &swarmResult, AnnotatedFile: filepath.Join("out", "a.annotated-2.png")},
		{File: "card/notes.txt", Skipped: "not an image extension"},
	}, reports)
	require.FileExists(t, reports[3].AnnotatedFile)
}

func TestTextReportShowsTheVerdictAndWarnings(t *testing.T) {
	result := &executor.Result{Verdict: executor.VerdictInconclusive, Width: 640, Height: 512, Warnings: []string{"false-color palette"}}
	require.Equal(t, "a.jpg: inconclusive, people may have been missed (640x512 pixels)\n  warning: false-color palette\n", formatText(outcome{Row: batch.Row{File: "a.jpg", Result: result}}))
}

func TestInterruptedScanLeavesAValidTable(t *testing.T) {
	detector, err := executor.GetDetector(executor.KindHotspot)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var output bytes.Buffer
	require.ErrorIs(t, ScanFiles(ctx, make([]string, 500), Options{Detector: detector, Format: batch.FormatGeoJSON}, &output), context.Canceled)
	require.True(t, json.Valid(output.Bytes()))
}
