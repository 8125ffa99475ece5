package camera

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
)

// The values of Mount.GimbalAngles.
const anglesFromHorizon, anglesFromAirframe = "horizon", "airframe"

const (
	radiansPerDegree = math.Pi / 180
	// The uncertainty of every position covers these errors of a direction.
	minNotableLean, minNotableHeadingError = 1 * radiansPerDegree, 5 * radiansPerDegree

	reasonGimbalFrame   = "the gimbal's angles may count from the leaning airframe, as a servo gimbal's do; set camera_mount.gimbal_angles"
	reasonStalePosition = "the autopilot's position messages were missing, so the position is extrapolated"
	reasonGimbalHeading = "the gimbal and the autopilot disagree on the aircraft's heading"
)

// Mount describes what neither the camera's files nor its MAVLink messages say.
type Mount struct {
	HorizontalFOVDegrees float64 `yaml:"horizontal_fov_degrees"`
	// The angles of a camera without a gimbal are relative to the airframe. A pitch of -90 looks straight down.
	PitchDegrees *float64 `yaml:"pitch_degrees"`
	YawDegrees   float64  `yaml:"yaw_degrees"`
	// DelayMS is the time from an exposure to its file or frame, or nil if it is unknown.
	DelayMS *int `yaml:"delay_ms"`
	// GimbalAngles says from where the pitch and roll that the autopilot reports for its gimbal count, or is empty if that is unknown.
	GimbalAngles string `yaml:"gimbal_angles"`
}

// Validate reports an out-of-range value.
func (m Mount) Validate() error {
	switch {
	case !(m.HorizontalFOVDegrees >= 0 && m.HorizontalFOVDegrees <= 170):
		return fmt.Errorf("camera_mount.horizontal_fov_degrees is %v, expected more than 0 and at most 170", m.HorizontalFOVDegrees)
	case m.PitchDegrees != nil && !(*m.PitchDegrees >= -90 && *m.PitchDegrees <= 0):
		return fmt.Errorf("camera_mount.pitch_degrees is %v, expected -90 (straight down) to 0 (forward)", *m.PitchDegrees)
	case !(math.Abs(m.YawDegrees) <= 360):
		return fmt.Errorf("camera_mount.yaw_degrees is %v, expected -360 to 360", m.YawDegrees)
	case m.DelayMS != nil && (*m.DelayMS < 0 || *m.DelayMS > 60_000):
		return fmt.Errorf("camera_mount.delay_ms is %d, expected 0 to 60000", *m.DelayMS)
	case m.GimbalAngles != "" && m.GimbalAngles != anglesFromHorizon && m.GimbalAngles != anglesFromAirframe:
		return fmt.Errorf("camera_mount.gimbal_angles is %q, expected %s or %s", m.GimbalAngles, anglesFromHorizon, anglesFromAirframe)
	}
	return nil
}

// IsFixed reports whether the camera is fixed to the airframe. Any gimbal then carries another camera.
func (m Mount) IsFixed() bool { return m.PitchDegrees != nil }

func (m Mount) getCaptureTime(deliveredAt time.Time) time.Time {
	return deliveredAt.Add(-time.Duration(*cmp.Or(m.DelayMS, new(0))) * time.Millisecond)
}

// computeCamera returns a camera without a Pose if its angles would be a guess.
func (m Mount) computeCamera(position thermal.Position, vehicle autopilot.Pose) thermal.Camera {
	camera := thermal.Camera{Position: position, HeightM: vehicle.HeightM}
	camera.SetGPSAccuracy(vehicle.GPSAccuracyM)
	if camera.PositionErrorM += vehicle.ExtrapolationErrorM; vehicle.ExtrapolationErrorM >= minNotableErrorM {
		camera.AddReason(reasonStalePosition)
	}
	if fovDegrees := cmp.Or(m.HorizontalFOVDegrees, vehicle.HorizontalFOVDegrees); fovDegrees > 0 {
		camera.FocalLength = thermal.ComputeFocalLength(fovDegrees)
	}
	switch {
	case m.IsFixed() && vehicle.Attitude != nil:
		camera.Pose = convertRotation(vehicle.Attitude.Compose(geo.NewRotation(m.YawDegrees*radiansPerDegree, *m.PitchDegrees*radiansPerDegree, 0)))
	case m.IsFixed() || vehicle.Gimbal == nil:
	case m.GimbalAngles == anglesFromAirframe:
		if vehicle.GimbalOnAirframe != nil {
			camera.Pose = convertRotation(*vehicle.GimbalOnAirframe)
		}
	default:
		camera.Pose = convertRotation(*vehicle.Gimbal)
		if other := vehicle.GimbalOnAirframe; other != nil && m.GimbalAngles == "" && !vehicle.IsGimbalFrameKnown && other.MeasureAngle(*vehicle.Gimbal) > minNotableLean {
			camera.AddOtherPose(*convertRotation(*other), reasonGimbalFrame)
		}
		if other := vehicle.GimbalByOtherHeading; other != nil && other.MeasureAngle(*vehicle.Gimbal) > minNotableHeadingError {
			camera.AddOtherPose(*convertRotation(*other), reasonGimbalHeading)
		}
	}
	return camera
}

func convertRotation(rotation geo.Rotation) *thermal.Pose {
	yaw, pitch, roll := rotation.GetAngles()
	return &thermal.Pose{Yaw: yaw / radiansPerDegree, Pitch: pitch / radiansPerDegree, Roll: roll / radiansPerDegree}
}
