package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/video"
)

// defaultDecoderTimeout exceeds stallTimeout, because ffmpeg runs at a low priority.
const defaultDecoderTimeout = 30 * time.Second

var errDecoderStalled = errors.New("the reading of the video has made no progress")

// clipReading is one attempt to submit the frames of a video that its clipState lacks.
type clipReading struct {
	directory               *Directory
	file                    *watchedFile
	name, digest, stateName string
	state                   clipState

	mutex sync.Mutex
	gaps  []video.Gap // of the latest decoding, so far
}

// submitMissingFrames has the results of Directory.submitFrames.
func (r *clipReading) submitMissingFrames(ctx context.Context) (clipState, error) {
	earlier := r.state
	var recovered, repeated []video.Gap
	if len(earlier.Gaps) > 0 { // damaged frames differ in each decoding, so this one submits none
		hasNewFrame := false
		if err := r.decodeFrames(ctx, func(frame video.Frame) { hasNewFrame = hasNewFrame || frame.Offset >= earlier.NextOffset }); err != nil {
			return clipState{Fault: err.Error()}, ctx.Err()
		}
		for _, gap := range earlier.Gaps {
			if gap.IsRepeatedIn(r.gaps) {
				repeated = append(repeated, gap)
			} else {
				recovered = append(recovered, gap)
			}
		}
		remaining := r.listRemainingGaps(earlier, repeated)
		hasNewGap := slices.ContainsFunc(remaining, func(gap video.Gap) bool { return !gap.IsRepeatedIn(earlier.Gaps) })
		if len(recovered) == 0 && !hasNewFrame && !hasNewGap {
			return clipState{IsDone: true, Fault: describeGaps(remaining), SidecarDigest: earlier.SidecarDigest}, nil
		}
	}
	var frameErr error
	isResumed := false
	err := r.decodeFrames(ctx, func(frame video.Frame) {
		isResumed = isResumed || frame.Offset >= earlier.NextOffset // the offsets of a joined video may start again
		if frameErr != nil || !isResumed && !overlapsGap(recovered, video.ConvertToSeconds(frame.PreviousOffset), video.ConvertToSeconds(frame.Offset)) {
			return
		}
		if frameErr = r.submitFrame(ctx, frame); frameErr == nil {
			r.state.NextOffset, r.state.Gaps = max(r.state.NextOffset, frame.Offset+1), r.listRemainingGaps(earlier, earlier.Gaps)
			r.state.SidecarDigest = new(r.file.sidecarDigest)
			r.directory.saveClipState(r.stateName, r.state)
		}
	})
	if err := cmp.Or(err, frameErr); err != nil {
		return clipState{Fault: err.Error()}, cmp.Or(ctx.Err(), frameErr)
	}
	r.state.Gaps = r.listRemainingGaps(earlier, repeated)
	r.state.IsDone, r.state.Fault = len(r.state.Gaps) == 0, describeGaps(r.state.Gaps)
	r.directory.saveClipState(r.stateName, r.state)
	return r.state, nil
}

// decodeFrames sets r.gaps. It returns only the errors that those do not describe.
func (r *clipReading) decodeFrames(ctx context.Context, visit func(video.Frame)) error {
	hasFrame := false
	r.gaps = nil
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var visitMutex sync.Mutex  // keeps an abandoned reader from visiting a frame after the return
	var isVisiting atomic.Bool // the decoder then waits for the swarm
	timeout := cmp.Or(r.directory.decoderTimeout, defaultDecoderTimeout)
	watchdog := time.AfterFunc(timeout, func() {
		if !isVisiting.Load() {
			cancel(fmt.Errorf("%w for %v", errDecoderStalled, timeout))
			r.directory.SetFault(fmt.Errorf("%s: %w", r.file.path, context.Cause(ctx))) // a blocked read may outlast ctx
		}
	})
	defer watchdog.Stop()
	reader := video.Reader{
		Source: r.file.path,
		OnFrame: func(frame video.Frame) {
			visitMutex.Lock()
			defer visitMutex.Unlock()
			if ctx.Err() != nil {
				return
			}
			hasFrame = true
			isVisiting.Store(true)
			visit(frame)
			watchdog.Reset(timeout)
			isVisiting.Store(false)
		},
		OnGap: func(gap video.Gap) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.gaps = video.AddGap(r.gaps, gap)
		},
	}
	err, detachedErr := runDetached(ctx, r.directory, r.file.path, stallTimeout, func() error {
		_, err := reader.ReadFrames(video.WithProgress(ctx, func() { watchdog.Reset(timeout) }))
		return err
	})
	visitMutex.Lock()
	defer visitMutex.Unlock()
	if detachedErr != nil {
		return detachedErr
	}
	if ctx.Err() == nil && (!hasFrame || errors.Is(err, video.ErrDecoderKilled)) {
		return cmp.Or(err, errors.New("the video has no frame"))
	}
	return context.Cause(ctx)
}

// listRemainingGaps returns kept with those of r.gaps whose frames the earlier readings have not submitted either.
func (r *clipReading) listRemainingGaps(earlier clipState, kept []video.Gap) []video.Gap {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	remaining := slices.Clone(kept)
	for _, gap := range r.gaps {
		if gap.EndS >= video.ConvertToSeconds(earlier.NextOffset) || overlapsGap(earlier.Gaps, gap.StartS, gap.EndS) {
			remaining = video.AddGap(remaining, gap)
		}
	}
	return remaining
}

func (r *clipReading) submitFrame(ctx context.Context, frame video.Frame) error {
	image := Image{Name: frame.FormatName(r.name), Source: frame.FormatSource(r.digest), File: frame.JPEG, Batch: r.name + " " + r.file.modifiedAt.UTC().Format(time.DateTime), IsTimeEstimated: true}
	if frame.ClipDuration > 0 {
		image.WrittenAt = r.file.modifiedAt.Add(frame.Offset - frame.ClipDuration)
	}
	return submitUntilDone(ctx, r.directory.Submit, image, r.directory.SetFault)
}

func overlapsGap(gaps []video.Gap, startS, endS float64) bool {
	return slices.ContainsFunc(gaps, func(gap video.Gap) bool { return gap.StartS <= endS && gap.EndS >= startS })
}

// describeGaps lists the first gaps, and the span of the others.
func describeGaps(gaps []video.Gap) string {
	const maxListedCount = 4
	var descriptions []string
	for index, gap := range gaps {
		if index == maxListedCount {
			last := slices.MaxFunc(gaps[index:], func(a, b video.Gap) int { return cmp.Compare(a.EndS, b.EndS) })
			descriptions = append(descriptions, fmt.Sprintf("further gaps from %s to %s", video.FormatOffset(gap.StartS), video.FormatOffset(last.EndS)))
			break
		}
		descriptions = append(descriptions, gap.String())
	}
	return strings.Join(descriptions, "; ")
}
