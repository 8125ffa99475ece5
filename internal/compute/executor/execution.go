package executor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/compute/external"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// overrunFactor turns the time by which a command has exceeded its estimate into a guess of its remaining time.
// Nothing can overtake a command, so the guess errs on the long side, which sends new jobs to other drones.
const overrunFactor = 4

// execution implements job.Execution.
type execution struct {
	runner *Runner
	ctx    context.Context
	cancel context.CancelFunc
	done   func(output []byte, err error)
	defect workmodel.Defect
	// rowCounter belongs to the event loop.
	rowCounter RowCounter

	progress         workmodel.Progress
	availableBytes   int
	command          *external.Config // nil for a built-in kind
	commandStartTime time.Time        // zero until the command runs; guarded by the runner's mutex

	// These belong to the runner's goroutine.
	scan       sandbox.Execution
	isComputed bool
	output     []byte
	err        error
	busyTime   time.Duration
}

// Start implements job.Runner. The caller must not modify the available part of the input, even after Stop.
func (r *Runner) Start(task job.Task, done func(output []byte, err error)) job.Execution {
	e := &execution{runner: r, done: done}
	if r.config.DrawDefect != nil {
		e.defect = r.config.DrawDefect()
	}
	e.scan = sandbox.Execution{Request: encodeRequest(task.Kind, task.Part, e.defect), Input: task.Input}
	if index := slices.IndexFunc(r.config.Commands, func(command external.Config) bool { return command.Kind == task.Kind }); index >= 0 {
		e.command = &r.config.Commands[index]
	}
	e.ctx, e.cancel = context.WithCancel(r.ctx)
	e.progress = workmodel.Progress{Task: task, Estimate: r.Estimate(task.Kind, task.Work, task.Part).Total}
	e.progress.Duration = e.progress.Estimate
	if r.config.Mode != ModeNative {
		e.progress.Duration = e.defect.ScaleDuration(r.config.Pace.GetTaskPace(task.Kind).GetDuration(task.JobID, task.Work, task.Part))
	}
	if workmodel.NeedsLongDecoding(task.Work) {
		e.scan.TimeSlice = workmodel.MaxPieceDuration
	}
	r.mutex.Lock()
	r.schedule.Add(e)
	r.mutex.Unlock()
	e.Advance(task.AvailableBytes)
	return e
}

func (e *execution) GetProgress() *workmodel.Progress { return &e.progress }

func (e *execution) Advance(availableBytes int) {
	r, rowCount := e.runner, e.rowCounter.CountArrivedRows(&e.progress.Task, availableBytes)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.availableBytes = max(e.availableBytes, availableBytes)
	if e.progress.SetArrivedRows(rowCount, r.getNow()) {
		r.startIfIdle()
	}
}

func (e *execution) GetRemaining() time.Duration {
	e.runner.mutex.Lock()
	defer e.runner.mutex.Unlock()
	remaining := e.progress.GetRemaining(e.runner.getNow())
	if e.commandStartTime.IsZero() {
		return remaining
	}
	elapsed := time.Since(e.commandStartTime)
	return max(remaining, min(overrunFactor*(elapsed-e.progress.Estimate), e.command.GetTimeout()-elapsed))
}

func (e *execution) GetRecord() *audit.Work {
	if e.runner.config.Mode == ModeNative {
		return nil
	}
	e.runner.mutex.Lock()
	defer e.runner.mutex.Unlock()
	return e.progress.GetRecord(e.runner.startTime.UnixMicro(), e.runner.getNow())
}

func (e *execution) Stop() {
	e.cancel()
	e.runner.mutex.Lock()
	defer e.runner.mutex.Unlock()
	e.runner.schedule.Remove(e)
	if piece := e.runner.timedPiece; piece != nil && piece.Execution == e {
		e.runner.endTimedPiece()
	}
}

// needsComputing is false for all but the last piece of a kind that needs the whole input.
func needsComputing(piece workmodel.Piece[*execution]) bool {
	return piece.IsLast || detectors[piece.Execution.progress.Task.Kind].isIncremental
}

// runPiece runs on the runner's goroutine. After an early error the remaining pieces only follow the input.
func (e *execution) runPiece(piece workmodel.Piece[*execution]) {
	r, task := e.runner, e.progress.Task
	for !e.isComputed && needsComputing(piece) {
		startTime := time.Now()
		e.output, e.isComputed, e.err = e.computeUpToShare(float64(piece.EndRow) / float64(workmodel.GetRowCount(task.Work)))
		if r.config.Mode == ModeNative && e.defect.Slowdown > 1 {
			r.occupyUntil(e.ctx, startTime.Sub(r.startTime)+e.defect.ScaleDuration(time.Since(startTime)))
		}
		e.busyTime += time.Since(startTime)
		if !errors.Is(e.err, sandbox.ErrInterrupted) {
			break
		}
		r.mutex.Lock()
		isInterrupted := r.schedule.Interrupt(e)
		r.mutex.Unlock()
		if isInterrupted {
			return
		}
	}
	if r.config.Mode != ModeNative {
		r.occupyUntil(e.ctx, piece.EndTime)
	}
	if e.ctx.Err() != nil {
		e.recordOverrun()
		return
	}
	if !piece.IsLast {
		return
	}
	r.config.Post(func() {
		if e.ctx.Err() != nil { // Stop was called while this function was queued
			return
		}
		e.Stop()
		if e.err == nil {
			r.estimator.recordSample(task.Kind, task.Work, task.Part, e.busyTime, time.Now())
		} else if e.command != nil && e.busyTime >= e.command.GetTimeout() {
			r.estimator.recordUnfinishedCommand(task.Kind, task.Work, e.busyTime, time.Now())
		}
		e.done(e.output, e.err)
	})
}

// recordOverrun records the time of a stopped execution as a sample if it already exceeds the estimate. A drone
// whose jobs all miss their deadlines would otherwise have no sample. The time of a scan that is not
// streamed may be due to its content, and is left out.
func (e *execution) recordOverrun() {
	r, task, busyTime := e.runner, e.progress.Task, e.busyTime
	switch {
	case busyTime <= e.progress.Estimate || r.ctx.Err() != nil:
	case e.command != nil:
		r.config.Post(func() { r.estimator.recordUnfinishedCommand(task.Kind, task.Work, busyTime, time.Now()) })
	case task.Work.IsStreamed:
		r.config.Post(func() { r.estimator.recordSample(task.Kind, task.Work, task.Part, busyTime, time.Now()) })
	}
}

// computeUpToShare does the real work up to maxShare.
func (e *execution) computeUpToShare(maxShare float64) (output []byte, isDone bool, err error) {
	r, task := e.runner, e.progress.Task
	if e.command != nil {
		r.mutex.Lock()
		e.commandStartTime = time.Now()
		r.mutex.Unlock()
		input, err := restoreInput(task.Input)
		if err == nil {
			output, err = e.command.Run(e.ctx, input)
		}
		return output, true, err
	}
	r.mutex.Lock()
	availableBytes := e.availableBytes
	r.mutex.Unlock()
	output, isDone, err = r.process.Step(e.ctx, &e.scan, availableBytes, maxShare)
	if isDone && err == nil {
		output, err = decodeReply(output)
	}
	if errors.Is(err, job.ErrCorruptWeights) {
		r.process.Close() // the next process decodes the weights again
	}
	return output, isDone, err
}

// prepareCalibrationFrame returns sensor noise at the commonest resolution.
func prepareCalibrationFrame(ctx context.Context, detector Detector) (Prepared, error) {
	const width, height = 640, 512
	frame, random := &thermal.Frame{Width: width, Height: height, Pixels: make([]uint16, width*height), IsRaw: true}, rand.NewPCG(0, 0)
	for index := range frame.Pixels {
		frame.Pixels[index] = uint16(random.Uint64() % 32)
	}
	info := frameInfo{IsRaw: true}
	frame = detector.prepare(frame, &info)
	info.Width, info.Height = frame.Width, frame.Height
	source, err := encodeFrame(ctx, frame, &info, PrepareOptions{})
	if err != nil {
		return Prepared{}, err
	}
	return encodeStream(2*width*height, imageInfo{Width: width, Height: height, Frames: []frameInfo{info}}, []*rowstream.Source{source})
}
