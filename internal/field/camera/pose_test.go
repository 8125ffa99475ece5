package camera

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestUncertaintyCoversTheDelayOfTelemetry(t *testing.T) {
	var history PoseHistory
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
