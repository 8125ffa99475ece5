package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/batch"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/ui/realtime"
)

// watchInterval is the time between two listings of a watched directory. A file is read once
// two listings in a row find it unchanged. Polling also works on network and camera file systems, which
// send no notifications.
const watchInterval = time.Second

// fileVersion identifies the contents of a file without reading it.
type fileVersion string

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
	isClaimed map[fileVersion]bool // finished or in progress
	lastErr   string
	// isFinished maps the SHA-256 of a content to true, or to false while its job is in progress.
	isFinished map[string]bool
	// incompleteSince holds when each file was first found to be incomplete.
	incompleteSince map[fileVersion]time.Time
}

func (o *submitOptions) watchDirectory(command *cobra.Command, handheld *client.Handheld, output *batchOutput) error {
	if info, err := os.Stat(o.watchedDirectory); err != nil || !info.IsDir() {
		return fmt.Errorf("%w: --watch is %q, expected an existing directory", errInput, o.watchedDirectory)
	}
	w := &watcher{submitOptions: o, command: command, handheld: handheld, directory: o.watchedDirectory, output: output, isClaimed: map[fileVersion]bool{}}
	w.isFinished, w.incompleteSince = map[string]bool{}, map[fileVersion]time.Time{}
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
		if w.setClaimed(fileVersion(row.File), true) {
			w.warnOnce(w.output.writeSkipped(row))
		}
	}
	current := map[string]fileVersion{}
	for _, path := range paths {
		version := w.readVersion(path)
		current[path] = version
		if version != "" && previous[path] == version && ctx.Err() == nil && w.setClaimed(version, true) {
			group.Go(func() error { return w.submitVersion(ctx, path, version) })
		}
	}
	return current
}

// readVersion returns "" for a file that is missing or empty.
func (w *watcher) readVersion(path string) fileVersion {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 || info.IsDir() {
		return ""
	}
	name, _ := filepath.Rel(w.directory, path) // path is below the directory
	sizeBytes := info.Size()
	if video.IsVideo(path) { // it also waits while its telemetry is being copied
		for _, sidecarPath := range video.ListSidecarPaths(path) {
			if sidecar, err := os.Stat(sidecarPath); err == nil {
				sizeBytes += sidecar.Size()
			}
		}
	}
	return fileVersion(fmt.Sprintf("%q %d %d", name, sizeBytes, info.ModTime().UnixNano()))
}

// setClaimed reports whether it changed the state of version.
func (w *watcher) setClaimed(version fileVersion, isClaimed bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isChanged := w.isClaimed[version] != isClaimed
	w.isClaimed[version] = isClaimed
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
func (w *watcher) shouldAwaitRest(path string, version fileVersion) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.incompleteSince[version].IsZero() {
		w.incompleteSince[version] = time.Now()
		w.output.printNotice(fmt.Sprintf("%s: incomplete or still being written; waiting up to %v for its rest", path, batch.IncompleteTimeout))
	}
	return time.Since(w.incompleteSince[version]) < batch.IncompleteTimeout
}

// claimContent reserves digest for the caller if it is new.
func (w *watcher) claimContent(digest string) (isNew, isFinished bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isFinished, isKnown := w.isFinished[digest]
	w.isFinished[digest] = isFinished
	return !isKnown, isFinished
}

func (w *watcher) releaseContent(digest string, isFinished bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.isFinished, digest)
	if isFinished {
		w.isFinished[digest] = true
	}
}

// inspectFile returns the content of any file but a video, the SHA-256, and whether the file decodes.
func (w *watcher) inspectFile(ctx context.Context, path string) (content []byte, digest string, isDecodable bool, err error) {
	if video.IsVideo(path) {
		if err := video.CheckPrograms(); err != nil {
			return nil, "", false, err
		}
		digest, err = computeFileDigest(path)
		return nil, digest, video.IsReadable(ctx, path), err
	}
	content, err = readInput(w.command, path, job.MaxInputBytes)
	isDecodable = !slices.Contains(executor.GetBuiltInKinds(), w.request.Kind) || batch.IsDecodable(ctx, content)
	return content, fmt.Sprintf("%x", sha256.Sum256(content)), isDecodable, err
}

// submitVersion finishes a claimed file, or releases it for the next listing.
func (w *watcher) submitVersion(ctx context.Context, path string, version fileVersion) error {
	isComplete := !batch.IsOpenForWriting(path)
	content, digest, isDecodable, err := w.inspectFile(ctx, path)
	if err != nil {
		return w.recordResult(ctx, submitResult{File: path, Error: err.Error(), err: err}, journalEntry{version: version})
	}
	isComplete = isComplete && isDecodable
	if w.readVersion(path) != version || !isComplete && w.shouldAwaitRest(path, version) {
		w.setClaimed(version, false)
		return nil
	}
	entry := journalEntry{version: version, Digest: digest}
	isNew, isFinished := w.claimContent(entry.Digest)
	if isFinished {
		w.output.printNotice(path + ": already scanned, under this or another name")
		return w.appendToJournal(entry)
	}
	if !isNew {
		w.setClaimed(version, false)
		return nil
	}
	options := sha256.Sum256(fmt.Appendf(nil, "%q %q %v %v %v", w.request.IdempotencyKey, w.request.Kind, w.request.Deadline, w.request.Urgent, w.request.NoReport))
	key := fmt.Sprintf("watch/%x/%s", options, entry.Digest)
	if video.IsVideo(path) {
		return w.recordResult(ctx, w.submitVideo(ctx, w.handheld, w.output, path, key), entry)
	}
	return w.recordResult(ctx, w.submitContent(ctx, w.handheld, path, content, key), entry)
}

func (w *watcher) recordResult(ctx context.Context, result submitResult, entry journalEntry) error {
	problem, isProblem := errors.AsType[*client.Problem](result.err)
	_, isUnreadable := errors.AsType[*os.PathError](result.err)
	isTransient := isProblem && problem.RetryAfter > 0 || isUnreadable || errors.Is(result.err, client.ErrUnreachable) || errors.Is(result.err, exec.ErrNotFound)
	switch {
	case ctx.Err() != nil:
		return nil
	case isTransient:
		w.warnOnce(result.err)
		w.releaseContent(entry.Digest, false)
		w.setClaimed(entry.version, false)
		return nil
	case result.err != nil && GetExitCode(result.err) != ExitUsage, errors.Is(result.err, errUsage):
		return result.err
	}
	if err := w.output.writeResult(result); err != nil {
		return err
	}
	row := newRow(result)
	entry.jobID, entry.Row = cmp.Or(row.JobID, result.frameJobID), &row
	defer w.releaseContent(entry.Digest, true) // the entry of a copy must follow this one
	return w.appendToJournal(entry)
}
