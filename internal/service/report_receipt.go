package service

import (
	"cmp"
	"errors"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// reviewedCount unconfirmed reports are read in each reportRetryInterval. A post's receipt causes no event while
// another recipient lacks the message.
const reviewedCount = 8

// receiptTracker keeps a report due until a command post has its summary. If every post that was to get it is revoked
// first, or there was none, the report is *missed*, and a copy goes to the next posts.
type receiptTracker struct {
	unconfirmed ordered.Map[message.ID, job.ID]
	// missed holds the idempotency keys of the jobs whose reports wait for the enrollment of a post.
	missed ordered.Map[job.ID, string]
	// withdrawals holds the messages of the withdrawals that are not known to be delivered; see trackWithdrawal.
	withdrawals ordered.Map[job.ID, message.ID]
	// withdrawingCounts holds the withdrawals that wait for the disk; see beginWithdrawal.
	withdrawingCounts ordered.Map[job.ID, int]
	reviewedPosts     []mesh.NodeID
	isReviewScheduled bool
}

// isMissed takes the results of findReport. A message that is gone while its report is due may have been missed,
// which takes damage or a revocation. A needless copy raises no second finding.
func (r *Reporter) isMissed(current Job, sent message.Status, err error) bool {
	roster := r.handheld.GetRoster()
	if err == nil || current.IsReportMissed {
		return current.IsReportMissed || roster.IsMissedByPosts(sent)
	}
	mayBeUndelivered := errors.Is(err, store.ErrCorrupt) && roster.HasHadPost() || !errors.Is(err, store.ErrUnreadable) && roster.HasRevokedPost()
	return current.ReportMessageID != "" && r.handheld.Jobs.dueKeys[current.IdempotencyKey] && mayBeUndelivered
}

// findReport returns the latest message that carries the report of a job, by its note or else by its idempotency key.
// It gives store.ErrNotFound for none, and for one that the outbox has deleted.
func (r *Reporter) findReport(current Job) (sent message.Status, err error) {
	err = store.ErrNotFound
	if id := cmp.Or(current.ReportCopyID, current.ReportMessageID); id != "" {
		sent, err = r.member.Messages.ReadStatus(id)
	}
	if err == nil || current.ReportCopyID != "" {
		return sent, err
	}
	if first, isFound := r.member.Messages.GetByKey(current.getReportKey()); isFound && first.State != message.Pending {
		return first, nil
	}
	return message.Status{}, err
}

// isWithdrawn also finds a withdrawal that the note lacks after damage, a crash or a refused write.
func (r *Reporter) isWithdrawn(current Job) bool {
	if current.IsReportWithdrawn {
		return true
	}
	sent, isFound := r.member.Messages.GetByKey(withdrawalKeyPrefix + current.ID.String())
	return isFound && sent.State != message.Pending
}

// trackReceipt follows the message id, which carries the report of a job.
func (r *Reporter) trackReceipt(id message.ID, jobID job.ID) {
	r.unconfirmed.Set(id, jobID)
	r.reviewReceipt(id, nil)
	r.scheduleReview()
}

// reviewReceipt ends the tracking of the message id once it has reached a post, or is missed. final is its status if that
// is known to be final, because the outbox may then delete it.
func (r *Reporter) reviewReceipt(id message.ID, final *message.Status) {
	if !r.unconfirmed.Has(id) {
		return
	}
	jobID := r.unconfirmed.Get(id)
	var current Job
	var sent message.Status
	var jobErr, sentErr error
	r.member.Store.Prefetch(func() {
		var status job.Status
		if status, jobErr = r.member.Jobs.Find(jobID.String()); jobErr == nil {
			current, jobErr = r.handheld.Jobs.describeJob(status)
		}
		if final != nil {
			sent = *final
		} else {
			sent, sentErr = r.member.Messages.ReadStatus(id.String())
		}
	}, func() {
		switch roster := r.handheld.GetRoster(); {
		case !r.unconfirmed.Has(id) || errors.Is(jobErr, store.ErrUnreadable) || errors.Is(sentErr, store.ErrUnreadable):
		case jobErr != nil || !r.handheld.Jobs.dueKeys[current.IdempotencyKey]:
			r.unconfirmed.Delete(id)
		case r.isMissed(current, sent, sentErr):
			r.unconfirmed.Delete(id)
			r.recordMiss(current)
		case r.member.ID.IsCamera() && !current.IsReported:
		case sentErr != nil || len(roster.ListReachedPosts(sent)) > 0 || !roster.HasHadPost():
			r.unconfirmed.Delete(id)
			r.handheld.Jobs.setDueFlag(current.IdempotencyKey, false)
		}
	})
}

func (r *Reporter) recordMiss(current Job) {
	r.handheld.Jobs.updateNote(current.ID, func(note *Note) { note.IsReportMissed = true }, func() { r.reportOutcome(current.Status) })
}

// awaitPost calls reportOutcome for a missed report once the roster has a command post.
func (r *Reporter) awaitPost(final job.Status) {
	r.missed.Set(final.ID, final.IdempotencyKey)
	r.updateReportFault()
	r.scheduleReview()
}

func (r *Reporter) scheduleReview() {
	if r.isReviewScheduled || r.unconfirmed.Len()+r.missed.Len()+r.withdrawals.Len() == 0 {
		return
	}
	r.isReviewScheduled = true
	r.service.config.Loop.After(reportRetryInterval, func() {
		r.isReviewScheduled = false
		r.reviewUnconfirmed()
		r.resumeMissed()
		r.reviewWithdrawals()
		r.scheduleReview()
	})
}

// reviewUnconfirmed reviews the next reports in turn, or all of them after a change of the command posts.
func (r *Reporter) reviewUnconfirmed() {
	posts := r.handheld.GetRoster().ListCommandPosts()
	isChanged := !slices.Equal(posts, r.reviewedPosts)
	r.reviewedPosts = posts
	var ids []message.ID
	for id := range r.unconfirmed.All() {
		if !isChanged && len(ids) == reviewedCount {
			break
		}
		ids = append(ids, id)
	}
	for _, id := range ids {
		if jobID := r.unconfirmed.Get(id); r.unconfirmed.Has(id) {
			r.unconfirmed.Delete(id)
			r.unconfirmed.Set(id, jobID)
			r.reviewReceipt(id, nil)
		}
	}
}

func (r *Reporter) resumeMissed() {
	var keys []string
	for id, key := range r.missed.All() {
		if len(r.reviewedPosts) > 0 || !r.handheld.Jobs.dueKeys[key] {
			r.missed.Delete(id)
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		r.member.Store.Prefetch(func() { _, _ = r.member.Jobs.FindByKey(key) }, func() { r.handheld.Jobs.recoverReport(key, nil) })
	}
	if len(keys) > 0 {
		r.updateReportFault()
	}
}

// resumeReport makes a missed report due again. An earlier release cleared the flag once the outbox had the report.
func (r *Reporter) resumeReport(final job.Status) {
	if !r.handheld.Jobs.dueKeys[final.IdempotencyKey] {
		r.handheld.Jobs.setDueFlag(final.IdempotencyKey, true)
		r.reportOutcome(final)
	}
}
