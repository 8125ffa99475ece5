package executor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/compute/external"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// overrunFactor turns the time by which a command has exceeded its estimate into a guess of its remaining time.
// Nothing can overtake a command, so the guess errs on the long side, which sends new jobs to other drones.
const overrunFactor = 4

// execution implements job.Execution.
type execution struct {
	runner  *Runner
	task    job.Task
	command *external.Config // nil for a built-in kind
	ctx     context.Context
	cancel  context.CancelFunc
	done    func(output []byte, err error)
	defect  workmodel.Defect
	// rowCounter and advancedBytes, the argument of the latest Advance, belong to the event loop.
	rowCounter    RowCounter
	advancedBytes int
	subparts      []*subpart

	// The runner's mutex guards these.
	progress         workmodel.Subparts
	availableBytes   int
	finishedCount    int       // of subparts
	commandStartTime time.Time // zero until the command runs
	isRecorded       bool      // by recordOverrun
}

// subpart is the work of an execution on one core, and the unit of the runner's schedule.
type subpart struct {
	*execution
	own *workmodel.Progress
	// hasTimedPiece is set while a piece waits for RunnerConfig.After. The runner's mutex guards it.
	hasTimedPiece bool

	// These belong to the goroutine that runs a piece.
	scan       sandbox.Execution
	isComputed bool
	output     []byte
	err        error
	busyTime   time.Duration
}

func (s *subpart) GetProgress() *workmodel.Progress { return s.own }

// Start implements job.Runner. The caller must not modify the available part of the input, even after Stop.
func (r *Runner) Start(task job.Task, done func(output []byte, err error)) job.Execution {
	e := &execution{runner: r, task: task, done: done, advancedBytes: -1, progress: workmodel.DivideTask(task)}
	if r.config.DrawDefect != nil {
		e.defect = r.config.DrawDefect()
	}
	if index := slices.IndexFunc(r.config.Commands, func(command external.Config) bool { return command.Kind == task.Kind }); index >= 0 {
		e.command = &r.config.Commands[index]
	}
	e.ctx, e.cancel = context.WithCancel(r.ctx)
	for _, progress := range e.progress {
		e.subparts = append(e.subparts, e.newSubpart(progress))
	}
	r.mutex.Lock()
	for _, s := range e.subparts {
		r.schedule.Add(s)
	}
	r.mutex.Unlock()
	e.Advance(task.AvailableBytes)
	return e
}

func (e *execution) newSubpart(progress *workmodel.Progress) *subpart {
	r, task, part := e.runner, e.task, progress.Task.Part
	progress.Estimate, progress.IsCommand = r.Estimate(task.Kind, task.Work, part).Total, e.command != nil
	progress.Duration = progress.Estimate
	if r.config.Mode != ModeNative {
		progress.Duration = e.defect.ScaleDuration(r.config.Pace.GetTaskPace(task.Kind).GetDuration(task.JobID, task.Work, part))
	}
	s := &subpart{execution: e, own: progress}
	if !e.isIncremental() { // only pacing divides such a kind, and the first subpart does all real work
		s.isComputed, part = part.SubpartIndex > 0, task.Part
	}
	s.scan = sandbox.Execution{Request: encodeRequest(task.Kind, part, e.defect), Input: task.Input}
	if workmodel.NeedsLongDecoding(task.Work) {
		s.scan.TimeSlice = workmodel.MaxPieceDuration
	}
	return s
}

func (e *execution) isIncremental() bool { return detectors[e.task.Kind].isIncremental }

func (e *execution) Advance(availableBytes int) {
	if availableBytes == e.advancedBytes { // most ticks bring this execution nothing
		return
	}
	e.advancedBytes = availableBytes
	r, rowCount := e.runner, e.rowCounter.CountArrivedRows(&e.task, availableBytes)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.availableBytes = max(e.availableBytes, availableBytes)
	if e.progress.SetArrivedRows(rowCount, r.getNow()) {
		r.startPieces()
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
	return max(remaining, min(overrunFactor*(elapsed-e.progress[0].Estimate), e.command.GetTimeout()-elapsed))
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
	r := e.runner
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range e.subparts {
		r.schedule.Remove(s)
		r.endTimedPiece(s)
	}
	r.startPieces()
}

// needsComputing is false for all but the last piece of a kind that needs the whole input.
func needsComputing(piece workmodel.Piece[*subpart]) bool {
	return piece.IsLast || piece.Execution.isIncremental()
}

// runPiece runs on one of the runner's goroutines, and reports whether the schedule has taken the piece back. After an
// early error the remaining pieces only follow the input.
func (s *subpart) runPiece(piece workmodel.Piece[*subpart]) (isInterrupted bool) {
	r := s.runner
	for !s.isComputed && needsComputing(piece) {
		startTime := time.Now()
		s.output, s.isComputed, s.err = s.computeUpToShare(&r.processes[piece.Worker], float64(piece.EndRow)/float64(workmodel.GetRowCount(s.task.Work)))
		if r.config.Mode == ModeNative && s.defect.Slowdown > 1 {
			r.occupyUntil(s.ctx, startTime.Sub(r.startTime)+s.defect.ScaleDuration(time.Since(startTime)))
		}
		s.busyTime += time.Since(startTime)
		if !errors.Is(s.err, sandbox.ErrInterrupted) {
			break
		}
		r.mutex.Lock()
		isInterrupted = r.schedule.Interrupt(s)
		r.mutex.Unlock()
		if isInterrupted {
			return true
		}
	}
	if r.config.Mode != ModeNative {
		r.occupyUntil(s.ctx, piece.EndTime)
	}
	if s.ctx.Err() != nil {
		s.recordOverrun()
	} else if piece.IsLast {
		s.finishSubpart()
	}
	return false
}

// finishSubpart ends the execution if s is the last of its subparts to finish.
func (s *subpart) finishSubpart() {
	e, r := s.execution, s.runner
	r.mutex.Lock()
	r.schedule.Remove(s)
	e.finishedCount++
	isLast := e.finishedCount == len(e.subparts)
	r.mutex.Unlock()
	if !isLast {
		return
	}
	output, err := e.joinOutputs()
	r.config.Post(func() {
		if e.ctx.Err() != nil { // Stop was called while this function was queued
			return
		}
		e.Stop()
		if err == nil {
			e.recordSample(e.subparts)
		} else if e.command != nil && s.busyTime >= e.command.GetTimeout() {
			r.estimator.recordUnfinishedCommand(e.task.Kind, e.task.Work, s.busyTime, time.Now())
		}
		e.done(output, err)
	})
}

// joinOutputs fails if any subpart has. An error of the drone takes precedence, because it is not final for the job.
func (e *execution) joinOutputs() ([]byte, error) {
	for _, cause := range []error{job.ErrCorruptWeights, job.ErrExecutorUnavailable, job.ErrExecutorDied} {
		if index := slices.IndexFunc(e.subparts, func(s *subpart) bool { return errors.Is(s.err, cause) }); index >= 0 {
			return nil, e.subparts[index].err
		}
	}
	var outputs [][]byte
	for _, s := range e.subparts {
		if s.err != nil {
			return nil, s.err
		}
		outputs = append(outputs, s.output)
	}
	if len(outputs) == 1 || !e.isIncremental() {
		return outputs[0], nil
	}
	output, err := joinSubparts(e.task.Part, outputs)
	if err != nil { // the subparts had one input, so only a fault makes them disagree
		return nil, fmt.Errorf("%w: %w", job.ErrExecutorDied, err)
	}
	return output, nil
}

// recordSample gives the estimator one sample for subparts, so that one pause of the drone does not count as several.
func (e *execution) recordSample(subparts []*subpart) {
	busyTime, share := time.Duration(0), 0.0
	for _, s := range subparts {
		busyTime, share = busyTime+s.busyTime, share+e.runner.getCostShare(e.task.Work, s.own.Task.Part)
	}
	if e.isIncremental() {
		busyTime = time.Duration(float64(busyTime) / share * workmodel.GetPartShare(e.task.Work, e.task.Part))
	}
	e.runner.estimator.recordSample(e.task.Kind, e.task.Work, e.task.Part, busyTime, time.Now())
}

// recordOverrun records the time of a stopped execution as a sample if it already exceeds the estimate. A drone
// whose jobs all miss their deadlines would otherwise have no sample. The time of a scan that is not
// streamed may be due to its content, and is left out.
func (s *subpart) recordOverrun() {
	r := s.runner
	r.mutex.Lock()
	isFirst := s.busyTime > s.own.Estimate && r.ctx.Err() == nil && !s.isRecorded
	s.isRecorded = s.isRecorded || isFirst
	r.mutex.Unlock()
	switch {
	case !isFirst:
	case s.command != nil:
		r.config.Post(func() { r.estimator.recordUnfinishedCommand(s.task.Kind, s.task.Work, s.busyTime, time.Now()) })
	case s.task.Work.IsStreamed:
		r.config.Post(func() { s.recordSample([]*subpart{s}) })
	}
}

// computeUpToShare does the real work up to maxShare. A command does not use process.
func (s *subpart) computeUpToShare(process *sandbox.Process, maxShare float64) (output []byte, isDone bool, err error) {
	r := s.runner
	if s.command != nil {
		r.mutex.Lock()
		s.commandStartTime = time.Now()
		r.mutex.Unlock()
		input, err := restoreInput(s.task.Input)
		if err == nil {
			output, err = s.command.Run(s.ctx, input)
		}
		return output, true, err
	}
	r.mutex.Lock()
	availableBytes := s.availableBytes
	r.mutex.Unlock()
	output, isDone, err = process.Step(s.ctx, &s.scan, availableBytes, maxShare)
	if isDone && err == nil {
		output, err = decodeReply(output)
	}
	if errors.Is(err, job.ErrCorruptWeights) {
		process.Close() // the next process decodes the weights again
	}
	return output, isDone, err
}
