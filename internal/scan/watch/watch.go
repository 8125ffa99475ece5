// Package watch has the swarm scan each image and video that appears in a directory once.
//
// A file is identified by the digest of its content. The handheld recognizes that by an idempotency key and keeps all
// reports and withdrawals, so the journal only saves submitting and printing a file again.
package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/scan/batch"
	"github.com/vuhara/swarmnet/internal/service"
)

// listingInterval is the time between two listings of the directory. A file is read once two listings in a row
// find it unchanged. Polling also works on network and camera file systems, which send no notifications.
const listingInterval = time.Second

// verificationInterval is the time between two checks that the handheld still has the journal's jobs.
const verificationInterval = 3 * time.Second

// errNotReady leaves a file to the next listing.
var errNotReady = errors.New("the file is changing, or its content is being scanned")

// Output shows the outcomes. It must be safe for concurrent use.
type Output interface {
	WriteResult(batch.Result) error
	// WriteSkipped gets an entry of the directory that is not submitted.
	WriteSkipped(batch.Row) error
	// RestoreRow gets each row of earlier runs, before any other call.
	RestoreRow(batch.Row) error
}

// fileVersion is the name, size and modification time of a file. Another card may have another image with the same.
type fileVersion string

// fileState changes whenever a listed file or its sidecar file does.
type fileState struct {
	version                       fileVersion // empty for a missing file
	inode                         uint64
	changeTime, sidecarChangeTime unix.Timespec
}

// omitSidecar returns the part of s that changes only with the file itself.
func (s fileState) omitSidecar() fileState {
	return fileState{inode: s.inode, changeTime: s.changeTime}
}

type watcher struct {
	*batch.Submitter
	directory string
	output    Output
	journal   *journal
	// busyDigests holds the contents that are being scanned.
	busyDigests sync.Map
	// doubtedDigests holds the contents whose results were in doubt at the start, until they are scanned again.
	doubtedDigests sync.Map

	mutex     sync.Mutex
	isClaimed map[fileState]bool // of the listed files that are finished or in progress
	isSkipped map[string]bool
	lastErr   string
	failures  map[fileState]failure
	// listedPaths holds the files of the latest listing, and hasOutcome those of them that this run has finished or failed.
	listedPaths map[fileState]string
	hasOutcome  map[fileState]bool // by omitSidecar
	// incompleteSince holds when each file was first found to be incomplete.
	incompleteSince map[fileState]time.Time
}

// ScanDirectory returns after an error that no single file causes, or when ctx ends. Its error then names the files that are unfinished,
// or have failed for another reason than their content. It keeps its journal in
// stateDirectory, because a camera's card may be read-only.
func ScanDirectory(ctx context.Context, options batch.Options, directory, stateDirectory string, output Output) (err error) {
	if info, err := os.Stat(directory); err != nil || !info.IsDir() {
		return fmt.Errorf("%w: --watch is %q, expected an existing directory", batch.ErrInput, directory)
	}
	options.AdoptsJobs, options.RetriesFailures = true, true
	w := &watcher{
		Submitter: batch.NewSubmitter(options), directory: directory, output: output, failures: map[fileState]failure{},
		isClaimed: map[fileState]bool{}, hasOutcome: map[fileState]bool{}, isSkipped: map[string]bool{}, incompleteSince: map[fileState]time.Time{},
	}
	if w.journal, err = openJournal(ctx, options, directory, stateDirectory); err != nil {
		return fmt.Errorf("open the journal of --watch: %w", err)
	}
	defer func() { _ = w.journal.file.Close() }() // a lost line only repeats an outcome
	isVerified, checkedAt := w.verifyJournal(ctx), time.Now()
	if err := w.journal.restoreRows(output.RestoreRow); err != nil {
		return fmt.Errorf("repeat the rows of earlier runs: %w", err)
	}
	if err := w.applyCorrections(ctx); err != nil {
		w.OnNotice(fmt.Sprintf("warning: earlier rows may lack corrections, and files whose results are in doubt may not be scanned again: %v", err))
	}
	w.OnNotice(fmt.Sprintf("Watching %s; press Ctrl-C to stop.", directory))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(w.GetReadAheadCount())
	for previous := map[string]fileVersion{}; ctx.Err() == nil; {
		if time.Since(checkedAt) >= verificationInterval {
			if !isVerified || w.journal.hasLostJob(ctx, w.Handheld) {
				isVerified = w.verifyJournal(ctx)
			}
			checkedAt = time.Now()
		}
		w.releaseFailedFiles()
		previous = w.submitWritten(ctx, group, previous)
		realtime.Sleep(ctx, listingInterval)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	w.submitWritten(ctx, group, nil) // it starts nothing, and lists the files that have arrived since the latest listing
	return w.describeFailures()
}

// submitWritten starts a job for each new file that is as the previous listing found it, and returns this listing.
func (w *watcher) submitWritten(ctx context.Context, group *errgroup.Group, previous map[string]fileVersion) map[string]fileVersion {
	paths, skipped, _ := batch.ListFiles([]string{w.directory}) // the camera may have written nothing yet
	for _, row := range skipped {
		if !w.isSkipped[row.File] {
			w.isSkipped[row.File] = true
			w.warnOnce(w.output.WriteSkipped(row))
		}
	}
	current, listedPaths := map[string]fileVersion{}, map[fileState]string{}
	for _, path := range paths {
		state := w.readState(path)
		current[path], listedPaths[state] = state.version, path
		if state.version != "" && previous[path] == state.version && ctx.Err() == nil && w.setClaimed(state, true) {
			group.Go(func() error { return w.finishFile(ctx, path, state) })
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.isClaimed, func(state fileState, _ bool) bool { return listedPaths[state] == "" })
	maps.DeleteFunc(w.incompleteSince, func(state fileState, _ time.Time) bool { return listedPaths[state] == "" })
	maps.DeleteFunc(w.failures, func(state fileState, _ failure) bool { return listedPaths[state] == "" })
	hasOutcome := map[fileState]bool{}
	for state := range listedPaths {
		hasOutcome[state.omitSidecar()] = w.hasOutcome[state.omitSidecar()]
	}
	w.listedPaths, w.hasOutcome = listedPaths, hasOutcome
	return current
}

func (w *watcher) readState(path string) fileState {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return fileState{}
	}
	name, _ := filepath.Rel(w.directory, path) // path is below the directory
	sizeBytes, sidecarChangeTime := info.Size, unix.Timespec{}
	if video.IsVideo(path) { // it also waits while its telemetry is being copied
		for _, sidecarPath := range video.ListSidecarPaths(path) {
			if sidecar := (unix.Stat_t{}); unix.Stat(sidecarPath, &sidecar) == nil {
				sizeBytes, sidecarChangeTime = sizeBytes+sidecar.Size, sidecar.Ctim
			}
		}
	}
	return fileState{fileVersion(fmt.Sprintf("%q %d %d", name, sizeBytes, info.Mtim.Nano())), info.Ino, info.Ctim, sidecarChangeTime}
}

// setClaimed reports whether it changed the claim of state.
func (w *watcher) setClaimed(state fileState, isClaimed bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isChanged := w.isClaimed[state] != isClaimed
	w.isClaimed[state] = isClaimed
	return isChanged
}

// warnOnce prints a passing error unless it repeats the previous one.
func (w *watcher) warnOnce(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil && err.Error() != w.lastErr {
		w.lastErr = err.Error()
		w.OnNotice("warning: " + w.lastErr + "; trying again")
	}
}

// finishFile gives a claimed file its outcome, or releases it for the next listing.
func (w *watcher) finishFile(ctx context.Context, path string, state fileState) error {
	switch err := w.submitFile(ctx, path, state); {
	case ctx.Err() != nil:
	case errors.Is(err, errNotReady):
		w.setClaimed(state, false)
	case isTransientError(err):
		w.warnOnce(err)
		w.setClaimed(state, false)
	default:
		return err
	}
	return nil
}

func isTransientError(err error) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	_, isUnreadable := errors.AsType[*os.PathError](err)
	return isProblem && problem.RetryAfter > 0 || isUnreadable || errors.Is(err, client.ErrUnreachable) || errors.Is(err, exec.ErrNotFound)
}

func (w *watcher) submitFile(ctx context.Context, path string, state fileState) error {
	entry := journalEntry{version: state.version, SidecarDigest: new("")}
	if w.journal.hasEntry(entry) { // it is too large to have a digest
		return nil
	}
	isClosed := !batch.IsOpenForWriting(path)
	var content []byte
	var err error
	if video.IsVideo(path) {
		entry.Digest, err = batch.ComputeFileDigest(ctx, path)
		err = cmp.Or(err, video.CheckPrograms())
	} else if content, err = w.ReadImage(path); err == nil {
		entry.Digest = batch.ComputeDigest(content)
	}
	if err != nil {
		result := batch.NewFailure(path, err)
		result.IsUnusable = true // it is too large; recordResult returns a read error
		return w.recordResult(ctx, result, state, entry)
	}
	if !w.journal.hasEntry(entry) {
		isComplete := isClosed && w.isDecodable(ctx, path, content)
		if w.readState(path).version != state.version || !isComplete && w.shouldAwaitRest(path, state) {
			return errNotReady
		}
	}
	if _, isBusy := w.busyDigests.LoadOrStore(entry.Digest, true); isBusy {
		return errNotReady
	}
	defer w.busyDigests.Delete(entry.Digest)
	if video.IsVideo(path) {
		return w.submitVideo(ctx, path, state, entry)
	}
	if isFinished, err := w.skipFinished(path, state, entry); isFinished {
		return err
	}
	key, earlierKey := w.formatKeys(entry.Digest)
	return w.recordResult(ctx, w.SubmitImage(ctx, path, content, key, earlierKey), state, entry)
}

// formatKeys returns the idempotency key of a content, and that of earlier releases if it differs. Theirs covered the deadline and the urgency.
func (w *watcher) formatKeys(digest string) (key, earlierKey string) {
	request := w.Request
	formatKey := func(deadline time.Duration, isUrgent bool) string {
		options := fmt.Appendf(nil, "%q %q %v %v %v", request.IdempotencyKey, request.Kind, deadline, isUrgent, request.NoReport)
		return service.WatchKeyPrefix + batch.ComputeDigest(options) + "/" + digest
	}
	if request.Deadline != 0 || request.Urgent {
		earlierKey = formatKey(request.Deadline, request.Urgent)
	}
	return formatKey(0, false), earlierKey
}

// isDecodable takes the format of a custom job kind as valid.
func (w *watcher) isDecodable(ctx context.Context, path string, content []byte) bool {
	if video.IsVideo(path) {
		return video.IsReadable(ctx, path)
	}
	return len(content) > 0 && (!slices.Contains(executor.GetBuiltInKinds(), w.Request.Kind) || batch.IsDecodable(ctx, content))
}

// shouldAwaitRest reports whether an incomplete file may wait longer for its writer.
func (w *watcher) shouldAwaitRest(path string, state fileState) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.incompleteSince[state].IsZero() {
		w.incompleteSince[state] = time.Now()
		w.OnNotice(fmt.Sprintf("%s: incomplete or still being written; waiting up to %v for its rest", path, batch.IncompleteTimeout))
	}
	return time.Since(w.incompleteSince[state]) < batch.IncompleteTimeout
}

// skipFinished reports whether entry needs no scan. It tells the user once of each further name of a content.
func (w *watcher) skipFinished(path string, state fileState, entry journalEntry) (isFinished bool, _ error) {
	if _, isDoubted := w.doubtedDigests.Load(entry.Digest); isDoubted || !w.journal.isFinished(entry) {
		return false, nil
	}
	w.noteOutcome(path, state, true)
	if w.journal.hasEntry(entry) {
		return true, nil
	}
	w.OnNotice(path + ": already scanned, under this or another name")
	return true, w.journal.appendEntry(entry)
}

// recordResult returns the error of result if that is transient, or is not the file's.
func (w *watcher) recordResult(ctx context.Context, result batch.Result, state fileState, entry journalEntry) error {
	if ctx.Err() != nil || result.Err != nil && !isFailureOfFile(result.Err) {
		return result.Err
	}
	w.doubtedDigests.Delete(entry.Digest)
	entry.IsPartial, entry.IsUnusable = result.HasFailed() && !result.IsUnusable, result.IsUnusable
	// A damaged video waits for the next run, because each attempt decodes all of it.
	w.noteOutcome(result.File, state, !entry.IsPartial || errors.Is(result.Err, batch.ErrInput))
	entry.Row = new(result.GetRow())
	if scanned := cmp.Or(result.Job, result.FrameJob); scanned != nil {
		entry.jobID = scanned.ID
	}
	if w.isRepeatedFailure(result, entry) {
		return nil
	}
	if err := w.output.WriteResult(result); err != nil {
		return fmt.Errorf("write the result: %v", err) //nolint:errorlint // it must not count as a transient error of the file
	}
	return w.journal.appendEntry(entry)
}
