package fold

import (
	"math"
	"slices"
)

// A detection that recurs in another frame of its pass ranks as if its odds were recurrenceOddsRatio times as high.
// A warm object recurs too, so the rank stays below every likely finding. journal/recurrence.md has the measurements.
const (
	recurrenceOddsRatio = 1.5
	maxRecurrenceRank   = AlarmProbability - 0.001
)

// getRank returns the person's position in the order of review, which is at least GetProbability.
func (p DistinctPerson) getRank() float64 {
	probability := p.GetProbability()
	if probability >= maxRecurrenceRank || !p.isRecurring() {
		return probability
	}
	raised := recurrenceOddsRatio * probability / (recurrenceOddsRatio*probability + 1 - probability)
	return min(math.Round(1000*raised)/1000, maxRecurrenceRank)
}

// isRecurring reports whether two different frames of one pass show the person.
func (p DistinctPerson) isRecurring() bool {
	for index, detected := range p.Detections {
		if slices.ContainsFunc(p.Detections[:index], func(other Detection) bool { return detected.Sighting.isNeighboringFrame(other.Sighting) }) {
			return true
		}
	}
	return false
}

// isNeighboringFrame reports whether two sightings are different images of one pass. A different digest is not
// sufficient, because a copy may have been compressed again.
func (s *Sighting) isNeighboringFrame(other *Sighting) bool {
	if s.ImageDigest != "" && s.ImageDigest == other.ImageDigest {
		return false
	}
	isAnotherTime := !s.CapturedAt.IsZero() && !other.CapturedAt.IsZero() && !s.CapturedAt.Equal(other.CapturedAt)
	if s.CameraTime != "" && other.CameraTime != "" {
		isAnotherTime = s.CameraTime != other.CameraTime
	}
	return isAnotherTime && s.isSameView(*other)
}
