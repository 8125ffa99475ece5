// Package camera submits the images of a drone's own camera as jobs, with the pose that the autopilot reported.
package camera

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	keyPrefix = "camera/"
	// retryKeySuffix names the second job of an image whose first job's key record is damaged.
	retryKeySuffix = "/retry"

	estimatedPositionWarning = "the position is approximate: the time of this frame within its recording is not known exactly, so the drone may have been far from there"
	repeatedTimeWarning      = "the position is approximate: the drone's clock was set back and showed the time of this image twice, so the drone may have been far from there"
	missingPositionWarning   = "no position: the drone's position at the time of this image is unknown"
)

// ErrImageRejected is wrapped by an error of SubmitImage that concerns only that image.
var ErrImageRejected = errors.New("the image cannot be submitted")

// Digest identifies an image.
type Digest = [sha256.Size]byte

// Image is one file, segment or frame of the camera.
type Image struct {
	Name string
	// Source is that of service.Labels.
	Source string
	File   []byte
	// Digest, if it is zero, is that of File.
	Digest Digest
	// WrittenAt is when the camera delivered it, or zero if that is unknown.
	WrittenAt time.Time
	// MaxEarlier and MaxLater bound the known error of WrittenAt.
	MaxEarlier, MaxLater time.Duration
	// ScannedFrameCount is the number of frames at the start of File that an earlier Image had.
	ScannedFrameCount int
	// PageDigests is set for a TIFF file, whose own digest changes with each further page.
	PageDigests []Digest
	// Batch is the label under which the pages group its finding, or empty.
	Batch string
	// IsTimeEstimated is set if the error of WrittenAt has no bound, so that the camera's direction at that time says nothing.
	IsTimeEstimated bool
	// IsLagEstimated is set if MaxEarlier rests on no timestamp.
	IsLagEstimated bool
	// RetryOf, unless it is empty, is the ID of the image's job, whose result is in doubt.
	RetryOf string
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
	// Reports may be nil.
	Reports *ReportLog
	// Pages remembers which pages of a TIFF file a job scans, for the Auditor.
	Pages StateStore
}

func formatKey(digest Digest) string { return fmt.Sprintf("%s%x", keyPrefix, digest) }

// IsSubmitted reports whether the image with digest has a job.
func (s *Submitter) IsSubmitted(ctx context.Context, digest Digest) (bool, error) {
	if isKnown, err := s.Requester.HasJob(ctx, formatKey(digest)); isKnown || err != nil {
		return isKnown, err
	}
	return s.Requester.HasJob(ctx, formatKey(digest)+retryKeySuffix)
}

// SubmitImage returns once the image is on the drone's disk. Its job then waits out overload, isolation and restarts.
// An image with the Digest of an earlier one is scanned again only with RetryOf. After an error the call can be repeated.
func (s *Submitter) SubmitImage(ctx context.Context, image Image) error {
	if image.Digest == (Digest{}) {
		image.Digest = sha256.Sum256(image.File)
	}
	if isKnown, err := s.IsSubmitted(ctx, image.Digest); err != nil || isKnown && image.RetryOf == "" {
		return err
	}
	skippedFrames, pageKeys := s.Reports.selectPages(image)
	switch {
	case len(pageKeys) > 0:
		s.Pages.SaveState(pageStatePrefix+formatKey(image.Digest), []byte(strings.Join(pageKeys, " ")))
	case s.isReported(image):
		return nil
	case len(skippedFrames) > 0: // every page has a report, but the file has changed since, as by a geotag
		skippedFrames = skippedFrames[:image.ScannedFrameCount]
	}
	for !image.IsTimeEstimated {
		delay := s.Poses.GetPendingDelay(image.WrittenAt.Add(image.MaxLater))
		if delay == 0 {
			break
		}
		if realtime.Sleep(ctx, delay); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	options := s.describeCapture(image)
	options.SkippedFrames = skippedFrames
	request := service.JobRequest{
		Request: job.Request{Kind: executor.KindPerson, Input: image.File, AllowLate: true, IdempotencyKey: formatKey(image.Digest)},
		Labels:  service.Labels{Name: strings.ToValidUTF8(image.Name[max(0, len(image.Name)-service.MaxNameBytes):], ""), Batch: image.Batch, Source: image.Source, ShouldReport: true},
		Prepare: func(ctx context.Context, kind string, file []byte) (executor.Prepared, error) {
			return executor.Prepare(ctx, kind, file, options)
		},
	}
	request.RetryOf = image.RetryOf
	_, err := s.Requester.SubmitJob(ctx, request)
	if errors.Is(err, store.ErrCorrupt) { // the first job may be lost with its key, and a second report is better than none
		request.IdempotencyKey += retryKeySuffix
		_, err = s.Requester.SubmitJob(ctx, request)
	}
	if errors.Is(err, store.ErrCorrupt) || errors.Is(err, job.ErrInvalidRequest) || errors.Is(err, job.ErrKeyConflict) {
		return fmt.Errorf("%w: %w", ErrImageRejected, err)
	}
	return err
}

// isReported allows that a single image was reported before the camera had appended its thumbnail.
func (s *Submitter) isReported(image Image) bool {
	sizeBytes := s.Reports.getReportedBytes(image.Digest)
	return sizeBytes > 0 && (sizeBytes == len(image.File) || len(thermal.ListImageRanges(image.File)) == 1)
}

func (s *Submitter) describeCapture(image Image) executor.PrepareOptions {
	if image.WrittenAt.IsZero() {
		return executor.PrepareOptions{}
	}
	capturedAt := s.Poses.Mount.getCaptureTime(image.WrittenAt)
	options := executor.PrepareOptions{Camera: s.Poses.FindCamera(capturedAt, image.MaxEarlier, image.MaxLater), CapturedAt: capturedAt.UTC().Truncate(time.Millisecond)}
	switch {
	case options.Camera == nil:
		options.PositionWarning = missingPositionWarning
	case image.IsTimeEstimated:
		options.Camera, options.PositionWarning = &thermal.Camera{Position: options.Camera.Position}, estimatedPositionWarning
	case s.Poses.isTimeRepeated(image.WrittenAt):
		options.Camera, options.PositionWarning = &thermal.Camera{Position: options.Camera.Position}, repeatedTimeWarning
	case options.Camera.Validate() != nil: // such as a fisheye lens, which must not fail the scan
		options.Camera = &thermal.Camera{Position: options.Camera.Position}
	case image.IsLagEstimated:
		options.Camera.AddReason(reasonUntimedStream)
	}
	return options
}
