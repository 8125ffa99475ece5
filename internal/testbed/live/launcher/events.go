package launcher

import (
	"slices"
	"syscall"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/live/process"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

// noEvent is the event index of a fault that the scenario does not list.
const noEvent = -1

// isBroadcastFault reports whether the processes apply events of kind themselves. Such a fault outlasts a restart.
func isBroadcastFault(kind scenario.EventKind) bool {
	return channel.IsLinkFault(kind) || kind == scenario.EventGray
}

func (l *launcher) scheduleEvents() {
	for index, event := range l.events {
		at := l.record.LoadStart + event.AtS.Duration()
		isPast := l.isRejoining && at < l.getTraceTime()
		l.actions.Add(at, func() { l.applyScenarioEvent(index, at, isPast) })
	}
}

// applyScenarioEvent resolves and applies an event. Of an event from before this host rejoined, only
// the effects on links and on the selection of later targets remain.
func (l *launcher) applyScenarioEvent(index int, at time.Duration, isPast bool) {
	event := l.events[index]
	targets, isPrivate := l.selectTargets(index, isPast)
	if isPrivate {
		at = l.getTraceTime()
	} else if event.Kind == scenario.EventKill || event.Kind == scenario.EventDrain || event.Kind == scenario.EventRestart {
		for _, drone := range targets {
			l.isDownForAll[drone] = event.Kind != scenario.EventRestart
		}
	}
	if !isPast {
		l.applyEvent(event, index, targets, at)
	} else if isBroadcastFault(event.Kind) {
		l.broadcastCommand(process.Command{LinkFault: &channel.Fault{Event: event, Start: at, Nodes: targets}})
	}
}

// applyEvent applies an event to the targets that this host runs, and to the links of all its processes.
func (l *launcher) applyEvent(event scenario.Event, index int, targets []mesh.NodeID, at time.Duration) {
	localTargets := slices.DeleteFunc(slices.Clone(targets), func(id mesh.NodeID) bool { return l.findChild(id) == nil })
	if isBroadcastFault(event.Kind) {
		l.injectLinkFault(channel.Fault{Event: event, Start: at, Nodes: targets})
		if hasTargets := event.Group != "" || event.Drone != (scenario.Selector{}); len(localTargets) > 0 || !hasTargets && l.Cluster.Index == 0 {
			l.recordFault(event, localTargets, at-l.record.LoadStart)
		}
		return
	}
	if event.Kind != scenario.EventRestart {
		localTargets = slices.DeleteFunc(localTargets, func(id mesh.NodeID) bool { return !l.findChild(id).isRunning() })
	}
	var children []*child
	for _, id := range localTargets {
		children = append(children, l.findChild(id))
	}
	children = slices.Compact(children)
	if len(children) == 0 {
		return
	}
	if event.Kind == scenario.EventRestart {
		l.restartChildren(children, event, index)
		return
	}
	l.recordFault(event, localTargets, l.getLoadTime())
	for _, child := range children {
		l.applyProcessFault(child, event, index)
	}
	if event.Kind == scenario.EventKillHandhelds {
		l.hasKilledHandhelds = true
		if event.ForS > 0 {
			l.scheduleRecovery(event.ForS, func() {
				l.restartChildren(children, scenario.Event{Kind: scenario.EventRestart, Disk: event.Disk, StaleByS: event.StaleByS}, index)
			})
		}
	}
}

func (l *launcher) applyProcessFault(c *child, event scenario.Event, index int) {
	switch event.Kind {
	case scenario.EventKill, scenario.EventKillHandhelds:
		c.isExitExpected, c.stopEventIndex = true, index
		c.sendSignal(syscall.SIGKILL)
	case scenario.EventDrain:
		c.isExitExpected, c.stopEventIndex = true, index
		c.sendSignal(syscall.SIGTERM)
	case scenario.EventPause:
		c.pauseCount++
		c.sendSignal(syscall.SIGSTOP)
		paused := c.command
		l.scheduleRecovery(event.ForS, func() {
			if c.command == paused {
				l.resumeChild(c)
			}
		})
	case scenario.EventClockSkew:
		c.skew = process.Skew{WallOffset: c.skew.WallOffset + event.OffsetS.Duration(), DriftPPM: event.DriftPPM}
		c.sendValue(process.Command{Skew: &c.skew})
	}
}

func (l *launcher) resumeChild(c *child) {
	c.pauseCount--
	if c.pauseCount == 0 {
		c.sendSignal(syscall.SIGCONT)
	}
}

// scheduleRecovery schedules the end of a fault. The drain does not finish before it.
func (l *launcher) scheduleRecovery(delay scenario.Seconds, recoverNodes func()) {
	l.pendingRecoveryCount++
	l.actions.Add(l.getTraceTime()+delay.Duration(), func() {
		l.pendingRecoveryCount--
		recoverNodes()
	})
}

// restartChildren starts each child with the disk that event names. It first kills one that still runs.
func (l *launcher) restartChildren(children []*child, event scenario.Event, index int) {
	for _, c := range children {
		if c.isRunning() {
			c.isExitExpected, c.stopEventIndex = true, index
			l.recordFault(scenario.Event{Kind: scenario.GetKillKind(c.First)}, c.GetNodes(), l.getLoadTime())
		}
		c.sendSignal(syscall.SIGKILL)
		l.handleNotificationsUntil(stopTimeout, func() bool { return c.command == nil })
		if c.command != nil {
			l.addError("process %s survived SIGKILL for %v and was not restarted", c.GetName(), stopTimeout)
			continue
		}
		err := l.replaceDisk(c, event)
		if err == nil {
			l.recordFault(event, c.GetNodes(), l.getLoadTime())
			err = l.startChild(c)
		}
		if err != nil {
			l.addError("restart process %s with disk %s: %v", c.GetName(), event.Disk, err)
		}
	}
}

// injectLinkFault passes a fault to this host's processes. Of the hosts that know it, the one that
// runs its first node records it for the report.
func (l *launcher) injectLinkFault(fault channel.Fault) {
	l.broadcastCommand(process.Command{LinkFault: &fault})
	if len(fault.Nodes) == 0 && l.Cluster.Index == 0 || len(fault.Nodes) > 0 && l.findChild(fault.Nodes[0]) != nil {
		appendRecord(l.linkFaultLog, fault)
	}
}

func (l *launcher) recordFault(event scenario.Event, targets []mesh.NodeID, at time.Duration) {
	fault := workload.NewFaultEvent(event, targets, at)
	appendRecord(l.faultLog, fault)
	if l.spec.Interactive != nil {
		disk := ""
		if event.Kind == scenario.EventRestart {
			disk = " disk=" + fault.Disk
		}
		l.printf("fault: %s %v%s", fault.FaultKind, targets, disk)
	}
}
