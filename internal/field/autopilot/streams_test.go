package autopilot

import (
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/stretchr/testify/require"
)

// listRequests runs f for a minute, in which componentID sends streamed at interval. It returns the requests for requested.
func (f *fixture) listRequests(componentID byte, streamed, requested message.Message, interval time.Duration) (requests []*common.MessageCommandLong) {
	for end := f.now + time.Minute; f.now < end; f.now += 100 * time.Millisecond {
		f.receiveMessages(makeCopterHeartbeat(5))
		if f.now%interval == 0 {
			f.HandleMessage(1, componentID, streamed)
		}
		for _, sent := range f.TakeMessages() {
			if command, isCommand := sent.(*common.MessageCommandLong); isCommand && uint32(command.Param1) == requested.GetID() {
				requests = append(requests, command)
			}
		}
	}
	return requests
}

func TestSlowMessageIsRequestedFromItsSenderWithABackoff(t *testing.T) {
	for componentID, streamed := range map[byte]message.Message{1: &common.MessageAttitude{}, 154: makeGimbalStatus(0, -1)} {
		f := newFixture(testOrigin)
		f.RequestPose(PoseNeeds{Attitude: true, Gimbal: true})
		require.Empty(t, f.listRequests(componentID, streamed, streamed, 200*time.Millisecond))
		requests := f.listRequests(componentID, streamed, streamed, time.Second)
		require.InDelta(t, 5, len(requests), 1)
		require.Equal(t, componentID, requests[0].TargetComponent)
		require.EqualValues(t, 100_000, requests[0].Param2)
	}
}

func TestFieldOfViewIsRequestedFromEveryComponentIfItIsNeeded(t *testing.T) {
	f, status := newFixture(testOrigin), &common.MessageCameraFovStatus{Hfov: 40}
	require.Empty(t, f.listRequests(100, status, status, 2*time.Second))
	f.RequestPose(PoseNeeds{FieldOfView: true})
	requests := f.listRequests(100, status, status, 2*time.Second)
	require.GreaterOrEqual(t, len(requests), 30)
	require.Equal(t, &common.MessageCommandLong{TargetSystem: 1, Command: common.MAV_CMD_REQUEST_MESSAGE, Param1: 271}, requests[0])
}

func TestSecondReceiverGivesTheFixThatTheFirstLacks(t *testing.T) {
	f, position, second := newFixture(testOrigin), &common.MessageGlobalPositionInt{Lat: 1, Lon: 1}, &common.MessageGps2Raw{FixType: common.GPS_FIX_TYPE_3D_FIX, HAcc: 9000}
	require.Empty(t, f.listRequests(1, &common.MessageGpsRawInt{FixType: common.GPS_FIX_TYPE_3D_FIX}, second, time.Second))
	require.NotEmpty(t, f.listRequests(1, &common.MessageGpsRawInt{FixType: common.GPS_FIX_TYPE_NO_FIX, HAcc: 1e8}, second, time.Second))
	f.receiveMessages(position)
	require.False(t, f.GetFix().Valid)
	f.receiveMessages(second)
	require.True(t, f.GetFix().Valid)
	require.InDelta(t, 9, f.GetPose().GPSAccuracyM, 1e-9)
	f.now += staleTimeout
	f.receiveMessages(position)
	require.False(t, f.GetFix().Valid, "the second receiver is silent")
}
