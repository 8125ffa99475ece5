package autopilot

import (
	"cmp"
	"math"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	// attitudeTimeout is the age at which the attitude of the vehicle or of its gimbal no longer counts.
	attitudeTimeout = 1500 * time.Millisecond
	// maxGimbalDifference is the angle within which two reports may be of one gimbal, as its own and its autopilot's are.
	maxGimbalDifference = 3 * math.Pi / 180
	// maxUnmeasuredDelay is assumed for a link whose round trip is unknown, because timestamps show no delay that exists from the start.
	maxUnmeasuredDelay = 3 * time.Second
	// maxAccelerationMPS2 is that of a multicopter that leans by 45 degrees.
	maxAccelerationMPS2 = 9.81
	// maxRegularFixAge is the age of a position up to which the error of GPS covers that of its extrapolation.
	maxRegularFixAge = time.Second
	// gimbalFailures are the flags with which a gimbal's angles mean nothing. The others report a limit of its range, or a missing manager.
	gimbalFailures = common.GIMBAL_DEVICE_ERROR_FLAGS_ENCODER_ERROR | common.GIMBAL_DEVICE_ERROR_FLAGS_POWER_ERROR | common.GIMBAL_DEVICE_ERROR_FLAGS_MOTOR_ERROR |
		common.GIMBAL_DEVICE_ERROR_FLAGS_SOFTWARE_ERROR | common.GIMBAL_DEVICE_ERROR_FLAGS_COMMS_ERROR | common.GIMBAL_DEVICE_ERROR_FLAGS_CALIBRATION_RUNNING
)

// Pose is what the vehicle knows about the view of its camera.
type Pose struct {
	// HeightM is above the home position.
	HeightM float64
	// Attitude and Gimbal rotate north-east-down axes. Each is nil if it is unknown, as Gimbal is among several that disagree.
	Attitude, Gimbal *geo.Rotation
	// GimbalOnAirframe is Gimbal if its pitch and roll count from the airframe, and not from the horizon. It is nil without Attitude.
	GimbalOnAirframe *geo.Rotation
	// IsGimbalFrameKnown is set if a gimbal's own component says that they count from the horizon. ArduPilot says so of servo angles too.
	IsGimbalFrameKnown bool
	// GimbalByOtherHeading is Gimbal by the other one of the vehicle's and the gimbal's estimates of the heading, or nil.
	GimbalByOtherHeading *geo.Rotation
	// GPSAccuracyM is the receiver's own estimate of one standard deviation, or zero.
	GPSAccuracyM float64
	// ExtrapolationErrorM bounds how far an acceleration since the latest position message has moved the vehicle from GetFix.
	ExtrapolationErrorM float64
	// SpeedMPS is over the ground.
	SpeedMPS float64
	// Delay is the longest time that one of the pose's messages may have taken to arrive.
	Delay time.Duration
	// IsDelayUnmeasured is set if Delay includes an assumption, because the autopilot has answered no TIMESYNC.
	IsDelayUnmeasured bool
	// Age is the time since the arrival of the oldest message behind Attitude and Gimbal.
	Age time.Duration
	// HorizontalFOVDegrees is zero unless a MAVLink camera reports it, and no other reports another.
	HorizontalFOVDegrees float64
	// FOVAge is the time since the arrival of the oldest message behind HorizontalFOVDegrees.
	FOVAge time.Duration
}

// poseState holds the latest messages of a Pose.
type poseState struct {
	heightM       float64
	attitude      *common.MessageAttitude
	attitudeClock senderClock
	gimbals       map[deviceID]gimbalState
	cameras       map[deviceID]cameraState
	// relayMatchTime is when the only two entries of gimbals last looked like a gimbal and the autopilot's relay of it.
	relayMatchTime time.Duration
	hasRelayMatch  bool
}

// deviceID is the sender's component ID, and the ID of the device for which it reports.
type deviceID [2]byte

type gimbalState struct {
	status *common.MessageGimbalDeviceAttitudeStatus
	time   time.Duration
	clock  senderClock
}

type cameraState struct {
	fovDegrees float64
	time       time.Duration
}

// handlePayloadMessage processes a message of any component of the vehicle.
func (v *Vehicle) handlePayloadMessage(componentID byte, received message.Message) {
	if v.pose.gimbals == nil {
		v.pose.gimbals, v.pose.cameras = map[deviceID]gimbalState{}, map[deviceID]cameraState{}
	}
	switch m := received.(type) {
	case *common.MessageGimbalDeviceAttitudeStatus:
		id := deviceID{componentID, m.GimbalDeviceId}
		gimbal := v.pose.gimbals[id]
		gimbal.clock.driftDivisor, gimbal.clock.linkDelay = gimbalDriftDivisor, v.getLinkDelay()
		sendTime := gimbal.clock.getSendTime(m.TimeBootMs, v.clock.Now())
		v.pose.gimbals[id] = gimbalState{m, sendTime, gimbal.clock}
		if v.isRelayMatch(gimbal.status == nil) {
			v.pose.relayMatchTime, v.pose.hasRelayMatch = sendTime, true
		}
		v.recordStream(componentID, m.GetID())
	case *common.MessageCameraFovStatus:
		if m.Hfov > 0 && m.Hfov < 180 { // NaN means unknown
			v.pose.cameras[deviceID{componentID, m.CameraDeviceId}] = cameraState{float64(m.Hfov), v.clock.Now()}
			v.recordStream(componentID, m.GetID())
		}
	}
}

// isRelayMatch reports whether the autopilot and one other component report the only gimbals, and agree. A new source
// may match a silent one, because that silence makes TakeMessages request the relay.
func (v *Vehicle) isRelayMatch(isSourceNew bool) bool {
	if len(v.pose.gimbals) != 2 {
		return false
	}
	var own, relayed *geo.Rotation
	for id, gimbal := range v.pose.gimbals {
		switch rotation := v.pose.getGimbalRotation(gimbal.status, v.pose.attitude != nil); {
		case !isSourceNew && v.clock.Now()-gimbal.time >= attitudeTimeout:
		case id[0] == v.componentID:
			relayed = rotation
		default:
			own = rotation
		}
	}
	return own != nil && relayed != nil && own.MeasureAngle(*relayed) <= maxGimbalDifference
}

// isRedundant reports whether the other entry of s.gimbals described the same gimbal until this one's latest messages.
func (s *poseState) isRedundant(gimbal gimbalState) bool {
	return len(s.gimbals) == 2 && s.hasRelayMatch && gimbal.time-s.relayMatchTime < attitudeTimeout
}

func (s *poseState) hasLateGimbal() bool {
	for _, gimbal := range s.gimbals {
		if gimbal.clock.getDelay() >= attitudeTimeout {
			return true
		}
	}
	return false
}

// getLinkDelay bounds the delay that all of the vehicle's messages share.
func (v *Vehicle) getLinkDelay() time.Duration {
	return v.timeSync.getMaxDelay(&v.fixClock)
}

// estimateLinkDelay attributes half of the delay that only round trips show to the requests. It decides whether a
// direction is usable, while Pose.Delay has the whole bound.
func (v *Vehicle) estimateLinkDelay() time.Duration {
	return (v.fixClock.getDelay() + v.getLinkDelay()) / 2
}

// PoseNeeds selects parts of a Pose.
type PoseNeeds struct{ Attitude, Gimbal, FieldOfView bool }

// RequestPose makes the vehicle request the messages that GetPose needs for these parts.
func (v *Vehicle) RequestPose(needs PoseNeeds) { v.needs = needs }

// GetPose returns the present pose. It belongs to the position of GetFix.
func (v *Vehicle) GetPose() Pose {
	pose := v.getMeasuredPose()
	if pose.IsDelayUnmeasured = v.timeSync.latest.requestTime == 0; pose.IsDelayUnmeasured {
		pose.Delay += maxUnmeasuredDelay
	}
	if pose.Gimbal != nil && pose.Attitude != nil {
		pose.GimbalOnAirframe = new(pose.Attitude.Compose(geo.NewRotation(-float64(v.pose.attitude.Yaw), 0, 0)).Compose(*pose.Gimbal))
	}
	return pose
}

func (v *Vehicle) getMeasuredPose() Pose {
	state, now := &v.pose, v.clock.Now()
	pose := Pose{HeightM: state.heightM, SpeedMPS: v.fix.Velocity.Length(), GPSAccuracyM: v.getGPSAccuracy()}
	pose.HorizontalFOVDegrees, pose.FOVAge = state.getFOVDegrees(now)
	if fixAge := now - v.fixTime; v.fix.Valid && fixAge > maxRegularFixAge {
		pose.ExtrapolationErrorM = maxAccelerationMPS2 * fixAge.Seconds() * fixAge.Seconds() / 2
	}
	linkDelay := v.estimateLinkDelay()
	pose.Delay = v.getLinkDelay()
	if !v.fixClock.isOffsetKnown() {
		return pose
	}
	if attitude := state.attitude; attitude != nil && state.attitudeClock.getMaxAge(now, linkDelay) < attitudeTimeout {
		pose.Attitude = validateRotation(geo.NewRotation(float64(attitude.Yaw), float64(attitude.Pitch), float64(attitude.Roll)))
		pose.Delay, pose.Age = max(pose.Delay, state.attitudeClock.getDelay()), now-state.attitudeClock.receiveTime
	}
	// Nothing in MAVLink says which gimbal carries the thermal camera, and a silent one may.
	for id, gimbal := range state.gimbals {
		isStale := gimbal.clock.getMaxAge(now, linkDelay) >= attitudeTimeout
		if isStale && state.isRedundant(gimbal) {
			continue
		}
		rotation := state.getGimbalRotation(gimbal.status, pose.Attitude != nil)
		if rotation == nil || isStale || pose.Gimbal != nil && pose.Gimbal.MeasureAngle(*rotation) > maxGimbalDifference {
			pose.Gimbal = nil
			break
		}
		pose.Gimbal, pose.Delay, pose.Age = rotation, max(pose.Delay, gimbal.clock.getDelay()), max(pose.Age, now-gimbal.clock.receiveTime)
		pose.IsGimbalFrameKnown = pose.IsGimbalFrameKnown || id[0] != v.componentID && isStabilized(gimbal.status.Flags)
		if pose.Attitude != nil {
			pose.GimbalByOtherHeading = cmp.Or(state.applyOtherHeading(gimbal.status, *rotation), pose.GimbalByOtherHeading)
		}
	}
	return pose
}

// getFOVDegrees returns zero unless the cameras that are heard agree.
func (s *poseState) getFOVDegrees(now time.Duration) (fovDegrees float64, age time.Duration) {
	for _, camera := range s.cameras {
		switch {
		case now-camera.time >= staleTimeout:
		case fovDegrees != 0 && fovDegrees != camera.fovDegrees:
			return 0, 0
		default:
			fovDegrees, age = camera.fovDegrees, max(age, now-camera.time)
		}
	}
	return fovDegrees, age
}

func (s *poseState) getGimbalRotation(status *common.MessageGimbalDeviceAttitudeStatus, hasAttitude bool) *geo.Rotation {
	rotation := geo.Rotation{W: float64(status.Q[0]), X: float64(status.Q[1]), Y: float64(status.Q[2]), Z: float64(status.Q[3])}
	switch {
	case status.FailureFlags&gimbalFailures != 0:
	case isInEarthFrame(status.Flags):
		return validateRotation(rotation)
	case hasAttitude:
		return validateRotation(geo.NewRotation(float64(s.attitude.Yaw), 0, 0).Compose(rotation))
	}
	return nil
}

// applyOtherHeading returns rotation by the heading that getGimbalRotation has not used, or nil if status has none. A sender that
// omits delta_yaw leaves it zero.
func (s *poseState) applyOtherHeading(status *common.MessageGimbalDeviceAttitudeStatus, rotation geo.Rotation) *geo.Rotation {
	if status.DeltaYaw == 0 || status.Flags&(common.GIMBAL_DEVICE_FLAGS_YAW_IN_VEHICLE_FRAME|common.GIMBAL_DEVICE_FLAGS_YAW_IN_EARTH_FRAME) == 0 {
		return nil
	}
	difference := float64(status.DeltaYaw - s.attitude.Yaw)
	if isInEarthFrame(status.Flags) {
		difference = -difference
	}
	return validateRotation(geo.NewRotation(difference, 0, 0).Compose(rotation))
}

func isStabilized(flags common.GIMBAL_DEVICE_FLAGS) bool {
	const locks = common.GIMBAL_DEVICE_FLAGS_ROLL_LOCK | common.GIMBAL_DEVICE_FLAGS_PITCH_LOCK
	return flags&(locks|common.GIMBAL_DEVICE_FLAGS_RETRACT) == locks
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
