package launcher

import (
	"context"

	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// Bench runs this host's share of the scenario and leaves the evidence in the output directory.
func Bench(ctx context.Context, config Config) error {
	l := &launcher{Config: config}
	l.spec.OutputDirectory = config.OutputDirectory
	return l.runSwarm(ctx, func() error {
		duration := l.Scenario.DurationS.Duration()
		l.scheduleProgress(max(l.record.LoadStart, l.getTraceTime()))
		if err := l.waitUntil(ctx, func() bool { return l.getLoadTime() >= duration }); err != nil {
			return err
		}
		l.injectLinkFault(channel.Fault{Event: scenario.Event{Kind: scenario.EventHeal}, Start: l.record.LoadStart + duration})
		l.measureClockDrift(ctx)
		err := l.waitUntil(ctx, func() bool { return l.getLoadTime() >= duration+l.DrainLimit || l.isDrained() })
		l.record.IsComplete = err == nil
		if limit := l.Scenario.DrainS.Duration(); l.DrainLimit < limit && l.Cluster.Index == 0 && !l.isDrained() {
			l.addWarning("the drain was limited to %v instead of %v, so a recipient that was briefly out of coverage shows as a P3 violation", l.DrainLimit, limit)
		}
		l.printf("drained for %.1f s", (l.getLoadTime() - duration).Seconds())
		return err
	})
}

// isDrained reports whether every job has its outcome and every message its receipt. A handheld that
// was killed cannot answer for its messages, so after such a fault the drones' stores must be empty
// too. One of several hosts cannot know either, and waits for the whole drain limit.
func (l *launcher) isDrained() bool {
	loadEnd := l.record.LoadStart + l.Scenario.DurationS.Duration()
	return !l.Cluster.isMultiHost() && l.pendingRecoveryCount == 0 && l.countChildren(func(c *child) bool {
		return c.isRunning() && (c.status.Time <= loadEnd+loadStartLead || c.status.OpenCount > 0 || l.hasKilledHandhelds && c.status.CopyCount > 0)
	}) == 0
}
