package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// failureLifetime is how long a failed scan is a fault.
	failureLifetime = time.Hour
	// maxPolledJobCount bounds the reads of one call of CheckJobs.
	maxPolledJobCount = 64
)

// Ledger is the part of service.User that an Auditor uses.
type Ledger interface {
	VisitJobs(ctx context.Context, query client.JobQuery, visit func(service.Job) bool) error
	AwaitJob(ctx context.Context, id string, timeout time.Duration) (service.Job, error)
}

// Auditor follows each job of a Submitter to its end, since no user waits for those.
type Auditor struct {
	Ledger  Ledger
	Reports *ReportLog
	// Pages is that of the Submitter.
	Pages StateStore
	// Rescan, unless it is nil, starts the retry of a job whose result is in doubt.
	Rescan func(ctx context.Context, doubted service.Job) error

	doubts   doubtState
	newestID job.ID
	// openIDs holds the jobs that lack their outcome, or the delivery of their report.
	openIDs  []job.ID
	failure  error
	failedAt time.Time
}

// CheckJobs adds the delivered reports to Reports. It returns an error if a scan has failed recently, or is in doubt and cannot be repeated.
func (a *Auditor) CheckJobs(ctx context.Context) error {
	err := a.listNewJobs(ctx)
	for range min(len(a.openIDs), maxPolledJobCount) {
		id := a.openIDs[0]
		isOpen, pollErr := a.pollJob(ctx, id)
		a.openIDs, err = a.openIDs[1:], cmp.Or(err, pollErr)
		if isOpen || pollErr != nil {
			a.openIDs = append(a.openIDs, id)
		}
	}
	if time.Since(a.failedAt) < failureLifetime {
		err = a.failure
	}
	return errors.Join(err, a.checkDoubts(ctx))
}

func (a *Auditor) listNewJobs(ctx context.Context) error {
	var newestID job.ID
	var openIDs []job.ID
	err := a.Ledger.VisitJobs(ctx, client.JobQuery{}, func(current service.Job) bool {
		newestID = cmp.Or(newestID, current.ID)
		switch {
		case current.ID == a.newestID:
			return false
		case a.findImageKey(ctx, current) == "":
		case !current.State.IsFinal() || current.GetFinding() == client.FindingPeople:
			openIDs = append(openIDs, current.ID)
		default:
			a.checkOutcome(current, current.SubmittedAt)
		}
		return true
	})
	if err == nil {
		a.newestID, a.openIDs = newestID, append(a.openIDs, openIDs...)
	}
	return err
}

func (a *Auditor) pollJob(ctx context.Context, id job.ID) (isOpen bool, err error) {
	current, err := a.Ledger.AwaitJob(ctx, id.String(), 0)
	switch {
	case errors.Is(err, service.ErrNotFound), errors.Is(err, store.ErrCorrupt): // the store names a loss among its own faults
		return false, nil
	case err != nil || !current.State.IsFinal():
		return true, err
	case current.Report == nil:
		a.checkOutcome(current, time.Now())
		return false, nil
	case current.Report.State == client.ReportDelivered && current.Report.CommandPostHasSummary:
		return false, a.logReport(ctx, current)
	}
	return current.Report.State != client.ReportWithdrawn, nil
}

func (a *Auditor) logReport(ctx context.Context, reported service.Job) error {
	jobKey := strings.TrimSuffix(a.findImageKey(ctx, reported), retryKeySuffix)
	if jobKey == "" { // that costs at most a second report
		return nil
	}
	pageKeys, err := a.Pages.LoadState(ctx, pageStatePrefix+jobKey)
	if errors.Is(err, store.ErrCorrupt) { // that costs at most a second report
		err = nil
	}
	for _, key := range append(strings.Fields(string(pageKeys)), jobKey) {
		err = cmp.Or(err, a.Reports.addEntry(key, reported.SizeBytes))
	}
	return err
}

func (a *Auditor) checkOutcome(final service.Job, endedAt time.Time) {
	if final.State != job.Succeeded && endedAt.After(a.failedAt) {
		a.failure, a.failedAt = fmt.Errorf("%s was not scanned: job %s: %s %s", final.Name, final.State, final.Reason, final.Detail), endedAt
	}
}
