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
	schedule workmodel.Schedule[*execution]
	running  *workmodel.Piece[*execution]
}

func newRunner(drone *machine, pace workmodel.Pace) *runner {
	scans := drone.shard.swarm.scans
	return &runner{checks: scans.checks, process: drone.process, random: drone.random, pace: pace, faults: drone.grayFaults, scans: scans}
}

var _ job.VerifiableRunner = (*runner)(nil)

func (r *runner) GetBuildID() uint64 { return 1 }

func (r *runner) ResumeIdleWork() {
	r.schedule.AllowsIdleWork = true
	r.startPiece()
}

type execution struct {
	runner     *runner
	progress   workmodel.Progress
	rowCounter executor.RowCounter
	defect     workmodel.Defect
	done       func([]byte, error)
}

func (r *runner) GetKinds() []string { return []string{r.scans.kind} }

func (r *runner) Estimate(_ string, work job.Work, part job.Part) job.Estimate {
	return r.pace.Estimate(work, part)
}

func (r *runner) Start(task job.Task, done func([]byte, error)) job.Execution {
	defect, pace := r.faults.DrawDefect(), r.pace.GetTaskPace(task.Kind)
	started := &execution{runner: r, defect: defect, done: done, progress: workmodel.Progress{
		Task: task, Estimate: pace.Estimate(task.Work, task.Part).Total, Duration: defect.ScaleDuration(pace.GetDuration(task.JobID, task.Work, task.Part)),
	}}
	r.schedule.Add(started)
	started.Advance(task.AvailableBytes)
	return started
}

// startPiece occupies the processor if it is idle and any execution can make progress.
func (r *runner) startPiece() {
	if r.running != nil {
		return
	}
	piece, isFound := r.schedule.StartPiece(r.process.GetTrueTime())
	if !isFound {
		return
	}
	r.running = &piece
	r.process.After(max(piece.EndTime-r.process.GetTrueTime(), 0), func() {
		if r.running != &piece {
			return
		}
		r.running = nil
		if piece.IsLast {
			piece.Execution.finishExecution()
		}
		r.startPiece()
	})
}

func (e *execution) finishExecution() {
	e.runner.schedule.Remove(e)
	e.done(e.runner.scans.execute(e.progress.Task, e.defect, e.runner.random))
}

func (e *execution) GetProgress() *workmodel.Progress { return &e.progress }

func (e *execution) Advance(availableBytes int) {
	if e.progress.SetArrivedRows(e.runner.scans.countRows(&e.rowCounter, &e.progress.Task, availableBytes), e.runner.process.GetTrueTime()) {
		e.runner.startPiece()
	}
}

func (e *execution) GetRemaining() time.Duration {
	return e.progress.GetRemaining(e.runner.process.GetTrueTime())
}

func (e *execution) GetRecord() *audit.Work {
	return e.progress.GetRecord(0, e.runner.process.GetTrueTime())
}

func (e *execution) Stop() {
	r := e.runner
	r.schedule.Remove(e)
	if r.running != nil && r.running.Execution == e {
		r.running = nil
		r.startPiece()
	}
}
