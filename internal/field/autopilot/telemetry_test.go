package autopilot

import (
	"bytes"
	"context"
	"math"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3"
	"github.com/bluenviron/gomavlib/v3/pkg/dialect"
	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/frame"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/bluenviron/gomavlib/v3/pkg/streamwriter"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/field/flight"
)

func TestBufferedPositionIsDatedByItsOwnTimestamp(t *testing.T) {
	f := newFixture(testOrigin)
	sendPosition := func(sentAt, uptime time.Duration) {
		position := &common.MessageGlobalPositionInt{TimeBootMs: uint32(uptime.Milliseconds()), Vy: 1500}
		position.Lat, position.Lon = encodePoint(geo.Point{X: 15 * sentAt.Seconds()})
		f.receiveMessages(makeCopterHeartbeat(5), position)
	}
	for ; f.now < 10*time.Second; f.now += time.Second {
		sendPosition(f.now, f.now+time.Hour)
	}
	f.now = 20 * time.Second
	sendPosition(11*time.Second, 11*time.Second+time.Hour)
	require.False(t, f.GetFix().Valid)
	sendPosition(17*time.Second, 17*time.Second+time.Hour)
	require.InDelta(t, 300, f.GetFix().Position.X, 0.5)
	sendPosition(f.now, time.Second)
	require.InDelta(t, 300, f.GetFix().Position.X, 0.5, "the autopilot has rebooted")
}

func makeGimbalStatus(deviceID uint8, pitch float64) *common.MessageGimbalDeviceAttitudeStatus {
	return &common.MessageGimbalDeviceAttitudeStatus{
		GimbalDeviceId: deviceID, Flags: common.GIMBAL_DEVICE_FLAGS_YAW_IN_EARTH_FRAME, Q: [4]float32{float32(math.Cos(pitch / 2)), 0, float32(math.Sin(pitch / 2)), 0},
	}
}

func TestGimbalsThatDisagreeGiveNoDirection(t *testing.T) {
	f := newFixture(testOrigin)
	f.RequestPose(PoseNeeds{Attitude: true, Gimbal: true})
	f.hearVehicles(10*time.Second, 1)
	f.receiveMessages(makeGimbalStatus(1, -1))
	f.HandleMessage(1, 154, makeGimbalStatus(0, -1.01))
	require.NotNil(t, f.GetPose().Gimbal, "the gimbal and its autopilot both report")
	require.Empty(t, f.GetFault())
	f.receiveMessages(makeGimbalStatus(2, -0.4))
	require.Nil(t, f.GetPose().Gimbal)
	require.Contains(t, f.GetFault(), "several gimbals")
}

func TestGimbalAttitudeIsRequestedUnlessTheCameraIsFixed(t *testing.T) {
	for _, needsGimbal := range []bool{false, true} {
		f := newFixture(testOrigin)
		f.RequestPose(PoseNeeds{Attitude: true, Gimbal: needsGimbal})
		f.receiveMessages(makeCopterHeartbeat(5))
		f.now += confirmationTime
		f.receiveMessages(makeCopterHeartbeat(5))
		require.Equal(t, needsGimbal, slices.ContainsFunc(f.TakeMessages(), func(sent message.Message) bool {
			command, isCommand := sent.(*common.MessageCommandLong)
			return isCommand && uint32(command.Param1) == makeGimbalStatus(0, 0).GetID()
		}))
	}
}

func TestPayloadIsNotTakenForTheAutopilot(t *testing.T) {
	for _, payloadType := range []common.MAV_TYPE{common.MAV_TYPE_CAMERA, common.MAV_TYPE_GENERIC} {
		f := newFixture(testOrigin)
		f.HandleMessage(1, 100, &common.MessageHeartbeat{Type: payloadType, Autopilot: common.MAV_AUTOPILOT_GENERIC})
		f.receiveMessages(makeCopterHeartbeat(6))
		f.HandleMessage(1, 100, &common.MessageHeartbeat{Type: payloadType, Autopilot: common.MAV_AUTOPILOT_GENERIC})
		require.Equal(t, "return or landing mode", f.GetHandOverReason())
	}
}

func TestReturnItemOfTheFiledPlanStartsAHandOver(t *testing.T) {
	f := newFixture(testOrigin)
	f.SetFiledPlan(&flight.Plan{Items: []flight.Item{{Command: common.MAV_CMD_NAV_WAYPOINT}, {Command: common.MAV_CMD_NAV_RETURN_TO_LAUNCH}}})
	f.receiveMessages(makeCopterHeartbeat(3))
	require.Empty(t, f.GetHandOverReason())
	f.receiveMessages(&common.MessageMissionCurrent{Seq: 1})
	require.NotEmpty(t, f.GetHandOverReason())
}

func TestOtherVehicleIsNotFollowedAfterADropout(t *testing.T) {
	for overlap, expectedPercent := range map[time.Duration]int{0: -1, 3 * time.Second: 5} {
		f := newFixture(testOrigin)
		f.hearVehicles(time.Minute, ownSystemID)
		f.hearVehicles(overlap, otherSystemID, ownSystemID)
		f.hearVehicles(time.Minute, otherSystemID)
		require.Equal(t, overlap > 0, f.GetFault() != "")
		f.hearVehicles(5*time.Second, otherSystemID, ownSystemID)
		require.Equal(t, expectedPercent, f.GetBatteryPercent())
	}
}

func TestUDPClientAnnouncesItselfAndReadsEveryFrameOfADatagram(t *testing.T) {
	var datagram bytes.Buffer
	codec := &dialect.ReadWriter{Dialect: usedMessages}
	frames := &frame.Writer{ByteWriter: &datagram, DialectRW: codec}
	writer := streamwriter.Writer{FrameWriter: frames, Version: streamwriter.V2, SystemID: 1, ComponentID: 1}
	require.NoError(t, codec.Initialize())
	require.NoError(t, frames.Initialize())
	require.NoError(t, writer.Initialize())
	for range 40 {
		require.NoError(t, writer.Write(makeCopterHeartbeat(5)))
	}
	require.NoError(t, writer.Write(&common.MessageSysStatus{BatteryRemaining: 42}))
	server, err := net.ListenPacket("udp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, server.Close()) }()
	go func() {
		if _, peer, err := server.ReadFrom(make([]byte, 300)); err == nil {
			_, err = server.WriteTo(datagram.Bytes(), peer)
			assert.NoError(t, err)
		}
	}()

	f := newFixture(testOrigin)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	connection := Connection{Endpoint: gomavlib.EndpointUDPClient{Address: server.LocalAddr().String()}, Vehicle: f.Vehicle, Call: func(_ context.Context, function func()) error {
		f.now += 10 * time.Millisecond
		function()
		if f.GetBatteryPercent() == 42 {
			cancel()
		}
		return nil
	}}
	require.NoError(t, connection.Run(ctx))
	require.Equal(t, 42, f.GetBatteryPercent())
}

func TestFirstMessagesGiveNoDirectionBecauseTheyMayBeABacklog(t *testing.T) {
	f := newFixture(testOrigin)
	sendPose := func(timeBootMS uint32) Pose {
		f.receiveMessages(makeCopterHeartbeat(5), &common.MessageGlobalPositionInt{TimeBootMs: timeBootMS}, &common.MessageAttitude{TimeBootMs: timeBootMS})
		return f.GetPose()
	}
	require.Nil(t, sendPose(1000).Attitude)
	require.Nil(t, sendPose(2000).Attitude)
	f.now += time.Second
	require.NotNil(t, sendPose(12_000).Attitude)
}

func TestSilentGimbalSourceIsIgnoredOnlyIfItWasARelayOfTheOther(t *testing.T) {
	for name, c := range map[string]struct {
		silentID, activeID byte
		silentPitch        float64
		hasDirection       bool
	}{
		"the relay ends":                   {1, 154, -1, true},
		"only the relay remains":           {154, 1, -1, true},
		"the autopilot had another gimbal": {1, 154, -0.4, false},
		"a parallel second gimbal":         {171, 154, -1, false},
	} {
		f := newFixture(testOrigin)
		f.RequestPose(PoseNeeds{Attitude: true, Gimbal: true})
		f.hearVehicles(10*time.Second, 1)
		f.HandleMessage(1, c.silentID, makeGimbalStatus(0, c.silentPitch))
		f.HandleMessage(1, c.activeID, makeGimbalStatus(0, -1))
		for _, pitch := range []float64{c.silentPitch, -0.7} {
			f.hearVehicles(10*time.Second, 1)
			f.HandleMessage(1, c.activeID, makeGimbalStatus(0, pitch))
			require.Equal(t, c.hasDirection, f.GetPose().Gimbal != nil, name)
			require.Equal(t, c.hasDirection, f.GetFault() == "", name)
		}
	}
}

func TestDisarmingStartsAHandOverUntilTheNextArming(t *testing.T) {
	armed, disarmed, stabilized := makeCopterHeartbeat(5), makeCopterHeartbeat(5), makeCopterHeartbeat(0)
	disarmed.BaseMode, stabilized.BaseMode = 0, 0
	for isGroundTest, firstReason := range map[bool]string{false: "not yet armed", true: ""} {
		f := newFixture(testOrigin)
		f.config.IsGroundTest = isGroundTest
		reasons := []string{f.GetHandOverReason()}
		for _, heartbeat := range []*common.MessageHeartbeat{disarmed, armed, disarmed, stabilized, armed} {
			f.receiveMessages(heartbeat)
			reasons = append(reasons, f.GetHandOverReason())
		}
		require.Equal(t, []string{"", firstReason, "", "landed and disarmed", "landed and disarmed", ""}, reasons)
	}
}

func TestAutopilotThatFallsSilentBeforeTheFirstArmingEndsTheHandOver(t *testing.T) {
	armed, disarmed := makeCopterHeartbeat(5), makeCopterHeartbeat(5)
	disarmed.BaseMode = 0
	f := newFixture(testOrigin)
	f.receiveMessages(disarmed)
	f.now += staleTimeout - 1
	require.Equal(t, "not yet armed", f.GetHandOverReason())
	f.now++
	require.Empty(t, f.GetHandOverReason(), "the aircraft may have been armed since its last heartbeat")
	f.receiveMessages(disarmed)
	require.Equal(t, "not yet armed", f.GetHandOverReason())

	f.receiveMessages(armed, disarmed)
	f.now += staleTimeout
	require.Equal(t, "landed and disarmed", f.GetHandOverReason(), "a battery swap silences the autopilot")
}
