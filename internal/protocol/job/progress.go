package job

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/wire"
)

// ErrExecutorStalled is ErrExecutorDied for a process that was killed because it made no progress.
var ErrExecutorStalled = fmt.Errorf("%w: it made no progress and was killed", ErrExecutorDied)

// stallFaultDuration is how long a stall stays among the drone's faults, so that a monitor sees it.
const stallFaultDuration = 30 * time.Second

// kindSuspension is how long a drone stops offering a kind after ErrExecutorUnavailable.
const kindSuspension = 5 * time.Second

// maxFailureCount consecutive errors that may be due to their inputs mark a kind as failing. One job causes at most two.
const maxFailureCount = maxCrashCount/executorCrashWeight + 1

// StallReporter is a Runner whose executions can stall.
type StallReporter interface {
	// IsStalled reports whether an execution makes no progress and its process has not yet been replaced.
	// Meanwhile the drone renews no lease, so that its standbys take its jobs over.
	IsStalled() bool
}

// stallState follows the progress of a drone's Runner.
type stallState struct {
	isStalled       bool
	stallFaultUntil time.Duration // zero without a fault
	polledAt        time.Duration
}

func (d *taskTable) reportStall(now time.Duration) {
	d.stallFaultUntil = now + stallFaultDuration
	d.environment.SetFault("executor", "a process that executes jobs made no progress and is replaced; other drones take its jobs over")
}

// suspendExecution leaves the jobs of t's kind to other drones, after t's execution has failed with
// ErrExecutorUnavailable. If the input may be the cause, it leaves only t to them.
func (d *taskTable) suspendExecution(t *task, err error, now time.Duration) {
	if d.suspendedUntil == nil {
		d.suspendedUntil, d.retryTimes, d.failureCounts = map[string]time.Duration{}, map[string]time.Duration{}, map[string]int{}
	}
	d.stallFaultUntil = now + stallFaultDuration
	summary, _, _ := strings.Cut(err.Error(), "\n")
	d.environment.SetFault("executor", summary+"; other drones take these jobs over")
	d.failureCounts[t.kind]++
	d.retryTimes[t.kind] = now + kindSuspension
	if errors.Is(err, ErrExecutorDied) {
		t.suspendedUntil, t.crashDetail = now+kindSuspension, getExecutionOutcome(nil, err).detail
	} else {
		d.suspendKind(t.kind)
	}
}

func (d *taskTable) suspendKind(kind string) {
	d.suspendedUntil[kind] = d.getNow() + kindSuspension
	d.countEvent("job_kind_suspensions")
}

// attributeFailure suspends a failing kind if the receipt of t, which failed here, shows that its input was not the cause.
func (d *taskTable) attributeFailure(t *task, receipt []byte) {
	if t.crashDetail != "" && d.isKindFailing(t.kind) && readOutcome(wire.NewReader(receipt)).state == Succeeded {
		d.suspendKind(t.kind)
	}
}

// pollProgress updates isStalled, the suspended kinds and the drone's fault.
func (d *taskTable) pollProgress(now time.Duration) {
	const idlePollInterval = 10 * time.Millisecond // a Runner takes far longer to notice a stall
	if d.stallFaultUntil == 0 && len(d.suspendedUntil) == 0 && now-d.polledAt < idlePollInterval {
		return
	}
	d.polledAt = now
	reporter, canStall := d.config.Runner.(StallReporter)
	if isStalled := canStall && reporter.IsStalled(); isStalled != d.isStalled {
		d.isStalled = isStalled
		d.reportStall(now)
		d.requestUpdate()
	}
	for kind, until := range d.suspendedUntil {
		if now >= until {
			delete(d.suspendedUntil, kind)
			d.requestUpdate()
		}
	}
	if d.stallFaultUntil != 0 && now >= d.stallFaultUntil && !d.isStalled {
		d.stallFaultUntil = 0
		clear(d.failureCounts)
		d.environment.SetFault("executor", "")
	}
}
