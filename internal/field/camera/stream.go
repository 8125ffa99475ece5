package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/video"
)

const (
	// ReconnectInterval is the least time between two connections to a stream.
	ReconnectInterval = time.Second
	// lossLifetime is how long lost frames remain a fault, so that an operator can see it.
	lossLifetime = time.Minute
	// minFaultDelay is the possible delay of a frame from which its position is too uncertain to go unnoticed.
	minFaultDelay = 10 * time.Second
)

// Stream submits the selected frames of an RTSP or MJPEG stream.
type Stream struct {
	URL    string
	Submit func(context.Context, Image) error
	Poses  *PoseHistory
	Logger *slog.Logger
	// SetFault gets the cause while frames wait, are late, unusable or were lost recently, and otherwise nil after each submitted frame. It must
	// be safe for concurrent use.
	SetFault func(error)

	mutex      sync.Mutex
	lossReason string
	lostAt     time.Time
	maxDelay   time.Duration // of the latest frame
	// usabilityErr is the latest result of usability, which belongs to submitFrame.
	usability    usabilityCheck
	usabilityErr error
}

func (s *Stream) recordLoss(reason string) {
	s.mutex.Lock()
	isNew := reason != s.lossReason || time.Since(s.lostAt) >= lossLifetime
	s.lossReason, s.lostAt = reason, time.Now()
	s.mutex.Unlock()
	if isNew {
		s.Logger.Warn("a part of the camera stream is not scanned", "reason", reason)
	}
	s.reportFault(nil)
}

// reportFault passes err to SetFault, or else unusable frames, a recent loss or a long delay.
func (s *Stream) reportFault(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err = cmp.Or(err, s.usabilityErr)
	if err == nil && s.lossReason != "" && time.Since(s.lostAt) < lossLifetime {
		err = errors.New("frames of the stream were lost: " + s.lossReason)
	}
	if err == nil && s.maxDelay >= minFaultDelay {
		err = fmt.Errorf("the stream may be over %v late, so positions are uncertain: lower its bit rate, make the camera send each frame at once, or check its clock", minFaultDelay)
	}
	s.SetFault(err)
}

// SubmitFrames reads the stream until the connection or ctx ends, and returns the cause.
func (s *Stream) SubmitFrames(ctx context.Context) error {
	reader := video.Reader{
		Source: s.URL, FindCamera: s.findCamera,
		OnFrame: func(frame video.Frame) { s.submitFrame(ctx, frame) },
		OnGap:   func(gap video.Gap) { s.recordLoss(gap.Reason) },
	}
	duration, err := reader.ReadFrames(ctx)
	if duration > 0 && ctx.Err() == nil {
		s.recordLoss("the connection was interrupted")
	}
	return fmt.Errorf("camera %s: %w", video.RedactSource(s.URL), err)
}

func (s *Stream) findCamera(receivedAt time.Time) *thermal.Camera {
	return s.Poses.FindCamera(s.Poses.Mount.getCaptureTime(receivedAt), 0, 0)
}

func (s *Stream) submitFrame(ctx context.Context, frame video.Frame) {
	usabilityErr := s.usability.checkFrame(ctx, frame, s.findCamera(frame.ReceivedAt))
	s.mutex.Lock()
	s.maxDelay, s.usabilityErr = frame.MaxDelay, usabilityErr
	s.mutex.Unlock()
	receivedAt := frame.ReceivedAt.UTC()
	image := Image{Name: receivedAt.Format("stream 2006-01-02 15:04:05.0 UTC"), File: frame.JPEG, WrittenAt: receivedAt, MaxEarlier: frame.MaxDelay, IsLagEstimated: !video.IsRTSP(s.URL)}
	image.IsTimeEstimated = frame.IsFrozen
	if frame.IsFrozen || s.findCamera(receivedAt).Locate(0, 0) == nil { // such sightings do not merge, so the pages list each minute as one item
		image.Batch = receivedAt.Format("stream 2006-01-02 15:04 UTC")
	}
	if err := submitUntilDone(ctx, s.Submit, image, s.reportFault); errors.Is(err, ErrImageRejected) {
		s.recordLoss(err.Error())
	}
}

// submitUntilDone retries until ctx ends or the image is rejected, because a frame exists only in memory.
func submitUntilDone(ctx context.Context, submit func(context.Context, Image) error, image Image, setFault func(error)) error {
	for ctx.Err() == nil {
		err := submit(ctx, image)
		setFault(err)
		if err == nil || errors.Is(err, ErrImageRejected) {
			return err
		}
		realtime.Sleep(ctx, time.Second)
	}
	return ctx.Err()
}
