package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// getReportStatus returns where the survivor report of a job is, or nil if its outcome warrants none. It reads the store.
func (r *Reporter) getReportStatus(current Job) (*client.ReportStatus, error) {
	if !current.IsReported {
		if _, isReportable := r.getReportable(current); !isReportable {
			return nil, nil
		}
	}
	sent, err := r.findReport(current)
	if errors.Is(err, store.ErrUnreadable) {
		return nil, fmt.Errorf("report of job %s: %w", current.ID, err)
	}
	return r.describeReport(current, sent, err), nil
}

// HasWithdrawal is IsReportWithdrawn, and also true while the outbox has a withdrawal that the note still lacks. It needs Report.
func (j Job) HasWithdrawal() bool {
	return j.IsReportWithdrawn || j.Report != nil && j.Report.State == client.ReportWithdrawn
}

// describeReport takes the results of findReport.
func (r *Reporter) describeReport(current Job, sent message.Status, err error) *client.ReportStatus {
	roster, isDue := r.handheld.GetRoster(), r.handheld.Jobs.dueKeys[current.IdempotencyKey]
	isMissed := r.isMissed(current, sent, err)
	if r.isWithdrawn(current) {
		return &client.ReportStatus{State: client.ReportWithdrawn, Explanation: "The report was withdrawn."}
	}
	if isMissed && !isDue {
		r.service.config.Loop.Post(func() { r.resumeReport(current.Status) })
	}
	switch {
	case isMissed && len(roster.ListCommandPosts()) == 0:
		return &client.ReportStatus{State: client.ReportBlocked, Explanation: "No command post has the report, and none is enrolled. The handheld sends it to the next one."}
	case isMissed && r.blocked.Len() == 0:
		return &client.ReportStatus{State: client.ReportPreparing, Explanation: "The handheld is preparing the report again, because the command post may lack it."}
	case isMissed:
		return r.describeBlockedReport()
	case err == nil && (current.IsReported || !isDue || r.member.ID.IsCamera()):
		return r.describeSentReport(sent)
	case current.IsReported && errors.Is(err, store.ErrNotFound): // the outbox forgets only finished messages
		return &client.ReportStatus{State: client.ReportDelivered, Explanation: "The report was delivered.", CommandPostHasSummary: roster.HasHadPost()}
	case current.IsReported:
		return &client.ReportStatus{State: client.ReportQueued, Explanation: "The handheld's disk cannot say where the report is."}
	case r.blocked.Len() > 0:
		return r.describeBlockedReport()
	}
	return &client.ReportStatus{State: client.ReportPreparing, Explanation: "The handheld is preparing the report."}
}

func (r *Reporter) describeBlockedReport() *client.ReportStatus {
	explanation := fmt.Sprintf("The report has NOT been sent: %v. The handheld keeps trying.", r.blockingError)
	return &client.ReportStatus{State: client.ReportBlocked, Explanation: explanation}
}

func (r *Reporter) describeSentReport(summary message.Status) *client.ReportStatus {
	roster := r.handheld.GetRoster()
	isCommandPost := func(id mesh.NodeID) bool { return slices.Contains(roster.ListCommandPosts(), id) }
	whole := r.handheld.Attachments.applyAttachmentState(summary)
	status := &client.ReportStatus{CommandPostHasSummary: summary.State != message.Rejected &&
		slices.ContainsFunc(roster.ListReachedPosts(summary), isCommandPost) && !slices.ContainsFunc(summary.Undelivered, isCommandPost)}
	switch {
	case whole.State == message.Rejected:
		status.State, status.Explanation = client.ReportBlocked, "The report has NOT been sent."
	case whole.State == message.Queued && status.CommandPostHasSummary:
		status.State, status.Explanation = client.ReportQueued, "The command post has the count and the positions. The rest of the report still needs this handheld."
	case whole.State == message.Queued:
		status.State, status.Explanation = client.ReportQueued, "The report waits on this handheld. The command post does not have it yet."
	case status.CommandPostHasSummary:
		status.State, status.Explanation = client.ReportDelivered, "The command post has the report."
	case len(roster.ListReachedPosts(summary)) > 0 && !slices.ContainsFunc(summary.Recipients, isCommandPost):
		status.State, status.Explanation = client.ReportDelivered, "A command post had the report before it was revoked. The next one asks for it."
	case whole.State == message.Delivered:
		status.State, status.Explanation = client.ReportDelivered, "The team has the report. The mission has no command post."
	default:
		status.State, status.Explanation = client.ReportStored, "The report is stored on two drones. The command post has not confirmed it yet."
	}
	if whole.Detail != "" && (whole.State == message.Queued || whole.State == message.Rejected) {
		status.Explanation += " Cause: " + whole.Detail + "."
	}
	return status
}

// AddReportStatuses sets Job.Report in jobs of VisitJobs, which leaves it out because it costs disk reads.
func (r *Reporter) AddReportStatuses(ctx context.Context, jobs []Job) error {
	const chunkLength = 32 // keeps each turn of the loop short
	for chunk := range slices.Chunk(jobs, chunkLength) {
		snapshot := slices.Clone(chunk)
		statuses, err := readOnLoop(ctx, r.handheld, func() (statuses []*client.ReportStatus, _ error) {
			for _, current := range snapshot {
				status, err := r.getReportStatus(current)
				if err != nil {
					return nil, err
				}
				statuses = append(statuses, status)
			}
			return statuses, nil
		})
		if err != nil {
			return err
		}
		for index, status := range statuses {
			chunk[index] = r.applyReportStatus(chunk[index], status)
		}
	}
	return nil
}

// AwaitReport is AwaitJob that also waits while the job's survivor report is being prepared or is queued.
func (u User) AwaitReport(ctx context.Context, id string, timeout time.Duration) (Job, error) {
	deadline := time.Now().Add(timeout)
	final, err := u.AwaitJob(ctx, id, timeout)
	if err != nil || final.Report == nil {
		return final, err
	}
	return awaitCondition(ctx, u.Handheld, u.Jobs.waiters, final.ID.String(), time.Until(deadline), func() (Job, bool, error) {
		current, err := u.getJob(id)
		return current, current.Report == nil || current.Report.State != client.ReportPreparing && current.Report.State != client.ReportQueued, err
	})
}
