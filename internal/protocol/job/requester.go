package job

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// MaxOpenJobs bounds the jobs of one handheld that have no outcome yet.
	MaxOpenJobs = 256
	// maxOpenInputBytes bounds the inputs of those jobs.
	maxOpenInputBytes = 128 << 20
	// recordReserveBytes is the free store space below which no job is taken, so that outcomes fit.
	recordReserveBytes = 2 * MaxOutputBytes
)

// RequesterNetwork is a mesh.Network that can also reach every drone at once.
type RequesterNetwork interface {
	mesh.Network
	// FloodDrones sends payload, best effort, to every reachable drone.
	FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool
	// IsSearching reports whether drones may be in range although the handheld has no link yet.
	IsSearching() bool
}

// RequesterConfig holds a Requester's dependencies.
type RequesterConfig struct {
	Environment *mesh.Environment
	Network     RequesterNetwork
	Transfers   *transfer.Manager
	Store       store.Store
	Tuning      Tuning
	IsRevoked   func(mesh.NodeID) bool
}

// Requester submits a handheld's jobs, places them and keeps their outcomes in its ledger.
type Requester struct {
	ledger
	flooder     RequesterNetwork
	rounds      recoveryProgress
	tuning      Tuning
	isRevoked   func(mesh.NodeID) bool
	submissions submissionMeter
	isUploading bool // some job polls its upload

	correctionHandler func(final Status, correction Correction, confirm func())
}

type phase uint8

const (
	phaseBackoff    phase = iota // until the next round of offers
	phaseOffering                // awaiting bids
	phaseUploading               // streaming the input to the ingress drone
	phaseWaiting                 // the drones have the input
	phaseRecovering              // after a restart, asking for an outcome that a stale disk may lack
)

// progress is the volatile state of an open job.
type progress struct {
	phase   phase
	timerAt time.Duration // when the phase's next step is due
	placement
	supervision
	recovery
	fetch
}

// NewRequester recovers the ledger and registers a Requester with the network.
func NewRequester(config RequesterConfig) *Requester {
	r := &Requester{flooder: config.Network, tuning: config.Tuning, isRevoked: config.IsRevoked}
	r.ledger = ledger{port: port{environment: config.Environment, network: config.Network, transfers: config.Transfers}, store: config.Store, openByKey: map[string]*openJob{}}
	config.Network.Handle(mesh.ProtocolJob, r.handleDatagram)
	r.recoverLedger()
	r.applyRestore()
	return r
}

// Submit starts a job and returns without waiting. If the request's idempotency key is known, it
// returns that job instead.
func (r *Requester) Submit(request Request) (Status, error) {
	if err := request.validate(); err != nil {
		return Status{}, err
	}
	var digest []byte
	if request.IdempotencyKey != "" {
		digest = request.computeDigest()
		switch existing, err := r.findByKey(request.IdempotencyKey); {
		case err == nil && existing.digest != nil && !slices.Equal(existing.digest, digest):
			return Status{}, ErrKeyConflict
		case !errors.Is(err, store.ErrNotFound): // after a failed read, a new job could be a second one
			return getStatus(existing, err)
		}
	}
	if err := r.loadLastPosition(); err != nil {
		return Status{}, err
	}
	if err := r.checkCapacity(&request); err != nil {
		return Status{}, err
	}
	r.lastPosition++
	now := r.getNow()
	job := &openJob{record: record{position: r.lastPosition, digest: digest, work: request.Work}, submittedAt: now - request.Age, latestSubmissionAt: now - request.Age, input: request.Input}
	job.work.Bytes = cmp.Or(job.work.Bytes, len(request.Input))
	job.Status = Status{
		ID: ID{r.environment.Self, job.position}, IdempotencyKey: request.IdempotencyKey, Kind: request.Kind, Annotation: request.Annotation,
		SizeBytes: job.work.Bytes, Deadline: request.Deadline, AllowLate: request.AllowLate, Urgent: request.Urgent,
		SubmittedAt: r.environment.Clock.WallTime().Add(-request.Age), State: Pending,
	}
	if local := request.Local; local != nil {
		job.Placement.Holder, job.Timing = r.environment.Self.ID, Timing{ResultReceived: request.Age, Queued: local.Queued, Executed: local.Executed}
		r.addJob(job)
		r.writeOutcome(job, local.getOutcome(), request.Age > job.Deadline)
		return job.published, nil
	}
	if !job.AllowLate {
		job.Ticket = cmp.Or(request.Ticket, &Ticket{})
		job.firstTicket, job.onDiscard = job.Ticket, request.OnDiscard
	}
	r.addJob(job)
	r.submissions.addSubmission(now)
	if !r.enforceDeadlines(job, now) {
		r.beginRound(job, now)
	}
	if !job.State.IsFinal() {
		job.offeredDrones = slices.Clone(job.awaitedBidders)
		r.writeRecord(job, nil)
	}
	return job.published, nil
}

func (r *Requester) checkCapacity(request *Request) error {
	inputBytes, storeBytes := len(request.Input), recordReserveBytes
	for _, job := range r.open.All() {
		inputBytes += len(job.input)
	}
	if request.AllowLate && request.Local == nil {
		storeBytes += len(request.Input)
	}
	switch {
	case request.Local == nil && (r.open.Len() >= MaxOpenJobs || inputBytes > maxOpenInputBytes): // a local job has its outcome
		return ErrTooManyJobs
	case r.store.GetFreeBytes() < int64(storeBytes):
		return fmt.Errorf("job ledger: %w", store.ErrFull)
	}
	return nil
}

// CompleteLocally commits local as the outcome of the open job id, unless that may have another: it is decided, may be
// refused, or is recovering. The receipts release any copies on the drones.
func (r *Requester) CompleteLocally(id ID, local LocalExecution) {
	job := r.open.Get(id)
	if job == nil || job.State.IsFinal() || job.Ticket != nil || job.phase == phaseRecovering {
		return
	}
	now := r.getNow()
	job.Placement = Placement{Holder: r.environment.Self.ID}
	job.Timing.ResultReceived, job.Timing.Queued, job.Timing.Executed = now-job.submittedAt, local.Queued, local.Executed
	r.writeOutcome(job, local.getOutcome(), job.isLate(now))
}

// Tick advances the open jobs.
func (r *Requester) Tick() {
	if now := r.getNow(); now >= r.updateAt || r.isUploading {
		r.updateAt, r.isUploading = mesh.Never, false
		r.advanceRecovery(now)
		for _, job := range r.open.All() {
			if job.rewriteAt != 0 && r.isDue(job.rewriteAt, now) {
				r.writeRecord(job, nil)
			}
			if !job.State.IsFinal() {
				r.advanceJob(job, now)
			}
			r.publishOverdue(job, now)
			r.showUnsyncedRefusal(job, now)
		}
		r.fetchResults(now)
	}
	r.environment.WakeBy(r.updateAt)
}

func (r *Requester) advanceJob(job *openJob, now time.Duration) {
	switch {
	case job.phase == phaseRecovering:
		return
	case r.enforceDeadlines(job, now):
	case job.phase == phaseUploading:
		r.advanceUpload(job, now)
	case now < job.timerAt:
	case job.phase == phaseBackoff:
		r.repeatRound(job, now)
	case job.phase == phaseOffering:
		r.closeRound(job, now)
	default:
		r.superviseDrones(job, now)
	}
	if !job.State.IsFinal() {
		r.scheduleUpdate(job.timerAt)
		r.isUploading = r.isUploading || job.phase == phaseUploading
	}
}

// offerNextLateJob offers the oldest allow_late job that waits for capacity, because a result has freed some.
// Results thus pace a backlog, and keep the drones' short queues filled.
func (r *Requester) offerNextLateJob(now time.Duration) {
	for _, job := range r.open.All() {
		if job.AllowLate && job.State == Pending && job.phase == phaseBackoff {
			r.beginRound(job, now)
			return
		}
	}
}

// enforceDeadlines refuses or fails a job whose time is up and reports whether it did.
func (r *Requester) enforceDeadlines(job *openJob, now time.Duration) bool {
	switch {
	case job.AllowLate:
		job.Late = r.isDue(job.submittedAt+job.Deadline, now)
		job.published.Late = job.Late
	case job.Ticket != nil:
		r.decideAdmission(job, now)
	case r.isDue(job.latestSubmissionAt+job.Deadline-r.getPublicationDelay(job), now) && !r.isOutcomeExpected(job, now):
		r.failJob(job, ReasonDeadline)
	}
	return job.State.IsFinal()
}

// getPublicationDelay returns how long before its deadline a job must fail for a client to know by then. The
// timer and the sync each take a turn of the event loop.
func (r *Requester) getPublicationDelay(job *openJob) time.Duration {
	const toleratedDelay = 100 * time.Millisecond
	return min(max(0, 2*r.environment.GetSustainedLag()+r.store.GetSyncDelay()-toleratedDelay), getDeadlineMargin(job.Deadline))
}

func (r *Requester) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	messageType, id := reader.Byte(), readID(reader)
	if messageType == typeRelayedReport && origin.ID.IsDrone() {
		messageType, origin = typeReport, mesh.Peer{ID: reader.Node()}
	}
	if !origin.ID.IsDrone() || id.Requester.ID != r.environment.Self.ID {
		return
	}
	r.requestUpdate()
	switch job := r.open.Get(id); {
	case messageType == typeDenial:
		r.handleDenial(origin.ID, id, reader)
	case messageType == typeAges:
		r.handleAges(origin.ID, id, reader)
	case messageType == typeCorrection:
		r.handleCorrection(origin.ID, id, reader)
	case job == nil:
		if messageType == typeReport || messageType == typePlacement {
			r.releaseCopy(id, origin.ID)
		}
	case job.State.IsFinal():
		job.addDrone(origin.ID) // it gets the receipt once the outcome is synced
	case messageType == typeBid:
		received := readBid(reader)
		if reader.Err() == nil {
			r.handleBid(job, origin.ID, received)
		}
	case messageType == typePlacement:
		received := readBid(reader)
		if reader.Err() == nil && received.attempt == job.attempt && origin.ID == job.ingress {
			r.handlePlacement(job, received)
		}
	case messageType == typeReport:
		received := readReport(reader)
		if reader.Err() == nil {
			r.handleReport(job, origin.ID, &received)
		}
	case messageType == typeTombstone:
		if job.isRecovered {
			r.handleTombstone(job, origin.ID, reader)
		}
	}
	if reader.Err() != nil {
		r.environment.CountUnreadable("job_malformed")
	}
}

// releaseCopy answers a drone that still has a job that is not open.
func (r *Requester) releaseCopy(id ID, drone mesh.NodeID) {
	job, err := r.findByID(id)
	if errors.Is(err, store.ErrUnreadable) {
		return // the drone asks again
	}
	if err != nil {
		// The job was lost with a disk. It may have had an outcome, so it cannot be given one.
		job = &record{Status: Status{ID: id, State: Unknown}}
	}
	r.sendMessage(drone, r.encodeReceipt(job))
}
