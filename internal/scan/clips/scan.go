package clips

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	parallelJobCount = 4
	retryInterval    = time.Second
)

var errStopped = errors.New("the scan was stopped")

// scanVideo reports whether the video's outcome is on disk, so that its files are no longer needed.
func (l *Library) scanVideo(ctx context.Context, scanning *entry, stored record) (isSaved bool) {
	submitted := stored.Video
	jobIDs := map[float64]string{} // by the frame's offset in seconds
	earlierJobIDs := l.listEarlierJobs(ctx, scanning, submitted)
	scanFrame := func(ctx context.Context, frame video.Frame) (executor.Result, error) {
		l.mutex.Lock()
		scanning.DurationS = video.ConvertToSeconds(frame.ClipDuration)
		request := newFrameRequest(submitted, scanning.ClipDigest, frame)
		l.mutex.Unlock()
		final, err := l.awaitEarlierJob(ctx, submitted, earlierJobIDs[path.Dir(request.IdempotencyKey)])
		if err != nil || final.State != job.Succeeded {
			final, err = l.runJob(ctx, scanning, request)
		}
		if err != nil {
			return executor.Result{}, err
		}
		offsetS := video.ConvertToSeconds(frame.Offset)
		l.mutex.Lock()
		scanning.ProgressS, jobIDs[offsetS] = max(scanning.ProgressS, offsetS), final.ID.String()
		l.mutex.Unlock()
		if final.State != job.Succeeded {
			return executor.Result{}, fmt.Errorf("job %s: %s %s", final.State, final.Reason, final.Detail)
		}
		return executor.ParseResult(final.Kind, final.GetBestOutput())
	}
	var report *video.Report
	err := l.decoders.Acquire(ctx, 1)
	if err == nil {
		report, err = l.scanWithRetries(ctx, stored, scanFrame)
		l.decoders.Release(1)
	}
	if l.ctx.Err() != nil {
		return false
	}
	if err != nil && ctx.Err() != nil {
		err = errStopped
	}
	if err != nil {
		var listErr error
		if report, listErr = l.addEarlierDetections(scanning, report, jobIDs); l.ctx.Err() != nil {
			return false
		} else if listErr != nil {
			err = fmt.Errorf("%w; its earlier jobs cannot be listed, and may have found people: %w", err, listErr)
		}
	}
	return l.finishVideo(scanning, applyOutcome(submitted, report, jobIDs, err), slices.Sorted(maps.Values(jobIDs)), isOutcomeFinal(err))
}

func newFrameRequest(submitted client.Video, clipDigest string, frame video.Frame) service.JobRequest {
	return service.JobRequest{
		Request: job.Request{
			Kind: submitted.Kind, Input: frame.JPEG, AllowLate: true, Urgent: submitted.Urgent,
			// A request that is repeated after its record was deleted finds the same jobs. Another ffmpeg may decode a frame differently.
			IdempotencyKey: fmt.Sprintf("video/%s/%s/%t/%09d/%.8x", submitted.ID, submitted.Kind, submitted.Urgent, frame.Offset.Milliseconds(), sha256.Sum256(frame.JPEG)),
		},
		ScanOn: client.ScanOnAny,
		Labels: service.Labels{Name: frame.FormatName(service.ShortenName(submitted.Name)), Source: frame.FormatSource(clipDigest)},
	}
}

// submitFrame starts the job of one frame. A withdrawal of the batch misses a job that is being submitted and all later ones, so that is made up here.
func (l *Library) submitFrame(ctx context.Context, user service.User, scanning *entry, request service.JobRequest) (service.Job, error) {
	l.mutex.Lock()
	request.ShouldReport, request.Batch = scanning.ShouldReport, scanning.Batch
	l.mutex.Unlock()
	submitted, err := user.SubmitJob(ctx, request)
	if err != nil {
		return submitted, err
	}
	l.mutex.Lock()
	isWithdrawn := scanning.IsWithdrawn
	scanning.Batch = submitted.Batch // a video that is uploaded again after its deletion finds the jobs of the first upload
	l.mutex.Unlock()
	if isWithdrawn {
		err = user.WithdrawJob(ctx, submitted.ID.String())
	}
	return submitted, err
}

// runJob returns a final job. It repeats a request that fails with a transient error, and retries a job whose outcome is
// unknown, as after a restore, and once one that has crashed, because the video's file is deleted after its scan.
func (l *Library) runJob(ctx context.Context, scanning *entry, request service.JobRequest) (service.Job, error) {
	l.mutex.Lock()
	user := service.User{Handheld: l.handheld, Phone: scanning.SubmittedBy}
	l.mutex.Unlock()
	for hasCrashed := false; ; {
		current, err := l.submitFrame(ctx, user, scanning, request)
		for err == nil && !current.State.IsFinal() {
			current, err = user.AwaitJob(ctx, current.ID.String(), time.Minute)
		}
		if errors.Is(err, service.ErrJobSendsNoReport) { // it is that of a deleted video with the same key
			request.IdempotencyKey, request.RetryOf = request.IdempotencyKey+service.ReportKeySuffix, ""
			continue
		}
		if isCrash := current.Reason == job.ReasonExecutorCrashed; err == nil && (current.State == job.Unknown || isCrash && !hasCrashed) {
			request.RetryOf, hasCrashed = current.ID.String(), hasCrashed || isCrash
			continue
		}
		if err == nil || errors.Is(err, job.ErrInvalidRequest) || errors.Is(err, job.ErrKeyConflict) || errors.Is(err, store.ErrCorrupt) {
			return current, err
		}
		if !realtime.Sleep(ctx, retryInterval) {
			return current, ctx.Err()
		}
	}
}

// applyOutcome returns the finished video. The report is nil if no frame was read.
func applyOutcome(finished client.Video, report *video.Report, jobIDs map[float64]string, scanErr error) client.Video {
	finished.State, finished.Finding, finished.Summary = client.VideoFinished, client.FindingNotScanned, "not scanned"
	if scanErr != nil {
		finished.Error = scanErr.Error()
	}
	if report == nil {
		return finished
	}
	encoded, _ := json.Marshal(report.Result)     // its numbers were decoded from JSON
	_ = json.Unmarshal(encoded, &finished.Result) // client.Scan is the public form of executor.Result
	for _, detection := range finished.Result.Detections {
		detection.Track.JobID = jobIDs[detection.Track.BestS]
	}
	for _, gap := range report.Gaps {
		finished.Gaps = append(finished.Gaps, client.VideoGap(gap))
	}
	finished.DurationS, finished.Finding, finished.Summary = report.DurationS, service.ConvertVerdict(report.Verdict), report.GetSummary()
	return finished
}

// finishVideo publishes an outcome. Unless isFinal, the stored record stays unfinished, so the next start repeats the scan.
func (l *Library) finishVideo(scanning *entry, finished client.Video, frameJobIDs []string, isFinal bool) (isSaved bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	earlier := l.selectEntriesLocked(client.VideoFinished)
	for _, other := range earlier {
		scanning.FinishSequence = max(scanning.FinishSequence, other.FinishSequence+1)
	}
	earlier = slices.DeleteFunc(earlier, func(other *entry) bool { return !other.isOutcomeSaved }) // the next start scans those again
	if len(earlier) >= maxFinishedCount {
		l.removeEntryLocked(slices.MinFunc(earlier, func(a, b *entry) int { return cmp.Compare(a.FinishSequence, b.FinishSequence) }))
	}
	finished.ProgressS, finished.Batch, finished.IsWithdrawn = scanning.ProgressS, scanning.Batch, scanning.IsWithdrawn
	scanning.Video, scanning.FrameJobIDs = finished, frameJobIDs
	if !isFinal {
		l.setFaultLocked(finished.ID, "the video "+finished.ID+" is not completely scanned: "+finished.Error)
		return false
	}
	err := l.saveRecord(scanning.record)
	if err != nil {
		l.logger.Warn("the outcome of a video is not stored, so the next start repeats its scan", "video", finished.ID, "error", err)
	}
	scanning.isOutcomeSaved = err == nil
	return scanning.isOutcomeSaved
}
