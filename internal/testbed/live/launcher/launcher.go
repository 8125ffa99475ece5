// Package launcher starts the processes of a scenario on this host, applies its events and stops them.
//
// One goroutine owns all state. In a multi-host run every host derives the same traces, keys,
// placement and event times from the same arguments, so no host coordinates the others.
package launcher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/live/process"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

const (
	// pollInterval is the resolution of event times.
	pollInterval = 4 * time.Millisecond
	// loadStartLead is how long before the start of load the processes learn its time.
	loadStartLead = 200 * time.Millisecond
)

// Config describes a run.
type Config struct {
	Scenario *scenario.Scenario
	// Executable is the swarmnet binary that the processes run.
	Executable      string
	OutputDirectory string
	// DataDirectory receives a subdirectory with the keys and the nodes' disks, which is deleted after
	// the run. Empty selects OutputDirectory.
	DataDirectory string
	ComputeMode   executor.Mode
	// DrainLimit is the longest wait for open jobs and messages after the load.
	DrainLimit time.Duration
	// ProfiledNodes selects the processes that write a CPU profile to OutputDirectory.
	ProfiledNodes []mesh.NodeID
	Cluster       Cluster
	// Progress receives progress lines.
	Progress io.Writer
}

type launcher struct {
	Config
	spec          process.Spec // the part that all processes share
	trace         *trace.Trace
	record        report.HostRecord
	children      []*child // of this host, in ascending node order
	notifications chan notification
	actions       timer.Queue // by trace time
	closers       []func() error

	droneHosts    []int          // the host index of each drone
	clockAddress  netip.AddrPort // of the first host
	workDirectory string
	origin        time.Time // time zero of the trace, with a monotonic reading
	// isRejoining is set if this host started after the load did, as after a power loss.
	isRejoining bool
	// broadcasts holds the commands that a restarted process must replay.
	broadcasts []process.Command
	progress   process.Progress

	faultLog, linkFaultLog, sampleLog *history.Writer
	eventState
	airState
}

// runSwarm prepares the output, starts the processes, calls operate once the load is about to start, and
// stops them.
func (l *launcher) runSwarm(ctx context.Context, operate func() error) (err error) {
	defer func() {
		l.stopChildren()
		for index := len(l.closers) - 1; index >= 0; index-- {
			err = errors.Join(err, l.closers[index]())
		}
	}()
	if err := l.prepareRun(ctx); err != nil {
		return err
	}
	if err := l.startAir(); err != nil {
		return err
	}
	if err := l.waitUntil(ctx, func() bool { return l.getTraceTime() >= 0 }); err != nil {
		return err
	}
	l.printf("starting %d processes", len(l.children))
	if l.isRejoining {
		if err := l.recordRejoin(); err != nil {
			return err
		}
	}
	for _, child := range l.children {
		if err := l.startChild(child); err != nil {
			return err
		}
	}
	if err := l.warmUp(ctx); err != nil {
		return err
	}
	if err := l.saveRecord(); err != nil {
		return err
	}
	return operate()
}

// getMinWarmUp returns the earliest start of load.
func (l *launcher) getMinWarmUp() time.Duration {
	warmUp := l.Scenario.GetMinWarmUp()
	if l.Cluster.isMultiHost() { // hosts cannot agree to postpone the load
		return min(2*warmUp, scenario.WarmUpLimit)
	}
	return warmUp
}

// warmUp waits until the swarm is ready, and announces the start of load.
func (l *launcher) warmUp(ctx context.Context) error {
	l.record.LoadStart = l.getMinWarmUp()
	limit := scenario.WarmUpLimit
	if l.Cluster.isMultiHost() {
		limit = l.record.LoadStart
	}
	l.scheduleSnapshots()
	isUnready := func(c *child) bool { return c.isRunning() && !c.status.IsReady }
	hasNotReported := func(c *child) bool { return c.isRunning() && c.status.Time == 0 }
	err := l.waitUntil(ctx, func() bool {
		earliestStart := l.getTraceTime() + loadStartLead
		return len(l.record.Errors) > 0 || earliestStart >= limit || earliestStart >= l.record.LoadStart && l.countChildren(isUnready) == 0
	})
	if err != nil {
		return err
	}
	if len(l.record.Errors) > 0 {
		return errors.New(l.record.Errors[0])
	}
	// One of several hosts carries on, because the others would run without it.
	if count := l.countChildren(hasNotReported); count > 0 && !l.Cluster.isMultiHost() {
		return fmt.Errorf("%d of %d processes did not start within %v; the host is too slow for this scenario", count, len(l.children), limit)
	}
	if count := l.countChildren(isUnready); count > 0 && !l.isRejoining {
		l.addWarning("%d of %d processes were not ready after %v", count, len(l.children), limit)
	}
	if !l.Cluster.isMultiHost() {
		l.record.LoadStart = max(l.record.LoadStart, (l.getTraceTime() + loadStartLead).Truncate(loadStartLead/2))
	}
	l.broadcastCommand(process.Command{LoadStart: new(l.record.LoadStart)})
	l.scheduleEvents()
	return nil
}

func (l *launcher) getTraceTime() time.Duration { return time.Since(l.origin) }

func (l *launcher) getLoadTime() time.Duration { return l.getTraceTime() - l.record.LoadStart }

// waitUntil handles the children's notifications and runs the due actions until isDone or the end of ctx.
func (l *launcher) waitUntil(ctx context.Context, isDone func() bool) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for isFinished := isDone(); !isFinished; {
		idleSince := l.getTraceTime()
		select {
		case <-ctx.Done():
			return fmt.Errorf("interrupted: %w", context.Cause(ctx))
		case notification := <-l.notifications:
			l.recordHostPause(idleSince)
			l.handleNotification(notification)
		case <-ticker.C:
			l.recordHostPause(idleSince)
			l.actions.RunDue(l.getTraceTime())
			isFinished = isDone()
		}
	}
	return nil
}
