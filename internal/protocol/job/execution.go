package job

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
)

const (
	// maxDetailRunes bounds the error text of a failed execution. It holds a command's quoted standard error.
	maxDetailRunes = 2048
	// maxOpenExecutions bounds the executions on each core that wait for their inputs, and so their memory. One that
	// outranks them, or has a core's first complete input, is opened nevertheless.
	maxOpenExecutions = 3
)

// computation is the state of a task's work on this drone.
type computation struct {
	rank int64
	// undivided and half are the costs on one core. half is zero unless the job can be split.
	undivided, half Estimate
	maxCoreCount    int // countCoresPerJob at the time of the estimates
	whole           demand
	execution       *execution
	split
	restartCount int // of executions that a change of the division has discarded
	crashState
	// tailWork is the work that remained when the input was complete.
	tailWork time.Duration
	provenance
}

// execution is an open Execution of the Runner.
type execution struct {
	Execution
	part      Part
	coreCount int
	startedAt time.Duration
	input     []byte
	isEarly   bool          // see isTryEarly
	unbilled  time.Duration // the remaining work at the last call of collectWork
}

// scheduler opens and closes a drone's executions.
type scheduler struct {
	*reporter
	crashes     crashLog
	corrections correctionOutbox
	isDraining  bool
	doneWork    time.Duration // since the last call of collectWork
	verifier    *verifier     // nil unless the Runner is a VerifiableRunner
}

// feedInputs passes the bytes that have arrived to the open executions.
func (s *scheduler) feedInputs() {
	for _, t := range s.open {
		_, availableBytes := t.copy.GetPrefix()
		t.execution.Advance(availableBytes)
	}
}

// handleInput notes that t's input is complete.
func (s *scheduler) handleInput(t *task, now time.Duration) {
	t.readyAt, t.input = now, t.copy.Body
	if t.execution != nil && &t.execution.input[0] != &t.copy.Body[0] {
		s.stopExecution(t) // custody has replaced the partial input by a whole one
	}
	t.tailWork = t.getAssignedWork().Total
}

// openExecutions starts tasks in the order of rank. One with a complete input fills every gap of its cores, so further
// ones stay closed. An arriving one opens even if it must wait, so that its standby begins its part in time.
// Each core has at most one uninterruptible execution, because the predictions and hand-overs treat it as running.
func (s *scheduler) openExecutions(now time.Duration) {
	openCount, completeCount, isRenewing := 0, 0, false // an execution counts once for each of its cores
	for _, t := range s.queue {
		isComplete := t.copy.IsComplete()
		if t.execution == nil {
			if isComplete && completeCount >= s.coreCount || !isComplete && openCount >= maxOpenExecutions*s.coreCount {
				continue
			}
			part, isAssigned := s.selectPart(t, now)
			if isAssigned && t.isAnswered && now >= t.startUntil && !isRenewing { // its turn has come sooner than predicted
				t.renewAt, isRenewing = min(t.renewAt, t.renewedAt+maxLeaseDuration), true
			}
			if !isAssigned || !s.canStart(t, now) {
				s.crashes.clearRunning(t) // a crash while it waits is not its doing
				continue
			}
			if t.isUninterruptible() && s.countCores((*task).runsFirst) >= s.coreCount {
				s.crashes.clearRunning(t)
				completeCount++ // it keeps its turn
				continue
			}
			s.startExecution(t, part, now)
		}
		if t.execution == nil {
			return // its marker is being synced
		}
		openCount += t.execution.coreCount
		if isComplete {
			completeCount += t.execution.coreCount
		}
	}
}

// countCores adds up the cores of the open executions whose tasks are selected.
func (d *taskTable) countCores(isSelected func(*task) bool) (count int) {
	for _, t := range d.open {
		if isSelected(t) {
			count += t.execution.coreCount
		}
	}
	return count
}

// canStart reports whether t has the lease and the input to begin, and would block no earlier job for too long.
func (s *scheduler) canStart(t *task, now time.Duration) bool {
	if t.copy.Revision > 0 || !t.isRunnable(now) || !s.canExecute(t) || now >= t.startUntil && !s.config.Tuning.DisableLeases || !s.isDue(t.getRetryTime(), now) {
		return false
	}
	if !t.copy.IsComplete() && t.whole.Tail == t.whole.Total {
		return false
	}
	return !t.isUninterruptible() || t.whole.Total <= s.getSlack(now, 0, func(other *task) bool { return other.rank < t.rank && (s.coreCount == 1 || !other.runsFirst()) })
}

func (s *scheduler) startExecution(t *task, part Part, now time.Duration) {
	if !s.markRunning(t, now) {
		return
	}
	if !part.IsWhole() && part.Index == holderPart && !t.takesBoth {
		s.countEvent("job_splits")
	}
	input, availableBytes := t.copy.GetPrefix()
	s.recordEvent(t, audit.Event{Kind: audit.Started, LeaseRemaining: t.startUntil - now})
	if s.coreCount > 1 {
		s.updateEstimates(t)
	}
	left, right := part.GetBounds()
	coreCount := t.estimateStrips(int(math.Round((right - left) * StripCount))).coreCount
	started := &execution{part: part, coreCount: coreCount, startedAt: now, input: input, isEarly: s.isTryEarly(t)}
	started.Execution = s.config.Runner.Start(
		Task{JobID: t.copy.ID, Kind: t.kind, Work: t.work, Part: part, CoreCount: coreCount, Input: input, AvailableBytes: availableBytes, Rank: t.rank},
		func(output []byte, err error) { s.handleOutput(t, output, err) })
	started.unbilled = started.GetRemaining()
	t.execution, s.open = started, append(s.open, t)
	if t.copy.IsComplete() {
		t.tailWork = started.unbilled
	}
}

// closeExecution ends the bookkeeping of t's execution.
func (s *scheduler) closeExecution(t *task, isCompleted bool) *execution {
	closed := t.execution
	if s.environment.Audit != nil {
		s.recordEvent(t, audit.Event{Kind: audit.Stopped, Completed: isCompleted, Work: closed.GetRecord(), Part: closed.part.String()})
	}
	doneWork := closed.unbilled
	if !isCompleted {
		doneWork -= closed.GetRemaining()
	}
	s.doneWork += doneWork * time.Duration(closed.coreCount)
	t.execution, s.open = nil, slices.DeleteFunc(slices.Clone(s.open), func(other *task) bool { return other == t })
	s.requestUpdate()
	return closed
}

// stopExecution abandons t's execution if it has one.
func (s *scheduler) stopExecution(t *task) {
	if t.execution != nil {
		s.closeExecution(t, false).Stop()
		s.countEvent("job_executions_stopped")
	}
	s.crashes.clearRunning(t)
}

func (s *scheduler) handleOutput(t *task, output []byte, err error) {
	now, hasCrashed, isUnavailable := s.getNow(), errors.Is(err, ErrExecutorDied), errors.Is(err, ErrExecutorUnavailable)
	closed := s.closeExecution(t, !hasCrashed && !isUnavailable)
	if err == nil && len(output) > MaxOutputBytes {
		err = fmt.Errorf("the result has %d bytes; the limit is %d", len(output), MaxOutputBytes)
	}
	if s.verifier != nil {
		s.verifier.handleExecution(t, closed.part, output, err)
	}
	switch { // an early try leaves the pace of the counted ones unchanged
	case closed.isEarly && isUnavailable && hasCrashed:
		t.hasFailedEarlyTry, hasCrashed = true, false
	case isUnavailable:
		s.suspendExecution(t, err, now)
	case err == nil && !closed.isEarly:
		delete(s.failureCounts, t.kind)
	}
	switch {
	case isUnavailable && !hasCrashed:
		s.crashes.clearRunning(t)
	case hasCrashed && s.isDraining: // a shutdown may signal the drone's child processes too
		t.retryAt = now + crashRetryDelay
	case hasCrashed:
		s.environment.Logger.Warn("job crashed its executor", "job", t.copy.ID, "error", err)
		s.handleCrash(t, err, now)
	case closed.part.IsWhole():
		s.finishExecution(t, getExecutionOutcome(output, err), now)
	case err != nil:
		s.forbidSplit(t) // a part can fail where the whole job does not, as with an output above MaxOutputBytes
	default:
		s.addPartOutput(t, closed.part.Index, output, now)
	}
	s.openExecutions(now)
}

func getExecutionOutcome(output []byte, err error) outcome {
	if err == nil {
		return outcome{state: Succeeded, output: output}
	}
	return outcome{state: Failed, reason: ReasonExecutionFailed, detail: strings.ToValidUTF8(fmt.Sprintf("%.*s", maxDetailRunes, err.Error()), "")}
}

// finishExecution gives t the result that this drone has computed. Unless it is the holder, the result is fenced.
func (s *scheduler) finishExecution(t *task, computed outcome, now time.Duration) {
	executed := min(t.tailWork, now-t.readyAt)
	finished := &result{outcome: computed, token: token{drone: s.self}, queued: now - t.readyAt - executed, executed: executed}
	if t.token.drone == s.self {
		finished.token = t.token
	}
	s.setResult(t, finished)
	if t.isStored() {
		s.publishResult(t)
	}
}

func (s *scheduler) setResult(t *task, finished *result) {
	s.stopExecution(t)
	s.dequeueTask(t)
	if s.verifier != nil {
		s.verifier.keepInput(t)
	}
	t.role, t.result, t.split, t.input = roleFinished, finished, split{}, nil
}

// collectWork returns the processor time that executions have used since the last call, as a mean over the cores.
func (s *scheduler) collectWork() time.Duration {
	work := s.doneWork
	for _, t := range s.open {
		remaining := t.execution.GetRemaining()
		work, t.execution.unbilled = work+(t.execution.unbilled-remaining)*time.Duration(t.execution.coreCount), remaining
	}
	s.doneWork = 0
	return max(0, work) / time.Duration(s.coreCount)
}
