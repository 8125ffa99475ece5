package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// reportRetryInterval is the delay before a blocked report is offered to the outbox again.
const reportRetryInterval = time.Second

// reportKeyPrefix and a job's ID form the idempotency key of its first report; see Job.getReportKey.
const reportKeyPrefix = "survivor-report/"

// Reporter sends and withdraws the survivor reports of a handheld.
type Reporter struct {
	component
	receiptTracker
	// blocked holds the reports that the outbox or the disk has refused.
	blocked          ordered.Map[job.ID, *preparedReport]
	blockingError    error // the latest refusal
	isRetryScheduled bool
	lostWithdrawals  *[]lostReport // nil until they have been read after the catch-up
	catchUpDeadline  time.Duration // zero until a report has waited for the catch-up
}

func (r *Reporter) observeReports() {
	r.member.Jobs.HandleCorrections(r.handleCorrection)
	r.member.Messages.Observe(func(status message.Status) {
		if id, isReport := strings.CutPrefix(status.IdempotencyKey, reportKeyPrefix); isReport {
			id, _, _ = strings.Cut(id, "/")
			r.handheld.Jobs.waiters.notifyWaiters(id)
		} else if status.ContentType == client.ContentTypeSurvivor && replica.IsCopy(status.Request) {
			r.handheld.Jobs.waiters.notifyAll()
		}
		if status.State.IsFinal() {
			r.reviewReceipt(status.ID, &status)
		}
	})
}

// reportOutcome sends the survivor report of a final job if one is due. The job's flag is cleared once a command post has it.
func (r *Reporter) reportOutcome(status job.Status) {
	if !r.handheld.Jobs.dueKeys[status.IdempotencyKey] {
		return
	}
	cached := r.service.previews.inputs.Get(status.ID) // the cache may evict it before the disk has answered
	var final Job
	var sent message.Status
	var result executor.Result
	var sentPictures reportPictures
	var isReportable, isWithdrawn bool
	var err, sentErr error
	r.member.Store.Prefetch(func() {
		final, err = r.handheld.Jobs.describeJob(status)
		if result, isReportable = r.getReportable(final); isReportable {
			sent, sentErr = r.findReport(final)
			isWithdrawn = r.isWithdrawn(final)
		}
		if final.IsReportMissed {
			sentPictures = r.readPictures(sent)
		}
	}, func() {
		switch {
		case err != nil || errors.Is(sentErr, store.ErrUnreadable):
			r.service.config.Loop.After(reportRetryInterval, func() { r.reportOutcome(status) })
		case !isReportable || isWithdrawn:
			r.handheld.Jobs.setDueFlag(status.IdempotencyKey, false)
		case final.IsReportMissed && len(r.handheld.GetRoster().ListCommandPosts()) == 0:
			r.awaitPost(status)
		case final.IsReportMissed:
			r.buildReport(final, result, cached, sentPictures, sentErr != nil || len(sent.Abandoned) > 0)
		case sentErr == nil: // before a restart
			r.notifyReportObserver(SentReport{Status: sent, Job: status.ID, Output: final.getReportedOutput()})
			r.recordReport(status, sent)
		case r.isMissed(final, sent, sentErr):
			r.recordMiss(final)
		case final.IsReported:
			r.handheld.Jobs.setDueFlag(status.IdempotencyKey, false)
		default:
			r.sendUnlessLogged(final, func() {
				r.sendUnlessWithdrawnBefore(final, len(result.Detections), func() { r.buildReport(final, result, cached, sentPictures, false) })
			})
		}
	})
}

// readPictures returns the pictures of the report sent that the handheld's disk still has.
func (r *Reporter) readPictures(sent message.Status) reportPictures {
	var report client.SurvivorReport
	_ = json.Unmarshal(sent.Body, &report) // a deleted message has no body
	return reportPictures{r.handheld.Attachments.readLocalParts(report.ThumbnailAttachment), r.handheld.Attachments.readLocalParts(report.CropsAttachment)}
}

func (r *Reporter) buildReport(final Job, result executor.Result, cached *cachedInput, sentPictures reportPictures, isPreviousLost bool) {
	builder := reportBuilder{
		Imaging: r.service.config.Imaging, final: final, result: result, previews: r.handheld.Jobs.selectPreviews(final.Status, listFrames(result)...),
		sealer: r.member.Attachments.Sealer, recipients: r.handheld.GetRoster().ListPictureRecipients(r.member.ID), sentPictures: sentPictures,
		substitutes: r.handheld.GetRoster().ListSubstituteHolders(r.member.ID),
	}
	if cached != nil {
		builder.previews.input = cached.input
	}
	var report *preparedReport
	r.service.previews.offloadWork(func(ctx context.Context) { report = builder.prepareReport(ctx) }, func() {
		if isPreviousLost {
			report.lostCopyID = final.ReportCopyID
		}
		if final.IsReportMissed {
			report.summary.RepeatOf = final.ReportMessageID
			if len(report.pictures) == 0 {
				report.summary.Warnings = append(report.summary.Warnings, unstoredPicturesWarning)
			}
		}
		r.prefetchAndSend(report)
		r.service.previews.requestPreview(final.ID)
	})
}

// getReportable returns the scan of a job with one detection for each person, and whether it warrants a survivor report.
func (r *Reporter) getReportable(final Job) (executor.Result, bool) {
	if !final.ShouldReport || final.State != job.Succeeded && final.ReportRevision == 0 {
		return executor.Result{}, false
	}
	result, err := r.service.config.Imaging.ParseResult(final.Kind, final.getReportedOutput())
	result.Detections = result.ListPeople()
	return result, err == nil && result.Verdict == executor.VerdictPeopleFound && len(result.Detections) > 0
}

func (r *Reporter) newReportRequest(key string, body []byte) message.Request {
	recipients := r.handheld.GetRoster().GetAudience(r.member.ID)
	if r.member.ID.IsCamera() { // nobody reads its inbox
		recipients = slices.Clone(r.handheld.GetRoster().ListCommandPosts())
	}
	return message.Request{
		Content:    message.Content{ContentType: client.ContentTypeSurvivor, Body: body},
		Recipients: recipients, IdempotencyKey: key,
	}
}

// preparedReport is a survivor report that is not yet in the outbox.
type preparedReport struct {
	final        Job
	summary      client.SurvivorReport
	pictures     []attachment.Sealed // those that are not yet on the handheld's disk
	pictureBytes int                 // of the others
	lostCopyID   string              // of an earlier copy that may have had the same idempotency key
}

// sendPictures precedes the summary, so that a summary on disk never names a picture that is not. A summary does not
// wait for room among the queued pictures.
func (r *Reporter) sendPictures(report *preparedReport) error {
	for ; len(report.pictures) > 0; report.pictures = report.pictures[1:] {
		err := r.member.Attachments.Send(report.pictures[0])
		if errors.Is(err, attachment.ErrQueueFull) {
			r.service.config.Logger.Warn("survivor report is sent without pictures", "job", report.summary.JobID, "error", err)
			report.summary.ThumbnailAttachment, report.summary.CropsAttachment, report.summary.CropCount = "", "", 0
			report.summary.Warnings = append(report.summary.Warnings, "no pictures: too many wait on the sender's handheld")
			break
		}
		if err != nil {
			return err
		}
		report.pictureBytes += len(report.pictures[0].Ciphertext)
	}
	report.pictures = nil
	return nil
}

// buildRequest addresses report to the current audience or, if it is a copy, to the current command posts. A copy has
// the idempotency key that ResendMessage would give it.
func (r *Reporter) buildRequest(report *preparedReport) message.Request {
	request := r.newReportRequest(report.final.getReportKey(), nil)
	if first, err := message.ParseID(report.summary.RepeatOf); err == nil {
		request.Recipients, request.Address, request.IdempotencyKey = slices.Clone(r.handheld.GetRoster().ListCommandPosts()), first.String(), ""
		if len(request.Recipients) > 0 {
			request.IdempotencyKey = getResendKey(first, slices.Max(request.Recipients)) + report.lostCopyID
		}
	}
	return request
}

func (r *Reporter) prefetchAndSend(report *preparedReport) {
	r.member.Store.Prefetch(func() { r.member.Messages.GetByKey(r.buildRequest(report).IdempotencyKey) }, func() { r.sendReport(report) })
}

// sendReport makes the idempotent request, and blocks the report if that fails.
// A crash before the note is written repeats the request, which the outbox recognizes by its key.
func (r *Reporter) sendReport(report *preparedReport) {
	id, request := report.final.ID, r.buildRequest(report)
	if !r.handheld.Jobs.dueKeys[report.final.IdempotencyKey] { // it was withdrawn
		r.unblockReport(id)
		return
	}
	if r.withdrawingCounts.Has(id) {
		r.service.config.Loop.After(reportRetryInterval, func() { r.prefetchAndSend(report) })
		return
	}
	if replica.IsCopy(request) && len(request.Recipients) == 0 {
		r.unblockReport(id)
		r.awaitPost(report.final.Status)
		return
	}
	status, isSent := r.member.Messages.GetByKey(request.IdempotencyKey)
	var err error
	if !isSent {
		err = r.sendPictures(report)
	}
	if !isSent && err == nil {
		request.Body = encodeRecord(report.summary)
		status, err = r.handheld.Outbox.StartMessage(request)
	}
	if err == nil {
		r.notifyReportObserver(SentReport{status, id, report.final.getReportedOutput(), report.pictureBytes})
	}
	r.handheld.Outbox.awaitQueued(status, err, func(result SendResult) {
		if result.Err != nil && !errors.Is(result.Err, message.ErrKeyConflict) {
			r.blockReport(report, result.Err)
			return
		}
		r.unblockReport(id)
		r.recordReport(report.final.Status, result.Status)
	})
}

// SentReport is the message that carries the summary of a job's survivor report.
type SentReport struct {
	message.Status
	Job          job.ID
	Output       []byte // the result of a scan that the report summarizes
	PictureBytes int    // 0 for a report from before a restart
}

func (r *Reporter) notifyReportObserver(sent SentReport) {
	if observe := r.service.config.Observer.OnReport; observe != nil && !replica.IsCopy(sent.Request) {
		observe(r.member.ID, sent)
	}
}

// recordReport notes that sent carries the report of final. A camera counts it as reported only once it is stored.
func (r *Reporter) recordReport(final job.Status, sent message.Status) {
	isCamera := r.member.ID.IsCamera()
	if sent.ID == (message.ID{}) { // the key belongs to a message that the disk has lost
		r.handheld.Jobs.updateNote(final.ID, func(note *Note) { note.IsReported, note.IsReportMissed = true, false }, func() {
			r.handheld.Jobs.setDueFlag(final.IdempotencyKey, false)
			r.handheld.Jobs.waiters.notifyWaiters(final.ID.String())
		})
		return
	}
	r.handheld.Jobs.updateNote(final.ID, func(note *Note) {
		note.IsReported, note.IsReportMissed = note.IsReported || !isCamera, false
		note.ReportMessageID = getFirstID(sent).String()
		if replica.IsCopy(sent.Request) {
			note.ReportCopyID = sent.ID.String()
		}
	}, func() {
		r.trackReceipt(sent.ID, final.ID)
		r.handheld.Jobs.waiters.notifyWaiters(final.ID.String())
		if isCamera {
			r.handheld.Outbox.awaitStored(sent, func() {
				r.handheld.Jobs.updateNote(final.ID, func(note *Note) { note.IsReported = true }, func() {
					r.reviewReceipt(sent.ID, nil)
					r.handheld.Jobs.waiters.notifyWaiters(final.ID.String())
				})
			})
		}
	})
}

func (r *Reporter) blockReport(report *preparedReport, cause error) {
	r.blocked.Set(report.final.ID, report)
	r.blockingError = cause
	if cached := r.service.previews.inputs.Get(report.final.ID); cached != nil && !cached.isTried {
		r.service.previews.makePreview(cached, func() {}) // after a restart, the pictures are cut from it
	}
	r.updateReportFault()
	r.scheduleReportRetry(reportRetryInterval)
}

func (r *Reporter) unblockReport(id job.ID) {
	if r.blocked.Has(id) {
		r.blocked.Delete(id)
		r.updateReportFault()
		r.scheduleReportRetry(0)
	}
}

func (r *Reporter) updateReportFault() {
	var detail string
	if count := r.blocked.Len(); count > 0 {
		detail = fmt.Sprintf("survivor reports cannot be sent, and %d wait: %v", count, r.blockingError)
	} else if count := r.missed.Len(); count > 0 {
		detail = fmt.Sprintf("no command post is enrolled, and %d survivor reports wait for one", count)
	}
	r.member.Environment.SetFault("report", detail)
	r.handheld.Jobs.waiters.notifyAll()
}

// scheduleReportRetry sends the oldest blocked report after delay. Its result schedules the next retry.
func (r *Reporter) scheduleReportRetry(delay time.Duration) {
	if r.isRetryScheduled {
		return
	}
	r.isRetryScheduled = true
	r.service.config.Loop.After(delay, func() {
		r.isRetryScheduled = false
		for _, oldest := range r.blocked.All() {
			r.prefetchAndSend(oldest)
			return
		}
	})
}
