package thermal

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// Position is a WGS 84 coordinate in degrees.
type Position struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
}

// Camera is what a file says about the taking of a frame.
type Camera struct {
	Position
	// PositionErrorM is an error of Position beyond that of GPS, such as the speed times an error of timing.
	PositionErrorM float64 `json:"position_error_m,omitempty"`
	// TimingErrorM is the part of PositionErrorM that comes from an unknown delay. Only the drone that has measured it knows it.
	TimingErrorM float64 `json:"-"`
	// Pose is nil if the file has no gimbal angles.
	Pose *Pose `json:"pose,omitempty"`
	// OtherPoses holds the directions that the inputs allow besides Pose. A position's uncertainty covers each.
	OtherPoses []Pose `json:"other_poses,omitempty"`
	// Unverified names the inputs that are unchecked or contradict each other, and that PositionErrorM or OtherPoses therefore cover.
	Unverified []string `json:"unverified,omitempty"`
	// HeightM is above the takeoff point, negative below it, or zero if unknown.
	HeightM float64 `json:"height_m,omitempty"`
	// FocalLength is in widths of the frame, or zero if unknown.
	FocalLength float64 `json:"focal_length,omitempty"`
	// MinFocalLength, unless zero, is that of a wider view that the lens may have had during a zoom. It gives the resolution.
	MinFocalLength float64 `json:"min_focal_length,omitempty"`
	// IsZoomed reports a digital zoom, which cameras do not reflect in the focal length consistently.
	IsZoomed bool `json:"zoomed,omitempty"`
	// PictureZoom is the factor of that zoom, if it has enlarged the frame's pixels. Sensor counts are never zoomed.
	PictureZoom float64 `json:"picture_zoom,omitempty"`
	// Target is the laser-ranged point at the frame's center, or nil.
	Target *Target `json:"target,omitempty"`
}

// Pose holds the gimbal's angles in degrees. They rotate north-east-down axes in the order yaw, pitch, roll.
type Pose struct {
	Yaw   float64 `json:"yaw"`
	Pitch float64 `json:"pitch"`
	Roll  float64 `json:"roll"`
}

// Target is a measurement of a laser rangefinder. That of a Frame.UnlocatedCamera may have a zero Position.
type Target struct {
	Position
	DistanceM float64 `json:"distance_m"`
}

const (
	// minFocalLength and maxFocalLength, in frame widths, give 157 and 0.3 degrees across.
	minFocalLength, maxFocalLength = 0.1, 200
	maxHeightM                     = 20_000

	// fullFrameDiagonalMM is that of 36x24 mm, to which an equivalent focal length refers.
	fullFrameDiagonalMM = 43.267
	// flirPixelPitchMM is that of the Zenmuse XT series, which records no equivalent focal length.
	flirPixelPitchMM = 0.017

	// The H20N has two thermal cameras, whose native views it calls 2x and 8x. Its picture is a
	// corrected crop of the counts, and some of its files record the visible lens's focal length.
	modelH20N                           = "ZH20N"
	h20nWideMM, h20nTeleMM, h20nPitchMM = 12, 44.5, 0.012
	h20nTeleZoom                        = 8
)

// poseProperties holds the patterns of the XMP names of a camera's Yaw, Pitch and Roll: DJI's and Autel's,
// Skydio's, Teal's and Parrot's. Camera:Pitch is not read, because vendors disagree on whether 0 is level or down.
var poseProperties = []string{"Gimbal%sDegree", "CameraOrientationNED/%s", "Camera%s", "Camera%sDegree"}

// ComputeFocalLength converts a horizontal field of view to a Camera's FocalLength.
func ComputeFocalLength(fieldOfViewDegrees float64) float64 {
	return 0.5 / math.Tan(fieldOfViewDegrees*math.Pi/360)
}

// ConvertEquivalentFocalLength converts a 35 mm equivalent focal length to a Camera's FocalLength.
func ConvertEquivalentFocalLength(equivalentMM float64, width, height int) float64 {
	return equivalentMM / fullFrameDiagonalMM * math.Hypot(1, float64(height)/float64(width))
}

// Validate checks a camera that does not come from a file. A nil camera is valid.
func (c *Camera) Validate() error {
	switch {
	case c == nil:
		return nil
	case c.Pose != nil && !(max(math.Abs(c.Pose.Yaw), math.Abs(c.Pose.Pitch), math.Abs(c.Pose.Roll)) <= 360):
		return fmt.Errorf("camera pose is %+v, expected angles from -360 to 360 degrees", *c.Pose)
	case !(math.Abs(c.HeightM) <= maxHeightM):
		return fmt.Errorf("camera height is %g m, expected at most %d m from the takeoff point", c.HeightM, maxHeightM)
	case !(c.PositionErrorM >= 0) || math.IsInf(c.PositionErrorM, 1):
		return fmt.Errorf("camera position error is %g m, expected a finite distance", c.PositionErrorM)
	case c.FocalLength != 0 && !isFocalLength(c.FocalLength):
		return fmt.Errorf("camera focal length is %g frame widths, expected %v to %v", c.FocalLength, minFocalLength, maxFocalLength)
	case c.MinFocalLength != 0 && !(c.MinFocalLength >= minFocalLength && c.MinFocalLength <= c.FocalLength):
		return fmt.Errorf("camera minimum focal length is %g frame widths, expected %v to its focal length %g", c.MinFocalLength, minFocalLength, c.FocalLength)
	}
	return geo.ValidateCoordinate(c.Latitude, c.Longitude)
}

func isFocalLength(value float64) bool { return value >= minFocalLength && value <= maxFocalLength }

// FillFrom returns c with each unknown field taken from fallback. Either may be nil.
func (c *Camera) FillFrom(fallback *Camera) *Camera {
	if c == nil || fallback == nil {
		return cmp.Or(c, fallback)
	}
	filled := *c
	if c.Pose == nil && fallback.Pose != nil {
		filled.OtherPoses = fallback.OtherPoses
		filled.adoptErrors(fallback)
	}
	filled.Pose, filled.Target = cmp.Or(c.Pose, fallback.Pose), cmp.Or(c.Target, fallback.Target)
	filled.HeightM, filled.FocalLength = cmp.Or(max(c.HeightM, 0), fallback.HeightM, c.HeightM), cmp.Or(c.FocalLength, fallback.FocalLength)
	if c.FocalLength == 0 {
		filled.MinFocalLength = fallback.MinFocalLength
	}
	return &filled
}

func newPosition(latitude, longitude float64) *Position {
	if !geo.IsPosition(latitude, longitude) {
		return nil
	}
	return &Position{latitude, longitude}
}

func (m *metadata) isPictureCropped() bool {
	return m.getNumber("DigitalZoomRatio") > 1 || m.values["Model"] == modelH20N
}

// getCamera leaves the Position zero.
func (m *metadata) getCamera(frame *Frame) *Camera {
	camera := &Camera{IsZoomed: m.getNumber("DigitalZoomRatio") > 1}
	if camera.IsZoomed && !frame.IsRaw && m.values["Model"] != modelH20N {
		camera.PictureZoom = m.getNumber("DigitalZoomRatio")
	}
	for _, pattern := range poseProperties {
		getAngle := func(name string) float64 { return m.getNumber(fmt.Sprintf(pattern, name)) }
		camera.Pose = cmp.Or(camera.Pose, NewPose(getAngle("Yaw"), getAngle("Pitch"), getAngle("Roll")))
	}
	camera.CheckHeading(m.getNumber("FlightYawDegree", "VehicleOrientationNED/Yaw"))
	if m.values[UnverifiedSubtitlesProperty] != "" {
		camera.AddReason(reasonSubtitles)
	}
	if distanceM := m.getNumber(StaleViewProperty); distanceM > 0 {
		camera.addPositionError(distanceM, reasonStaleView)
	}
	if height := m.getNumber("RelativeAltitude", "AboveGroundAltitude", "CameraPositionFLU/Z"); !math.IsNaN(height) {
		camera.HeightM = height
	}
	if focalLength := m.getFocalLength(frame); isFocalLength(focalLength) {
		camera.FocalLength = focalLength
	}
	target, distance := newPosition(m.getNumber("LRFTargetLat"), m.getNumber("LRFTargetLon")), m.getNumber("LRFTargetDistance")
	if m.values["LRFStatus"] == "Normal" && (target != nil || m.position == nil) && distance > 0 {
		camera.Target = &Target{*cmp.Or(target, &Position{}), distance}
	}
	return camera
}

// getFocalLength returns the focal length in widths of frame, or NaN. Sensor counts are never zoomed.
func (m *metadata) getFocalLength(frame *Frame) float64 {
	const sensorColumns = 640
	model, focalLengthMM, zoom := m.values["Model"], m.getNumber("FocalLength"), m.getNumber("DigitalZoomRatio")
	if model == modelH20N {
		focalLengthMM = h20nWideMM
		if m.getNumber("FocalLength") == h20nTeleMM || zoom >= h20nTeleZoom {
			focalLengthMM = h20nTeleMM
		}
		return focalLengthMM / (h20nPitchMM * sensorColumns)
	}
	if fieldOfView := m.getNumber("CameraHorizontalFOV"); fieldOfView > 0 {
		return ComputeFocalLength(fieldOfView)
	}
	if frame.IsRaw || !(zoom > 1) {
		zoom = 1
	}
	if equivalentMM := m.getNumber("FocalLengthIn35mmFormat"); equivalentMM > 0 {
		return ConvertEquivalentFocalLength(zoom*equivalentMM, frame.Width, frame.Height)
	}
	if m.values["Make"] == "DJI" && (model == "FLIR" || strings.HasPrefix(model, "XT")) && (frame.IsRaw || frame.Width == sensorColumns) {
		return zoom * focalLengthMM / (flirPixelPitchMM * float64(frame.Width))
	}
	return math.NaN()
}
