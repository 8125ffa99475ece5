package camera

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestLongDelayOfAStreamIsAFaultWhileItLasts(t *testing.T) {
	var fault error
	c := newTestCamera(t)
	stream := Stream{Submit: c.submitter.SubmitImage, Poses: c.submitter.Poses, SetFault: func(err error) { fault = err }}
	stream.submitFrame(t.Context(), video.Frame{JPEG: encodeFrame(0), MaxDelay: time.Minute})
	require.ErrorContains(t, fault, "late")
	stream.submitFrame(t.Context(), video.Frame{JPEG: encodeFrame(1), MaxDelay: time.Second})
	require.NoError(t, fault)
}

func TestUndeclaredCameraDelayIsCoveredAndMarked(t *testing.T) {
	c, exposedAt := newTestCamera(t), flightStart.Add(4*time.Second)
	c.submitter.Poses.Mount.DelayMS = nil
	c.recordFlight()
	require.NoError(t, c.submitter.SubmitImage(t.Context(), Image{File: sampledata.PersonImage, WrittenAt: exposedAt.Add(3 * time.Second)}))
	position := c.scanRequest(0).Detections[0].Position
	require.LessOrEqual(t, testOrigin.Project(position.Latitude, position.Longitude).Distance(geo.Point{X: 60}), position.UncertaintyM)
	require.Contains(t, c.scanRequest(0).Warnings, "unverified position: "+reasonUndeclaredDelay)
}

func TestOnlyAStreamWithoutTimestampsIsMarked(t *testing.T) {
	for url, isMarked := range map[string]bool{"http://camera/thermal": true, "rtsp://camera/thermal": false} {
		c := newTestCamera(t)
		c.recordFlight()
		stream := Stream{URL: url, Submit: c.submitter.SubmitImage, Poses: c.submitter.Poses, SetFault: func(error) {}}
		stream.submitFrame(t.Context(), video.Frame{JPEG: sampledata.PersonImage, ReceivedAt: flightStart.Add(4 * time.Second)})
		require.Equal(t, isMarked, slices.Contains(c.scanRequest(0).Warnings, "unverified position: "+reasonUntimedStream), url)
	}
}
