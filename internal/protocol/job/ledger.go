package job

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// rewriteDelay is the wait after a failed ledger write. Nothing is published until one succeeds.
const rewriteDelay = 100 * time.Millisecond

// ledger is the only component in which an outcome is decided, and it writes each job's outcome once
// (promise P2).
type ledger struct {
	port
	store          store.Store
	open           ordered.Map[ID, *openJob] // the jobs whose outcome is not yet durable
	openByKey      map[string]*openJob
	observers      []func(Status)
	delayObservers []func(ID)
	lastPosition   uint64
	// isPositionLoaded reports that lastPosition covers the finished jobs too.
	isPositionLoaded bool
}

// openJob is a job without a durable outcome. Its record may be ahead of the disk; clients see only
// published, which is updated after each sync.
type openJob struct {
	record
	progress
	published   Status
	submittedAt time.Duration // an estimate if isRecovered; see boundAge
	// latestSubmissionAt is not before the true submission, whatever the wall clock says. Only it can fail the job.
	latestSubmissionAt time.Duration
	input              []byte // nil after a restart, unless the job allows a late result
	isInputWritten     bool
	isDurable          bool
	firstSyncDelay     time.Duration // the store forgets it while the job waits
	isRecovered        bool          // an earlier incarnation submitted it
	syncedToken        token         // the token of the latest synced record
	rewriteAt          time.Duration // non-zero after a failed write
	firstTicket        *Ticket       // Ticket, also after the decision
	onDiscard          func(Status)
	// deferredCorrections handle, once the job is final, the corrections that arrived before. The key is Correction.getItemID.
	deferredCorrections ordered.Map[string, func()]
	// isAdmissionHeld reports that two drones have stored the job before the handheld has.
	isAdmissionHeld bool
}

func (job *openJob) isLate(now time.Duration) bool { return now-job.submittedAt > job.Deadline }

// Observe adds a function that is called when a job's Pending, Accepted or final state is durable.
func (l *ledger) Observe(observer func(Status)) { l.observers = append(l.observers, observer) }

// ObserveDelays adds a function that is called when an open job becomes overdue, or its refusal is postponed or shown before its sync.
func (l *ledger) ObserveDelays(observer func(ID)) {
	l.delayObservers = append(l.delayObservers, observer)
}

func (l *ledger) notifyDelay(id ID) {
	for _, observer := range l.delayObservers {
		observer(id)
	}
}

// publishOverdue shows that job has no durable outcome at its deadline. That decides nothing, so it needs no sync.
func (l *ledger) publishOverdue(job *openJob, now time.Duration) {
	if !job.AllowLate && !job.published.IsOverdue && l.isDue(job.submittedAt+job.Deadline+SyncAllowance, now) {
		job.published.IsOverdue = true
		l.notifyDelay(job.ID)
	}
}

// IsDurable reports whether the job is synced to the handheld's disk, with its input if it allows a late result.
func (l *ledger) IsDurable(id ID) bool {
	if job := l.open.Get(id); job != nil {
		return job.isDurable
	}
	_, err := l.findByID(id)
	return err == nil
}

// GetOpenCount returns the number of jobs with no durable outcome.
func (l *ledger) GetOpenCount() int { return l.open.Len() }

// GetOpenJobs yields the jobs with no durable outcome, each with its input or nil if a restart lost that.
func (l *ledger) GetOpenJobs() iter.Seq2[Status, []byte] {
	return func(yield func(Status, []byte) bool) {
		for _, job := range l.open.All() {
			if !yield(job.published, job.input) {
				return
			}
		}
	}
}

func (l *ledger) addJob(job *openJob) {
	job.published = job.Status
	l.open.Set(job.ID, job)
	if job.IdempotencyKey != "" {
		l.openByKey[job.IdempotencyKey] = job
	}
	l.requestUpdate()
}

// writeRecord syncs the record, then publishes the state that it had at this call and runs then.
func (l *ledger) writeRecord(job *openJob, then func()) {
	if !job.State.IsFinal() {
		job.Reason = "" // an earlier release has stored one in pending records
	}
	operations := job.getOperations(job.isDurable)
	writesInput := job.AllowLate && (job.State.IsFinal() || !job.isDurable && !job.isInputWritten)
	if writesInput {
		operations = append(operations, store.Operation{Key: job.ID.getKey(inputPrefix), Value: job.input, Delete: job.State.IsFinal()})
		job.isInputWritten = true
	}
	written, writtenToken := job.Status, job.token
	job.rewriteAt = 0
	l.store.Write(func(err error) {
		switch {
		case job.published.State.IsFinal(): // an earlier write has published the outcome
		case err != nil:
			l.countEvent("job_ledger_write_failures")
			job.rewriteAt, job.isInputWritten = l.getNow()+rewriteDelay, false
			l.requestUpdate()
		case job.AllowLate && !job.isDurable && !writesInput: // the write with the input failed and will be repeated
		case !job.isDurable && !job.firstTicket.markDurable():
			if written.State.IsFinal() {
				l.discardJob(job)
			} else if !job.State.IsFinal() {
				l.refuseJob(job)
			}
		default:
			job.syncedToken = writtenToken
			l.publishStatus(job, written)
			if then != nil && !job.State.IsFinal() {
				then()
			}
		}
	}, operations...)
}

// discardJob deletes a withdrawn job, whose refusal is synced.
func (l *ledger) discardJob(job *openJob) {
	var deletions []store.Operation
	for _, written := range job.getOperations(true) {
		deletions = append(deletions, store.Operation{Key: written.Key, Delete: true, Archive: true, UseReserve: true, StartsSync: true})
	}
	l.store.Write(nil, deletions...)
	job.published = job.Status
	l.open.Delete(job.ID)
	delete(l.openByKey, job.IdempotencyKey)
	for _, drone := range job.involvedDrones {
		l.sendMessage(drone, l.beginMessage(typeReceipt, job.ID))
	}
	if job.onDiscard != nil {
		job.onDiscard(job.published)
	}
}

// writeHint stores a change that only shortens a recovery, such as a new drone, without a sync of its own.
func (l *ledger) writeHint(job *openJob) {
	if job.isDurable {
		l.store.Write(nil, job.getOperations(true)...)
	}
}

// publishStatus shows a durable state to clients. Observers see every state of the job's path once,
// even if one write covered several.
func (l *ledger) publishStatus(job *openJob, written Status) {
	previous := job.published
	if !job.isDurable {
		job.isDurable, job.firstSyncDelay = true, l.store.GetSyncDelay()
		l.notifyObservers(previous)
		if job.isAdmissionHeld {
			l.requestUpdate()
		}
	}
	if previous.State == Pending && written.State.IsFinal() && written.Drones[0] != 0 {
		previous.State, previous.Drones = Accepted, written.Drones
		l.notifyObservers(previous)
	}
	if written.State == Pending {
		return // published is at least as recent
	}
	job.published = written
	if written.State.IsFinal() {
		job.published.Timing.Committed = l.getNow() - job.submittedAt
		l.open.Delete(job.ID)
		delete(l.openByKey, job.IdempotencyKey)
		l.sendReceipts(job)
	} else {
		job.published.IsRecovering, job.published.IsOverdue = job.IsRecovering, previous.IsOverdue
	}
	if written.State != previous.State {
		l.notifyObservers(job.published)
	}
	if written.State.IsFinal() {
		for _, applyCorrection := range job.deferredCorrections.All() {
			applyCorrection()
		}
	}
}

func (l *ledger) notifyObservers(status Status) {
	for _, observer := range l.observers {
		observer(status)
	}
}

// admitJob rules out a refusal and reports true, unless the job's ticket is refused already.
func (l *ledger) admitJob(job *openJob) bool {
	if !job.Ticket.admit() {
		l.refuseJob(job)
		return false
	}
	job.Ticket, job.published.Ticket = nil, nil
	return true
}

// refuseJob commits the refusal that the job's undecided or refused ticket describes.
func (l *ledger) refuseJob(job *openJob) {
	refused, _ := job.Ticket.Refuse(Status{})
	job.RetryAfter = refused.RetryAfter
	l.writeOutcome(job, outcome{state: Refused, reason: refused.Reason, detail: refused.Detail}, false)
}

// commitOutcome decides the job now.
func (l *ledger) commitOutcome(job *openJob, decided outcome) {
	if l.admitJob(job) {
		l.writeOutcome(job, decided, job.isLate(l.getNow()))
	}
}

// failJob ends a job without a result.
func (l *ledger) failJob(job *openJob, reason Reason) {
	l.commitOutcome(job, newOutcome(Failed, reason))
}

// writeOutcome is the only code that sets a final state, and the first call wins.
func (l *ledger) writeOutcome(job *openJob, decided outcome, isLate bool) {
	if job.State.IsFinal() {
		return
	}
	job.State, job.Reason, job.Detail, job.Output = decided.state, decided.reason, decided.detail, decided.output
	if job.Drones[0] == 0 {
		job.Drones = decided.drones
	}
	job.Timing.Committed = l.getNow() - job.submittedAt
	job.Late, job.IsRecovering, job.Ticket = isLate, false, nil
	if job.State == Refused {
		job.RetryAfter = max(job.RetryAfter, minRetryAfter)
	}
	job.closeUploads()
	l.writeRecord(job, nil)
}

// sendReceipts releases the copies of a job whose outcome is durable. On a shared channel, a standby that is no
// neighbor gets none, because custody forwards that of the ingress. If that fails, the standby's next report collects one.
func (l *ledger) sendReceipts(job *openJob) {
	_, hasIngress := l.network.GetLink(job.ingress)
	for _, drone := range job.involvedDrones {
		_, isLinked := l.network.GetLink(drone)
		isPaired := drone == job.Placement.Holder || drone == job.Placement.Standby
		if isLinked || !hasIngress || !isPaired || !l.transfers.IsShared(drone) {
			l.sendInClass(drone, l.getProfile(drone).deferrableClass, l.encodeReceipt(&job.record))
		}
	}
}

// encodeReceipt returns the message that releases the copies of a job whose outcome is durable. An
// unknown outcome is left out, so that it never replaces a tombstone.
func (l *ledger) encodeReceipt(job *record) wire.Buffer {
	message := l.beginMessage(typeReceipt, job.ID)
	if job.State == Unknown {
		return message
	}
	committed := job.getOutcome()
	return committed.appendTo(message).Bool(job.Late)
}

// recoverLedger opens the jobs that have no outcome on disk.
func (l *ledger) recoverLedger() {
	var recovered []*record
	l.visitResident(recordPrefix, decodeRecord, func(_ string, job *record) { recovered = append(recovered, job) })
	slices.SortStableFunc(recovered, func(a, b *record) int { return cmp.Compare(a.position, b.position) })
	for _, stored := range recovered {
		l.lastPosition = max(l.lastPosition, stored.position)
		if !stored.State.IsFinal() && !l.open.Has(stored.ID) {
			l.addJob(l.reopenJob(stored))
		}
	}
	_ = l.loadLastPosition() // Submit and Read repeat it, and return its error
}

// visitResident calls visit with each intact resident record under prefix.
func (l *ledger) visitResident(prefix string, decode func([]byte) (*record, error), visit func(key string, job *record)) {
	for stored, err := range l.store.Read(store.KeyRange{Prefix: prefix, IsResidentOnly: true}) {
		var job *record
		if err == nil {
			job, err = decode(stored.Value)
		}
		if err != nil {
			l.environment.Logger.Error("job record is unreadable and stays on disk", "key", stored.Key, "error", err)
		} else {
			visit(stored.Key, job)
		}
	}
}

func (l *ledger) reopenJob(stored *record) *openJob {
	job := &openJob{record: *stored, isDurable: true, isRecovered: true, syncedToken: stored.token}
	job.latestSubmissionAt = l.getNow() - max(job.Timing.Placed, job.Timing.Accepted)
	job.submittedAt = l.getNow() - max(0, l.environment.Clock.WallTime().Sub(job.SubmittedAt))
	job.phase, job.IsRecovering = phaseRecovering, true
	job.input, _ = l.store.Get(job.ID.getKey(inputPrefix)) // resident, so an error means that it is lost
	return job
}
