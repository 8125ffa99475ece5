package service

import (
	"context"
	"errors"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// applyReportStatus sets current.Report. The ledger of a camera is lost with its drone, so its client sees a job as
// pending until nothing depends on that drone: until the scan has found nobody, or its report is stored.
func (r *Reporter) applyReportStatus(current Job, report *client.ReportStatus) Job {
	current.Report = report
	isReportAtRisk := report != nil && !current.IsReported && !current.IsReportWithdrawn && current.ReportRevision == 0
	if r.member.ID.IsCamera() && (current.State == job.Accepted || isReportAtRisk) {
		current.State, current.Output, current.Drones = job.Pending, nil, [2]mesh.NodeID{}
	}
	return current
}

// awaitStored calls done on the loop once sent and its attachments no longer need this handheld.
func (o *Outbox) awaitStored(sent message.Status, done func()) {
	id, isDone := sent.ID.String(), false
	var remove func()
	check := func() bool {
		var status message.Status
		o.member.Store.Prefetch(func() { status, _ = o.member.Messages.ReadStatus(id) }, func() {
			if state := o.handheld.Attachments.applyAttachmentState(status).State; !isDone && (state == message.Stored || state == message.Delivered) {
				isDone = true
				remove()
				done()
			}
		})
		return isDone
	}
	remove = o.waiters.add(id, check)
	check()
}

// HasJob reports whether the ledger has a job with idempotencyKey.
func (u User) HasJob(ctx context.Context, idempotencyKey string) (bool, error) {
	return readOnLoop(ctx, u.Handheld, func() (bool, error) {
		_, err := u.member.Jobs.FindByKey(u.ScopeKey(idempotencyKey))
		if errors.Is(err, store.ErrUnreadable) {
			return false, err
		}
		return err == nil, nil
	})
}
