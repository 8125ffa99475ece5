package workload

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// The commander opens a finding at its arrival, before its crops can have come, at most once in openInterval.
const openInterval, openTimeout = 200 * time.Millisecond, 10 * time.Second

// NewObserver returns the observer that passes each handheld's events to its driver.
func NewObserver(getDriver func(mesh.NodeID) *Driver) service.Observer {
	return service.Observer{
		OnJob:      func(id mesh.NodeID, status job.Status) { getDriver(id).ObserveJob(status) },
		OnSent:     func(id mesh.NodeID, status message.Status) { getDriver(id).ObserveSent(status) },
		OnDelivery: func(id mesh.NodeID, delivery message.Delivery) { getDriver(id).ObserveDelivery(delivery) },
		OnReport:   func(id mesh.NodeID, sent service.SentReport) { getDriver(id).observeReport(sent) },
		OnAttachment: func(id mesh.NodeID, attached attachment.ID, event attachment.Event) {
			getDriver(id).observeAttachment(attached, event)
		},
	}
}

// isReportDue reports whether the outcome of a job that asked for a report warrants one.
func (d *Driver) isReportDue(status job.Status) bool {
	result, err := d.Imaging.ParseResult(status.Kind, status.Output)
	return status.State == job.Succeeded && err == nil && result.Verdict == executor.VerdictPeopleFound
}

// observeReport records the survivor report that the handheld sends for a job of the driver. After a
// restart the handheld may name the same message again, and after a rollback an earlier one.
func (d *Driver) observeReport(sent service.SentReport) {
	tracked := d.jobs.Get(sent.Job.String())
	if tracked == nil || d.automaticIDs.Has(sent.ID.String()) {
		return
	}
	event := history.Event{
		Kind: history.MessageSubmitted, Message: sent.ID.String(), Job: sent.Job.String(), SizeBytes: len(sent.Body) + sent.PictureBytes,
		Recipients: sent.Recipients, Digest: getDigest(sent.Body), Urgent: new(sent.Urgent),
		Correct: new(d.Inputs.Check(tracked.seed, tracked.sizeBytes, sent.Output) == nil),
	}
	for _, reference := range service.ListAttachments(sent.Content) {
		event.Attachments = append(event.Attachments, reference.ID.String())
	}
	d.recordEvent(event, d.Now())
}

func (d *Driver) observeAttachment(id attachment.ID, event attachment.Event) {
	if event == attachment.Stored {
		d.recordEvent(history.Event{Kind: history.AttachmentStored, Attachment: id.String()}, d.Now())
	} else if d.isCommandPost {
		d.recordEvent(history.Event{Kind: history.AttachmentReceived, Attachment: id.String()}, d.Now())
	}
}

// openFinding fetches the crops of a report as the console does, if the commander is free.
func (d *Driver) openFinding(delivery message.Delivery) {
	if d.Now() < d.nextOpenAt {
		return
	}
	if references := service.ListAttachments(delivery.Content); len(references) > 0 {
		crops := references[len(references)-1]
		d.nextOpenAt = d.Now() + openInterval
		d.recordEvent(history.Event{Kind: history.AttachmentOpened, Attachment: crops.ID.String()}, d.Now())
		d.client.StartFetch(crops, openTimeout)
	}
}
