package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

// inputFile is one image, video or stream of a submit command.
type inputFile struct {
	path string
	key  string // the idempotency key of its job, or the base of those of its frames; "" if the command has none
	err  error  // its earlier jobs are unknown, so it must not be submitted

	// The other fields are set only for a regular file of a command with an idempotency key.
	resolvedPath string
	sizeBytes    int64
	candidates   []keyCandidate // in order of preference
}

// keyCandidate is a key that either has the file's earlier job, whose label is batch, or is unused.
type keyCandidate struct{ key, batch string }

// deriveKey returns the idempotency key of path, or "" if the command has none.
func (o *submitOptions) deriveKey(path string) string {
	if o.request.IdempotencyKey == "" {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q 0", o.request.IdempotencyKey, path)))
}

func (o *submitOptions) deriveKeys(paths []string) (keys []string) {
	for _, path := range paths {
		if key := o.deriveKey(path); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func deriveFrameKey(videoKey string, frame video.Frame) string {
	return fmt.Sprintf("frame/%x", sha256.Sum256(fmt.Appendf(nil, "%q %d %s", videoKey, frame.Offset, frame.JPEG)))
}

// listPathSuffixes returns path relative to each of its ancestors, shortest first.
func listPathSuffixes(path string) (suffixes []string) {
	for index := len(path) - 1; index >= 0; index-- {
		if os.IsPathSeparator(path[index]) {
			suffixes = append(suffixes, path[index+1:])
		}
	}
	return suffixes
}

// listPathAliases returns the paths by which an earlier run may have named path, beginning with path itself.
func listPathAliases(path string) (aliases []string, resolvedPath string) {
	absolutePath, _ := filepath.Abs(path) // a failure returns ""
	absolutePath = cmp.Or(absolutePath, path)
	resolvedPath, _ = filepath.EvalSymlinks(absolutePath)
	resolvedPath = cmp.Or(resolvedPath, absolutePath)
	workingDirectory, _ := os.Getwd()
	relativePath, _ := filepath.Rel(workingDirectory, absolutePath)
	aliases = []string{path, absolutePath, resolvedPath, cmp.Or(relativePath, path)}
	for _, suffix := range slices.Concat(listPathSuffixes(resolvedPath), listPathSuffixes(absolutePath)) {
		aliases = append(aliases, suffix, "."+string(filepath.Separator)+suffix)
	}
	return aliases, resolvedPath
}

// resolveFiles gives each of paths its idempotency key, and returns the batch label of the jobs of an earlier run, or "".
func (o *submitOptions) resolveFiles(ctx context.Context, handheld *client.Handheld, paths []string) (files []inputFile, earlierBatch string, _ error) {
	for _, path := range paths {
		files = append(files, inputFile{path: path, key: o.deriveKey(path)})
	}
	if o.request.IdempotencyKey == "" {
		return files, "", nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(o.parallelCount)
	for index := range files {
		group.Go(func() error {
			err := o.findCandidates(ctx, handheld, &files[index])
			problem, isProblem := errors.AsType[*client.Problem](err)
			isRecordUnreadable := isProblem && problem.Code == "store_unreadable" // concerns only this file
			if ctx.Err() != nil || GetExitCode(err) == ExitUnreachable && !isRecordUnreadable || isLookupUnsupported(err) {
				return cmp.Or(ctx.Err(), err)
			}
			files[index].err = err
			return nil
		})
	}
	if err := group.Wait(); isLookupUnsupported(err) {
		return files, "", nil
	} else if err != nil {
		return nil, "", err
	}
	ownerByKey := map[string]string{}
	for index, file := range files {
		for _, candidate := range file.candidates {
			if owner, isTaken := ownerByKey[candidate.key]; !isTaken || owner == file.resolvedPath {
				files[index].key, ownerByKey[candidate.key], earlierBatch = candidate.key, file.resolvedPath, cmp.Or(earlierBatch, candidate.batch)
				break
			}
		}
	}
	return files, earlierBatch, nil
}

// isLookupUnsupported reports whether err is from a handheld of an earlier release, which has only the keys of typed paths.
func isLookupUnsupported(err error) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	return isProblem && (problem.Status == http.StatusBadRequest || problem.Status == http.StatusNotFound)
}

func (o *submitOptions) findCandidates(ctx context.Context, handheld *client.Handheld, file *inputFile) error {
	if ctx.Err() != nil || file.path == standardInput {
		return ctx.Err()
	}
	info, _ := os.Stat(file.path) // the submission reports a missing file
	if info == nil || !info.Mode().IsRegular() {
		return nil
	}
	aliases, resolvedPath := listPathAliases(file.path)
	file.resolvedPath, file.sizeBytes = resolvedPath, info.Size()
	if video.IsVideo(file.path) {
		return findVideoCandidates(ctx, handheld, file, o.deriveKeys(aliases))
	}
	return o.findImageCandidates(ctx, handheld, file, o.deriveKeys(aliases))
}

// findImageCandidates prefers those of keys whose job has the file's content. A new job gets the key of the shortest
// unused suffix of the path, which a later run finds from any working directory or mount point.
func (o *submitOptions) findImageCandidates(ctx context.Context, handheld *client.Handheld, file *inputFile, keys []string) error {
	jobs, err := handheld.FindJobsByKey(ctx, keys)
	if err != nil {
		return err
	}
	newKeys, digest := o.deriveKeys(append(listPathSuffixes(file.resolvedPath), file.resolvedPath)), ""
	if len(jobs) > 0 {
		if digest, err = computeFileDigest(file.path); err != nil {
			return fmt.Errorf("%w: %w", errInput, err)
		}
		newKeys = append(newKeys, o.deriveKey(filepath.Join(file.resolvedPath, digest))) // earlier files at this path may have all other keys
	}
	for _, key := range keys {
		// A job of store format 1 has no digest.
		if earlier, exists := jobs[key]; exists && (earlier.InputSHA256 == digest || earlier.InputSHA256 == "" && key == file.key) {
			file.candidates = append(file.candidates, keyCandidate{key, earlier.Batch})
		}
	}
	for _, key := range newKeys {
		if _, exists := jobs[key]; !exists {
			file.candidates = append(file.candidates, keyCandidate{key: key})
		}
	}
	return nil
}

// findVideoCandidates selects those of keys under which the first frame has a job. Without one, the video keeps the
// key of its typed path, under which later frames may have jobs.
func findVideoCandidates(ctx context.Context, handheld *client.Handheld, file *inputFile, keys []string) error {
	readContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var frameKeys []string
	reader := video.Reader{Source: file.path, OnGap: func(video.Gap) {}, OnFrame: func(frame video.Frame) {
		for _, key := range keys[len(frameKeys):] {
			frameKeys = append(frameKeys, deriveFrameKey(key, frame))
		}
		cancel()
	}}
	if _, err := reader.ReadFrames(readContext); err != nil && len(frameKeys) == 0 {
		return fmt.Errorf("%w: %w", errInput, err)
	}
	jobs, err := handheld.FindJobsByKey(ctx, frameKeys)
	for index, key := range keys {
		if earlier, exists := jobs[frameKeys[index]]; exists {
			file.candidates = append(file.candidates, keyCandidate{key, earlier.Batch})
		}
	}
	return err
}

// formatBatchLabel returns the label of a new batch. With an idempotency key, concurrent runs get the same one.
func (o *submitOptions) formatBatchLabel(first inputFile) string {
	path, _ := filepath.Abs(video.RedactSource(first.path)) // without a working directory the label has no name
	return service.FormatBatchLabel(filepath.Base(filepath.Dir(path)), o.deriveKey(fmt.Sprintf("%s %s %d", path, first.key, first.sizeBytes)))
}
