package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// watchInterval is the time between two listings of a watched directory. A file is read once
// two listings in a row find it unchanged. Polling also works on network and camera file systems, which
// send no notifications.
const watchInterval = time.Second

// fileVersion is the name, size and modification time of a file. Another card may have another image with the same.
type fileVersion string

// fileState identifies the contents of a file for as long as it stays in the listing.
type fileState struct {
	version           fileVersion // empty for a missing file
	inode             uint64
	modificationTime  unix.Timespec
	changeTime        unix.Timespec
	sidecarChangeTime unix.Timespec
}

// watcher submits each content in a directory once, under whichever name. The handheld recognizes it by its
// idempotency key, so the journal only saves reading and printing it again.
type watcher struct {
	*submitOptions
	command   *cobra.Command
	handheld  *client.Handheld
	directory string
	output    *batchOutput

	mutex     sync.Mutex
	journal   *os.File
	isClaimed map[fileState]bool // of the listed files that are finished or in progress
	isSkipped map[string]bool
	lastErr   string
	// isFinished maps the ID of a content to true, or to false while its job is in progress.
	isFinished map[string]bool
	// isJournaled holds the files that need no further notice. The digest is empty where the journal has none.
	isJournaled map[journalKey]bool
	// partialErrors holds, by digest, why the latest row of a video does not cover all of it.
	partialErrors map[string]string
	// videoJobIDs holds, by digest, the first and some later jobs of each scan of a video. Their batch has the others.
	videoJobIDs map[string][]string
	// sidecars holds, by digest, the telemetry file of the latest scan of a video that had one.
	sidecars map[string]video.SidecarIdentity
	// unconfirmedRequests holds, by digest, the requests for frames of a video since its latest entry with a job.
	unconfirmedRequests map[string][]sidecarRequest
	// isSidecarScanOpen holds the digests of the videos whose latest scan has a job with a telemetry file, and is not complete.
	isSidecarScanOpen map[string]bool
	// scanningDigests serializes the scans of each video, so that a scan knows the telemetry file of the previous one.
	scanningDigests sync.Map
	// incompleteSince holds when each file was first found to be incomplete.
	incompleteSince map[fileState]time.Time
}

func (o *submitOptions) watchDirectory(command *cobra.Command, handheld *client.Handheld, output *batchOutput) error {
	if info, err := os.Stat(o.watchedDirectory); err != nil || !info.IsDir() {
		return fmt.Errorf("%w: --watch is %q, expected an existing directory", errInput, o.watchedDirectory)
	}
	w := &watcher{submitOptions: o, command: command, handheld: handheld, directory: o.watchedDirectory, output: output, isClaimed: map[fileState]bool{}}
	w.isFinished, w.isSidecarScanOpen, w.incompleteSince = map[string]bool{}, map[string]bool{}, map[fileState]time.Time{}
	w.videoJobIDs, w.sidecars, w.unconfirmedRequests = map[string][]string{}, map[string]video.SidecarIdentity{}, map[string][]sidecarRequest{}
	w.isSkipped, w.isJournaled, w.partialErrors = map[string]bool{}, map[journalKey]bool{}, map[string]string{}
	if err := w.openJournal(); err != nil {
		return fmt.Errorf("open the journal of --watch: %w", err)
	}
	defer func() { _ = w.journal.Close() }() // a lost line only repeats an outcome
	command.PrintErrf("Watching %s; press Ctrl-C to stop.\n", escapeText(w.directory))
	group, ctx := errgroup.WithContext(command.Context())
	group.SetLimit(o.parallelCount)
	for previous := map[string]fileVersion{}; ctx.Err() == nil; {
		previous = w.submitWritten(ctx, group, previous)
		realtime.Sleep(ctx, watchInterval)
	}
	return group.Wait()
}

// submitWritten starts a job for each new file that is as the previous listing found it, and returns this listing.
func (w *watcher) submitWritten(ctx context.Context, group *errgroup.Group, previous map[string]fileVersion) map[string]fileVersion {
	paths, skipped, _ := batch.ListFiles([]string{w.directory}) // the camera may have written nothing yet
	for _, row := range skipped {
		if !w.isSkipped[row.File] {
			w.isSkipped[row.File] = true
			w.warnOnce(w.output.writeSkipped(row))
		}
	}
	current, isListed := map[string]fileVersion{}, map[fileState]bool{}
	for _, path := range paths {
		state := w.readState(path)
		current[path], isListed[state] = state.version, true
		if state.version != "" && previous[path] == state.version && ctx.Err() == nil && w.setClaimed(state, true) {
			group.Go(func() error { return w.submitVersion(ctx, path, state) })
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.isClaimed, func(state fileState, _ bool) bool { return !isListed[state] })
	maps.DeleteFunc(w.incompleteSince, func(state fileState, _ time.Time) bool { return !isListed[state] })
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
	return fileState{fileVersion(fmt.Sprintf("%q %d %d", name, sizeBytes, info.Mtim.Nano())), info.Ino, info.Mtim, info.Ctim, sidecarChangeTime}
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
		w.command.PrintErrln("warning:", escapeText(w.lastErr)+"; trying again")
	}
}

// shouldAwaitRest reports whether an incomplete file may wait longer for its writer.
func (w *watcher) shouldAwaitRest(path string, state fileState) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.incompleteSince[state].IsZero() {
		w.incompleteSince[state] = time.Now()
		w.output.printNotice(fmt.Sprintf("%s: incomplete or still being written; waiting up to %v for its rest", path, batch.IncompleteTimeout))
	}
	return time.Since(w.incompleteSince[state]) < batch.IncompleteTimeout
}

// claimContent reserves the content of entry for the caller if it is new.
func (w *watcher) claimContent(entry journalEntry) (isNew, isFinished bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	contentID := entry.getContentID()
	if entry.SidecarDigest = ""; w.isFinished[entry.getContentID()] { // earlier releases journaled only the size
		return false, true
	}
	isFinished, isKnown := w.isFinished[contentID]
	w.isFinished[contentID] = isFinished
	return !isKnown, isFinished
}

// releaseContent ends the claim of contentID, unless the content is finished.
func (w *watcher) releaseContent(contentID string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isFinished[contentID] {
		delete(w.isFinished, contentID)
	}
}

// readFile returns the content of any file but a video, and an entry with its digests.
func (w *watcher) readFile(path string, version fileVersion) (content []byte, entry journalEntry, err error) {
	entry.version = version
	if !video.IsVideo(path) {
		content, err = readInput(w.command, path, job.MaxInputBytes)
		entry.Digest = fmt.Sprintf("%x", sha256.Sum256(content))
		return content, entry, err
	}
	for _, sidecarPath := range video.ListSidecarPaths(path) {
		if info, err := os.Stat(sidecarPath); err == nil && info.Mode().IsRegular() {
			if entry.hasSidecar = info.Size() > 0; entry.hasSidecar { // an empty file gives the same fileVersion as none
				if entry.SidecarDigest, err = computeFileDigest(sidecarPath); err != nil {
					return nil, entry, err
				}
			}
			break
		}
	}
	entry.Digest, err = computeFileDigest(path)
	return nil, entry, cmp.Or(err, video.CheckPrograms())
}

func (w *watcher) isDecodable(ctx context.Context, path string, content []byte) bool {
	if video.IsVideo(path) {
		return video.IsReadable(ctx, path)
	}
	return len(content) > 0 && !w.isIncompleteImage(ctx, content)
}

// submitVersion finishes a claimed file, or releases it for the next listing.
func (w *watcher) submitVersion(ctx context.Context, path string, state fileState) error {
	if w.isInJournal(journalKey{version: state.version}) {
		return nil
	}
	isClosed := !batch.IsOpenForWriting(path)
	content, entry, err := w.readFile(path, state.version)
	if err != nil {
		return w.recordResult(ctx, submitResult{File: path, Error: err.Error(), err: err}, state, journalEntry{version: state.version})
	}
	mayResume := !entry.hasSidecar && w.mayResumeRescan(entry.Digest) // the file is again as an earlier scan has finished it
	if !mayResume && (w.isInJournal(journalKey{state.version, entry.Digest}) || w.isInJournal(journalKey{state.version, entry.Digest + entry.SidecarDigest})) {
		return nil
	}
	isComplete := isClosed && w.isDecodable(ctx, path, content)
	if w.readState(path).version != state.version || !isComplete && w.shouldAwaitRest(path, state) {
		w.setClaimed(state, false)
		return nil
	}
	isNew, isFinished := w.claimContent(entry)
	if isFinished && !mayResume {
		w.output.printNotice(path + ": already scanned, under this or another name")
		return w.appendToJournal(entry)
	}
	if !isNew && !mayResume {
		w.setClaimed(state, false)
		return nil
	}
	defer w.releaseContent(entry.getContentID())
	options := sha256.Sum256(fmt.Appendf(nil, "%q %q %v %v %v", w.request.IdempotencyKey, w.request.Kind, w.request.Deadline, w.request.Urgent, w.request.NoReport))
	key := fmt.Sprintf("watch/%x/%s", options, entry.Digest)
	if !video.IsVideo(path) {
		return w.recordResult(ctx, w.submitContent(ctx, w.handheld, path, content, key), state, entry)
	}
	if _, isScanning := w.scanningDigests.LoadOrStore(entry.Digest, true); isScanning {
		w.setClaimed(state, false)
		return nil
	}
	defer w.scanningDigests.Delete(entry.Digest)
	return w.submitVideoVersion(ctx, path, key, state, entry)
}

// submitVideoVersion is the part of submitVersion for a complete video whose content the caller has claimed.
func (w *watcher) submitVideoVersion(ctx context.Context, path, key string, state fileState, entry journalEntry) (err error) {
	if err := w.confirmFrameRequests(ctx, entry.Digest); err != nil {
		entry.IsPartial = true
		return w.recordResult(ctx, submitResult{File: path, Error: err.Error(), err: err}, state, entry)
	}
	modifiedAt := time.Unix(state.modificationTime.Unix())
	sidecar, isFinished := w.getEarlierScan(entry.Digest)
	if isFinished && !entry.hasSidecar { // no request of the later scan has a job
		return nil
	}
	if entry.Sidecar, err = video.IdentifySidecar(ctx, path, sidecar.RecordingID); isTransientError(err) { // the scan reports any other error
		return w.recordResult(ctx, submitResult{err: err}, state, entry)
	}
	isExcluded := entry.hasSidecar && sidecar.Excludes(entry.Sidecar, modifiedAt)
	if isExcluded {
		if isFinished {
			w.output.printNotice(fmt.Sprintf("%s: not scanned again: %v", path, video.ErrForeignSidecar))
			return nil
		}
		w.output.printNotice(fmt.Sprintf("%s: %v", path, video.ErrForeignSidecar))
		entry.Sidecar, entry.SidecarDigest = sidecar, "ignored" // no file has this digest, so each can still start a scan
	}
	scan := *w.submitOptions
	if isExcluded || !entry.hasSidecar {
		if copyPath, digest := w.findSidecarCopy(entry.Digest); digest != "" && sidecar.RecordingID != "" {
			scan.sidecar.CopyPath, entry.Sidecar, entry.SidecarDigest = copyPath, sidecar, digest
		}
	} else if scan.sidecar.CopyPath, err = w.saveSidecarCopy(path, entry); err != nil {
		w.output.printNotice(fmt.Sprintf("%s: its .SRT file is not saved, so a repeated scan without that file has no positions: %v", path, err))
	} else if scan.sidecar.CopyPath == "" && w.readState(path) != state { // the telemetry file has changed since its digest
		w.setClaimed(state, false)
		return nil
	}
	scan.sidecar.RecordingID = entry.Sidecar.RecordingID
	if scan.earlierReports, err = w.listFrameReports(ctx, entry.Digest); isTransientError(err) { // another error costs only a second report
		return w.recordResult(ctx, submitResult{err: err}, state, entry)
	}
	result := scan.submitVideoFrames(ctx, w.handheld, w.output, path, key,
		func(request frameRequest) { w.recordFrameRequest(entry.Digest, sidecarRequest{request, entry.Sidecar}) },
		func(jobID string) { w.recordVideoStart(entry.Digest, jobID, entry.Sidecar) })
	if current := w.readState(path); current.version != "" && current != state { // the frames may not be those of the digest
		replacement, _ := video.IdentifySidecar(ctx, path, scan.sidecar.RecordingID) // the file's next version reports an error
		if current.inode != state.inode || current.changeTime != state.changeTime || !entry.Sidecar.Excludes(replacement, modifiedAt) {
			w.setClaimed(state, false)
			return nil
		}
	}
	entry.IsPartial = result.err != nil
	err = w.recordResult(ctx, result, state, entry)
	if _, isFinished := w.getEarlierScan(entry.Digest); isFinished && err == nil && !w.mayResumeRescan(entry.Digest) {
		_ = os.Remove(w.getSidecarCopyPath(entry.Digest)) // most videos have none
	}
	return err
}

func isTransientError(err error) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	_, isUnreadable := errors.AsType[*os.PathError](err)
	return isProblem && problem.RetryAfter > 0 || isUnreadable || errors.Is(err, client.ErrUnreachable) || errors.Is(err, exec.ErrNotFound)
}

func (w *watcher) recordResult(ctx context.Context, result submitResult, state fileState, entry journalEntry) error {
	isErrorOfFile := errors.Is(result.err, errFailed) || errors.Is(result.err, errRefused) || GetExitCode(result.err) == ExitUsage && !errors.Is(result.err, errUsage)
	switch {
	case ctx.Err() != nil:
		return nil
	case isTransientError(result.err):
		w.warnOnce(result.err)
		w.setClaimed(state, false)
		return nil
	case result.err != nil && !isErrorOfFile:
		return result.err
	}
	row := newRow(result)
	entry.jobID, entry.Row = cmp.Or(row.JobID, result.frameJobID), &row
	if w.isRepeatedFailure(entry) {
		return nil
	}
	if err := w.output.writeResult(result); err != nil {
		return err
	}
	return w.appendToJournal(entry)
}
