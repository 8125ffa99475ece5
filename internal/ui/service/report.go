package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// reportRetryInterval is the delay before a blocked report is offered to the outbox again.
const reportRetryInterval = time.Second

// reportKeyPrefix and a job's ID form the idempotency key of its report.
const reportKeyPrefix = "survivor-report/"

// reportState holds the survivor reports of a handheld that its outbox or disk has refused.
type reportState struct {
	blocked          ordered.Map[job.ID, *preparedReport]
	blockingError    error // the latest refusal
	isRetryScheduled bool
}

func (h *Handheld) observeReports() {
	h.member.Messages.Observe(func(status message.Status) {
		if id, isReport := strings.CutPrefix(status.IdempotencyKey, reportKeyPrefix); isReport {
			h.jobWaiters.notifyWaiters(id)
		}
	})
}

// findReport returns the message that carries the report of a job.
func (h *Handheld) findReport(id job.ID) (message.Status, bool) {
	sent, isFound := h.member.Messages.GetByKey(reportKeyPrefix + id.String())
	return sent, isFound && sent.State != message.Pending
}

// reportOutcome sends the survivor report of a final job if one is due, and then clears the job's flag.
func (h *Handheld) reportOutcome(status job.Status) {
	if !h.dueKeys[status.IdempotencyKey] {
		return
	}
	cached := h.service.previews.inputs.Get(status.ID) // the cache may evict it before the disk has answered
	var final Job
	var sent message.Status
	var isSent bool
	var err error
	h.member.Store.Prefetch(func() {
		final, err = h.describeJob(status)
		sent, isSent = h.findReport(status.ID)
	}, func() {
		switch {
		case err != nil:
			h.service.config.Loop.After(reportRetryInterval, func() { h.reportOutcome(status) })
		case isSent: // before a restart
			h.notifyReportObserver(SentReport{Status: sent, Job: status.ID})
			h.recordReport(status, sent)
		default:
			h.buildReport(final, cached)
		}
	})
}

func (h *Handheld) buildReport(final Job, cached *cachedInput) {
	result, isReportable := h.getReportable(final)
	if !isReportable || final.IsReported || final.IsReportWithdrawn {
		h.setDueFlag(final.IdempotencyKey, false)
		return
	}
	builder := reportBuilder{
		Imaging: h.service.config.Imaging, final: final, result: result, previews: h.selectPreviews(final.Status, listFrames(result)...),
		sealer: h.member.Attachments.Sealer, recipients: h.GetRoster().listPictureRecipients(h.member.ID),
	}
	if cached != nil {
		builder.previews.input = cached.input
	}
	var report *preparedReport
	h.service.previews.offloadWork(func(ctx context.Context) { report = builder.prepareReport(ctx) }, func() {
		h.member.Store.Prefetch(func() { h.findReport(final.ID) }, func() { h.sendReport(report) })
		h.service.previews.requestPreview(final.ID)
	})
}

// getReportable returns the scan of a job, and whether it warrants a survivor report.
func (h *Handheld) getReportable(final Job) (executor.Result, bool) {
	if !final.ShouldReport || final.State != job.Succeeded {
		return executor.Result{}, false
	}
	result, err := h.service.config.Imaging.ParseResult(final.Kind, final.Output)
	return result, err == nil && result.Verdict == executor.VerdictPeopleFound && len(result.Detections) > 0
}

func (h *Handheld) newReportRequest(key string, body []byte) message.Request {
	recipients := h.GetRoster().GetAudience(h.member.ID)
	if h.member.ID.IsCamera() { // nobody reads its inbox
		recipients = slices.Clone(h.GetRoster().commandPosts)
	}
	return message.Request{
		Content:    message.Content{ContentType: client.ContentTypeSurvivor, Body: body},
		Recipients: recipients, IdempotencyKey: key,
	}
}

// preparedReport is a survivor report that is not yet in the outbox.
type preparedReport struct {
	final        job.Status
	summary      client.SurvivorReport
	pictures     []attachment.Sealed // those that are not yet on the handheld's disk
	pictureBytes int                 // of the others
}

// sendPictures precedes the summary, so that a summary on disk never names a picture that is not. A summary does not
// wait for room among the queued pictures.
func (h *Handheld) sendPictures(report *preparedReport) error {
	for ; len(report.pictures) > 0; report.pictures = report.pictures[1:] {
		err := h.member.Attachments.Send(report.pictures[0])
		if errors.Is(err, attachment.ErrQueueFull) {
			h.service.config.Logger.Warn("survivor report is sent without pictures", "job", report.summary.JobID, "error", err)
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

// sendReport makes the idempotent request for the current audience, and blocks the report if that fails.
// A crash before the flag is cleared repeats the request, which the outbox recognizes by its key.
func (h *Handheld) sendReport(report *preparedReport) {
	id := report.final.ID
	if !h.dueKeys[report.final.IdempotencyKey] { // it was withdrawn
		h.unblockReport(id)
		return
	}
	var status message.Status
	err := h.sendPictures(report)
	if err == nil {
		status, err = h.StartMessage(h.newReportRequest(reportKeyPrefix+id.String(), encodeRecord(report.summary)))
	}
	if err == nil {
		h.notifyReportObserver(SentReport{status, id, report.pictureBytes})
	}
	h.awaitQueued(status, err, func(result SendResult) {
		if result.Err != nil && !errors.Is(result.Err, message.ErrKeyConflict) {
			h.blockReport(report, result.Err)
			return
		}
		h.unblockReport(id)
		h.recordReport(report.final, result.Status)
	})
}

// SentReport is the message that carries the summary of a job's survivor report.
type SentReport struct {
	message.Status
	Job          job.ID
	PictureBytes int // 0 for a report from before a restart
}

func (h *Handheld) notifyReportObserver(sent SentReport) {
	if observe := h.service.config.Observer.OnReport; observe != nil {
		observe(h.member.ID, sent)
	}
}

// recordReport notes that the report of final is in the outbox. A camera does so only once the report is stored.
func (h *Handheld) recordReport(final job.Status, sent message.Status) {
	if h.member.ID.IsCamera() {
		h.awaitStored(sent, func() { h.writeReportNote(final, sent) })
	} else {
		h.writeReportNote(final, sent)
	}
}

func (h *Handheld) writeReportNote(final job.Status, sent message.Status) {
	h.updateNote(final.ID, func(note *Note) {
		note.IsReported = true
		if sent.ID != (message.ID{}) {
			note.ReportMessageID = sent.ID.String()
		}
	}, func() {
		h.setDueFlag(final.IdempotencyKey, false)
		h.jobWaiters.notifyWaiters(final.ID.String())
	})
}

func (h *Handheld) blockReport(report *preparedReport, cause error) {
	h.reports.blocked.Set(report.final.ID, report)
	h.reports.blockingError = cause
	if cached := h.service.previews.inputs.Get(report.final.ID); cached != nil && !cached.isTried {
		h.service.previews.makePreview(cached, func() {}) // after a restart, the pictures are cut from it
	}
	h.updateReportFault()
	h.scheduleReportRetry(reportRetryInterval)
}

func (h *Handheld) unblockReport(id job.ID) {
	if h.reports.blocked.Has(id) {
		h.reports.blocked.Delete(id)
		h.updateReportFault()
		h.scheduleReportRetry(0)
	}
}

func (h *Handheld) updateReportFault() {
	var detail string
	if count := h.reports.blocked.Len(); count > 0 {
		detail = fmt.Sprintf("survivor reports cannot be sent, and %d wait: %v", count, h.reports.blockingError)
	}
	h.member.Environment.SetFault("report", detail)
	h.jobWaiters.notifyAll()
}

// scheduleReportRetry sends the oldest blocked report after delay. Its result schedules the next retry.
func (h *Handheld) scheduleReportRetry(delay time.Duration) {
	if h.reports.isRetryScheduled {
		return
	}
	h.reports.isRetryScheduled = true
	h.service.config.Loop.After(delay, func() {
		h.reports.isRetryScheduled = false
		for _, oldest := range h.reports.blocked.All() {
			h.member.Store.Prefetch(func() { h.findReport(oldest.final.ID) }, func() { h.sendReport(oldest) })
			return
		}
	})
}
