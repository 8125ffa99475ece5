package autopilot

import (
	"math"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/require"
)

type poseClock struct{ now time.Duration }

func (c *poseClock) Now() time.Duration { return c.now }
func (*poseClock) WallTime() time.Time  { return time.Time{} }

func TestGimbalYawFollowsTheHeadingUnlessItIsInTheEarthFrame(t *testing.T) {
	const gimbalComponentID = 154
	for flags, expectedYaw := range map[common.GIMBAL_DEVICE_FLAGS]float64{
		0: 1, common.GIMBAL_DEVICE_FLAGS_YAW_LOCK: 0, common.GIMBAL_DEVICE_FLAGS_YAW_IN_EARTH_FRAME: 0,
		common.GIMBAL_DEVICE_FLAGS_YAW_LOCK | common.GIMBAL_DEVICE_FLAGS_YAW_IN_VEHICLE_FRAME: 1,
	} {
		clock := &poseClock{}
		vehicle := NewVehicle(clock, Config{SystemID: 1})
		vehicle.HandleMessage(1, 1, &common.MessageHeartbeat{Type: common.MAV_TYPE_QUADROTOR, Autopilot: common.MAV_AUTOPILOT_PX4})
		vehicle.HandleMessage(1, 1, &common.MessageAttitude{Yaw: 1, Roll: 0.4})
		vehicle.HandleMessage(1, gimbalComponentID, &common.MessageGimbalDeviceAttitudeStatus{Flags: flags, Q: [4]float32{float32(math.Cos(0.25)), 0, float32(-math.Sin(0.25)), 0}})
		vehicle.HandleMessage(2, gimbalComponentID, &common.MessageGimbalDeviceAttitudeStatus{Q: [4]float32{1}})
		vehicle.HandleMessage(1, 100, &common.MessageCameraFovStatus{Hfov: float32(math.NaN())})
		yaw, pitch, roll := vehicle.GetPose().Gimbal.GetAngles()
		require.InDeltaSlice(t, []float64{expectedYaw, -0.5, 0}, []float64{yaw, pitch, roll}, 1e-6)
		clock.now += attitudeTimeout
		require.Equal(t, Pose{}, vehicle.getMeasuredPose())
	}
}
