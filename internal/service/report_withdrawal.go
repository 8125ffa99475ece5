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
	// maxWithdrawalKeyCount bounds the search for an unused key on a disk that reads every key as damaged.
	maxWithdrawalKeyCount = 16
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
	if err == nil {
		_, err = u.withdrawLostReports(ctx, func(report lostReport) bool { return report.hasImageOf(current) })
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
	return u.withdrawSelected(ctx, batch, func(Job) bool { return true })
}

// WithdrawUnsharedJobs is WithdrawBatch without the jobs that an earlier batch has started, whose findings are listed under that one.
func (u User) WithdrawUnsharedJobs(ctx context.Context, batch string) (int, error) {
	return u.withdrawSelected(ctx, batch, func(current Job) bool { return current.Batch == batch })
}

func (u User) withdrawSelected(ctx context.Context, batch string, isSelected func(Job) bool) (int, error) {
	jobCount, withdrawnCount, err := u.withdrawJobs(ctx, batch, isSelected)
	if err == nil {
		var lostCount int
		lostCount, err = u.withdrawLostReports(ctx, func(report lostReport) bool { return report.Batch == batch })
		jobCount, withdrawnCount = jobCount+lostCount, withdrawnCount+lostCount
	}
	if err == nil && jobCount == 0 {
		return 0, fmt.Errorf("batch %q %w among the jobs of %s", batch, ErrNotFound, u.GetContact().Callsign)
	}
	if err != nil {
		return withdrawnCount, err
	}
	// A retry may have begun after the listing, and before the withdrawal of its job was recorded.
	_, retryCount, err := u.withdrawJobs(ctx, batch, func(current Job) bool {
		return isSelected(current) && current.RetryOf != "" && !current.IsReportWithdrawn
	})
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
		// The people of a job that sends no report are a false alarm too, and must not count as found.
		mayShowPeople := !current.ShouldReport && (!current.State.IsFinal() || current.GetFinding() == client.FindingPeople)
		if isCounted || mayShowPeople || current.ShouldReport && current.State != job.Succeeded {
			group.Go(func() error { return u.WithdrawJob(ctx, current.ID.String()) })
		}
		return true
	})
	return jobCount, withdrawnCount, errors.Join(group.Wait(), visitErr)
}

// WithdrawJob withdraws the report of a job, or keeps the job from sending one. If the disk refuses that, the report stays due.
func (u User) WithdrawJob(ctx context.Context, id string) error {
	return u.runUntilSynced(ctx, func(done func(error)) {
		var current Job
		var err error
		u.member.Store.Prefetch(func() {
			current, err = u.getJob(id)
			u.Reports.prefetchWithdrawal(id)
		}, func() {
			switch {
			case err != nil || current.IsReportWithdrawn && !current.IsReported:
				done(err)
			case current.Report == nil:
				u.Jobs.tryUpdateNote(current.ID, markWithdrawn, u.Reports.beginWithdrawal(current, done))
			default:
				u.Reports.sendWithdrawal(current, done)
			}
		})
	})
}

func markWithdrawn(note *Note) { note.IsReportWithdrawn = true }

// beginWithdrawal holds back the report of current until finish is called with the result of the withdrawal's write.
// finish clears the job's due flag unless that write has failed, and then calls done.
func (r *Reporter) beginWithdrawal(current Job, done func(error)) (finish func(error)) {
	r.withdrawingCounts.Set(current.ID, r.withdrawingCounts.Get(current.ID)+1)
	return func(err error) {
		r.withdrawingCounts.Set(current.ID, r.withdrawingCounts.Get(current.ID)-1)
		if r.withdrawingCounts.Get(current.ID) == 0 {
			r.withdrawingCounts.Delete(current.ID)
		}
		if err == nil {
			r.handheld.Jobs.setDueFlag(current.IdempotencyKey, false)
			r.handheld.Jobs.waiters.notifyWaiters(current.ID.String())
		}
		done(err)
	}
}

// getWithdrawalKey returns the idempotency key of the withdrawal that follows lostCount lost or deleted ones.
func getWithdrawalKey(jobID string, lostCount int) string {
	switch {
	case lostCount == 0:
		return withdrawalKeyPrefix + jobID
	case lostCount < maxWithdrawalKeyCount:
		return fmt.Sprintf("%s%s/%d", withdrawalKeyPrefix, jobID, lostCount)
	}
	return ""
}

// prefetchWithdrawal reads the records that startWithdrawal usually needs.
func (r *Reporter) prefetchWithdrawal(jobID string) {
	for _, key := range []string{reportKeyPrefix + jobID, getWithdrawalKey(jobID, 0), getWithdrawalKey(jobID, 1)} {
		r.member.Messages.GetByKey(key)
	}
}

// startWithdrawal returns the withdrawal of the report of current that the outbox still has, or else starts one.
func (r *Reporter) startWithdrawal(current Job) (message.Status, error) {
	id := current.ID.String()
	withdrawal := client.SurvivorReport{JobID: id, IsWithdrawn: true, Kind: current.Kind, ImageName: current.Name, SubmittedBy: current.Phone, Batch: current.Batch}
	request := r.newReportRequest("", encodeRecord(withdrawal))
	report, _ := r.member.Messages.GetByKey(reportKeyPrefix + id)
	for _, recipient := range report.Recipients { // the team may have changed since
		if !slices.Contains(request.Recipients, recipient) && !r.handheld.GetRoster().GetContact(recipient).IsRevoked {
			request.Recipients = append(request.Recipients, recipient)
		}
	}
	for lostCount := 0; ; lostCount++ {
		request.IdempotencyKey = getWithdrawalKey(id, lostCount)
		sent, isFound := r.member.Messages.GetByKey(request.IdempotencyKey)
		if isFound && len(sent.Abandoned) == 0 {
			return sent, nil
		}
		if !isFound {
			if started, err := r.handheld.Outbox.StartMessage(request); !errors.Is(err, message.ErrKeyConflict) {
				return started, err
			}
		}
	}
}

// sendWithdrawal is idempotent while the outbox has the withdrawal.
func (r *Reporter) sendWithdrawal(current Job, done func(error)) {
	sent, err := r.startWithdrawal(current)
	if err != nil {
		done(err)
		return
	}
	finish := r.beginWithdrawal(current, func(err error) {
		if err == nil {
			r.recordWithdrawal(current.ID, sent.ID, func() { done(nil) })
		} else {
			done(err)
		}
	})
	r.handheld.Outbox.awaitQueued(sent, nil, func(result SendResult) { finish(result.Err) })
}

// recordWithdrawal follows the sync of the withdrawal messageID. isWithdrawn finds that message while the disk refuses the note.
func (r *Reporter) recordWithdrawal(id job.ID, messageID message.ID, done func()) {
	r.trackWithdrawal(id, messageID)
	r.handheld.Jobs.tryUpdateNote(id, markWithdrawn, func(err error) {
		if err != nil {
			r.handheld.Jobs.updateNote(id, markWithdrawn, nil)
		}
		done()
	})
}
