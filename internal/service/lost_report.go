package service

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// WatchKeyPrefix begins the idempotency keys of the images of submit --watch, which derive from their content.
const WatchKeyPrefix = "watch/"

// MaxCatchUpWait bounds how long after the first of them a restored handheld holds back the reports that may repeat a withdrawn one.
const MaxCatchUpWait = 10 * time.Second

// lostReport is a survivor report that the mission log has returned to a restored handheld, whose ledger lacks its job.
// Its IsWithdrawn says that the log also has its withdrawal.
type lostReport struct {
	client.SurvivorReport
	jobID job.ID
}

// hasImageOf reports whether current is a scan of the same image by the same person and detector.
func (l lostReport) hasImageOf(current Job) bool {
	return l.ImageDigest != "" && l.ImageDigest == current.GetImageDigest() && l.SubmittedBy == current.Phone && l.Kind == current.Kind
}

// listLostReports calls done with the lost reports that have an event of kind. Only a restored handheld has any.
func (r *Reporter) listLostReports(kind event.Kind, done func([]lostReport, error)) {
	if r.member.Store.GetRestoreID() == nil {
		done(nil, nil)
		return
	}
	r.handheld.Log.replica.Flush(func(error) { r.readLostReports(kind, done) }) // a full disk leaves the events that it has
}

// readLostReports finds only the events that the log has written to the store.
func (r *Reporter) readLostReports(kind event.Kind, done func([]lostReport, error)) {
	var ids []message.ID
	ownEvents := r.member.Store.Read(store.KeyRange{Prefix: replica.GetAuthorPrefix(r.member.ID)})
	r.service.config.Loop.Offload(func() {
		for stored, err := range ownEvents {
			if id, isMatched := replica.MatchKind(stored.Value, kind); err == nil && isMatched { // the log repairs an unreadable event
				ids = append(ids, id)
			}
		}
	}, func() {
		r.handheld.Log.replica.ReadRelated(ids, func(records []*event.Record, err error) {
			var lost []lostReport
			reports := r.parseEarlierReports(records)
			r.member.Store.Prefetch(func() {
				lost = slices.DeleteFunc(slices.Clone(reports), func(report lostReport) bool {
					_, findErr := r.member.Jobs.Find(report.JobID)
					return !errors.Is(findErr, store.ErrNotFound)
				})
			}, func() { done(lost, err) })
		})
	})
}

// parseEarlierReports returns one report for each job of an earlier run among records.
func (r *Reporter) parseEarlierReports(records []*event.Record) (reports []lostReport) {
	isWithdrawn, isListed := map[string]bool{}, map[string]bool{}
	for _, record := range records {
		if record.Kind == event.KindWithdrawal && record.GetAuthor() == r.member.ID {
			isWithdrawn[record.Key] = true
		}
	}
	for _, record := range records {
		id, isValid := job.ParseID(record.Key)
		isEarlier := isValid && id.Requester.ID == r.member.ID && id.Requester != r.member.Environment.Self
		report := lostReport{jobID: id}
		if isEarlier && record.Kind == event.KindSighting && record.GetAuthor() == r.member.ID && !isListed[record.Key] && json.Unmarshal(record.Body, &report.SurvivorReport) == nil {
			report.JobID, report.IsWithdrawn, isListed[record.Key] = record.Key, isWithdrawn[record.Key], true
			reports = append(reports, report)
		}
	}
	return reports
}

// withdrawLostReports withdraws the user's open lost reports for which isSelected holds, and returns their number.
func (u User) withdrawLostReports(ctx context.Context, isSelected func(lostReport) bool) (withdrawnCount int, _ error) {
	reports, listErr := awaitResult(ctx, u.Handheld, func(done func([]lostReport, error)) { u.Reports.listLostReports(event.KindSighting, done) })
	for _, report := range reports {
		if report.IsWithdrawn || report.SubmittedBy != u.Phone || !isSelected(report) {
			continue
		}
		lost := Job{Labels: Labels{Name: report.ImageName, Batch: report.Batch, Phone: report.SubmittedBy}}
		lost.ID, lost.Kind = report.jobID, report.Kind
		if err := u.runUntilSynced(ctx, func(done func(error)) {
			u.member.Store.Prefetch(func() { u.Reports.prefetchWithdrawal(report.JobID) }, func() {
				sent, err := u.Reports.startWithdrawal(lost)
				u.Outbox.awaitQueued(sent, err, func(result SendResult) { done(result.Err) })
			})
		}); err != nil {
			return withdrawnCount, err
		}
		withdrawnCount++
	}
	return withdrawnCount, listErr
}

// mayRepeatLostJob reports whether an earlier job with the image and the batch of j had its idempotency key too. That holds for
// an image of submit --watch, and for a frame whose batch has the default label of a video with a key. A user's own label may be reused for a new scan.
func (j Job) mayRepeatLostJob() bool {
	videoName, _ := video.ParseFrameName(j.Name)
	code, hasName := strings.CutPrefix(j.Batch, ShortenName(videoName)+" ")
	_, codeErr := hex.DecodeString(code)
	return strings.Contains(j.IdempotencyKey, WatchKeyPrefix) || j.Source != "" && hasName && codeErr == nil && len(code) == 2*batchCodeBytes
}

// sendUnlessWithdrawnBefore calls send unless final repeats a lost job whose report was withdrawn, with no further person.
// It waits for the catch-up for at most MaxCatchUpWait, because that delays new reports too.
func (r *Reporter) sendUnlessWithdrawnBefore(final Job, detectionCount int, send func()) {
	if final.ReportRevision > 0 || !final.mayRepeatLostJob() {
		send()
		return
	}
	decide := func(reports []lostReport) {
		if !slices.ContainsFunc(reports, func(report lostReport) bool {
			return report.IsWithdrawn && report.hasImageOf(final) && report.Batch == final.Batch && report.DetectionCount >= detectionCount
		}) {
			send()
			return
		}
		r.handheld.Jobs.updateNote(final.ID, markWithdrawn, func() {
			r.handheld.Jobs.setDueFlag(final.IdempotencyKey, false)
			r.handheld.Jobs.waiters.notifyWaiters(final.ID.String())
		})
	}
	if r.lostWithdrawals != nil {
		decide(*r.lostWithdrawals)
		return
	}
	isComplete := !r.handheld.Log.replica.GetCatchUp().IsActive
	if now := r.member.Environment.Clock.Now(); !isComplete && r.member.Store.GetRestoreID() != nil {
		if r.catchUpDeadline = cmp.Or(r.catchUpDeadline, now+MaxCatchUpWait); now < r.catchUpDeadline {
			r.service.config.Loop.After(reportRetryInterval, func() { r.reportOutcome(final.Status) })
			return
		}
	}
	r.listLostReports(event.KindWithdrawal, func(reports []lostReport, err error) { // a failed read costs only a second report
		if isComplete && err == nil {
			r.lostWithdrawals = &reports
		}
		decide(reports)
	})
}
