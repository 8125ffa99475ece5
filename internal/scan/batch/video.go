package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/service"
)

// Video describes the scan of a clip or a stream.
type Video struct {
	Source string
	// Digest is that of a clip's file, and empty for a stream.
	Digest string
	// Key, unless it is empty, gives a frame with the same offset and content the same job in each scan.
	Key     string
	Sidecar video.Sidecar
	// EarlierReports keeps the scan from repeating the withdrawn ones.
	EarlierReports []FrameReport
	// EarlierKey is the Key of an earlier release, or empty.
	EarlierKey string
}

// formatFrameKey returns "" if videoKey is empty.
func formatFrameKey(videoKey string, frame video.Frame) string {
	if videoKey == "" {
		return ""
	}
	return "frame/" + ComputeDigest(fmt.Appendf(nil, "%q %d %s", videoKey, frame.Offset, frame.JPEG))
}

// SubmitVideo runs one job for each selected frame of clip.
func (s *Submitter) SubmitVideo(ctx context.Context, clip Video) Result {
	result, template := Result{File: video.RedactSource(clip.Source)}, s.Request
	if s.IsDetached || !slices.Contains(executor.GetBuiltInKinds(), template.Kind) {
		return NewFailure(result.File, fmt.Errorf("%w: a video needs one of the kinds %v, and no --no-wait", ErrInput, executor.GetBuiltInKinds()))
	}
	name, labelKey := service.ShortenName(filepath.Base(result.File)), ""
	if clip.Key != "" {
		labelKey = clip.Key + cmp.Or(clip.Digest, clip.Source)
	}
	template.Batch, clip.Key = cmp.Or(template.Batch, service.FormatBatchLabel(name, labelKey)), cmp.Or(clip.Key, client.NewIdempotencyKey())
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var lastUnsafe, lastReported, lastScanned atomic.Pointer[client.Job]
	var used findingLog
	filter := withdrawalFilter{reports: clip.EarlierReports}
	scanFrame := func(ctx context.Context, frame video.Frame) (executor.Result, error) {
		request := template
		request.Name, request.Source, request.Input = frame.FormatName(name), frame.FormatSource(clip.Digest), frame.JPEG
		request.IdempotencyKey = s.selectKey(ctx, frame.JPEG, formatFrameKey(clip.Key, frame), formatFrameKey(clip.EarlierKey, frame))
		if filter.shouldMute(frame) {
			request.NoReport, request.IdempotencyKey = true, request.IdempotencyKey+"/no-report"
		}
		submitted := s.runJob(ctx, request)
		scan, err := submitted.parseScan()
		if err == nil {
			lastScanned.Store(submitted.Job)
			used.findings.Store(submitted.ID, submitted.Finding)
		}
		switch {
		case IsUnreachable(err):
			cancel(err)
		case err == nil && len(scan.Detections) > 0:
			s.OnNotice(fmt.Sprintf("%s: %s (%s)", frame.FormatName(result.File), scan.GetSummary(), submitted.ID))
			if submitted.Report != nil {
				lastReported.Store(submitted.Job)
			}
			if !IsReportSafe(submitted.Job) {
				lastUnsafe.Store(submitted.Job)
			}
		}
		return scan, err
	}
	report, err := filter.scanVideo(ctx, clip.Source, clip.Sidecar, s.GetReadAheadCount(), scanFrame)
	for attempt := 1; errors.Is(err, video.ErrDecoderKilled) && !video.IsStream(clip.Source) && attempt < video.MaxDecoderAttemptCount && ctx.Err() == nil; attempt++ {
		report, err = filter.scanVideo(ctx, clip.Source, clip.Sidecar, s.GetReadAheadCount(), scanFrame) // the earlier frames find their jobs again
	}
	if report != nil && !video.IsStream(clip.Source) && ctx.Err() == nil && used.isOutdated(ctx, s.Handheld, template.Batch) {
		s.OnNotice(result.File + ": the drones have corrected or doubted a frame's result, so the video is read again")
		report, err = filter.scanVideo(ctx, clip.Source, clip.Sidecar, s.GetReadAheadCount(), scanFrame)
	}
	if _, isProblem := errors.AsType[*client.Problem](err); ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if err != nil && !isProblem && !errors.Is(err, ErrRefused) && !errors.Is(err, ErrFailed) {
		err = fmt.Errorf("%w: %w", ErrInput, err)
	}
	result.Video, result.FrameJob, result.BatchLabel = report, cmp.Or(lastUnsafe.Load(), lastReported.Load(), lastScanned.Load()), template.Batch
	result.setError(err)
	return result
}
