package person

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func createPart(index, count uint8, candidates ...candidate) Part {
	return Part{partHeader{1, index, count}, candidates}
}

func TestMergeAveragesDuplicatesAndDropsContainedBoxesAcrossParts(t *testing.T) {
	best, duplicate, neighbor := candidate{32, 0, 0, 40, 80}, candidate{16, 4, 0, 44, 80}, candidate{0, 28, 0, 68, 80}
	legs := candidate{8, 4, 50, 24, 80}
	merged, err := Merge([]Part{createPart(1, 2, duplicate, legs, neighbor), createPart(0, 2, best)})
	require.NoError(t, err)
	require.Len(t, merged, 2)
	require.InDelta(t, 0.8808, merged[0].Confidence, 1e-4)
	require.Equal(t, 0.5, merged[0].XMin)
	expected := neighbor.getDetection()
	expected.Probability = calibrateConfidence(expected.Confidence)
	require.Equal(t, expected, merged[1])
}

func TestMergeRejectsAnIncompleteOrMixedSet(t *testing.T) {
	otherNetwork := createPart(1, 2)
	otherNetwork.header.NetworkChecksum++
	for name, parts := range map[string][]Part{
		"empty": nil, "missing": {createPart(0, 2)}, "duplicate": {createPart(0, 2), createPart(0, 2)},
		"out of range": {createPart(0, 2), createPart(2, 2)}, "other network": {createPart(0, 2), otherNetwork},
	} {
		_, err := Merge(parts)
		require.Error(t, err, name)
	}
}

func TestUnmarshalBinaryRejectsInvalidLengths(t *testing.T) {
	for _, length := range []int{0, partHeaderBytes + 1, MaxPartBytes + candidateBytes} {
		require.ErrorContains(t, new(Part).UnmarshalBinary(make([]byte, length)), "invalid length")
	}
}
