package service

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/store"
)

// A local scan precedes its job: the ledger records the job together with its outcome. A client thus sees no state
// that a crash could take back, and reports, pictures and searched ground follow as for any other job.

// ErrLocalScanUnavailable is wrapped by the error for a local scan that the handheld cannot do. No job was created.
var ErrLocalScanUnavailable = errors.New("the handheld cannot scan images itself")

// errUseSwarm ends the local path of a request that the swarm or the ledger answers.
var errUseSwarm = errors.New("the job is not scanned on the handheld")

// submitLocalJob returns errUseSwarm for a request with a known key, and for one of client.ScanOnAny that the swarm
// should take. The caller must then call release once it has submitted the job.
func (u User) submitLocalJob(ctx context.Context, request JobRequest) (_ Job, release func(), _ error) {
	pool, window, mayUseSwarm := u.service.config.LocalScanners, &u.Submitter.swarmWindow, request.ScanOn == client.ScanOnAny
	release = func() {}
	if len(request.Input) > 0 {
		request.InputDigest, request.Work = sha256.Sum256(request.Input), executor.Describe(request.Kind, request.Input)
	}
	scanned, err := readOnLoop(ctx, u.Handheld, func() (JobRequest, error) { return u.resolveLocalRequest(request) })
	if err == nil {
		err = pool.checkKind(scanned.Kind)
	}
	for err == nil {
		var scanner *executor.LocalScanner
		var roomFreed <-chan struct{}
		if scanner = pool.tryAcquire(); scanner == nil && mayUseSwarm {
			if window.tryReserve() {
				return Job{}, window.releaseReservation, errUseSwarm
			}
			roomFreed = window.roomFreed
		}
		if scanner == nil {
			scanner, err = pool.acquireScanner(ctx, request.Urgent, roomFreed)
		}
		if scanner != nil {
			if request, err = u.scanRequest(ctx, request, scanned, scanner); err == nil {
				submitted, err := u.recordLocalJob(ctx, request)
				return submitted, release, err
			}
		}
	}
	if mayUseSwarm && errors.Is(err, ErrLocalScanUnavailable) {
		err = errUseSwarm
	}
	return Job{}, release, err
}

// resolveLocalRequest returns request with the kind and the input to scan, or errUseSwarm if its job exists.
func (u User) resolveLocalRequest(request JobRequest) (JobRequest, error) {
	u.Submitter.swarmWindow.setCoverage(len(u.member.Links.GetDroneLinks()) > 0)
	if request.RetryOf != "" {
		retried, err := u.getJob(request.RetryOf)
		if err == nil {
			err = u.Submitter.inheritRequest(&request, retried)
		}
		if retried.RetriedAs != "" {
			return request, errUseSwarm
		}
		if err != nil {
			return request, err
		}
	}
	if request.IdempotencyKey != "" {
		if _, err := u.member.Jobs.FindByKey(request.IdempotencyKey); !errors.Is(err, store.ErrNotFound) {
			return request, errUseSwarm
		}
	}
	return request, nil
}

// scanRequest returns request with the outcome of the input of scanned, and releases scanner.
func (u User) scanRequest(ctx context.Context, request, scanned JobRequest, scanner *executor.LocalScanner) (JobRequest, error) {
	pool, startTime := u.service.config.LocalScanners, time.Now()
	defer pool.releaseScanner(scanner)
	if err := pool.checkKind(scanned.Kind); err != nil { // another scan may have shown a fault meanwhile
		return request, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(pool.ctx, cancel)()
	task := executor.LocalTask{Kind: scanned.Kind, Input: scanned.Input, PictureSide: previewSidePixels, ShouldRepeat: pool.shouldRepeat}
	output, picture, err := scanner.Scan(ctx, task)
	if errors.Is(err, executor.ErrFaultyProcessor) {
		pool.excludeProcessor(err.Error())
	}
	switch {
	case ctx.Err() != nil:
		return request, ctx.Err()
	case errors.Is(err, executor.ErrFaultyProcessor), errors.Is(err, job.ErrExecutorUnavailable):
		return request, fmt.Errorf("%w: %w", ErrLocalScanUnavailable, err)
	}
	request.Kind, request.Input, request.Work, request.InputDigest = scanned.Kind, scanned.Input, scanned.Work, scanned.InputDigest
	request.original, request.picture = scanned.original, picture
	request.Local = &job.LocalExecution{Output: output, Err: err, Queued: startTime.Sub(request.ReceivedAt), Executed: time.Since(startTime)}
	return request, nil
}

func (u User) recordLocalJob(ctx context.Context, request JobRequest) (Job, error) {
	submitted, synced, err := u.postJob(ctx, request)
	if err != nil {
		return Job{}, err
	}
	return u.Submitter.awaitSync(ctx, submitted, synced)
}
