package job

import (
	"fmt"
	"time"
)

// ErrExecutorStalled is ErrExecutorDied for a process that was killed because it made no progress.
var ErrExecutorStalled = fmt.Errorf("%w: it made no progress and was killed", ErrExecutorDied)

// stallFaultDuration is how long a stall stays among the drone's faults, so that a monitor sees it.
const stallFaultDuration = 30 * time.Second

// kindSuspension is how long a drone stops offering a kind after ErrExecutorUnavailable.
const kindSuspension = 5 * time.Second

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
}

func (d *taskTable) reportStall(now time.Duration) {
	d.stallFaultUntil = now + stallFaultDuration
	d.environment.SetFault("executor", "a process that executes jobs made no progress and is replaced; other drones take its jobs over")
}

// suspendKind leaves the jobs of kind to other drones, after an execution has failed with err.
func (d *taskTable) suspendKind(kind string, err error, now time.Duration) {
	if d.suspendedUntil == nil {
		d.suspendedUntil = map[string]time.Duration{}
	}
	d.suspendedUntil[kind], d.stallFaultUntil = now+kindSuspension, now+stallFaultDuration
	d.countEvent("job_kind_suspensions")
	d.environment.SetFault("executor", err.Error()+"; other drones take these jobs over")
}

// pollProgress updates isStalled, the suspended kinds and the drone's fault.
func (d *taskTable) pollProgress(now time.Duration) {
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
		d.environment.SetFault("executor", "")
	}
}
