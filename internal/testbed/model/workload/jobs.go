package workload

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// Runtime runs the parts of a submission that the HTTP API runs outside the event loop.
type Runtime struct {
	// With API, each job has a goroutine that blocks in it as an HTTP handler does, and Post returns to the loop.
	API  JobAPI
	Post func(callback func())

	// Virtual time has no goroutines, so the simulator models that handler. Offload runs work, which takes duration,
	// outside the loop and then done on it. StartTimer runs callback after delay, without waiting for the disk.
	Offload    func(duration time.Duration, work, done func())
	StartTimer func(delay time.Duration, callback func())
}

// offeredJob is a job on its way to the ledger.
type offeredJob struct {
	service.JobRequest
	sizeBytes   int
	seed        uint64
	scheduledAt time.Duration
	// refusedAt is when the client had a refusal that the ledger had not yet synced, or nil.
	refusedAt *atomic.Pointer[time.Duration]
}

// getRefusalTime returns when the client learned of a refusal that the loop sees at now.
func getRefusalTime(refusedAt *atomic.Pointer[time.Duration], now time.Duration) time.Duration {
	if refusedAt != nil && refusedAt.Load() != nil {
		return *refusedAt.Load()
	}
	return now
}

// submitScheduledJob generates and prepares the input outside the event loop, on the job's clock.
func (d *Driver) submitScheduledJob(operation Operation) {
	jobs, kind := &d.Plan.scenario.Jobs, d.Inputs.GetKind()
	request := service.JobRequest{
		Request: job.Request{
			Kind: kind, Deadline: jobs.DeadlineS.Duration(), AllowLate: jobs.AllowLate, Urgent: operation.Urgent,
			IdempotencyKey: getIdempotencyKey(operation),
		},
		Labels: service.Labels{ShouldReport: operation.IsReported || jobs.ReportFraction == 0 && kind == executor.KindPerson},
	}
	if operation.IsNamed {
		request.Name = fmt.Sprintf("%016x.tiff", operation.Seed)
	}
	offered := offeredJob{JobRequest: request, sizeBytes: operation.SizeBytes, seed: operation.Seed, scheduledAt: operation.At}
	d.preparingCount++
	if d.runtime.API != nil {
		go d.runJobClient(offered)
		return
	}
	if !request.AllowLate {
		d.startRefusalTimer(&offered)
	}
	var err error
	d.runtime.Offload(d.Inputs.GetPreparationTime(operation.Seed), func() {
		if now := d.Now(); !request.AllowLate && now-operation.At > job.RefusalTimeout {
			err = service.ErrOverloaded
			offered.refusedAt.CompareAndSwap(nil, &now)
			return
		}
		offered.Input = d.Inputs.Generate(operation.Seed, operation.SizeBytes)
		offered.sizeBytes, offered.JobRequest = len(offered.Input), d.prepareJob(offered.JobRequest)
	}, func() {
		d.preparingCount--
		d.startJob(offered, err)
	})
}

// startRefusalTimer refuses the job as service.User.SubmitJob does, without the event loop or the disk.
func (d *Driver) startRefusalTimer(offered *offeredJob) {
	ticket, refusedAt := &job.Ticket{}, &atomic.Pointer[time.Duration]{}
	offered.Ticket, offered.refusedAt = ticket, refusedAt
	refuseJob := func() {
		if _, isRefused := ticket.Refuse(job.Status{}); isRefused {
			refusedAt.CompareAndSwap(nil, new(d.Now()))
		}
	}
	delay := offered.scheduledAt + job.RefusalTimeout - d.Now()
	d.runtime.StartTimer(max(0, delay), func() {
		if !ticket.IsDurable() {
			refuseJob()
		}
	})
	d.runtime.StartTimer(max(0, delay+job.SyncAllowance), refuseJob) // the client of a job that is on disk waits that much longer
}

func (d *Driver) prepareFile(ctx context.Context, _ string, file []byte) (executor.Prepared, error) {
	return d.Inputs.Prepare(ctx, file, d.Plan.prepareOptions)
}

func (d *Driver) prepareJob(request service.JobRequest) service.JobRequest {
	prepared, _ := service.PrepareJob(context.Background(), request, d.prepareFile) // fails only if the context ends
	return prepared
}

// GetOpenCount returns the number of operations that the driver has offered and that are unfinished.
func (d *Driver) GetOpenCount() int {
	if d.client == nil {
		return 0
	}
	return d.preparingCount + d.client.GetOpenCount()
}

// SubmitJob offers a job whose result Inputs.Check verifies with seed. It prepares the input on the event loop.
func (d *Driver) SubmitJob(request job.Request, seed uint64, scheduledAt time.Duration) {
	d.startJob(offeredJob{JobRequest: d.prepareJob(service.JobRequest{Request: request}), sizeBytes: len(request.Input), seed: seed, scheduledAt: scheduledAt}, nil)
}

// startJob submits offered, unless err has refused it already.
func (d *Driver) startJob(offered offeredJob, err error) {
	var status job.Status
	offered.Age = max(0, d.Now()-offered.scheduledAt)
	if err == nil {
		status, err = d.client.StartJob(offered.JobRequest)
	}
	if err == nil {
		d.recordSubmission(offered, status.ID.String(), offered.Input)
	} else {
		d.recordRejection(offered, err, getRefusalTime(offered.refusedAt, d.Now()))
	}
}

// recordSubmission returns nil if the driver keeps no history. upload is nil for a job that the ledger did not take.
func (d *Driver) recordSubmission(offered offeredJob, id string, upload []byte) *trackedJob {
	event := history.Event{
		Kind: history.JobSubmitted, Job: id, Group: d.Plan.scenario.GetHandheldGroup(d.Handheld).Name, SizeBytes: offered.sizeBytes,
		DeadlineMS: offered.Deadline.Milliseconds(), AllowLate: offered.AllowLate, ImageSeed: offered.seed, Report: offered.ShouldReport,
	}
	if upload != nil {
		event.UploadBytes, event.InputDigest = len(upload), audit.GetInputDigest(upload)
	}
	d.recordEvent(event, offered.scheduledAt)
	tracked := d.jobs.Get(id)
	if tracked != nil {
		tracked.refusedAt = offered.refusedAt
	}
	return tracked
}

// recordRejection records a job that the handheld has assigned no ID. It was offered, and counts as refused.
func (d *Driver) recordRejection(offered offeredJob, cause error, at time.Duration) {
	id := fmt.Sprintf("j-%s-unassigned-%016x", d.Handheld, offered.seed)
	d.recordSubmission(offered, id, nil)
	d.recordErrorResponse(id, cause, at)
}

// recordErrorResponse records a refusal that is not in the ledger, and so has no digest.
func (d *Driver) recordErrorResponse(id string, cause error, at time.Duration) {
	d.recordEvent(history.Event{Kind: history.JobFinished, Job: id, Status: job.Refused, Reason: getReason(cause)}, at)
}
