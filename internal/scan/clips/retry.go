package clips

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

const reasonUnverified = "the stored file may differ from the upload"

// readRetryTimeout bounds the wait for an unreadable file.
var readRetryTimeout = time.Minute

var errDiskRead = errors.New("the handheld's disk cannot read the video; upload it again without its old idempotency key, or restart the handheld to repeat the scan")

var errFilesChanged = errors.New("the handheld's disk has changed or truncated the video's files; upload it again without its old idempotency key")

// scanWithRetries repeats a failed scan until its gaps recur, because ffmpeg reports a failed read as damaged data.
// The frames of an earlier attempt find their jobs again. If no attempt succeeds, the report is that with the most frames.
func (l *Library) scanWithRetries(ctx context.Context, stored record, scanFrame video.FrameScanner) (best *video.Report, bestErr error) {
	var previous *video.Report
	for attempt := 1; ; attempt++ {
		report, _, err := video.ScanSightings(ctx, l.getPath(stored.ID, clipName), parallelJobCount, scanFrame, nil, video.Sidecar{IsChosen: true})
		if err == nil || best == nil || report != nil && report.FrameCount >= best.FrameCount && ctx.Err() == nil {
			best, bestErr = report, err
		}
		if filesErr := l.verifyFiles(ctx, stored); filesErr != nil {
			if best != nil && (err == nil || errors.Is(filesErr, errFilesChanged)) {
				best.AddWholeGap(reasonUnverified)
			}
			return best, filesErr
		}
		if err == nil {
			return report, nil
		}
		hasWaited, waitErr := l.awaitPrograms(ctx)
		if waitErr != nil || !realtime.Sleep(ctx, retryInterval) {
			return best, ctx.Err()
		}
		if hasWaited || errors.Is(err, exec.ErrNotFound) { // the attempt says nothing about the content
			attempt--
			continue
		}
		isRepeated := !errors.Is(err, video.ErrDecoderKilled) && hasOnlyRepeatedGaps(report, previous)
		if isRepeated || attempt == video.MaxDecoderAttemptCount {
			if _, isReadError := errors.AsType[*os.PathError](err); isReadError {
				return best, fmt.Errorf("%w: %w", errDiskRead, err)
			}
			if errors.Is(err, video.ErrDecoderKilled) {
				return best, err
			}
			return best, bestErr
		}
		previous = report
	}
}

func hasOnlyRepeatedGaps(report, previous *video.Report) bool {
	return report != nil && previous != nil && !slices.ContainsFunc(report.Gaps, func(gap video.Gap) bool { return !gap.IsRepeatedIn(previous.Gaps) })
}

// awaitPrograms returns once ffmpeg can run, or with the error of ctx. hasWaited is set if it could not at first.
func (l *Library) awaitPrograms(ctx context.Context) (hasWaited bool, _ error) {
	defer l.setFault(programsFaultKey, "")
	for ; ; hasWaited = true {
		err := video.RunPrograms(ctx)
		if err == nil || ctx.Err() != nil {
			return hasWaited, ctx.Err()
		}
		l.setFault(programsFaultKey, "uploaded videos wait for their scan: "+err.Error())
		realtime.Sleep(ctx, retryInterval)
	}
}

// verifyFiles returns nil if the video's files are as they were uploaded. It waits until they can be read to their ends.
// Its error wraps errDiskRead or errFilesChanged, or is that of ctx. The RequestDigest of a rebuilt record is empty.
func (l *Library) verifyFiles(ctx context.Context, stored record) error {
	for start := time.Now(); ; {
		digests := map[string][]byte{}
		err := cmp.Or(l.addDigest(ctx, digests, stored.ID, clipName), l.addDigest(ctx, digests, stored.ID, telemetryName))
		switch {
		case err == nil && stored.RequestDigest != "" && computeRequestDigest(stored.Kind, digests) != stored.RequestDigest:
			return errFilesChanged
		case err == nil:
			return nil
		case !realtime.Sleep(ctx, retryInterval):
			return ctx.Err()
		case time.Since(start) >= readRetryTimeout:
			return fmt.Errorf("%w: %w", errDiskRead, err)
		}
	}
}

// addDigest adds that of the video's file with name, if it exists.
func (l *Library) addDigest(ctx context.Context, digests map[string][]byte, id, name string) error {
	digest, err := batch.ComputeFileDigest(ctx, l.getPath(id, name))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err == nil {
		digests[name], err = hex.DecodeString(digest)
	}
	return err
}

// isOutcomeFinal reports whether scanErr, which may be nil, would recur with the uploaded content. Only then may its files be deleted.
func isOutcomeFinal(scanErr error) bool {
	return !errors.Is(scanErr, errDiskRead) && !errors.Is(scanErr, errFilesChanged) && !errors.Is(scanErr, video.ErrDecoderKilled)
}
