package thermal

import (
	"cmp"
	"slices"
)

// Detection is a box in pixels from the top left corner. XMax and YMax are exclusive.
type Detection struct {
	XMin       float64 `json:"x_min"`
	YMin       float64 `json:"y_min"`
	XMax       float64 `json:"x_max"`
	YMax       float64 `json:"y_max"`
	Confidence float64 `json:"confidence"`
	// Probability is the calibrated chance that the box shows a person. It is zero if the detector has no calibration.
	Probability float64 `json:"probability,omitempty"`
	// Frame is the index of the frame in a file that has several.
	Frame int `json:"frame,omitempty"`
	// Position is nil unless the file gives the camera's pose and optics, or a laser-ranged target.
	Position *GroundPosition `json:"position,omitempty"`
	// Camera is the camera's position in that frame. It is set only in a file with several frames, and only if Position is nil.
	Camera *Position `json:"camera,omitempty"`
	// IsRepeat reports that a more confident detection in another frame has the same person's ground position.
	IsRepeat bool `json:"repeat,omitempty"`
	// Track is set only in the result of a whole video.
	Track *Track `json:"track,omitempty"`
}

// Track describes the sightings of one object in a video. Its times are seconds from the video's start.
type Track struct {
	FirstS        float64 `json:"first_s"`
	LastS         float64 `json:"last_s"`
	SightingCount int     `json:"sighting_count"`
	// BestS and Camera are those of the most confident sighting.
	BestS  float64   `json:"best_s"`
	Camera *Position `json:"camera,omitempty"`
}

// GroundPosition is where a detected object lies, in WGS 84 degrees.
type GroundPosition struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
	// UncertaintyM is the radius in meters within which the object is expected.
	UncertaintyM float64 `json:"uncertainty_m"`
}

// GetIoU returns the area of the intersection of d and other, divided by the area of their union.
func (d Detection) GetIoU(other Detection) float64 {
	width := min(d.XMax, other.XMax) - max(d.XMin, other.XMin)
	height := min(d.YMax, other.YMax) - max(d.YMin, other.YMin)
	if width <= 0 || height <= 0 {
		return 0
	}
	return width * height / (d.getArea() + other.getArea() - width*height)
}

func (d Detection) getArea() float64 { return (d.XMax - d.XMin) * (d.YMax - d.YMin) }

// SortByConfidence sorts detections stably, the most confident first.
func SortByConfidence(detections []Detection) {
	slices.SortStableFunc(detections, func(a, b Detection) int { return cmp.Compare(b.Confidence, a.Confidence) })
}
