package executor

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestExternalKindSaysNobodyOnlyByAnExplicitAndConsistentVerdict(t *testing.T) {
	const footprints = `,"resolution_m":0.1,"footprints":[{"quality":"good","outline":[]}]}`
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

func TestNobodyFoundNeedsAKnownResolution(t *testing.T) {
	result := scanFile(t, KindPerson, sampledata.EmptyImage)
	require.Equal(t, []any{VerdictInconclusive, []string{UnknownResolutionText}}, []any{result.Verdict, result.Warnings})
	require.Equal(t, VerdictNobodyFound, scanFile(t, KindPerson, sampledata.EmptyAerialImage).Verdict)
	require.Equal(t, VerdictInconclusive, scanFile(t, KindPerson, slices.Concat(sampledata.EmptyAerialImage, sampledata.EmptyImage)).Verdict)
	for _, kind := range []string{KindPerson, "external"} {
		for output, expected := range map[string][]any{
			`{"verdict":"nobody_found","detections":[]}`:                    {VerdictInconclusive, []string{UnknownResolutionText}},
			`{"verdict":"nobody_found","detections":[],"resolution_m":0.1}`: {VerdictNobodyFound, []string(nil)},
		} {
			stored, err := ParseResult(kind, []byte(output))
			require.NoError(t, err)
			require.Equal(t, expected, []any{stored.Verdict, stored.Warnings})
		}
	}
}

func TestExternalNobodyAtAnUnknownResolutionSearchesNoGround(t *testing.T) {
	for fields, expectedCount := range map[string]int{``: 0, `"resolution_m":0.1,`: 1} {
		result, err := ParseResult("external", []byte(`{`+fields+`"verdict":"nobody_found","detections":[],"footprints":[{"quality":"good","outline":[]}]}`))
		require.NoError(t, err)
		require.Len(t, result.Footprints, expectedCount, fields)
	}
}
