package executor

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// ListPeople returns the most confident detection of each person.
func (r Result) ListPeople() []thermal.Detection {
	return slices.DeleteFunc(slices.Clone(r.Detections), func(detection thermal.Detection) bool { return detection.IsRepeat })
}

// GetCamera returns the camera's position in the frame of detection, which has no ground position, or nil if that is unknown.
func (r Result) GetCamera(detection thermal.Detection) *thermal.Position {
	switch {
	case detection.Track != nil:
		return detection.Track.Camera
	case detection.Camera == nil && detection.Frame == r.Detections[0].Frame:
		return r.Position
	}
	return detection.Camera
}

// markRepeats sets IsRepeat on all but the most confident detection of each person. It matches ground positions as a
// video's tracker does. r.Detections must be sorted by confidence.
func (r *Result) markRepeats() {
	type sighting struct {
		geo.Point
		uncertaintyM float64
		index        int // in r.Detections; that of a person is the lowest of its sightings
	}
	var origin *geo.Origin
	sightingsByFrame := make([][]sighting, max(r.FrameCount, 1))
	for index, detection := range r.Detections {
		if position := detection.Position; position != nil {
			if origin == nil {
				origin = &geo.Origin{Latitude: position.Latitude, Longitude: position.Longitude}
			}
			seen := sighting{origin.Project(position.Latitude, position.Longitude), position.UncertaintyM, index}
			sightingsByFrame[detection.Frame] = append(sightingsByFrame[detection.Frame], seen)
		}
	}
	var people []*sighting // each at its first position, so that a chain of matches cannot drift
	for _, sightings := range sightingsByFrame {
		if len(sightings) == 0 {
			continue
		}
		center, radiusM := sightings[0].Point, 0.0
		for _, seen := range sightings {
			radiusM = max(radiusM, seen.Distance(center))
		}
		nearby := slices.DeleteFunc(slices.Clone(people), func(person *sighting) bool { return person.Distance(center) > radiusM+thermal.MaxMatchDistanceM })
		matches := thermal.MatchSightings(len(sightings), len(nearby), func(sightingIndex, personIndex int) float64 {
			seen, person := sightings[sightingIndex], nearby[personIndex]
			return seen.Distance(person.Point) / thermal.GetMatchDistance(seen.uncertaintyM, person.uncertaintyM)
		})
		for sightingIndex, seen := range sightings {
			if personIndex, isMatched := matches[sightingIndex]; isMatched {
				person := nearby[personIndex]
				r.Detections[max(person.index, seen.index)].IsRepeat, person.index = true, min(person.index, seen.index)
			} else {
				people = append(people, &seen)
			}
		}
	}
}
