package service

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"image"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// MaxNameBytes limits Labels.Name and Labels.Batch.
	MaxNameBytes = 255
	// prepareTimeout is the age of a request at which its file is uploaded as it is. The rest of
	// job.RefusalTimeout is left for the placement.
	prepareTimeout = 600 * time.Millisecond
	// maxPreparingCount is how many requests are hashed and prepared at one time. More would only take the
	// processor from the timers of refusals.
	maxPreparingCount = 4
	// minCheckedLag is the sustained lag from which a request asks the event loop before it is prepared.
	minCheckedLag = 15 * time.Millisecond
	// submitGrace is how long a request that is past job.RefusalTimeout waits for a submission that has begun.
	submitGrace = 20 * time.Millisecond
	// keyLookupTimeout is how long a request that would be refused waits to learn whether it repeats a job.
	keyLookupTimeout = 200 * time.Millisecond
	// syncTimeout limits the wait for the disk of a job that cannot be refused.
	syncTimeout = 30 * time.Second
	// retryKeyPrefix and the ID of a job form the idempotency key of its retry.
	retryKeyPrefix = "retry/"
	// ReportKeySuffix forms the idempotency key with which a request is repeated after ErrJobSendsNoReport.
	ReportKeySuffix = "/report"
)

var (
	// ErrOverloaded reports a request that the handheld did not take up in time. It has no effect.
	ErrOverloaded = errors.New("the handheld is too busy to take the job in time")
	// ErrInputGone reports a retry without an input, of a job whose input the handheld no longer has.
	ErrInputGone = errors.New("the handheld no longer has the job's input; repeat the request with the file")
	// ErrInputMismatch reports a retry with another file than that of the job.
	ErrInputMismatch = errors.New("the file is not the input of the job to retry")
	// ErrJobSendsNoReport refuses a request for a survivor report that repeats a job without one. Its people would reach nobody.
	ErrJobSendsNoReport = errors.New("the request repeats one that had report=false, whose job sends no survivor report; use another idempotency key, and no retry_of")
	// ErrConflict is wrapped by the error for an operation that the job's state does not allow.
	ErrConflict = errors.New("conflict")
)

// JobRequest is a user's job. A zero Deadline selects one that fits the input.
type JobRequest struct {
	job.Request
	Labels
	// ReceivedAt is when the client's request ended. SubmitJob counts all time limits from then.
	ReceivedAt time.Time
	// ScanOn applies in SubmitJob. It is no part of the identity of a request.
	ScanOn client.ScanTarget
	// Prepare, unless nil, replaces executor.Prepare with default options in SubmitJob.
	Prepare PrepareFunc
	// OnStart, unless nil, is called on the loop when the ledger has taken the job, before that is on disk.
	OnStart func(status job.Status, upload []byte)

	original          []byte      // the user's file, if Input is its quantized form
	picture           *image.Gray // executor.Prepared.Picture
	isDefaultDeadline bool
	isRepeated        bool // its key is known
}

// PrepareFunc converts a user's file to the input of a job, as executor.Prepare does.
type PrepareFunc func(ctx context.Context, kind string, file []byte) (executor.Prepared, error)

// Submitter prepares and starts the jobs of a handheld.
type Submitter struct {
	component
	generatedKeyCount uint64
	keyLoading        sync.Once
	areKeysLoaded     atomic.Bool // see loadKeys
	swarmWindow       swarmWindow
	takeover          takeoverState
}

// PrepareJob does the part of a submission that takes time in proportion to the file. It returns the
// request for StartJob, and must not be called on the loop.
func PrepareJob(ctx context.Context, request JobRequest, prepare PrepareFunc) (JobRequest, error) {
	request.InputDigest = sha256.Sum256(request.Input)
	prepared, err := prepare(ctx, request.Kind, request.Input)
	if prepared.IsQuantized() {
		request.original = request.Input
	}
	request.Input, request.Work, request.picture = prepared.Input, prepared.Work, prepared.Picture
	return request, err
}

func prepareFile(ctx context.Context, kind string, file []byte) (executor.Prepared, error) {
	return executor.Prepare(ctx, kind, file, executor.PrepareOptions{PictureSide: previewSidePixels})
}

// prepareUntil returns a PrepareFunc that gives up at deadline and leaves the decoding to a drone.
func prepareUntil(deadline time.Time, prepare PrepareFunc) PrepareFunc {
	return func(ctx context.Context, kind string, file []byte) (executor.Prepared, error) {
		limited, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		results := make(chan executor.Prepared, 1)
		go func() {
			if limited.Err() != nil {
				return
			}
			if prepared, err := prepare(limited, kind, file); err == nil {
				results <- prepared
			}
		}()
		select {
		case prepared := <-results:
			return prepared, nil
		case <-limited.Done():
			return skipPreparation(kind, file), context.Cause(ctx)
		}
	}
}

// StartJob submits the result of PrepareJob. It must be called on the loop. It returns at once, and
// Observer.OnJob follows the job.
func (s *Submitter) StartJob(request JobRequest) (job.Status, error) {
	if request.Deadline == 0 {
		request.Deadline, request.isDefaultDeadline = getDefaultDeadline(request.Request), true
	}
	// A retry keeps the position of the first submission. A drone may be far from where it took the image.
	if request.ShouldReport && request.Position == nil && !s.member.ID.IsCamera() {
		request.Position, request.PositionSource = s.handheld.Positions.getPosition(request.Phone)
	}
	s.service.isLagging.Store(s.member.Environment.GetSustainedLag() > minCheckedLag)
	s.generateKey(&request)
	s.service.jobKeys.addKey(s.member.ID, request.IdempotencyKey)
	request.InputSHA256 = request.InputDigest[:]
	request.Annotation = encodeRecord(request.Labels)
	wasDue, openCount := s.handheld.Jobs.dueKeys[request.IdempotencyKey], s.member.Jobs.GetOpenCount()
	s.handheld.Jobs.setDueFlag(request.IdempotencyKey, wasDue || request.ShouldReport)
	retryOf := request.RetryOf
	request.OnDiscard = func(status job.Status) { s.handheld.Jobs.forgetJob(status, retryOf, wasDue) }
	status, err := s.member.Jobs.Submit(request.Request)
	if errors.Is(err, job.ErrKeyConflict) {
		status, err = s.findRepeatedJob(request)
	}
	if isNew := s.member.Jobs.GetOpenCount() > openCount; isNew {
		s.service.previews.originals.addFile(status.ID, request.original)
		s.service.previews.pictures.addPicture(status.ID, request.picture)
		s.service.previews.addInput(s.handheld, status, request.Request, request.Name != "")
	} else {
		s.handheld.Jobs.setDueFlag(request.IdempotencyKey, wasDue)
	}
	if err == nil && request.OnStart != nil {
		request.OnStart(status, request.Input)
	}
	if err == nil && request.RetryOf != "" {
		retried, _ := job.ParseID(request.RetryOf) // inheritRequest has found it
		s.handheld.Jobs.updateNote(retried, func(note *Note) { note.RetriedAs = status.ID.String() }, nil)
	}
	return status, err
}

// generateKey gives a job that may be reported the idempotency key that its flag of duePrefix needs.
func (s *Submitter) generateKey(request *JobRequest) {
	if request.ShouldReport && request.IdempotencyKey == "" {
		s.generatedKeyCount++
		request.IdempotencyKey = fmt.Sprintf("generated/%016x/%08x", uint64(s.member.Environment.Self.Incarnation), s.generatedKeyCount)
	}
}

// getDefaultDeadline returns 3 s for each started megabyte of the file, or more if its pixels need that.
func getDefaultDeadline(request job.Request) time.Duration {
	const timePerUnit, unitBytes = 3 * time.Second, 1_000_000
	bySize := timePerUnit * time.Duration(1+(request.Work.Bytes-1)/unitBytes)
	return max(bySize, executor.GetDefaultDeadline(executor.Prepared{Input: request.Input, Work: request.Work}))
}

// findRepeatedJob returns the job of a request that the ledger takes for a different one. The default
// deadline depends on how the file was prepared, and a job has one retry whatever its options.
func (s *Submitter) findRepeatedJob(request JobRequest) (job.Status, error) {
	existing, err := s.member.Jobs.FindByKey(request.IdempotencyKey)
	switch {
	case err != nil:
		return job.Status{}, err
	case request.RetryOf != "":
		return existing, nil
	case request.isDefaultDeadline:
		request.Deadline = existing.Deadline
		return s.member.Jobs.Submit(request.Request)
	}
	return job.Status{}, job.ErrKeyConflict
}

// SubmitJob returns once the job is on the handheld's disk, or is refused. Unless the job allows a late
// result, neither a slow disk nor a busy event loop delays a refusal beyond job.RefusalTimeout.
func (u User) SubmitJob(ctx context.Context, request JobRequest) (Job, error) {
	if err := request.ValidateLengths(); err != nil {
		return Job{}, err
	}
	request.ReceivedAt = cmp.Or(request.ReceivedAt, time.Now())
	request.Phone, request.IdempotencyKey = u.Phone, u.ScopeKey(request.IdempotencyKey)
	u.Submitter.keyLoading.Do(u.Submitter.loadKeys)
	if request.ScanOn == client.ScanOnHandheld || request.ScanOn == client.ScanOnAny {
		submitted, release, err := u.submitLocalJob(ctx, request)
		defer release()
		if !errors.Is(err, errUseSwarm) {
			return submitted, err
		}
		request.MayScanLocally = request.ScanOn == client.ScanOnAny && request.AllowLate
		request.ReceivedAt = time.Now() // its wait for room must not cause a refusal
	}
	prepare, limited := request.Prepare, ctx
	if prepare == nil {
		prepare = prepareFile
	}
	if !request.AllowLate {
		var cancel func()
		limited, cancel = context.WithDeadlineCause(ctx, request.ReceivedAt.Add(job.RefusalTimeout), ErrOverloaded)
		defer cancel()
		if request.Prepare == nil { // a camera's function also adds the position
			prepare = u.service.preparations.limitPreparation(prepare)
		}
		prepare, request.Ticket = prepareUntil(request.ReceivedAt.Add(prepareTimeout), prepare), &job.Ticket{}
	}
	// The lookup of a request that is about to be refused starts early, so that it does not delay the refusal.
	original := request
	isKeyKnown := sync.OnceValue(func() bool { return u.isKeyKnown(original) })
	lookup := time.AfterFunc(time.Until(request.ReceivedAt.Add(job.RefusalTimeout-keyLookupTimeout)), func() { isKeyKnown() })
	submitted, synced, err := u.prepareAndPostJob(limited, request, prepare)
	lookup.Stop()
	if errors.Is(err, ErrOverloaded) && isKeyKnown() { // a refusal would contradict that job
		request.Ticket, request.isRepeated = &job.Ticket{}, true
		submitted, synced, err = u.prepareAndPostJob(ctx, request, prepare)
	}
	if err != nil {
		return Job{}, err
	}
	current, err := u.Submitter.awaitSync(ctx, submitted, synced)
	if err == nil && current.MayHaveBeenRefused() {
		return u.AwaitJob(ctx, current.ID.String(), 0)
	}
	return current, err
}

func (u User) prepareAndPostJob(ctx context.Context, request JobRequest, prepare PrepareFunc) (_ Job, _ <-chan syncResult, err error) {
	if ctx.Err() != nil {
		return Job{}, nil, context.Cause(ctx)
	}
	if len(request.Input) > 0 {
		request, err = u.Submitter.prepareInTurn(ctx, request, prepare)
	}
	if err != nil {
		return Job{}, nil, err
	}
	return u.postJob(ctx, request)
}

// isKeyKnown reports whether request repeats a job that is on disk, as far as the loop answers within keyLookupTimeout.
func (u User) isKeyKnown(request JobRequest) bool {
	key := request.IdempotencyKey
	if request.RetryOf != "" {
		key = retryKeyPrefix + request.RetryOf
	}
	if key == "" || u.Submitter.isKeyNew(key) {
		return false
	}
	answers := make(chan bool, 1)
	u.service.config.Loop.Post(func() {
		var isKnown bool
		u.member.Store.Prefetch(func() {
			existing, err := u.member.Jobs.FindByKey(key)
			isKnown = err == nil && u.member.Jobs.IsDurable(existing.ID)
		}, func() { answers <- isKnown })
	})
	select {
	case isKnown := <-answers:
		return isKnown
	case <-time.After(keyLookupTimeout):
		return false
	}
}

// prepareInTurn is PrepareJob in the order of arrival. A saturated handheld prepares no job that it would refuse.
func (s *Submitter) prepareInTurn(ctx context.Context, request JobRequest, prepare PrepareFunc) (JobRequest, error) {
	slots := s.service.timedSlots
	if request.AllowLate {
		slots = s.service.lateSlots
	} else if !request.isRepeated && s.service.isLagging.Load() && s.isShedByLag(ctx, request) {
		return request, ErrOverloaded
	}
	s.service.preparations.recordRequest(request, true) // it may have waited in its socket
	isQueued := !slots.TryAcquire(1)
	defer s.service.preparations.recordRequest(request, isQueued)
	if isQueued && slots.Acquire(ctx, 1) != nil {
		return request, context.Cause(ctx)
	}
	defer slots.Release(1)
	return PrepareJob(ctx, request, prepare)
}

func (s *Submitter) isShedByLag(ctx context.Context, request JobRequest) bool {
	request.Work = job.Work{Bytes: len(request.Input)}
	request.Deadline, request.Age = cmp.Or(request.Deadline, getDefaultDeadline(request.Request)), time.Since(request.ReceivedAt)
	verdicts := make(chan bool, 1)
	s.service.config.Loop.Post(func() { verdicts <- s.member.Jobs.IsShedByLag(request.Request) })
	select {
	case isShed := <-verdicts:
		return isShed
	case <-ctx.Done():
		return false // the caller reports the cause
	}
}

// syncResult is a job after the sync that follows its submission.
type syncResult struct {
	Job
	isDurable bool
}

// postJob runs StartJob on the loop. If it returns an error, the job will not run.
func (u User) postJob(ctx context.Context, request JobRequest) (Job, <-chan syncResult, error) {
	var isClaimed atomic.Bool
	var submitted Job
	started, synced := make(chan error, 1), make(chan syncResult, 1)
	start := func() {
		if !isClaimed.CompareAndSwap(false, true) {
			return
		}
		var err error
		submitted, err = u.startUserJob(request)
		if err == nil {
			u.Jobs.addToBatch(submitted, request.Batch, func(err error) {
				if err == nil {
					u.Submitter.syncJob(submitted, synced)
				} else {
					synced <- syncResult{submitted, false}
				}
			})
		}
		started <- err
	}
	u.service.config.Loop.Post(func() {
		u.Submitter.generateKey(&request)
		u.member.Store.Prefetch(func() { u.probeSubmission(request) }, start)
	})
	select {
	case err := <-started:
		return submitted, synced, err
	case <-ctx.Done():
	}
	if isClaimed.CompareAndSwap(false, true) {
		return Job{}, nil, context.Cause(ctx)
	}
	select {
	case err := <-started:
		return submitted, synced, err
	case <-time.After(submitGrace):
	}
	if request.Ticket.Withdraw() { // the loop is stalled within the submission
		return Job{}, nil, context.Cause(ctx)
	}
	err := <-started
	return submitted, synced, err
}

// probeSubmission reads the records that startUserJob will read.
func (u User) probeSubmission(request JobRequest) {
	if request.RetryOf != "" {
		retried, _ := u.getJob(request.RetryOf) // startUserJob reports the errors
		_, _ = u.getJob(retried.RetriedAs)
		request.IdempotencyKey = retryKeyPrefix + request.RetryOf
	}
	if request.IdempotencyKey == "" {
		return
	}
	if existing, err := u.member.Jobs.FindByKey(request.IdempotencyKey); err == nil {
		_, _ = u.Jobs.describeSyncedJob(existing)
		u.Jobs.isInBatch(newJob(existing, nil), request.Batch)
	}
}

func (u User) startUserJob(request JobRequest) (Job, error) {
	if request.RetryOf != "" {
		retried, err := u.getJob(request.RetryOf)
		if err == nil && retried.RetriedAs != "" && isSameInput(request, retried) {
			retry, err := u.getJob(retried.RetriedAs)
			if err != nil || !retried.ShouldReport || retried.IsReportWithdrawn {
				return retry, err
			}
			return retry, checkRepeatedReport(request, retry)
		}
		if err == nil {
			err = u.Submitter.inheritRequest(&request, retried)
		}
		if err != nil {
			return Job{}, err
		}
	}
	request.Age = time.Since(request.ReceivedAt)
	status, err := u.Submitter.StartJob(request)
	if err != nil {
		return Job{}, err
	}
	submitted, err := u.Jobs.describeSyncedJob(status)
	if err := cmp.Or(err, checkRepeatedReport(request, submitted)); err != nil {
		return Job{}, err
	}
	if status.Ticket != nil {
		u.Jobs.undecided.LoadOrStore(status.ID.String(), undecidedJob{submitted, request.ReceivedAt.Add(job.RefusalTimeout)})
	}
	return submitted, nil
}

// checkRepeatedReport returns an error if request expects a report that its job does not send. A job of format 1 may have no labels.
func checkRepeatedReport(request JobRequest, existing Job) error {
	if request.ShouldReport && !existing.ShouldReport && len(existing.Annotation) > 0 {
		return ErrJobSendsNoReport
	}
	return nil
}

// isSameInput reports whether request has no file or that of retried. A job of format 1 has no digest.
func isSameInput(request JobRequest, retried Job) bool {
	return len(request.Input) == 0 || retried.InputSHA256 == nil || bytes.Equal(request.InputDigest[:], retried.InputSHA256)
}

// inheritRequest makes request the retry of retried.
func (s *Submitter) inheritRequest(request *JobRequest, retried Job) error {
	if !retried.State.IsFinal() || retried.State == job.Succeeded && !retried.IsInDoubt() {
		return fmt.Errorf("%w: job %s is %s, expected refused, failed or unknown, or a result that is in doubt", ErrConflict, retried.ID, retried.State)
	}
	if !isSameInput(*request, retried) {
		return ErrInputMismatch
	}
	if len(request.Input) == 0 {
		cached := s.service.previews.inputs.Get(retried.ID)
		if cached == nil || cached.work.Bytes == 0 {
			return ErrInputGone
		}
		request.Input, request.Work, request.original = cached.input, cached.work, s.service.previews.originals.files.Get(retried.ID)
		copy(request.InputDigest[:], retried.InputSHA256)
	} else if request.Kind != retried.Kind {
		return fmt.Errorf("%w: kind is %q, expected %q, that of job %s", job.ErrInvalidRequest, request.Kind, retried.Kind, retried.ID)
	}
	request.Kind, request.Name, request.Batch, request.Phone = retried.Kind, retried.Name, retried.Batch, retried.Phone
	request.ShouldReport, request.IdempotencyKey = request.ShouldReport && retried.ShouldReport && !retried.IsReportWithdrawn, retryKeyPrefix+request.RetryOf
	request.Source, request.Position, request.PositionSource = retried.Source, retried.Position, retried.PositionSource
	return nil
}

func (s *Submitter) syncJob(submitted Job, synced chan<- syncResult) {
	if submitted.State.IsFinal() {
		synced <- syncResult{submitted, true}
		return
	}
	s.handheld.Jobs.syncDueFlag(submitted.IdempotencyKey, func(err error) {
		if current, findErr := s.member.Jobs.Find(submitted.ID.String()); findErr == nil {
			submitted.Status = current
		}
		synced <- syncResult{submitted, err == nil && s.member.Jobs.IsDurable(submitted.ID)}
	})
}

func (s *Submitter) awaitSync(ctx context.Context, submitted Job, synced <-chan syncResult) (Job, error) {
	refusal, timeout := s.handheld.Jobs.getRefusalTimer(submitted.ID.String()), time.After(syncTimeout)
	for {
		select {
		case result := <-synced:
			if result.isDurable {
				return result.Job, nil
			}
			if refused, isRefused, err := refuseJob(submitted); isRefused && err == nil {
				return refused, nil
			}
			return Job{}, fmt.Errorf("%w: the handheld's disk refused job %s; repeat the request with the same idempotency key", store.ErrFull, submitted.ID)
		case <-refusal:
			if refused, isRefused, err := refuseJob(submitted); isRefused {
				return refused, err
			}
		case <-timeout:
			return Job{}, fmt.Errorf("%w: the handheld's disk has not stored job %s within %v; repeat the request with the same idempotency key",
				store.ErrFull, submitted.ID, syncTimeout)
		case <-ctx.Done():
			return Job{}, ctx.Err()
		}
	}
}
