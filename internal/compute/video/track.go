package video

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// maxViewDistance is the share of the view by which a person may deviate from the shift of the whole picture.
const maxViewDistance = 1.5 / thumbnailSide

// personWidthM is the width of an adult's shoulders.
const personWidthM = 0.5

// tracker joins the detections of different frames: by their ground positions, with the incident log's distance, or
// else by their positions in the view.
type tracker struct {
	origin *geo.Origin
	people []*trackedPerson
}

type trackedPerson struct {
	best thermal.Detection
	// ground is the first position, so that a chain of matches cannot drift. It is nil for a person without one.
	ground       *geo.Point
	uncertaintyM float64
	// view is the expected position in the latest frame, as a share of its size. It is nil if that is unknown.
	view      *geo.Point
	sightings []Sighting
}

// Sighting is a person's detection in the frame at Offset.
type Sighting struct {
	Offset time.Duration
	ground *geo.Point
}

// IsAtPositionOf reports whether two sightings are too close to be two people. A track joins sightings that are much
// further apart. A sighting without a ground position matches only one in its own frame.
func (s Sighting) IsAtPositionOf(other Sighting) bool {
	if s.ground == nil || other.ground == nil {
		return s.Offset == other.Offset
	}
	return s.ground.Distance(*other.ground) <= personWidthM
}

// computeMismatch returns the distance of two sightings as a share of the largest one at which they match.
func (p *trackedPerson) computeMismatch(other *trackedPerson) float64 {
	switch {
	case p.ground != nil && other.ground != nil && math.Abs(p.ground.X-other.ground.X) <= thermal.MaxMatchDistanceM:
		return p.ground.Distance(*other.ground) / thermal.GetMatchDistance(p.uncertaintyM, other.uncertaintyM)
	case p.ground == nil && other.ground == nil && p.view != nil && other.view != nil:
		return p.view.Distance(*other.view) / maxViewDistance
	}
	return math.Inf(1)
}

func (t *tracker) newSighting(detection thermal.Detection, result executor.Result) *trackedPerson {
	center := geo.Point{X: (detection.XMin + detection.XMax) / float64(2*result.Width), Y: (detection.YMin + detection.YMax) / float64(2*result.Height)}
	sighting := &trackedPerson{best: detection, view: &center}
	if position := detection.Position; position != nil {
		t.origin = cmp.Or(t.origin, &geo.Origin{Latitude: position.Latitude, Longitude: position.Longitude})
		sighting.ground, sighting.uncertaintyM = new(t.origin.Project(position.Latitude, position.Longitude)), position.UncertaintyM
	}
	return sighting
}

// shiftView must be called for each frame, before addDetections. A nil shift is an unknown one.
func (t *tracker) shiftView(shift *geo.Point) {
	for _, person := range t.people {
		if view := person.view; shift == nil || view == nil || min(view.X, view.Y) < 0 || max(view.X, view.Y) > 1 {
			person.view = nil
		} else {
			*view = view.Add(*shift)
		}
	}
}

func (t *tracker) addDetections(result executor.Result, frameIndex int, offsetS float64) {
	var sightings []*trackedPerson
	for _, detection := range result.Detections {
		detection.Frame = frameIndex
		detection.Track = &thermal.Track{FirstS: offsetS, LastS: offsetS, SightingCount: 1, BestS: offsetS, Camera: result.Position}
		sightings = append(sightings, t.newSighting(detection, result))
	}
	matches := thermal.MatchSightings(len(sightings), len(t.people), func(sightingIndex, personIndex int) float64 {
		return t.people[personIndex].computeMismatch(sightings[sightingIndex])
	})
	for sightingIndex, sighting := range sightings {
		person := sighting
		if personIndex, isMatched := matches[sightingIndex]; isMatched {
			person = t.people[personIndex]
		}
		person.sightings = append(person.sightings, Sighting{convertSeconds(offsetS), sighting.ground})
		if person == sighting {
			t.people = append(t.people, sighting)
			continue
		}
		earlier := *person.best.Track
		if sighting.best.Confidence > person.best.Confidence {
			person.best = sighting.best
		}
		track := person.best.Track
		person.view, track.FirstS, track.LastS, track.SightingCount = sighting.view, earlier.FirstS, offsetS, earlier.SightingCount+1
	}
}

func (t *tracker) listSightings() (sightingsByPerson [][]Sighting) {
	for _, person := range t.people {
		sightingsByPerson = append(sightingsByPerson, person.sightings)
	}
	return sightingsByPerson
}

// listDetections returns each person's most confident detection, the most confident first, and never nil.
func (t *tracker) listDetections() []thermal.Detection {
	detections := make([]thermal.Detection, len(t.people))
	for index, person := range t.people {
		detections[index] = person.best
	}
	slices.SortStableFunc(detections, func(a, b thermal.Detection) int { return cmp.Compare(b.Confidence, a.Confidence) })
	return detections
}
