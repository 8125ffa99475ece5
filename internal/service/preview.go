package service

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const (
	// previewSidePixels is the longer side of a preview.
	previewSidePixels = 1024
	// minFreeBytes is the store space that previews leave to jobs and messages.
	minFreeBytes = 32 << 20
	// defaultInputCacheBytes holds more than 100 standard images.
	defaultInputCacheBytes = 48 << 20
	// idleDelay is how long the process must have had no job with a deadline before it makes previews
	// that nobody has asked for.
	idleDelay = 2 * time.Second
	// maxDecoderCount bounds the processors and the memory that previews and reports take.
	maxDecoderCount = 2
	// maxPreviewLag is the event loop's lag from which the preview of a job with a deadline is postponed, unless a
	// client waits for it. It is far below the lag at which jobs are refused.
	maxPreviewLag = 3 * time.Millisecond
	decodeTimeout = 20 * time.Second
)

// cachedInput is the input of a job, as it was uploaded.
type cachedInput struct {
	handheld *Handheld
	status   job.Status
	input    []byte
	work     job.Work // zero after a restart
	isTried  bool     // its preview has been begun
}

// previewer keeps the latest inputs in memory and makes previews beside the jobs' path: first for
// clients and reports, then for the jobs that are named or reported and so will be looked at, and for the rest
// when the process is idle. It belongs to the event loop.
type previewer struct {
	config    *Config
	inputs    ordered.Map[job.ID, *cachedInput]
	originals originalCache
	pictures  pictureCache
	// unpreviewed holds the finished jobs whose preview has not been tried.
	unpreviewed ordered.Map[job.ID, *cachedInput]
	// named holds the jobs that await their preview at low priority.
	named ordered.Map[job.ID, *cachedInput]
	// finishedBytes counts the inputs of finished jobs. The ledger holds those of open jobs anyway.
	finishedBytes int

	timedJobCount, submissionCount int
	isIdleTimerSet                 bool

	tasks        []func()
	decoderCount int
}

// offloadWork runs work outside the loop, after the earlier tasks, and then done on the loop.
func (p *previewer) offloadWork(work func(context.Context), done func()) {
	p.tasks = append(p.tasks, func() {
		p.config.Loop.Offload(func() {
			ctx, cancel := context.WithTimeout(context.Background(), decodeTimeout)
			defer cancel()
			work(ctx)
		}, func() {
			p.decoderCount--
			done()
			p.startTasks()
		})
	})
	p.startTasks()
}

func (p *previewer) startTasks() {
	for len(p.tasks) > 0 && p.decoderCount < maxDecoderCount {
		start := p.tasks[0]
		p.tasks[0], p.tasks = nil, p.tasks[1:]
		p.decoderCount++
		start()
	}
	for _, cached := range p.named.All() {
		if p.decoderCount > 0 {
			return
		}
		if cached.status.AllowLate || cached.handheld.member.Environment.GetSustainedLag() < maxPreviewLag {
			p.makePreview(cached, func() {})
		}
	}
}

// addInput keeps the input of an open job.
func (p *previewer) addInput(handheld *Handheld, status job.Status, request job.Request, isNamed bool) {
	cached := &cachedInput{handheld: handheld, status: status, input: request.Input, work: request.Work}
	p.inputs.Set(status.ID, cached)
	if isNamed {
		p.requestPreview(status.ID)
	}
	p.submissionCount++
	if !status.AllowLate {
		p.timedJobCount++
	}
}

// requestPreview makes the preview of a job whose input is cached, at low priority.
func (p *previewer) requestPreview(id job.ID) {
	if cached := p.inputs.Get(id); cached != nil && !cached.isTried {
		p.named.Set(id, cached)
		p.startTasks()
	}
}

// finishJob makes the job's input subject to eviction.
func (p *previewer) finishJob(status job.Status) {
	cached := p.inputs.Get(status.ID)
	if cached == nil {
		return
	}
	if !status.AllowLate {
		p.timedJobCount--
	}
	cached.status, cached.isTried, p.finishedBytes = status, cached.isTried && !hasPeople(status), p.finishedBytes+getCacheCost(cached)
	if status.Reason == job.ReasonExecutionFailed || status.Reason == job.ReasonExecutorCrashed {
		p.named.Delete(status.ID)
	} else if !cached.isTried {
		p.unpreviewed.Set(status.ID, cached)
	}
	for id, oldest := range p.inputs.All() {
		if p.finishedBytes <= cmp.Or(p.config.InputCacheBytes, defaultInputCacheBytes) {
			break
		}
		if oldest.status.State.IsFinal() {
			p.finishedBytes -= getCacheCost(oldest)
			p.inputs.Delete(id)
			p.unpreviewed.Delete(id)
			p.named.Delete(id)
		}
	}
	p.setIdleTimer()
}

// getCacheCost includes the entry itself, so that small inputs cannot make the cache grow.
func getCacheCost(cached *cachedInput) int { return cap(cached.input) + 4<<10 }

func (p *previewer) setIdleTimer() {
	if p.isIdleTimerSet || p.unpreviewed.Len() == 0 || p.timedJobCount > 0 {
		return
	}
	p.isIdleTimerSet = true
	submissionCount := p.submissionCount
	p.config.Loop.After(idleDelay, func() { p.previewWhileIdle(submissionCount) })
}

// previewWhileIdle makes one preview after the other until the next submission.
func (p *previewer) previewWhileIdle(submissionCount int) {
	if p.submissionCount == submissionCount {
		for _, cached := range p.unpreviewed.All() {
			p.makePreview(cached, func() { p.previewWhileIdle(submissionCount) })
			return
		}
	}
	p.isIdleTimerSet = false
	p.setIdleTimer()
}

func (p *previewer) makePreview(cached *cachedInput, then func()) {
	cached.isTried = true
	p.named.Delete(cached.status.ID)
	p.unpreviewed.Delete(cached.status.ID)
	source := cached.handheld.Jobs.selectPreviews(cached.status, 0)
	p.offloadWork(func(ctx context.Context) { source.loadPreview(ctx, 0) }, func() {
		source.storePreviews()
		then()
	})
}

// GetPreview returns a JPEG of one frame of the job's input.
func (u User) GetPreview(ctx context.Context, id string, frame int) ([]byte, error) {
	source, err := readOnLoop(ctx, u.Handheld, func() (*previewSource, error) {
		current, err := u.getJob(id)
		if err != nil {
			return nil, err
		}
		return u.Jobs.selectPreviews(current.Status, frame), nil
	})
	if err != nil {
		return nil, err
	}
	preview, _ := source.readPreview(frame)
	if preview == nil && source.input != nil {
		var loaded []byte
		err := u.runUntilDone(ctx, func(done func(error)) {
			u.service.previews.offloadWork(func(decodeContext context.Context) {
				if ctx.Err() == nil {
					loaded = source.loadPreview(decodeContext, frame)
				}
			}, func() {
				source.storePreviews()
				done(nil)
			})
		})
		if err != nil {
			return nil, err
		}
		preview = loaded
	}
	if preview == nil {
		return nil, fmt.Errorf("preview of frame %d of job %q %w", frame, id, ErrNotFound)
	}
	return preview, nil
}
