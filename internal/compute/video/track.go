package video

import (
	"cmp"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// tracker joins the detections of different frames by their ground positions, with the incident log's distance.
type tracker struct {
	origin *geo.Origin
	// best holds the most confident detection of each person.
	best []thermal.Detection
	// anchors holds the first position of each located person, so that a chain of matches cannot drift.
	anchors []anchor
}

type anchor struct {
	geo.Point
	uncertaintyM float64
	personIndex  int
}

// matchDetections maps the indexes of one frame's detections to distinct indexes of best, the nearest pairs first.
func (t *tracker) matchDetections(detections []thermal.Detection) map[int]int {
	type pair struct {
		detectionIndex, personIndex int
		distanceM                   float64
	}
	var pairs []pair
	for index, detection := range detections {
		if detection.Position == nil {
			continue
		}
		point := t.projectPosition(detection.Position)
		for _, known := range t.anchors {
			if math.Abs(known.X-point.X) <= thermal.MaxMatchDistanceM && point.Distance(known.Point) <= thermal.GetMatchDistance(known.uncertaintyM, detection.Position.UncertaintyM) {
				pairs = append(pairs, pair{index, known.personIndex, point.Distance(known.Point)})
			}
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(a.distanceM, b.distanceM) })
	matches, isTaken := map[int]int{}, map[int]bool{}
	for _, candidate := range pairs {
		if _, isMatched := matches[candidate.detectionIndex]; !isMatched && !isTaken[candidate.personIndex] {
			matches[candidate.detectionIndex], isTaken[candidate.personIndex] = candidate.personIndex, true
		}
	}
	return matches
}

func (t *tracker) projectPosition(position *thermal.GroundPosition) geo.Point {
	t.origin = cmp.Or(t.origin, &geo.Origin{Latitude: position.Latitude, Longitude: position.Longitude})
	return t.origin.Project(position.Latitude, position.Longitude)
}

func (t *tracker) addDetections(detections []thermal.Detection, frameIndex int, offsetS float64, camera *thermal.Position) {
	matches := t.matchDetections(detections)
	for index, detection := range detections {
		detection.Frame, detection.Track = frameIndex, &thermal.Track{FirstS: offsetS}
		personIndex, isKnown := matches[index]
		if !isKnown {
			personIndex = len(t.best)
			t.best = append(t.best, detection)
		}
		if !isKnown && detection.Position != nil {
			t.anchors = append(t.anchors, anchor{t.projectPosition(detection.Position), detection.Position.UncertaintyM, personIndex})
		}
		track := t.best[personIndex].Track
		track.LastS, track.SightingCount = offsetS, track.SightingCount+1
		if !isKnown || detection.Confidence > t.best[personIndex].Confidence {
			detection.Track, track.BestS, track.Camera = track, offsetS, camera
			t.best[personIndex] = detection
		}
	}
}

// listDetections returns the most confident first, and never nil.
func (t *tracker) listDetections() []thermal.Detection {
	detections := append([]thermal.Detection{}, t.best...)
	slices.SortStableFunc(detections, func(a, b thermal.Detection) int { return cmp.Compare(b.Confidence, a.Confidence) })
	return detections
}
