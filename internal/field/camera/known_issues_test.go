package camera

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// locateAfterZoom returns the position of a point near the edge of an image of 3.9 s. The camera reports its field of view once a second, and
// changes it from 12° to 45° at zoomTime.
func locateAfterZoom(t *testing.T, zoomTime time.Duration) (position *thermal.GroundPosition) {
	history := &PoseHistory{Mount: Mount{PitchDegrees: new(-90.0), DelayMS: new(0)}}
	synctest.Test(t, func(t *testing.T) {
		clock := elapsedClock{time.Now()}
		vehicle := autopilot.NewVehicle(clock, autopilot.Config{SystemID: 1})
		for ; clock.Now() < 8*time.Second; time.Sleep(SampleInterval) {
			vehicle.HandleMessage(1, 1, &common.MessageHeartbeat{Type: common.MAV_TYPE_QUADROTOR, Autopilot: common.MAV_AUTOPILOT_PX4})
			vehicle.HandleMessage(1, 1, &common.MessageGlobalPositionInt{RelativeAlt: 60_000})
			vehicle.HandleMessage(1, 1, &common.MessageAttitude{})
			for _, sent := range vehicle.TakeMessages() {
				if request, isRequest := sent.(*common.MessageTimesync); isRequest {
					vehicle.HandleMessage(1, 1, &common.MessageTimesync{Tc1: math.MaxInt64, Ts1: request.Ts1})
				}
			}
			if now := clock.Now(); now%time.Second == 0 {
				status := &common.MessageCameraFovStatus{Hfov: 12}
				if now >= zoomTime {
					status.Hfov = 45
				}
				vehicle.HandleMessage(1, 100, status)
			}
			history.AddSample(time.Now(), thermal.Position(testOrigin), vehicle.GetPose())
		}
		position = history.FindCamera(clock.start.Add(3900*time.Millisecond), 0, 0).Locate(0.45, 0)
		require.NotNil(t, position)
	})
	return position
}

func TestKnownIssueZoomMisplacesAPerson(t *testing.T) {
	knownissue.Expect(t, "the uncertainty ignores a change that the next report of the field of view shows")
	expected, actual := locateAfterZoom(t, 0), locateAfterZoom(t, 3500*time.Millisecond)
	errorM := testOrigin.Project(actual.Latitude, actual.Longitude).Distance(testOrigin.Project(expected.Latitude, expected.Longitude))
	require.LessOrEqual(t, errorM, actual.UncertaintyM, "the error exceeds the uncertainty")
}
