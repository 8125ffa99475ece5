package job

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

const (
	digestKind   = "digest"
	failingKind  = "failing"
	crashingKind = "crashing"
	// executionTime is that of an input without rows. An image takes rowTime a row, a tenth of it after the
	// last one, and a half takes six tenths of the whole.
	executionTime = 200 * time.Millisecond
	rowTime       = executionTime / 400
)

// digestRunner hashes inputs. It gives each tick of each core to the lowest rank that has input to work on, except
// that it never interrupts an input without rows.
type digestRunner struct {
	node           *harness.Node
	kinds          []string // nil offers all three
	coreCount      int      // zero means 1
	speed          float64  // relative to the estimates; zero means 1
	estimateFactor float64  // multiplies the estimates, and so the time of later executions; zero means 1
	onPrepare      func()   // unless nil, is called before an execution takes its estimate
	onStart        func()
	isStalled      bool
	minRemaining   time.Duration // the lower bound of GetRemaining, as for a command that has exceeded its estimate
	// getOutput, unless nil, replaces the output of an execution.
	getOutput  func(e *digestExecution) ([]byte, error)
	executions []*digestExecution
}

type digestExecution struct {
	Task
	runner   *digestRunner
	estimate Estimate
	doneWork time.Duration
	consumed []byte // a copy of each byte from when it was declared final
	done     func([]byte, error)
}

func (r *digestRunner) GetKinds() []string {
	if r.kinds != nil {
		return r.kinds
	}
	return []string{digestKind, failingKind, crashingKind}
}

func (r *digestRunner) GetCoreCount() int { return max(r.coreCount, 1) }

func (r *digestRunner) Estimate(_ string, work Work, part Part) Estimate {
	total := scaleDuration(cmp.Or(time.Duration(work.Rows)*rowTime, executionTime), cmp.Or(r.estimateFactor, 1))
	if !part.IsWhole() {
		left, right := part.GetBounds()
		total = scaleDuration(total, right-left+0.1)
	}
	if !work.IsStreamed {
		return Estimate{total, total}
	}
	return Estimate{total, total / 10}
}

func (r *digestRunner) Start(task Task, done func([]byte, error)) Execution {
	if r.onPrepare != nil {
		r.onPrepare()
	}
	execution := &digestExecution{Task: task, runner: r, estimate: r.Estimate(task.Kind, task.Work, task.Part), done: done}
	if task.CoreCount > 1 { // each further core adds a fifth of the whole job
		halo, total := r.Estimate(task.Kind, task.Work, Part{}).Total/5, execution.estimate.Total
		execution.estimate = execution.estimate.Scale(float64(halo+(total-halo)/time.Duration(task.CoreCount)) / float64(total))
	}
	execution.Advance(task.AvailableBytes)
	r.executions = append(r.executions, execution)
	r.onStart()
	return execution
}

func (r *digestRunner) IsStalled() bool { return r.isStalled }

func (r *digestRunner) runSlice() {
	if r.isStalled {
		return
	}
	getOrder := func(e *digestExecution) int64 {
		if e.Work.Rows == 0 && e.doneWork > 0 {
			return -1 << 62
		}
		return e.Rank
	}
	slices.SortStableFunc(r.executions, func(a, b *digestExecution) int { return cmp.Compare(getOrder(a), getOrder(b)) })
	idleCount := r.GetCoreCount()
	for _, e := range r.executions {
		isComplete := len(e.consumed) == len(e.Input)
		if !isComplete && e.doneWork >= scaleDuration(e.estimate.Total, float64(len(e.consumed))/float64(len(e.Input)))-e.estimate.Tail {
			continue
		}
		coreCount := max(e.CoreCount, 1)
		e.doneWork += scaleDuration(mesh.TickInterval, cmp.Or(r.speed, 1)*float64(min(coreCount, idleCount))/float64(coreCount))
		if isComplete && e.doneWork >= e.estimate.Total {
			e.Stop()
			if r.getOutput != nil {
				e.done(r.getOutput(e))
			} else {
				e.done(e.getOutput())
			}
		}
		if idleCount -= coreCount; idleCount <= 0 {
			return
		}
	}
}

func (e *digestExecution) getOutput() ([]byte, error) {
	switch {
	case !slices.Contains(e.runner.GetKinds(), e.Kind):
		return nil, errors.New("unknown kind")
	case e.Kind == failingKind:
		return nil, errors.New("unreadable image")
	case e.Kind == crashingKind:
		return nil, fmt.Errorf("%w: out of memory", ErrExecutorDied)
	case e.Part.IsWhole():
		return computeDigest(e.consumed), nil
	}
	return append(computeDigest(e.consumed), byte(e.Part.Index)), nil
}

func (e *digestExecution) Advance(availableBytes int) {
	e.consumed = append(e.consumed, e.Input[len(e.consumed):availableBytes]...)
}

func (e *digestExecution) GetRemaining() time.Duration {
	return max(time.Millisecond, e.runner.minRemaining, e.estimate.Total-e.doneWork)
}

func (e *digestExecution) GetRecord() *audit.Work { return nil }

func (e *digestExecution) Stop() {
	e.runner.executions = slices.DeleteFunc(slices.Clone(e.runner.executions), func(other *digestExecution) bool { return other == e })
}

func computeDigest(input []byte) []byte {
	digest := sha256.Sum256(input)
	return digest[:]
}

func mergeDigests(_ string, outputs [][]byte) ([]byte, error) {
	for index, output := range outputs {
		if len(output) != sha256.Size+1 || !bytes.Equal(output, append(outputs[0][:sha256.Size:sha256.Size], byte(index))) {
			return nil, fmt.Errorf("output %d is not that part of the same input", index)
		}
	}
	return outputs[0][:sha256.Size], nil
}
