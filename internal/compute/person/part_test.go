package person

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func createPart(index, count uint8, candidates ...candidate) Part {
	return Part{partHeader{NetworkChecksum: 1, Index: index, Count: count}, candidates}
}

func TestMergeAveragesDuplicatesAndDropsContainedBoxesAcrossParts(t *testing.T) {
	const high, low = neutralRating + ratingScale, neutralRating
	best, duplicate, neighbor := candidate{32, 0, 0, 40, 80, 0, low, 0}, candidate{16, 4, 0, 44, 80, 0, 127, 0}, candidate{0, 28, 0, 68, 80, 0, high, 0}
	legs := candidate{8, 4, 50, 24, 80, 0, low, 0}
	merged, err := Merge([]Part{createPart(1, 2, duplicate, legs, neighbor), createPart(0, 2, best)})
	require.NoError(t, err)
	require.Len(t, merged, 2)
	require.Equal(t, applyLogistic(best.combineLogits()), merged[0].Confidence, "only a part that lacks best rates duplicate")
	require.Equal(t, 0.5, merged[0].XMin)
	require.Equal(t, neighbor.getDetection([]candidate{neighbor}), merged[1])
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
