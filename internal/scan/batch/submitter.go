package batch

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/service"
)

// maxRetryDelay is the longest retry hint that is worth a wait.
const maxRetryDelay = 30 * time.Second

// Options holds the parameters of a Submitter.
type Options struct {
	Handheld *client.Handheld
	// Request is the template of each job. With an IdempotencyKey, equal contents get one job, whatever their paths.
	Request client.JobRequest
	// IsDetached returns a job as soon as the handheld has recorded it.
	IsDetached bool
	// AdoptsJobs takes the job that has a request's key even if it has another deadline or urgency. The key must cover the content.
	AdoptsJobs bool
	// RetriesFailures submits each failed job once more, since its key would return the same failure in every later attempt.
	// Without it, that applies only to the jobs of earlier commands.
	RetriesFailures bool
	// TrustsSidecar sets video.Sidecar.IsChosen.
	TrustsSidecar bool
	// FallsBackToHandheld follows a refusal by a scan on the handheld, which is no retry.
	FallsBackToHandheld bool
	// ParallelCount limits the jobs in progress; zero adapts the limit to their latency. RetryCount limits the retries of each refused one.
	ParallelCount, RetryCount int
	// ReadImage returns the content of a file that is no video. Its error wraps ErrInput.
	ReadImage func(path string) ([]byte, error)
	// OnNotice gets a line for the user. It must be safe for concurrent use.
	OnNotice func(text string)
}

// Submitter has the swarm scan files. It is safe for concurrent use.
type Submitter struct {
	Options
	// limiter is shared by the images and the frames of all videos.
	limiter *limiter
	// latestSequence is that of the handheld's newest job before this command's first one.
	latestSequence  uint64
	sequenceReading sync.Once
}

// NewSubmitter returns a Submitter without jobs.
func NewSubmitter(options Options) *Submitter {
	return &Submitter{Options: options, limiter: newLimiter(options.ParallelCount)}
}

// GetReadAheadCount returns how many images or frames a source that has no list of files should offer at once.
func (s *Submitter) GetReadAheadCount() int {
	const defaultCount = 16
	return cmp.Or(s.ParallelCount, defaultCount)
}

// SubmitFiles passes the result of each of paths to onResult, which must be safe for concurrent use. It stops
// at an error of onResult, and once the handheld is unreachable.
func (s *Submitter) SubmitFiles(ctx context.Context, paths []string, onResult func(Result) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, path := range paths {
		release := s.limiter.acquireSlot(&s.limiter.files)
		if groupCtx.Err() != nil {
			release()
			break
		}
		group.Go(func() error {
			defer release()
			result := s.submitFile(groupCtx, path)
			err := onResult(result)
			if err == nil && IsUnreachable(result.Err) {
				return result.Err
			}
			return err
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func (s *Submitter) submitFile(ctx context.Context, path string) Result {
	if video.IsVideo(path) {
		clip := Video{Source: path, Key: s.deriveKey(""), Sidecar: video.Sidecar{IsChosen: s.TrustsSidecar}, EarlierKey: s.deriveKey(path)}
		if !video.IsStream(path) {
			clip.Digest, _ = ComputeFileDigest(ctx, path) // the scan reports the error
		}
		return s.SubmitVideo(ctx, clip)
	}
	content, err := s.ReadImage(path)
	if err != nil {
		return NewFailure(path, err)
	}
	digest := ComputeDigest(content)
	return s.SubmitImage(ctx, path, content, s.deriveKey("\x00"+digest), s.deriveKey(path), s.deriveKey(path+"\x00"+digest))
}

// SubmitImage runs the job of one file, with retries. key is the idempotency key of its first request, or empty.
// earlierKeys are those that earlier releases have used instead.
func (s *Submitter) SubmitImage(ctx context.Context, path string, content []byte, key string, earlierKeys ...string) Result {
	request := s.Request
	request.Name, request.Input, request.IdempotencyKey = filepath.Base(path), content, s.selectKey(ctx, content, key, earlierKeys...)
	result := s.runJob(ctx, request)
	result.File = path
	return result
}

// runJob submits a job once more, whatever s.RetryCount is, if its result is in doubt or an earlier attempt has left it without one.
func (s *Submitter) runJob(ctx context.Context, request client.JobRequest) Result {
	defer s.limiter.acquireSlot(&s.limiter.jobs)()
	request.Name = strings.ToValidUTF8(request.Name[:min(len(request.Name), service.MaxNameBytes)], "")
	request.IdempotencyKey = cmp.Or(request.IdempotencyKey, client.NewIdempotencyKey()) // a request that fails may have started its job
	result, mayFallBack, latestSequence := Result{BatchLabel: request.Batch}, s.FallsBackToHandheld, s.readLatestSequence(ctx)
	for attempt, isRescanned, isResumed := 0, false, false; result.Err == nil; attempt++ {
		submitted, err := s.submitRequest(ctx, request)
		if getProblemCode(err) == "job_sends_no_report" { // it is that of a run with NoReport
			request.IdempotencyKey, request.RetryOf, attempt = request.IdempotencyKey+service.ReportKeySuffix, "", attempt-1
			continue
		}
		if getProblemCode(err) == "local_scan_unavailable" && s.Request.ScanOn != client.ScanOnHandheld {
			request.ScanOn, attempt = client.ScanOnSwarm, attempt-1 // the handheld has proved faulty since the command began
			continue
		}
		isShed := getProblemCode(err) == "overloaded"
		s.limiter.recordOutcome(submitted, isShed || submitted.Reason == "overloaded" || submitted.Reason == "upload_timeout")
		result.Job, result.Err = nil, err
		if submitted.ID != "" {
			result.Job = &submitted
		}
		delay := time.Duration(submitted.RetryAfterMS) * time.Millisecond
		if problem, ok := errors.AsType[*client.Problem](err); ok && result.Job == nil {
			delay = problem.RetryAfter
		}
		if submitted.State == client.JobRefused || submitted.State == client.JobUnknown {
			request.RetryOf, delay = submitted.ID, cmp.Or(delay, time.Second)
		}
		// An earlier run of the command has retried it. A correction may have found people in it since.
		if submitted.RetriedAs != "" && (submitted.State != client.JobSucceeded || submitted.Finding != client.FindingPeople) {
			request.RetryOf, attempt = submitted.ID, attempt-1
			continue
		}
		if submitted.IsInDoubt() && !isRescanned {
			request.RetryOf, attempt, isRescanned = submitted.ID, attempt-1, true
			continue
		}
		result.IsUnusable = result.HasFailed() && isUnusable(ctx, request, submitted)
		isEarlier := s.RetriesFailures && submitted.State == client.JobFailed || latestSequence > 0 && ParseSequence(submitted.ID) <= latestSequence
		if err == nil && result.HasFailed() && !result.IsUnusable && isEarlier && !isResumed {
			request.RetryOf, attempt, isResumed = submitted.ID, attempt-1, true
			continue
		}
		if mayFallBack && (isShed || submitted.State == client.JobRefused) {
			request.ScanOn, result.Err, attempt, mayFallBack = client.ScanOnHandheld, nil, attempt-1, false
			continue
		}
		if delay == 0 || delay > maxRetryDelay || attempt == s.RetryCount {
			break
		}
		realtime.Sleep(ctx, delay)
		result.Err = ctx.Err()
	}
	result.setError(result.Err)
	return result
}

// getProblemCode returns "" unless err is an answer of the API.
func getProblemCode(err error) string {
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		return problem.Code
	}
	return ""
}
