package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// maxIdleLag is the Environment.GetLag above which the event loop waits for a processor. That also shows a container's quota.
	maxIdleLag = 3 * mesh.TickInterval
	// A busy host still gets one idle repeat in each busyRepeatInterval, and busyRepeatBurst after a long pause. A drone with few
	// jobs drops no repeat, so maxDroppedRepeats alone would leave all its results unchecked.
	busyRepeatInterval, busyRepeatBurst = 2500 * time.Millisecond, 2
	// maxBusyRepeatTime is the remaining work up to which an idle repeat still ends after its host has become busy.
	maxBusyRepeatTime = 250 * time.Millisecond
)

// HostMonitor is a Runner that shares its processors with other programs.
type HostMonitor interface {
	// IsHostBusy reports whether those programs need the processors. It may be called in every tick.
	IsHostBusy() bool
}

// repeatBudget enforces that idle repeats take only processor time that no other program needs, except for a fixed rate.
type repeatBudget struct {
	busyRepeatAt time.Duration // from when a busy host may start the next
	// isRepeatExempt reports that the open repeat has started on a busy host, and so is not stopped by one.
	isRepeatExempt bool
	// After such a repeat of an empty result, the newest result with detections is the sample, and has the priority of an empty one.
	// Otherwise empty results would take the whole rate, and a fault that adds detections would never be found.
	isSampleDue bool
	sample      *recentScan
}

func (v *verifier) isHostBusy() bool {
	monitor, isMonitor := v.runner.(HostMonitor)
	return v.environment.GetLag() > maxIdleLag || isMonitor && monitor.IsHostBusy()
}

// admitIdleRepeat reports whether an idle repeat may start now, and charges it.
func (v *verifier) admitIdleRepeat(now time.Duration) bool {
	if v.isRepeatExempt = v.isHostBusy(); !v.isRepeatExempt {
		return true
	}
	if now < v.busyRepeatAt {
		return false
	}
	v.busyRepeatAt = max(v.busyRepeatAt, now-(busyRepeatBurst-1)*busyRepeatInterval) + busyRepeatInterval
	v.countEvent("job_repeats_on_busy_host")
	return true
}

// mustRepeatYield reports whether the open repeat would keep a processor from other programs for long.
func (v *verifier) mustRepeatYield() bool {
	return v.repeated != nil && v.isRepeatIdle && !v.isRepeatExempt && v.isHostBusy() && v.repeat.GetRemaining() > maxBusyRepeatTime
}
