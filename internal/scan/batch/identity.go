package batch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/service"
)

// ComputeDigest returns the SHA-256 of content in hexadecimal. It identifies an image or a video under any name.
func ComputeDigest(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// ComputeFileDigest is ComputeDigest for a file that need not fit in memory.
func ComputeFileDigest(ctx context.Context, path string) (string, error) {
	return ComputeFileDigestWithProgress(ctx, path, func() {})
}

// ComputeFileDigestWithProgress is ComputeFileDigest that calls onProgress after each MiB.
func ComputeFileDigestWithProgress(ctx context.Context, path string, onProgress func()) (string, error) {
	const chunkBytes = 1 << 20
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", path)
	}
	source, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = source.Close() }() // it was only read
	digest := sha256.New()
	for err == nil {
		_, err = io.CopyN(digest, source, chunkBytes)
		err = cmp.Or(ctx.Err(), err)
		onProgress()
	}
	if !errors.Is(err, io.EOF) {
		return "", err
	}
	return hex.EncodeToString(digest.Sum(nil)), nil
}

// computeFingerprint returns a digest of a file's size and of its two ends, because reading whole files would delay the
// first job of a large card. It returns "" for anything but a readable regular file.
func computeFingerprint(path string) string {
	const endBytes = 64 << 10
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return ""
	}
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer func() { _ = file.Close() }() // it was only read
	// The scan reports a failed read.
	ends, _ := io.ReadAll(io.MultiReader(io.NewSectionReader(file, 0, endBytes), io.NewSectionReader(file, max(0, info.Size()-endBytes), endBytes)))
	return ComputeDigest(fmt.Append(ends, info.Size()))
}

// FormatLabel returns the default label of the batch of paths. Commands with one idempotencyKey get the same label
// only for the same contents, so that the withdrawal of a batch never ends a finding in an image that its command did not have.
func FormatLabel(ctx context.Context, paths []string, isSingleFile bool, idempotencyKey string) string {
	name := video.RedactSource(paths[0])
	if !isSingleFile {
		if absolutePath, err := filepath.Abs(name); err == nil && !video.IsStream(name) {
			name = absolutePath
		}
		name = filepath.Dir(name)
	}
	if idempotencyKey == "" {
		return service.FormatBatchLabel(filepath.Base(name), "")
	}
	var fingerprints []string
	for _, path := range paths {
		if ctx.Err() == nil { // otherwise no job will start
			fingerprints = append(fingerprints, cmp.Or(computeFingerprint(path), path))
		}
	}
	slices.Sort(fingerprints)
	return service.FormatBatchLabel(filepath.Base(name), fmt.Sprintf("%q %q", idempotencyKey, slices.Compact(fingerprints)))
}

// deriveKey returns the idempotency key of a job for subject, or "" if the command has none.
func (s *Submitter) deriveKey(subject string) string {
	if s.Request.IdempotencyKey == "" {
		return ""
	}
	return ComputeDigest(fmt.Appendf(nil, "%q %q 0", s.Request.IdempotencyKey, subject))
}

// selectKey returns the one of earlierKeys that has a job for content, or else key. Earlier releases derived a job's key from its path.
func (s *Submitter) selectKey(ctx context.Context, content []byte, key string, earlierKeys ...string) string {
	for _, earlierKey := range slices.DeleteFunc(earlierKeys, func(candidate string) bool { return candidate == "" }) {
		found, _ := s.Handheld.QueryJobs(ctx, client.JobQuery{IdempotencyKey: earlierKey}) // a failure costs only a second scan
		for _, earlier := range found.Jobs {                                               // a job of format 1 has no digest
			if earlier.InputSHA256 == ComputeDigest(content) || earlier.InputSHA256 == "" && earlier.SizeBytes == len(content) {
				return earlierKey
			}
		}
	}
	return key
}
