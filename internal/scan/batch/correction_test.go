package batch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// A repeated scan of a video finds the jobs of its frames again, which may have been corrected since.
func TestFrameFollowsTheCorrectionOfItsJob(t *testing.T) {
	emptyOutput, err := executor.Execute(t.Context(), executor.KindPerson, sampledata.EmptyImage)
	require.NoError(t, err)
	personOutput, err := executor.Execute(t.Context(), executor.KindPerson, sampledata.PersonImage)
	require.NoError(t, err)
	frame := Result{Job: &client.Job{State: client.JobSucceeded, Kind: executor.KindPerson, Result: emptyOutput}}

	frame.Finding, frame.Correction = client.FindingPeople, &client.Correction{State: client.CorrectionCorrected, Result: personOutput}
	scan, err := frame.parseScan()
	require.NoError(t, err)
	require.Equal(t, executor.VerdictPeopleFound, scan.Verdict)

	frame.Finding, frame.Correction = client.FindingNotScanned, &client.Correction{State: client.CorrectionDoubted}
	_, err = frame.parseScan()
	require.ErrorIs(t, err, ErrFailed)

	frame.Result, frame.Correction = personOutput, &client.Correction{State: client.CorrectionCorrected, Result: emptyOutput}
	scan, err = frame.parseScan()
	require.NoError(t, err, "a corrected false alarm without a height is no gap")
	require.Equal(t, executor.VerdictNobodyFound, scan.GetVerdictIgnoringResolution())
}

func TestRowInDoubtLacksTheWarningThatOnlyTheResolutionIsUnknown(t *testing.T) {
	output, err := executor.Execute(t.Context(), executor.KindPerson, sampledata.EmptyImage)
	require.NoError(t, err)
	doubted := Result{Job: &client.Job{State: client.JobSucceeded, Kind: executor.KindPerson, Result: output, Finding: client.FindingNotScanned}}
	require.Contains(t, doubted.GetRow().Result.Warnings, executor.UnknownResolutionText)
	doubted.Correction = &client.Correction{State: client.CorrectionDoubted}
	require.NotContains(t, doubted.GetRow().Result.Warnings, executor.UnknownResolutionText)
}
