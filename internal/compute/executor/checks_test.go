package executor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestKnownScanHasTheExpectedOutput(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{})
	task, expectedDigest := runner.GetKnownScan()
	output, err := runner.runTask(task)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%#x", expectedDigest), fmt.Sprintf("%#x", runner.Summarize(task.Kind, output).Digest), "knownOutputDigest")
}

func TestKnownScanShowsBlankPixelsAndFlippedActivations(t *testing.T) {
	task, expectedDigest := Checks{}.GetKnownScan()
	defects := []workmodel.Defect{{IsBlank: true}}
	for seed := range uint64(10) {
		defects = append(defects, workmodel.Defect{BitFlips: person.BitFlips{Seed: seed, ActivationInterval: 10_000}})
	}
	for _, defect := range defects {
		output, err := ExecutePart(t.Context(), task.Kind, task.Part, defect, task.Input)
		require.NoError(t, err)
		assert.NotEqual(t, expectedDigest, job.ComputeDigest(output), "%+v", defect)
	}
}

func TestDefectiveScanFailsInsteadOfFindingNobody(t *testing.T) {
	var defect workmodel.Defect
	runner := newTestRunner(t, RunnerConfig{DrawDefect: func() workmodel.Defect { return defect }})
	prepared, err := Prepare(t.Context(), KindPerson, sampledata.PersonImage, PrepareOptions{})
	require.NoError(t, err)
	for _, input := range []Prepared{prepared, {Input: sampledata.PersonImage, Work: Describe(KindPerson, sampledata.PersonImage)}} {
		defect = workmodel.Defect{IsBlank: true}
		_, err = runner.runTask(newTask(KindPerson, input))
		require.ErrorIs(t, err, job.ErrInputMismatch)
		defect = workmodel.Defect{BitFlips: person.BitFlips{WeightCount: 1}}
		processID := runner.ListScanProcessIDs()[0]
		_, err = runner.runTask(newTask(KindPerson, input))
		require.ErrorIs(t, err, job.ErrCorruptWeights)
		defect = workmodel.Defect{}
		output, err := runner.runTask(newTask(KindPerson, input))
		require.NoError(t, err)
		assert.False(t, runner.Summarize(KindPerson, output).IsEmpty)
		assert.NotEqual(t, processID, runner.ListScanProcessIDs()[0], "a new process decodes the weights again")
	}
	output, err := Execute(t.Context(), KindPerson, sampledata.EmptyImage)
	require.NoError(t, err)
	assert.True(t, runner.Summarize(KindPerson, output).IsEmpty)
}

func TestFlippedBitOfAnInputFailsItsScan(t *testing.T) {
	prepared, err := prepareCalibrationFrame(t.Context(), detectors[KindHotspot])
	require.NoError(t, err)
	_, err = Execute(t.Context(), KindHotspot, prepared.Input)
	require.NoError(t, err, "an input without a checksum, as from an earlier release")

	pixels := make([]uint16, 64*64)
	info := frameInfo{Width: 64, Height: 64, PixelChecksum: updatePixelChecksum(0, pixels)}
	pixels[1000] ^= 4
	source, err := rowstream.Compress(t.Context(), pixels, 64, 64)
	require.NoError(t, err)
	prepared, err = encodeStream(1, imageInfo{Width: 64, Height: 64, Frames: []frameInfo{info}}, []*rowstream.Source{source})
	require.NoError(t, err)
	_, err = Execute(t.Context(), KindHotspot, prepared.Input)
	require.ErrorIs(t, err, job.ErrInputMismatch)
}

func TestInputCannotImitateAFailedCheck(t *testing.T) {
	prepared, err := encodeStream(1, imageInfo{Error: job.ErrCorruptWeights.Error()}, nil)
	require.NoError(t, err)
	_, err = newTestRunner(t, RunnerConfig{}).runTask(newTask(KindPerson, prepared))
	require.Error(t, err)
	assert.NotErrorIs(t, err, job.ErrCorruptWeights)
}

func TestIdleWorkWaitsUntilItIsResumed(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{Mode: ModePaced})
	prepared, err := Prepare(t.Context(), KindPerson, sampledata.PersonImage, PrepareOptions{})
	require.NoError(t, err)
	idleTask := newTask(KindPerson, prepared)
	idleTask.Rank = job.IdleRank
	runner.ResumeIdleWork()
	expected, err := runner.runTask(newTask(KindPerson, prepared))
	require.NoError(t, err)
	idle := runner.startTask(idleTask)
	time.Sleep(50 * time.Millisecond)
	require.Empty(t, idle.GetRecord().Pieces)
	runner.ResumeIdleWork()
	output, err := runner.awaitEnd(idle)
	require.NoError(t, err)
	assert.Equal(t, expected, output)
}
