package camera

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/ui/realtime"
)

// ReconnectInterval is the least time between two connections to a stream.
const ReconnectInterval = time.Second

// Stream submits the selected frames of an RTSP or MJPEG stream.
type Stream struct {
	URL    string
	Submit func(context.Context, Image) error
	Poses  *PoseHistory
	Logger *slog.Logger
	// SetFault gets the cause while frames wait or are lost, and nil after each submitted frame. It must be safe for concurrent use.
	SetFault func(error)
}

// SubmitFrames reads the stream until the connection or ctx ends, and returns the cause.
func (s *Stream) SubmitFrames(ctx context.Context) error {
	reader := video.Reader{
		Source: s.URL, FindCamera: s.findCamera,
		OnFrame: func(frame video.Frame) { s.submitFrame(ctx, frame) },
		OnGap: func(gap video.Gap) {
			s.Logger.Warn("a part of the camera stream is not scanned", "duration_s", gap.EndS-gap.StartS, "reason", gap.Reason)
			s.SetFault(errors.New("frames of the stream are lost: " + gap.Reason))
		},
	}
	_, err := reader.ReadFrames(ctx)
	return fmt.Errorf("camera %s: %w", video.RedactSource(s.URL), err)
}

func (s *Stream) findCamera(receivedAt time.Time) *thermal.Camera {
	return s.Poses.FindCamera(s.Poses.Mount.getCaptureTime(receivedAt))
}

func (s *Stream) submitFrame(ctx context.Context, frame video.Frame) {
	receivedAt := frame.ReceivedAt.UTC()
	image := Image{Name: receivedAt.Format("stream 2006-01-02 15:04:05.0 UTC"), File: frame.JPEG, WrittenAt: receivedAt}
	if s.findCamera(receivedAt).Locate(0, 0) == nil { // such sightings do not merge, so the pages list each minute as one item
		image.Batch = receivedAt.Format("stream 2006-01-02 15:04 UTC")
	}
	submitUntilDone(ctx, s.Submit, image, s.SetFault)
}

// submitUntilDone retries until ctx ends, because a frame exists only in memory.
func submitUntilDone(ctx context.Context, submit func(context.Context, Image) error, image Image, setFault func(error)) {
	for ctx.Err() == nil {
		err := submit(ctx, image)
		setFault(err)
		if err == nil {
			return
		}
		realtime.Sleep(ctx, time.Second)
	}
}
