package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/service"
)

// submitVideo runs one job for each selected frame of source. If key is not empty, the jobs' idempotency keys derive from it.
func (o *submitOptions) submitVideo(ctx context.Context, handheld *client.Handheld, output *batchOutput, source, key string) submitResult {
	return o.submitVideoFrames(ctx, handheld, output, source, key, func(frameRequest) {}, func(string) {})
}

// submitVideoFrames is submitVideo, calls onRequest before the request for each frame, and passes the ID of the first frame's job to onStart.
func (o *submitOptions) submitVideoFrames(ctx context.Context, handheld *client.Handheld, output *batchOutput, source, key string,
	onRequest func(frameRequest), onStart func(jobID string),
) submitResult {
	result := submitResult{File: video.RedactSource(source)}
	if o.isDetached || !slices.Contains(executor.GetBuiltInKinds(), o.request.Kind) {
		result.setError(fmt.Errorf("%w: a video needs one of the kinds %v, and no --no-wait", errInput, executor.GetBuiltInKinds()))
		return result
	}
	frameOptions, name := *o, service.ShortenName(filepath.Base(result.File))
	if frameOptions.request.Batch == "" {
		frameOptions.request.Batch = service.FormatBatchLabel(name, deriveBatchKey(key, source))
	}
	frameOptions.retriesFailure = o.watchedDirectory != ""
	key = cmp.Or(key, client.NewIdempotencyKey())
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var lastReported, lastScanned atomic.Pointer[client.Job]
	filter := withdrawalFilter{reports: o.earlierReports}
	scanFrame := func(ctx context.Context, frame video.Frame) (executor.Result, error) {
		onRequest(frameRequest{Batch: frameOptions.request.Batch, InputSHA256: fmt.Sprintf("%x", sha256.Sum256(frame.JPEG))})
		frameKey := fmt.Sprintf("frame/%x", sha256.Sum256(fmt.Appendf(nil, "%q %d %s", key, frame.Offset, frame.JPEG)))
		jobOptions := frameOptions
		if filter.shouldMute(frame) {
			jobOptions.request.NoReport, frameKey = true, frameKey+"/no-report"
		}
		submitted := jobOptions.submitContent(ctx, handheld, frame.FormatName(name), frame.JPEG, frameKey)
		if submitted.Job != nil && frame.IsFirst {
			onStart(submitted.ID)
		}
		scan, err := parseScan(submitted)
		if err == nil {
			lastScanned.Store(submitted.Job)
		}
		switch {
		case err != nil && GetExitCode(err) == ExitUnreachable:
			cancel(err)
		case err == nil && len(scan.Detections) > 0:
			output.printNotice(fmt.Sprintf("%s: %s (%s)", frame.FormatName(result.File), scan.GetSummary(), submitted.ID))
			if submitted.Report != nil {
				lastReported.Store(submitted.Job)
			}
		}
		return scan, err
	}
	report, err := filter.scanVideo(ctx, source, o.sidecar, o.parallelCount, scanFrame)
	for attempt := 1; errors.Is(err, video.ErrDecoderKilled) && !video.IsStream(source) && attempt < video.MaxDecoderAttemptCount && ctx.Err() == nil; attempt++ {
		report, err = filter.scanVideo(ctx, source, o.sidecar, o.parallelCount, scanFrame) // the earlier frames find their jobs again
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if _, isProblem := errors.AsType[*client.Problem](err); err != nil && !isProblem && GetExitCode(err) == ExitError {
		err = fmt.Errorf("%w: %w", errInput, err)
	}
	result.Video, result.lastReported = report, lastReported.Load()
	if scanned := cmp.Or(result.lastReported, lastScanned.Load()); scanned != nil {
		result.frameJobID = scanned.ID
	}
	result.setError(err)
	return result
}

// parseScan returns the result of a frame's job, or an error that has the job's exit code.
func parseScan(submitted submitResult) (executor.Result, error) {
	switch {
	case submitted.err != nil:
		return executor.Result{}, submitted.err
	case submitted.State == client.JobRefused:
		return executor.Result{}, fmt.Errorf("job %w: %s", errRefused, submitted.Explanation)
	case submitted.State != client.JobSucceeded:
		return executor.Result{}, fmt.Errorf("job %w: %s", errFailed, submitted.Explanation)
	}
	return executor.ParseResult(submitted.Kind, submitted.Result)
}

// computeFileDigest returns the SHA-256 of a file that need not fit in memory.
func computeFileDigest(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return fmt.Sprintf("%x", digest.Sum(nil)), errors.Join(err, file.Close())
}
