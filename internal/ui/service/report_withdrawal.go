package service

import (
	"context"
	"errors"
	"fmt"

	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const (
	// withdrawalKeyPrefix and a job's ID form the idempotency key of the withdrawal of its report.
	withdrawalKeyPrefix = "survivor-withdrawal/"
	// maxWithdrawingCount withdrawals of a batch share their disk syncs.
	maxWithdrawingCount = 64
)

// WithdrawReport tells the audience of a job's survivor report that it was a false alarm. It returns
// once that message is on the handheld's disk. A report that is not yet in the outbox is never sent.
func (u User) WithdrawReport(ctx context.Context, id string) (Job, error) {
	current, err := u.AwaitJob(ctx, id, 0)
	if err == nil && current.Report == nil {
		err = fmt.Errorf("%w: job %s has no survivor report", ErrConflict, id)
	}
	if err == nil {
		err = u.WithdrawJob(ctx, id)
	}
	if err != nil {
		return Job{}, err
	}
	return u.AwaitJob(ctx, id, 0)
}

// WithdrawBatch withdraws the reports of the user's own jobs with the label batch, and keeps its unfinished jobs
// from sending one. It returns the number of those jobs. The retries of its refused and failed jobs send none either.
// After an error, the call can be repeated.
func (u User) WithdrawBatch(ctx context.Context, batch string) (int, error) {
	jobCount, withdrawnCount, err := u.withdrawJobs(ctx, batch, func(Job) bool { return true })
	if err == nil && jobCount == 0 {
		return 0, fmt.Errorf("batch %q %w among the jobs of %s", batch, ErrNotFound, u.GetContact().Callsign)
	}
	if err != nil {
		return withdrawnCount, err
	}
	// A retry may have begun after the listing, and before the withdrawal of its job was recorded.
	_, retryCount, err := u.withdrawJobs(ctx, batch, func(current Job) bool { return current.RetryOf != "" && !current.IsReportWithdrawn })
	return withdrawnCount + retryCount, err
}

func (u User) withdrawJobs(ctx context.Context, batch string, isSelected func(Job) bool) (jobCount, withdrawnCount int, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxWithdrawingCount)
	visitErr := u.VisitJobs(ctx, client.JobQuery{Batch: batch}, func(current Job) bool {
		if current.Phone != u.Phone || !isSelected(current) {
			return true
		}
		jobCount++
		_, isReportable := u.Reports.getReportable(current)
		isCounted := isReportable || current.IsReported || current.ShouldReport && !current.State.IsFinal()
		if isCounted {
			withdrawnCount++
		}
		if isCounted || current.ShouldReport && current.State != job.Succeeded {
			group.Go(func() error { return u.WithdrawJob(ctx, current.ID.String()) })
		}
		return true
	})
	return jobCount, withdrawnCount, errors.Join(group.Wait(), visitErr)
}

// WithdrawJob withdraws the report of a job, or keeps the job from sending one.
func (u User) WithdrawJob(ctx context.Context, id string) error {
	return u.runUntilDone(ctx, func(done func(error)) {
		var current Job
		var err error
		var isLost bool
		u.member.Store.Prefetch(func() {
			current, err = u.getJob(id)
			sent, isFound := u.member.Messages.GetByKey(withdrawalKeyPrefix + id)
			isLost = current.IsReported && (!isFound || len(sent.Abandoned) > 0)
		}, func() {
			if err != nil || current.IsReportWithdrawn && !isLost {
				done(err)
			} else {
				u.Reports.sendWithdrawal(current, done)
			}
		})
	})
}

func (r *Reporter) sendWithdrawal(current Job, done func(error)) {
	id := current.ID.String()
	recordWithdrawal := func() {
		r.handheld.Jobs.updateNote(current.ID, func(note *Note) { note.IsReportWithdrawn = true }, func() {
			r.handheld.Jobs.waiters.notifyWaiters(id)
			done(nil)
		})
	}
	if current.Report == nil {
		r.handheld.Jobs.setDueFlag(current.IdempotencyKey, false)
		recordWithdrawal()
		return
	}
	withdrawal := client.SurvivorReport{JobID: id, IsWithdrawn: true, Kind: current.Kind, ImageName: current.Name, SubmittedBy: current.Phone, Batch: current.Batch}
	request := r.newReportRequest(withdrawalKeyPrefix+id, encodeRecord(withdrawal))
	if current.IsReportWithdrawn { // the key belongs to the message that is lost or deleted
		request.IdempotencyKey = ""
	}
	report, _ := r.member.Messages.GetByKey(reportKeyPrefix + id)
	for _, recipient := range report.Recipients { // the team may have changed since
		if !slices.Contains(request.Recipients, recipient) && !r.handheld.GetRoster().GetContact(recipient).IsRevoked {
			request.Recipients = append(request.Recipients, recipient)
		}
	}
	status, err := r.handheld.Outbox.StartMessage(request)
	if err == nil {
		r.handheld.Jobs.setDueFlag(current.IdempotencyKey, false)
	}
	r.handheld.Outbox.awaitQueued(status, err, func(result SendResult) {
		if result.Err != nil && !errors.Is(result.Err, message.ErrKeyConflict) {
			done(result.Err)
		} else {
			recordWithdrawal()
		}
	})
}
