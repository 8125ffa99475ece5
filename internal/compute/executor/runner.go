package executor

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/external"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// Mode selects how long an execution occupies the drone.
type Mode string

// The modes. ModePaced and ModeBusy emulate a drone's processor in the testbed.
const (
	ModeNative Mode = ""      // as long as the job kind runs
	ModePaced  Mode = "paced" // then idle until the end that package workmodel gives each piece
	ModeBusy   Mode = "busy"  // then using the CPU until that end
)

// scanLimits fit the most demanding file within package thermal's limits, a 12-megapixel progressive
// RGB JPEG, with a few other inputs open. About 100 MiB of the limit go to mappings that the runtime never touches.
var scanLimits = sandbox.Limits{MemoryBytes: 448 << 20, StepTimeout: 30 * time.Second}

// RunnerConfig holds the parameters of NewRunner.
type RunnerConfig struct {
	// Post schedules a function on the event loop. It is called from another goroutine.
	Post func(func())
	// After, if not nil, is the event loop's timer. In ModePaced it ends the pieces that compute nothing, which
	// saves several thread wake-ups for each.
	After func(time.Duration, func())
	Mode  Mode
	// Pace applies in ModePaced and ModeBusy. A zero ComputeFactor means 1.
	Pace workmodel.Pace
	// DrawDefect, if not nil, is called at the start of each execution. Only the testbed sets it.
	DrawDefect func() workmodel.Defect
	// Commands lists the job kinds that are offered in addition to the built-in ones.
	Commands []external.Config
}

// Runner implements job.VerifiableRunner. One goroutine runs the pieces, those of built-in kinds in a child process.
type Runner struct {
	Checks
	config    RunnerConfig
	kinds     []string
	estimator durationEstimator // belongs to the event loop
	startTime time.Time
	process   sandbox.Process // belongs to the goroutine

	ctx       context.Context
	cancel    context.CancelFunc
	goroutine sync.WaitGroup
	pieces    chan workmodel.Piece[*execution] // for the goroutine, when it is idle

	// mutex guards the fields below, and each execution's progress and availableBytes.
	mutex    sync.Mutex
	schedule workmodel.Schedule[*execution]
	// isOccupied is set while a piece runs. timedPiece is that piece if it waits for config.After.
	isOccupied bool
	timedPiece *workmodel.Piece[*execution]
}

var _ job.VerifiableRunner = (*Runner)(nil)

// NewRunner validates config and returns an idle runner. In ModeNative it first times a scan.
func NewRunner(config RunnerConfig) (*Runner, error) {
	if !slices.Contains([]Mode{ModeNative, ModePaced, ModeBusy}, config.Mode) {
		return nil, fmt.Errorf("unknown compute mode %q: expected %q or %q", config.Mode, ModePaced, ModeBusy)
	}
	config.Pace.ComputeFactor = cmp.Or(config.Pace.ComputeFactor, 1)
	if !(config.Pace.ComputeFactor > 0) {
		return nil, fmt.Errorf("compute_factor must be positive, got %g", config.Pace.ComputeFactor)
	}
	otherKinds := slices.DeleteFunc(GetBuiltInKinds(), func(kind string) bool { return kind == DefaultKind })
	r := &Runner{
		config: config, kinds: append([]string{DefaultKind}, otherKinds...), estimator: durationEstimator{}, startTime: time.Now(),
		process: sandbox.Process{Limits: scanLimits}, pieces: make(chan workmodel.Piece[*execution], 1),
	}
	if err := ValidateCommands(config.Commands); err != nil {
		return nil, err
	}
	for _, command := range config.Commands {
		if err := command.Validate(); err != nil {
			return nil, err
		}
		r.kinds = append(r.kinds, command.Kind)
	}
	if err := r.process.Start(); err != nil {
		return nil, fmt.Errorf("start the scan process: %w", err)
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	if config.Mode == ModeNative {
		r.calibrateEstimator()
	}
	r.goroutine.Go(r.runPieces)
	return r, nil
}

// calibrateEstimator scans a small generated frame with each built-in kind, so that admission starts from this
// processor's speed. Without a sample, the defaults apply.
func (r *Runner) calibrateEstimator() {
	for _, kind := range GetBuiltInKinds() {
		prepared, err := prepareCalibrationFrame(r.ctx, detectors[kind])
		for attempt := 0; attempt < 2 && err == nil; attempt++ { // the first includes starting up
			startTime := time.Now()
			scan := &sandbox.Execution{Request: encodeRequest(kind, job.Part{}, workmodel.Defect{}), Input: prepared.Input}
			_, _, err = r.process.Step(r.ctx, scan, len(prepared.Input), 1)
			if err == nil && attempt > 0 {
				r.estimator.recordSample(kind, prepared.Work, job.Part{}, time.Since(startTime), time.Now())
			}
		}
	}
}

// GetKinds returns DefaultKind, by which drones compare their speeds, then the other built-in kinds and
// the configured commands.
func (r *Runner) GetKinds() []string { return r.kinds }

// Estimate follows recent executions. In the testbed's modes it follows the work model, unless they were
// slower than that, because pacing can only lengthen an execution.
func (r *Runner) Estimate(kind string, work job.Work, part job.Part) job.Estimate {
	now := time.Now()
	if r.config.Mode == ModeNative {
		return r.estimator.estimateDuration(kind, work, part, now)
	}
	paced := r.config.Pace.GetTaskPace(kind).Estimate(work, part)
	if r.estimator.hasSamples(kind) {
		if measured := r.estimator.estimateDuration(kind, work, part, now); measured.Total > paced.Total {
			return measured
		}
	}
	return paced
}

// ResumeIdleWork implements job.VerifiableRunner.
func (r *Runner) ResumeIdleWork() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.schedule.AllowsIdleWork = true
	r.startIfIdle()
}

// IsStalled implements job.StallReporter.
func (r *Runner) IsStalled() bool { return r.process.IsStalled() }

// GetScanProcessID names the child process, whose use of the computer counts as the drone's.
func (r *Runner) GetScanProcessID() int { return r.process.GetID() }

// Close stops all executions and the child process, and waits for them to end.
func (r *Runner) Close() {
	r.cancel()
	r.goroutine.Wait()
}

func (r *Runner) getNow() time.Duration { return time.Since(r.startTime) }

func (r *Runner) runPieces() {
	defer r.process.Close()
	for {
		select {
		case piece := <-r.pieces:
			for isFound := true; isFound && r.ctx.Err() == nil; {
				piece.Execution.runPiece(piece)
				r.mutex.Lock()
				piece, isFound = r.schedule.StartPiece(r.getNow())
				r.isOccupied = isFound
				r.mutex.Unlock()
			}
		case <-r.ctx.Done():
			return
		}
	}
}

// startIfIdle starts the next piece unless one is running. It runs on the event loop, with mutex held.
func (r *Runner) startIfIdle() {
	if r.isOccupied {
		return
	}
	piece, isFound := r.schedule.StartPiece(r.getNow())
	r.isOccupied = isFound
	switch {
	case !isFound:
	case r.config.Mode != ModePaced || r.config.After == nil || needsComputing(piece):
		r.pieces <- piece
	default:
		r.timedPiece = &piece
		r.scheduleEnd(&piece)
	}
}

func (r *Runner) scheduleEnd(piece *workmodel.Piece[*execution]) {
	r.config.After(piece.EndTime-r.getNow(), func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		switch {
		case r.timedPiece != piece:
		case r.getNow() < piece.EndTime: // the timer counts from the start of a tick
			r.scheduleEnd(piece)
		default:
			r.endTimedPiece()
		}
	})
}

func (r *Runner) endTimedPiece() {
	r.timedPiece, r.isOccupied = nil, false
	r.startIfIdle()
}

// occupyUntil returns at endTime or when ctx is canceled.
func (r *Runner) occupyUntil(ctx context.Context, endTime time.Duration) {
	for r.config.Mode == ModeBusy && ctx.Err() == nil && r.getNow() < endTime {
		runtime.Gosched() // an event loop may be waiting for this processor
	}
	select {
	case <-time.After(endTime - r.getNow()):
	case <-ctx.Done():
	}
}
