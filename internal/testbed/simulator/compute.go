package simulator

import (
	"math/rand/v2"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/model/gray"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// scans is what differs between generated inputs and real files. All shards share it.
type scans struct {
	kind string
	// hasRandomOutputs is checker.Config.HasRandomOutputs.
	hasRandomOutputs bool
	// newInputs returns the inputs of one shard.
	newInputs func() workload.Inputs
	countRows func(counter *executor.RowCounter, task *job.Task, availableBytes int) int
	execute   func(task job.Task, defect workmodel.Defect, random *rand.Rand) ([]byte, error)
	merge     job.MergeFunc
	imaging   *service.Imaging
	checks    checks
}

// checks is the part of job.VerifiableRunner that depends on the job kind.
type checks interface {
	IsRepeatable(kind string, work job.Work) bool
	Summarize(kind string, output []byte) job.Summary
	GetKnownScan() (task job.Task, expectedDigest uint64)
}

// runner implements job.VerifiableRunner on virtual time. A skewed clock does not change its speed.
type runner struct {
	checks
	process  *virtual.Process
	random   *rand.Rand
	pace     workmodel.Pace
	faults   *gray.Drone
	scans    *scans
	schedule workmodel.Schedule[subpart]
}

func newRunner(drone *machine, pace workmodel.Pace) *runner {
	scans := drone.shard.swarm.scans
	return &runner{checks: scans.checks, process: drone.process, random: drone.random, pace: pace, faults: drone.grayFaults, scans: scans, schedule: workmodel.Schedule[subpart]{CoreCount: pace.CoreCount}}
}

var _ job.VerifiableRunner = (*runner)(nil)

func (r *runner) GetBuildID() uint64 { return 1 }

func (r *runner) ResumeIdleWork() {
	r.schedule.AllowsIdleWork = true
	r.startPieces()
}

type execution struct {
	runner        *runner
	task          job.Task
	subparts      workmodel.Subparts
	finishedCount int // of subparts
	isStopped     bool
	rowCounter    executor.RowCounter
	defect        workmodel.Defect
	done          func([]byte, error)
}

// subpart is the unit of the runner's schedule.
type subpart struct {
	execution *execution
	progress  *workmodel.Progress
}

func (s subpart) GetProgress() *workmodel.Progress { return s.progress }

func (r *runner) GetKinds() []string { return []string{r.scans.kind} }

func (r *runner) Estimate(_ string, work job.Work, part job.Part) job.Estimate {
	return r.pace.Estimate(work, part)
}

func (r *runner) GetCoreCount() int { return max(r.pace.CoreCount, 1) }

func (r *runner) Start(task job.Task, done func([]byte, error)) job.Execution {
	pace := r.pace.GetTaskPace(task.Kind)
	started := &execution{runner: r, task: task, defect: r.faults.DrawDefect(), done: done, subparts: workmodel.DivideTask(task)}
	for _, progress := range started.subparts {
		progress.Estimate = pace.Estimate(task.Work, progress.Task.Part).Total
		progress.Duration = started.defect.ScaleDuration(pace.GetDuration(task.JobID, task.Work, progress.Task.Part))
		r.schedule.Add(subpart{started, progress})
	}
	started.Advance(task.AvailableBytes)
	return started
}

// startPieces occupies each idle core for which an execution can make progress.
func (r *runner) startPieces() {
	for {
		piece, isFound := r.schedule.StartPiece(r.process.GetTrueTime())
		if !isFound {
			return
		}
		r.process.After(max(piece.EndTime-r.process.GetTrueTime(), 0), func() { r.endPiece(piece) })
	}
}

func (r *runner) endPiece(piece workmodel.Piece[subpart]) {
	e := piece.Execution.execution
	if e.isStopped {
		return
	}
	r.schedule.EndPiece(piece.Execution)
	if piece.IsLast {
		r.schedule.Remove(piece.Execution)
		e.finishedCount++
	}
	if e.finishedCount == len(e.subparts) {
		e.done(r.scans.execute(e.task, e.defect, r.random))
	}
	r.startPieces()
}

func (e *execution) Advance(availableBytes int) {
	if e.subparts.SetArrivedRows(e.runner.scans.countRows(&e.rowCounter, &e.task, availableBytes), e.runner.process.GetTrueTime()) {
		e.runner.startPieces()
	}
}

func (e *execution) GetRemaining() time.Duration {
	return e.subparts.GetRemaining(e.runner.process.GetTrueTime())
}

func (e *execution) GetRecord() *audit.Work {
	return e.subparts.GetRecord(0, e.runner.process.GetTrueTime())
}

func (e *execution) Stop() {
	e.isStopped = true
	for _, progress := range e.subparts {
		e.runner.schedule.Remove(subpart{e, progress})
		e.runner.schedule.EndPiece(subpart{e, progress})
	}
	e.runner.startPieces()
}
