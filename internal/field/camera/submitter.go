// Package camera submits the images of a drone's own camera as jobs, with the pose that the autopilot reported.
package camera

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

// Image is one file or frame of the camera.
type Image struct {
	Name string
	File []byte
	// WrittenAt is when the camera delivered it, or zero if that is unknown.
	WrittenAt time.Time
	// Batch is the label under which the pages group its finding, or empty.
	Batch string
	// IsTimeEstimated is set if WrittenAt may be seconds off, so that the camera's direction at that time says nothing.
	IsTimeEstimated bool
}

// Requester is the part of service.User that a Submitter uses.
type Requester interface {
	HasJob(ctx context.Context, idempotencyKey string) (bool, error)
	SubmitJob(context.Context, service.JobRequest) (service.Job, error)
}

// Submitter turns images into jobs.
type Submitter struct {
	Requester Requester
	Poses     *PoseHistory
}

// SubmitImage returns once the image is on the drone's disk. Its job then waits out overload, isolation and restarts.
// An image with the bytes of an earlier one is not scanned again. After an error the call can be repeated.
func (s *Submitter) SubmitImage(ctx context.Context, image Image) error {
	key := fmt.Sprintf("camera/%x", sha256.Sum256(image.File))
	if isKnown, err := s.Requester.HasJob(ctx, key); err != nil || isKnown {
		return err
	}
	capturedAt := s.Poses.Mount.getCaptureTime(image.WrittenAt)
	options := executor.PrepareOptions{Camera: s.Poses.FindCamera(capturedAt), CapturedAt: capturedAt.UTC().Truncate(time.Millisecond)}
	if image.IsTimeEstimated && options.Camera != nil {
		options.Camera = &thermal.Camera{Position: options.Camera.Position}
	}
	if image.WrittenAt.IsZero() {
		options = executor.PrepareOptions{}
	}
	_, err := s.Requester.SubmitJob(ctx, service.JobRequest{
		Request: job.Request{Kind: executor.KindPerson, Input: image.File, AllowLate: true, IdempotencyKey: key},
		Labels:  service.Labels{Name: strings.ToValidUTF8(image.Name[max(0, len(image.Name)-service.MaxNameBytes):], ""), Batch: image.Batch, ShouldReport: true},
		Prepare: func(ctx context.Context, kind string, file []byte) (executor.Prepared, error) {
			return executor.Prepare(ctx, kind, file, options)
		},
	})
	return err
}
