package camera

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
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

func TestKnownIssueUndeclaredCameraDelayIsNotCovered(t *testing.T) {
	knownissue.Expect(t, "nothing in a frame shows a constant delay within the camera, so only delay_ms can state it")
	c, exposedAt := newTestCamera(t), flightStart.Add(4*time.Second)
	c.recordFlight()
	require.NoError(t, c.submitter.SubmitImage(t.Context(), Image{File: sampledata.PersonImage, WrittenAt: exposedAt.Add(3 * time.Second)}))
	position := c.scanRequest(0).Detections[0].Position
	require.LessOrEqual(t, testOrigin.Project(position.Latitude, position.Longitude).Distance(geo.Point{X: 60}), position.UncertaintyM)
}
