package service

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// previewSidePixels is the longer side of a preview.
	previewSidePixels = 1024
	// previewPrefix is followed by a slot number. A preview replaces the one in its slot, which bounds
	// their space without an index. A scan with people has a second slot above previewSlotCount, so that
	// the empty frames of a long video do not replace its preview.
	previewPrefix    = "service/preview-slot/"
	previewSlotCount = 2048
	// frameSlotStride spreads the frames of one job over the slots. It is coprime with previewSlotCount.
	frameSlotStride = 1021
	// migratedPreviewPrefix is followed by the idempotency key of a job of format 1.
	migratedPreviewPrefix = "service/preview/"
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
	config *Config
	inputs ordered.Map[job.ID, *cachedInput]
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
	source := cached.handheld.selectPreviews(cached.status, 0)
	p.offloadWork(func(ctx context.Context) { source.loadPreview(ctx, 0) }, func() {
		source.storePreviews()
		then()
	})
}

// previewSource reads or makes the previews of one job. It is created on the loop, load runs on one
// other goroutine, and store runs on the loop again.
type previewSource struct {
	handheld *Handheld
	id       job.ID
	input    []byte // nil if it is no longer cached
	migrated []byte
	slots    map[int][]previewSlot // by frame; a preview is written to the first
	writes   []store.Operation
}

type previewSlot struct {
	key     string
	records iter.Seq2[store.Record, error] // at most one
}

func hasPeople(status job.Status) bool {
	return bytes.Contains(status.Output, []byte(executor.VerdictPeopleFound))
}

func formatPreviewHeader(id job.ID, frame int) []byte { return fmt.Appendf(nil, "%s %d\n", id, frame) }

func (h *Handheld) selectPreviews(status job.Status, frames ...int) *previewSource {
	source := &previewSource{handheld: h, id: status.ID, slots: map[int][]previewSlot{}}
	if cached := h.service.previews.inputs.Get(status.ID); cached != nil {
		source.input = cached.input
	}
	if len(status.Annotation) == 0 {
		source.migrated, _ = h.member.Store.Get(migratedPreviewPrefix + status.IdempotencyKey) // only the latest jobs had one
	}
	firstSlots := []uint64{0}
	if hasPeople(status) {
		firstSlots = []uint64{previewSlotCount, 0}
	}
	for _, frame := range frames {
		for _, firstSlot := range firstSlots {
			slot := firstSlot + (status.ID.Sequence+uint64(frame)*frameSlotStride)%previewSlotCount
			key := string(binary.BigEndian.AppendUint16([]byte(previewPrefix), uint16(slot)))
			source.slots[frame] = append(source.slots[frame], previewSlot{key, h.member.Store.Read(store.KeyRange{Prefix: key})})
		}
	}
	return source
}

// readPreview returns the stored preview of one of the selected frames, or nil.
func (s *previewSource) readPreview(frame int) (preview []byte, slotIndex int) {
	for index, slot := range s.slots[frame] {
		for record, err := range slot.records { // one that cannot be read is made again
			if preview, isOwn := bytes.CutPrefix(record.Value, formatPreviewHeader(s.id, frame)); isOwn && err == nil {
				return preview, index
			}
		}
	}
	if frame == 0 {
		return s.migrated, 0
	}
	return nil, 0
}

// loadPreview returns the preview of one of the selected frames, or nil if the input is gone or is no image.
// The job's own outcome tells the user what is wrong with an image.
func (s *previewSource) loadPreview(ctx context.Context, frame int) []byte {
	preview, slotIndex := s.readPreview(frame)
	if preview == nil && s.input != nil {
		var err error
		preview, err = s.handheld.service.config.Imaging.EncodePreview(ctx, s.input, frame, previewSidePixels)
		if err != nil {
			return nil
		}
	} else if slotIndex == 0 {
		return preview
	}
	s.writes = append(s.writes, store.Operation{Key: s.slots[frame][0].key, Value: append(formatPreviewHeader(s.id, frame), preview...), Archive: true})
	return preview
}

// storePreviews writes the previews that load has made.
func (s *previewSource) storePreviews() {
	if disk := s.handheld.member.Store; len(s.writes) > 0 && disk.GetFreeBytes() >= minFreeBytes {
		disk.Write(func(error) {}, s.writes...) // a callback starts the sync; a lost preview harms no job
	}
}

// GetPreview returns a JPEG of one frame of the job's input.
func (u User) GetPreview(ctx context.Context, id string, frame int) ([]byte, error) {
	source, err := readOnLoop(ctx, u.Handheld, func() (*previewSource, error) {
		current, err := u.getJob(id)
		if err != nil {
			return nil, err
		}
		return u.selectPreviews(current.Status, frame), nil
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
