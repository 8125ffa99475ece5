package batch

import (
	"context"
	"errors"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// An image is finished only once the handheld has its result, or if its content is unusable. Any other outcome may pass,
// so a later attempt must not take it over.

// HasFailed reports whether the file has no complete result, and no open job that may give one.
func (r Result) HasFailed() bool {
	return r.Err != nil || r.Job != nil && r.State.IsFinal() && r.State != client.JobSucceeded
}

// isUnusable reports whether outcome, that of request, is a failure that the request's input causes in every attempt.
func isUnusable(ctx context.Context, request client.JobRequest, outcome client.Job) bool {
	isScanFailure := outcome.Reason == string(job.ReasonExecutionFailed) && slices.Contains(executor.GetBuiltInKinds(), outcome.Kind)
	return len(request.Input) == 0 || isScanFailure && !IsDecodable(ctx, request.Input) && ctx.Err() == nil
}

// IsReportSafe reports whether the survivor report of scanned, if it has one, no longer depends on the handheld.
func IsReportSafe(scanned *client.Job) bool {
	return scanned.Report == nil || slices.Contains([]client.ReportState{client.ReportStored, client.ReportDelivered, client.ReportWithdrawn}, scanned.Report.State)
}

// readLatestSequence returns the sequence number of the handheld's newest job, if the command has a key with which it can meet earlier jobs.
func (s *Submitter) readLatestSequence(ctx context.Context) uint64 {
	s.sequenceReading.Do(func() {
		if s.Request.IdempotencyKey == "" {
			return
		}
		jobs, err := s.Handheld.ListJobs(ctx, 1)
		if err != nil {
			s.latestSequence = ^uint64(0) // that costs at most one further attempt for each image
		} else if len(jobs) > 0 {
			s.latestSequence = ParseSequence(jobs[0].ID)
		}
	})
	return s.latestSequence
}

// ParseSequence returns the position of the job with jobID in the handheld's ledger, or 0 for an invalid ID.
func ParseSequence(jobID string) uint64 {
	id, _ := job.ParseID(jobID)
	return id.Sequence
}

// submitRequest returns the job of request. With AdoptsJobs, that may be one with the same key and other options.
func (s *Submitter) submitRequest(ctx context.Context, request client.JobRequest) (client.Job, error) {
	submitted, err := s.Handheld.SubmitJob(ctx, request)
	if s.AdoptsJobs && getProblemCode(err) == "idempotency_key_conflict" {
		found, queryErr := s.Handheld.QueryJobs(ctx, client.JobQuery{IdempotencyKey: request.IdempotencyKey})
		if queryErr != nil || len(found.Jobs) == 0 {
			return submitted, errors.Join(queryErr, err)
		}
		submitted, err = found.Jobs[0], nil
	}
	if err != nil || s.IsDetached || submitted.State.IsFinal() {
		return submitted, err
	}
	final, err := s.Handheld.AwaitJob(ctx, submitted.ID)
	if err != nil {
		return submitted, err
	}
	return final, nil
}
