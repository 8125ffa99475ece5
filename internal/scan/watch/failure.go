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
	var paths []string
	for failed := range maps.Values(w.failures) {
		paths = append(paths, fmt.Sprintf("%q", failed.path))
	}
	if len(paths) == 0 {
		return nil
	}
	slices.Sort(paths)
	return fmt.Errorf("the scan of %s has %w; the next run tries again", strings.Join(paths, ", "), batch.ErrFailed)
}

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
