package workload

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
)

// JobAPI holds the blocking calls of the HTTP handler of a submission. service.User implements it.
type JobAPI interface {
	SubmitJob(context.Context, service.JobRequest) (service.Job, error)
	AwaitJob(ctx context.Context, id string, timeout time.Duration) (service.Job, error)
}

// runJobClient submits offered and waits for its outcome, outside the loop. A refusal is recorded with the time at
// which those calls returned it, so a service that answers late breaks promise P4.
func (d *Driver) runJobClient(offered offeredJob) {
	request, ctx := offered.JobRequest, context.Background()
	request.Input = d.Inputs.Generate(offered.seed, offered.sizeBytes)
	offered.sizeBytes, offered.refusedAt = len(request.Input), &atomic.Pointer[time.Duration]{}
	var tracked *trackedJob // belongs to the loop, like jobID
	var jobID string
	request.ReceivedAt, request.Prepare = time.Now().Add(offered.scheduledAt-d.Now()), d.prepareFile
	request.OnStart = func(status job.Status, upload []byte) {
		jobID = status.ID.String()
		tracked = d.recordSubmission(offered, jobID, upload)
		if tracked != nil {
			tracked.isClientWaiting = true
		}
	}
	answer, err := d.runtime.API.SubmitJob(ctx, request)
	for err == nil && !answer.State.IsFinal() && !request.AllowLate {
		answer, err = d.runtime.API.AwaitJob(ctx, answer.ID.String(), time.Minute)
	}
	answeredAt := d.Now()
	if answer.State == job.Refused || errors.Is(err, service.ErrOverloaded) {
		offered.refusedAt.Store(&answeredAt)
	}
	d.runtime.Post(func() {
		d.preparingCount--
		if tracked != nil {
			d.finishClient(tracked)
			if errors.Is(err, service.ErrOverloaded) { // the ledger discards a withdrawn job without an outcome
				d.recordErrorResponse(jobID, err, answeredAt)
			}
		} else if err != nil {
			d.recordRejection(offered, err, answeredAt)
		}
	})
}

// finishClient records a refusal that the ledger committed before the client had it.
func (d *Driver) finishClient(tracked *trackedJob) {
	refusal := tracked.unseenRefusal
	tracked.isClientWaiting, tracked.unseenRefusal = false, nil
	if refusal != nil {
		d.ObserveJob(*refusal)
	}
}
