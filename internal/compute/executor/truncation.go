package executor

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// truncateDetections makes r fit MaxDetectionCount and job.MaxOutputBytes. It omits repeated sightings first, then
// footprints, and people last. A result that lacks a person therefore marks no ground as searched.
func (r *Result) truncateDetections() error {
	var encodingErr error
	isTooLarge := func(candidate Result) bool {
		if len(candidate.Detections) > MaxDetectionCount {
			return true
		}
		encoded, err := json.Marshal(candidate)
		encodingErr = cmp.Or(encodingErr, err)
		return len(encoded) > job.MaxOutputBytes
	}
	if !isTooLarge(*r) {
		return encodingErr
	}
	whole, order, personCount := *r, r.rankDetections(), len(r.ListPeople())
	// findLargest sets r to the candidate with the highest count that fits, or else to that of minCount.
	findLargest := func(minCount, maxCount int, buildCandidate func(count int) Result) (isFound bool) {
		extraCount := sort.Search(max(maxCount-minCount, 0), func(extra int) bool { return isTooLarge(buildCandidate(minCount + extra + 1)) })
		*r = buildCandidate(minCount + extraCount)
		return !isTooLarge(*r)
	}
	if findLargest(personCount, min(len(order), MaxDetectionCount), func(count int) Result { return whole.selectDetections(order[:count]) }) {
		return encodingErr
	}
	people := *r
	if findLargest(0, len(people.Footprints), func(count int) Result {
		candidate := people
		candidate.Footprints = people.Footprints[:count] // a frame's worse footprints come first
		return candidate
	}) {
		return encodingErr
	}
	findLargest(min(personCount, 1), min(personCount, MaxDetectionCount), func(count int) Result {
		candidate := whole.selectDetections(order[:count])
		warning := fmt.Sprintf("only the %d most confident detections of %d are listed, shared evenly among the frames, so no ground counts as searched", count, personCount)
		candidate.Footprints, candidate.Warnings = nil, append([]string{warning}, whole.Warnings...)
		return candidate
	})
	return encodingErr
}

// rankDetections returns the indexes of r.Detections in the order in which they are kept: people before repeats, and
// within either group the best of each frame before the second best of any.
func (r Result) rankDetections() []int {
	order, ranks, countsByFrame := make([]int, len(r.Detections)), make([]int, len(r.Detections)), map[int]int{}
	for _, isRepeat := range []bool{false, true} {
		for index, detection := range r.Detections {
			if detection.IsRepeat != isRepeat {
				continue
			}
			order[index], ranks[index] = index, countsByFrame[detection.Frame]
			countsByFrame[detection.Frame]++
			if isRepeat {
				ranks[index] += len(ranks)
			}
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	return order
}

// selectDetections returns r with only the detections at indexes. A frame that has lost all of its detections loses its
// footprints too, which would claim that nobody is there.
func (r Result) selectDetections(indexes []int) Result {
	selected, isFrameEmptied := r, map[int]bool{}
	for _, detection := range r.Detections {
		isFrameEmptied[detection.Frame] = true
	}
	selected.Detections = make([]thermal.Detection, 0, len(indexes))
	for _, index := range slices.Sorted(slices.Values(indexes)) {
		selected.Detections, isFrameEmptied[r.Detections[index].Frame] = append(selected.Detections, r.Detections[index]), false
	}
	selected.Footprints = slices.DeleteFunc(slices.Clone(r.Footprints), func(footprint Footprint) bool { return isFrameEmptied[footprint.Frame] })
	return selected
}
