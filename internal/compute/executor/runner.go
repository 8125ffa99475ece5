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
	// CoreCount is how many pieces of work run at once, up to job.MaxCoreCount. Zero means 1.
	CoreCount int
	// Pace applies in ModePaced and ModeBusy. A zero ComputeFactor means 1.
	Pace workmodel.Pace
	// DrawDefect, if not nil, is called at the start of each execution. Only the testbed sets it.
	DrawDefect func() workmodel.Defect
	// Commands lists the job kinds that are offered in addition to the built-in ones.
	Commands []external.Config
}

// Runner implements job.VerifiableRunner. Each busy core has a goroutine that runs pieces, those of built-in kinds in
// child processes. A process runs one piece at a time, so its death names the input that caused it.
type Runner struct {
	Checks
	config    RunnerConfig
	kinds     []string
	estimator durationEstimator // belongs to the event loop
	hostLoad  sandbox.HostLoad  // likewise
	startTime time.Time
	// decodingShare is the share of a scan that each of its parts repeats. It is measured only in ModeNative.
	decodingShare float64
	// processes is indexed by workmodel.Piece.Worker. Each but the first starts with its first piece.
	processes []sandbox.Process

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// mutex guards schedule, and some fields of each execution.
	mutex    sync.Mutex
	schedule workmodel.Schedule[*subpart]
}

var (
	_ job.VerifiableRunner = (*Runner)(nil)
	_ job.HostMonitor      = (*Runner)(nil)
	_ job.Isolator         = (*Runner)(nil)
)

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
		schedule: workmodel.Schedule[*subpart]{CoreCount: min(max(config.CoreCount, 1), job.MaxCoreCount)},
	}
	r.processes = make([]sandbox.Process, r.schedule.GetWorkerCount())
	for index := range r.processes {
		r.processes[index].Limits = scanLimits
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
	if err := r.processes[0].Start(); err != nil {
		return nil, fmt.Errorf("start the scan process: %w", err)
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	if config.Mode == ModeNative {
		r.calibrateEstimator()
	}
	return r, nil
}

// GetKinds returns DefaultKind, by which drones compare their speeds, then the other built-in kinds and
// the configured commands.
func (r *Runner) GetKinds() []string { return r.kinds }

// Estimate follows recent executions. In the testbed's modes it follows the work model, unless they were
// slower than that, because pacing can only lengthen an execution.
func (r *Runner) Estimate(kind string, work job.Work, part job.Part) job.Estimate {
	now := time.Now()
	if r.config.Mode == ModeNative {
		estimate := r.estimator.estimateDuration(kind, work, part, now)
		if detectors[kind].isIncremental {
			return estimate.Scale(r.getCostShare(work, part) / workmodel.GetPartShare(work, part))
		}
		return estimate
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
	if !r.schedule.AllowsIdleWork {
		r.schedule.AllowsIdleWork = true
		r.startPieces()
	}
}

// IsHostBusy implements job.HostMonitor.
func (r *Runner) IsHostBusy() bool { return r.hostLoad.IsBusy(r.ListScanProcessIDs) }

// IsIsolated implements job.Isolator. An external command can exhaust or restart the computer.
func (r *Runner) IsIsolated(kind string) bool {
	_, isBuiltIn := detectors[kind]
	return isBuiltIn
}

// IsStalled implements job.StallReporter.
func (r *Runner) IsStalled() bool {
	for index := range r.processes {
		if r.processes[index].IsStalled() {
			return true
		}
	}
	return false
}

// GetCoreCount implements job.Runner.
func (r *Runner) GetCoreCount() int { return r.schedule.CoreCount }

// ListScanProcessIDs names the child processes, whose use of the computer counts as the drone's.
func (r *Runner) ListScanProcessIDs() (processIDs []int) {
	for index := range r.processes {
		if processID := r.processes[index].GetID(); processID != 0 {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

// Close stops all executions and the child processes, and waits for them to end.
func (r *Runner) Close() {
	r.mutex.Lock()
	r.cancel() // no further goroutine starts
	r.mutex.Unlock()
	r.goroutines.Wait()
	for index := range r.processes {
		r.processes[index].Close()
	}
}

func (r *Runner) getNow() time.Duration { return time.Since(r.startTime) }

// runPieces runs piece, and then further ones as long as its core has work.
func (r *Runner) runPieces(piece workmodel.Piece[*subpart]) {
	for isFound := true; isFound && r.ctx.Err() == nil; {
		isInterrupted := piece.Execution.runPiece(piece)
		r.mutex.Lock()
		if !isInterrupted {
			r.schedule.EndPiece(piece.Execution)
		}
		piece, isFound = r.schedule.StartPiece(r.getNow())
		r.startPiecesWithTimer(nil) // one that has waited for the same worker
		r.mutex.Unlock()
	}
}

// startPieces starts a piece on each idle core that has work. It runs on the event loop, with mutex held.
func (r *Runner) startPieces() { r.startPiecesWithTimer(r.config.After) }

func (r *Runner) startPiecesWithTimer(after func(time.Duration, func())) {
	for r.ctx.Err() == nil {
		switch piece, isFound := r.schedule.StartPiece(r.getNow()); {
		case !isFound:
			return
		case r.config.Mode != ModePaced || after == nil || needsComputing(piece):
			r.goroutines.Go(func() { r.runPieces(piece) })
		default:
			piece.Execution.hasTimedPiece = true
			r.scheduleEnd(piece)
		}
	}
}

func (r *Runner) scheduleEnd(piece workmodel.Piece[*subpart]) {
	r.config.After(piece.EndTime-r.getNow(), func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		switch {
		case !piece.Execution.hasTimedPiece:
		case r.getNow() < piece.EndTime: // the timer counts from the start of a tick
			r.scheduleEnd(piece)
		default:
			r.endTimedPiece(piece.Execution)
			r.startPieces()
		}
	})
}

func (r *Runner) endTimedPiece(s *subpart) {
	if s.hasTimedPiece {
		s.hasTimedPiece = false
		r.schedule.EndPiece(s)
	}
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
