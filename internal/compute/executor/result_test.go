package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestExternalKindSaysNobodyOnlyByAnExplicitAndConsistentVerdict(t *testing.T) {
	const footprints = `,"footprints":[{"quality":"good","outline":[]}]}`
	for fields, expected := range map[string]Verdict{
		`"detections":[]`: "",
		`"detections":[{"label":"car","confidence":0.93}]`: "",
		`"verdict":"ok","detections":[]`:                   "",
		`"verdict":"nobody_found","detections":[]`:         VerdictNobodyFound,
		`"verdict":"nobody_found","detections":[{}]`:       VerdictPeopleFound,
		`"verdict":"people_found","detections":[]`:         VerdictInconclusive,
		`"verdict":"no_hot_spots","detections":[]`:         VerdictNoHotSpots,
	} {
		result, err := ParseResult("count-boats", []byte("{"+fields+footprints))
		require.Equal(t, []any{expected, expected == ""}, []any{result.Verdict, err != nil}, fields)
		require.Equal(t, expected == VerdictNobodyFound, len(result.Footprints) > 0, fields)
	}
}

func TestKnownIssueFileWithoutAHeightReadsNobodyFound(t *testing.T) {
	knownissue.Expect(t, "a file that does not give its ground resolution reads nobody_found at any height")
	require.NotEqual(t, VerdictNobodyFound, scanFile(t, KindPerson, sampledata.EmptyImage).Verdict)
}

func TestNobodyAtAnUnknownResolutionHasAWarning(t *testing.T) {
	require.Contains(t, scanFile(t, KindPerson, sampledata.EmptyImage).Warnings, UnknownResolutionText)
	for output, expected := range map[string][]string{
		`{"verdict":"nobody_found","detections":[]}`:                    {UnknownResolutionText},
		`{"verdict":"nobody_found","detections":[],"resolution_m":0.1}`: nil,
	} {
		stored, err := ParseResult(KindPerson, []byte(output))
		require.NoError(t, err)
		require.Equal(t, expected, stored.Warnings)
	}
}
