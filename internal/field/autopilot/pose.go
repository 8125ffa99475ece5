package autopilot

import (
	"math"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// attitudeTimeout is the age at which the attitude of the vehicle or of its gimbal no longer counts.
const attitudeTimeout = 1500 * time.Millisecond

// Pose is what the vehicle knows about the view of its camera.
type Pose struct {
	// HeightM is above the home position.
	HeightM float64
	// Attitude and Gimbal rotate north-east-down axes. Each is nil if it is unknown.
	Attitude, Gimbal *geo.Rotation
	// HasGimbal reports that a gimbal was ever heard, so that the camera is not fixed to the airframe.
	HasGimbal bool
	// HorizontalFOVDegrees is zero unless a MAVLink camera reports it.
	HorizontalFOVDegrees float64
}

// poseState holds the latest messages of a Pose.
type poseState struct {
	heightM                           float64
	attitude                          *common.MessageAttitude
	gimbal                            *common.MessageGimbalDeviceAttitudeStatus
	fovDegrees                        float64
	attitudeTime, gimbalTime, fovTime time.Duration
}

// handlePayloadMessage processes a message of any component of the vehicle.
func (v *Vehicle) handlePayloadMessage(received message.Message) {
	switch m := received.(type) {
	case *common.MessageGimbalDeviceAttitudeStatus:
		v.pose.gimbal, v.pose.gimbalTime = m, v.clock.Now()
	case *common.MessageCameraFovStatus:
		v.pose.fovDegrees, v.pose.fovTime = float64(m.Hfov), v.clock.Now()
	}
}

// RequestAttitude makes the vehicle request the ATTITUDE messages that GetPose needs.
func (v *Vehicle) RequestAttitude() { v.needsAttitude = true }

// GetPose returns the present pose. It belongs to the position of GetFix.
func (v *Vehicle) GetPose() Pose {
	state, now := &v.pose, v.clock.Now()
	pose := Pose{HeightM: state.heightM, HasGimbal: state.gimbal != nil}
	if now-state.fovTime < staleTimeout && state.fovDegrees > 0 && state.fovDegrees < 180 { // NaN means unknown
		pose.HorizontalFOVDegrees = state.fovDegrees
	}
	if attitude := state.attitude; attitude != nil && now-state.attitudeTime < attitudeTimeout {
		pose.Attitude = validateRotation(geo.NewRotation(float64(attitude.Yaw), float64(attitude.Pitch), float64(attitude.Roll)))
	}
	gimbal := state.gimbal
	if gimbal == nil || now-state.gimbalTime >= attitudeTimeout {
		return pose
	}
	rotation := geo.Rotation{W: float64(gimbal.Q[0]), X: float64(gimbal.Q[1]), Y: float64(gimbal.Q[2]), Z: float64(gimbal.Q[3])}
	if isInEarthFrame(gimbal.Flags) {
		pose.Gimbal = validateRotation(rotation)
	} else if pose.Attitude != nil {
		pose.Gimbal = validateRotation(geo.NewRotation(float64(state.attitude.Yaw), 0, 0).Compose(rotation))
	}
	return pose
}

// isInEarthFrame reports whether a gimbal's yaw counts from north, and not from the vehicle's heading.
func isInEarthFrame(flags common.GIMBAL_DEVICE_FLAGS) bool {
	return flags&common.GIMBAL_DEVICE_FLAGS_YAW_IN_VEHICLE_FRAME == 0 && flags&(common.GIMBAL_DEVICE_FLAGS_YAW_IN_EARTH_FRAME|common.GIMBAL_DEVICE_FLAGS_YAW_LOCK) != 0
}

// validateRotation returns nil for a quaternion that is not of unit length, such as one with NaN.
func validateRotation(r geo.Rotation) *geo.Rotation {
	if math.Abs(r.W*r.W+r.X*r.X+r.Y*r.Y+r.Z*r.Z-1) < 0.01 {
		return &r
	}
	return nil
}
