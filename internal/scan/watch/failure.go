package watch

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// A file that has failed is tried again maxRetryCount times in each run. The delay starts at firstRetryDelay and doubles.
const firstRetryDelay, maxRetryCount = 2 * time.Second, 10

// failure describes a listed file that has no result, although its content may be usable.
type failure struct {
	path    string
	count   int
	retryAt time.Time // zero unless a retry is scheduled
}

// noteOutcome schedules the next attempt for the file of state unless isFinished.
func (w *watcher) noteOutcome(path string, state fileState, isFinished bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.hasOutcome[state.omitSidecar()] = true
	if isFinished {
		delete(w.failures, state)
		return
	}
	next := failure{path: path, count: w.failures[state].count + 1}
	if next.count <= maxRetryCount {
		next.retryAt = time.Now().Add(firstRetryDelay << (next.count - 1))
	}
	w.failures[state] = next
}

// releaseFailedFiles leaves the files whose retry is due to the next listing.
func (w *watcher) releaseFailedFiles() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for state, failed := range w.failures {
		if !failed.retryAt.IsZero() && time.Now().After(failed.retryAt) {
			w.failures[state], w.isClaimed[state] = failure{path: failed.path, count: failed.count}, false
		}
	}
}

// describeFailures returns an error that names each file that the next run must scan, or nil.
func (w *watcher) describeFailures() error {
	var failedPaths, unfinishedPaths []string
	for failed := range maps.Values(w.failures) {
		failedPaths = append(failedPaths, fmt.Sprintf("%q", failed.path))
	}
	finishedVersions := w.journal.listFinishedVersions(func(digest string) bool {
		_, isDoubted := w.doubtedDigests.Load(digest)
		return !isDoubted
	})
	for state, path := range w.listedPaths {
		if state.version != "" && !w.hasOutcome[state.omitSidecar()] && !finishedVersions[state.version] {
			unfinishedPaths = append(unfinishedPaths, fmt.Sprintf("%q", path))
		}
	}
	slices.Sort(failedPaths)
	slices.Sort(unfinishedPaths)
	var errs []error
	if len(failedPaths) > 0 {
		errs = append(errs, fmt.Errorf("the scan of %s has %w; the next run tries again", strings.Join(failedPaths, ", "), batch.ErrFailed))
	}
	if len(unfinishedPaths) > 0 {
		errs = append(errs, unfinishedError(unfinishedPaths))
	}
	return errors.Join(errs...)
}

// unfinishedError holds the quoted paths of the files that had no outcome at the end of a run.
type unfinishedError []string

func (e unfinishedError) Error() string {
	return fmt.Sprintf("NO RESULT yet for %s; the next run continues", strings.Join(e, ", "))
}

func (unfinishedError) Unwrap() error { return batch.ErrFailed }

// isRepeatedFailure reports whether the table has a row with the failure of result, which then gets only a notice.
func (w *watcher) isRepeatedFailure(result batch.Result, entry journalEntry) bool {
	if !w.journal.isRepeatedFailure(entry) {
		return false
	}
	w.OnNotice(fmt.Sprintf("%s: still NO RESULT for all or a part of it: %s", result.File, cmp.Or(result.Error, entry.Row.Error)))
	return true
}

// isFailureOfFile reports whether err, the error of a result, concerns only its file. Any other ends the command or is transient.
func isFailureOfFile(err error) bool {
	return (errors.Is(err, batch.ErrFailed) || errors.Is(err, batch.ErrRefused) || batch.IsInvalid(err)) && !isTransientError(err)
}
