package camera

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func encodeStripes(t *testing.T, colors ...color.RGBA) []byte {
	picture := image.NewRGBA(image.Rect(0, 0, 320, 256))
	for index := range 320 * 256 {
		picture.SetRGBA(index%320, index/320, colors[index%320*len(colors)/320])
	}
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, picture, &jpeg.Options{Quality: 95}))
	return encoded.Bytes()
}

func TestStreamWithoutAThermalPictureIsAFaultInFlight(t *testing.T) {
	colorBars := encodeStripes(t, color.RGBA{191, 191, 191, 255}, color.RGBA{191, 191, 0, 255}, color.RGBA{0, 191, 191, 255}, color.RGBA{0, 191, 0, 255},
		color.RGBA{191, 0, 191, 255}, color.RGBA{191, 0, 0, 255}, color.RGBA{0, 0, 191, 255})
	for expected, unusable := range map[string][]byte{"blank image": encodeStripes(t, color.RGBA{A: 255}), "not a thermal image": colorBars} {
		var fault error
		c, now := newTestCamera(t), flightStart
		stream := Stream{Submit: c.submitter.SubmitImage, Poses: c.submitter.Poses, SetFault: func(err error) { fault = err }}
		sendFrames := func(frame []byte, heightM float64, duration time.Duration) {
			for end := now.Add(duration); now.Before(end); now = now.Add(2 * time.Second) {
				stream.Poses.AddSample(now, thermal.Position{Latitude: testOrigin.Latitude, Longitude: testOrigin.Longitude}, autopilot.Pose{HeightM: heightM})
				stream.submitFrame(t.Context(), video.Frame{JPEG: frame, ReceivedAt: now})
			}
		}
		sendFrames(unusable, 0.5, time.Minute)
		require.NoError(t, fault, "the drone is on the ground")
		for range 3 {
			sendFrames(unusable, 60, 10*time.Second)
			require.NoError(t, fault, "a shutter may close for some seconds")
			sendFrames(sampledata.EmptyImage, 60, 2*time.Second)
		}
		sendFrames(unusable, 60, 30*time.Second)
		require.ErrorContains(t, fault, expected)
		sendFrames(sampledata.EmptyImage, 60, 2*time.Second)
		require.NoError(t, fault)
	}
}
