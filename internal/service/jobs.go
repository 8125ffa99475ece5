package service

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/store"
)

// listingChunkLength is how many jobs a listing reads between two turns of the loop.
const listingChunkLength = 256

// undecidedJob is a job that may still be refused, as it was at its submission.
type undecidedJob struct {
	Job
	refuseAt time.Time
}

// getRefusalTime returns when a client gets the refusal although the ledger has not synced it. A crash replaces the
// reason of such a refusal by job.ReasonRestarted, so a job that is on disk first waits for that sync.
func (j undecidedJob) getRefusalTime() time.Time {
	if j.Ticket.IsDurable() {
		return j.refuseAt.Add(job.SyncAllowance)
	}
	return j.refuseAt
}

// JobTable holds what the service adds to the ledger of a handheld: notes, previews and pending refusals.
type JobTable struct {
	component
	// dueKeys holds the idempotency keys of the jobs that have the flag of duePrefix.
	dueKeys map[string]bool
	// noteBits has a bit for each job of this run that may have a note.
	noteBits  map[uint64]uint64
	undecided sync.Map // of undecidedJob, by job ID
	waiters   waiterSet
	// frameFindings holds the records of frameFindingPrefix: a client.Finding, by job ID.
	frameFindings sync.Map
}

// refuseJob refuses a job that is not admitted, on any goroutine. If the job is not on disk, a crash could free
// its key for a second outcome. It is then withdrawn instead, and the error is ErrOverloaded.
func refuseJob(current Job) (refused Job, isRefused bool, err error) {
	if current.Ticket.Withdraw() {
		return Job{}, true, ErrOverloaded
	}
	current.Status, isRefused = current.Ticket.Refuse(current.Status)
	return current, isRefused, nil
}

// forgetJob undoes what StartJob has recorded about a withdrawn job, which retried the job retryOf unless that is empty.
func (t *JobTable) forgetJob(status job.Status, retryOf string, wasDue bool) {
	id := status.ID.String()
	t.undecided.Delete(id)
	t.waiters.notifyWaiters(id)
	t.setDueFlag(status.IdempotencyKey, wasDue)
	t.service.previews.finishJob(status)
	if retried, isRetry := job.ParseID(retryOf); isRetry {
		t.updateNote(retried, func(note *Note) {
			if note.RetriedAs == id {
				note.RetriedAs = ""
			}
		}, nil)
	}
}

func (t *JobTable) findUndecided(id string) (undecidedJob, bool) {
	value, _ := t.undecided.Load(id)
	undecided, isFound := value.(undecidedJob)
	return undecided, isFound
}

// getRefusalTimer returns a channel that yields when the job id is due to be refused, or nil if it is decided.
func (t *JobTable) getRefusalTimer(id string) <-chan time.Time {
	if undecided, isFound := t.findUndecided(id); isFound {
		return time.After(time.Until(undecided.refuseAt))
	}
	return nil
}

// handleJob acts on a durable change of a job.
func (t *JobTable) handleJob(status job.Status) {
	id := status.ID.String()
	t.waiters.notifyWaiters(id)
	if status.State != job.Pending {
		t.undecided.Delete(id)
	}
	if status.State.IsFinal() {
		t.recordJobLatency(status)
		t.handheld.Reports.reportOutcome(status)
		t.service.previews.finishJob(status)
	}
}

// AwaitJob returns a job once it is final or becomes overdue, or after timeout. A refusal waits at most job.SyncAllowance
// for the event loop and the disk.
func (u User) AwaitJob(ctx context.Context, id string, timeout time.Duration) (Job, error) {
	deadline := time.Now().Add(timeout)
	var wasInTime atomic.Bool // a job that was overdue from the start must not end every wait at once
	poll := func() (Job, bool, error) {
		current, err := u.getJob(id)
		if err == nil && !current.IsOverdue {
			wasInTime.Store(true)
		}
		return current, current.State.IsFinal() || current.IsOverdue && wasInTime.Load(), err
	}
	if undecided, isFound := u.Jobs.findUndecided(id); isFound && u.CanSee(undecided.Phone) {
		limited, cancel := context.WithDeadline(ctx, undecided.getRefusalTime())
		defer cancel()
		current, err := awaitCondition(limited, u.Handheld, u.Jobs.waiters, id, timeout, poll)
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return current, err
		}
		if refused, isRefused, err := refuseJob(undecided.Job); isRefused {
			return refused, err
		}
	}
	current, err := awaitCondition(ctx, u.Handheld, u.Jobs.waiters, id, time.Until(deadline), poll)
	if err == nil && current.MayHaveBeenRefused() {
		if _, err := u.Jobs.awaitRecovery(ctx, current.Status); err != nil {
			return Job{}, err
		}
		return awaitCondition(ctx, u.Handheld, u.Jobs.waiters, id, 0, poll)
	}
	return current, err
}

func (u User) getJob(id string) (Job, error) {
	status, err := u.member.Jobs.Find(id)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return Job{}, fmt.Errorf("job %q: %w", id, err)
	}
	if status, exists := u.Jobs.applyRefusal(status); err == nil && exists {
		current, err := u.Jobs.describeSyncedJob(status)
		if err != nil {
			return Job{}, err
		}
		if u.CanSee(current.Phone) {
			report, err := u.Reports.getReportStatus(current)
			return u.Reports.applyReportStatus(current, report), err
		}
	}
	return Job{}, fmt.Errorf("job %q %w in the ledger of %s", id, ErrNotFound, u.member.ID)
}

// applyRefusal shows a refusal that a client may have had before the ledger has synced it. A withdrawn job
// does not exist, and neither does a local one before its outcome is synced.
func (t *JobTable) applyRefusal(status job.Status) (current job.Status, exists bool) {
	if status.IsLocal() && !status.State.IsFinal() {
		return status, false
	}
	if undecided, isFound := t.findUndecided(status.ID.String()); isFound && !status.State.IsFinal() && time.Now().After(undecided.getRefusalTime()) {
		if undecided.Ticket.Withdraw() {
			return status, false
		}
		status, _ = undecided.Ticket.Refuse(status)
	}
	return status, true
}

// awaitRecovery returns the outcome of a job that may have been refused before a restart, so that it does not
// appear as pending again.
func (t *JobTable) awaitRecovery(ctx context.Context, status job.Status) (job.Status, error) {
	id := status.ID.String()
	status, err := awaitCondition(ctx, t.handheld, t.waiters, id, syncTimeout, func() (job.Status, bool, error) {
		current, err := t.member.Jobs.Find(id)
		return current, !current.MayHaveBeenRefused(), err
	})
	if err == nil && status.MayHaveBeenRefused() {
		err = fmt.Errorf("%w: the handheld's disk has not stored the outcome of job %s within %v", store.ErrFull, id, syncTimeout)
	}
	return status, err
}

// VisitJobs calls visit with the user's jobs that query selects, newest first, until it returns false.
// It ignores query.Limit. It reads the disk outside the loop, and its memory does not grow with the ledger.
func (u User) VisitJobs(ctx context.Context, query client.JobQuery, visit func(Job) bool) error {
	isAdded, err := u.Jobs.listAddedJobs(ctx, query.Batch)
	if err != nil {
		return err
	}
	for before := query.Before; ; {
		ledger, err := readOnLoop(ctx, u.Handheld, func() (iter.Seq2[job.Status, error], error) { return u.readLedger(before, query.IdempotencyKey) })
		if errors.Is(err, store.ErrNotFound) {
			return fmt.Errorf("job %q %w in the ledger of %s", before, ErrNotFound, u.member.ID)
		}
		if err != nil {
			return err
		}
		chunk := make([]job.Status, 0, listingChunkLength)
		for status, err := range ledger {
			if errors.Is(err, store.ErrCorrupt) {
				continue // the store names the loss among the handheld's faults
			}
			if err != nil || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
			if status.MayHaveBeenRefused() {
				status, err = u.Jobs.awaitRecovery(ctx, status)
			}
			if err != nil {
				return err
			}
			if status, exists := u.Jobs.applyRefusal(status); exists && u.isSelected(query, status, isAdded) {
				chunk = append(chunk, status)
			}
			if len(chunk) == listingChunkLength {
				break
			}
		}
		jobs, err := u.Jobs.describeJobs(ctx, chunk)
		for _, current := range jobs {
			hasFinding := len(query.Findings) == 0 || slices.Contains(query.Findings, current.GetFinding()) // a note may have corrected it
			if hasFinding && (current.RetriedAs == "" || !query.OmitsSuperseded) && !visit(current) {
				return nil
			}
		}
		if err != nil || len(chunk) < listingChunkLength {
			return err
		}
		before = chunk[len(chunk)-1].ID.String()
	}
}

// readLedger returns the jobs that precede the job before. A key, unless it is empty, selects its job or none.
func (u User) readLedger(before, key string) (iter.Seq2[job.Status, error], error) {
	if key == "" {
		return u.member.Jobs.Read(before)
	}
	status, err := u.member.Jobs.FindByKey(u.ScopeKey(key))
	return func(yield func(job.Status, error) bool) {
		if !errors.Is(err, store.ErrNotFound) {
			yield(status, err)
		}
	}, nil
}

func (u User) isSelected(query client.JobQuery, status job.Status, isAddedToBatch map[string]bool) bool {
	current := Job{Status: status}
	if u.Phone != "" || query.Batch != "" || query.Source != "" {
		current = newJob(status, nil)
	}
	return u.CanSee(current.Phone) && (query.Batch == "" || query.Batch == current.Batch || len(isAddedToBatch) > 0 && isAddedToBatch[status.ID.String()]) &&
		strings.HasPrefix(current.Source, query.Source) &&
		(len(query.States) == 0 || slices.Contains(query.States, client.JobState(current.State)))
}

// GetScan returns the job's result or its correction, or false if it has none or that is no scan.
func (j Job) GetScan() (executor.Result, bool) {
	if j.State != job.Succeeded && j.Correction == nil {
		return executor.Result{}, false
	}
	result, err := executor.ParseResult(j.Kind, j.GetBestOutput())
	return result, err == nil
}

// GetFinding returns what the job's scan says about its image, or "" if it has no scan. A scan that is in doubt clears no image.
func (j Job) GetFinding() client.Finding {
	result, isScan := j.GetScan()
	if !isScan {
		return ""
	}
	if j.Correction != nil && j.Correction.State != job.Corrected && len(result.Detections) == 0 {
		return client.FindingNotScanned
	}
	return ConvertVerdict(result.Verdict)
}

// ConvertVerdict returns the finding that groups a detector's verdict.
func ConvertVerdict(verdict executor.Verdict) client.Finding {
	switch verdict {
	case executor.VerdictPeopleFound:
		return client.FindingPeople
	case executor.VerdictNobodyFound:
		return client.FindingNobody
	case executor.VerdictHotSpotsFound:
		return client.FindingHotSpots
	case executor.VerdictNoHotSpots:
		return client.FindingNoHotSpots
	}
	return client.FindingNotScanned
}
