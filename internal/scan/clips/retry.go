package clips

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/compute/video"
)

// readRetryTimeout bounds the wait for an unreadable file.
var readRetryTimeout = time.Minute

var errDiskRead = errors.New("the handheld's disk cannot read the video; upload it again without its old idempotency key, or restart the handheld to repeat the scan")

// scanWithRetries repeats a failed scan until its gaps recur, because ffmpeg reports a failed read as damaged data.
// The frames of an earlier attempt find their jobs again. If no attempt succeeds, the report is that with the most frames.
func (l *Library) scanWithRetries(ctx context.Context, id string, scanFrame video.FrameScanner) (best *video.Report, bestErr error) {
	var previous *video.Report
	for attempt := 1; ; attempt++ {
		report, _, err := video.ScanSightings(ctx, l.getPath(id, clipName), parallelJobCount, scanFrame, nil, video.Sidecar{IsChosen: true})
		if err == nil {
			return report, nil
		}
		if best == nil || report != nil && report.FrameCount >= best.FrameCount && ctx.Err() == nil {
			best, bestErr = report, err
		}
		if readErr := l.awaitReadableFiles(ctx, id); readErr != nil {
			return best, readErr
		}
		isRepeated := !errors.Is(err, video.ErrDecoderKilled) && hasOnlyRepeatedGaps(report, previous)
		if isRepeated || attempt == video.MaxDecoderAttemptCount {
			if _, isReadError := errors.AsType[*os.PathError](err); isReadError {
				return best, fmt.Errorf("%w: %w", errDiskRead, err)
			}
			return best, bestErr
		}
		previous = report
	}
}

func hasOnlyRepeatedGaps(report, previous *video.Report) bool {
	return report != nil && previous != nil && !slices.ContainsFunc(report.Gaps, func(gap video.Gap) bool { return !gap.IsRepeatedIn(previous.Gaps) })
}

// awaitReadableFiles returns nil once the video's files can be read to their ends. Its error wraps errDiskRead, or is that of ctx.
func (l *Library) awaitReadableFiles(ctx context.Context, id string) (err error) {
	for start := time.Now(); err == nil || time.Since(start) < readRetryTimeout; {
		if !realtime.Sleep(ctx, retryInterval) {
			return ctx.Err()
		}
		err = cmp.Or(checkReadable(ctx, l.getPath(id, clipName)), checkReadable(ctx, l.getPath(id, telemetryName)))
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return fmt.Errorf("%w: %w", errDiskRead, err)
}

// checkReadable reads the file at path, if it exists.
func checkReadable(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err == nil {
		defer func() { _ = file.Close() }() // it was only read
	}
	for err == nil && ctx.Err() == nil {
		_, err = io.CopyN(io.Discard, file, chunkBytes)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
