package service

import (
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// sendUnlessLogged calls send unless the mission log has the report of final. A job of a backup may have sent
// that after the backup, so it waits for the end of the catch-up.
func (r *Reporter) sendUnlessLogged(final Job, send func()) {
	if r.member.Store.GetRestoreID() == nil || final.ID.Requester == r.member.Environment.Self || final.ReportRevision > 0 {
		send()
		return
	}
	log := r.handheld.Log.replica
	retry := func() { r.service.config.Loop.After(reportRetryInterval, func() { r.reportOutcome(final.Status) }) }
	if log.GetCatchUp().IsActive {
		retry()
		return
	}
	var ids []message.ID
	report := event.Event{ID: message.ID{Sender: r.member.Environment.Self}, Kind: event.KindSighting, Key: final.ID.String()}
	r.member.Store.Prefetch(func() { ids, _ = log.ListTopic(report.GetTopic()) }, func() { // a failed read costs only a second report
		log.ReadRelated(ids, func(records []*event.Record, _ error) {
			if !r.adoptLoggedReport(final.Status, records) {
				send()
			}
		})
	})
}

// adoptLoggedReport notes the report and the withdrawal among the events of a job, and reports whether there is either.
func (r *Reporter) adoptLoggedReport(final job.Status, records []*event.Record) bool {
	var reportID string
	var isWithdrawn bool
	for _, record := range records {
		if record.Key != final.ID.String() {
			continue
		}
		if record.Kind == event.KindSighting && reportID == "" {
			reportID = record.ID.String()
		}
		isWithdrawn = isWithdrawn || record.Kind == event.KindWithdrawal
	}
	if reportID == "" && !isWithdrawn {
		return false
	}
	r.handheld.Jobs.updateNote(final.ID, func(note *Note) {
		note.ReportMessageID, note.IsReported, note.IsReportWithdrawn = reportID, reportID != "", note.IsReportWithdrawn || isWithdrawn
	}, func() {
		r.handheld.Jobs.setDueFlag(final.IdempotencyKey, false)
		r.handheld.Jobs.waiters.notifyWaiters(final.ID.String())
	})
	return true
}
