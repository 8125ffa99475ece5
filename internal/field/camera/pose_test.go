package camera

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestUncertaintyCoversTheDelayOfTelemetry(t *testing.T) {
	history := PoseHistory{Mount: Mount{DelayMS: new(0)}}
	now := time.Unix(1000, 0)
	history.AddSample(now, thermal.Position{Latitude: 47, Longitude: 8}, autopilot.Pose{SpeedMPS: 10, Delay: time.Second})
	require.InDelta(t, 15, history.FindCamera(now, 0, 0).PositionErrorM, 0.01)
}

func TestImageWaitsForTheTelemetryOfItsExposure(t *testing.T) {
	c := newTestCamera(t)
	c.submitter.Poses.Mount.PitchDegrees = nil
	addSample := func(yaw float64) {
		pose := autopilot.Pose{HeightM: 60, Delay: time.Second, Gimbal: new(geo.NewRotation(yaw*radiansPerDegree, -45*radiansPerDegree, 0))}
		c.submitter.Poses.AddSample(time.Now(), thermal.Position(testOrigin), pose)
	}
	synctest.Test(t, func(t *testing.T) {
		addSample(0)
		defer time.AfterFunc(900*time.Millisecond, func() { addSample(180) }).Stop()
		require.NoError(t, c.submitter.SubmitImage(t.Context(), Image{File: sampledata.PersonImage, WrittenAt: time.Now()}))
	})
	position := c.scanRequest(0).Detections[0].Position
	require.LessOrEqual(t, testOrigin.Project(position.Latitude, position.Longitude).Distance(geo.Point{Y: -60}), position.UncertaintyM)
}

func TestFileThatWaitsForTelemetryBlocksNoOtherFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCamera(t)
		c.directory.Poses = c.submitter.Poses
		start := time.Now()
		for index := range 30 {
			time.Sleep(PollInterval + 1)
			c.submitter.Poses.AddSample(time.Now(), thermal.Position(testOrigin), autopilot.Pose{Delay: time.Second, Attitude: new(geo.NewRotation(0, 0, 0))})
			c.writeFile(time.Since(start).String()+".jpg", encodeFrame(index), time.Now())
			require.NoError(t, c.directory.SubmitFiles(t.Context()))
		}
		require.Len(t, c.requests, 20)
		require.Equal(t, 30*(PollInterval+1), time.Since(start))
	})
}

func TestTimeThatTheClockRepeatsGivesNoGroundPosition(t *testing.T) {
	c := newTestCamera(t)
	c.recordFlight()
	for offset := 10 * time.Second; offset < 30*time.Second; offset += SampleInterval {
		c.submitter.Poses.AddSample(flightStart.Add(offset), thermal.Position(testOrigin), autopilot.Pose{HeightM: 60, Attitude: new(geo.NewRotation(0, 0, 0))})
	}
	for offset, isRepeated := range map[time.Duration]bool{5 * time.Second: false, 15 * time.Second: true, 25 * time.Second: false} {
		c.requests = nil
		require.NoError(t, c.submitter.SubmitImage(t.Context(), Image{File: sampledata.PersonImage, WrittenAt: flightStart.Add(offset)}))
		result := c.scanRequest(0)
		require.Equal(t, isRepeated, result.Detections[0].Position == nil, offset)
		require.Equal(t, isRepeated, slices.Contains(result.Warnings, repeatedTimeWarning), offset)
	}
}

type elapsedClock struct{ start time.Time }

func (c elapsedClock) Now() time.Duration { return time.Since(c.start) }
func (elapsedClock) WallTime() time.Time  { return time.Now() }

// locateWithSlowGimbal returns the person's position in an image of exposureTime. The gimbal reports once a second until lastReportTime.
func locateWithSlowGimbal(t *testing.T, exposureTime, lastReportTime time.Duration, getYaw func(time.Duration) float64) *thermal.GroundPosition {
	c := newTestCamera(t)
	c.submitter.Poses.Mount.PitchDegrees = nil
	synctest.Test(t, func(t *testing.T) {
		clock, submitted := elapsedClock{time.Now()}, make(chan error)
		vehicle := autopilot.NewVehicle(clock, autopilot.Config{SystemID: 1})
		for ; clock.Now() < 8*time.Second; time.Sleep(SampleInterval) {
			vehicle.HandleMessage(1, 1, &common.MessageHeartbeat{Type: common.MAV_TYPE_QUADROTOR, Autopilot: common.MAV_AUTOPILOT_PX4})
			vehicle.HandleMessage(1, 1, &common.MessageGlobalPositionInt{RelativeAlt: 60_000})
			for _, sent := range vehicle.TakeMessages() {
				if request, isRequest := sent.(*common.MessageTimesync); isRequest {
					vehicle.HandleMessage(1, 1, &common.MessageTimesync{Tc1: math.MaxInt64, Ts1: request.Ts1})
				}
			}
			if now := clock.Now(); now%time.Second == 0 && now <= lastReportTime {
				r := geo.NewRotation(getYaw(now), -45*radiansPerDegree, 0)
				vehicle.HandleMessage(1, 1, &common.MessageGimbalDeviceAttitudeStatus{
					Flags: common.GIMBAL_DEVICE_FLAGS_YAW_LOCK, Q: [4]float32{float32(r.W), float32(r.X), float32(r.Y), float32(r.Z)},
				})
			}
			c.submitter.Poses.AddSample(time.Now(), thermal.Position(testOrigin), vehicle.GetPose())
			if clock.Now() == exposureTime {
				go func() {
					submitted <- c.submitter.SubmitImage(t.Context(), Image{File: sampledata.PersonImage, WrittenAt: time.Now()})
				}()
			}
		}
		require.NoError(t, <-submitted)
	})
	return c.scanRequest(0).Detections[0].Position
}

func TestUncertaintyCoversAPanBetweenTwoGimbalReports(t *testing.T) {
	for _, exposureTime := range []time.Duration{3400 * time.Millisecond, 3900 * time.Millisecond} {
		for _, panStart := range []time.Duration{0, 3 * time.Second} {
			getYaw := func(now time.Duration) float64 { return max(now-panStart, 0).Seconds() }
			position := locateWithSlowGimbal(t, exposureTime, time.Minute, getYaw)
			expected := geo.Point{X: 60 * math.Sin(getYaw(exposureTime)), Y: 60 * math.Cos(getYaw(exposureTime))}
			require.LessOrEqual(t, testOrigin.Project(position.Latitude, position.Longitude).Distance(expected), position.UncertaintyM, "exposure at %v, pan from %v", exposureTime, panStart)
		}
	}
}

func TestImageAfterTheLastGimbalReportHasNoGroundPosition(t *testing.T) {
	getYaw := func(time.Duration) float64 { return 0 }
	require.Less(t, locateWithSlowGimbal(t, 3900*time.Millisecond, 4*time.Second, getYaw).UncertaintyM, 20.0)
	require.Nil(t, locateWithSlowGimbal(t, 3900*time.Millisecond, 3*time.Second, getYaw))
}

func TestUncertaintyCoversAZoomThatIsReportedAfterTheExposure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := PoseHistory{Mount: Mount{DelayMS: new(0)}}
		capturedAt := time.Now().Add(4 * SampleInterval)
		for index := range 11 { // the camera reports its field of view each second
			pose := autopilot.Pose{HeightM: 60, Gimbal: new(geo.NewRotation(0, -90*radiansPerDegree, 0)), HorizontalFOVDegrees: 12, FOVAge: time.Duration(index) * SampleInterval}
			if index == 10 {
				require.Positive(t, history.GetPendingDelay(capturedAt))
				pose.HorizontalFOVDegrees, pose.FOVAge = 45, 0
			}
			history.AddSample(time.Now(), thermal.Position(testOrigin), pose)
			time.Sleep(SampleInterval)
		}
		require.Zero(t, history.GetPendingDelay(capturedAt))
		expectedShiftM := 60 * (math.Tan(22.5*radiansPerDegree) - math.Tan(6*radiansPerDegree)) * math.Hypot(640, 512) / 640 // at a corner
		require.InDelta(t, expectedShiftM, history.FindCamera(capturedAt, 0, 0).PositionErrorM, 1)
	})
}

func TestPhotoDuringAZoomHasTheNarrowFootprintAndTheCoarseResolution(t *testing.T) {
	const wideDegrees, narrowDegrees, aspectRatio = 45.0, 12.0, 0.8
	findCamera := func(earlierDegrees, laterDegrees float64) *thermal.Camera {
		history, start := PoseHistory{Mount: Mount{DelayMS: new(0)}}, time.Unix(1000, 0)
		for index := range 11 {
			pose := autopilot.Pose{HeightM: 60, Gimbal: new(geo.NewRotation(0, -90*radiansPerDegree, 0)), HorizontalFOVDegrees: earlierDegrees, FOVAge: time.Duration(index) * SampleInterval}
			if index == 10 {
				pose.HorizontalFOVDegrees, pose.FOVAge = laterDegrees, 0
			}
			history.AddSample(start.Add(time.Duration(index)*SampleInterval), thermal.Position(testOrigin), pose)
		}
		return history.FindCamera(start.Add(4*SampleInterval), 0, 0)
	}
	narrow, wideWidthM := findCamera(narrowDegrees, narrowDegrees), findCamera(wideDegrees, wideDegrees).GetMaxViewWidth(aspectRatio)
	for _, camera := range []*thermal.Camera{findCamera(wideDegrees, narrowDegrees), findCamera(narrowDegrees, wideDegrees)} {
		camera = (&thermal.Camera{Position: camera.Position}).FillFrom(camera) // as for a file that has only a position
		require.NoError(t, camera.Validate())
		require.Equal(t, narrow.GetFootprint(aspectRatio, thermal.Visibility{}), camera.GetFootprint(aspectRatio, thermal.Visibility{}))
		require.Equal(t, wideWidthM, camera.GetMaxViewWidth(aspectRatio))
		require.NotEmpty(t, camera.GetFootprint(aspectRatio, thermal.Visibility{MaxViewWidthM: wideWidthM + 1}))
		require.Empty(t, camera.GetFootprint(aspectRatio, thermal.Visibility{MaxViewWidthM: wideWidthM - 1}))
	}
}

func TestUncertaintyCoversTheExtrapolationOfThePosition(t *testing.T) {
	history, now := PoseHistory{Mount: Mount{DelayMS: new(0)}}, time.Unix(1000, 0)
	history.AddSample(now, thermal.Position(testOrigin), autopilot.Pose{ExtrapolationErrorM: 40})
	camera := history.FindCamera(now, 0, 0)
	require.GreaterOrEqual(t, camera.PositionErrorM, 40.0)
	require.Contains(t, camera.Unverified, reasonStalePosition)
}
