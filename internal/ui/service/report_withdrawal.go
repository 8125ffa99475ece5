package service

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
	"slices"

	"github.com/vuhara/swarmnet/client"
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
		err = u.withdrawJob(ctx, id)
	}
	if err != nil {
		return Job{}, err
	}
	return u.AwaitJob(ctx, id, 0)
}

// WithdrawBatch withdraws the reports of the user's own jobs with the label batch, and keeps its unfinished jobs
// from sending one. It returns the number of those jobs. After an error, the call can be repeated.
func (u User) WithdrawBatch(ctx context.Context, batch string) (withdrawnCount int, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxWithdrawingCount)
	jobCount := 0
	visitErr := u.VisitJobs(ctx, client.JobQuery{Batch: batch}, func(current Job) bool {
		if current.Phone != u.Phone {
			return true
		}
		jobCount++
		if _, isReportable := u.Reports.getReportable(current); isReportable || current.IsReported || current.ShouldReport && !current.State.IsFinal() {
			withdrawnCount++
			group.Go(func() error { return u.withdrawJob(ctx, current.ID.String()) })
		}
		return true
	})
	if err := errors.Join(group.Wait(), visitErr); err != nil || jobCount > 0 {
		return withdrawnCount, err
	}
	return 0, fmt.Errorf("batch %q %w among the jobs of %s", batch, ErrNotFound, u.GetContact().Callsign)
}

func (u User) withdrawJob(ctx context.Context, id string) error {
	return u.runUntilDone(ctx, func(done func(error)) {
		var current Job
		var err error
		u.member.Store.Prefetch(func() {
			current, err = u.getJob(id)
			u.member.Messages.GetByKey(withdrawalKeyPrefix + id)
		}, func() {
			if err != nil || current.IsReportWithdrawn {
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
