package thermal

import (
	"cmp"
	"slices"
)

// MatchSightings maps the index of each sighting of one frame to that of a distinct person, the nearest pairs first.
// computeMismatch returns at most 1 for a possible pair. A sighting without a match has no entry.
func MatchSightings(sightingCount, personCount int, computeMismatch func(sightingIndex, personIndex int) float64) map[int]int {
	type pair struct {
		sightingIndex, personIndex int
		mismatch                   float64
	}
	var pairs []pair
	for sightingIndex := range sightingCount {
		for personIndex := range personCount {
			if mismatch := computeMismatch(sightingIndex, personIndex); mismatch <= 1 {
				pairs = append(pairs, pair{sightingIndex, personIndex, mismatch})
			}
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(a.mismatch, b.mismatch) })
	matches, isTaken := map[int]int{}, map[int]bool{}
	for _, candidate := range pairs {
		if _, isMatched := matches[candidate.sightingIndex]; !isMatched && !isTaken[candidate.personIndex] {
			matches[candidate.sightingIndex], isTaken[candidate.personIndex] = candidate.personIndex, true
		}
	}
	return matches
}
