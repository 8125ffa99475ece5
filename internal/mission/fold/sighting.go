package fold

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	// AlarmProbability is the probability from which a survivor incident is announced.
	AlarmProbability = executor.AlarmProbability
	// independenceInterval is the time between two images of one handheld from which they are separate views.
	independenceInterval = 30 * time.Second
	cameraTimeLayout     = "2006-01-02T15:04:05"
)

// Sighting is one survivor report.
type Sighting struct {
	Sender
	JobID               string           `json:"job_id"`
	Kind                string           `json:"kind,omitempty"` // of the job
	ImageName           string           `json:"image_name,omitempty"`
	Batch               string           `json:"batch,omitempty"`
	DetectionCount      int              `json:"detection_count"`
	Confidence          float64          `json:"confidence"`
	Position            *client.Position `json:"position,omitempty"`
	PositionSource      string           `json:"position_source,omitempty"`
	Warnings            []string         `json:"warnings,omitempty"`
	People              []Person         `json:"people"`
	ThumbnailAttachment string           `json:"thumbnail_attachment,omitempty"`
	CropsAttachment     string           `json:"crops_attachment,omitempty"`
	CropCount           int              `json:"crop_count,omitempty"`
	CapturedAt          time.Time        `json:"captured_at,omitzero"`
	CameraTime          string           `json:"camera_time,omitempty"`
	ImageDigest         string           `json:"image_digest,omitempty"`
	SentAt              time.Time        `json:"sent_at"`
	WithdrawnAt         time.Time        `json:"withdrawn_at,omitzero"`
}

// Person is one detection of a sighting.
type Person struct {
	Confidence  float64          `json:"confidence"`
	Probability float64          `json:"probability,omitempty"`
	Frame       int              `json:"frame,omitempty"`
	Position    *client.Position `json:"position,omitempty"` // on the ground
	Camera      *client.Position `json:"camera,omitempty"`   // see client.Person
	Picture     string           `json:"picture,omitempty"`  // the ID of a crop that came within the report
}

func (p Person) getProbability() float64 { return min(max(0, cmp.Or(p.Probability, p.Confidence)), 1) }

func (s Sighting) isWithdrawn() bool { return !s.WithdrawnAt.IsZero() }

// isSameView reports whether two sightings are one image, or belong to one pass of one handheld's camera.
func (s Sighting) isSameView(other Sighting) bool {
	if s.ImageDigest != "" && s.ImageDigest == other.ImageDigest {
		return true
	}
	first, firstErr := time.Parse(cameraTimeLayout, s.CameraTime)
	second, secondErr := time.Parse(cameraTimeLayout, other.CameraTime)
	if firstErr == nil && secondErr == nil { // a copy may have been compressed again
		s.CapturedAt, other.CapturedAt = first, second
	}
	if s.CapturedAt.IsZero() || other.CapturedAt.IsZero() {
		return s.ImageName != "" && s.ImageName == other.ImageName || s.SenderID == other.SenderID && s.SentAt.Sub(other.SentAt).Abs() < independenceInterval
	}
	return s.CapturedAt.Equal(other.CapturedAt) || s.SenderID == other.SenderID && s.CapturedAt.Sub(other.CapturedAt).Abs() < independenceInterval
}

// GroundPoint is a person's position in a plane, in metres.
type GroundPoint struct {
	geo.Point
	UncertaintyM float64
}

// NewGroundPoint projects position.
func NewGroundPoint(origin geo.Origin, position *client.Position) GroundPoint {
	return GroundPoint{origin.Project(position.Latitude, position.Longitude), position.UncertaintyM}
}

// CanMatch reports whether two detections may be of one person.
func (p GroundPoint) CanMatch(other GroundPoint) bool {
	return p.Distance(other.Point) <= thermal.GetMatchDistance(p.UncertaintyM, other.UncertaintyM)
}

// Detection is a person in one sighting.
type Detection struct {
	Person
	Sighting *Sighting
}

// DistinctPerson is one person with every detection of that person.
type DistinctPerson struct {
	Position   *client.Position // of the first detection, so that a chain of matches cannot drift; nil if it has none
	Detections []Detection
}

// GetBestPosition returns the person's ground position, or else that of the camera in the person's own frame, or else
// that of the sender. It never returns the position of another person or frame.
func (p DistinctPerson) GetBestPosition() (position *client.Position, source string) {
	first, seen := p.Detections[0], p.Detections[0].Sighting
	switch {
	case p.Position != nil:
		return p.Position, client.PositionSourceGround
	case first.Camera != nil:
		return first.Camera, client.PositionSourceImage
	case seen.PositionSource == client.PositionSourceGround, seen.PositionSource == client.PositionSourceImage && first.Frame != seen.People[0].Frame:
		return nil, ""
	}
	return seen.Position, seen.PositionSource
}

// GetProbability combines the best detection of each independent view. A warm object misleads the detector
// in every view, so each further view has half the weight of the previous one: any number of views is worth
// less than two fully independent ones.
func (p DistinctPerson) GetProbability() float64 {
	detections := slices.SortedStableFunc(slices.Values(p.Detections), func(a, b Detection) int { return cmp.Compare(b.getProbability(), a.getProbability()) })
	var views []Sighting
	missProbability, weight := 1.0, 1.0
	for _, detected := range detections {
		copies := p.listCopies(detected.Sighting)
		if !slices.ContainsFunc(copies, func(seen Sighting) bool { return slices.ContainsFunc(views, seen.isSameView) }) {
			views = append(views, copies...)
			missProbability, weight = missProbability*math.Pow(1-detected.getProbability(), weight), weight/2
		}
	}
	return math.Round(1000*(1-missProbability)) / 1000
}

// listCopies returns seen and the other sightings of its image. Each may link it to another handheld's images of its pass.
func (p DistinctPerson) listCopies(seen *Sighting) (copies []Sighting) {
	for _, other := range p.Detections {
		if other.Sighting == seen || seen.ImageDigest != "" && other.Sighting.ImageDigest == seen.ImageDigest {
			copies = append(copies, *other.Sighting)
		}
	}
	return copies
}

// listPeople returns the distinct people that have a ground position. The people of one sighting are distinct.
func listPeople(sightings []Sighting) (people []DistinctPerson) {
	var origin geo.Origin
	var points []GroundPoint // of people
	for sightingIndex := range sightings {
		seen := &sightings[sightingIndex]
		for _, detected := range seen.People {
			if seen.isWithdrawn() || detected.Position == nil {
				continue
			}
			if len(people) == 0 {
				origin = geo.Origin{Latitude: detected.Position.Latitude, Longitude: detected.Position.Longitude}
			}
			point, nearest, nearestM := NewGroundPoint(origin, detected.Position), len(people), math.Inf(1)
			for index, candidate := range points {
				if distanceM := point.Distance(candidate.Point); distanceM < nearestM && point.CanMatch(candidate) && getLast(people[index].Detections).Sighting != seen {
					nearest, nearestM = index, distanceM
				}
			}
			if nearest == len(people) {
				people, points = append(people, DistinctPerson{Position: detected.Position}), append(points, point)
			}
			people[nearest].Detections = append(people[nearest].Detections, Detection{detected, seen})
		}
	}
	return people
}

// ListPeople returns the distinct people of the valid sightings. Each detection without a ground position is one.
func (i *Incident) ListPeople() []DistinctPerson {
	return listAllPeople(i.ListValidSightings())
}

func listAllPeople(valid []Sighting) []DistinctPerson {
	valid = omitRepeatedImages(valid)
	people := listPeople(valid)
	for index, seen := range valid {
		for _, detected := range seen.People {
			if detected.Position == nil {
				people = append(people, DistinctPerson{Detections: []Detection{{detected, &valid[index]}}})
			}
		}
	}
	return people
}

// countPeople returns the number of distinct people, which is at least that of any valid report.
func countPeople(sightings []Sighting) int {
	sightings = omitRepeatedImages(slices.DeleteFunc(slices.Clone(sightings), Sighting.isWithdrawn))
	count := len(listPeople(sightings))
	for _, seen := range sightings {
		count = max(count, seen.DetectionCount)
	}
	return count
}

// ListValidSightings returns the sightings that are not withdrawn.
func (i *Incident) ListValidSightings() []Sighting {
	return slices.DeleteFunc(slices.Clone(i.Sightings), Sighting.isWithdrawn)
}

// locateSightings returns the most precise position of the most probable person, and the sighting that gives it.
// The people at assigned, if any, come first, so that no further person draws an assignee away. Without a person
// on the ground, it is that of the first sighting.
func locateSightings(sightings []Sighting, assigned *client.Position) (position *client.Position, source *Sighting) {
	getUncertainty := func(seen Sighting) float64 {
		if seen.PositionSource != client.PositionSourceGround || seen.Position == nil {
			return math.Inf(1)
		}
		return seen.Position.UncertaintyM
	}
	best, people := slices.MinFunc(sightings, func(a, b Sighting) int { return cmp.Compare(getUncertainty(a), getUncertainty(b)) }), listPeople(sightings)
	if len(people) == 0 || math.IsInf(getUncertainty(best), 1) {
		return best.Position, &best
	}
	if assigned != nil {
		origin := geo.Origin{Latitude: assigned.Latitude, Longitude: assigned.Longitude}
		isAssigned := func(detected Detection) bool {
			return NewGroundPoint(origin, assigned).CanMatch(NewGroundPoint(origin, detected.Position))
		}
		if matches := slices.DeleteFunc(slices.Clone(people), func(p DistinctPerson) bool { return !slices.ContainsFunc(p.Detections, isAssigned) }); len(matches) > 0 {
			people = matches
		}
	}
	person := slices.MaxFunc(people, func(a, b DistinctPerson) int { return cmp.Compare(a.GetProbability(), b.GetProbability()) })
	detected := slices.MinFunc(person.Detections, func(a, b Detection) int { return cmp.Compare(a.Position.UncertaintyM, b.Position.UncertaintyM) })
	best = *detected.Sighting
	best.PositionSource = client.PositionSourceGround
	return detected.Position, &best
}

// GetThumbnail returns either the attachment or the Person.Picture of the incident's first picture.
func (i *Incident) GetThumbnail() (attachment, pictureID string) {
	if i.Kind == KindMessage && i.HasThumbnail {
		return "", i.ID
	}
	for _, seen := range i.Sightings {
		if seen.ThumbnailAttachment != "" {
			return seen.ThumbnailAttachment, ""
		}
		for _, detected := range seen.People {
			if detected.Picture != "" {
				return "", detected.Picture
			}
		}
	}
	return "", ""
}

// GetBatchID returns the sender and the label of the batch that has all of the incident's sightings. It is empty
// for an incident that is assigned or confirmed, which must not be hidden in a batch or closed with it.
func (i *Incident) GetBatchID() string {
	latest := getLast(i.Sightings)
	isOther := func(seen Sighting) bool { return seen.Address != latest.Address || seen.Batch != latest.Batch }
	if latest.Batch == "" || i.Assignee != "" || i.Verdict == client.VerdictPerson || slices.ContainsFunc(i.Sightings, isOther) {
		return ""
	}
	return latest.Address + "/" + latest.Batch
}

func (s Sighting) hasGroundPosition() bool {
	return slices.ContainsFunc(s.People, func(detected Person) bool { return detected.Position != nil })
}

// omitRepeatedImages keeps one sighting of each image, so that its people count once: that with ground positions,
// then that with more people, and then the later one. Those that agree on the ground stay, since each links its views,
// and so does one with a likelier person that the other may lack.
func omitRepeatedImages(sightings []Sighting) []Sighting {
	isBetter := func(index, otherIndex int) bool {
		seen, other := sightings[index], sightings[otherIndex]
		if seen.hasGroundPosition() != other.hasGroundPosition() {
			return seen.hasGroundPosition()
		}
		return cmp.Or(cmp.Compare(seen.DetectionCount, other.DetectionCount), cmp.Compare(index, otherIndex)) > 0
	}
	var kept []Sighting
	for index, seen := range sightings {
		isRepeated := false
		for otherIndex, other := range sightings {
			isRepeated = isRepeated || seen.ImageDigest != "" && other.ImageDigest == seen.ImageDigest && isBetter(otherIndex, index) && !seen.addsLikelierPerson(other) &&
				(!seen.hasGroundPosition() || len(listPeople([]Sighting{other, seen})) > len(other.People))
		}
		if !isRepeated {
			kept = append(kept, seen)
		}
	}
	return kept
}

// summarizeSightings derives the incident's fields from sightings, which are not withdrawn and in the order of the fold.
func (i *Incident) summarizeSightings(sightings []Sighting) {
	position, best := locateSightings(omitRepeatedImages(sightings), i.AssignedPosition)
	i.Position, i.PositionSource, i.JobID, i.Name, i.DetectionCount = position, best.PositionSource, best.JobID, best.ImageName, countPeople(sightings)
	for _, seen := range sightings {
		i.Confidence, i.Warnings = max(i.Confidence, seen.Confidence), getUnion(i.Warnings, seen.Warnings)
	}
	for _, person := range listAllPeople(sightings) {
		i.Probability, i.Rank = max(i.Probability, person.GetProbability()), max(i.Rank, person.getRank())
	}
	if i.Rank == i.Probability {
		i.Rank = 0
	}
}
