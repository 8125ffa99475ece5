package camera

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
)

const (
	autopilotID, gimbalID = 1, 154
	stabilizedFlags       = common.GIMBAL_DEVICE_FLAGS_ROLL_LOCK | common.GIMBAL_DEVICE_FLAGS_PITCH_LOCK | common.GIMBAL_DEVICE_FLAGS_YAW_IN_VEHICLE_FRAME
)

// computeGimbalCamera returns the camera of a vehicle at 100 m whose component reports status with rotation.
func computeGimbalCamera(gimbalAngles string, attitude common.MessageAttitude, componentID byte, status common.MessageGimbalDeviceAttitudeStatus, rotation geo.Rotation) *thermal.Camera {
	vehicle := autopilot.NewVehicle(elapsedClock{time.Now()}, autopilot.Config{SystemID: 1})
	vehicle.HandleMessage(1, autopilotID, &common.MessageHeartbeat{Type: common.MAV_TYPE_QUADROTOR, Autopilot: common.MAV_AUTOPILOT_ARDUPILOTMEGA})
	vehicle.HandleMessage(1, autopilotID, &common.MessageGlobalPositionInt{RelativeAlt: 100_000})
	vehicle.HandleMessage(1, autopilotID, &attitude)
	status.Q = [4]float32{float32(rotation.W), float32(rotation.X), float32(rotation.Y), float32(rotation.Z)}
	vehicle.HandleMessage(1, componentID, &status)
	return new(Mount{HorizontalFOVDegrees: 45, GimbalAngles: gimbalAngles}.computeCamera(thermal.Position(testOrigin), vehicle.GetPose()))
}

func measureCenterError(camera *thermal.Camera, yaw, pitch float64) float64 {
	position, rangeM := camera.Locate(0, 0), 100/math.Tan(-pitch)
	return testOrigin.Project(position.Latitude, position.Longitude).Distance(geo.Point{X: rangeM * math.Sin(yaw), Y: rangeM * math.Cos(yaw)})
}

func TestUncertaintyCoversEitherFrameOfAGimbalThatTheAutopilotReports(t *testing.T) {
	random, status := rand.New(rand.NewPCG(415, 2)), common.MessageGimbalDeviceAttitudeStatus{Flags: stabilizedFlags}
	for range 500 {
		heading, leanPitch, leanRoll := 6*random.Float64(), 0.1+0.25*random.Float64(), 0.4*random.Float64()-0.2
		attitude, pan, pitch := common.MessageAttitude{Yaw: float32(heading), Pitch: float32(-leanPitch), Roll: float32(leanRoll)}, 6*random.Float64(), -0.7-0.8*random.Float64()
		fromHorizon := geo.NewRotation(pan, pitch, 0)
		fromAirframe := geo.NewRotation(0, 0, -leanRoll).Compose(geo.NewRotation(0, leanPitch, 0)).Compose(fromHorizon)
		for gimbalAngles, rotation := range map[string]geo.Rotation{anglesFromHorizon: fromHorizon, anglesFromAirframe: fromAirframe} {
			unknown, declared := computeGimbalCamera("", attitude, autopilotID, status, rotation), computeGimbalCamera(gimbalAngles, attitude, autopilotID, status, rotation)
			require.LessOrEqual(t, measureCenterError(unknown, heading+pan, pitch), unknown.Locate(0, 0).UncertaintyM)
			require.Equal(t, []string{reasonGimbalFrame}, unknown.Unverified)
			require.Less(t, measureCenterError(declared, heading+pan, pitch), 0.5)
			require.Empty(t, declared.Unverified)
		}
		require.Empty(t, computeGimbalCamera("", attitude, gimbalID, status, fromHorizon).Unverified)
	}
}

func TestUncertaintyCoversEitherHeadingOfAGimbalAndItsAutopilot(t *testing.T) {
	const pitch, ownHeading, vehicleHeading = -0.6, 1.5, 1.0
	for flags, yaw := range map[common.GIMBAL_DEVICE_FLAGS]float64{common.GIMBAL_DEVICE_FLAGS_YAW_IN_VEHICLE_FRAME: 0, common.GIMBAL_DEVICE_FLAGS_YAW_IN_EARTH_FRAME: ownHeading} {
		status := common.MessageGimbalDeviceAttitudeStatus{Flags: flags, DeltaYaw: ownHeading}
		camera := computeGimbalCamera("", common.MessageAttitude{Yaw: vehicleHeading}, gimbalID, status, geo.NewRotation(yaw, pitch, 0))
		require.LessOrEqual(t, max(measureCenterError(camera, ownHeading, pitch), measureCenterError(camera, vehicleHeading, pitch)), camera.Locate(0, 0).UncertaintyM)
		require.InDelta(t, (ownHeading+vehicleHeading)/radiansPerDegree, camera.Pose.Yaw+camera.OtherPoses[0].Yaw, 0.01)
		require.Equal(t, []string{reasonGimbalHeading}, camera.Unverified)
	}
}

func TestGimbalWithAFailureGivesNoDirection(t *testing.T) {
	for flags, hasPose := range map[common.GIMBAL_DEVICE_ERROR_FLAGS]bool{common.GIMBAL_DEVICE_ERROR_FLAGS_AT_PITCH_LIMIT: true, common.GIMBAL_DEVICE_ERROR_FLAGS_ENCODER_ERROR: false} {
		status := common.MessageGimbalDeviceAttitudeStatus{Flags: stabilizedFlags, FailureFlags: flags}
		require.Equal(t, hasPose, computeGimbalCamera("", common.MessageAttitude{}, gimbalID, status, geo.NewRotation(0, -1, 0)).Pose != nil)
	}
}
